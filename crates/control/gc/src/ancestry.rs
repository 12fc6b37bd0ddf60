//! Which history a later merge may need, and how to take the rest out of the graph.
//!
//! Every future point descends from points that are retained now, so a future ancestor is retained
//! itself or is a newest common ancestor of two that are. A point can be that only at a *meeting*:
//! where no single child leads to all the retained points that it leads to.
//!
//! A merge counts the start of a fork as the point that it was forked from. So a start that is kept
//! also keeps its way to that origin, if anything else descends from there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use forklog_core::{FamilyId, Position, SessionId};
use forklog_ledger::history::{Link, Links};
use forklog_protocol::api::{MergePolicy, Point};
use imbl::OrdSet;

/// A path sees the graph without the links that exclude it, so each subset of the excluding
/// policies makes a graph of its own. Past this many policies, every branching point is kept.
const POLICIES_MAX: usize = 4;
/// Splicing a line puts all its links into one row, so a line with more waits until they dwindle.
const SPLICED_ROWS_MAX: usize = 1024;
/// Each link carries its exclusions, and the ledger takes no row of over a mebibyte.
const SPLICED_BYTES_MAX: usize = 256 << 10;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Pruned {
    /// The points, besides the retained ones, whose files must stay readable.
    pub ancestors: BTreeSet<Point>,
    /// Rows whose links now pass over what is removed. Apply all of these first.
    pub rewritten: BTreeMap<Point, Links>,
    /// In order.
    pub removed: Vec<Point>,
}

/// Decides for one family, given all its `links` and the depth of each `retained` point.
pub fn prune(
    family: FamilyId,
    links: &BTreeMap<Point, Links>,
    retained: &BTreeMap<Point, u64>,
) -> Pruned {
    let graph = Graph::new(family, links, retained);
    let mut ancestors = graph.possible_ancestors();
    ancestors.extend(graph.ways_to_origins(&ancestors));
    let splice = |is_kept: &dyn Fn(SessionId) -> bool| {
        let (mut tops, reached) = (BTreeMap::new(), graph.reached());
        let kept = reached.iter().filter(|point| is_kept(point.session));
        for point in retained.keys().chain(&ancestors).chain(kept) {
            let top = tops.entry(point.session).or_insert((point.position, 0));
            if point.position >= top.0 {
                *top = (point.position, graph.depths[point]);
            }
        }
        Splicer { family, links, tops }.splice()
    };
    // Keeping a line costs only its rows of links. If a spliced row would be too large, the lines
    // with exclusions stay, and if that is not enough all do, so that no row changes.
    let (mut rows, mut excluding) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
    for (point, row) in links {
        *rows.entry(point.session).or_default() += 1;
        excluding.extend(row.0.iter().any(|it| !it.policies.is_empty()).then_some(point.session));
    }
    let is_crowded = |session| rows.get(&session) > Some(&SPLICED_ROWS_MAX);
    let pruned = splice(&is_crowded)
        .or_else(|| splice(&|session| is_crowded(session) || excluding.contains(&session)))
        .or_else(|| splice(&|_| true));
    Pruned { ancestors, ..pruned.expect("every link that is reached leads to a kept line") }
}

/// About what a row takes in the ledger.
pub fn bytes_of(row: &Links) -> usize {
    const LINK_BYTES: usize = 64;
    let globs = row.0.iter().flat_map(|link| &link.policies).flat_map(|it| &it.exclude);
    row.0.len() * LINK_BYTES + globs.map(|glob| glob.len() + 2).sum::<usize>()
}

/// Each with the policies on the way to it.
type Children<'a> = Vec<(Point, &'a [MergePolicy])>;

/// The family's points that are retained or at either end of a link.
struct Graph<'a> {
    depths: BTreeMap<Point, u64>,
    /// Deepest first.
    points: Vec<(Point, Children<'a>)>,
    retained: &'a BTreeMap<Point, u64>,
    /// Where each fork starts from. A merge can look like a fork, which only keeps more.
    origins: BTreeMap<Point, Point>,
}

impl<'a> Graph<'a> {
    fn new(
        family: FamilyId,
        links: &'a BTreeMap<Point, Links>,
        retained: &'a BTreeMap<Point, u64>,
    ) -> Self {
        let (mut depths, mut origins) = (retained.clone(), BTreeMap::new());
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for (at, link) in links.iter().flat_map(|(at, row)| row.0.iter().map(move |it| (*at, it))) {
            depths.insert(at, link.depth);
            if link.to.session.family == family {
                depths.insert(link.to, link.to_depth);
                children.entry(link.to).or_default().push((at, &link.policies[..]));
                if link.to.position == at.position && link.depth == link.to_depth + 1 {
                    origins.insert(at, link.to);
                }
            }
        }
        for (point, next) in depths.keys().zip(depths.keys().skip(1)) {
            if point.session == next.session {
                children.entry(*point).or_default().push((*next, &[]));
            }
        }
        let with_children = |point: &Point| (*point, children.remove(point).unwrap_or_default());
        let mut points: Vec<_> = depths.keys().map(with_children).collect();
        points.sort_by_cached_key(|(point, _)| Reverse(depths[point]));
        Self { depths, points, retained, origins }
    }

    fn possible_ancestors(&self) -> BTreeSet<Point> {
        let mut policies = Vec::new();
        for policy in self.points.iter().flat_map(|(_, children)| children).flat_map(|it| it.1) {
            if !policies.contains(&policy) && !is_mark(policy) {
                policies.push(policy);
            }
            if policies.len() > POLICIES_MAX {
                return self.branchings();
            }
        }
        let mut meetings = BTreeSet::new();
        for excluding in 0..1_u32 << policies.len() {
            let excludes = |policy| {
                (0..policies.len()).any(|bit| excluding >> bit & 1 == 1 && policies[bit] == policy)
            };
            self.add_meetings(&mut meetings, |policies| !policies.iter().any(excludes));
        }
        meetings
    }

    fn add_meetings(
        &self,
        found: &mut BTreeSet<Point>,
        follow: impl Fn(&'a [MergePolicy]) -> bool,
    ) {
        // For each point, the index of the first retained point on every way up from it.
        let mut leads_to = BTreeMap::<Point, OrdSet<u32>>::new();
        for (index, (point, children)) in (0..).zip(&self.points) {
            if self.retained.contains_key(point) {
                leads_to.insert(*point, OrdSet::unit(index));
                continue;
            }
            let followed = children.iter().filter(|(_, policies)| follow(policies));
            let sets: Vec<_> = followed.filter_map(|(child, _)| leads_to.get(child)).collect();
            let Some(&widest) = sets.iter().max_by_key(|set| set.len()) else { continue };
            let mut all = widest.clone();
            for set in sets.iter().filter(|set| !set.ptr_eq(widest)) {
                all.extend(set.iter().filter(|tip| !widest.contains(*tip)).copied());
            }
            if all.len() > widest.len() {
                found.insert(*point);
                if self.origins.contains_key(point) {
                    all = OrdSet::unit(index);
                }
            }
            leads_to.insert(*point, all);
        }
    }

    /// The starts of forks that lie between a kept start and a kept origin.
    fn ways_to_origins(&self, meetings: &BTreeSet<Point>) -> Vec<Point> {
        let is_kept = |point: &Point| self.retained.contains_key(point) || meetings.contains(point);
        let mut between = Vec::new();
        for start in self.origins.keys().filter(|start| is_kept(start)) {
            let way = successors(self.origins.get(start), |point| self.origins.get(point));
            let len = way.clone().position(is_kept).unwrap_or(0);
            between.extend(way.take(len));
        }
        between
    }

    /// Includes every meeting, under any policies.
    fn branchings(&self) -> BTreeSet<Point> {
        let reached = self.reached();
        let branches = |(point, children): &&(Point, Children<'_>)| {
            !self.retained.contains_key(point)
                && children.iter().filter(|(child, _)| reached.contains(child)).count() > 1
        };
        self.points.iter().filter(branches).map(|(point, _)| *point).collect()
    }

    /// The retained points and their ancestors.
    fn reached(&self) -> BTreeSet<Point> {
        let mut reached: BTreeSet<_> = self.retained.keys().copied().collect();
        for (point, children) in &self.points {
            if children.iter().any(|(child, _)| reached.contains(child)) {
                reached.insert(*point);
            }
        }
        reached
    }
}

/// Each line survives up to its *top*, the last point that something needs.
struct Splicer<'a> {
    family: FamilyId,
    links: &'a BTreeMap<Point, Links>,
    /// With its depth.
    tops: BTreeMap<SessionId, (Position, u64)>,
}

impl Splicer<'_> {
    /// It is `None` if a row would grow too large.
    fn splice(&self) -> Option<Pruned> {
        let mut pruned = Pruned::default();
        for (point, row) in self.links {
            if !self.survives(*point) {
                pruned.removed.push(*point);
            } else if !row.0.iter().all(|link| self.survives(link.to)) {
                let spliced = self.bypass(point.session, row);
                if bytes_of(&spliced) > SPLICED_BYTES_MAX.max(bytes_of(row)) {
                    return None;
                }
                pruned.rewritten.insert(*point, spliced);
            }
        }
        Some(pruned)
    }

    /// What lies beyond another family's point cannot be seen from here, so those all do.
    fn survives(&self, point: Point) -> bool {
        point.session.family != self.family
            || self.tops.get(&point.session).is_some_and(|(top, _)| point.position <= *top)
    }

    /// Links of `session` that reach the same surviving points as `row`, for every path.
    fn bypass(&self, session: SessionId, row: &Links) -> Links {
        // For each line, and each pin on it, the links found so far that no other makes needless.
        let mut found = BTreeMap::<_, Vec<Link>>::new();
        let mut pending = row.0.clone();
        while let Some(link) = pending.pop() {
            let survives = self.survives(link.to);
            let rivals = found.entry((survives, link.to.session, link.pin)).or_default();
            if rivals.iter().any(|rival| covers(rival, &link)) {
                continue;
            }
            if !survives {
                pending.extend(self.steps_past(&link));
            }
            rivals.push(link);
        }
        let mut links = Vec::<Link>::new();
        // The session's own line needs no link.
        found.retain(|(survives, line, _), _| *survives && *line != session);
        for rivals in found.into_values() {
            let start = links.len();
            // Going backwards, since only a later one can cover an earlier one.
            for link in rivals.into_iter().rev() {
                if !links[start..].iter().any(|rival| covers(rival, &link)) {
                    links.push(link);
                }
            }
        }
        Links(links)
    }

    /// `link` joined to each way out of the part of its line that does not survive.
    fn steps_past(&self, link: &Link) -> Vec<Link> {
        let session = link.to.session;
        let top = self.tops.get(&session);
        let mut link = link.clone();
        if is_straight(&link) {
            link.policies.push(MergePolicy::default());
        }
        let first = Point { session, position: top.map_or(Position(0), |(top, _)| top.next()) };
        let onward = self.links.range(first..=link.to).flat_map(|(_, row)| &row.0).map(|next| {
            let mut policies = link.policies.clone();
            policies.extend(next.policies.iter().filter(|it| !link.policies.contains(it)).cloned());
            Link { at: link.at, depth: link.depth, policies, ..*next }
        });
        let down = top.map(|&(position, to_depth)| Link {
            to: Point { session, position },
            to_depth,
            ..link.clone()
        });
        onward.chain(down).collect()
    }
}

/// An empty policy says that a link's others were applied to a later state than the one that it leads to.
fn is_mark(policy: &MergePolicy) -> bool {
    *policy == MergePolicy::default()
}

/// Whether it left paths out of the very state that it leads to.
fn is_straight(link: &Link) -> bool {
    !link.policies.is_empty() && !link.policies.iter().any(is_mark)
}

/// Of two links to one line, whether `wide` reaches all that `narrow` does, for every path, and no
/// less straight.
fn covers(wide: &Link, narrow: &Link) -> bool {
    let is_further = wide.to.position > narrow.to.position;
    wide.to.position >= narrow.to.position
        && wide.policies.iter().all(|policy| narrow.policies.contains(policy))
        && !(is_further && is_straight(narrow) && !wide.policies.is_empty())
}
