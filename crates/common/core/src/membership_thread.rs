//! The thread on which a server pings its peers, answers their pings and reads the roster.
//!
//! If those waited behind the server's calls, a busy server would be taken for dead, and its shards
//! would go to peers that are just as busy. Whatever keeps connections gives this thread its own,
//! since a connection is driven by the threads that opened it.

use tokio::task::JoinHandle;

use crate::own_runtime::OwnRuntime;

static RUNTIME: OwnRuntime = OwnRuntime::named("membership");

/// Starts the thread, unless this process has it already.
pub fn start() {
    RUNTIME.start(1);
}

/// In a process that has not started the thread, such as a simulation, this is an ordinary task.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    RUNTIME.spawn(task)
}

pub fn is_current() -> bool {
    RUNTIME.is_current()
}
