//! The search for newest common ancestors.
//!
//! It paints the graph downwards from both tips, deepest first, and stops when all that is left
//! lies below an answer. So it reads the links since the ancestor, however long the rest is.
//!
//! A merge that excluded paths is no link for those. So each colour remembers one way by which it
//! came, that with the fewest exclusions. A path that no exclusion on the ways to the answers matches
//! has the same answers, whatever the other links exclude.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{Position, Result};
use forklog_protocol::api::{MergePolicy, Point};

use crate::{Exclusion, Side, State};

/// A fork or a merge. Besides these, a point descends from the earlier points of its session.
#[derive(Clone, Debug)]
pub struct Link {
    /// The position that descends from `to`.
    pub at: Position,
    /// Greater than that of every link that it descends from, and than zero.
    pub depth: u64,
    pub to: Point,
    /// For the paths that any of these excludes, this link does not exist. An empty one says that the
    /// others were applied to a later state than `to`, which has been collected.
    pub policies: Vec<MergePolicy>,
}

pub trait Graph: Sync {
    /// The links at the last position of its session that has any, up to `point`.
    fn last_links(&self, point: Point) -> impl Future<Output = Result<Vec<Link>>> + Send;

    /// What `point` was forked from, if it is the start of a fork and that origin is still kept.
    fn forked_from(&self, point: Point) -> impl Future<Output = Result<Option<Point>>> + Send;
}

/// Answers for [`Graph::last_links`] from all of a session's links, oldest first.
pub fn last_links_among(links: &[Link], position: Position) -> Vec<Link> {
    let links = &links[..links.partition_point(|link| link.at <= position)];
    let last = links.last().map(|link| link.at);
    links[links.partition_point(|link| Some(link.at) < last)..].to_vec()
}

/// The exclusions on one way to a point. With none, that way holds for every path.
type Way = Arc<BTreeSet<Exclusion>>;

/// How much a tip is known to have had of a point's files. The best comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    /// No merge on the way left anything out.
    Whole,
    /// One did, and this point was its source, so its link says what it left.
    Straight,
    /// A later state was the source of one, or may have been. Its link cannot say what that state had
    /// done with this point's files.
    Behind,
}

/// How each colour came to a point, if it did.
#[derive(Clone, Default)]
struct Paint {
    left: Option<Way>,
    right: Option<Way>,
    /// An ancestor of an answer, and so not an answer itself.
    stale: Option<Way>,
    /// That of the left way and of the right.
    reaches: [Option<Reach>; 2],
}

impl Paint {
    fn stale() -> Self {
        Self { stale: Some(Way::default()), ..Self::default() }
    }

    fn is_stale_for_all(&self) -> bool {
        self.stale.as_ref().is_some_and(|way| way.is_empty())
    }

    fn fresh(&self) -> [usize; 2] {
        [&self.left, &self.right].map(|way| usize::from(way.is_some() && !self.is_stale_for_all()))
    }

    fn ways(&mut self) -> [&mut Option<Way>; 3] {
        [&mut self.left, &mut self.right, &mut self.stale]
    }

    fn add(&mut self, mut other: Self) {
        // The way that is kept must be the one that gives the reach, since only its exclusions are met.
        let reaches = [self.reaches, other.reaches];
        self.reaches = [0, 1].map(|at| reaches.iter().filter_map(|it| it[at]).min());
        for (at, (own, other)) in self.ways().into_iter().zip(other.ways()).enumerate() {
            let ways = [own.take(), other.take()].into_iter().zip(reaches);
            let ways = ways.filter_map(|(way, reaches)| Some((reaches.get(at).copied(), way?)));
            *own = ways.min_by_key(|(reach, way)| (*reach, way.len())).map(|it| it.1);
        }
    }

    /// What is stale for every path stays so for each path that has the link at all.
    fn past(&self, exclusions: &BTreeSet<Exclusion>, reach: Reach) -> Self {
        let mut paint = if self.is_stale_for_all() { Self::stale() } else { self.clone() };
        paint.reaches = paint.reaches.map(|own| Some(own?.max(reach)));
        for way in paint.ways().into_iter().flatten().filter(|way| !way.is_superset(exclusions)) {
            *way = Arc::new(&**way | exclusions);
        }
        paint
    }
}

struct Search<'a, G> {
    graph: &'a G,
    /// By the depth of each point's last links, so that it comes after all of its ancestors.
    frontier: BTreeMap<(u64, Point), (Paint, Vec<Link>)>,
    /// How many points of the frontier have each colour and are not stale.
    fresh: [usize; 2],
    /// How many of those colours are on points that have links, and so can still spread.
    spreading: usize,
    /// Once none can: whether both colours have reached the start of one session.
    meet_at_a_start: Option<bool>,
}

impl<G: Graph> Search<'_, G> {
    async fn add(&mut self, point: Point, paint: Paint) -> Result<()> {
        let links = self.graph.last_links(point).await?;
        let key = (links.first().map_or(0, |link| link.depth), point);
        self.frontier.entry(key).or_insert((Paint::default(), links));
        self.paint(key, paint);
        Ok(())
    }

    fn paint(&mut self, key: (u64, Point), added: Paint) {
        let (paint, _) = self.frontier.get_mut(&key).expect("it is on the frontier");
        let before = paint.fresh();
        paint.add(added);
        self.fresh = [0, 1].map(|it| self.fresh[it] + paint.fresh()[it] - before[it]);
        if key.0 > 0 {
            self.spreading += paint.fresh().iter().sum::<usize>();
            self.spreading -= before.iter().sum::<usize>();
        }
    }

    fn pop(&mut self) -> Option<((u64, Point), Paint, Vec<Link>)> {
        let (key, (paint, links)) = self.frontier.pop_last()?;
        self.fresh = [0, 1].map(|it| self.fresh[it] - paint.fresh()[it]);
        if key.0 > 0 {
            self.spreading -= paint.fresh().iter().sum::<usize>();
        }
        Some((key, paint, links))
    }

    /// Each fork leaves a fresh point with no links on the frontier, for what came before its start.
    /// Those sort last, so waiting for them would walk the whole history.
    fn may_hold_an_answer(&mut self) -> bool {
        let meet_at_a_start = || {
            let sessions = |colour: usize| {
                let fresh = self.frontier.iter().filter(|(_, it)| it.0.fresh()[colour] > 0);
                BTreeSet::from_iter(fresh.map(|((_, point), _)| point.session))
            };
            !sessions(0).is_disjoint(&sessions(1))
        };
        !self.fresh.contains(&0)
            && (self.spreading > 0 || *self.meet_at_a_start.get_or_insert_with(meet_at_a_start))
    }
}

/// The common ancestors of two points that no other common ancestor descends from, in order. A
/// point is its own ancestor. `ignored` and `met` are as for [`Ancestry`](crate::Ancestry).
///
/// The start of a fork counts as the point that it was forked from, since it has the same files.
/// So does position 0 of any session as the base, from which every other family descends too.
pub async fn newest_common_ancestors(
    graph: &impl Graph,
    tips: [Point; 2],
    ignored: &BTreeSet<Exclusion>,
    met: &mut BTreeSet<Exclusion>,
) -> Result<Vec<Point>> {
    let mut answers = Vec::from_iter(search(graph, tips, ignored, met).await?.into_keys());
    if answers.iter().any(|it| it.position > Position(0)) {
        answers.retain(|it| it.position > Position(0));
    }
    for point in answers.clone().into_iter().rev() {
        let mut origin = point;
        while answers.len() > 1
            && let Some(earlier) = graph.forked_from(origin).await?
        {
            origin = earlier;
        }
        for other in answers.clone().into_iter().filter(|it| origin != point && *it != point) {
            if search(graph, [origin, other], ignored, met).await?.into_keys().eq([origin]) {
                answers.retain(|it| *it != point);
                break;
            }
        }
    }
    Ok(answers)
}

/// Whether that side, of the source's tip and the target's, has one of the [newest common ancestors](newest_common_ancestors) only by way
/// of a merge that left paths out of a later state.
pub async fn is_ancestor_behind_exclusions(
    graph: &impl Graph,
    tips: [Point; 2],
    side: Side,
    ignored: &BTreeSet<Exclusion>,
) -> Result<bool> {
    let met = &mut BTreeSet::new();
    let reaches = search(graph, tips, ignored, met).await?;
    let answers = newest_common_ancestors(graph, tips, ignored, met).await?;
    Ok(answers.iter().any(|point| reaches[point][side as usize] == Some(Reach::Behind)))
}

/// Whether `point` is `ancestor`, or leads to it through the starts of forks alone. It then has no
/// history that the ancestor lacks. An equal position does not show that, but for position 0.
pub async fn is_only_forked_from(
    graph: &impl Graph,
    mut point: Point,
    ancestor: &State,
) -> Result<bool> {
    while point.position == ancestor.position {
        if point.position == Position(0) || Some(point.session) == ancestor.session {
            return Ok(true);
        }
        let Some(origin) = graph.forked_from(point).await? else { break };
        point = origin;
    }
    Ok(false)
}

async fn search(
    graph: &impl Graph,
    [left, right]: [Point; 2],
    ignored: &BTreeSet<Exclusion>,
    met: &mut BTreeSet<Exclusion>,
) -> Result<BTreeMap<Point, [Option<Reach>; 2]>> {
    let mut search = Search {
        graph,
        frontier: BTreeMap::new(),
        fresh: [0; 2],
        spreading: 0,
        meet_at_a_start: None,
    };
    let (way, reach) = (Some(Way::default()), Some(Reach::Whole));
    search
        .add(left, Paint { left: way.clone(), reaches: [reach, None], ..Paint::default() })
        .await?;
    search.add(right, Paint { right: way, reaches: [None, reach], ..Paint::default() }).await?;

    let mut answers = BTreeMap::new();
    while search.may_hold_an_answer()
        && let Some(((depth, point), mut paint, links)) = search.pop()
    {
        if paint.fresh() == [1, 1] {
            answers.extend(paint.stale.is_none().then_some((point, paint.reaches)));
            met.extend(paint.ways().into_iter().flatten().flat_map(|way| way.iter().cloned()));
            paint = Paint::stale();
            if !search.may_hold_an_answer() {
                break;
            }
        }
        for reach in paint.reaches.iter_mut().flatten().filter(|it| **it == Reach::Straight) {
            *reach = Reach::Behind;
        }
        // An earlier point under the same links carries the paint on from here.
        if let Some((&next, _)) = search.frontier.last_key_value()
            && (next.0, next.1.session) == (depth, point.session)
        {
            search.paint(next, paint);
            continue;
        }
        for link in links {
            let policies = link.policies.iter().filter(|it| **it != MergePolicy::default());
            let exclusions = BTreeSet::from_iter(policies.map(Exclusion::excluded_by));
            let reach = match link.policies.iter().all(Exclusion::is_complete) {
                _ if exclusions.is_empty() => Reach::Whole,
                true => Reach::Straight,
                false => Reach::Behind,
            };
            if exclusions.is_disjoint(ignored) {
                search.add(link.to, paint.past(&exclusions, reach)).await?;
            }
            // Before a fork's start this is no real point, but nothing else leads to it.
            if let Some(before) = link.at.0.checked_sub(1) {
                search.add(Point { position: Position(before), ..point }, paint.clone()).await?;
            }
        }
    }
    Ok(answers)
}
