//! Has a host's large cuts take turns.
//!
//! A cut of many new files takes a core for seconds, and memory for each file. If all ran at once, they
//! would starve the threads that answer calls, and none would end before the last.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::timeout;

/// A cut of fewer new inodes takes a few milliseconds, and so must not queue behind the large ones.
pub const LARGE_CUT_INODES: u64 = 2000;
/// A cut can be waiting for the store, or for a program. The next may then begin beside it.
const TURN_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct CutTurns {
    /// It keeps the order of arrival.
    queue: Mutex<()>,
    running: watch::Sender<usize>,
}

/// Dropping it ends the turn.
pub struct Turn {
    _end: oneshot::Sender<()>,
}

impl CutTurns {
    /// Returns once fewer than `limit` turns are running.
    pub async fn take(self: &Arc<Self>, limit: usize) -> Turn {
        let _first = self.queue.lock().await;
        let _ = self.running.subscribe().wait_for(|running| *running < limit).await;
        self.running.send_modify(|running| *running += 1);
        let ((end, ended), this) = (oneshot::channel(), self.clone());
        tokio::spawn(async move {
            let _ = timeout(TURN_MAX, ended).await;
            this.running.send_modify(|running| *running -= 1);
        });
        Turn { _end: end }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_turn_waits_for_another_to_end_or_to_lapse() {
        let (turns, began) = (Arc::new(CutTurns::default()), Instant::now());
        let (first, _stuck) = (turns.take(2).await, turns.take(2).await);
        assert!(timeout(TURN_MAX / 2, turns.take(2)).await.is_err());
        drop(first);
        let _third = turns.take(2).await;
        assert_eq!(began.elapsed(), TURN_MAX / 2);
        turns.take(2).await;
        assert_eq!(began.elapsed(), TURN_MAX);
    }
}
