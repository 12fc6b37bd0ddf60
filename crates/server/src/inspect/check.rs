//! Checks that everything the ledger names is in the store and intact.
//!
//! It follows references wherever they lead and shares no reasoning with the collector, so it also
//! finds what the collector should not have deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{
    ChunkRef, Error, ErrorKind, FamilyId, Reservation, Result, SessionId, Snapshot,
};
use forklog_gc::Claims;
use forklog_ledger::history::{self, Recipe, Record};
use forklog_ledger::scan::{Kind, Scan};
use forklog_log::View;
use forklog_protocol::api::*;
use forklog_protocol::call;
use forklog_tree::{Chunks, Key, KeyRange, Reached, Tree, batches, read_verified};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::handlers::listings;
use crate::{Led, Node, Routes};

const PROBLEMS_MAX: usize = 100;
/// Bounds memory. Past it, shared chunks may be read again.
const REMEMBERED_CHUNKS_MAX: usize = 2 << 20;
const BATCH_BYTES: u64 = 64 << 20;
/// Listing a family's needs starts with this much memory, and takes about this much for each row.
const NEEDS_BYTES: u64 = 8 << 20;
const ROW_BYTES: u64 = 128;
const EDITS_AT_ONCE: usize = 64;
const TREES_AT_ONCE: usize = 8;
const CACHE_BYTES: u64 = 128 << 20;

#[derive(Serialize, Deserialize)]
struct ListNeeds {
    family: FamilyId,
}
call!(ListNeeds => BTreeMap<Need, String>, "server/needs", Binary, Admin, |c| [c.family]);

/// Something that a family's rows need. Each comes with a base or position that needs it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Need {
    Tree(ChunkRef),
    /// The data that one record's edits name.
    Data(Vec<ChunkRef>),
    /// A record that is in a tail, but not in the ledger.
    LostRecord(Point),
}

pub fn register(routes: &mut Routes) {
    routes.on_any(check).on_leader(list_needs);
}

async fn list_needs(
    led: Arc<Led>,
    ListNeeds { family }: ListNeeds,
) -> Result<BTreeMap<Need, String>> {
    let job = led.node.work.reserve(NEEDS_BYTES).await?;
    led.confirmed(needs_of(&led.shard.view(), family, &job).await).await
}

async fn needs_of(view: &View, id: FamilyId, job: &Reservation) -> Result<BTreeMap<Need, String>> {
    let claims = Claims::read(view, id, job).await?;
    let (mut needs, mut in_tails, mut stored) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    needs.extend(claims.base.iter().map(|base| (Need::Tree(base.root), base.id.to_string())));
    let mut add_recipe = |needs: &mut BTreeMap<_, _>, recipe: &Recipe, at: Option<Point>| {
        let name = || at.map_or(id.to_string(), |at| at.to_string());
        needs.entry(Need::Tree(recipe.root)).or_insert_with(name);
        recipe.points(id).for_each(|point| _ = in_tails.entry(point).or_insert_with(name));
    };
    let (mut scan, mut unread) = (Scan::sessions(view, id, 0..=u64::MAX), Vec::new());
    loop {
        let entry = scan.next().await?;
        if entry.is_none() || unread.len() == EDITS_AT_ONCE {
            let reads = unread.iter().map(|(_, entry)| scan.read(entry));
            for (edits, (at, _)) in try_join_all(reads).await?.iter().zip(unread.drain(..)) {
                let data = history::chunks_named(edits)?;
                job.charge(ROW_BYTES + size_of_val(&data[..]) as u64).await?;
                needs.insert(Need::Data(data), Point::to_string(&at));
                stored.insert(at);
            }
        }
        let Some(entry) = entry else { break };
        match entry.kind {
            Kind::Record(at) => {
                job.charge(ROW_BYTES).await?;
                add_recipe(&mut needs, &scan.read::<Record>(&entry).await?.recipe, Some(at));
            }
            Kind::Edits(at) => unread.push((at, entry)),
            _ => {}
        }
    }
    claims.holds().for_each(|hold| add_recipe(&mut needs, &hold.recipe, None));
    in_tails.retain(|point, _| !stored.contains(point));
    needs.extend(in_tails.into_iter().map(|(point, at)| (Need::LostRecord(point), at)));
    Ok(needs)
}

async fn check(node: Arc<Node>, call: Check) -> Result<Checked> {
    // A cache of its own, so that every node is read from the store.
    let chunks = Chunks::new(node.packs.clone(), CACHE_BYTES);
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
        if self.found.lock().problems.len() >= PROBLEMS_MAX {
            return Ok(());
        }
        let list = ListNeeds { family };
        let mut needs = self.node.call(family.shard, &list).await?.into_keys();
        let examine = |need: Need| async { self.examine(&need).await.map(|damage| (need, damage)) };
        // One goes alone, since the rest share most of their chunks with it.
        let mut examined = Vec::new();
        if let Some(first) = needs.next() {
            examined.push(examine(first).await?);
        }
        let rest = stream::iter(needs).map(examine).buffered(TREES_AT_ONCE);
        examined.extend(rest.try_collect::<Vec<_>>().await?);
        examined.retain(|(_, damage)| !damage.is_empty());
        self.found.lock().families += 1;
        if examined.is_empty() {
            return Ok(());
        }
        // What the ledger has let go meanwhile was the collector's to delete.
        let still_needed = self.node.call(family.shard, &list).await?;
        for (need, damage) in examined {
            let Some(at) = still_needed.get(&need) else { continue };
            let problem =
                |(file, error): Damage| Problem { at: at.clone(), file, message: error.message };
            self.found.lock().problems.extend(damage.into_iter().map(problem));
        }
        Ok(())
    }

    async fn examine(&self, need: &Need) -> Result<Vec<Damage>> {
        let examined = match need {
            Need::Tree(root) => self.tree(*root).await,
            Need::Data(data) => {
                let bad = self.verify(data.iter().copied().collect()).await?;
                Ok(bad.into_values().map(|error| (None, error)).collect())
            }
            Need::LostRecord(at) => Err(Error::corrupt(format!("the ledger has lost record {at}"))),
        };
        match examined {
            Err(error) if error.kind == ErrorKind::Corrupt => Ok(vec![(None, error)]),
            examined => examined,
        }
    }

    async fn tree(&self, root: ChunkRef) -> Result<Vec<Damage>> {
        let tree = Tree::open(self.chunks.clone(), &Snapshot::of_root(root));
        let mut reached = Reached::default();
        tree.reach(&mut reached, |node| !self.intact.lock().nodes.contains(node)).await?;
        let mut bad = self.verify(reached.chunks().copied().collect()).await?;
        if bad.is_empty() {
            self.intact.lock().nodes.extend(reached.nodes);
            return Ok(Vec::new());
        }
        let mut damage = BTreeMap::new();
        for (key, value) in tree.raw().scan(&KeyRange::all(), usize::MAX).await? {
            let Some(chunk) = Key::chunk_named(&key, Some(&value))? else { continue };
            let Some(error) = bad.get(&chunk) else { continue };
            for link in tree.links(Key::decode(&key)?.ino()).await? {
                damage.insert(Some(FilePath::new(&tree.path_of(&link).await?)), error.clone());
            }
        }
        if damage.is_empty() {
            damage.extend(bad.pop_first().map(|(_, error)| (None, error)));
        }
        Ok(damage.into_iter().collect())
    }

    /// The damaged ones among `chunks`.
    async fn verify(&self, mut chunks: BTreeSet<ChunkRef>) -> Result<BTreeMap<ChunkRef, Error>> {
        chunks.retain(|chunk| !self.intact.lock().data.contains(chunk));
        let mut bad = BTreeMap::new();
        for batch in batches(chunks, BATCH_BYTES, |chunk| chunk.stored_len.into()) {
            let outcomes = read_verified(&*self.node.packs, &batch).await;
            let (mut intact, mut found) = (self.intact.lock(), self.found.lock());
            if intact.data.len() > REMEMBERED_CHUNKS_MAX {
                *intact = Reached::default();
            }
            for (chunk, outcome) in batch.into_iter().zip(outcomes) {
                match outcome {
                    Ok(_) if intact.data.insert(chunk) => {
                        found.chunks += 1;
                        found.bytes += u64::from(chunk.stored_len);
                    }
                    Ok(_) => {}
                    Err(error) if error.kind == ErrorKind::Corrupt => _ = bad.insert(chunk, error),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(bad)
    }
}
