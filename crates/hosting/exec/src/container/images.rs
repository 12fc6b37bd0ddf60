//! Gets the mount of a lease's `--image` from its host to its shim.
//!
//! A shim has a mount namespace of its own, and the image is in none, so it travels as a descriptor.

use std::fs::File;
use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use forklog_fuse::Lowers;
use rustix::process::geteuid;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::task::spawn_blocking;

use crate::greeting;
use crate::registry::{ACCEPT_PAUSE, address, bind_patiently, listen_async};

const SOCKET: &str = "images";

pub fn serve(lowers: Arc<Lowers>, mount_dir: &Path) -> io::Result<()> {
    serve_shims(mount_dir, SOCKET, move |shim| answer(lowers.clone(), shim))
}

/// Answers shims at a `socket` of the registry, for as long as the host runs.
pub fn serve_shims<F: Future<Output = io::Result<()>> + Send + 'static>(
    mount_dir: &Path,
    socket: &'static str,
    answer: impl Fn(UnixStream) -> F + Send + 'static,
) -> io::Result<()> {
    let listener = bind_patiently(mount_dir, socket, listen_async)?;
    // A lease's files are its namespace's data, which no other user of this machine may read.
    let is_own =
        |shim: &UnixStream| shim.peer_cred().is_ok_and(|it| it.uid() == geteuid().as_raw());
    tokio::spawn(async move {
        let listener = listener.await;
        loop {
            match listener.accept().await {
                Ok((shim, _)) if is_own(&shim) => drop(tokio::spawn(answer(shim))),
                Ok(_) => {}
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        }
    });
    Ok(())
}

async fn answer(lowers: Arc<Lowers>, mut shim: UnixStream) -> io::Result<()> {
    let mut lease = String::new();
    shim.read_to_string(&mut lease).await?;
    let mount = spawn_blocking(move || lowers.mount_for(lease.parse()?)).await?;
    let mount = mount.inspect_err(|cause| tracing::warn!(%cause, "cannot give a shim its image"));
    greeting::send(&shim, &(), &[mount.map_err(io::Error::other)?.as_fd()])
}

/// A mount of the image that the host has given to `lease`. Blocks.
pub fn ask_host(registry: &File, lease: forklog_core::LeaseId) -> io::Result<OwnedFd> {
    let mut host = std::os::unix::net::UnixStream::connect(address(registry, SOCKET))?;
    host.write_all(lease.to_string().as_bytes())?;
    host.shutdown(Shutdown::Write)?;
    greeting::receive(&host).map(|((), [mount])| mount)
}
