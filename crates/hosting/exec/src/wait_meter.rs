//! Finds out how long a command's lease waits for reads and saves while the command runs.
//!
//! The host keeps a lease's totals, so this asks for them twice. It decides nothing, and so gives up
//! on a host that is slow to answer.

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::LeaseId;
use forklog_protocol::api::ExecOutcome;
use forklog_workspace::Waits;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::clock::waits_of;

/// Waits in this first part of a command go uncounted, so that a quick one asks nothing.
const UNMETERED: Duration = Duration::from_millis(10);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub struct WaitMeter {
    registry: Arc<File>,
    lease: LeaseId,
    starts: Instant,
    before: AbortOnDropHandle<Waits>,
}

/// The totals before and after, if the host gave both.
#[derive(Clone, Copy)]
pub struct Metered(Option<(Waits, Waits)>);

impl WaitMeter {
    pub fn start(registry: Arc<File>, lease: LeaseId) -> Self {
        let (starts, own) = (Instant::now() + UNMETERED, registry.clone());
        let before = AbortOnDropHandle::new(tokio::spawn(async move {
            sleep_until(starts).await;
            waits_of(&own, lease).await
        }));
        Self { registry, lease, starts, before }
    }

    pub async fn stop(self) -> Metered {
        if Instant::now() < self.starts {
            return Metered(Some(Default::default()));
        }
        let both =
            async { Some((self.before.await.ok()?, waits_of(&self.registry, self.lease).await)) };
        Metered(timeout(ANSWER_TIMEOUT, both).await.ok().flatten())
    }
}

impl Metered {
    pub fn stamp(self, outcome: ExecOutcome) -> ExecOutcome {
        let seconds = |of: fn(&Waits) -> Duration| {
            self.0.map(|(before, after)| {
                of(&after).saturating_sub(of(&before)).as_millis() as f64 / 1e3
            })
        };
        ExecOutcome {
            read_seconds: seconds(Waits::reading),
            save_seconds: seconds(|it| it.saving),
            ..outcome
        }
    }
}
