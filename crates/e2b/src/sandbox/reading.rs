//! Reads a sandbox's session and its last lease, and makes the machine's facts of them.

use std::time::Duration;

use forklog_client::Client;
use forklog_core::{EndCause, ErrorCode, ErrorKind, SessionId};
use forklog_protocol::api::{LeaseEnd, LeftBehind, Show, ShowLease};
use tokio::time::{Instant, sleep};

use super::machine::{Facts, Lease, Losses, UNKNOWN_LOSSES};
use super::record::{Record, SandboxId};
use crate::front::Front;
use crate::refusal::Result;

/// For how long, and how often, a sandbox is looked at again while somebody else is mounting it.
const MOUNT_TIME_MAX: Duration = Duration::from_secs(20);
const MOUNT_POLL: Duration = Duration::from_millis(5);

pub struct Sandbox {
    pub record: Record,
    pub facts: Facts,
}

impl Front {
    /// Reads a sandbox with the caller's rights, once any mount that is under way has ended.
    pub async fn read(&self, client: &Client, id: SandboxId) -> Result<Sandbox> {
        let began = Instant::now();
        loop {
            let found = self.glance(client, id.session).await?;
            let sandbox = found.filter(|it| it.record.id == id).ok_or_else(|| id.missing())?;
            if sandbox.facts.lease != Lease::Mounting || began.elapsed() > MOUNT_TIME_MAX {
                return Ok(sandbox);
            }
            sleep(MOUNT_POLL.max(began.elapsed() / 4)).await;
        }
    }

    /// `None` if the session is gone, or is no sandbox.
    pub async fn glance(&self, client: &Client, session: SessionId) -> Result<Option<Sandbox>> {
        let mut found = self.show(client, session).await?;
        // A lease that shows as lapsed may yet go on. A save either ends it or proves it live.
        if let Some(holder) = found.as_ref().and_then(|it| it.session.holder.as_ref())
            && !holder.live
        {
            let _ = self.client.sync(holder.lease).await;
            found = self.show(client, session).await?;
        }
        let Some(mut record) = found else { return Ok(None) };
        let Some(lease) = self.last_lease(&mut record).await? else { return Ok(None) };
        let facts = Facts {
            phase: record.phase(),
            end: record.end,
            epoch: record.session.epoch,
            lease,
            on_timeout: record.info.pause,
            is_waived: self.args.drop_processes || record.waives_processes(),
            is_leaving: record
                .session
                .holder
                .as_ref()
                .is_some_and(|it| self.schedule.should_leave(&it.host)),
            losses: None,
            is_ready: false,
        };
        Ok(Some(Sandbox { record, facts }))
    }

    pub async fn show(&self, client: &Client, session: SessionId) -> Result<Option<Record>> {
        let record = match client.call(&Show { session }).await {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            shown => Record::of(shown?),
        };
        self.schedule.note(session, record.as_ref());
        Ok(record)
    }

    /// A lease that no host could mount has changed nothing, so the record goes back to the one before it.
    async fn last_lease(&self, record: &mut Record) -> Result<Option<Lease>> {
        if record.session.holder.is_some() {
            return Ok(Some(Lease::Held));
        }
        let shown = loop {
            if record.lease.epoch.0 == 0 {
                return Ok(Some(Lease::None));
            }
            let shown = self.client.call(&ShowLease { lease: record.lease }).await?;
            if shown.ended.as_ref().is_none_or(|it| it.cause != Some(EndCause::Failed)) {
                break shown;
            }
            // Only the refusal of a call on the lease tells that apart from other failures.
            match self.client.sync(record.lease).await {
                Err(error) if error.is(ErrorCode::NeverMounted) => record.lease.epoch.0 -= 1,
                Err(error) if error.is_retryable() => return Err(error.into()),
                _ => break shown,
            }
        };
        // A session shows no holder while its lease is being mounted. Only a recorded end is one.
        let Some(LeaseEnd { cause }) = shown.ended else { return Ok(Some(Lease::Mounting)) };
        Ok(Some(match (cause, &shown.left_behind) {
            (Some(EndCause::Deleted), _) => return Ok(None),
            (Some(EndCause::Paused), left) => {
                Lease::Paused { lost: left.as_ref().and_then(|it| Losses::of(it).any()) }
            }
            // A roll-back has a survey only if it is a move that has yet to be finished.
            (Some(EndCause::Drained | EndCause::RolledBack), Some(left)) => {
                Lease::Drained { lost: Losses::of(left).any(), obstacle: obstacle(left) }
            }
            (Some(EndCause::Drained), None) => {
                let unknown = Some(UNKNOWN_LOSSES.to_owned());
                Lease::Drained { lost: unknown.clone(), obstacle: unknown }
            }
            (Some(EndCause::TakenOver | EndCause::RolledBack), _) => {
                Lease::Lost("its lease was taken")
            }
            (Some(EndCause::Failed), _) => Lease::Lost("its lease has failed on its host"),
            (None, _) => Lease::Lost("its lease has ended for no known cause"),
            _ => Lease::Lost("its host has failed"),
        }))
    }
}

/// Names what keeps the cluster from moving it unasked.
fn obstacle(left: &LeftBehind) -> Option<String> {
    left.obstacle(false)?;
    let rest = if left.services.is_empty() {
        "its watches and transfers"
    } else {
        "the state of its template's service"
    };
    Some(Losses::of(left).any().unwrap_or(rest.into()))
}
