//! `put` and `get`. They go through the mount, so the kernel's caches and watches stay right.

mod gets;
mod packing;
pub(crate) mod paths;
mod puts;
mod reading;
mod unpacking;
mod uploads;
mod writing;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use forklog_core::{Error, Result};
use forklog_protocol::Router;
use forklog_protocol::api::FilePath;
use forklog_protocol::node::RefusePut;

use self::gets::Gets;
use self::paths::Paths;
use self::puts::Puts;

pub struct Files {
    pub puts: Arc<Puts>,
    pub gets: Arc<Gets>,
}

impl Files {
    /// Commands see `workspace` at `seen_at`, and the container's own files at the `covered` paths.
    pub fn new(workspace: PathBuf, seen_at: PathBuf, covered: Vec<&'static str>) -> Self {
        let paths = Arc::new(Paths { workspace, seen_at, covered });
        Self { puts: Puts::new(paths.clone()), gets: Gets::new(paths) }
    }

    pub fn register(&self, router: &mut Router) {
        let (puts, gets) = (self.puts.clone(), self.gets.clone());
        let this = puts.clone();
        router.on(move |RefusePut(refusal)| this.clone().refuse(refusal));
        router.on(move |call| puts.clone().put(call));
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
