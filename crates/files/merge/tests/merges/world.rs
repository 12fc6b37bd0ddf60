//! Sessions in memory. Every merge between them is checked against the plain reference.

use std::collections::BTreeSet;

use forklog_core::{Edits, Position, Reservation, Result, SessionId, Snapshot};
use forklog_merge::{
    Action, Ancestry, Exclusion, Graph, Inputs, LeftBehind, Link, Plan, Policy, Side, State,
};
use forklog_protocol::api::{MergePolicy, Point, Preset};
use forklog_tree::testing::{MemoryPacks, upload};
use forklog_tree::{PackWriter, Tree};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::fs::Fs;
use crate::{reference, stored};

pub struct Record {
    pub point: Point,
    /// Indexes of earlier records, each with the policy of the merge, if that left paths out.
    pub parents: Vec<(usize, Option<MergePolicy>)>,
    pub fs: Fs,
    snapshot: Snapshot,
    is_fork: bool,
}

impl Record {
    /// The record that it was forked from, if it is the start of a fork.
    pub fn origin(&self) -> Option<usize> {
        self.is_fork.then(|| self.parents[0].0)
    }
}

pub struct World {
    /// Ancestors come first.
    pub records: Vec<Record>,
    /// The index of each session's last record.
    pub heads: Vec<usize>,
    pub clock: i64,
    /// Whether merges store their exclusions as earlier releases did.
    pub has_old_links: bool,
    writer: PackWriter,
    rng: StdRng,
}

#[derive(Debug, Default)]
pub struct Answer {
    /// Each as `path kind`, and then any new names.
    pub conflicts: Vec<String>,
    /// Each as `path rule`.
    pub decided: Vec<String>,
    /// The globs that the record has for what stayed behind.
    pub left_behind: Vec<String>,
    /// The paths that the answer lists for it.
    pub listed: Vec<String>,
    pub lost: Vec<String>,
    pub is_fast_forward: bool,
    /// Whether a plan for an earlier state of the target still held.
    pub has_followed: bool,
    pub seconds_to_avoid: BTreeSet<i64>,
}

/// The first session, and the two that [`World::diverged`] forks from it.
pub const MAIN: usize = 0;
pub const SOURCE: usize = 1;
pub const TARGET: usize = 2;

pub fn globs(globs: &[&str]) -> Vec<String> {
    globs.iter().map(|glob| glob.to_string()).collect()
}

pub fn code() -> MergePolicy {
    MergePolicy { preset: Some(Preset::Code), ..MergePolicy::default() }
}

impl World {
    pub async fn new(seed: u64, make: impl FnOnce(&mut Fs)) -> Self {
        let writer = PackWriter::new(MemoryPacks::new().chunks(), upload(1));
        let (mut rng, mut fs) = (StdRng::seed_from_u64(seed), Fs::new());
        make(&mut fs);
        let snapshot = stored::store(&writer, &mut rng, None, &fs).await;
        let point = Point { session: session_id(MAIN), position: Position(0) };
        let clock = fs.clock;
        let records = vec![Record { point, parents: Vec::new(), fs, snapshot, is_fork: false }];
        Self { records, heads: vec![0], clock, has_old_links: false, writer, rng }
    }

    /// Two forks of files `a`, `b`, `d/x` and `d/y`, each of which holds its own name.
    pub async fn diverged(source: impl FnOnce(&mut Fs), target: impl FnOnce(&mut Fs)) -> Self {
        let files = |fs: &mut Fs| ["a", "b", "d/x", "d/y"].iter().for_each(|it| fs.write(it, it));
        Self::diverged_from(files, source, target).await
    }

    pub async fn diverged_from(
        base: impl FnOnce(&mut Fs),
        source: impl FnOnce(&mut Fs),
        target: impl FnOnce(&mut Fs),
    ) -> Self {
        let mut world = Self::new(0, base).await;
        assert_eq!([world.fork(MAIN), world.fork(MAIN)], [SOURCE, TARGET]);
        world.edit(SOURCE, source).await;
        world.edit(TARGET, target).await;
        world
    }

    pub fn fs(&self, session: usize) -> &Fs {
        &self.records[self.heads[session]].fs
    }

    pub fn fork(&mut self, session: usize) -> usize {
        self.fork_record(self.heads[session])
    }

    pub fn fork_record(&mut self, index: usize) -> usize {
        let Record { point, fs, snapshot, .. } = &self.records[index];
        let point = Point { session: session_id(self.heads.len()), ..*point };
        let (parents, fs, snapshot) = (vec![(index, None)], fs.clone(), snapshot.clone());
        self.heads.push(self.records.len());
        self.records.push(Record { point, parents, fs, snapshot, is_fork: true });
        self.heads.len() - 1
    }

    pub async fn edit(&mut self, session: usize, edit: impl FnOnce(&mut Fs)) {
        let old = &self.records[self.heads[session]];
        let mut fs = Fs { clock: self.clock, ..old.fs.clone() };
        edit(&mut fs);
        self.clock = fs.clock;
        let old = Some((&old.fs, &old.snapshot));
        let snapshot = stored::store(&self.writer, &mut self.rng, old, &fs).await;
        self.append(session, None, fs, snapshot);
    }

    /// Appends a merge as an earlier release stored it: `exclude` is its link's, and `edit` its change.
    pub async fn record_merge(
        &mut self,
        source: usize,
        target: usize,
        exclude: &[&str],
        edit: impl FnOnce(&mut Fs),
    ) {
        self.edit(target, edit).await;
        let policy = MergePolicy { exclude: globs(exclude), ..MergePolicy::default() };
        self.records[self.heads[target]].parents.push((self.heads[source], Some(policy)));
    }

    /// Stores a session's newest files as one root.
    pub async fn compact(&mut self, session: usize) {
        let snapshot = &mut self.records[self.heads[session]].snapshot;
        let root = Tree::open(self.writer.chunks().clone(), snapshot).fold(&self.writer).await;
        *snapshot = Snapshot::of_root(root.unwrap());
    }

    pub async fn merge(&mut self, source: usize, target: usize) -> Answer {
        self.merge_with(source, target, &MergePolicy::default()).await
    }

    pub async fn merge_with(
        &mut self,
        source: usize,
        target: usize,
        policy: &MergePolicy,
    ) -> Answer {
        self.merge_record(self.heads[source], target, policy).await
    }

    pub async fn merge_record(&mut self, from: usize, into: usize, policy: &MergePolicy) -> Answer {
        let (source, target) = (&self.records[from], &self.records[self.heads[into]]);
        let plan = self.plan(source, target, policy, true).await;
        let followed = self.followed_plan(source, target, policy).await;
        let mut answer = Answer { has_followed: followed.is_some(), ..Answer::default() };
        if let Some(followed) = followed {
            let anew = self.plan(source, target, policy, false).await;
            assert_eq!(followed.decided, anew.decided);
            assert_eq!(edits_of(followed), edits_of(anew), "a plan followed its target wrongly");
        }
        answer.decided = plan.decided.iter().map(|it| format!("{} {}", it.path, it.rule)).collect();
        self.clock += 1;
        let mut exclusion = Policy::new(policy).unwrap().exclusion_with(&plan.left_behind);
        exclusion.exclude.retain(|glob| !self.has_old_links || !glob.is_empty());
        let exclusion = plan.excludes().then_some(exclusion);
        let LeftBehind { paths, scratch, globs, lost, .. } = &plan.left_behind;
        answer.left_behind = [&scratch[..], globs].concat();
        answer.listed = paths.iter().map(|it| String::from_utf8_lossy(it).into()).collect();
        answer.lost = lost.iter().map(|it| String::from_utf8_lossy(it).into()).collect();
        let snapshot = match plan.action {
            Action::Refuse(conflicts) => {
                for it in &conflicts {
                    let mut line = format!("{} {}", it.path, it.kind);
                    line.extend(it.renamed_in_source.iter().map(|name| format!(" source:{name}")));
                    line.extend(it.renamed_in_target.iter().map(|name| format!(" target:{name}")));
                    answer.conflicts.push(line);
                }
                let paths = conflicts.iter().map(|it| it.path.path.clone()).collect();
                reference::check(&self.records, [from, self.heads[into]], policy, Err(paths));
                return answer;
            }
            Action::Nothing => {
                reference::check(&self.records, [from, self.heads[into]], policy, Ok(&target.fs));
                return answer;
            }
            Action::FastForward => {
                answer.is_fast_forward = true;
                source.snapshot.clone()
            }
            Action::Rewrite(rewrite) => {
                answer.seconds_to_avoid = rewrite.seconds_to_avoid();
                let edits = rewrite.edits(stored::at(self.clock)).unwrap();
                let mut snapshot = target.snapshot.clone();
                snapshot.tail.push(edits);
                snapshot
            }
        };
        let fs = stored::load(&Tree::open(self.writer.chunks().clone(), &snapshot)).await;
        reference::check(&self.records, [from, self.heads[into]], policy, Ok(&fs));
        self.append(into, Some((from, exclusion)), fs, snapshot);
        answer
    }

    async fn plan(
        &self,
        source: &Record,
        target: &Record,
        policy: &MergePolicy,
        may_fast_forward: bool,
    ) -> Plan {
        let base = Tree::open(self.writer.chunks().clone(), &self.records[0].snapshot);
        let inputs = Inputs {
            chunks: self.writer.chunks(),
            job: &Reservation::unlimited().into(),
            source: &state(source),
            target: &state(target),
            ancestry: &Tips { world: self, tips: [source.point, target.point] },
            policy: &Policy::new(policy).unwrap().for_base(&base).await.unwrap(),
            source_session: source.point.session,
            may_fast_forward,
            base: &self.records[0].snapshot,
        };
        forklog_merge::plan(inputs).await.unwrap()
    }

    /// The plan for the oldest of the target's last few states that holds for the present one too.
    async fn followed_plan(
        &self,
        source: &Record,
        target: &Record,
        policy: &MergePolicy,
    ) -> Option<Plan> {
        let before = |record: &&Record| Some(&self.records[record.parents.first()?.0]);
        let earlier = Vec::from_iter(std::iter::successors(Some(target), before).skip(1).take(2));
        let tips = Tips { world: self, tips: [source.point, target.point] };
        for earlier in earlier.into_iter().rev() {
            let plan = self.plan(source, earlier, policy, false).await;
            if let Some(plan) = plan.follow(&state(target), &tips).await.unwrap() {
                return Some(plan);
            }
        }
        None
    }

    fn append(
        &mut self,
        session: usize,
        merged: Option<(usize, Option<MergePolicy>)>,
        fs: Fs,
        snapshot: Snapshot,
    ) {
        let last = std::mem::replace(&mut self.heads[session], self.records.len());
        let before = self.records[last].point;
        let point = Point { position: before.position.next(), ..before };
        let parents = [(last, None)].into_iter().chain(merged).collect();
        self.records.push(Record { point, parents, fs, snapshot, is_fork: false });
    }
}

fn edits_of(plan: Plan) -> Option<Edits> {
    let Action::Rewrite(rewrite) = plan.action else { return None };
    Some(rewrite.edits(stored::at(1 << 30)).unwrap())
}

fn session_id(session: usize) -> SessionId {
    SessionId { family: upload(1).family, number: session as u64 }
}

fn state(record: &Record) -> State {
    let Point { session, position } = record.point;
    State { session: Some(session), position, snapshot: record.snapshot.clone() }
}

impl Graph for World {
    async fn last_links(&self, Point { session, position }: Point) -> Result<Vec<Link>> {
        let mut links = Vec::new();
        for (index, record) in self.records.iter().enumerate() {
            for (parent, policy) in
                record.parents.iter().filter(|_| record.point.session == session)
            {
                let (at, to) = (record.point.position, self.records[*parent].point);
                if to.session != session || to.position.next() != at {
                    let policies = policy.iter().cloned().collect();
                    links.push(Link { at, depth: index as u64, to, policies });
                }
            }
        }
        Ok(forklog_merge::last_links_among(&links, position))
    }

    async fn forked_from(&self, point: Point) -> Result<Option<Point>> {
        let origin = self.records.iter().find(|it| it.point == point).and_then(Record::origin);
        Ok(origin.map(|origin| self.records[origin].point))
    }
}

struct Tips<'a> {
    world: &'a World,
    tips: [Point; 2],
}

impl Ancestry for Tips<'_> {
    async fn ancestors(
        &self,
        ignored: &BTreeSet<Exclusion>,
        met: &mut BTreeSet<Exclusion>,
    ) -> Result<Vec<State>> {
        let points =
            forklog_merge::newest_common_ancestors(self.world, self.tips, ignored, met).await?;
        Ok(self.world.records.iter().filter(|it| points.contains(&it.point)).map(state).collect())
    }

    async fn is_behind_exclusions(
        &self,
        side: Side,
        ignored: &BTreeSet<Exclusion>,
    ) -> Result<bool> {
        forklog_merge::is_ancestor_behind_exclusions(self.world, self.tips, side, ignored).await
    }

    async fn is_source_at(&self, ancestor: &State) -> Result<bool> {
        forklog_merge::is_only_forked_from(self.world, self.tips[0], ancestor).await
    }

    fn is_doubted(&self, _: &Exclusion) -> bool {
        true
    }
}
