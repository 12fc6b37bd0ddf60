//! The sessions that a move is under way for.
//!
//! A move pauses its lease and then acquires the session again. In between the session has no holder,
//! and yet it is in use.

use std::collections::BTreeMap;

use forklog_core::SessionId;
use parking_lot::Mutex;

/// Each with its number of calls, since a caller may repeat one that is still running.
#[derive(Default)]
pub struct MovingSessions(Mutex<BTreeMap<SessionId, usize>>);

/// The session counts as moving until this is dropped.
pub struct Moving<'a>(&'a MovingSessions, SessionId);

impl MovingSessions {
    pub fn enter(&self, session: SessionId) -> Moving<'_> {
        *self.0.lock().entry(session).or_default() += 1;
        Moving(self, session)
    }

    pub fn contains(&self, session: SessionId) -> bool {
        self.0.lock().contains_key(&session)
    }
}

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        let sessions = &mut *self.0.0.lock();
        let calls = sessions.remove(&self.1).unwrap_or_default();
        if calls > 1 {
            sessions.insert(self.1, calls - 1);
        }
    }
}
