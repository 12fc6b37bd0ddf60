//! Finds a lease's sandbox, or makes it.

use std::fs::{self, File};
use std::io::{self, PipeWriter, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use forklog_core::{Error, LeaseId, Result};
use forklog_fuse::may_mount;
use forklog_host::Sandboxes;
use forklog_protocol::api::Network;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::process::{Gid, Signal, Uid, getegid, geteuid, pidfd_send_signal, setsid};
use rustix::thread::UnshareFlags;
use serde::{Deserialize, Serialize};

use crate::mount::LeaseMount;
use crate::network::Link;
use crate::process::{close_all_but, fork, fork_into, reap};
use crate::registry::{HostGreeting, Registry, address, ask_host, listen, registry_of};
use crate::secrets::Secrets;
use crate::sharing::Sharing;
use crate::user_namespace::{RootNamespaces, map_own_ids};
use crate::view::{Inside, View, Watch, hidden_paths, leave_mount_namespace};
use crate::{greeting, init, network};

/// A host's socket is closed for a moment in an upgrade, and an init may die as it is called.
const ATTEMPTS_MAX: u32 = 50;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A killed process may wait in the kernel for as long as its mount does.
const END_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// What an init says of its sandbox. One outlives an upgrade, so new fields need defaults.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Description {
    pub lease: LeaseId,
    pub fixed_path: PathBuf,
    pub sharing: Sharing,
    /// Those that a command joins.
    pub namespaces: u32,
    /// Whether its maker could mount without a user namespace.
    #[serde(default)]
    pub is_roots: bool,
    /// Why its network has a loopback and nothing more.
    pub offline: Option<String>,
    /// The `HOME` of its first command, for which it has been prepared.
    #[serde(default)]
    pub home: Option<String>,
    #[serde(default)]
    pub watch: Option<Watch>,
}

pub struct Sandbox {
    pub(crate) init: OwnedFd,
    pub(crate) description: Description,
    pub(crate) mount: LeaseMount,
    is_new: bool,
}

impl Sandbox {
    /// The sandbox that this user has for the lease. A new one shows none of the `secrets`. Blocks.
    pub fn open(
        mount: &LeaseMount,
        fixed_path: &Path,
        sharing: &Sharing,
        secrets: &Secrets,
    ) -> Result<Self> {
        let mut namespaces = UnshareFlags::NEWUSER
            | UnshareFlags::NEWNS
            | UnshareFlags::NEWPID
            | UnshareFlags::NEWIPC;
        namespaces.set(UnshareFlags::NEWNET, !sharing.net);
        let wanted = Description {
            lease: mount.lease,
            fixed_path: fixed_path.to_owned(),
            sharing: sharing.clone(),
            namespaces: namespaces.bits(),
            is_roots: may_mount(),
            offline: None,
            home: sharing.home.as_ref().and_then(|home| home.to_str()).map(Into::into),
            watch: None,
        };
        let mut attempts = 1;
        let sandbox = loop {
            match Self::find_or_start(mount, &wanted, secrets) {
                Err(error) if error.is_retryable() && attempts < ATTEMPTS_MAX => attempts += 1,
                outcome => break outcome?,
            }
            // This also waits for an upgrade to finish.
            mount.check_live()?;
            std::thread::sleep(RETRY_PAUSE);
        };
        if !sandbox.is_new {
            sandbox.check_view()?;
        } else {
            let _ = File::create_new(trace(mount));
        }
        let shows = |path: &Path| Inside::of(&sandbox.init).is_ok_and(|it| it.has_machines(path));
        sandbox.description.sharing.check_gives(sharing, mount.lease, shows).map(|()| sandbox)
    }

    /// Blocks.
    pub fn check_alive(&self) -> Result<()> {
        if self.is_alive() {
            return Ok(());
        }
        let _ = fs::remove_file(trace(&self.mount));
        Err(Error::interrupted("the sandbox or its network was killed under the command")
            .with_hint("do not score it; the lease's next command makes a new one"))
    }

    /// Ends the sandbox, and fails, if the machine's files have come to show where they must not,
    /// or its disk has failed the layers. Blocks.
    pub fn check_view(&self) -> Result<()> {
        let Some(watch) = &self.description.watch else { return Ok(()) };
        let why = match Inside::of(&self.init).and_then(|inside| watch.breach(&inside)) {
            Ok(Some(path)) => format!("the machine's {} was replaced", path.display()),
            Ok(None) if watch.has_damaged_layers() => "the host's disk is full or failing".into(),
            Err(cause) if self.is_alive() => return Err(unreachable(cause)),
            // A sandbox that has died shows nothing, and its commands hear of that by themselves.
            Ok(None) | Err(_) => return Ok(()),
        };
        self.end();
        Err(Error::interrupted(format!("the sandbox was ended, since {why}"))
            .with_hint("do not score the command; the lease's next one makes a new sandbox"))
    }

    /// Kills all that runs in it, and tells no later command of that. Blocks.
    pub fn end(&self) {
        let _ = fs::remove_file(trace(&self.mount));
        let _ = pidfd_send_signal(&self.init, Signal::KILL);
        // The next command must not find it still listening.
        let _ = poll(&mut [PollFd::new(&self.init, PollFlags::IN)], Some(&END_TIMEOUT));
    }

    /// Whether this caller made it, and so chose what is shared.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// What the caller who made the sandbox should be told about it.
    pub fn warning(&self) -> Option<String> {
        let cause = self.description.offline.as_ref().filter(|_| self.is_new)?;
        Some(format!(
            "the sandbox has a loopback and no other network, since {cause}; \
             --share-net uses the machine's"
        ))
    }

    /// Blocks while the init is being killed.
    fn is_alive(&self) -> bool {
        let dir = File::open(self.mount.registration());
        let identity = |init: &OwnedFd| rustix::fs::fstat(init).map(|it| it.st_ino);
        let greeted = dir.and_then(|dir| greet(UnixStream::connect(own_address(&dir))?));
        greeted.is_ok_and(|(_, init)| identity(&init) == identity(&self.init))
    }

    fn find_or_start(mount: &LeaseMount, wanted: &Description, secrets: &Secrets) -> Result<Self> {
        let dir = File::open(mount.registration()).map_err(unreachable)?;
        let (socket, listener) = connect_or_listen(&dir).map_err(unreachable)?;
        let is_new = listener.is_some();
        if let Some(listener) = listener {
            // A command that does not run must not choose what the next sandbox shares.
            if fs::remove_file(trace(mount)).is_ok() {
                return Err(Error::interrupted(
                    "the sandbox or its network was killed since its last command",
                )
                .with_hint("do not score the command; the lease's next one gets a new sandbox"));
            }
            start(mount, wanted, secrets, listener)?;
        }
        let (description, init) = greet(socket).map_err(unreachable)?;
        // The host ends the sandboxes that were registered before its mark, and maybe no others.
        if !mount.is_registered() {
            mount.check_live()?;
        }
        Ok(Self { init, description, mount: mount.clone(), is_new })
    }
}

/// Makes a sandbox around an empty directory and ends it, to learn whether this user can. Returns
/// why it had no way out to the network, if it had none.
pub async fn try_out() -> Result<Option<String>> {
    let dir = tempfile::tempdir().map_err(unreachable)?;
    let mount_dir = dir.path().canonicalize().map_err(unreachable)?;
    let mount = LeaseMount { lease: "l-0-0-1-1".parse()?, mount_dir };
    fs::create_dir_all(mount.path()).map_err(unreachable)?;
    let (lease, registry) =
        (mount.lease, Registry::open(&mount.mount_dir, &[], &Secrets::default())?);
    registry.admit(lease, &Default::default())?;
    let (sharing, secrets) = (Sharing::default(), Secrets::default());
    let open = move || Sandbox::open(&mount, Path::new("/tmp/trial"), &sharing, &secrets);
    let opened = tokio::task::spawn_blocking(open).await;
    registry.mark_ending(lease);
    registry.kill(lease).await;
    Ok(opened.map_err(|cause| Error::internal(cause.to_string()))??.description.offline)
}

/// A file that is there from a sandbox's start until a command is told of its death. Later commands
/// rely on what earlier ones have left in it.
fn trace(mount: &LeaseMount) -> PathBuf {
    mount.registration().join(format!("{}.made", geteuid().as_raw()))
}

fn own_address(registration: &File) -> PathBuf {
    address(registration, geteuid().as_raw().to_string())
}

/// The real names of all that another sandbox for the lease must cover, of the `secrets` and its host's.
/// Blocks.
pub fn to_cover(
    mount: &LeaseMount,
    fixed_path: &Path,
    sharing: &Sharing,
    secrets: &Secrets,
) -> Result<Vec<PathBuf>> {
    let registry = File::open(registry_of(&mount.mount_dir)).map_err(unreachable)?;
    let mut all = ask_host(&registry).map_err(unreachable)?.secrets;
    all.extend(secrets);
    all.resolve();
    hidden_paths(fixed_path, sharing, &all).map_err(|cause| Error::invalid(cause.to_string()))
}

/// Of several first commands, one gets the listener and starts the init. The connections of all
/// wait in its queue until that is ready.
fn connect_or_listen(registration: &File) -> io::Result<(UnixStream, Option<UnixListener>)> {
    let address = own_address(registration);
    if let Ok(socket) = UnixStream::connect(&address) {
        return Ok((socket, None));
    }
    registration.lock()?;
    let connected = match UnixStream::connect(&address) {
        Ok(socket) => Ok((socket, None)),
        Err(_) => listen(&address).and_then(|it| Ok((UnixStream::connect(&address)?, Some(it)))),
    };
    registration.unlock().and(connected)
}

fn greet(socket: UnixStream) -> io::Result<(Description, OwnedFd)> {
    if socket_peercred(&socket)?.uid != geteuid() {
        return Err(io::Error::other("another user has taken its socket"));
    }
    greeting::receive(socket).map(|(description, [init])| (description, init))
}

fn start(
    mount: &LeaseMount,
    wanted: &Description,
    secrets: &Secrets,
    listener: UnixListener,
) -> Result<()> {
    let registry = File::open(registry_of(&mount.mount_dir)).map_err(unreachable)?;
    let mut host = ask_host(&registry).map_err(unreachable)?;
    host.secrets.extend(secrets);
    host.secrets.resolve();

    let (mut failure, report) = io::pipe().map_err(unreachable)?;
    let starter = Starter { mount, wanted, listener, host, registry, report };
    let child = fork(move || starter.run()).map_err(unreachable)?;
    let mut why = String::new();
    let _ = failure.read_to_string(&mut why);
    reap(child);
    match why.lines().next() {
        None => Ok(()),
        Some(why) => Err(Error::invalid(format!("cannot make a sandbox: {why}")).with_hint(hint())),
    }
}

/// A child that stays in the machine's namespaces, to start the init and the network's helper side
/// by side. It leaves both as orphans.
struct Starter<'a> {
    mount: &'a LeaseMount,
    wanted: &'a Description,
    listener: UnixListener,
    /// The caller's secrets have been added to its own.
    host: HostGreeting,
    registry: File,
    /// Takes a line for each failure. The first is the cause of the others.
    report: PipeWriter,
}

impl Starter<'_> {
    fn run(self) {
        if let Err(cause) = self.start_init() {
            self.fail("start its namespaces", &cause);
        }
    }

    fn start_init(&self) -> io::Result<()> {
        let Self { listener, host, registry, report, wanted, .. } = self;
        // Signals to the first command's process group or terminal must not end the sandbox.
        setsid()?;
        let (bare, host) = (host.bare.as_fd(), host.process.as_fd());
        close_all_but(&[listener.as_fd(), host, bare, registry.as_fd(), report.as_fd()])?;
        let roots = wanted.is_roots.then(|| RootNamespaces::new(!wanted.sharing.net));
        let roots = match roots.transpose() {
            Err(cause) => {
                self.fail("make a user namespace", &cause);
                return Ok(());
            }
            Ok(roots) => roots,
        };
        let (to_init, from_starter) = UnixStream::pair()?;
        let (ids, roots) = ((geteuid(), getegid()), roots.as_ref());
        let namespaces = match roots {
            Some(_) => UnshareFlags::NEWPID,
            None => UnshareFlags::from_bits_retain(wanted.namespaces) - UnshareFlags::NEWNS,
        };
        let reached = wanted.sharing.network.as_ref().unwrap_or(&Network::Out);
        let helper = (!wanted.sharing.net && *reached != Network::None).then(network::find_helper);
        let needs_link = matches!(helper, Some(Ok(_)));
        fork_into(namespaces, move || {
            // The starter fails once this socket closes, and must not be the first to report.
            let _kept_open = from_starter.try_clone();
            let Err((action, cause)) = self.become_init(roots, ids, needs_link, from_starter);
            self.fail(action, &cause);
        })?;
        let (lifeline, held) = io::pipe()?;
        let connect = |helper: Result<PathBuf, String>| {
            let helper = helper?;
            let (made, [link]) = greeting::receive::<Result<(), String>, 1>(&to_init)
                .map_err(|cause| format!("its interface did not come: {cause}"))?;
            made?;
            let connected = Link(link).connect(helper, reached, lifeline);
            connected.map_err(|cause| format!("its helper cannot start: {cause}"))
        };
        let connected = helper.map(connect);
        let (watch, []) = greeting::receive(&to_init)?;
        let mut fds = vec![listener.as_fd(), host, registry.as_fd()];
        fds.extend(matches!(connected, Some(Ok(()))).then(|| held.as_fd()));
        let offline = connected.and_then(Result::err);
        greeting::send(to_init, &Description { offline, watch, ..(*wanted).clone() }, &fds)
    }

    fn become_init(
        &self,
        roots: Option<&RootNamespaces>,
        (uid, gid): (Uid, Gid),
        needs_link: bool,
        starter: UnixStream,
    ) -> Result<std::convert::Infallible, (&'static str, io::Error)> {
        let failed = |action| move |cause| (action, cause);
        if let Some(roots) = roots {
            roots.join_owned().map_err(failed("join its namespaces"))?;
        } else {
            map_own_ids(uid, gid).map_err(failed("set up a user namespace"))?;
            // An ordinary user can copy mounts only in a mount namespace of their own.
            leave_mount_namespace().map_err(failed("make a mount namespace"))?;
        }
        if !self.wanted.sharing.net {
            network::prepare_namespace().map_err(failed("set up its network"))?;
        }
        if needs_link {
            let link =
                Link::make().map_err(|cause| format!("it cannot have an interface: {cause}"));
            // A greeting has a fixed number of descriptors, so the socket stands in for a link.
            let fds = [link.as_ref().map_or(starter.as_fd(), |it| it.0.as_fd())];
            greeting::send(&starter, &link.as_ref().map(drop), &fds)
                .map_err(failed("set up its network"))?;
        }
        View::plan(self.mount, &self.wanted.fixed_path, &self.wanted.sharing, &self.host.secrets)
            .and_then(|view| {
                let watch = view.watch.clone();
                view.enter(roots.map(|_| &self.host.bare))?;
                greeting::send(&starter, &watch, &[])
            })
            .map_err(failed("set up its mount namespace"))?;
        init::exec(starter, self.wanted.lease, roots.is_some()).map_err(failed("start its init"))
    }

    fn fail(&self, action: &str, cause: &io::Error) {
        let _ = (&self.report).write_all(format!("could not {action}: {cause}\n").as_bytes());
    }
}

fn hint() -> String {
    const IN_PLACE: &str = "--in-place runs the command at the lease's own path, with no sandbox";
    let restriction = fs::read("/proc/sys/kernel/apparmor_restrict_unprivileged_userns");
    match !may_mount() && restriction.is_ok_and(|it| it.starts_with(b"1")) {
        true => format!(
            "AppArmor restricts user namespaces here, and the package's profile allows them only \
             to /usr/bin/forklog\n{IN_PLACE}"
        ),
        false => IN_PLACE.to_owned(),
    }
}

fn unreachable(cause: io::Error) -> Error {
    Error::unavailable(format!("cannot reach the lease's sandbox: {cause}"))
}
