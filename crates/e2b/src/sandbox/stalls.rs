//! Tells a sandbox's owner of the stalls that came between its calls.
//!
//! A daemon may have met its own timeouts in one, so the next call by whose result a trial may be scored is
//! refused, once. An earlier command's end cannot stand for that, since nobody may ever read it. The host
//! counts a lease's stalls, and each front remembers how much it has told, so one that has forgotten tells
//! too much and never too little. A label carries an untold stall past the lease's end.

use std::time::Duration;

use forklog_client::{Client, fresh_key};
use forklog_core::ErrorKind;
use forklog_protocol::api::{Label, Labels, ListBackground};

use super::entering::Live;
use super::machine::Phase;
use super::record::{HARM, Record, STALLED, SandboxId};
use crate::front::Front;
use crate::refusal::{Refusal, Result};

/// A sandbox that was stalled for this long may have met timeouts of its own. The adapters draw the same line.
pub const DISTURBED: Duration = Duration::from_secs(2);

/// For how long a lease has been stalled in all, as far as this front knows.
#[derive(Default)]
pub struct LeaseStalls {
    pub seen: Duration,
    /// The part for which a call has been refused.
    told: Duration,
    /// Whether the sandbox's label says that a stall is untold.
    pub is_labelled: bool,
}

impl LeaseStalls {
    pub fn note(&mut self, seconds: Option<f64>) {
        let total = Duration::try_from_secs_f64(seconds.unwrap_or_default()).unwrap_or_default();
        self.seen = self.seen.max(total);
    }

    fn is_untold(&self) -> bool {
        self.seen - self.told >= DISTURBED
    }
}

impl Live {
    /// The question changes nothing, passes no output gate, and does not wait for the store.
    pub async fn ask_for_stalls(&self, client: &Client) -> forklog_core::Result<()> {
        let call = ListBackground { lease: self.lease, pid: Some(0), outages: true };
        let answer = client.call_long(&call).await?;
        self.stalls.lock().note(answer.lease_outage_seconds);
        Ok(())
    }

    /// For a caller whose next call on the lease will meet any lasting refusal too, and explain it.
    pub async fn look_for_stalls(&self, client: &Client) -> forklog_core::Result<()> {
        self.ask_for_stalls(client)
            .await
            .or_else(|it| if it.is_retryable() { Err(it) } else { Ok(()) })
    }
}

impl Front {
    /// Refuses a call if the host's last answer had a stall that nobody has been told of.
    pub async fn tell_of_stalls(&self, client: &Client, live: &Live) -> Result<()> {
        let is_labelled = {
            let stalls = &mut *live.stalls.lock();
            if !stalls.is_untold() && !stalls.is_labelled {
                return Ok(());
            }
            stalls.told = stalls.seen;
            std::mem::take(&mut stalls.is_labelled)
        };
        Err(tell(client, live.id, is_labelled).await)
    }

    /// For a fork or a snapshot, whose new sandboxes would never hear of it. `client` is the caller's,
    /// since a key that may only read must not use the owner's warning up.
    pub async fn tell_before_copy(&self, client: &Client, record: &Record) -> Result<()> {
        if record.session.holder.is_some() {
            let live = match record.phase() {
                Phase::Running => self.remember(record).await?,
                _ => self.recall(record).await?,
            };
            match live.ask_for_stalls(client).await {
                Err(error) if error.kind != ErrorKind::Fenced => Err(error.into()),
                _ => self.tell_of_stalls(client, &live).await,
            }
        } else if record.has_untold_stall() {
            Err(tell(client, record.id, true).await)
        } else {
            Ok(())
        }
    }

    /// Call it before the lease may end with a pause.
    pub async fn keep_untold_stall(
        &self,
        client: &Client,
        live: &Live,
    ) -> forklog_core::Result<()> {
        live.look_for_stalls(client).await?;
        let is_new = |stalls: &LeaseStalls| stalls.is_untold() && !stalls.is_labelled;
        if is_new(&live.stalls.lock()) {
            let labels = Labels::from([(HARM.into(), STALLED.into())]);
            let (session, key) = (live.id.session, fresh_key());
            client.call(&Label { session, labels, remove: Vec::new(), key, only_if: None }).await?;
            live.stalls.lock().is_labelled = true;
        }
        Ok(())
    }
}

async fn tell(client: &Client, id: SandboxId, is_labelled: bool) -> Refusal {
    if is_labelled {
        // A label that stays only has the stall told again.
        let (labels, remove) = (Labels::new(), vec![HARM.into()]);
        let label = Label { session: id.session, labels, remove, key: fresh_key(), only_if: None };
        if let Err(error) = client.call(&label).await
            && error.kind == ErrorKind::Denied
        {
            return error.into();
        }
    }
    Refusal::internal(format!(
        "this call has done nothing, since an earlier outage of forklog's has held up sandbox {id}. \
            Do not score it"
    ))
}
