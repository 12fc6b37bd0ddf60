//! Finds and holds a merge's ancestors, in whichever shards they are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use forklog_core::{Error, Position, Reservation, Result, SessionId, Snapshot};
use forklog_ledger::history::{self, Cause};
use forklog_ledger::pins::{self, Held};
use forklog_log::View;
use forklog_merge::{
    Ancestry, Exclusion, Graph, Link, Side, State, is_only_forked_from, last_links_among,
    newest_common_ancestors,
};
use forklog_protocol::api::Point;
use forklog_protocol::call;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::attempt::{Shared, Source};
use super::draft::Draft;
use crate::ShardLeader;
use crate::soft_state::Work;

/// Enough for a thousand plain links, and within what a merge reserves at its start.
const FIRST_LINKS_BYTES: u64 = 512 << 10;
/// An answer is held as the leader's links, as bytes on either side, and as the merge's links. The
/// buffer of bytes doubles as it grows, and the allocator keeps what was freed for a while.
const ANSWER_COPIES: u64 = 8;
/// What a list or a glob takes besides its contents.
const PART_BYTES: usize = 48;

type LinksBySession = BTreeMap<SessionId, Vec<history::Link>>;

/// The links of a session and of all in its family that it descends from. They come in one answer
/// because the collector may move a link from one session to another between two reads.
///
/// The leader cannot wait for memory, which the merge that asks may be holding. So that merge pays
/// ahead, and is told only the size of links that need more than `bytes_max`.
#[derive(Serialize, Deserialize)]
pub struct LinksBelow {
    tip: SessionId,
    bytes_max: u64,
}
call!(LinksBelow => Below, "server/links-below", Binary, Admin, |c| [c.tip.family]);

#[derive(Serialize, Deserialize)]
pub struct Below {
    /// It is empty if they are too large.
    links: LinksBySession,
    bytes: u64,
}

pub async fn links_below(leader: Arc<ShardLeader>, call: LinksBelow) -> Result<Below> {
    let (view, tip, bytes_max) = (leader.shard.view(), call.tip, call.bytes_max);
    let (mut found, mut unread, mut bytes) = (LinksBySession::new(), vec![tip], 0);
    while let Some(session) = unread.pop() {
        if session.family != tip.family || found.contains_key(&session) {
            continue;
        }
        let (kept, mut next) = (found.entry(session).or_default(), Position(0));
        loop {
            let links = history::first_links(&view, session, next, Position(u64::MAX)).await?;
            let Some(link) = links.first() else { break };
            next = link.at.next();
            unread.extend(links.iter().map(|link| link.to.session));
            bytes += links.iter().map(bytes_of).sum::<u64>();
            if bytes <= bytes_max {
                kept.extend(links);
            }
        }
    }
    let links = if bytes <= bytes_max { found } else { LinksBySession::new() };
    leader.confirmed(Ok(Below { links, bytes })).await
}

fn bytes_of(link: &history::Link) -> u64 {
    let lists = link.policies.iter().flat_map(|it| [&it.exclude, &it.keep_target, &it.take_source]);
    let globs =
        lists.map(|list| list.iter().map(|it| PART_BYTES + it.len()).sum::<usize>() + PART_BYTES);
    (size_of_val(link) + PART_BYTES + globs.sum::<usize>()) as u64
}

/// What a point was forked from, if it is the start of a fork.
#[derive(Serialize, Deserialize)]
pub struct ForkedFrom(Point);
call!(ForkedFrom => Option<Point>, "server/forked-from", Binary, Admin, |c| [c.0.session.family]);

pub async fn forked_from(
    leader: Arc<ShardLeader>,
    ForkedFrom(point): ForkedFrom,
) -> Result<Option<Point>> {
    leader.confirmed(origin_of(&leader.shard.view(), point).await).await
}

/// The collector leads a fork's link past an origin that nothing else descends from.
async fn origin_of(view: &View, point: Point) -> Result<Option<Point>> {
    let records = history::records(view, point.session, point.position, point.position).await?;
    if records.first().is_none_or(|record| record.cause != Cause::Forked) {
        return Ok(None);
    }
    let links = history::last_links(view, point).await?;
    Ok(links.first().filter(|link| link.depth == link.to_depth + 1).map(|link| link.to))
}

/// Links of other shards. Each answer has all that it leads to and the earliest stands, so the
/// collector may move links between two answers. Without it, each source of a batch would fetch the
/// links of all the earlier ones again.
#[derive(Default)]
pub struct Fetched {
    links: BTreeMap<SessionId, Vec<Link>>,
    bytes: u64,
}

/// The graph as one search sees it.
struct Ledgers<'a> {
    leader: &'a ShardLeader,
    own: View,
    others: Mutex<Fetched>,
    /// Where `others` came from, and goes back to.
    kept: &'a Mutex<Fetched>,
    job: &'a Reservation,
    /// What `job` is charged for `others`.
    charged: AtomicU64,
    tips: [Point; 2],
    pending_links: &'a [Link],
    doubted: &'a Mutex<BTreeSet<Exclusion>>,
}

impl Drop for Ledgers<'_> {
    fn drop(&mut self) {
        self.job.refund(*self.charged.get_mut());
        let mut others = std::mem::take(self.others.get_mut());
        others.bytes += *self.charged.get_mut();
        // No job pays for them between searches.
        if others.bytes <= FIRST_LINKS_BYTES {
            *self.kept.lock() = others;
        }
    }
}

impl Ledgers<'_> {
    /// Each further round allows an eighth more than the last one needed, up to what a job may use.
    async fn links_below(&self, tip: SessionId) -> Result<LinksBySession> {
        let mut bytes_max = FIRST_LINKS_BYTES;
        loop {
            let paid = ANSWER_COPIES * bytes_max;
            self.charged.fetch_add(paid, Relaxed);
            self.job.charge(paid).await?;
            let call = LinksBelow { tip, bytes_max };
            let Below { links, bytes } = self.leader.node.call(tip.shard(), &call).await?;
            let links = (bytes <= bytes_max).then_some(links);
            let spare = paid - if links.is_some() { bytes } else { 0 };
            self.charged.fetch_sub(spare, Relaxed);
            self.job.refund(spare);
            match links {
                Some(links) => return Ok(links),
                None => bytes_max = bytes + bytes / 8,
            }
        }
    }

    /// An older link does not say which of its globs the preset wrote, but its record may show that
    /// there was no preset. Nor does it matter if its source is an earlier state of one of the tips,
    /// since such a glob is true of the source itself, and misleads only about what came before.
    async fn note_doubts(&self, session: SessionId, links: &[Link]) -> Result<()> {
        for link in links {
            for policy in link.policies.iter().filter(|it| Exclusion::may_hold_a_summary(it)) {
                let mut records = Vec::new();
                if session.shard() == self.leader.shard.id() {
                    records = history::records(&self.own, session, link.at, link.at).await?;
                }
                let is_clear = records.iter().any(|record| match &record.cause {
                    Cause::Merged { source, policy: given } if given.exclude == policy.exclude => {
                        let follows = |tip: &Point| tip.session == source.session && tip >= source;
                        given.preset.is_none() || self.tips.iter().any(follows)
                    }
                    _ => false,
                });
                self.doubted.lock().extend((!is_clear).then(|| Exclusion::excluded_by(policy)));
            }
        }
        Ok(())
    }

    async fn read_last_links(&self, point: Point) -> Result<Vec<Link>> {
        let session = point.session;
        let is_pending = self.pending_links.first().is_some_and(|first| first.at <= point.position);
        if session == self.tips[1].session && is_pending {
            return Ok(last_links_among(self.pending_links, point.position));
        }
        if session.shard() == self.leader.shard.id() {
            return Ok(convert(history::last_links(&self.own, point).await?));
        }
        if !self.others.lock().links.contains_key(&session) {
            let below = self.links_below(session).await?;
            let mut others = self.others.lock();
            for (session, links) in below {
                others.links.entry(session).or_insert_with(|| convert(links));
            }
        }
        let others = self.others.lock();
        Ok(last_links_among(others.links.get(&session).map_or(&[], |it| it), point.position))
    }
}

impl Graph for Ledgers<'_> {
    async fn last_links(&self, point: Point) -> Result<Vec<Link>> {
        let links = self.read_last_links(point).await?;
        self.note_doubts(point.session, &links).await?;
        Ok(links)
    }

    async fn forked_from(&self, point: Point) -> Result<Option<Point>> {
        match point.session.shard() {
            shard if shard == self.leader.shard.id() => origin_of(&self.own, point).await,
            shard => self.leader.node.call(shard, &ForkedFrom(point)).await,
        }
    }
}

fn convert(links: Vec<history::Link>) -> Vec<Link> {
    let link = |history::Link { at, depth, to, policies, .. }| Link { at, depth, to, policies };
    links.into_iter().map(link).collect()
}

/// A draft's searches for ancestors, and the job that pays for them.
pub struct Searches<'a> {
    pub draft: &'a Draft,
    pub job: &'a Reservation,
}

impl Searches<'_> {
    fn graph(&self) -> Ledgers<'_> {
        let Self { draft, job } = self;
        let (leader, Source { held: source, doubted, .. }) = (&draft.shared.leader, draft.source());
        let pending_links = &draft.pending_links;
        let (own, tips) = (leader.shard.view(), [source.point, draft.target.point]);
        Ledgers {
            leader,
            own,
            others: Mutex::new(std::mem::take(&mut *draft.fetched.lock())),
            kept: &draft.fetched,
            job,
            charged: 0.into(),
            tips,
            pending_links,
            doubted,
        }
    }
}

impl Ancestry for Searches<'_> {
    async fn ancestors(
        &self,
        ignored: &BTreeSet<Exclusion>,
        met: &mut BTreeSet<Exclusion>,
    ) -> Result<Vec<State>> {
        let (source, ancestors) = (&self.draft.source().held, &self.draft.shared.ancestors);
        let (tips, graph, mut states) = ([source, &self.draft.target], self.graph(), Vec::new());
        for point in newest_common_ancestors(&graph, graph.tips, ignored, met).await? {
            let tip = tips.into_iter().find(|tip| tip.point == point);
            let Draft { shared, index, .. } = self.draft;
            let key = (shared.holder_of(*index, point).id, point);
            let known = tip.map(state).or_else(|| ancestors.lock().get(&key).cloned());
            let state = match known {
                Some(state) => state,
                // This takes a lock, so it must not wait for a thread that is busy with trees.
                None => on_own_task(shared.clone().hold(*index, point)).await?,
            };
            ancestors.lock().insert(key, state.clone());
            states.push(state);
        }
        if states.is_empty() {
            let snapshot = Snapshot::of_root(self.draft.target.base_root);
            states.push(State { session: None, position: Position(0), snapshot });
        }
        Ok(states)
    }

    async fn is_behind_exclusions(
        &self,
        side: Side,
        ignored: &BTreeSet<Exclusion>,
    ) -> Result<bool> {
        let graph = self.graph();
        forklog_merge::is_ancestor_behind_exclusions(&graph, graph.tips, side, ignored).await
    }

    async fn is_source_at(&self, ancestor: &State) -> Result<bool> {
        is_only_forked_from(&self.graph(), self.draft.source().held.point, ancestor).await
    }

    fn is_doubted(&self, exclusion: &Exclusion) -> bool {
        self.draft.source().doubted.lock().contains(exclusion)
    }
}

impl Shared {
    /// The work that holds an ancestor for the source with that index.
    fn holder_of(&self, index: usize, point: Point) -> &Work {
        let is_far = point.session.family != self.work.id.family;
        self.sources[index].pinning.as_ref().filter(|_| is_far).unwrap_or(&self.work)
    }

    async fn hold(self: Arc<Self>, index: usize, point: Point) -> Result<State> {
        if point.session.family != self.work.id.family {
            self.leader.shard.settled().await?;
            return Ok(state(&self.leader.hold_point(self.holder_of(index, point), point).await?));
        }
        let mut txn = self.leader.begin_on(point.session).await?;
        let held = pins::hold(&mut txn, self.work.id, point).await?;
        drop(txn.stage_unsent()?);
        Ok(state(&held))
    }
}

async fn on_own_task(work: impl Future<Output = Result<State>> + Send + 'static) -> Result<State> {
    let ended = |cause| Error::unavailable(format!("an ancestor could not be held: {cause}"));
    AbortOnDropHandle::new(tokio::spawn(work)).await.map_err(ended)?
}

pub fn state(held: &Held) -> State {
    let Point { session, position } = held.point;
    State { session: Some(session), position, snapshot: held.snapshot.clone() }
}
