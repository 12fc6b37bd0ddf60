//! What handlers keep in memory, for each shard led and for the whole server.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, ErrorKind, FamilyId, LeaseId, Result};
use forklog_gc::Collector;
use forklog_ledger::sessions::Session;
use forklog_ledger::uploads::{self, Purpose};
use forklog_ledger::{Reader, leases};
use forklog_log::{Locks, Shard, Txn};
use forklog_protocol::Address;
use forklog_protocol::api::{At, When};
use forklog_protocol::node::{AfterFlush, Flush, HostRun, Mount};
use futures::future::join;
use tokio::time::{sleep, timeout};

use crate::memory::{Flights, Holders, Hosts, Mounts, Work, Workers};
use crate::{Collection, Node, collector};

/// A holder whose lease has lapsed is still asked to save, since it may only be late.
const LAPSED_HOLDER_PATIENCE: Duration = Duration::from_secs(2);

/// A shard that this server leads. It is dropped when the term ends.
pub struct Led {
    pub node: Arc<Node>,
    pub shard: Shard,
    pub(crate) holders: Holders,
    pub(crate) workers: Workers,
    pub(crate) flights: Flights,
    /// One lock for each session that is being merged into.
    pub(crate) merge_turns: Locks,
    pub(crate) collector: Collector,
    /// Keeps passes over one family apart.
    pub(crate) passes: Locks,
}

impl Led {
    /// Runs before the term's first call, so it adds to a failover. Background work belongs in
    /// [`Shard::spawn`].
    pub(crate) async fn start(node: Arc<Node>, shard: Shard) -> Result<Arc<Self>> {
        let led = Arc::new(Self {
            collector: Collector::new(shard.clone(), node.store.clone(), node.chunks.clone()),
            passes: Locks::default(),
            node,
            shard,
            holders: Holders::new(),
            workers: Workers::new(),
            flights: Flights::default(),
            merge_turns: Locks::default(),
        });
        led.shard.spawn(collector::run(led.clone(), led.node.shared.collection));
        let timed = led.clone();
        led.shard.spawn(async move { timed.holders.keep_time().await });
        Ok(led)
    }

    pub(crate) async fn begin(&self, family: FamilyId) -> Result<Txn> {
        forklog_ledger::begin(&self.shard, family).await
    }

    /// Gives back what was read with no transaction, once it is known to have been current.
    pub(crate) async fn confirmed<T>(&self, read: Result<T>) -> Result<T> {
        if !read.as_ref().is_err_and(Error::is_retryable) {
            self.shard.confirm().await?;
        }
        read
    }

    /// `Held` if the session's lease is live.
    pub(crate) fn check_unheld(&self, session: &Session) -> Result<()> {
        match &session.holder {
            Some(holder) if self.holders.is_live(session.lease()) => {
                let (id, host, lease) = (session.id, &holder.host.name, session.lease());
                Err(Error::held(format!("session {id} is mounted on {host}"))
                    .with_hint(format!("`forklog pause {lease}` releases it")))
            }
            _ => Ok(()),
        }
    }

    /// Ends a lease that has lapsed. `Held` if it is live.
    pub(crate) async fn vacate(&self, txn: &mut Txn, session: &mut Session) -> Result<()> {
        self.check_unheld(session)?;
        self.end_lease(txn, session).await
    }

    pub(crate) async fn end_lease(&self, txn: &mut Txn, session: &mut Session) -> Result<()> {
        self.holders.forget(session.lease());
        leases::end(txn, session).await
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
        let has_lapsed = || !self.holders.is_live(lease) && !self.node.shared.mounts.is_heavy();
        if !has_lapsed() {
            return false;
        }
        let ping = Mount { host: host.clone(), grants: Vec::new() };
        let answer = timeout(LAPSED_HOLDER_PATIENCE, self.node.net.call(&host.address, &ping));
        !matches!(answer.await, Ok(Ok(_))) && has_lapsed()
    }

    /// Opens an upload for a create or a merge. Close it in the commit that ends the work; if it
    /// is only dropped, the collector does.
    pub(crate) async fn open_work(&self, txn: &mut Txn, family: FamilyId) -> Result<Work> {
        Ok(self.workers.start(uploads::open(txn, family, Purpose::Work).await?))
    }
}

pub struct Shared {
    collection: Collection,
    pub(crate) hosts: Hosts,
    pub(crate) mounts: Mounts,
}

impl Shared {
    pub(crate) fn new(collection: Collection) -> Self {
        Self { collection, hosts: Hosts::default(), mounts: Mounts::default() }
    }

    /// A few hosts that were heard from lately. A server that has lost its peers asks them whether
    /// it is the one that is cut off.
    pub(crate) fn some_live_hosts(&self, count: usize) -> Vec<Address> {
        self.hosts.some_live(count)
    }
}
