//! How much a transfer is wanted, which can change while it waits.

use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::UploadId;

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

/// How urgently a transfer is wanted, and by whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub priority: Priority,
    /// Each lease and each import has an upload of its own, and those share a link equally.
    pub tenant: UploadId,
}

/// The latest of the most urgent demands for one transfer, or `None` once nobody wants it.
#[derive(Clone)]
pub struct Interest {
    demand: watch::Sender<Option<Demand>>,
    /// Each permit that has been granted for it holds a receiver.
    permits: watch::Sender<()>,
}

impl Interest {
    pub fn new(priority: Priority, tenant: UploadId) -> Self {
        let demand = watch::Sender::new(Some(Demand { priority, tenant }));
        Self { demand, permits: watch::Sender::new(()) }
    }

    pub fn demand(&self) -> Option<Demand> {
        *self.demand.borrow()
    }

    pub fn priority(&self) -> Option<Priority> {
        self.demand().map(|demand| demand.priority)
    }

    /// Says that somebody else wants it too.
    pub fn add(&self, new: Demand) {
        self.demand.send_if_modified(|demand| {
            let replaces = demand.is_none_or(|old| new.priority <= old.priority && new != old);
            if replaces {
                *demand = Some(new);
            }
            replaces
        });
    }

    /// A transfer that is still queued then fails. One that has started runs to its end.
    pub fn withdraw(&self) {
        self.demand.send_if_modified(|demand| demand.take().is_some());
    }

    pub async fn changed_from(&self, old: Demand) {
        let _ = self.demand.subscribe().wait_for(|demand| *demand != Some(old)).await;
    }

    /// Whether it has left the queue, so that dropping it would waste what has been sent.
    pub fn is_in_flight(&self) -> bool {
        !self.permits.is_closed()
    }

    /// There are several while one source has a rival.
    pub fn transfers_in_flight(&self) -> usize {
        self.permits.receiver_count()
    }

    pub(super) fn mark_in_flight(&self) -> watch::Receiver<()> {
        self.permits.subscribe()
    }
}
