//! The directory in which a host lists its live leases, and their sandboxes register.
//!
//! ```text
//! <mounts>/.sandboxes/host           the host's socket
//! <mounts>/.sandboxes/outages        the socket at which commands' clocks ask it
//! <mounts>/.sandboxes/events         the socket at which it counts what shims report
//! <mounts>/.sandboxes/<lease>/<uid>  the socket of that user's init
//! <mounts>/.sandboxes/<lease>/shim   the socket of its shim
//! ```
//!
//! Renaming a lease's directory marks the lease as ending. That one step tells every command that
//! its exit code no longer counts, keeps new sandboxes out, and fixes the list of those to end.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::{Error, LeaseId, Result};
use futures::future::join_all;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::io::Interest;
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::greeting;
use crate::process::exited;
use crate::view::bare_namespace;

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

pub fn is_listed(registry: impl AsFd, lease: LeaseId) -> bool {
    rustix::fs::statat(registry, lease.to_string(), rustix::fs::AtFlags::empty()).is_ok()
}

/// What a host tells whoever makes a sandbox.
pub struct HostGreeting {
    pub private: Vec<PathBuf>,
    pub process: OwnedFd,
    /// See [`bare_namespace`].
    pub bare: OwnedFd,
}

/// Blocks.
pub fn ask_host(registry: &File) -> io::Result<HostGreeting> {
    let socket = std::os::unix::net::UnixStream::connect(address(registry, HOST_SOCKET))?;
    let (private, [process, bare]) = greeting::receive::<Vec<Vec<u8>>, 2>(socket)?;
    let private = private.into_iter().map(|path| OsString::from_vec(path).into()).collect();
    Ok(HostGreeting { private, process, bare })
}

/// A host's side of its leases' sandboxes.
pub struct Registry {
    dir: PathBuf,
    _greeter: AbortOnDropHandle<()>,
}

impl Registry {
    /// Ends the sandboxes of every lease but the `inherited`, since an upgrade may have come just as
    /// the last program was ending them. No sandbox will show the `private` paths.
    pub fn open(mount_dir: &Path, inherited: &[LeaseId], private: &[PathBuf]) -> Result<Self> {
        let dir = registry_of(mount_dir);
        let real = private.iter().filter_map(|path| path.canonicalize().ok());
        let private = real.map(|path| path.into_os_string().into_encoded_bytes()).collect();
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
            let listener = listen(&address(&File::open(&dir)?, HOST_SOCKET))?;
            listener.set_nonblocking(true)?;
            let fds = [greeting::own_pidfd()?, bare_namespace()?];
            let greeter = greet(UnixListener::from_std(listener)?, fds, private);
            Ok(AbortOnDropHandle::new(tokio::spawn(greeter)))
        };
        Ok(Self { _greeter: start().map_err(|cause| unusable(&dir, &cause))?, dir })
    }
}

#[async_trait]
impl forklog_host::Sandboxes for Registry {
    fn admit(&self, lease: LeaseId) -> Result<()> {
        if ending(&self.dir, lease).exists() {
            return Err(Error::lease_ended(lease));
        }
        make_dir(&self.dir.join(lease.to_string()), LEASE_MODE)
            .map_err(|cause| unusable(&self.dir, &cause))
    }

    fn mark_ending(&self, lease: LeaseId) {
        mark_ending(&self.dir, lease);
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
        let _ = fs::remove_dir_all(live);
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
        let _ = fs::remove_dir_all(&self.dir);
    }
}

struct RemoveOnDrop(PathBuf);

impl Drop for RemoveOnDrop {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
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

async fn greet(listener: UnixListener, fds: [OwnedFd; 2], private: Vec<Vec<u8>>) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                _ = greeting::send(&socket, &private, &fds.each_ref().map(AsFd::as_fd))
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
