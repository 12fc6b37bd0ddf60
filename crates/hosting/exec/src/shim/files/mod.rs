//! `put`, `get` and `walk`. They go through the mount, so the kernel's caches and watches stay right.

pub(crate) mod paths;
mod reading;
mod walking;
mod writing;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use forklog_core::{Error, Result};
use forklog_protocol::Router;
use forklog_protocol::api::FilePath;
use forklog_protocol::node::RefusePut;

use self::paths::Paths;
use self::reading::Gets;
use self::writing::Puts;

pub struct Files(Arc<Paths>);

impl Files {
    /// Commands see `workspace` at `seen_at`, and the container's own files at the `covered` paths.
    pub fn new(workspace: PathBuf, seen_at: PathBuf, covered: Vec<&'static str>) -> Self {
        Self(Arc::new(Paths { workspace, seen_at, covered }))
    }

    pub fn register(self, router: &mut Router) {
        let (puts, gets) = (Puts::new(self.0.clone()), Gets::new(self.0));
        let this = puts.clone();
        router.on(move |RefusePut(refusal)| this.clone().refuse(refusal));
        router.on(move |call| puts.clone().put(call));
        let this = gets.clone();
        router.on(move |call| this.clone().walk(call));
        router.on(move |call| gets.clone().get(call));
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|panic| Error::internal(panic.to_string()))?
}

fn refusal(verb: &str, path: &FilePath, cause: &io::Error) -> Error {
    let message = format!("cannot {verb} {path}: {cause}");
    match cause.raw_os_error() {
        Some(libc::ENOENT) => Error::not_found(message),
        Some(libc::EIO | libc::EAGAIN | libc::ENOTCONN) => Error::unavailable(message),
        _ => Error::invalid(message),
    }
}
