//! Gives back the leases of a call that has failed, which no answer has disclosed.
//!
//! Nobody else would end them. If the store is failing too, they are *stranded* until it is back, and
//! a repeat of the call may still take them up.

use std::sync::Arc;

use forklog_core::limits::LEASE_TERM;
use forklog_core::retry::{FOREVER, retry};
use forklog_core::{LeaseId, Result};
use forklog_ledger::keys::IdempotencyKey;
use forklog_ledger::leases;
use forklog_protocol::Address;
use tokio::time::sleep;

use super::placement::{DisclosedTo, Placement};
use super::{Request, session_of};
use crate::ShardLeader;
use crate::handlers::leases::liveness::revoke;

impl Request<'_> {
    /// Hold the key's flight.
    pub(super) async fn give_back(&self, all: Vec<LeaseId>) {
        if withdraw_all(self.leader, self.call_key, all.clone()).await.is_err() {
            self.strand(all);
        }
    }

    pub(super) fn strand(&self, mut stranded: Vec<LeaseId>) {
        stranded.retain(|lease| self.leader.holders.strand(*lease));
        if stranded.is_empty() {
            return;
        }
        let (leader, call_key) = (self.leader.clone(), self.call_key);
        self.leader.shard.spawn(async move {
            let _ = retry(FOREVER, || leader.shard.settled()).await;
            // A caller who is still there repeats the call well within this.
            sleep(LEASE_TERM).await;
            if let Err(error) = retry(FOREVER, || give_back(&leader, call_key, &stranded)).await {
                tracing::warn!(%error, "could not give back leases that were never mounted");
                stranded.iter().for_each(|lease| leader.holders.offered(*lease, false));
            }
        });
    }
}

async fn give_back(
    leader: &Arc<ShardLeader>,
    call_key: IdempotencyKey,
    all: &[LeaseId],
) -> Result<()> {
    let _flight = leader.in_flight.enter(&call_key).await?;
    let left = all.iter().filter(|lease| leader.holders.is_stranded(**lease));
    withdraw_all(leader, call_key, left.copied().collect()).await
}

/// A later repeat of the call acquires them again.
async fn withdraw_all(
    leader: &Arc<ShardLeader>,
    call_key: IdempotencyKey,
    mut all: Vec<LeaseId>,
) -> Result<()> {
    all.sort();
    let Some(first) = all.first() else { return Ok(()) };
    let mut txn = leader.begin_on(first.session).await?;
    // The key may have gone with its session.
    let mut placement = call_key.lookup::<Placement>(&txn).await?;
    let mut withdrawn = Vec::<(LeaseId, Address)>::new();
    for lease in all {
        let Some(mut session) = session_of(&mut txn, lease).await? else { continue };
        let Some(holder) = session.holder.clone() else { continue };
        if session.head > holder.acquired {
            // Somebody has found the mount, and writes in it.
            leader.holders.offered(lease, true);
            continue;
        }
        leases::withdraw(&mut txn, &mut session).await?;
        withdrawn.push((lease, holder.host.address));
        if let Some(placement) = &mut placement {
            let index = placement.index(lease);
            placement.places[index].given_up = true;
            placement.disclosed_to = DisclosedTo::Nobody;
        }
    }
    if withdrawn.is_empty() {
        return Ok(());
    }
    placement.inspect(|placement| call_key.record(&mut txn, placement));
    let staged = txn.stage()?;
    withdrawn.iter().for_each(|(lease, _)| leader.holders.forget(*lease));
    staged.durable().await?;
    for (lease, host) in withdrawn {
        tokio::spawn(revoke(leader.clone(), lease, host));
    }
    Ok(())
}
