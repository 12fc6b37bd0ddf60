//! The cache as its host sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::flow::{Budget, Demand, Pace, Priority};
use forklog_core::{
    ChunkRef, Error, FamilyId, Freshness, Outages, PackId, Packs, Result, Store, StorePacks,
    UploadId,
};
use forklog_protocol::node::Files;
use forklog_protocol::{Address, Net, Router};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::ahead::Guesser;
use crate::arrivals::Arrivals;
use crate::block::{BLOCK_BYTES, BlockId};
use crate::fetch::{Fetch, FetchKey, Route};
use crate::peers::Peers;
use crate::share::{self, FanOutTrees};
use crate::tiers::{Block, Tiers};
use crate::working_set::WorkingSets;
use crate::{Config, ReadAhead};

/// Fills 10 Gbit/s, although a block that its owner lacks takes S3's latency and three calls. More
/// would only queue, here or at the blocks' owners.
const LANE_WIDTH: usize = 96;
const LANE_QUEUE_MAX: usize = 4096;
/// If no link has had room for a guess in this time, the reader has moved on or asked for it.
const GUESS_LIFETIME: Duration = Duration::from_secs(10);
/// Finding that a peer is frozen takes two hedges.
const FREE_HEDGES_PER_SECOND: u32 = 2;

/// A cheap handle. One cache serves every mount of a host.
#[derive(Clone)]
pub struct HostCache(Arc<Shared>);

pub(crate) struct Shared {
    pub own: Address,
    pub net: Net,
    pub store: StorePacks,
    pub tiers: Tiers,
    /// Readers may poll from threads that have no runtime.
    pub runtime: Handle,
    pub fetches: Mutex<BTreeMap<FetchKey, Fetch>>,
    pub peers: Mutex<Peers>,
    /// How long a block takes to come from any peer.
    pub peer_pace: Pace,
    /// Pays for passing over a slow peer.
    pub hedges: Budget,
    /// The earliest time at which a read may try the store, although its owners wait for it.
    pub next_store_trial: Mutex<Instant>,
    pub fan_out_trees: Mutex<FanOutTrees>,
    pub counters: Counters,
    pub read_ahead: ReadAhead,
    pub working_sets: Mutex<WorkingSets>,
    pub arrivals: Mutex<Arrivals>,
    guesser: Mutex<Guesser>,
    /// Blocks that callers have announced never queue behind guesses. Reads take no lane.
    announced: Arc<Lane>,
    guessed: Arc<Lane>,
}

struct Lane {
    priority: Priority,
    queued: Mutex<BTreeSet<BlockId>>,
    turns: Semaphore,
}

#[derive(Default)]
pub(crate) struct Counters {
    hits: AtomicU64,
    pub misses: AtomicU64,
    pub repairs: AtomicU64,
    pub bytes_from_store: AtomicU64,
    pub bytes_from_peers: AtomicU64,
    pub bytes_to_peers: AtomicU64,
    pub peers_passed_over: AtomicU64,
    guesses_dropped: AtomicU64,
}

pub(crate) fn count(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Ordering::Relaxed);
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct CacheStats {
    pub hits: u64,
    /// Reads that had to wait for a peer or the store.
    pub misses: u64,
    /// Blocks fetched again because a copy was wrong.
    pub repairs: u64,
    pub bytes_from_store: u64,
    pub bytes_from_peers: u64,
    pub bytes_to_peers: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Blocks that this host is getting, for itself or for a peer.
    pub fetches: u64,
    pub guesses_queued: u64,
    /// Blocks that were to be fetched ahead, and for which there was no room in time.
    pub guesses_dropped: u64,
    /// How often the next source was asked because a peer was slow.
    pub peers_passed_over: u64,
}

impl HostCache {
    /// Call it inside the runtime that is to do its fetching.
    pub fn new(store: Arc<dyn Store>, net: Net, own: Address, config: Config) -> Self {
        let runtime = Handle::current();
        let tiers = Tiers::new(config.memory_bytes, config.disk, runtime.clone());
        let lane = |priority| {
            Arc::new(Lane { priority, queued: Mutex::default(), turns: Semaphore::new(LANE_WIDTH) })
        };
        Self(Arc::new(Shared {
            store: StorePacks::new(store),
            fetches: Mutex::default(),
            peers: Peers::new(own.clone()).into(),
            peer_pace: Pace::new(Duration::from_millis(30), 80e6),
            hedges: Budget::new(FREE_HEDGES_PER_SECOND),
            next_store_trial: Instant::now().into(),
            fan_out_trees: Mutex::default(),
            counters: Counters::default(),
            read_ahead: config.read_ahead,
            working_sets: Mutex::default(),
            arrivals: Mutex::default(),
            guesser: Guesser::new(config.read_ahead, tiers.capacity()).into(),
            announced: lane(Priority::Announced),
            guessed: lane(Priority::Guess),
            own,
            net,
            tiers,
            runtime,
        }))
    }

    /// Lets other hosts use this cache.
    pub fn serve(&self, router: &mut Router) {
        share::serve(&self.0, router);
    }

    /// The hosts that are now live.
    pub fn set_peers(&self, hosts: Vec<Address>) {
        self.0.peers.lock().set_hosts(hosts);
    }

    /// Says which host to ask first for a family's packs.
    pub fn set_writer(&self, family: FamilyId, host: Address) {
        self.0.peers.lock().set_writer(family, host);
    }

    /// Says that one more session with these files is arriving on this host.
    pub fn expect(&self, files: &Files) {
        let (cache, root, base) = (&self.0, files.snapshot.root.pack, files.base.pack);
        cache.tiers.yield_disk_room();
        let has = |block| cache.tiers.has(block);
        if root.upload != base.upload {
            if let Some(writer) = &files.written_on {
                self.set_writer(root.upload.family, writer.clone());
            }
            let guesses = cache.guesser.lock().changes_wanted(root, has);
            // Few, and near the root, so they go with what the tree itself asks for.
            cache.enqueue(&cache.announced, guesses);
        }
        cache.expect_base(base, files.written_on.as_ref());
    }

    pub fn outages(&self) -> Outages {
        self.0.store.outages().clone()
    }

    pub fn stats(&self) -> CacheStats {
        let (counters, (memory_bytes, disk_bytes)) = (&self.0.counters, self.0.tiers.usage());
        let read = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
        let queued = [&self.0.announced, &self.0.guessed].map(|lane| lane.queued.lock().len());
        let fetches = self.0.fetches.lock().len() as u64;
        CacheStats {
            hits: read(&counters.hits),
            misses: read(&counters.misses),
            repairs: read(&counters.repairs),
            bytes_from_store: read(&counters.bytes_from_store),
            bytes_from_peers: read(&counters.bytes_from_peers),
            bytes_to_peers: read(&counters.bytes_to_peers),
            memory_bytes,
            disk_bytes,
            fetches,
            guesses_queued: queued.into_iter().sum::<usize>() as u64,
            guesses_dropped: read(&counters.guesses_dropped),
            peers_passed_over: read(&counters.peers_passed_over),
        }
    }
}

impl Shared {
    /// Fetches those of `blocks` that the host lacks, before any guess.
    pub fn announce(self: &Arc<Self>, blocks: impl Iterator<Item = BlockId>) {
        self.enqueue(&self.announced, blocks.filter(|block| !self.tiers.has(*block)));
    }

    pub fn guess_at_base(self: &Arc<Self>, root: PackId) {
        let guesses = self.guesser.lock().base_wanted(root, |block| self.tiers.has(block));
        self.enqueue(&self.guessed, guesses);
    }

    async fn read_chunk(
        self: &Arc<Self>,
        chunk: &ChunkRef,
        freshness: Freshness,
        tenant: UploadId,
    ) -> Result<Bytes> {
        let demand = Demand { priority: Priority::Waited, tenant };
        let reads =
            BlockId::covering(chunk).map(|(block, part)| self.read(block, part, freshness, demand));
        let bytes = match try_join_all(reads).await?.as_slice() {
            [whole] => whole.clone(),
            parts => parts.concat().into(),
        };
        if bytes.len() != chunk.stored_len as usize {
            return Err(Error::corrupt(format!("a chunk lies past the end of {}", chunk.pack)));
        }
        Ok(bytes)
    }

    async fn read(
        self: &Arc<Self>,
        block: BlockId,
        part: Range<usize>,
        freshness: Freshness,
        demand: Demand,
    ) -> Result<Bytes> {
        if freshness == Freshness::Cached
            && let Some(bytes) = self.read_any_copy(block, part.clone(), demand).await?
            && bytes.len() == part.len()
        {
            return Ok(bytes);
        }
        // Only the store, asked afresh, may say that a pack is missing or short.
        let problem = match self.fetch(block, Route::Repair, demand).await? {
            Some(fetched) if part.end <= fetched.bytes.len() => return Ok(fetched.part(part)),
            Some(_) => "is cut short",
            None => "is not in the store",
        };
        Err(Error::corrupt(format!("pack {} {problem}", block.pack)))
    }

    async fn read_any_copy(
        self: &Arc<Self>,
        block: BlockId,
        part: Range<usize>,
        demand: Demand,
    ) -> Result<Option<Bytes>> {
        self.working_sets.lock().note_read(block);
        if let Some(bytes) = self.tiers.read(block, part.clone()).await {
            count(&self.counters.hits, 1);
            self.guesser.lock().hit(block);
            return Ok(Some(bytes));
        }
        count(&self.counters.misses, 1);
        let fetch = self.fetch(block, Route::Quickest, demand);
        // A block that was announced is only late, and says nothing of its neighbours.
        if !self.announced.queued.lock().contains(&block) {
            let guesses = self.guesser.lock().missed(block, |other| self.tiers.has(other));
            self.enqueue(&self.guessed, guesses);
        }
        Ok(fetch.await?.map(|fetched| fetched.part(part)))
    }

    fn enqueue(self: &Arc<Self>, lane: &Arc<Lane>, blocks: impl IntoIterator<Item = BlockId>) {
        for block in blocks {
            if lane.queued.lock().len() >= LANE_QUEUE_MAX {
                self.drop_guess(block);
                continue;
            }
            if !lane.queued.lock().insert(block) {
                continue;
            }
            let (cache, lane) = (self.clone(), lane.clone());
            let demand = Demand { priority: lane.priority, tenant: block.pack.upload };
            self.runtime.spawn(async move {
                let is_held = timeout(GUESS_LIFETIME, async {
                    let _turn = lane.turns.acquire().await;
                    cache.tiers.ready().await;
                    // Whoever does need the block will try again, and hear any error.
                    cache.tiers.has(block)
                        || cache.fetch(block, Route::Quickest, demand).await.is_ok()
                });
                if is_held.await != Ok(true) {
                    cache.drop_guess(block);
                }
                lane.queued.lock().remove(&block);
            });
        }
    }

    fn drop_guess(&self, block: BlockId) {
        count(&self.counters.guesses_dropped, 1);
        self.guesser.lock().dropped(block);
    }
}

#[async_trait]
impl Packs for HostCache {
    async fn read(&self, chunk: &ChunkRef, freshness: Freshness) -> Result<Bytes> {
        self.0.read_chunk(chunk, freshness, chunk.pack.upload).await
    }

    async fn read_for(&self, tenant: UploadId, chunk: &ChunkRef) -> Result<Bytes> {
        self.0.read_chunk(chunk, Freshness::Cached, tenant).await
    }

    async fn read_back(&self, chunk: &ChunkRef) -> Result<Bytes> {
        let bytes = self.0.store.read_back(chunk).await?;
        count(&self.0.counters.bytes_from_store, bytes.len());
        Ok(bytes)
    }

    async fn read_apart(&self, chunk: &ChunkRef) -> Result<Bytes> {
        let bytes = self.0.store.read_apart(chunk).await?;
        count(&self.0.counters.bytes_from_store, bytes.len());
        Ok(bytes)
    }

    fn join_read(&self, tenant: UploadId, chunk: &ChunkRef) {
        for (block, _) in BlockId::covering(chunk) {
            self.0.add_demand(block, Demand { priority: Priority::Waited, tenant });
        }
    }

    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()> {
        self.0.store.write(pack, bytes.clone()).await?;
        for (number, bytes) in (0..).zip(bytes.chunks(BLOCK_BYTES)) {
            // A copy, since a slice would keep the whole pack in memory.
            let held = Block { bytes: Bytes::copy_from_slice(bytes), sender: None };
            self.0.tiers.keep(BlockId { pack, number }, held);
        }
        Ok(())
    }

    fn prefetch(&self, chunks: &[ChunkRef]) {
        let mut blocks: Vec<_> =
            chunks.iter().flat_map(BlockId::covering).map(|(block, _)| block).collect();
        blocks.dedup();
        self.0.announce(blocks.into_iter());
    }

    fn forget(&self, pack: PackId) {
        BlockId::all_of(pack).for_each(|block| drop(self.0.tiers.forget(block)));
    }
}
