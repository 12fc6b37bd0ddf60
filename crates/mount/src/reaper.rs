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
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::mount::poll_until;
use crate::turns::{RETRY_PAUSE, Turn, Urgency};

const THREADS: usize = 2;
/// A dead mount keeps its memory and its loop device, so it waits no longer than this for a turn.
const DELAY_MAX: Duration = Duration::from_secs(10);

/// Its threads last until it is dropped and they have closed all that it was given.
#[derive(Clone)]
pub struct Reaper {
    references: Sender<(Arc<OwnedFd>, Instant)>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    unclosed: AtomicUsize,
    /// What was given before this moment waits for no turn.
    hurried_at: Mutex<Option<Instant>>,
}

impl Reaper {
    /// It closes descriptors in the calling thread's table.
    pub fn start() -> io::Result<Self> {
        let (references, queue) = mpsc::channel();
        let (queue, backlog) = (Arc::new(Mutex::new(queue)), Arc::<Backlog>::default());
        for _ in 0..THREADS {
            let (queue, backlog) = (queue.clone(), backlog.clone());
            std::thread::Builder::new().name("fuse-reaper".into()).spawn(move || {
                for (reference, given) in std::iter::from_fn(|| queue.lock().recv().ok()) {
                    let turn = Turn::ask(Urgency::WhenIdle);
                    while !turn.try_take() && !backlog.is_due(given) {
                        std::thread::sleep(RETRY_PAUSE);
                    }
                    drop(reference);
                    backlog.unclosed.fetch_sub(1, SeqCst);
                }
            })?;
        }
        Ok(Self { references, backlog })
    }

    pub fn close(&self, reference: Arc<OwnedFd>) {
        self.backlog.unclosed.fetch_add(1, SeqCst);
        self.references.send((reference, Instant::now())).expect("its threads outlast it");
    }

    /// Closes all that it has been given, whatever else the machine is doing.
    pub async fn finish(&self) {
        poll_until(|| {
            *self.backlog.hurried_at.lock() = Some(Instant::now());
            self.backlog.unclosed.load(SeqCst) == 0
        })
        .await;
    }
}

impl Backlog {
    fn is_due(&self, given: Instant) -> bool {
        given.elapsed() > DELAY_MAX || self.hurried_at.lock().is_some_and(|at| at >= given)
    }
}
