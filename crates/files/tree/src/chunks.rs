//! Reads chunks: verified, decoded once, and fetched once however many ask at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use forklog_core::{ChunkHash, ChunkRef, PackId, Packs, Result, UploadId, compute};
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use crate::map::Node;
use crate::verify::{intact_among, read_from_store, read_nearby};
use crate::writer::Unstored;
use crate::{EXTENT_BYTES_MAX, chunk};

/// Up to this size, decoding a chunk costs about what handing it to another thread would.
const DECODE_IN_PLACE_BYTES_MAX: u32 = EXTENT_BYTES_MAX as u32;
/// The rest of a cache is for newcomers, and must hold what is decoded ahead until it is read.
const SHARE_FOR_REUSED: f64 = 0.85;
/// What the cache spends on an item besides its bytes.
const ITEM_OVERHEAD_BYTES: usize = 160;

/// Dropping forgotten packs scans the whole cache, so it waits for one pack per this many items.
const ITEMS_SCANNED_PER_PACK: usize = 256;

/// A cheap handle. One cache serves every mount of a host.
#[derive(Clone)]
pub struct Chunks(Arc<Shared>, Option<UploadId>, Option<Arc<AtomicU64>>);

struct Shared {
    packs: Arc<dyn Packs>,
    /// Apart from file data, so that reading large files never evicts the tree.
    nodes: ByKey<Arc<Node>>,
    data: ByKey<Bytes>,
    /// Packs whose chunks have yet to be dropped.
    forgotten: Mutex<BTreeSet<PackId>>,
    writers: Mutex<Writers>,
}

#[derive(Default)]
struct Writers {
    by_upload: BTreeMap<UploadId, Weak<Unstored>>,
    /// Those that have ended are dropped each time that the table doubles.
    prune_at: usize,
}

impl Chunks {
    /// Half of `cache_bytes` is for the nodes of maps, and half for file data.
    pub fn new(packs: Arc<dyn Packs>, cache_bytes: u64) -> Self {
        Self::with_sizes(packs, cache_bytes / 2, cache_bytes / 2)
    }

    pub fn with_sizes(packs: Arc<dyn Packs>, node_bytes: u64, data_bytes: u64) -> Self {
        let (nodes, data) = (cache(node_bytes), cache(data_bytes));
        let (forgotten, writers) = Default::default();
        Self(Arc::new(Shared { packs, nodes, data, forgotten, writers }), None, None)
    }

    /// The same cache, for the lease that writes `upload`. Leases share a full link equally.
    pub fn for_tenant(&self, upload: UploadId) -> Self {
        Self(self.0.clone(), Some(upload), self.2.clone())
    }

    /// The same cache, which adds one to `reads` for each chunk that it gives.
    pub fn counting(&self, reads: Arc<AtomicU64>) -> Self {
        Self(self.0.clone(), self.1, Some(reads))
    }

    fn counted<T>(&self, read: T) -> T {
        if let Some(reads) = &self.2 {
            reads.fetch_add(1, Ordering::Relaxed);
        }
        read
    }

    pub fn packs(&self) -> &Arc<dyn Packs> {
        &self.0.packs
    }

    /// The plain bytes of a chunk, even one that a live `PackWriter` has yet to store.
    pub async fn read(&self, chunk: &ChunkRef) -> Result<Bytes> {
        if let Some(plain) = self.0.data.get(&Key::of(chunk)) {
            return Ok(self.counted(plain));
        }
        self.join_read(chunk);
        let key = Key::of(chunk);
        Ok(self.counted(Box::pin(self.0.data.get_or_insert_async(&key, self.load(chunk))).await?))
    }

    /// As [`Self::read`], for a chunk whose neighbours will not be wanted. It asks the store for just these
    /// bytes, where a cache would fetch the whole block around them.
    pub async fn read_alone(&self, chunk: &ChunkRef) -> Result<Bytes> {
        let key = Key::of(chunk);
        if let Some(plain) = self.0.data.get(&key) {
            return Ok(self.counted(plain));
        }
        let load = self.load_from(chunk, self.0.packs.read_apart(chunk));
        Ok(self.counted(Box::pin(self.0.data.get_or_insert_async(&key, load)).await?))
    }

    /// Those of the `chunks` that the store gives intact now, or that a live writer has yet to store.
    /// New data may be saved as a reference only to these, since a cache outlasts a lost pack.
    /// `on_found` hears of their stored bytes as it goes.
    pub async fn sound_among(
        &self,
        chunks: BTreeSet<ChunkRef>,
        on_found: impl Fn(u64),
    ) -> BTreeSet<ChunkRef> {
        let is_unstored = |it: &ChunkRef| self.writer_of(it).is_some_and(|writer| writer.holds(it));
        let (unstored, stored): (Vec<_>, Vec<_>) = chunks.into_iter().partition(is_unstored);
        on_found(unstored.iter().map(|it| u64::from(it.stored_len)).sum());
        intact_among(&*self.0.packs, &stored, on_found).await.into_iter().chain(unstored).collect()
    }

    /// Frees what is cached of packs that were deleted or rewritten. Otherwise a process that
    /// collects garbage would fill its whole cache with it.
    pub fn forget(&self, packs: impl IntoIterator<Item = PackId>) {
        let Shared { nodes, data, forgotten, .. } = &*self.0;
        let gone = {
            let mut forgotten = forgotten.lock();
            forgotten.extend(packs.into_iter().inspect(|pack| self.0.packs.forget(*pack)));
            if forgotten.len() * ITEMS_SCANNED_PER_PACK < nodes.len() + data.len() {
                return;
            }
            std::mem::take(&mut *forgotten)
        };
        nodes.retain(|key, _| !gone.contains(&key.pack));
        data.retain(|key, _| !gone.contains(&key.pack));
    }

    /// Says that these chunks will probably be read soon.
    pub fn prefetch(&self, chunks: impl IntoIterator<Item = ChunkRef>) {
        let needed: Vec<_> = chunks.into_iter().filter(|it| self.needs_fetching(it)).collect();
        if !needed.is_empty() {
            self.0.packs.prefetch(&needed);
        }
    }

    /// Caches these chunks of files, with one request for those that lie close together. It is for
    /// callers whose packs cache no blocks. Whatever fails here is left for its own read to report.
    pub async fn load_together(&self, chunks: impl IntoIterator<Item = ChunkRef>) {
        let needed = BTreeSet::from_iter(chunks.into_iter().filter(|it| self.needs_fetching(it)));
        for (chunk, plain) in read_nearby(&*self.0.packs, &Vec::from_iter(needed)).await {
            self.remember(&chunk, plain);
        }
    }

    fn needs_fetching(&self, chunk: &ChunkRef) -> bool {
        !self.0.nodes.contains_key(&Key::of(chunk))
            && !self.0.data.contains_key(&Key::of(chunk))
            && !self.writer_of(chunk).is_some_and(|writer| writer.holds(chunk))
    }

    pub(crate) async fn node(&self, chunk: &ChunkRef) -> Result<Arc<Node>> {
        if let Some(node) = self.0.nodes.get(&Key::of(chunk)) {
            return Ok(self.counted(node));
        }
        self.join_read(chunk);
        // Boxed, to keep the futures of cached reads small.
        let load = async { Node::decode(self.load(chunk).await?).map(Arc::new) };
        Ok(self.counted(Box::pin(self.0.nodes.get_or_insert_async(&Key::of(chunk), load)).await?))
    }

    /// Caches a chunk that was just written, so that reading it back takes no request.
    pub fn remember(&self, chunk: &ChunkRef, plain: Bytes) {
        self.0.data.insert(Key::of(chunk), plain);
    }

    pub(crate) fn remember_node(&self, chunk: &ChunkRef, node: Node) {
        self.0.nodes.insert(Key::of(chunk), Arc::new(node));
    }

    pub(crate) fn add_writer(&self, upload: UploadId, writer: &Arc<Unstored>) {
        let Writers { by_upload, prune_at } = &mut *self.0.writers.lock();
        if by_upload.len() >= *prune_at {
            by_upload.retain(|_, writer| writer.strong_count() > 0);
            *prune_at = 2 * by_upload.len();
        }
        by_upload.insert(upload, Arc::downgrade(writer));
    }

    fn writer_of(&self, chunk: &ChunkRef) -> Option<Arc<Unstored>> {
        self.0.writers.lock().by_upload.get(&chunk.pack.upload)?.upgrade()
    }

    /// Another tenant may be loading the chunk, from the end of a long backlog of its own.
    fn join_read(&self, chunk: &ChunkRef) {
        if let Some(tenant) = self.1 {
            self.0.packs.join_read(tenant, chunk);
        }
    }

    async fn load(&self, chunk: &ChunkRef) -> Result<Bytes> {
        self.load_from(chunk, self.0.packs.read_for(self.1.unwrap_or(chunk.pack.upload), chunk))
            .await
    }

    async fn load_from(
        &self,
        chunk: &ChunkRef,
        read: impl Future<Output = Result<Bytes>>,
    ) -> Result<Bytes> {
        let stored = match self.writer_of(chunk).and_then(|writer| writer.read(chunk)) {
            Some(stored) => stored,
            None => read.await?,
        };
        match decode(chunk, stored).await {
            Ok(plain) => Ok(plain),
            Err(error) => {
                tracing::warn!(%error, "fetching a chunk again from the store");
                read_from_store(&*self.0.packs, chunk).await.map(|(_, plain)| plain)
            }
        }
    }
}

pub(crate) async fn decode(&chunk: &ChunkRef, stored: Bytes) -> Result<Bytes> {
    match chunk.len <= DECODE_IN_PLACE_BYTES_MAX {
        true => chunk::decode(&chunk, &stored),
        false => compute(move || chunk::decode(&chunk, &stored)).await,
    }
}

/// The right to read a chunk comes with its pack. A hash proves nothing, since anyone who can guess a
/// file can name its hash in a pack of their own.
#[derive(Clone, PartialEq, Eq)]
struct Key {
    hash: ChunkHash,
    pack: PackId,
}

impl Key {
    fn of(chunk: &ChunkRef) -> Self {
        Self { hash: chunk.hash, pack: chunk.pack }
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        // Many siblings write equal chunks, which must not all fall in one place of the table.
        let pack = BuildHasherDefault::<DefaultHasher>::new().hash_one(self.pack);
        state.write(&self.hash.0);
        state.write(&pack.to_le_bytes());
    }
}

type ByKey<V> = Cache<Key, V, BySize, BuildHasherDefault<LeadingBytes>>;

/// Nothing about it depends on the machine or on chance, so a simulation can replay evictions.
fn cache<V: Clone>(bytes: u64) -> ByKey<V>
where
    BySize: Weighter<Key, V>,
{
    let options = OptionsBuilder::new()
        .weight_capacity(bytes)
        .hot_allocation(SHARE_FOR_REUSED)
        .estimated_items_capacity((bytes >> 14) as usize)
        .shards((bytes >> 23).clamp(1, 64) as usize)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, BySize, BuildHasherDefault::new(), DefaultLifecycle::default())
}

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Bytes> for BySize {
    fn weight(&self, _: &Key, plain: &Bytes) -> u64 {
        (ITEM_OVERHEAD_BYTES + plain.len()) as u64
    }
}

impl Weighter<Key, Arc<Node>> for BySize {
    fn weight(&self, _: &Key, node: &Arc<Node>) -> u64 {
        (ITEM_OVERHEAD_BYTES + node.memory_bytes()) as u64
    }
}

/// What a [`Key`] writes is hashed already.
#[derive(Default)]
struct LeadingBytes(u64);

impl Hasher for LeadingBytes {
    fn write(&mut self, bytes: &[u8]) {
        self.0 ^= bytes.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
    }

    fn finish(&self) -> u64 {
        self.0
    }
}
