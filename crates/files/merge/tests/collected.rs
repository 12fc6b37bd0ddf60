//! The search for ancestors gives the same answers in a graph that the collector prunes as in one
//! that keeps everything, and the collector keeps the files of every answer.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{FamilyId, Position, Result, SessionId, ShardId, UploadId};
use forklog_gc::Limits;
use forklog_gc::selection::{Decision, Selection};
use forklog_ledger::history::{self, Links};
use forklog_merge::{
    Exclusion, Graph, Link, Side, is_ancestor_behind_exclusions, last_links_among,
    newest_common_ancestors,
};
use forklog_protocol::api::{MergePolicy, Point};
use futures::executor::block_on;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

/// The links, and the starts of forks whose records are kept.
#[derive(Default)]
struct Rows(BTreeMap<Point, Links>, BTreeSet<Point>);

impl Graph for Rows {
    async fn last_links(&self, Point { session, position }: Point) -> Result<Vec<Link>> {
        let rows = self.0.iter().filter(|(at, _)| at.session == session);
        let links = rows.flat_map(|(_, row)| row.0.clone());
        let link = |history::Link { at, depth, to, policies, .. }| Link { at, depth, to, policies };
        Ok(last_links_among(&Vec::from_iter(links.map(link)), position))
    }

    async fn forked_from(&self, point: Point) -> Result<Option<Point>> {
        let link = self.0.get(&point).and_then(|row| row.0.first());
        let link = link.filter(|it| self.1.contains(&point) && it.depth == it.to_depth + 1);
        Ok(link.map(|link| link.to))
    }
}

#[derive(Default)]
struct History {
    whole: Rows,
    pruned: Rows,
    /// The records that have not been collected, with their depths.
    records: BTreeMap<Point, u64>,
    retained: BTreeSet<Point>,
    /// What each merge between families pinned.
    pins: BTreeMap<UploadId, Point>,
    made: u32,
}

impl History {
    fn start(&mut self, family: FamilyId, position: Position) -> Point {
        self.made += 1;
        Point { session: SessionId { family, number: self.made.into() }, position }
    }

    fn add(
        &mut self,
        at: Point,
        after: Option<Point>,
        to: Option<Point>,
        policies: Vec<MergePolicy>,
    ) {
        let depth = after.iter().chain(&to).map(|it| self.records[it] + 1).max().unwrap_or(0);
        self.records.insert(at, depth);
        self.retained.insert(at);
        let Some(to) = to else { return };
        self.made += 1;
        let upload = UploadId { family: at.session.family, number: self.made.into() };
        let pin = (to.session.family != upload.family).then_some(upload);
        self.pins.extend(pin.map(|pin| (pin, to)));
        let to_depth = self.records[&to];
        let row =
            Links(vec![history::Link { at: at.position, depth, to, to_depth, policies, pin }]);
        for rows in [&mut self.whole, &mut self.pruned] {
            rows.0.insert(at, row.clone());
            rows.1.extend(after.is_none().then_some(at));
        }
    }

    fn collect(&mut self, family: FamilyId, limits: Limits, first_row: Option<Point>) {
        let is_own = |point: &Point| point.session.family == family;
        let named = BTreeSet::from_iter(
            self.pruned.0.values().flat_map(|it| &it.0).filter_map(|it| it.pin),
        );
        self.pins.retain(|pin, _| named.contains(pin));
        let mut selection = Selection::new(family, limits, first_row);
        for point in self.pins.values().filter(|it| is_own(it)) {
            selection.hold(*point, self.records[point]);
        }
        for (at, row) in self.pruned.0.iter().filter(|(at, _)| is_own(at)) {
            selection.add(*at, row.clone(), |point| self.retained.contains(&point));
        }
        let Decision { graph, kept, .. } = selection.decide(|session| {
            let oldest = self.retained.iter().find(|point| point.session == session)?;
            Some((*oldest, self.records[oldest]))
        });
        self.pruned.0.extend(graph.rewritten);
        self.pruned.0.retain(|at, _| !graph.removed.contains(at));
        self.records.retain(|it, _| !is_own(it) || self.retained.contains(it) || kept.contains(it));
        self.pruned.1.retain(|it| self.records.contains_key(it));
    }

    fn step(&mut self, rng: &mut StdRng, policies: &[MergePolicy]) {
        let [point, other] = [(); 2].map(|()| *self.retained.iter().choose(rng).unwrap());
        let head = *self.retained.iter().rfind(|it| it.session == point.session).unwrap();
        let next = Point { position: head.position.next(), ..head };
        let ample = Limits::within(1 << 30);
        match rng.random_range(0..12) {
            0..3 => {
                let child = self.start(point.session.family, point.position);
                self.add(child, None, Some(point), Vec::new());
            }
            3..7 if other.session != point.session => {
                let policy = policies.choose(rng).filter(|_| rng.random_bool(0.4));
                self.add(next, Some(head), Some(other), policy.into_iter().cloned().collect());
            }
            7 => self.retained.retain(|it| it.session != point.session || *it >= point),
            8..10 if other.session != point.session => {
                self.retained.retain(|it| it.session != point.session)
            }
            10 if rng.random_bool(0.7) => self.collect(point.session.family, ample, None),
            // A very large family is pruned a part at a time.
            10 => {
                let (links, children) = (rng.random_range(0..20), rng.random_range(0..4));
                let first_row = self.pruned.0.keys().copied().choose(rng);
                self.collect(point.session.family, Limits { links, children, ..ample }, first_row);
            }
            _ => self.add(next, Some(head), None, Vec::new()),
        }
    }
}

/// Ignoring every exclusion that a search did not name leaves its answer as it is.
fn check_met(
    graph: &Rows,
    tips: [Point; 2],
    ignored: &BTreeSet<Exclusion>,
    policies: &[MergePolicy],
) {
    let mut met = BTreeSet::new();
    let answer = block_on(newest_common_ancestors(graph, tips, ignored, &mut met));
    let all = BTreeSet::from_iter(policies.iter().map(Exclusion::excluded_by));
    let more = ignored | &(&all - &met);
    assert_eq!(block_on(newest_common_ancestors(graph, tips, &more, &mut met)), answer);
}

#[test]
fn collection_changes_no_ancestor() {
    let (mut collected, mut criss_crossed) = (0, 0);
    for seed in 0..std::env::var("FORKLOG_MERGE_SEEDS").map_or(300, |count| count.parse().unwrap())
    {
        let rng = &mut StdRng::seed_from_u64(seed);
        // Every third is as release 0.8 stored it.
        let policy = |index: u64| {
            let exclude = [&index.to_string(), "", "", "", "complete"].map(str::to_owned);
            let count = if index % 3 == 2 { 4 } else { 5 };
            MergePolicy { exclude: exclude[..count].to_vec(), ..Default::default() }
        };
        let policies = Vec::from_iter((0..seed % 7).map(policy));
        let mut history = History::default();
        for number in 0..=seed % 3 {
            let first = history.start(FamilyId { shard: ShardId(0), number }, Position(0));
            history.add(first, None, None, Vec::new());
        }
        for _ in 0..150 {
            history.step(rng, &policies);
            let tips = [(); 2].map(|()| *history.retained.iter().choose(rng).unwrap());
            let ignored = policies.iter().filter(|_| rng.random_bool(0.4));
            let ignored = ignored.map(Exclusion::excluded_by).collect();
            let [whole, pruned] = [&history.whole, &history.pruned].map(|graph| {
                block_on(newest_common_ancestors(graph, tips, &ignored, &mut BTreeSet::new()))
            });
            assert_eq!(pruned, whole, "seed {seed}");
            let [is_behind, is_still_behind] = [&history.whole, &history.pruned].map(|graph| {
                block_on(is_ancestor_behind_exclusions(graph, tips, Side::Source, &ignored))
            });
            assert_eq!(is_still_behind, is_behind, "seed {seed}");
            for graph in [&history.whole, &history.pruned] {
                check_met(graph, tips, &ignored, &policies);
            }
            let ancestors = pruned.unwrap();
            assert!(ancestors.iter().all(|it| history.records.contains_key(it)), "seed {seed}");
            criss_crossed += usize::from(ancestors.len() > 1);
        }
        collected += history.whole.0.len() - history.pruned.0.len();
    }
    assert!(collected > 0 && criss_crossed > 0);
}
