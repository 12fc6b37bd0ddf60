//! Checks that everything the ledger names is in the store and intact.
//!
//! It follows references wherever they lead and shares no reasoning with the collector, so it also
//! finds what the collector should not have deleted.

mod needs;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use forklog_core::{
    ChunkRef, Error, ErrorKind, FamilyId, Reservation, Result, SessionId, Snapshot,
};
use forklog_protocol::api::*;
use forklog_tree::{Chunks, Key, KeyRange, Reached, Tree, batches, read_verified};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::needs::{ListNeeds, Need, Needs};
use crate::handlers::{limits, listings};
use crate::{Node, Routes};

const PROBLEMS_MAX: usize = 100;
const TREES_AT_ONCE: usize = 4;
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
}

pub fn register(routes: &mut Routes) {
    let turns = Arc::new(Turns { everything: Semaphore::new(1), one_family: Semaphore::new(2) });
    routes.on_work(move |node, call| check(node, turns.clone(), call)).on_leader(needs::list);
}

async fn check(node: Arc<Node>, turns: Arc<Turns>, call: Check) -> Result<Checked> {
    let turns = if call.session.is_some() { &turns.one_family } else { &turns.everything };
    let _turn = turns.acquire().await.expect("it is never closed");
    // A cache of its own, so that every node is read from the store. Nodes get half of it.
    let chunks = Chunks::new(node.packs.clone(), 2 * node.work.job_bytes_max() / CACHE_SHARE);
    let checker =
        Checker { node: &node, chunks, intact: Mutex::default(), found: Mutex::default() };
    if let Some(session) = call.session {
        node.call(session.shard(), &Show { session }).await?;
        checker.family(session.family).await?;
        return Ok(checker.finish());
    }
    // Bases go first, so that damage to one is reported under its own name.
    let mut bases = Some(ListBases::default());
    while let Some(call) = bases {
        let page = node.call(BASES_SHARD, &call).await?;
        for base in page.bases {
            checker.family(base.base.0).await?;
        }
        bases = page.next.map(|after| ListBases { after: Some(after), ..call });
    }
    let mut sessions = Some(ListSessions::default());
    while let Some(call) = sessions {
        let page = listings::list(node.clone(), call.clone()).await?;
        for family in BTreeSet::from_iter(page.sessions.iter().map(|info| info.session.family)) {
            checker.family(family).await?;
        }
        let past_family = page.next.map(|last| SessionId { number: u64::MAX, ..last });
        sessions = past_family.map(|after| ListSessions { after: Some(after), ..call });
    }
    Ok(checker.finish())
}

struct Checker<'a> {
    node: &'a Node,
    chunks: Chunks,
    /// Sound chunks, and nodes under which all is sound.
    intact: Mutex<Reached>,
    found: Mutex<Checked>,
}

/// What is wrong, and with which file if that can be told.
type Damage = (Option<FilePath>, Error);

impl Checker<'_> {
    fn finish(self) -> Checked {
        let mut checked = self.found.into_inner();
        checked.problems.truncate(PROBLEMS_MAX);
        checked
    }

    async fn family(&self, family: FamilyId) -> Result<()> {
        let has_enough = || self.found.lock().problems.len() >= PROBLEMS_MAX;
        let mut next = Some(0);
        while let Some(first) = next.filter(|_| !has_enough()) {
            next = self.page(ListNeeds { family, first, last: None }).await?.checked_add(1);
            self.found.lock().families += u64::from(first == 0);
        }
        Ok(())
    }

    /// Returns the last session number that the page covered.
    async fn page(&self, list: ListNeeds) -> Result<u64> {
        // The leader reserves memory to answer, so this must hold none while it asks.
        let Needs { needs, last } = self.node.call(list.family.shard, &list).await?;
        let damaged = self.damaged(needs).await?;
        if damaged.is_empty() {
            return Ok(last);
        }
        // What the ledger has let go meanwhile was the collector's to delete.
        let again = ListNeeds { last: Some(last), ..list };
        let still_needed = self.node.call(list.family.shard, &again).await?.needs;
        for (need, damage) in damaged {
            let Some(at) = still_needed.get(&need) else { continue };
            let problem =
                |(file, error): Damage| Problem { at: at.clone(), file, message: error.message };
            self.found.lock().problems.extend(damage.into_iter().map(problem));
        }
        Ok(last)
    }

    async fn damaged(&self, needs: BTreeMap<Need, String>) -> Result<Vec<(Need, Vec<Damage>)>> {
        let job = &self.node.work.reserve(FIRST_RESERVATION_BYTES).await?;
        let remembered = self.intact.lock().memory_bytes();
        job.charge(remembered + self.node.work.job_bytes_max() / CACHE_SHARE).await?;
        let examine =
            |need: Need| async { self.examine(&need, job).await.map(|damage| (need, damage)) };
        // One goes alone, since the rest share most of their chunks with it.
        let (mut needs, mut examined) = (needs.into_keys(), Vec::new());
        if let Some(first) = needs.next() {
            examined.push(examine(first).await?);
        }
        let rest = stream::iter(needs).map(examine).buffered(TREES_AT_ONCE);
        examined.extend(rest.try_collect::<Vec<_>>().await?);
        examined.retain(|(_, damage)| !damage.is_empty());
        Ok(examined)
    }

    async fn examine(&self, need: &Need, job: &Reservation) -> Result<Vec<Damage>> {
        let examined = match need {
            Need::Tree(root) => self.tree(*root, job).await,
            Need::Data(data) => {
                let bad = self.verify(data.to_vec(), job).await?;
                Ok(bad.into_values().map(|error| (None, error)).collect())
            }
            Need::LostRecord(at) => Err(Error::corrupt(format!("the ledger has lost record {at}"))),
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
            if harmed.len() < PROBLEMS_MAX {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        tree.raw().map().visit(&KeyRange::all(), visit).await?;
        let mut damage = BTreeMap::new();
        for (ino, error) in harmed {
            for link in tree.links(ino).await?.into_iter().take(PROBLEMS_MAX - damage.len()) {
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
        for batch in batches(chunks, batch_bytes, |chunk| chunk.stored_len.into()) {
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
