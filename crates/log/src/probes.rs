//! Proves with a read that a shard with nothing to write is still this server's.
//!
//! A successor's fence lies in the slot after the leader's last, and is never deleted. So if a read
//! of that slot finds nothing, nobody had taken over when the read began. A caller may rely only on
//! a read that began after it asked, and none is sent while a write is unresolved: that write may
//! have landed, been followed by a fence, and been deleted by the successor. `tests/model.rs`
//! checks all this.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use crate::fencing::Slot;
use crate::{Shard, format};

/// Reads need no order among themselves, so the next does not wait for a slow one. At this rate
/// they cost a third of what one write after another would.
const SPACING: Duration = Duration::from_millis(8);

/// The callers who wait for the next read.
#[derive(Default)]
pub struct Probes {
    waiting: Mutex<Vec<oneshot::Sender<()>>>,
    wanted: Notify,
}

impl Probes {
    /// Whether a read that began after this call found no successor. If not, only a write can tell.
    pub async fn prove(&self) -> bool {
        let (proof, proved) = oneshot::channel();
        self.waiting.lock().push(proof);
        self.wanted.notify_one();
        proved.await.is_ok()
    }

    pub async fn run(&self, shard: &Shard) {
        loop {
            self.wanted.notified().await;
            let callers = std::mem::take(&mut *self.waiting.lock());
            if let Some(last) = shard.last_slot_if_idle().filter(|_| !callers.is_empty()) {
                let read = tokio::spawn(probe(shard.clone(), last.next(), callers));
                let _ = timeout(SPACING, read).await;
            }
        }
    }
}

async fn probe(shard: Shard, slot: Slot, callers: Vec<oneshot::Sender<()>>) {
    let key = format::slot_key(shard.id(), slot);
    // The slot may be a large one of this leader's own by now, and its first byte says enough.
    if let Ok(None) = shard.backend().store.get_range(&key, 0..1).await {
        for caller in callers {
            let _ = caller.send(());
        }
    }
}
