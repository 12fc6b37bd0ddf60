//! Having a session's holder save before the session is forked, merged or read.

use std::time::Duration;

use forklog_core::{Error, ErrorKind, LeaseId, Result};
use forklog_ledger::Reader;
use forklog_ledger::keys::Keyed;
use forklog_ledger::sessions::Session;
use forklog_protocol::api::{At, When};
use forklog_protocol::node::{AfterFlush, Flush, HostRun};
use futures::future::join;
use tokio::time::{sleep, timeout};

use crate::Led;
use crate::memory::ping;

/// A holder whose lease has lapsed is still asked to save, since it may only be late.
const LAPSED_HOLDER_PATIENCE: Duration = Duration::from_secs(2);

impl Led {
    /// A key is checked before anything else, so a repeat does not depend on the holder.
    pub(super) async fn settle_unless_repeated(&self, keyed: &Keyed, from: At) -> Result<()> {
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
        let flush = Flush { lease, then };
        let given_up = async {
            while !join(sleep(LAPSED_HOLDER_PATIENCE), self.is_gone(lease, &holder.host)).await.1 {}
        };
        let answer = tokio::select! {
            biased;
            answer = self.node.net.call(&holder.host.address, &flush) => Some(answer),
            () = given_up => None,
        };
        match answer {
            Some(Ok(_) | Err(Error { kind: ErrorKind::Fenced, .. })) => Ok(()),
            Some(Err(error)) if !self.is_gone(lease, &holder.host).await => {
                let (id, host) = (at.session, holder.host.name);
                Err(Error::new(error.kind, format!("{host} could not save {id}: {error}"))
                    .with_hint(format!("{id}@saved does not wait for it")))
            }
            answer => {
                tracing::warn!(%lease, ?answer, "the holder is gone, so the saved head is used");
                Ok(())
            }
        }
    }

    /// A lapse alone does not show it, since heartbeats may be stuck in this server's own queues.
    async fn is_gone(&self, lease: LeaseId, host: &HostRun) -> bool {
        let has_lapsed = || !self.holders.is_live(lease) && !self.node.mounts.is_heavy();
        if !has_lapsed() {
            return false;
        }
        let answer = timeout(LAPSED_HOLDER_PATIENCE, ping(&self.node.net, host));
        !matches!(answer.await, Ok(Ok(()))) && has_lapsed()
    }
}
