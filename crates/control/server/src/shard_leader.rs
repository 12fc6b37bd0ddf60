//! One term of leading a shard, as handlers see it.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, FamilyId, Result, SessionId};
use forklog_gc::{Collector, Limits};
use forklog_ledger::endings::{self, Cause};
use forklog_ledger::leases::Holder;
use forklog_ledger::sessions::Session;
use forklog_ledger::uploads::{self, Purpose};
use forklog_ledger::{Reader, leases, moves};
use forklog_log::{Locks, Shard, Txn};
use futures::future::try_join;

use crate::handlers::leases::lifetimes;
use crate::handlers::leases::liveness;
use crate::soft_state::{
    Holders, InFlightCalls, MergeReads, MovingSessions, PulledNames, WaitingForks, Work, Workers,
};
use crate::{Node, collector};

/// A shard that this server leads. It is dropped when the term ends.
pub struct ShardLeader {
    pub node: Arc<Node>,
    pub shard: Shard,
    pub(crate) holders: Holders,
    pub(crate) moving: MovingSessions,
    pub(crate) waiting_forks: WaitingForks,
    pub(crate) workers: Workers,
    pub(crate) in_flight: InFlightCalls,
    /// One lock for each session that is being merged into.
    pub(crate) merge_turns: Locks,
    pub(crate) merge_reads: MergeReads,
    pub(crate) pulled_names: PulledNames,
    pub(crate) collector: Collector,
    /// Keeps passes over one family apart.
    pub(crate) passes: Locks,
}

impl ShardLeader {
    /// Runs before the term's first call, so it adds to a failover. Background work belongs in
    /// [`Shard::spawn`].
    pub(crate) fn start(node: Arc<Node>, shard: Shard) -> Arc<Self> {
        let (store, chunks) = (node.collectors_store.clone(), node.chunks.clone());
        let limits = node.collection.limits.unwrap_or(Limits::within(node.work.job_bytes_max()));
        let leader = Arc::new(Self {
            collector: Collector::new(shard.clone(), store, chunks, limits),
            passes: Locks::default(),
            holders: Holders::new(node.stalled_renewals.clone()),
            node,
            shard,
            moving: MovingSessions::new(),
            waiting_forks: WaitingForks::default(),
            workers: Workers::new(),
            in_flight: InFlightCalls::default(),
            merge_turns: Locks::default(),
            merge_reads: MergeReads::default(),
            pulled_names: PulledNames::default(),
        });
        leader.shard.spawn(collector::run(leader.clone(), leader.node.collection));
        let timed = leader.clone();
        leader.shard.spawn(async move { timed.holders.keep_time().await });
        leader.shard.spawn(crate::sharing::keep_places(leader.clone()));
        leader.shard.spawn(liveness::revoke_ended_leases(leader.clone()));
        leader.shard.spawn(lifetimes::pause_expired(leader.clone()));
        leader
    }

    /// Locks the rows that a family's sessions share, such as its pins.
    pub(crate) async fn begin(&self, family: FamilyId) -> Result<Txn> {
        forklog_ledger::begin(&self.shard, family).await
    }

    pub(crate) async fn begin_on(&self, session: SessionId) -> Result<Txn> {
        forklog_ledger::begin_on(&self.shard, session).await
    }

    /// Gives back what was read with no transaction, once it is known to have been current.
    pub(crate) async fn confirmed<T>(&self, read: Result<T>) -> Result<T> {
        if !read.as_ref().is_err_and(Error::is_retryable) {
            self.shard.confirm().await?;
        }
        read
    }

    /// Gives a host's answer about a lease that was just read to be current, once that is confirmed.
    /// A host knows nothing of a takeover that it has not heard of, and neither does a deposed leader.
    /// The confirmation runs while the host works.
    pub(crate) async fn confirming<T>(&self, ask: impl Future<Output = Result<T>>) -> Result<T> {
        self.confirming_if(ask, |_| true).await
    }

    /// As [`Self::confirming`], but gives an answer at once unless it `must_wait`.
    pub(crate) async fn confirming_if<T>(
        &self,
        ask: impl Future<Output = Result<T>>,
        must_wait: impl FnOnce(&T) -> bool,
    ) -> Result<T> {
        // An `Err` ends the join early, so it carries each result that does not wait for the other.
        let answer = async {
            match ask.await {
                Err(error) if error.is_retryable() => Err(Err(error)),
                Ok(answer) if !must_wait(&answer) => Err(Ok(answer)),
                answer => Ok(answer),
            }
        };
        match try_join(answer, async { self.shard.confirm().await.map_err(Err) }).await {
            Ok((answer, _)) | Err(answer) => answer,
        }
    }

    /// `Held` if the session's lease is live, or is being moved.
    pub(crate) async fn check_unheld(&self, from: &impl Reader, session: &Session) -> Result<()> {
        match &session.holder {
            Some(holder)
                if !self.has_lapsed(session.lease(), &holder.host).await
                    && !self.has_outstayed(session.lease(), &holder.host).await? =>
            {
                let (id, host, lease) = (session.id, &holder.host.name, session.lease());
                // As in a listing, a lease that may still move is not named.
                if !self.holders.try_to_name(lease) {
                    return Err(Error::held(format!("session {id} is being mounted on {host}")));
                }
                Err(Error::held(format!("session {id} is mounted on {host}"))
                    .with_hint(format!("`forklog pause {lease}` releases it")))
            }
            None if self.is_moving(from, session).await? => {
                Err(Error::held(format!("session {} is moving to another host", session.id)))
            }
            _ => Ok(()),
        }
    }

    async fn is_moving(&self, from: &impl Reader, session: &Session) -> Result<bool> {
        let is_awaited = |since: i64| {
            let seconds = self.node.env.now().seconds.saturating_sub(since);
            self.moving.awaits_repeat(Duration::from_secs(seconds.try_into().unwrap_or_default()))
        };
        Ok(self.moving.has_call(session.id)
            || moves::unfinished_since(from, session).await?.is_some_and(is_awaited))
    }

    /// Ends a lease that has lapsed. `Held` if it is live.
    pub(crate) async fn vacate(&self, txn: &mut Txn, session: &mut Session) -> Result<()> {
        self.check_unheld(txn, session).await?;
        self.end_lease(txn, session).await
    }

    pub(crate) async fn end_lease(&self, txn: &mut Txn, session: &mut Session) -> Result<()> {
        let is_live = self.is_live(session).await?;
        if session.holder.is_some() {
            // A new leader may end a lease before any heartbeat has told it of that.
            self.holders.places.inherit(session.lease());
        }
        self.holders.forget(session.lease());
        if let Some(Holder { host, .. }) = &session.holder {
            let is_there = is_live && !self.has_successor(host);
            endings::record(txn, session, if is_there { Cause::Failed } else { Cause::HostLost });
            // It was in use until now, however long ago it was last written.
            session.touched = self.node.env.now().seconds;
        }
        leases::end(txn, session).await
    }

    /// Opens an upload for a create or a merge. Close it in the commit that ends the work; if it
    /// is only dropped, the collector does.
    pub(crate) async fn open_work(&self, txn: &mut Txn, family: FamilyId) -> Result<Work> {
        Ok(self.workers.start(uploads::open(txn, family, Purpose::Work).await?))
    }
}
