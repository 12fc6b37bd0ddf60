//! The directory in which a host lists its live leases, and their sandboxes register.
//!
//! ```text
//! <mounts>/.sandboxes/host           the host's socket
//! <mounts>/.sandboxes/outages        the socket at which commands' clocks ask it
//! <mounts>/.sandboxes/stalls         the counts of stalls, while they pass to a successor
//! <mounts>/.sandboxes/events         the socket at which it counts what shims report
//! <mounts>/.sandboxes/images         the socket at which shims get their images
//! <mounts>/.sandboxes/frames         the socket at which they ask whether frames may leave
//! <mounts>/.sandboxes/<lease>/<uid>  the socket of that user's init
//! <mounts>/.sandboxes/<lease>/shim   the socket of its shim
//! <mounts>/.sandboxes/<lease>/limits the limits that its session was given, if any
//! ```
//!
//! Renaming a lease's directory marks the lease as ending. That one step tells every command that
//! its exit code no longer counts, keeps new sandboxes out, and fixes the list of those to end.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::{Error, LeaseId, Result};
use forklog_disk::remove_tree;
use forklog_protocol::api::{LeftBehind, Limits};
use futures::future::join_all;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::process::exited;
use crate::secrets::Secrets;
use crate::view::bare_namespace;
use crate::{given_limits, greeting};

const DIRECTORY: &str = ".sandboxes";
const HOST_SOCKET: &str = "host";
const ENDING: &str = ".ending";
/// An init that has been called ends by itself, so nothing is lost if it is not waited for.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(30);
/// Any user who may enter a mount may register, and none can remove another's socket.
const LEASE_MODE: u32 = 0o1777;
/// Keeps a host that is out of descriptors from spinning.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

pub fn registry_of(mount_dir: &Path) -> PathBuf {
    mount_dir.join(DIRECTORY)
}

/// A short name for an entry of `dir`, since a socket's address holds only 107 bytes.
pub fn address(dir: &File, name: impl AsRef<Path>) -> PathBuf {
    Path::new("/proc/self/fd").join(dir.as_raw_fd().to_string()).join(name)
}

/// Listens at `address`, in place of any socket that was left there, for every user.
pub fn listen(address: &Path) -> io::Result<std::os::unix::net::UnixListener> {
    let _ = fs::remove_file(address);
    let listener = std::os::unix::net::UnixListener::bind(address)?;
    fs::set_permissions(address, Permissions::from_mode(0o666))?;
    Ok(listener)
}

/// Binds one of the host's own sockets at once, or else as soon as the disk has room for it. A host
/// that stopped for want of room after an upgrade would take its mounts with it.
pub fn bind_patiently<T>(
    mount_dir: &Path,
    name: &'static str,
    bind: fn(&Path) -> io::Result<T>,
) -> io::Result<impl Future<Output = T> + use<T>> {
    let registry = File::open(registry_of(mount_dir))?;
    let mut bound = match bind(&address(&registry, name)) {
        Err(cause) if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
            tracing::error!(%cause, name, "commands cannot start until there is room for a socket");
            None
        }
        bound => Some(bound?),
    };
    Ok(async move {
        loop {
            if let Some(socket) = bound {
                return socket;
            }
            tokio::time::sleep(ACCEPT_PAUSE).await;
            bound = bind(&address(&registry, name)).ok();
        }
    })
}

/// As [`listen`], for a task.
pub fn listen_async(address: &Path) -> io::Result<UnixListener> {
    let listener = listen(address)?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}

pub fn is_listed(registry: impl AsFd, lease: LeaseId) -> bool {
    rustix::fs::statat(registry, lease.to_string(), rustix::fs::AtFlags::empty()).is_ok()
}

/// What a host tells whoever makes a sandbox.
pub struct HostGreeting {
    pub secrets: Secrets,
    pub process: OwnedFd,
    /// See [`bare_namespace`].
    pub bare: OwnedFd,
}

/// Blocks.
pub fn ask_host(registry: &File) -> io::Result<HostGreeting> {
    let socket = std::os::unix::net::UnixStream::connect(address(registry, HOST_SOCKET))?;
    let (paths, [process, bare]) = greeting::receive::<SecretPaths, 2>(&socket)?;
    Ok(HostGreeting { secrets: paths.decode(), process, bare })
}

/// A host's [`Secrets`] in its greeting. Each path is bytes, since JSON's strings must be UTF-8.
#[derive(Serialize, Deserialize)]
struct SecretPaths {
    named: Vec<Vec<u8>>,
    own: Vec<Vec<u8>>,
}

impl SecretPaths {
    /// A name may lead through the host's descriptors, where no caller can follow it. So the real
    /// name of each secret is sent too.
    fn encode(secrets: &Secrets) -> Result<Self> {
        let encode = |path: PathBuf| path.into_os_string().into_encoded_bytes();
        let real = secrets.own.iter().chain(&secrets.named).filter_map(|it| it.canonicalize().ok());
        let paths = Self {
            named: secrets.named.iter().cloned().map(encode).collect(),
            own: real.filter(|it| !secrets.named.contains(it)).map(encode).collect(),
        };
        let message = serde_json::to_vec(&paths).expect("paths are plain data");
        match message.len() <= forklog_init::GREETING_BYTES_MAX {
            true => Ok(paths),
            false => Err(Error::invalid("there are too many paths to hide")),
        }
    }

    fn decode(self) -> Secrets {
        let decode = |bytes| PathBuf::from(OsString::from_vec(bytes));
        Secrets::new(self.named.into_iter().map(decode), self.own.into_iter().map(decode))
    }
}

/// A host's side of its leases' sandboxes.
pub struct Registry {
    dir: PathBuf,
    _greeter: AbortOnDropHandle<()>,
}

impl Registry {
    /// Refuses the secrets that [`Self::open`] would.
    pub fn check(secrets: &Secrets) -> Result<()> {
        SecretPaths::encode(secrets).map(drop)
    }

    /// Ends the sandboxes of every lease but the `inherited`, since an upgrade may have come just as
    /// the last program was ending them. No sandbox will show the `secrets`.
    pub fn open(mount_dir: &Path, inherited: &[LeaseId], secrets: &Secrets) -> Result<Self> {
        let paths = SecretPaths::encode(secrets)?;
        let dir = registry_of(mount_dir);
        let start = || {
            make_dir(&dir, 0o755)?;
            for entry in fs::read_dir(&dir)?.flatten() {
                let name = entry.file_name().to_string_lossy().into_owned();
                match name.trim_end_matches(ENDING).parse() {
                    Ok(lease) if name.ends_with(ENDING) || !inherited.contains(&lease) => {
                        mark_ending(&dir, lease);
                        tokio::spawn(timeout(ORPHAN_TIMEOUT, kill(ending(&dir, lease))));
                    }
                    _ => {}
                }
            }
            let listener = bind_patiently(mount_dir, HOST_SOCKET, listen_async)?;
            let fds = [greeting::own_pidfd()?, bare_namespace()?];
            let greeter = async move { greet(listener.await, fds, paths).await };
            Ok(AbortOnDropHandle::new(tokio::spawn(greeter)))
        };
        Ok(Self { _greeter: start().map_err(|cause| unusable(&dir, &cause))?, dir })
    }
}

#[async_trait]
impl forklog_host::Sandboxes for Registry {
    fn admit(&self, lease: LeaseId, given: &Limits) -> Result<()> {
        if ending(&self.dir, lease).exists() {
            return Err(Error::lease_ended(lease));
        }
        let dir = self.dir.join(lease.to_string());
        // The limits come first, so that no other user can take their name.
        given_limits::record(&dir, given)
            .and_then(|()| make_dir(&dir, LEASE_MODE))
            .map_err(|cause| unusable(&self.dir, &cause))
    }

    fn mark_ending(&self, lease: LeaseId) {
        mark_ending(&self.dir, lease);
    }

    async fn survey(&self, lease: LeaseId) -> Option<LeftBehind> {
        let mount_dir = self.dir.parent()?.to_owned();
        crate::shim::last_survey::ask(&crate::LeaseMount { lease, mount_dir }).await
    }

    async fn survey_for_move(&self, lease: LeaseId) -> Option<forklog_host::Survey> {
        let mount_dir = self.dir.parent()?.to_owned();
        crate::shim::last_survey::ask_for_move(&crate::LeaseMount { lease, mount_dir }).await
    }

    async fn kill(&self, lease: LeaseId) {
        kill(ending(&self.dir, lease)).await;
    }
}

fn ending(registry: &Path, lease: LeaseId) -> PathBuf {
    registry.join(format!("{lease}{ENDING}"))
}

fn mark_ending(registry: &Path, lease: LeaseId) {
    let live = registry.join(lease.to_string());
    // Most leases that ran no command are done with here. A full disk may refuse a new name.
    if fs::remove_dir(&live).is_err() && fs::rename(&live, ending(registry, lease)).is_err() {
        let _ = remove_tree(&live);
    }
}

async fn kill(ending: PathBuf) {
    let (Ok(dir), Ok(entries)) = (File::open(&ending), fs::read_dir(&ending)) else { return };
    let _removal = RemoveOnDrop(ending);
    let sockets = entries.flatten().filter(|it| it.file_type().is_ok_and(|it| it.is_socket()));
    join_all(sockets.map(|socket| end_init(address(&dir, socket.file_name())))).await;
}

impl Drop for Registry {
    fn drop(&mut self) {
        let _ = remove_tree(&self.dir);
    }
}

struct RemoveOnDrop(PathBuf);

impl Drop for RemoveOnDrop {
    fn drop(&mut self) {
        let _ = remove_tree(&self.0);
    }
}

/// An init looks for its lease after each greeting, so a connection is all that it takes. The
/// kernel lets it finish dying only once every process of its namespace is gone.
async fn end_init(address: PathBuf) -> io::Result<()> {
    let socket = UnixStream::connect(address).await?;
    let (IgnoredAny, process) = greeted(&socket).await?;
    exited(process).await
}

/// The greeting and the pidfd of whoever listens at the other end.
pub async fn greeted<T: DeserializeOwned>(socket: &UnixStream) -> io::Result<(T, OwnedFd)> {
    let receive = || greeting::receive::<T, 1>(socket);
    socket.async_io(Interest::READABLE, receive).await.map(|(said, [process])| (said, process))
}

async fn greet(listener: UnixListener, fds: [OwnedFd; 2], paths: SecretPaths) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let _ = greeting::send(&socket, &paths, &fds.each_ref().map(AsFd::as_fd));
            }
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
    }
}

fn make_dir(path: &Path, mode: u32) -> io::Result<()> {
    fs::create_dir_all(path)?;
    fs::set_permissions(path, Permissions::from_mode(mode))
}

fn unusable(dir: &Path, cause: &io::Error) -> Error {
    Error::unavailable(format!("cannot list sandboxes in {}: {cause}", dir.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_secret_behind_a_descriptor_is_sent_with_its_real_name() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let name = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        let sent = SecretPaths::encode(&Secrets::new([name.clone()], [])).unwrap().decode();
        assert_eq!(sent.named, [name]);
        assert_eq!(sent.own, [file.path().canonicalize().unwrap()]);
    }

    #[test]
    fn paths_that_no_greeting_could_hold_are_refused() {
        let dir = tempfile::tempdir().unwrap();
        let paths = Vec::from_iter((0..100).map(|n| dir.path().join(format!("{n:0200}"))));
        for path in &paths {
            fs::create_dir(path).unwrap();
        }
        assert!(Registry::check(&Secrets::new(paths.clone(), [])).is_err());
        assert!(Registry::check(&Secrets::new([], paths)).is_err());
    }
}
