//! What a call needs beside a plan, if its lease takes the place of another.

use forklog_core::{LeaseId, Result, SessionId};
use forklog_ledger::sessions::Session;
use forklog_ledger::{history, limits, places};
use forklog_log::Txn;
use forklog_protocol::node::HostRun;

use super::{Plan, Request};

impl Request<'_> {
    /// Finds the host of a roll-back's new lease, while `holder` still has the old one. It takes no lock.
    pub async fn rehearse(
        &mut self,
        session: &Session,
        holder: &HostRun,
        keeps_session: bool,
    ) -> Result<()> {
        let view = self.leader.shard.view();
        let snapshot_ref = history::record(&view, session.at_head()).await?.snapshot_ref;
        let files = self.files(&view, session, &snapshot_ref).await?;
        let demand = limits::of(&view, session.id).await?.into();
        drop(view);
        let host = self.choose_successor((session.id, holder), &demand, &files, keeps_session);
        self.rehearsed_on = Some(host.await?);
        Ok(())
    }

    /// Acquires `session` in the place of `old`, which has ended. `host` is given if this very transaction
    /// has ended it.
    pub async fn replace(
        &mut self,
        txn: &mut Txn,
        (old, host): (LeaseId, Option<HostRun>),
        session: Session,
    ) -> Result<Plan> {
        self.replaced = Some(old);
        let plan = self.acquire(txn, session.at_head(), vec![session]).await;
        self.replaced = None;
        let mut plan = plan?;
        plan.revoked.extend(host.map(|host| (host.address, old)));
        Ok(plan)
    }

    /// Call it once a host has been found, since a refusal must leave the old lease as it was.
    pub(super) async fn take_over_place(&self, txn: &mut Txn, heir: SessionId) -> Result<()> {
        let Some(old) = self.replaced.filter(|old| old.session != heir) else {
            return Ok(());
        };
        places::forget(txn, old).await?;
        self.leader.holders.forget(old);
        self.leader.holders.places.hand_on(old, heir);
        Ok(())
    }
}
