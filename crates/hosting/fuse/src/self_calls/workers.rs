//! The threads that make self-calls. Any call may block for good, so none ever waits for a thread.
//!
//! Starting and ending a thread changes the process's mappings, which interrupts every core that runs
//! another of its threads. A storm of mounts makes hundreds of calls, so a thread stays for the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::Builder;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::thread::gettid;

use super::Call;

const IDLE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Default)]
pub struct Workers {
    /// By thread id. Whoever takes an entry out must send that thread one call.
    idle: Arc<Mutex<BTreeMap<i32, Sender<Call>>>>,
}

impl Workers {
    /// A thread that waits for one call, unless none can be started. A new one shares the caller's
    /// table of descriptors.
    pub fn find(&self) -> Option<Sender<Call>> {
        if let Some((_, idle)) = self.idle.lock().pop_first() {
            return Some(idle);
        }
        let ((give, calls), workers) = (mpsc::channel(), self.clone());
        let own = give.clone();
        let thread = Builder::new().name("fuse-self-call".into());
        thread.spawn(move || workers.work(&own, &calls)).ok().map(|_| give)
    }

    fn work(&self, own: &Sender<Call>, calls: &Receiver<Call>) {
        let (thread, mut next) = (gettid().as_raw_pid(), calls.recv().ok());
        while let Some(call) = next {
            call();
            self.idle.lock().insert(thread, own.clone());
            next = calls.recv_timeout(IDLE_TIMEOUT).ok().or_else(|| {
                let is_promised = self.idle.lock().remove(&thread).is_none();
                is_promised.then(|| calls.recv().ok())?
            });
        }
    }
}
