//! Having a session's holder save before the session is forked, merged or read.
//!
//! A plain `S` stands for every finished write. If the holder cannot save them, the call is refused,
//! because the saved head would look right and be old. For the same reason it is refused after a lease
//! has ended without its final save, whichever call ended it, until somebody resumes the session.
//! A caller that names a lease in place of `S` is refused for good if that lease has ended so, or has
//! been rolled back. [`leases::resolve`] checks that again under the session's lock.

use std::time::Duration;

use forklog_core::{Error, ErrorKind, LeaseId, Position, Result, SessionId};
use forklog_ledger::keys::IdempotencyKey;
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, leases};
use forklog_protocol::api::{At, When};
use forklog_protocol::node::{AfterFlush, Flush, HostRun, Ticket};
use tokio::time::{Instant, sleep, timeout};

use super::saves::save_or_end;
use crate::ShardLeader;

/// How long a flush runs on after its fork has stopped waiting for it.
const NEEDLESS_ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one copy of a call waits to see whether a resume succeeds, and how often it looks.
const RESUME_TIMEOUT: Duration = Duration::from_secs(2);
const RESUME_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// How long a live host is given to end a lease that it does not have.
const ENDING_TIMEOUT: Duration = Duration::from_secs(1);

impl ShardLeader {
    /// A key is checked before anything else, so a repeat does not depend on the holder.
    pub(crate) async fn settle_unless_repeated(
        &self,
        call_key: &IdempotencyKey,
        from: At,
    ) -> Result<()> {
        match call_key.is_used(&self.shard).await? {
            true => Ok(()),
            false => self.settle(from, AfterFlush::Fork).await,
        }
    }

    /// For a plain `S` or a lease, has the holder save, so that the head then misses no finished write.
    /// Call it with no lock held. The transaction that follows shows that this server still leads.
    pub(crate) async fn settle(&self, at: At, then: AfterFlush) -> Result<()> {
        let id = at.session;
        let needed = match at.when {
            When::Latest => None,
            When::Lease(epoch) => Some(LeaseId { session: id, epoch }),
            When::Saved | When::Exactly(_) => return Ok(()),
        };
        self.check_has_lost_nothing(needed).await?;
        let mut refusal = self.unsaved_writes(id, then).await?;
        // A lease that has lapsed is ended as a `sync` would end it, so that the answer is final.
        if let Some(lease) = needed
            && refusal.as_ref().is_some_and(|it| it.kind == ErrorKind::Held)
            && leases::current(&self.shard, lease).await.is_ok()
        {
            refusal = Box::pin(save_or_end(self, lease, AfterFlush::CarryOn)).await.err();
        }
        // The lease may have been lost meanwhile, and the save then been that of a later holder.
        self.check_has_lost_nothing(needed).await?;
        let Some(refusal) = refusal else { return Ok(()) };
        let hint = format!("{id}@saved takes what was last saved, without the holder");
        self.confirmed(Err(refusal.with_hint(hint))).await
    }

    async fn check_has_lost_nothing(&self, lease: Option<LeaseId>) -> Result<()> {
        let Some(lease) = lease else { return Ok(()) };
        match leases::refusal_of_writes(&self.shard, lease).await? {
            Some(refusal) => self.confirmed(Err(refusal)).await,
            None => Ok(()),
        }
    }

    /// Why the head may lack a finished write, even after any holder has been asked to save.
    async fn unsaved_writes(&self, id: SessionId, then: AfterFlush) -> Result<Option<Error>> {
        let session = match self.once_mounted(id).await? {
            Ok(Some(session)) => session,
            other => return Ok(other.err()),
        };
        let lease = session.lease();
        // No host has heard of a stranded lease, so it has no writes.
        if let Some(holder) = &session.holder
            && !self.holders.is_stranded(lease)
        {
            let host = &holder.host.name;
            match self.flush_holder(&holder.host, Flush::new(lease, then)).await {
                Ok(Some(_)) => return Ok(None),
                Ok(None) => {}
                Err(error) => {
                    let message = format!("{host} could not save {id}: {error}");
                    return Ok(Some(Error::new(error.kind, message)));
                }
            }
            // The lease may have been paused, ended or taken over meanwhile.
            let Some(now) = self.shard.row::<Session>(id).await? else { return Ok(None) };
            if now.holder.is_some() && now.lease() == lease {
                let message =
                    format!("session {id} is held by {host}, which cannot save its last writes");
                return Ok(Some(Error::held(message)));
            }
            return Ok(self.once_mounted(id).await?.err());
        }
        Ok(None)
    }

    /// The session, once no resume of it is under way. Programs may be writing in a mount before its
    /// host has answered, yet asking a host to flush a lease that has not reached it would end that lease.
    ///
    /// The inner error is the refusal. It is `Held` after a lease has ended without its final save,
    /// which a resume lifts only once it has its mount.
    async fn once_mounted(&self, id: SessionId) -> Result<Result<Option<Session>>> {
        let began = Instant::now();
        while let Some(session) = self.shard.row::<Session>(id).await? {
            let (lease, may_lack_writes) = (session.lease(), self.may_lack_writes(&session).await?);
            let is_mounting = session.holder.is_some() && self.holders.is_mounting(lease);
            if !may_lack_writes && (!is_mounting || self.holders.is_stranded(lease)) {
                return Ok(Ok(Some(session)));
            } else if session.holder.is_none() {
                return Ok(Err(Error::held(format!(
                    "lease {lease} ended without saving its last writes, so {id} is held until it \
                     is resumed"
                ))));
            } else if began.elapsed() > RESUME_TIMEOUT {
                return Ok(Err(match is_mounting {
                    true => Error::unavailable(format!("{id} is still being mounted")),
                    false => Error::held(format!(
                        "{id} lost its last writes, and its resume has no mount yet"
                    )),
                }));
            }
            sleep(RESUME_CHECK_INTERVAL).await;
        }
        Ok(Ok(None))
    }

    async fn may_lack_writes(&self, session: &Session) -> Result<bool> {
        let may_be_withdrawn = self.holders.is_undelivered(session.lease());
        leases::may_lack_writes(&self.shard, session, may_be_withdrawn).await
    }

    /// Has a host save a mount. `None` if it no longer has the lease, or if it does not answer and
    /// the lease has lapsed.
    pub(crate) async fn flush_holder(
        &self,
        host: &HostRun,
        flush: Flush,
    ) -> Result<Option<Position>> {
        let is_gone = || self.has_lapsed(flush.lease, host);
        let lapse = async {
            self.lapse_of(flush.lease, host).await;
            // A host takes a moment to say that it has never had a lease.
            if self.node.is_answering(&host.address) && !self.has_successor(host) {
                sleep(ENDING_TIMEOUT).await;
            }
        };
        let answer = tokio::select! {
            biased;
            answer = self.send_flush(host, &flush) => answer,
            () = lapse => return Ok(None),
        };
        match answer {
            Err(error) if error.kind == ErrorKind::Fenced => {
                self.let_host_end(flush.lease, host).await;
                Ok(None)
            }
            Err(_) if is_gone().await => Ok(None),
            answer => self.check_log_has(flush.lease.session, answer?).await.map(Some),
        }
    }

    /// A host that has outlived a loss of the log's last slots is the only witness of that loss.
    async fn check_log_has(&self, id: SessionId, saved: Position) -> Result<Position> {
        let session = self.shard.row::<Session>(id).await?;
        let Some(Err(loss)) = session.map(|it| it.check_has(saved)) else { return Ok(saved) };
        self.shard.confirm().await?;
        tracing::error!(%loss, "a host is ahead of the log");
        Err(loss)
    }

    /// Only the host knows whether it ever mounted a lease that it does not have, and so whether
    /// writes were lost. It is about to say so, unless it has restarted.
    async fn let_host_end(&self, lease: LeaseId, host: &HostRun) {
        let began = Instant::now();
        while began.elapsed() < ENDING_TIMEOUT
            && !self.has_successor(host)
            && leases::current(&self.shard, lease).await.is_ok()
        {
            sleep(RESUME_CHECK_INTERVAL).await;
        }
    }

    /// A fork has a commit of its own to come, so it goes on once the holder's record is staged.
    async fn send_flush(&self, host: &HostRun, flush: &Flush) -> Result<Position> {
        if flush.then != AfterFlush::Fork {
            return self.node.call_host(&host.address, flush).await;
        }
        let ticket = Ticket(self.node.env.random());
        let mut waiting = self.waiting_forks.wait(flush.lease, ticket);
        let flush = Flush { ticket: Some(ticket), ..*flush };
        let (node, to) = (self.node.clone(), host.address.clone());
        let mut saved = Box::pin(async move { node.call_host(&to, &flush).await });
        tokio::select! {
            biased;
            Ok(position) = &mut waiting.staged => {
                // Its answer is a PUT away, and a storm of cancelled calls would look like a flood.
                self.shard.spawn(async { drop(timeout(NEEDLESS_ANSWER_TIMEOUT, saved).await) });
                Ok(position)
            }
            saved = &mut saved => saved,
        }
    }
}
