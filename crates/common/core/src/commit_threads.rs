//! The threads on which a server writes its shards' slots, and confirms that it still leads them.
//!
//! A write passes through half a dozen tasks, and nearly every call waits for one or two writes. If each of
//! those tasks queued behind the server's calls, a busy server would hold every call many times longer.
//! As with the [membership thread](crate::membership_thread), they have their own connections to the store.

use std::thread::available_parallelism;

use tokio::task::JoinHandle;

use crate::own_runtime::OwnRuntime;

/// Writing slots is about a sixth of the work of a server that only takes saves.
const CORES_PER_THREAD: usize = 4;

static RUNTIME: OwnRuntime = OwnRuntime::named("commits");

/// Starts the threads, unless this process has them already. Call it before opening the store.
pub fn start() {
    RUNTIME.start(available_parallelism().map_or(1, |it| it.get().div_ceil(CORES_PER_THREAD)));
}

pub fn are_started() -> bool {
    RUNTIME.is_started()
}

/// In a process that has not started the threads, such as a simulation, this is an ordinary task.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    RUNTIME.spawn(task)
}

pub fn is_current() -> bool {
    RUNTIME.is_current()
}
