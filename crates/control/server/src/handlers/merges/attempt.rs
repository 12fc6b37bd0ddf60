//! The merges of one call in the ledger. If it is dropped, it leaves only its uploads for the collector.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use forklog_core::{Epoch, Error, Result, SessionId, Snapshot, UploadId};
use forklog_ledger::history::{self, MergeRecord};
use forklog_ledger::keys::IdempotencyKey;
use forklog_ledger::pins::{self, Held};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::{Writer, uploads};
use forklog_log::Staged;
use forklog_merge::{Exclusion, Policy, State};
use forklog_protocol::api::{At, MergePolicy, Point};
use forklog_protocol::node::AfterFlush;
use forklog_tree::{Chunks, PackWriter, Tree};
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::answer::{self, Encoded};
use super::draft::{Draft, Prepared};
use crate::ShardLeader;
use crate::soft_state::Work;

pub struct Request<'a> {
    pub from: &'a [At],
    pub into: SessionId,
    pub policy: &'a MergePolicy,
    pub dry_run: bool,
}

pub struct Attempt {
    shared: Arc<Shared>,
    target: Held,
    epoch: Epoch,
    /// When the target was first seen as it is, with no holder.
    idle_since: Instant,
}

/// What stays the same however the target moves.
pub struct Shared {
    pub leader: Arc<ShardLeader>,
    pub dry_run: bool,
    pub policy: Policy,
    /// Counts its reads and writes, which tells its caller that it is not stuck.
    progress: Arc<AtomicU64>,
    pub chunks: Chunks,
    /// Holds what the merges read of the target's family. Its opening is staged, but may not be durable yet.
    pub work: Work,
    pub sources: Vec<Source>,
    /// Holding one in another family takes several commits, which a second plan is spared.
    pub ancestors: Mutex<BTreeMap<(UploadId, Point), State>>,
    /// Names the packs of every try.
    pub writer: PackWriter,
    /// Ends once the opening of `work` is durable. It does not wait for what was staged later, such
    /// as the merges whose turns came first.
    pub opened: future::Shared<BoxFuture<'static, Result<()>>>,
}

pub struct Source {
    pub held: Held,
    /// Pins a source of another family, and its ancestors. The holds of one upload share a row,
    /// which siblings would race for, and which any one link would keep whole.
    pub pinning: Option<Work>,
    /// The exclusions of older links whose records do not show that the caller gave every glob.
    pub doubted: Mutex<BTreeSet<Exclusion>>,
}

impl Shared {
    pub fn note_progress(&self) {
        self.progress.fetch_add(1, Relaxed);
    }
}

impl Attempt {
    pub async fn begin(leader: Arc<ShardLeader>, request: Request<'_>) -> Result<Self> {
        let Request { from, into, policy, dry_run } = request;
        let policy = Policy::new(policy)?;
        if from.iter().any(|it| it.session == into) {
            return Err(Error::invalid(format!("session {into} cannot be merged into itself")));
        }
        leader.check_unheld(&leader.shard, &sessions::get(&leader.shard, into).await?).await?;
        let (near, far): (Vec<_>, Vec<_>) =
            from.iter().copied().enumerate().partition(|(_, it)| it.session.family == into.family);
        // Another family's holder is asked by its own shard.
        let saves = near.iter().map(|(_, at)| leader.settle(*at, AfterFlush::CarryOn));
        future::try_join_all(Vec::from_iter(saves)).await?;

        let mut to_lock = BTreeSet::from_iter(near.iter().map(|(_, at)| at.session).chain([into]));
        let mut txn = leader.begin_on(to_lock.pop_first().unwrap_or(into)).await?;
        for session in to_lock {
            forklog_ledger::lock(&mut txn, session).await?;
        }
        let session = sessions::get(&txn, into).await?;
        leader.check_unheld(&txn, &session).await?;
        let work = leader.open_work(&mut txn, into.family).await?;
        let target = pins::hold(&mut txn, work.id, session.at_head()).await?;
        let mut held = BTreeMap::new();
        for (index, at) in near {
            let point = forklog_ledger::leases::resolve(&txn, at).await?;
            held.insert(index, pins::hold(&mut txn, work.id, point).await?);
        }
        let mut pinning = BTreeMap::new();
        for (index, _) in &far {
            pinning.insert(*index, leader.open_work(&mut txn, into.family).await?);
        }
        let opened = if far.is_empty() {
            // Nothing is answered or stored before this is durable, so it can go with the record.
            txn.stage_unsent()?.durable().boxed().shared()
        } else {
            txn.commit().await?;
            let holds =
                Vec::from_iter(far.iter().map(|(index, at)| leader.hold_at(&pinning[index], *at)));
            let holds = future::try_join_all(holds).await?;
            held.extend(far.iter().map(|(index, _)| *index).zip(holds));
            future::ok(()).boxed().shared()
        };
        if let Some(source) = held.values().find(|it| it.base != target.base) {
            return Err(Error::invalid(format!(
                "{} and {into} have no common ancestor: they come from bases {} and {}",
                source.point.session, source.base, target.base
            )));
        }
        let (idle_since, progress) = (Instant::now(), leader.merge_reads.counter(into));
        let chunks = leader.node.chunks.counting(progress.clone());
        let base = Tree::open(chunks.clone(), &Snapshot::of_root(target.base_root));
        let policy = policy.for_base(&base).await?;
        let sources = held.into_iter().map(|(index, held)| Source {
            held,
            pinning: pinning.remove(&index),
            doubted: Mutex::default(),
        });
        let shared = Shared {
            leader,
            dry_run,
            policy,
            progress,
            writer: PackWriter::new(chunks.clone(), work.id),
            chunks,
            work,
            sources: sources.collect(),
            ancestors: Mutex::default(),
            opened,
        };
        Ok(Self { shared: Arc::new(shared), target, epoch: session.epoch, idle_since })
    }

    /// The merge of the source with that index into the target as the ledger has it.
    pub fn draft(&self, index: usize) -> Draft {
        let (shared, target) = (self.shared.clone(), self.target.clone());
        Draft {
            shared,
            index,
            target,
            pending_links: Vec::new(),
            fetched: Arc::default(),
            idle_since: self.idle_since,
        }
    }

    /// Holds the target as it is now.
    pub async fn follow_target(&mut self) -> Result<()> {
        let (Shared { leader, work, .. }, into) = (&*self.shared, self.target.point.session);
        let mut txn = leader.begin_on(into).await?;
        let session = sessions::get(&txn, into).await?;
        leader.check_unheld(&txn, &session).await?;
        if self.is_against(&session) {
            return Ok(());
        }
        self.target = pins::hold(&mut txn, work.id, session.at_head()).await?;
        self.epoch = session.epoch;
        // A merge in between may have brought newer files, as a holder may have written them.
        self.idle_since = Instant::now();
        drop(txn.stage_unsent()?);
        Ok(())
    }

    /// `None` if the target has moved, and the merge must be planned again.
    pub async fn finish(
        &self,
        merges: Vec<Prepared>,
        call_key: &IdempotencyKey,
        answer: Encoded,
    ) -> Result<Option<Staged>> {
        let Shared { leader, dry_run, policy, work, sources, .. } = &*self.shared;
        let mut txn = leader.begin_on(self.target.point.session).await?;
        let mut session = sessions::get(&txn, self.target.point.session).await?;
        if !self.is_against(&session) {
            return Ok(None);
        }
        leader.check_unheld(&txn, &session).await?;
        for (prepared, Source { held: source, pinning, .. }) in merges.into_iter().zip(sources) {
            let Prepared { merged, is_new, change, exclusion, left_behind, .. } = prepared;
            if merged.applied && is_new {
                uploads::opened(&txn, work.id).await?;
                leader.vacate(&mut txn, &mut session).await?;
                let record = MergeRecord {
                    upload: pinning.as_ref().unwrap_or(work).id,
                    source: source.point,
                    source_depth: source.depth,
                    change,
                    policy: policy.recorded_with(&left_behind),
                    exclusion,
                };
                history::merge(&mut txn, &mut session, record, leader.node.env.now()).await?;
            } else if merged.applied {
                // A target that is merged into is in use, even if nothing is new to it.
                session.touched = leader.node.env.now().seconds;
                txn.set(session.id, &session);
            }
            assert_eq!(session.head, merged.position, "the answer names another position");
        }
        if !dry_run {
            answer::record(&mut txn, call_key, answer);
        }
        for work in Vec::from_iter(sources.iter().flat_map(|it| &it.pinning).chain([work])) {
            uploads::close(&mut txn, work.id).await?;
        }
        txn.stage().map(Some)
    }

    fn is_against(&self, target: &Session) -> bool {
        (target.at_head(), target.epoch) == (self.target.point, self.epoch)
    }
}
