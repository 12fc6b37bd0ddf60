//! Having a session's holder save before the session is forked, merged or read.
//!
//! A plain `S` stands for every finished write. If the holder cannot save them, the call is refused,
//! because the saved head would look right and be old.

use std::time::Duration;

use forklog_core::{Error, ErrorKind, Position, Result};
use forklog_ledger::keys::IdempotencyKey;
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, leases};
use forklog_protocol::api::{At, When};
use forklog_protocol::node::{AfterFlush, Flush, HostRun};
use futures::future::join;
use tokio::time::sleep;

use crate::ShardLeader;

/// A holder whose lease has lapsed is still asked to save, since it may only be late.
const LAPSED_HOLDER_TIMEOUT: Duration = Duration::from_secs(2);

impl ShardLeader {
    /// A key is checked before anything else, so a repeat does not depend on the holder.
    pub(super) async fn settle_unless_repeated(
        &self,
        keyed: &IdempotencyKey,
        from: At,
    ) -> Result<()> {
        match keyed.is_used(&self.shard).await? {
            true => Ok(()),
            false => self.settle(from, AfterFlush::Fork).await,
        }
    }

    /// For a plain `S`, has the holder save, so that the head then misses no finished write.
    /// Call it with no lock held. The transaction that follows shows that this server still leads.
    pub(crate) async fn settle(&self, at: At, then: AfterFlush) -> Result<()> {
        if at.when != When::Latest {
            return Ok(());
        }
        let Some(session) = self.shard.row::<Session>(at.session).await? else { return Ok(()) };
        let lease = session.lease();
        // Asking a host to flush a lease that has not reached it would end that lease.
        let Some(holder) = session.holder.filter(|_| !self.holders.is_mounting(lease)) else {
            return Ok(());
        };
        let (id, host) = (at.session, &holder.host.name);
        let refusal = match self.flush_holder(&holder.host, Flush { lease, then }).await {
            Ok(Some(_)) => return Ok(()),
            Ok(None) => match leases::current(&self.shard, lease).await {
                Ok(_) => Error::held(format!(
                    "session {id} is held by {host}, which cannot save its last writes"
                )),
                // It was paused or taken over meanwhile, so the head has all that it ever will.
                Err(error) if error.kind == ErrorKind::Fenced => return Ok(()),
                Err(error) => return Err(error),
            },
            Err(error) => Error::new(error.kind, format!("{host} could not save {id}: {error}")),
        };
        let hint = format!("{id}@saved takes what was last saved, without the holder");
        self.confirmed(Err(refusal.with_hint(hint))).await
    }

    /// Has a host save a mount. `None` if it no longer has the lease, or if it does not answer and
    /// the lease has lapsed.
    pub(super) async fn flush_holder(
        &self,
        host: &HostRun,
        flush: Flush,
    ) -> Result<Option<Position>> {
        let is_gone = || self.has_lapsed(flush.lease, host);
        let given_up = async { while !join(sleep(LAPSED_HOLDER_TIMEOUT), is_gone()).await.1 {} };
        let answer = tokio::select! {
            biased;
            answer = self.node.net.call(&host.address, &flush) => answer,
            () = given_up => return Ok(None),
        };
        match answer {
            Err(error) if error.kind == ErrorKind::Fenced || is_gone().await => Ok(None),
            answer => answer.map(Some),
        }
    }
}
