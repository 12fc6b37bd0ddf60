//! For how long an [unfinished move](forklog_ledger::moves) keeps its session held.
//!
//! The ledger says that the move has begun. Only its caller can finish it, and that one may have died.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::SessionId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A caller that is still there repeats its move well within this time of a failure.
const REPEAT_WITHIN: Duration = Duration::from_secs(60);

pub struct MovingSessions {
    term_began: Instant,
    /// The number of calls that are moving each, since a caller may repeat one that is still running.
    calls: Mutex<BTreeMap<SessionId, usize>>,
}

/// The session's move is being attended to until this is dropped.
pub struct Moving<'a>(&'a MovingSessions, SessionId);

impl MovingSessions {
    pub fn new() -> Self {
        Self { term_began: Instant::now(), calls: Mutex::default() }
    }

    pub fn enter(&self, session: SessionId) -> Moving<'_> {
        *self.calls.lock().entry(session).or_default() += 1;
        Moving(self, session)
    }

    pub fn has_call(&self, session: SessionId) -> bool {
        self.calls.lock().contains_key(&session)
    }

    /// Whether a move that paused its lease so long ago may yet be repeated. Nobody could have done so while
    /// the shard had no leader.
    pub fn awaits_repeat(&self, paused_for: Duration) -> bool {
        paused_for.min(self.term_began.elapsed()) < REPEAT_WITHIN
    }
}

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        let sessions = &mut *self.0.calls.lock();
        let calls = sessions.remove(&self.1).unwrap_or_default();
        if calls > 1 {
            sessions.insert(self.1, calls - 1);
        }
    }
}
