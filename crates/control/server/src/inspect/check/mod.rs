//! Checks that the log, and everything that it names, is in the store and intact.
//!
//! It follows references wherever they lead and shares no reasoning with the collector, so it also
//! finds what the collector should not have deleted.

mod needs;
mod numbers;
mod problems;
mod shards;
mod sharers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};

use forklog_core::{
    BaseId, ChunkRef, Error, ErrorKind, FamilyId, Namespace, Reservation, Result, SessionId,
    Snapshot,
};
use forklog_protocol::api::*;
use forklog_protocol::namespace;
use forklog_tree::{Chunks, Key, KeyRange, Reached, Tree, batches, read_verified};
use futures::future::{try_join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::needs::{ListNeeds, Need, Needs};
use self::problems::{DETAILS_MAX, Problems};
use self::shards::{AuditLog, HasPin};
use self::sharers::{ListSharers, Sharer};
use crate::handlers::limits;
use crate::handlers::sessions::listings;
use crate::{Node, Routes};

/// One more than is listed, so that the list knows that it is cut.
const FILES_MAX: usize = DETAILS_MAX + 1;
/// Most of a check is small trees, each of which takes a few round trips to the store in turn.
const TREES_AT_ONCE: usize = 128;
const FAMILIES_AT_ONCE: usize = 16;
/// Pages are examined together until they have this many needs.
const GROUP_NEEDS: usize = 8 * TREES_AT_ONCE;
/// How often a page is examined, if each time what was found damaged has been replaced meanwhile.
const ROUNDS_MAX: usize = 8;
const BATCHES_AT_ONCE: u32 = 4;
const PERMITS_PER_BATCH: u32 = 1024;
// The parts of a job's limit that one batch of reads, the cache of nodes, and the memory of sound
// chunks may take. With that memory full, shared chunks may be read again.
const BATCH_SHARE: u64 = 24;
const CACHE_SHARE: u64 = 24;
const REMEMBERED_SHARE: u64 = 8;
const FIRST_RESERVATION_BYTES: u64 = 8 << 20;

/// A check gives its reservation back between pages, so that a long one lets others in. These bound
/// what checks hold meanwhile. They are apart so that no family waits for a check of everything.
struct Turns {
    everything: Semaphore,
    one_family: Semaphore,
    /// What the check of everything has found so far.
    running: Mutex<Option<(Namespace, Weak<Mutex<Checked>>)>>,
}

pub fn register(routes: &mut Routes) {
    let turns = Arc::new(Turns {
        everything: Semaphore::new(1),
        one_family: Semaphore::new(2),
        running: Mutex::default(),
    });
    let watched = turns.clone();
    routes.on_any(move |_, CheckProgress| watched.clone().progress());
    routes.on_work(move |node, call| check(node, turns.clone(), call)).on_leader(needs::list);
    routes.on_leader_of(|_, call: &AuditLog| Ok(call.shard), shards::audit_log);
    routes.on_leader(shards::has_pin).on_leader(sharers::list);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), shards::find_unlisted);
}

impl Turns {
    async fn progress(self: Arc<Self>) -> Result<Option<(u64, u64)>> {
        let (namespace, running) = (namespace()?, self.running.lock());
        let own = running.as_ref().filter(|(whose, _)| *whose == namespace);
        Ok(own.and_then(|(_, found)| found.upgrade()).map(|found| {
            let found = found.lock();
            (found.families, found.bytes)
        }))
    }
}

async fn check(node: Arc<Node>, turns: Arc<Turns>, call: Check) -> Result<Checked> {
    let turn = if call.session.is_some() { &turns.one_family } else { &turns.everything };
    let _turn = turn.acquire().await.expect("it is never closed");
    let (checker, mut own) = (Checker::new(&node), None);
    let (mut problems, ()) = match call.session {
        Some(session) => {
            own = Some(node.call(session.shard(), &Show { session }).await?);
            let logs = shards::problems(&node, vec![session.shard()], false);
            try_join(logs, checker.families(vec![session.family])).await?
        }
        None => {
            *turns.running.lock() = Some((namespace()?, Arc::downgrade(&checker.found)));
            let logs = async { shards::problems(&node, node.all_shards().await?, true).await };
            try_join(logs, every_family(&node, &checker)).await?
        }
    };
    checker.follow_pins().await?;
    let checked = std::mem::take(&mut *checker.found.lock());
    let mut harmed = checker.problems.into_inner();
    numbers::problems(&node, own).await?.into_iter().for_each(|it| harmed.add(it));
    problems.extend(harmed.into_list());
    Ok(Checked { problems, ..checked })
}

/// Whether all that a base needs reads from the store as it should.
pub async fn is_sound(node: &Node, base: BaseId) -> Result<bool> {
    let checker = Checker::new(node);
    checker.families(vec![base.0]).await?;
    Ok(checker.problems.lock().is_empty())
}

async fn every_family(node: &Arc<Node>, checker: &Checker<'_>) -> Result<()> {
    // Bases go first, so that damage to one is reported under its own name.
    checker.unless_damaged(format!("shard {BASES_SHARD}"), every_base(node, checker).await)?;
    let mut families = Vec::new();
    for shard in node.all_shards().await? {
        let mut rest = Some(None);
        while let Some(after) = rest
            && let Some(page) = checker.unless_damaged(
                format!("shard {shard}"),
                listings::list_in(node, shard, after).await,
            )?
        {
            families.extend(BTreeSet::from_iter(page.sessions.iter().map(|it| it.session.family)));
            if families.len() >= TREES_AT_ONCE {
                checker.families(std::mem::take(&mut families)).await?;
            }
            rest = page.next.map(|last| Some(SessionId { number: u64::MAX, ..last }));
        }
    }
    checker.families(families).await
}

async fn every_base(node: &Node, checker: &Checker<'_>) -> Result<()> {
    let mut bases = Some(ListBases::default());
    while let Some(call) = bases {
        let page = node.call(BASES_SHARD, &call).await?;
        checker.families(page.bases.iter().map(|base| base.base.0).collect()).await?;
        bases = page.next.map(|after| ListBases { after: Some(after), ..call });
    }
    let mut steps = Some(ListBuildCache::default());
    while let Some(call) = steps {
        let page = node.call(BASES_SHARD, &call).await?;
        let families = Vec::from_iter(page.steps.iter().map(|step| step.base.0));
        checker.visits.lock().steps = families.iter().copied().collect();
        checker.families(families).await?;
        steps = page.next.map(|after| ListBuildCache { after: Some(after), ..call });
    }
    Ok(())
}

struct Checker<'a> {
    node: &'a Node,
    chunks: Chunks,
    /// Sound chunks, and nodes under which all is sound.
    intact: Mutex<Reached>,
    found: Arc<Mutex<Checked>>,
    problems: Mutex<Problems>,
    /// Bounds the bytes that all the trees read at once.
    reading: Semaphore,
    visits: Mutex<Visits>,
}

#[derive(Default)]
struct Visits {
    begun: BTreeSet<FamilyId>,
    /// The last page of cached steps.
    steps: BTreeSet<FamilyId>,
    /// The proxies and merge sources of those. No listing has a family that is without sessions.
    sources: BTreeSet<FamilyId>,
    /// The check has moved on to those, which its caller may have no right to read.
    is_following: bool,
}

/// Some of a family's needs, and the call that lists exactly those again.
struct Page {
    list: ListNeeds,
    needs: BTreeMap<Need, String>,
}

/// What is wrong, and with which file if that can be told.
type Damage = (Option<FilePath>, Error);

impl<'a> Checker<'a> {
    fn new(node: &'a Node) -> Self {
        // A cache of its own, so that every node is read from the store. Nodes get half of it.
        let chunks = Chunks::new(node.packs.clone(), 2 * node.work.job_bytes_max() / CACHE_SHARE);
        let reading = Semaphore::new((BATCHES_AT_ONCE * PERMITS_PER_BATCH) as usize);
        let (intact, found, problems, visits) = Default::default();
        Self { node, chunks, reading, intact, found, problems, visits }
    }

    /// Damage to the ledger's own rows is a problem like any other, and the check goes on without them.
    fn unless_damaged<T>(&self, at: String, listing: Result<T>) -> Result<Option<T>> {
        match listing {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                let message = format!("it was not checked to its end: {}", error.message);
                self.problems.lock().add(Problem { at, file: None, message });
                Ok(None)
            }
            listing => listing.map(Some),
        }
    }

    async fn follow_pins(&self) -> Result<()> {
        loop {
            let unvisited = {
                let Visits { begun, sources, is_following, .. } = &mut *self.visits.lock();
                *is_following = true;
                Vec::from_iter(std::mem::take(sources).difference(begun).copied())
            };
            if unvisited.is_empty() {
                return Ok(());
            }
            self.families(unvisited).await?;
        }
    }

    async fn families(&self, families: Vec<FamilyId>) -> Result<()> {
        self.visits.lock().begun.extend(&families);
        let first_page = |family| ListNeeds { family, first: 0, last: None };
        let mut unlisted = VecDeque::from_iter(families.into_iter().map(first_page));
        while !unlisted.is_empty() && !self.problems.lock().has_overflowed() {
            let (mut group, mut count) = (Vec::new(), 0);
            while !unlisted.is_empty() && count < GROUP_NEEDS {
                let some = unlisted.drain(..FAMILIES_AT_ONCE.min(unlisted.len()));
                for page in try_join_all(some.map(|list| self.list(list))).await? {
                    let next = page.list.last.and_then(|last| last.checked_add(1));
                    unlisted.extend(next.map(|first| ListNeeds { first, last: None, ..page.list }));
                    count += page.needs.len();
                    group.push(page);
                }
            }
            let begun = group.iter().filter(|page| page.list.first == 0).count();
            self.pages(group).await?;
            if !self.visits.lock().is_following {
                self.found.lock().families += begun as u64;
            }
        }
        Ok(())
    }

    async fn pages(&self, mut group: Vec<Page>) -> Result<()> {
        for _ in 0..ROUNDS_MAX {
            // Trees that fit in a job's memory one by one may not fit together.
            let damaged = match self.damaged(&group, TREES_AT_ONCE).await {
                Err(error) if error.kind == ErrorKind::Invalid => self.damaged(&group, 1).await,
                damaged => damaged,
            };
            group = self.report(&group, damaged?).await?;
            if group.is_empty() {
                return Ok(());
            }
        }
        let family = group[0].list.family;
        Err(Error::unavailable(format!("{family} changes faster than its damage is read")))
    }

    /// The leader reserves memory to answer, so the check must hold none while it asks.
    async fn list(&self, list: ListNeeds) -> Result<Page> {
        let answer = self.node.call(list.family.shard, &list).await;
        let none = Needs { needs: BTreeMap::new(), last: u64::MAX };
        let Needs { needs, last } =
            self.unless_damaged(list.family.to_string(), answer)?.unwrap_or(none);
        Ok(Page { list: ListNeeds { last: Some(last), ..list }, needs })
    }

    /// Gives back, as they are now, the pages that have let go of all that was found damaged. That
    /// was the collector's to delete, but whatever took its place may name the same chunks.
    async fn report(
        &self,
        group: &[Page],
        damaged: BTreeMap<&Need, Vec<Damage>>,
    ) -> Result<Vec<Page>> {
        let mut changed = Vec::new();
        let is_harmed = |page: &&Page| page.needs.keys().any(|need| damaged.contains_key(need));
        for page in group.iter().filter(is_harmed) {
            let now = self.list(page.list).await?;
            if !is_harmed(&&now) {
                changed.push(now);
                continue;
            }
            self.name_the_harmed(now, &damaged).await?;
        }
        Ok(changed)
    }

    async fn name_the_harmed(
        &self,
        mut page: Page,
        damaged: &BTreeMap<&Need, Vec<Damage>>,
    ) -> Result<()> {
        let family = page.list.family;
        let (is_own, is_step) = {
            let visits = self.visits.lock();
            (!visits.is_following, visits.steps.contains(&family))
        };
        let remedy = if is_step { "; `build-cache --free` drops this cached step" } else { "" };
        let problem = |at: &str, (file, error): &Damage| Problem {
            at: at.to_owned(),
            file: file.clone().filter(|_| is_own),
            message: format!("{}{remedy}", error.message),
        };
        page.needs.retain(|need, _| damaged.contains_key(need));
        for (need, at) in &page.needs {
            damaged[need].iter().for_each(|it| self.problems.lock().add(problem(at, it)));
        }
        if is_own && !self.problems.lock().has_overflowed() {
            let call = ListSharers { family, damaged: page.needs.into_keys().collect() };
            let runs = self.node.call(family.shard, &call).await?;
            let cause = |run: &Sharer| &damaged[&call.damaged[run.need]][0];
            self.problems.lock().add_runs(&runs, |run| problem(&run.first.to_string(), cause(run)));
        }
        Ok(())
    }

    async fn damaged<'p>(
        &self,
        group: &'p [Page],
        at_once: usize,
    ) -> Result<BTreeMap<&'p Need, Vec<Damage>>> {
        let job = &self.node.work.reserve(FIRST_RESERVATION_BYTES).await?;
        let remembered = self.intact.lock().memory_bytes();
        job.charge(remembered + self.node.work.job_bytes_max() / CACHE_SHARE).await?;
        // The first of each page goes ahead, since the rest share most of their chunks with it.
        let firsts = BTreeSet::from_iter(group.iter().filter_map(|page| page.needs.keys().next()));
        let all = BTreeSet::from_iter(group.iter().flat_map(|page| page.needs.keys()));
        let mut damaged = BTreeMap::new();
        for (needs, at_once) in
            [(&firsts, at_once.min(FAMILIES_AT_ONCE)), (&(&all - &firsts), at_once)]
        {
            let (mut waiting, mut running) = (needs.iter(), FuturesUnordered::new());
            loop {
                for &need in waiting.by_ref().take(at_once - running.len()) {
                    running.push(self.examine(need, job).map_ok(move |damage| (need, damage)));
                }
                let Some((need, damage)) = running.try_next().await? else { break };
                if !damage.is_empty() {
                    damaged.insert(need, damage);
                }
            }
        }
        Ok(damaged)
    }

    async fn examine(&self, need: &Need, job: &Reservation) -> Result<Vec<Damage>> {
        let examined = match need {
            Need::Tree(root) => self.tree(*root, job).await,
            Need::Data(data) => {
                let bad = self.verify(data.to_vec(), job).await?;
                let packs =
                    BTreeMap::from_iter(bad.into_iter().map(|(it, error)| (it.pack, error)));
                Ok(packs.into_values().map(|error| (None, error)).collect())
            }
            Need::LostRecord(at) => Err(Error::corrupt(format!("the ledger has lost record {at}"))),
            &Need::Pin { owner, user, is_followed } => {
                self.visits.lock().sources.extend(is_followed.then_some(owner));
                match self.node.call(owner.shard, &HasPin { owner, user }).await {
                    Ok(false) => Err(Error::corrupt(format!(
                        "it uses data of {owner}, which shard {} does not keep for it",
                        owner.shard
                    ))),
                    answer => answer.map(|_| Vec::new()),
                }
            }
        };
        match examined {
            Err(error) if error.kind == ErrorKind::Corrupt => Ok(vec![(None, error)]),
            examined => examined,
        }
    }

    async fn tree(&self, root: ChunkRef, job: &Reservation) -> Result<Vec<Damage>> {
        let tree = Tree::open(self.chunks.clone(), &Snapshot::of_root(root));
        let reached = tree.reach_within(job, |it| !self.intact.lock().nodes.contains(it)).await?;
        let mut bad = self.verify(reached.chunks().copied().collect(), job).await?;
        job.refund(reached.memory_bytes());
        if bad.is_empty() {
            self.record(job, |intact| intact.nodes.extend(reached.nodes)).await?;
            return Ok(Vec::new());
        }
        let mut harmed = BTreeMap::new();
        let visit = |key, value| {
            let chunk = Key::chunk_named(&key, Some(&value)).ok().flatten();
            if let (Ok(key), Some(error)) = (Key::decode(&key), chunk.and_then(|it| bad.get(&it))) {
                harmed.insert(key.ino(), error.clone());
            }
            if harmed.len() < FILES_MAX {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        tree.raw().map().visit(&KeyRange::all(), visit).await?;
        let mut damage = BTreeMap::new();
        for (ino, error) in harmed {
            for link in tree.links(ino).await?.into_iter().take(FILES_MAX - damage.len()) {
                damage.insert(Some(FilePath::new(&tree.path_of(&link).await?)), error.clone());
            }
        }
        if damage.is_empty() {
            damage.extend(bad.pop_first().map(|(_, error)| (None, error)));
        }
        Ok(damage.into_iter().collect())
    }

    /// The damaged ones among `chunks`.
    async fn verify(
        &self,
        mut chunks: Vec<ChunkRef>,
        job: &Reservation,
    ) -> Result<BTreeMap<ChunkRef, Error>> {
        chunks.retain(|chunk| !self.intact.lock().data.contains(chunk));
        chunks.sort_unstable();
        chunks.dedup();
        let (mut bad, batch_bytes) =
            (BTreeMap::new(), self.node.work.job_bytes_max() / BATCH_SHARE);
        for mut batch in batches(chunks, batch_bytes, |chunk| chunk.stored_len.into()) {
            let share = limits::stored_bytes(&batch) * u64::from(PERMITS_PER_BATCH) / batch_bytes;
            let permits = share.min(PERMITS_PER_BATCH.into()) as u32;
            let _reading = self.reading.acquire_many(permits).await.expect("it is never closed");
            // Another tree may have read some of them while this one waited.
            batch.retain(|chunk| !self.intact.lock().data.contains(chunk));
            let (bytes, mut sound) = (limits::stored_bytes(&batch), Vec::new());
            job.charge(bytes).await?;
            let outcomes = read_verified(&*self.node.packs, &batch).await;
            for (chunk, outcome) in batch.into_iter().zip(outcomes) {
                match outcome {
                    Ok(_) => sound.push(chunk),
                    Err(error) if error.kind == ErrorKind::Corrupt => _ = bad.insert(chunk, error),
                    Err(error) => return Err(error),
                }
            }
            job.refund(bytes);
            self.record(job, |intact| sound.retain(|chunk| intact.data.insert(*chunk))).await?;
            let mut found = self.found.lock();
            found.chunks += sound.len() as u64;
            found.bytes += limits::stored_bytes(&sound);
        }
        Ok(bad)
    }

    /// Adds to the sound chunks, after forgetting them all if they take too much memory.
    async fn record(&self, job: &Reservation, add: impl FnOnce(&mut Reached)) -> Result<()> {
        let bytes = {
            let mut intact = self.intact.lock();
            job.refund(intact.memory_bytes());
            if intact.memory_bytes() > self.node.work.job_bytes_max() / REMEMBERED_SHARE {
                *intact = Reached::default();
            }
            add(&mut intact);
            intact.memory_bytes()
        };
        job.charge(bytes).await
    }
}
