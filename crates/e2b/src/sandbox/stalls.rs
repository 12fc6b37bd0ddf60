//! Tells a sandbox's owner of the stalls that came between its calls.
//!
//! A daemon may have met its own timeouts in one, so the next call by whose result a trial may be scored is
//! refused, once. An earlier command's end cannot stand for that, since nobody may ever read it. The host counts a
//! lease's stalls, and the session keeps those of the leases that have ended. A label says how much of that total
//! has been told. A front that has missed a change of the label tells too much, and never too little.

use std::time::Duration;

use forklog_client::{Client, fresh_key};
use forklog_core::{ErrorKind, STALL_MIN};
use forklog_protocol::api::{Label, Labels, ListBackground};
use tokio::time::timeout;

use super::entering::Live;
use super::machine::Phase;
use super::record::{Record, SandboxId};
use crate::front::Front;
use crate::refusal::{Refusal, Result};

/// A sandbox that was stalled for this long may have met timeouts of its own. The adapters draw the same line.
pub const DISTURBED: Duration = Duration::from_secs(2);

/// For how long a sandbox has been stalled, as far as this front knows.
pub struct Stalls {
    /// Under its earlier leases, and under the present one.
    past: Duration,
    pub seen: Duration,
    /// The part for which a call has been refused. Without it, a refusal is due.
    told: Option<Duration>,
}

impl Default for Stalls {
    fn default() -> Self {
        Self { past: Duration::ZERO, seen: Duration::ZERO, told: Some(Duration::ZERO) }
    }
}

impl Stalls {
    pub fn of(record: &Record) -> Self {
        let past =
            Duration::try_from_secs_f64(record.session.past_outage_seconds).unwrap_or_default();
        Self { past, seen: Duration::ZERO, told: record.told_stalls() }
    }

    pub fn note(&mut self, seconds: Option<f64>) {
        let total = Duration::try_from_secs_f64(seconds.unwrap_or_default()).unwrap_or_default();
        self.seen = self.seen.max(total);
    }

    /// Gives the total if a refusal is due, and takes that as told.
    fn take_untold(&mut self) -> Option<Duration> {
        let total = self.past + self.seen;
        self.told.is_none_or(|told| total >= told + DISTURBED).then(|| *self.told.insert(total))
    }
}

impl Live {
    /// The question changes nothing, passes no output gate, and does not wait for the store. It gives how many
    /// commands the lease has had.
    pub async fn ask_for_stalls(&self, client: &Client) -> forklog_core::Result<Option<u64>> {
        let call = ListBackground { lease: self.lease, pid: Some(0), outages: true };
        let answer = client.call_long(&call).await?;
        self.stalls.lock().note(answer.lease_outage_seconds);
        Ok(answer.given)
    }

    /// For a failure of forklog's that can no longer be told to the call that it has met. Other fronts hear of it
    /// once they next read the sandbox.
    pub fn note_untold_failure(&self, client: &Client) {
        self.stalls.lock().told = None;
        tokio::spawn(relabel(client.clone(), self.id, Record::untold_labels()));
    }

    /// Refuses a call if the host's last answer had a stall that nobody has been told of.
    pub async fn tell_of_stalls(&self, client: &Client) -> Result<()> {
        let Some(total) = self.stalls.lock().take_untold() else { return Ok(()) };
        // The store may still be out, and the caller must not wait for it.
        let recording = relabel(client.clone(), self.id, Record::told_labels(total));
        let _ = timeout(STALL_MIN, tokio::spawn(recording)).await;
        Err(held_up(self.id))
    }
}

impl Front {
    /// For a fork or a snapshot, whose new sandboxes would never hear of it. `client` is the caller's, since a key
    /// that may only read must not use the owner's warning up.
    pub async fn tell_before_copy(&self, client: &Client, record: &Record) -> Result<()> {
        let mut ended = None;
        if record.session.holder.is_some() {
            let live = match record.phase() {
                Phase::Running => self.remember(record).await?,
                _ => self.recall(record).await?,
            };
            match live.ask_for_stalls(client).await {
                Ok(_) => return live.tell_of_stalls(client).await,
                Err(error) if error.kind != ErrorKind::Fenced => return Err(error.into()),
                Err(_) => ended = self.show(client, record.id.session).await?,
            }
        }
        let Some(total) = Stalls::of(ended.as_ref().unwrap_or(record)).take_untold() else {
            return Ok(());
        };
        relabel(client.clone(), record.id, Record::told_labels(total)).await?;
        Err(held_up(record.id))
    }
}

async fn relabel(
    client: Client,
    SandboxId { session, .. }: SandboxId,
    labels: Labels,
) -> Result<()> {
    client
        .call(&Label { session, labels, remove: Vec::new(), key: fresh_key(), only_if: None })
        .await?;
    Ok(())
}

fn held_up(id: SandboxId) -> Refusal {
    Refusal::internal(format!(
        "this call has done nothing, since an earlier outage of forklog's has held up sandbox {id}. \
        Do not score it"
    ))
}
