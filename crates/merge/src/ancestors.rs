//! The search for newest common ancestors.
//!
//! It paints the graph downwards from both tips, deepest first, and stops when all that is left
//! lies below an answer. So it reads the links since the ancestor, however long the rest is.
//!
//! A merge that excluded paths is no link for those. Most such links lead only to a fork that adds
//! nothing to the answer, so the search keeps a second coat of paint that crosses none of them.
//! Where the two coats agree, every path has the same ancestors.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOrAssign;

use forklog_core::{Position, Result};
use forklog_protocol::api::{MergePolicy, Point};

use crate::Exclusion;

/// A fork or a merge. Besides these, a point descends from the earlier points of its session.
#[derive(Clone, Debug)]
pub struct Link {
    /// The position that descends from `to`.
    pub at: Position,
    /// Greater than that of every link that it descends from, and than zero.
    pub depth: u64,
    pub to: Point,
    /// For the paths that any of these excludes, this link does not exist.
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

#[derive(Clone, Copy, Default)]
struct Paint {
    /// It came by any links.
    any: Coat,
    /// It came by links that exclude nothing, and so holds for every path.
    plain: Coat,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Coat {
    left: bool,
    right: bool,
    /// An ancestor of an answer, and so not an answer itself.
    stale: bool,
}

impl Coat {
    const NONE: Self = Self { left: false, right: false, stale: false };
    const ANSWER: Self = Self { left: true, right: true, stale: false };
    const STALE: Self = Self { stale: true, ..Self::NONE };
}

impl Paint {
    fn all(coat: Coat) -> Self {
        Self { any: coat, plain: coat }
    }

    fn fresh(self) -> [usize; 2] {
        [self.any.left, self.any.right].map(|colour| usize::from(colour && !self.plain.stale))
    }

    /// What is stale for every path stays so for each path that has the link at all.
    fn past_exclusion(self) -> Self {
        Self { any: if self.plain.stale { Coat::STALE } else { self.any }, plain: Coat::NONE }
    }
}

impl BitOrAssign for Coat {
    fn bitor_assign(&mut self, other: Self) {
        self.left |= other.left;
        self.right |= other.right;
        self.stale |= other.stale;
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
        paint.any |= added.any;
        paint.plain |= added.plain;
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
pub async fn newest_common_ancestors(
    graph: &impl Graph,
    tips: [Point; 2],
    ignored: &BTreeSet<Exclusion>,
    met: &mut BTreeSet<Exclusion>,
) -> Result<Vec<Point>> {
    let mut answers = search(graph, tips, ignored, met).await?;
    for point in answers.clone().into_iter().rev() {
        let mut origin = point;
        while answers.len() > 1
            && let Some(earlier) = graph.forked_from(origin).await?
        {
            origin = earlier;
        }
        for other in answers.clone().into_iter().filter(|it| origin != point && *it != point) {
            if search(graph, [origin, other], ignored, met).await? == [origin] {
                answers.retain(|it| *it != point);
                break;
            }
        }
    }
    Ok(answers)
}

async fn search(
    graph: &impl Graph,
    [left, right]: [Point; 2],
    ignored: &BTreeSet<Exclusion>,
    met: &mut BTreeSet<Exclusion>,
) -> Result<Vec<Point>> {
    let mut search = Search {
        graph,
        frontier: BTreeMap::new(),
        fresh: [0; 2],
        spreading: 0,
        meet_at_a_start: None,
    };
    search.add(left, Paint::all(Coat { left: true, ..Coat::NONE })).await?;
    search.add(right, Paint::all(Coat { right: true, ..Coat::NONE })).await?;

    let (mut answers, mut crossed, mut coats_agree) = (Vec::new(), BTreeSet::new(), true);
    while search.may_hold_an_answer()
        && let Some(((depth, point), mut paint, links)) = search.pop()
    {
        if paint.fresh() == [1, 1] {
            answers.extend((paint.any == Coat::ANSWER).then_some(point));
            coats_agree &= paint.any == paint.plain;
            paint = Paint::all(Coat::STALE);
            if !search.may_hold_an_answer() {
                break;
            }
        }
        // An earlier point under the same links carries the paint on from here.
        if let Some((&next, _)) = search.frontier.last_key_value()
            && (next.0, next.1.session) == (depth, point.session)
        {
            search.paint(next, paint);
            continue;
        }
        for link in links {
            let exclusions = BTreeSet::from_iter(link.policies.iter().map(Exclusion::excluded_by));
            if exclusions.is_empty() {
                search.add(link.to, paint).await?;
            } else if exclusions.is_disjoint(ignored) {
                search.add(link.to, paint.past_exclusion()).await?;
            }
            crossed.extend(exclusions);
            // Before a fork's start this is no real point, but nothing else leads to it.
            if let Some(before) = link.at.0.checked_sub(1) {
                search.add(Point { position: Position(before), ..point }, paint).await?;
            }
        }
    }
    if !coats_agree {
        met.extend(crossed);
    }
    answers.sort();
    Ok(answers)
}
