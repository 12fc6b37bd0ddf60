//! Replaces a host's program in place, keeping its process id and its mounts.
//!
//! It keeps its listening socket too, so callers wait in the socket's backlog while the new program
//! starts, and none is refused.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, OsStr, OsString};
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Duration;

use forklog_core::{Error, Result, text};
use forklog_exec::StallWatch;
use forklog_fuse::FROZEN_FORMAT;
use forklog_host::{HOST_STATE_FORMAT, Host, HostState};
use forklog_net::Credentials;
use forklog_protocol::version::{NODE_VERSION, UPGRADE_STEPS};
use forklog_protocol::{Address, Servers};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::timeout;

use super::forwards::Forwards;
use crate::signals::holding_back;

/// Holds the id of the process whose standard input is a [`HostState`].
const HEIR: &str = "FORKLOG_HEIR";
/// Set with it, to the descriptor of the listening socket.
const HEIRS_SOCKET: &str = "FORKLOG_HEIRS_SOCKET";
/// Set with it, to the descriptor of a file that has the [`Settings`]. A trial reads the same from its
/// standard input.
const HEIRS_SETTINGS: &str = "FORKLOG_HEIRS_SETTINGS";
/// Set with it, to the path of a program that was started by its descriptor. It is empty for a script.
const HEIRS_PROGRAM: &str = "FORKLOG_HEIRS_PROGRAM";
/// Set for a trial and for a successor, to the members of the host's cluster. Its seeds may all be gone.
const KNOWN_SERVERS: &str = "FORKLOG_HAND_OVER_SERVERS";
/// Set for the trial of a new program, to the format in which the running one would hand over.
const OFFERED_FORMAT: &str = "FORKLOG_HAND_OVER_FORMAT";
/// Set with it, to the settings that must not change under the mounts.
const OFFERED_IDENTITY: &str = "FORKLOG_HAND_OVER_IDENTITY";
/// Set with it, to a hash of the settings by which the running program reaches its store.
const OFFERED_STORE: &str = "FORKLOG_HAND_OVER_STORE";
/// Set with it, to the endpoint, bucket and prefix of that store.
const OFFERED_STORE_ADDRESS: &str = "FORKLOG_HAND_OVER_STORE_ADDRESS";
/// Starts a line of a trial's output, before an address.
const INTRODUCTION: &str = "has the same store as the server at ";
/// Forwarded connections get one part in this many of the patience, so that a caller who has as much hears
/// the refusal.
const FORWARDS_PART: u32 = 4;
const RESTART_HINT: &str = "drain the host, and then restart it";

/// Each file of settings, with its bytes unless it is missing.
type Settings = Vec<(OsString, Option<Vec<u8>>)>;

pub struct LiveUpgrade {
    /// Noted at the start, since the kernel's answer changes once the file is replaced.
    program: PathBuf,
    identity: String,
    store: String,
    store_address: String,
    requests: Signal,
    pub forwards: Forwards,
}

impl LiveUpgrade {
    pub fn listen(identity: String, store: String, store_address: String) -> Result<Self> {
        let program = program_as_started().map_err(failed("find this program"))?;
        let requests = signal(SignalKind::user_defined2()).map_err(failed("catch SIGUSR2"))?;
        Ok(Self {
            program,
            identity,
            store,
            store_address,
            requests,
            forwards: Forwards::default(),
        })
    }

    /// What this process held before its `exec`, if it has had one.
    pub fn host_state() -> Result<Option<HostState>> {
        if !is_heir() {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        let mut read = || {
            let mut file = File::from(io::stdin().as_fd().try_clone_to_owned()?);
            file.read_to_end(&mut bytes)?;
            file.set_len(0)
        };
        read().map_err(failed("read what was handed over"))?;
        HostState::decode(&bytes).map(Some)
    }

    /// The socket on which this process listened before its `exec`. Call it only once.
    pub fn socket() -> Result<Option<OwnedFd>> {
        let Some(socket) = inherited(HEIRS_SOCKET) else { return Ok(None) };
        fcntl_setfd(&socket, FdFlags::CLOEXEC)
            .map_err(|cause| failed("keep the listening socket")(cause.into()))?;
        Ok(Some(socket))
    }

    /// In a trial, whether the running program is known to have the same settings for saving.
    pub fn keeps_settings(settings: &str) -> bool {
        std::env::var(OFFERED_STORE).is_ok_and(|running| running == settings)
    }

    /// In a trial, whether the running program is known to have its store at the same address.
    pub fn keeps_store_address(address: &str) -> bool {
        std::env::var(OFFERED_STORE_ADDRESS).is_ok_and(|running| running == address)
    }

    /// The members of the last program's cluster. `None` if there was no such program.
    pub fn known_servers() -> Option<Vec<Address>> {
        let is_successor = is_heir() || std::env::var_os(OFFERED_FORMAT).is_some();
        serde_json::from_str(&std::env::var(KNOWN_SERVERS).ok().filter(|_| is_successor)?).ok()
    }

    /// Hands over when asked to. If that fails, the host carries on.
    pub async fn serve(
        mut self,
        host: &Host,
        stalls: &StallWatch,
        servers: &Servers,
        socket: BorrowedFd<'_>,
        patience: Duration,
    ) {
        text::unpin();
        while self.requests.recv().await.is_some() {
            tracing::info!(program = %self.program.display(), "handing over");
            let Err(cause) = self.hand_over(host, stalls, servers, socket, patience).await;
            tracing::error!(%cause, "could not hand over; carrying on");
            host.note_failed_hand_over(cause);
        }
    }

    async fn hand_over(
        &self,
        host: &Host,
        stalls: &StallWatch,
        servers: &Servers,
        socket: BorrowedFd<'_>,
        patience: Duration,
    ) -> Result<std::convert::Infallible> {
        let tried = self.versions_of_files();
        let settings = serde_json::to_vec(&tried.1).expect("paths and bytes are plain data");
        self.try_successor(servers, &settings, patience).await?;
        let _no_forwards = self.forwards.pause(patience / FORWARDS_PART).await?;
        let (host_state, _standstill) = host.hand_over(patience).await?;
        let binary = open_binary(&self.program);
        // Saving may have taken long, and a program that fails now takes every mount with it.
        if self.versions_of_files() != tried {
            let message = "the program or its configuration has changed since it was tried";
            return Err(Error::invalid(message).with_hint("ask for the upgrade again"));
        }
        // A full disk must not stop an upgrade, and then only the counts start again.
        if let Err(cause) = stalls.hand_over() {
            tracing::warn!(%cause, "cannot pass on for how long leases have been stalled");
        }
        let exec = || {
            let file = file_of(&host_state.encode(), MemfdFlags::CLOEXEC)?;
            let settings = file_of(&settings, MemfdFlags::empty())?;
            // The path may lead to yet another file by now.
            let opened = binary.as_ref().map(|it| format!("/proc/self/fd/{}", it.as_raw_fd()));
            let mut successor =
                self.command(opened.as_ref().map_or(&self.program, Path::new), servers);
            successor.env(HEIRS_PROGRAM, opened.map_or(Path::new(""), |_| &self.program));
            successor.env(HEIRS_SETTINGS, settings.as_raw_fd().to_string());
            successor.env(HEIR, std::process::id().to_string()).stdin(file);
            // Unlike the original, the copy stays open in an `exec`.
            let copy = rustix::io::dup(socket)?;
            successor.env(HEIRS_SOCKET, copy.as_raw_fd().to_string());
            Err(ignoring_requests(|| holding_back(|| successor.exec())))
        };
        exec().map_err(failed("start the new program"))
    }

    /// Once this program is gone, a new one that stops would take every mount with it.
    async fn try_successor(
        &self,
        servers: &Servers,
        settings: &[u8],
        patience: Duration,
    ) -> Result<()> {
        let settings =
            file_of(settings, MemfdFlags::CLOEXEC).map_err(failed("keep the settings"))?;
        let mut trial = tokio::process::Command::from(self.command(&self.program, servers));
        trial.arg("--check").env(OFFERED_FORMAT, format()).env(OFFERED_IDENTITY, &self.identity);
        trial.env(OFFERED_STORE, &self.store).env(OFFERED_STORE_ADDRESS, &self.store_address);
        trial.stdin(settings).kill_on_drop(true);
        let output =
            timeout(patience, trial.output()).await.unwrap_or_else(|late| Err(late.into()));
        let Output { status, stdout, stderr } = output.map_err(failed("run the new program"))?;
        let program = self.program.display();
        if !status.success() {
            let why = String::from_utf8_lossy(&[stderr, stdout].concat()).into_owned();
            let why = why.lines().rfind(|line| line.contains("error")).unwrap_or(&why);
            return Err(Error::invalid(format!("{program} would not start: {}", why.trim())));
        }
        // A program that knows nothing of the offer passes the check, and says nothing.
        let stdout = String::from_utf8_lossy(&stdout);
        if !stdout.lines().any(|line| line == acceptance(&format())) {
            return Err(incompatible(program));
        }
        if let Some(server) = stdout.lines().find_map(|line| line.strip_prefix(INTRODUCTION)) {
            let mut members = servers.members();
            members.push(Address(server.into()));
            servers.learn_members(&members);
        }
        Ok(())
    }

    /// In a trial, names a new server that has passed the proof. The running program must save before
    /// it hands over, and none of the servers that it knows has answered.
    pub fn introduce(server: &Address) -> Result<()> {
        writeln!(io::stdout(), "{INTRODUCTION}{}", server.0).map_err(failed("answer the host"))
    }

    /// The new program's side of [`Self::try_successor`]. Returns whether this is such a trial.
    pub fn accept_offer(identity: &str) -> Result<bool> {
        match std::env::var(OFFERED_FORMAT) {
            Ok(offered) if offered == format() => {
                let running = std::env::var(OFFERED_IDENTITY).unwrap_or_default();
                if running != identity {
                    let message = format!("an upgrade cannot change {running} to {identity}");
                    return Err(Error::invalid(message).with_hint(RESTART_HINT));
                }
                writeln!(io::stdout(), "{}", acceptance(&offered))
                    .map_err(failed("answer the host"))?;
                Ok(true)
            }
            Ok(_) => Err(incompatible("the new program")),
            Err(_) => Ok(false),
        }
    }

    fn command(&self, file: &Path, servers: &Servers) -> Command {
        let known = serde_json::to_string(&servers.members()).expect("addresses are text");
        let mut command = Command::new(file);
        command.arg0(&self.program).args(std::env::args_os().skip(1)).env(KNOWN_SERVERS, known);
        command
    }

    /// Something that changes whenever the program or a file of its settings is written or replaced.
    fn versions_of_files(&self) -> (impl PartialEq + use<>, Settings) {
        let read = |path: PathBuf| match std::fs::read(&path) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => None,
            bytes => Some((path.into(), bytes.ok())),
        };
        let settings = files_of_settings().into_iter().filter_map(read);
        let program = self.program.metadata().ok();
        let program = program.map(|it| (it.dev(), it.ino(), it.len(), it.modified().ok()));
        (program, Vec::from_iter(settings))
    }
}

/// The configuration, and the files that a host which started now would be told to read.
fn files_of_settings() -> BTreeSet<PathBuf> {
    let words = Vec::from_iter(std::env::args_os());
    let mut files = BTreeSet::from_iter(crate::config::find(&words));
    let Ok(mut root) = crate::definition(&words) else { return files };
    let Ok(matches) = root.try_get_matches_from_mut(&words) else { return files };
    let Some((name, given)) = matches.subcommand() else { return files };
    for flag in root.find_subcommand(name).into_iter().flat_map(|it| it.get_arguments()) {
        let values = given.try_get_raw(flag.get_id().as_str()).ok().flatten();
        let paths = values.into_iter().flatten().map(PathBuf::from);
        if flag.get_long() == Some("credentials") {
            files.extend(paths.flat_map(|dir| Credentials::files_in(&dir)));
        } else if flag.get_value_names().is_some_and(|names| names == ["FILE"]) {
            files.extend(paths);
        }
    }
    // Reading a pipe could wait for ever.
    files.retain(|path| path.is_file() || !path.exists());
    files
}

/// `None` for a script, whose interpreter opens it by its path, and which may need to know that path.
fn open_binary(path: &Path) -> Option<File> {
    let (mut file, mut start) = (File::open(path).ok()?, [0; 4]);
    file.read_exact(&mut start).ok()?;
    (start == *b"\x7fELF").then_some(file)
}

fn inherited_program() -> Option<PathBuf> {
    std::env::var_os(HEIRS_PROGRAM).filter(|it| is_heir() && !it.is_empty()).map(PathBuf::from)
}

/// The kernel names a process that was started by a descriptor after its number.
pub fn restore_name() {
    let name = inherited_program().and_then(|it| CString::new(it.file_name()?.as_bytes()).ok());
    if let Some(name) = name {
        let _ = rustix::thread::set_name(&name);
    }
}

/// The path that was executed, with its symlinks, since an upgrade may move one of those.
fn program_as_started() -> io::Result<PathBuf> {
    if let Some(path) = inherited_program() {
        return Ok(path);
    }
    let real = std::env::current_exe()?;
    // SAFETY: the kernel gives every process this entry, a string that lasts as long as it does.
    let given = unsafe { CStr::from_ptr(libc::getauxval(libc::AT_EXECFN) as *const libc::c_char) };
    let given = std::path::absolute(Path::new(OsStr::from_bytes(given.to_bytes())))?;
    // A descriptor's path would always lead to the old file.
    let is_lasting = !given.starts_with("/proc") && !given.starts_with("/dev/fd");
    Ok(if is_lasting && given.canonicalize().is_ok_and(|it| it == real) { given } else { real })
}

/// Has a trial and its successor see the same settings, since a successor that stopped at a later edit would
/// take every mount with it. Call it only once.
pub fn pin_offered_settings() {
    let of_trial = || {
        std::env::var_os(OFFERED_FORMAT).and_then(|_| io::stdin().as_fd().try_clone_to_owned().ok())
    };
    let file = inherited(HEIRS_SETTINGS).or_else(of_trial).map(File::from);
    let Some(file) = file.filter(|it| it.metadata().is_ok_and(|it| it.is_file())) else { return };
    let tried: Settings = serde_json::from_reader(io::BufReader::new(file)).unwrap_or_default();
    text::pin(tried.into_iter().map(|(path, bytes)| (path.into(), bytes)));
}

/// The descriptor that a successor finds in `variable`. Call it only once for each.
fn inherited(variable: &str) -> Option<OwnedFd> {
    let number = std::env::var(variable).ok().filter(|_| is_heir())?.parse().ok()?;
    // SAFETY: the last program left this descriptor open, and nothing in this one owns it.
    Some(unsafe { OwnedFd::from_raw_fd(number) })
}

fn file_of(bytes: &[u8], flags: MemfdFlags) -> io::Result<File> {
    let mut file = File::from(memfd_create("host-state", flags)?);
    file.write_all(bytes)?;
    file.rewind()?;
    Ok(file)
}

pub fn is_heir() -> bool {
    std::env::var(HEIR) == Ok(std::process::id().to_string())
}

/// A successor must also speak to the same servers, and to the shims that outlive the hand-over.
fn format() -> String {
    format!("{HOST_STATE_FORMAT}.{FROZEN_FORMAT}.{NODE_VERSION}")
}

fn acceptance(format: &str) -> String {
    format!("adopts mounts of format {format}")
}

fn incompatible(program: impl Display) -> Error {
    Error::invalid(format!("{program} cannot adopt the mounts of the running version"))
        .with_hint(UPGRADE_STEPS)
}

/// An `exec` makes a caught signal fatal again, but an ignored one stays ignored until the successor
/// listens for it.
fn ignoring_requests<T>(exec: impl FnOnce() -> T) -> T {
    // SAFETY: zeroes are a valid `sigaction`, and the handler that is put back is the kernel's copy.
    unsafe {
        let (mut ignore, mut caught): (libc::sigaction, libc::sigaction) = std::mem::zeroed();
        ignore.sa_sigaction = libc::SIG_IGN;
        libc::sigaction(libc::SIGUSR2, &ignore, &mut caught);
        let failure = exec();
        libc::sigaction(libc::SIGUSR2, &caught, std::ptr::null_mut());
        failure
    }
}

fn failed(action: &str) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::internal(format!("cannot {action}: {cause}"))
}
