//! One attempt at a merge. An attempt that is dropped leaves only an upload for the collector.

use forklog_core::{Change, Edits, Epoch, Error, Result, compute};
use forklog_ledger::history::{self, MergeRecord};
use forklog_ledger::keys::Keyed;
use forklog_ledger::pins::{self, Held};
use forklog_ledger::{sessions, uploads};
use forklog_log::Staged;
use forklog_merge::{Action, Inputs, Plan, Policy, choose_stamp};
use forklog_protocol::api::{Merge, Merged};
use forklog_tree::{PackWriter, Tree};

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
}

pub struct Computed {
    plan: Plan,
    /// Already stored, if it is a root.
    change: Option<Change>,
}

impl<'a> Attempt<'a> {
    pub async fn begin(led: &'a Led, call: &'a Merge) -> Result<Self> {
        let mut txn = led.begin(call.into.family).await?;
        let session = sessions::get(&txn, call.into).await?;
        led.check_unheld(&session)?;
        let work = led.open_work(&mut txn, call.into.family).await?;
        let target = pins::hold(&mut txn, work.id, session.at_head()).await?;
        let source = if call.from.session.family == call.into.family {
            let point = sessions::get(&txn, call.from.session).await?.resolve(call.from.when)?;
            let source = pins::hold(&mut txn, work.id, point).await?;
            // The merge is computed while this commits, and the last commit follows it in the log.
            drop(txn.stage()?);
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
        Ok(Self { led, call, work, source, target, epoch: session.epoch })
    }

    pub async fn compute(&self, policy: &Policy) -> Result<Computed> {
        let node = &self.led.node;
        let plan = forklog_merge::plan(Inputs {
            chunks: &node.chunks,
            source: &state(&self.source),
            target: &state(&self.target),
            ancestry: self,
            policy,
            source_session: self.call.from.session,
        })
        .await?;
        let change = match &plan.action {
            _ if self.call.dry_run => None,
            Action::Refuse(_) | Action::Nothing => None,
            Action::FastForward => self.fast_forward().await?,
            Action::Rewrite(rewrite) => {
                let stamp = choose_stamp(&node.env, &rewrite.seconds_to_avoid()).await;
                let (rewrite, upload) = (rewrite.clone(), self.work.id);
                self.change_by(compute(move || rewrite.edits(stamp, upload)).await?).await?
            }
        };
        Ok(Computed { plan, change })
    }

    /// `None` if the target has moved, and the merge must be computed again.
    pub async fn finish(
        self,
        computed: Computed,
        keyed: &Keyed,
    ) -> Result<Option<(Merged, Staged)>> {
        let Self { led, call, work, source, target, epoch } = self;
        let Computed { plan, change } = computed;
        let mut txn = led.begin(call.into.family).await?;
        let mut session = sessions::get(&txn, call.into).await?;
        if (session.at_head(), session.epoch) != (target.point, epoch) {
            return Ok(None);
        }
        led.check_unheld(&session)?;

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
                    policy: call.policy.clone(),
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
        let writer = PackWriter::new(self.led.node.chunks.clone(), self.work.id);
        let root = tree.fold(&writer).await?;
        writer.flush().await?;
        Ok(Change::Root(root))
    }

    fn tree(&self, held: &Held) -> Tree {
        Tree::open(self.led.node.chunks.clone(), &held.snapshot)
    }
}
