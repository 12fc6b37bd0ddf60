//! Frees the kernel's caches of mounts that are gone.
//!
//! That falls to whoever drops a mount's last reference, and takes half a second after a walk of a
//! large tree.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Sender};
use std::time::Instant;

use parking_lot::Mutex;

use crate::turns::{Turn, Urgency};

const THREADS: usize = 2;

/// Its threads last until it is dropped and they have closed all that it was given.
#[derive(Clone)]
pub struct Reaper {
    references: Sender<(Arc<OwnedFd>, Instant)>,
    unclosed: Arc<AtomicUsize>,
}

impl Reaper {
    /// It closes descriptors in the calling thread's table.
    pub fn start() -> io::Result<Self> {
        let (references, queue) = mpsc::channel();
        let queue = Arc::new(Mutex::new(queue));
        let unclosed = Arc::new(AtomicUsize::new(0));
        for _ in 0..THREADS {
            let (queue, unclosed) = (queue.clone(), unclosed.clone());
            std::thread::Builder::new().name("fuse-reaper".into()).spawn(move || {
                for (reference, since) in std::iter::from_fn(|| queue.lock().recv().ok()) {
                    let _turn = Turn::wait(Urgency::WhenIdle, since);
                    drop(reference);
                    unclosed.fetch_sub(1, SeqCst);
                }
            })?;
        }
        Ok(Self { references, unclosed })
    }

    pub fn close(&self, reference: Arc<OwnedFd>) {
        self.unclosed.fetch_add(1, SeqCst);
        self.references.send((reference, Instant::now())).expect("its threads outlast it");
    }

    pub fn is_idle(&self) -> bool {
        self.unclosed.load(SeqCst) == 0
    }
}
