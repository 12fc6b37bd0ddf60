//! The part of a merge that reads and writes trees. It runs apart from the threads that commit,
//! within the server's byte budget, and takes no lock.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use forklog_core::{
    Change, ChunkRef, Edits, Position, Reservation, Result, Snapshot, Timestamp, compute, offload,
};
use forklog_ledger::pins::Held;
use forklog_merge::{Action, Inputs, LeftBehind, Link, Plan, Rewrite, choose_stamp, newest_time};
use forklog_protocol::api::{FilePath, MergePolicy, Merged, Point};
use forklog_tree::Tree;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::answer::{self, Encoded};
use super::attempt::{Shared, Source};
use super::lineage::{Fetched, Searches, state};

/// Enough for a merge of a thousand files, and little enough to start beside large jobs.
const START_BYTES: u64 = 8 << 20;
/// What reading a batch of differences takes, besides what a plan charges for.
const READ_BYTES: u64 = 2 << 20;
/// A plan that outgrows this before its turn stops, since it will most likely be made again.
const EARLY_BYTES_MAX: u64 = 48 << 20;
/// A root is stored in steps, so that only the nodes that this many edits touch are in memory.
const EDITS_AT_ONCE: usize = 8 << 10;
/// What such a step takes with the packs that are on their way, for each edit and at most.
const STORE_BYTES_PER_EDIT: u64 = 16 << 10;
const STORE_BYTES_MAX: u64 = 96 << 20;
/// What the answer takes for each path that it lists, besides twice the path.
const LISTED_BYTES: u64 = 128;

/// A merge against one state of its target.
#[derive(Clone)]
pub struct Draft {
    pub shared: Arc<Shared>,
    /// Which of the call's sources it merges.
    pub index: usize,
    pub target: Held,
    /// The target's links to the call's earlier sources, which the ledger does not have yet.
    pub pending_links: Vec<Link>,
    /// What the last search read from other shards. A later state of the target may need newer links.
    pub fetched: Arc<Mutex<Fetched>>,
    /// Nothing has run in the target since then, and the source's files are older.
    pub idle_since: Instant,
}

/// A plan, and the memory that it holds.
pub struct Planned {
    plan: Plan,
    job: Arc<Reservation>,
    target: Point,
    may_fast_forward: bool,
}

impl Planned {
    pub fn may_follow(&self) -> bool {
        self.plan.may_follow()
    }

    pub fn is_fast_forward(&self) -> bool {
        matches!(self.plan.action, Action::FastForward)
    }
}

/// All that the commit needs. A root is stored by now.
pub struct Prepared {
    pub merged: Merged,
    pub encoded: Encoded,
    /// Whether the target gets a record, or would but for a dry run.
    pub is_new: bool,
    pub change: Option<Change>,
    /// What its link says was left out, if anything was.
    pub exclusion: Option<MergePolicy>,
    pub left_behind: LeftBehind,
}

impl Prepared {
    /// Moves the answer's lists out, which may be long, and leaves what the commit needs.
    pub fn take_answer(&mut self) -> Merged {
        let Merged { applied, position, .. } = self.merged;
        std::mem::replace(&mut self.merged, Merged { applied, position, ..Merged::default() })
    }
}

impl Draft {
    pub fn source(&self) -> &Source {
        &self.shared.sources[self.index]
    }

    /// Becomes the merge of the next source, into the target as this one's record will leave it.
    pub fn go_past(&mut self, prepared: &Prepared) {
        let Held { point: to, depth, .. } = self.source().held;
        self.index += 1;
        self.shared.note_progress();
        if !prepared.is_new {
            return;
        }
        let (at, depth) = (self.target.point.position.next(), self.target.depth.max(depth) + 1);
        (self.target.point.position, self.target.depth) = (at, depth);
        if let Some(change) = &prepared.change {
            self.target.snapshot.apply(change.clone());
        }
        let policies = Vec::from_iter(prepared.exclusion.clone());
        self.pending_links.push(Link { at, depth, to, policies });
        self.idle_since = Instant::now();
    }

    /// `None` if the merge is too large to be planned before its turn.
    pub async fn plan_early(self, may_fast_forward: bool) -> Result<Option<Planned>> {
        let job = self.reserve().await?;
        offload(async move {
            let mut planning = pin!(self.plan(job.clone(), may_fast_forward));
            let unless_large = poll_fn(|context| match planning.as_mut().poll(context) {
                Poll::Pending if job.used() > EARLY_BYTES_MAX => Poll::Ready(Ok(None)),
                poll => poll.map_ok(Some),
            });
            unless_large.await
        })
        .await
    }

    /// Brings a plan for an earlier state of the target up to this one, if it still holds.
    pub async fn follow(self, early: Planned) -> Result<Option<Planned>> {
        let target = self.target.point;
        if early.target == target {
            // A target that has not moved after all may still be one to fast-forward.
            return Ok(Some(early).filter(|it| it.may_fast_forward));
        }
        offload(async move {
            let Planned { plan, job, .. } = early;
            let plan =
                plan.follow(&state(&self.target), &Searches { draft: &self, job: &job }).await?;
            tracing::debug!(%target, is_kept = plan.is_some(), "a plan followed its target");
            Ok(plan.map(|plan| Planned { plan, job, target, may_fast_forward: true }))
        })
        .await
    }

    /// `early` is a plan for this state of the target.
    pub async fn prepare(self, early: Option<Planned>) -> Result<Prepared> {
        offload(async move {
            let Planned { plan, job, .. } = match early {
                Some(planned) => planned,
                None => self.plan(self.reserve().await?, true).await?,
            };
            self.carry_out(plan, &job).await
        })
        .await
    }

    async fn reserve(&self) -> Result<Arc<Reservation>> {
        let job = self.shared.leader.node.work.reserve(START_BYTES).await?;
        job.charge(READ_BYTES).await?;
        Ok(Arc::new(job))
    }

    async fn plan(&self, job: Arc<Reservation>, may_fast_forward: bool) -> Result<Planned> {
        let (Shared { chunks, policy, .. }, started) = (&*self.shared, Instant::now());
        let source = &self.source().held;
        let plan = forklog_merge::plan(Inputs {
            chunks,
            job: &job,
            source: &state(source),
            target: &state(&self.target),
            ancestry: &Searches { draft: self, job: &job },
            policy,
            source_session: source.point.session,
            may_fast_forward,
            base: &Snapshot::of_root(self.target.base_root),
        })
        .await?;
        let (source, target, took) = (source.point, self.target.point, started.elapsed());
        tracing::debug!(%source, %target, ?took, bytes = job.used(), "planned a merge");
        Ok(Planned { plan, job, target, may_fast_forward })
    }

    async fn carry_out(&self, plan: Plan, job: &Reservation) -> Result<Prepared> {
        let excludes = plan.excludes();
        let Plan { action, decided, left_behind, chosen_times, .. } = plan;
        let Shared { dry_run, policy, sources, .. } = &*self.shared;
        let exclusion = excludes.then(|| policy.exclusion_with(&left_behind));
        let applied = !dry_run && !matches!(action, Action::Refuse(_));
        let is_new = matches!(action, Action::FastForward | Action::Rewrite(_));
        let head = self.target.point.position;
        let position = match dry_run {
            true => Position(head.0 - self.pending_links.len() as u64),
            false if is_new => head.next(),
            false => head,
        };
        let (conflicts, action) = match action {
            Action::Refuse(conflicts) => (conflicts, Action::Nothing),
            action => (Vec::new(), action),
        };
        let paths = |paths: &[Vec<u8>]| paths.iter().map(|path| FilePath::new(path)).collect();
        let merged = Merged {
            applied,
            position,
            conflicts,
            decided,
            left_behind: paths(&left_behind.paths),
            lost: paths(&left_behind.lost),
            times_chosen: chosen_times.is_some(),
            notes: left_behind
                .notes()
                .into_iter()
                .chain(chosen_times.map(|it| it.note()))
                .collect(),
        };
        let listed = merged.conflicts.iter().map(|it| &it.path);
        let listed = listed.chain(merged.decided.iter().map(|it| &it.path));
        let listed = listed.chain(&merged.left_behind).chain(&merged.lost);
        job.charge(listed.map(|it| LISTED_BYTES + 2 * it.path.len() as u64).sum()).await?;
        // An answer that is too large refuses the merge before anything is stored.
        let (encoded, merged) = compute(move || (answer::encode(&merged), merged)).await;
        let encoded = encoded?;

        // Even a dry run plans the next source against this one's result.
        let is_needed = applied || self.index + 1 < sources.len();
        let change = match action {
            Action::FastForward if is_needed => self.fast_forward(job).await?,
            Action::Rewrite(rewrite) if is_needed => {
                let stamp = self.stamp(&rewrite).await?;
                let edits = compute(move || rewrite.edits(stamp)).await?;
                self.change_by(edits, job).await?
            }
            _ => None,
        };
        Ok(Prepared { merged, encoded, is_new, change, exclusion, left_behind })
    }

    async fn stamp(&self, rewrite: &Rewrite) -> Result<Timestamp> {
        let (env, ancestor) = (&self.shared.leader.node.env, self.tree(rewrite.ancestor()));
        let [source, target] =
            [&self.source().held, &self.target].map(|it| self.tree(&it.snapshot));
        let newest = |side| newest_time(&ancestor, side, env.now());
        let (theirs, ours) = futures::try_join!(newest(&source), newest(&target))?;
        Ok(choose_stamp(env, &rewrite.seconds_to_avoid(), self.idle_since, theirs.max(ours)).await)
    }

    async fn fast_forward(&self, job: &Reservation) -> Result<Option<Change>> {
        let (source, target) = (&self.source().held.snapshot, &self.target.snapshot);
        if source.root == target.root {
            let differences = self.tree(target).diff(&self.tree(source)).await?;
            self.change_by(differences.into_iter().map(|it| (it.key, it.new)).collect(), job).await
        } else if source.tail.is_empty() {
            Ok(Some(Change::Root(source.root)))
        } else {
            self.store(source, &Edits::default(), job).await.map(|root| Some(Change::Root(root)))
        }
    }

    async fn change_by(&self, edits: Edits, job: &Reservation) -> Result<Option<Change>> {
        if edits.0.is_empty() {
            Ok(None)
        } else if self.target.snapshot.has_room_for(&edits) {
            Ok(Some(Change::Edits(edits)))
        } else {
            self.store(&self.target.snapshot, &edits, job)
                .await
                .map(|root| Some(Change::Root(root)))
        }
    }

    async fn store(&self, start: &Snapshot, edits: &Edits, job: &Reservation) -> Result<ChunkRef> {
        let Shared { writer, opened, .. } = &*self.shared;
        let mut tree = self.tree(start);
        job.charge(store_bytes(tree.raw().edit_count() + edits.0.len())).await?;
        // Until the upload is durable, another leader could give out the names of its packs.
        opened.clone().await?;
        let mut steps = edits.0.chunks(EDITS_AT_ONCE);
        loop {
            self.shared.note_progress();
            tree.raw_mut().extend(steps.next().unwrap_or_default().iter().cloned());
            let root = tree.fold(writer).await?;
            if steps.len() == 0 {
                return writer.flush().await.map(|()| root);
            }
            tree = self.tree(&Snapshot::of_root(root));
            tokio::task::yield_now().await;
        }
    }

    fn tree(&self, snapshot: &Snapshot) -> Tree {
        Tree::open(self.shared.chunks.clone(), snapshot)
    }
}

/// What it takes to store a root with this many edits.
pub fn store_bytes(edits: usize) -> u64 {
    STORE_BYTES_MAX.min(edits as u64 * STORE_BYTES_PER_EDIT)
}
