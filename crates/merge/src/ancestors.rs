//! The search for newest common ancestors.
//!
//! It paints the graph downwards from both tips, deepest first, and stops when all that is left
//! lies below an answer. So it visits the sessions since the ancestor, however long the rest is.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::BitOrAssign;

use forklog_core::{Position, Result, SessionId};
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
    /// Oldest first.
    fn links(&self, session: SessionId) -> impl Future<Output = Result<Vec<Link>>> + Send;
}

#[derive(Clone, Copy, Default)]
struct Paint {
    left: bool,
    right: bool,
    /// An ancestor of an answer, and so not an answer itself.
    stale: bool,
}

impl BitOrAssign for Paint {
    fn bitor_assign(&mut self, other: Self) {
        self.left |= other.left;
        self.right |= other.right;
        self.stale |= other.stale;
    }
}

struct Search<'a, G> {
    graph: &'a G,
    links: BTreeMap<SessionId, Vec<Link>>,
    /// By the depth of each point's last links, so that it comes after all of its ancestors.
    frontier: BTreeMap<(u64, Point), Paint>,
}

impl<G: Graph> Search<'_, G> {
    async fn add(&mut self, point: Point, paint: Paint) -> Result<()> {
        if let Entry::Vacant(unread) = self.links.entry(point.session) {
            unread.insert(self.graph.links(point.session).await?);
        }
        let depth = self.last_links(point).first().map_or(0, |link| link.depth);
        *self.frontier.entry((depth, point)).or_default() |= paint;
        Ok(())
    }

    /// Those at the session's last position that has any, up to `point`.
    fn last_links(&self, point: Point) -> &[Link] {
        let links = &self.links[&point.session];
        let links = &links[..links.partition_point(|link| link.at <= point.position)];
        let last = links.last().map(|link| link.at);
        &links[links.partition_point(|link| Some(link.at) < last)..]
    }

    fn may_hold_an_answer(&self) -> bool {
        let fresh = || self.frontier.values().filter(|paint| !paint.stale);
        fresh().any(|paint| paint.left) && fresh().any(|paint| paint.right)
    }
}

/// The common ancestors of two points that no other common ancestor descends from, in order. A
/// point is its own ancestor. `ignored` and `met` are as for [`Ancestry`](crate::Ancestry).
pub async fn newest_common_ancestors(
    graph: &impl Graph,
    [left, right]: [Point; 2],
    ignored: &BTreeSet<Exclusion>,
    met: &mut BTreeSet<Exclusion>,
) -> Result<Vec<Point>> {
    let mut search = Search { graph, links: BTreeMap::new(), frontier: BTreeMap::new() };
    search.add(left, Paint { left: true, ..Paint::default() }).await?;
    search.add(right, Paint { right: true, ..Paint::default() }).await?;

    let mut answers = Vec::new();
    while search.may_hold_an_answer()
        && let Some(((depth, point), mut paint)) = search.frontier.pop_last()
    {
        if paint.left && paint.right && !paint.stale {
            answers.push(point);
            paint.stale = true;
            if !search.may_hold_an_answer() {
                break;
            }
        }
        // An earlier point under the same links carries the paint on from here.
        if let Some(mut next) = search.frontier.last_entry()
            && (next.key().0, next.key().1.session) == (depth, point.session)
        {
            *next.get_mut() |= paint;
            continue;
        }
        for link in search.last_links(point).to_vec() {
            let exclusions = BTreeSet::from_iter(link.policies.iter().map(Exclusion::excluded_by));
            if exclusions.is_disjoint(ignored) {
                search.add(link.to, paint).await?;
            }
            met.extend(exclusions);
            // Before a fork's start this is no real point, but nothing else leads to it.
            if let Some(before) = link.at.0.checked_sub(1) {
                search.add(Point { position: Position(before), ..point }, paint).await?;
            }
        }
    }
    answers.sort();
    Ok(answers)
}
