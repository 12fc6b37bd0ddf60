//! Threads that are set aside for one job, so that it never waits behind a node's calls.

use std::cell::Cell;
use std::sync::OnceLock;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

thread_local! {
    static CURRENT: Cell<Option<&'static str>> = const { Cell::new(None) };
}

pub struct OwnRuntime {
    name: &'static str,
    runtime: OnceLock<Runtime>,
}

impl OwnRuntime {
    pub const fn named(name: &'static str) -> Self {
        Self { name, runtime: OnceLock::new() }
    }

    pub fn start(&self, threads: usize) {
        let name = self.name;
        self.runtime.get_or_init(|| {
            Builder::new_multi_thread()
                .worker_threads(threads)
                .thread_name(name)
                .on_thread_start(move || CURRENT.set(Some(name)))
                .enable_all()
                .build()
                .expect("a starting server can make a few more threads")
        });
    }

    pub fn is_started(&self) -> bool {
        self.runtime.get().is_some()
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        match self.runtime.get() {
            Some(runtime) => runtime.spawn(task),
            None => tokio::spawn(task),
        }
    }

    pub fn is_current(&self) -> bool {
        CURRENT.get() == Some(self.name)
    }
}
