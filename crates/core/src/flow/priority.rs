//! How much a transfer is wanted, which can change while it waits.

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// A program or a call on this node waits for it.
    Waited,
    /// A program on another host waits for it.
    Peer,
    /// A reader has said that it will soon want it.
    Announced,
    /// It is near something that was read.
    Guess,
}

impl Priority {
    pub(super) const COUNT: usize = Self::Guess as usize + 1;

    /// Whether nobody waits for it yet.
    pub fn is_speculative(self) -> bool {
        self >= Self::Announced
    }
}

/// The priority of a transfer that several may want, or `None` once nobody does.
#[derive(Clone)]
pub struct Interest(watch::Sender<Option<Priority>>);

impl Interest {
    pub fn new(priority: Priority) -> Self {
        Self(watch::Sender::new(Some(priority)))
    }

    pub fn priority(&self) -> Option<Priority> {
        *self.0.borrow()
    }

    pub fn raise(&self, to: Priority) {
        self.0.send_if_modified(|priority| {
            let is_higher = priority.is_none_or(|old| to < old);
            *priority = if is_higher { Some(to) } else { *priority };
            is_higher
        });
    }

    /// A transfer that is still queued then fails. One that has started runs to its end.
    pub fn withdraw(&self) {
        self.0.send_if_modified(|priority| priority.take().is_some());
    }

    pub async fn changed_from(&self, old: Priority) {
        let _ = self.0.subscribe().wait_for(|priority| *priority != Some(old)).await;
    }
}
