//! One merge, under one upload. If it is dropped, it leaves only that upload for the collector.

use std::collections::BTreeMap;

use forklog_core::{Change, Edits, Epoch, Error, Result, compute};
use forklog_ledger::history::{self, MergeRecord};
use forklog_ledger::keys::Keyed;
use forklog_ledger::pins::{self, Held};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::uploads;
use forklog_log::Staged;
use forklog_merge::{Action, Inputs, Plan, Policy, State, choose_stamp};
use forklog_protocol::api::{Merge, Merged, Point};
use forklog_tree::{PackWriter, Tree};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::answer;
use super::lineage::state;
use crate::Led;
use crate::memory::Work;

pub struct Attempt<'a> {
    pub led: &'a Led,
    call: &'a Merge,
    /// Holds both sides and their ancestors. Its opening is staged, but may not be durable yet.
    pub work: Work,
    pub source: Held,
    pub target: Held,
    epoch: Epoch,
    /// Holding one in another family takes several commits, which a second plan is spared.
    pub ancestors: Mutex<BTreeMap<Point, State>>,
    /// Names the packs of every try.
    writer: PackWriter,
}

impl<'a> Attempt<'a> {
    pub async fn begin(led: &'a Led, call: &'a Merge) -> Result<Self> {
        let mut txn = led.begin_on_both(call.into, call.from.session).await?;
        let session = sessions::get(&txn, call.into).await?;
        led.check_unheld(&session).await?;
        let work = led.open_work(&mut txn, call.into.family).await?;
        let target = pins::hold(&mut txn, work.id, session.at_head()).await?;
        let source = if call.from.session.family == call.into.family {
            let point = sessions::get(&txn, call.from.session).await?.resolve(call.from.when)?;
            let source = pins::hold(&mut txn, work.id, point).await?;
            // Nothing is answered or stored before this is durable, so it can go with the record.
            drop(txn.stage_unsent()?);
            source
        } else {
            txn.commit().await?;
            led.hold_at(&work, call.from).await?
        };
        if source.base != target.base {
            let (from, into) = (call.from.session, call.into);
            return Err(Error::invalid(format!(
                "{from} and {into} have no common ancestor: they come from bases {} and {}",
                source.base, target.base
            )));
        }
        let writer = PackWriter::new(led.node.chunks.clone(), work.id);
        let (epoch, ancestors) = (session.epoch, Mutex::default());
        Ok(Self { led, call, work, source, target, epoch, ancestors, writer })
    }

    /// Holds the target as it is now, and says whether it had moved.
    pub async fn follow_target(&mut self) -> Result<bool> {
        let mut txn = self.led.begin_on(self.call.into).await?;
        let session = sessions::get(&txn, self.call.into).await?;
        self.led.check_unheld(&session).await?;
        if self.is_against(&session) {
            return Ok(false);
        }
        self.target = pins::hold(&mut txn, self.work.id, session.at_head()).await?;
        self.epoch = session.epoch;
        drop(txn.stage_unsent()?);
        Ok(true)
    }

    pub async fn plan(&self, policy: &Policy) -> Result<Plan> {
        let started = Instant::now();
        let plan = forklog_merge::plan(Inputs {
            chunks: &self.led.node.chunks,
            source: &state(&self.source),
            target: &state(&self.target),
            ancestry: self,
            policy,
            source_session: self.call.from.session,
        })
        .await?;
        let (source, target, took) = (self.source.point, self.target.point, started.elapsed());
        tracing::debug!(%source, %target, ?took, "planned a merge");
        Ok(plan)
    }

    /// `None` if the target has moved, and the merge must be planned again.
    pub async fn finish(
        &self,
        plan: Plan,
        policy: &Policy,
        keyed: &Keyed,
    ) -> Result<Option<(Merged, Staged)>> {
        let Self { led, call, work, source, .. } = self;
        let change = self.change(&plan.action).await?;
        let mut txn = led.begin_on(call.into).await?;
        let mut session = sessions::get(&txn, call.into).await?;
        if !self.is_against(&session) {
            return Ok(None);
        }
        led.check_unheld(&session).await?;

        let excludes = plan.excludes();
        let (applied, position, decided) = (!call.dry_run, session.head, plan.decided);
        let mut merged = Merged { applied, position, conflicts: Vec::new(), decided };
        match plan.action {
            Action::Refuse(conflicts) => (merged.applied, merged.conflicts) = (false, conflicts),
            Action::FastForward | Action::Rewrite(_) if applied => {
                led.vacate(&mut txn, &mut session).await?;
                let record = MergeRecord {
                    upload: work.id,
                    source: source.point,
                    source_depth: source.depth,
                    change,
                    policy: policy.as_read().clone(),
                    excludes,
                };
                let now = led.node.env.now();
                merged.position = history::merge(&mut txn, &mut session, record, now).await?;
            }
            _ => {}
        }
        let encoded = answer::encode(&merged)?;
        if !call.dry_run {
            answer::remember(&mut txn, keyed, encoded);
        }
        uploads::close(&mut txn, work.id).await?;
        Ok(Some((merged, txn.stage()?)))
    }

    fn is_against(&self, target: &Session) -> bool {
        (target.at_head(), target.epoch) == (self.target.point, self.epoch)
    }

    /// What the record says. A root is stored by now.
    async fn change(&self, action: &Action) -> Result<Option<Change>> {
        match action {
            _ if self.call.dry_run => Ok(None),
            Action::Refuse(_) | Action::Nothing => Ok(None),
            Action::FastForward => self.fast_forward().await,
            Action::Rewrite(rewrite) => {
                let stamp = choose_stamp(&self.led.node.env, &rewrite.seconds_to_avoid()).await;
                let rewrite = rewrite.clone();
                self.change_by(compute(move || rewrite.edits(stamp)).await?).await
            }
        }
    }

    async fn fast_forward(&self) -> Result<Option<Change>> {
        let (source, target) = (&self.source.snapshot, &self.target.snapshot);
        if source.root == target.root {
            let differences = self.tree(&self.target).diff(&self.tree(&self.source)).await?;
            self.change_by(differences.into_iter().map(|it| (it.key, it.new)).collect()).await
        } else if source.tail.is_empty() {
            Ok(Some(Change::Root(source.root)))
        } else {
            self.store(self.tree(&self.source)).await.map(Some)
        }
    }

    async fn change_by(&self, edits: Edits) -> Result<Option<Change>> {
        if edits.0.is_empty() {
            Ok(None)
        } else if self.target.snapshot.has_room_for(&edits) {
            Ok(Some(Change::Edits(edits)))
        } else {
            self.store(self.tree(&self.target).with(&edits)).await.map(Some)
        }
    }

    async fn store(&self, tree: Tree) -> Result<Change> {
        // Until the upload is durable, another leader could give out the names of its packs.
        self.led.shard.settled().await?;
        let root = tree.fold(&self.writer).await?;
        self.writer.flush().await?;
        Ok(Change::Root(root))
    }

    fn tree(&self, held: &Held) -> Tree {
        Tree::open(self.led.node.chunks.clone(), &held.snapshot)
    }
}
