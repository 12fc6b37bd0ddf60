//! Gathers chunks into packs and uploads them in the background.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use forklog_core::flow::{Progress, Sent};
use forklog_core::limits::PACK_BYTES_MAX;
use forklog_core::{ChunkHash, ChunkRef, Error, PackId, Result, UploadId, compute};
use futures::future::{BoxFuture, Shared, select_all, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;

use crate::chunk::{self, CHUNK_BYTES_MAX, Encoded};
use crate::pack::{Builder, INDEX_ROW_BYTES};
use crate::{Chunks, Extent, INLINE_BYTES_MAX};

/// Sending this much takes about as long as a round trip, so large saves go out in parallel.
const PACK_BYTES_TARGET: usize = 4 << 20;
const _: () = assert!(PACK_BYTES_TARGET + CHUNK_BYTES_MAX + INDEX_ROW_BYTES <= PACK_BYTES_MAX);
/// Bounds a writer's memory. One that outruns the store waits.
const UNSTORED_PACKS_MAX: usize = 16;
/// A pack takes some 100 ms to store, so sixteen at a time would hold an import to 600 MB/s.
const UNSTORED_PACKS_MAX_IN_BULK: usize = 64;
/// Enough work to be worth another thread.
const BATCH_BYTES: u64 = 1 << 20;
const BATCHES_AT_ONCE: usize = 8;
/// With these, a writer remembers some 300 MB of large files in about half a megabyte.
const REUSED_BYTES_MIN: usize = 16 << 10;
const RECENT_CHUNKS_MAX: usize = 4096;

/// The only writer of an upload's packs. Clones share it.
///
/// A chunk can be read through [`Chunks`] as soon as it is put, and is durable after the next
/// [`flush`](Self::flush). A failed or cancelled call loses nothing: the next one sends again.
#[derive(Clone)]
pub struct PackWriter {
    chunks: Chunks,
    unstored: Arc<Unstored>,
    recent: Arc<Mutex<BTreeMap<ChunkHash, ChunkRef>>>,
    is_bulk: bool,
}

/// Runs of file data that have been cut into pieces.
#[derive(Clone)]
pub struct Prepared {
    /// A piece has its hash if it is large enough to be used again.
    runs: Vec<Vec<(Bytes, Option<ChunkHash>)>>,
    /// The recent chunks with those hashes. One that is not sound is `None`.
    reusable: BTreeMap<ChunkHash, Option<ChunkRef>>,
}

pub(crate) struct Unstored(Mutex<State>);

struct State {
    open_id: PackId,
    open: Builder,
    sealed: BTreeMap<PackId, Sealed>,
    stored_bytes: u64,
    reused_bytes: u64,
}

struct Sealed {
    bytes: PackBytes,
    sent: Arc<Sent>,
    /// `None` until it starts, and after it fails.
    attempt: Option<Attempt>,
}

/// Put together by the task that uploads them, unless a read comes first.
type PackBytes = Arc<LazyLock<Bytes, Box<dyn FnOnce() -> Bytes + Send>>>;
type Attempt = Shared<BoxFuture<'static, Result<()>>>;

impl PackWriter {
    /// Make at most one for an upload, ever: a second would reuse the names of its packs.
    pub fn new(chunks: Chunks, upload: UploadId) -> Self {
        Self::starting_at(chunks, PackId { upload, index: 0 })
    }

    /// Follows a writer that is gone for good, from its [`next_pack`](Self::next_pack).
    pub fn starting_at(chunks: Chunks, open_id: PackId) -> Self {
        let state = State {
            open_id,
            open: Builder::default(),
            sealed: BTreeMap::new(),
            stored_bytes: 0,
            reused_bytes: 0,
        };
        let unstored = Arc::new(Unstored(Mutex::new(state)));
        chunks.add_writer(open_id.upload, &unstored);
        Self { chunks, unstored, recent: Arc::default(), is_bulk: false }
    }

    /// Carries on in `upload`, which has had no writer, and uses no earlier chunk again. All that was
    /// put must have been flushed, and no clone may be putting more.
    pub fn move_to(&self, upload: UploadId) {
        self.chunks.add_writer(upload, &self.unstored);
        self.recent.lock().clear();
        let state = &mut *self.unstored.0.lock();
        assert!(
            state.open.is_empty() && state.sealed.is_empty(),
            "{} is not stored",
            state.open_id
        );
        state.open_id = PackId { upload, index: 0 };
    }

    /// A clone that runs further ahead of the store, for work that has a process to itself.
    pub fn in_bulk(&self) -> Self {
        Self { is_bulk: true, ..self.clone() }
    }

    /// The first pack that it has not sealed.
    pub fn next_pack(&self) -> PackId {
        self.unstored.0.lock().open_id
    }

    pub fn upload(&self) -> UploadId {
        self.unstored.0.lock().open_id.upload
    }

    /// The size of the packs that are durable so far.
    pub fn stored_bytes(&self) -> u64 {
        self.unstored.0.lock().stored_bytes
    }

    /// As [`Self::stored_bytes`], with what has been sent of the other packs, and what has been
    /// read back in place of being sent. It never falls.
    pub fn sent_bytes(&self) -> u64 {
        let state = self.unstored.0.lock();
        state.stored_bytes
            + state.reused_bytes
            + state.sealed.values().map(|it| it.sent.bytes.load(Relaxed)).sum::<u64>()
    }

    pub fn chunks(&self) -> &Chunks {
        &self.chunks
    }

    /// Makes one chunk of each piece, which is at most 2 MiB, keeping their order in the packs.
    pub async fn put(&self, pieces: Vec<Bytes>) -> Result<Vec<ChunkRef>> {
        let pieces = pieces.into_iter().map(|piece| (piece, None)).collect();
        self.put_hashed(pieces).await
    }

    /// Turns each run of file data, of any size, into extents that follow one another. Large
    /// chunks that it has lately put are used again if they are sound, since tools copy and rewrite
    /// whole files.
    pub async fn put_data(&self, runs: Vec<Bytes>) -> Result<Vec<Vec<Extent>>> {
        self.put_prepared(self.prepare(runs).await).await
    }

    /// The first half of [`Self::put_data`], which may wait for the store's reads. It puts nothing, so
    /// several can overlap and still have their data stored in order.
    pub async fn prepare(&self, runs: Vec<Bytes>) -> Prepared {
        let with_hash = |piece: Bytes| {
            let hash = (piece.len() >= REUSED_BYTES_MIN).then(|| chunk::hash(&piece));
            (piece, hash)
        };
        let cut = move |run: &Bytes| {
            Vec::from_iter(chunk::cut(run).map(|it| with_hash(run.slice_ref(it))))
        };
        let runs = compute(move || runs.iter().map(cut).collect::<Vec<_>>()).await;
        let mut prepared = Prepared { runs, reusable: BTreeMap::new() };
        self.find_reusable(&mut prepared).await;
        prepared
    }

    /// The second half, with no [`Self::move_to`] in between.
    pub async fn put_prepared(&self, mut prepared: Prepared) -> Result<Vec<Vec<Extent>>> {
        // Equal data may have been put since.
        self.find_reusable(&mut prepared).await;
        let Prepared { runs, reusable } = prepared;
        let (mut ready, mut new) = (Vec::new(), Vec::new());
        for (piece, hash) in runs.iter().flatten() {
            ready.push(match piece.len() <= INLINE_BYTES_MAX {
                true => Some(Extent::Inline(Bytes::copy_from_slice(piece))),
                false => hash.and_then(|hash| *reusable.get(&hash)?).map(Extent::whole),
            });
            if ready.last() == Some(&None) {
                new.push((piece.clone(), *hash));
            }
        }
        let new = self.put_hashed(new).await?;
        self.remember(&new);
        let mut new = new.into_iter().map(Extent::whole);
        let mut extents = ready.into_iter().filter_map(|ready| ready.or_else(|| new.next()));
        Ok(runs.iter().map(|run| extents.by_ref().take(run.len()).collect()).collect())
    }

    async fn find_reusable(&self, Prepared { runs, reusable }: &mut Prepared) {
        let known: BTreeSet<_> = (runs.iter().flatten().filter_map(|it| it.1))
            .filter(|hash| !reusable.contains_key(hash))
            .filter_map(|hash| self.recent.lock().get(&hash).copied())
            .collect();
        reusable.extend(known.iter().map(|chunk| (chunk.hash, None)));
        let count = |bytes| self.unstored.0.lock().reused_bytes += bytes;
        let sound = self.chunks.sound_among(known, count).await;
        reusable.extend(sound.into_iter().map(|chunk| (chunk.hash, Some(chunk))));
    }

    fn remember(&self, chunks: &[ChunkRef]) {
        let mut recent = self.recent.lock();
        for chunk in chunks.iter().filter(|chunk| chunk.len as usize >= REUSED_BYTES_MIN) {
            if recent.len() == RECENT_CHUNKS_MAX {
                recent.clear();
            }
            recent.insert(chunk.hash, *chunk);
        }
    }

    async fn put_hashed(&self, pieces: Vec<(Bytes, Option<ChunkHash>)>) -> Result<Vec<ChunkRef>> {
        let mut chunks = Vec::with_capacity(pieces.len());
        let encode = |(piece, hash): (Bytes, Option<ChunkHash>)| {
            Encoded::new(&piece, hash.unwrap_or_else(|| chunk::hash(&piece)))
        };
        let encode_all =
            |batch: Vec<_>| compute(move || batch.into_iter().map(encode).collect::<Vec<_>>());
        let batches = batches(pieces, BATCH_BYTES, |(piece, _)| piece.len() as u64);
        let mut batches = stream::iter(batches).map(encode_all).buffered(BATCHES_AT_ONCE);
        while let Some(batch) = batches.next().await {
            for encoded in &batch {
                chunks.push(self.append(encoded).await?);
            }
        }
        Ok(chunks)
    }

    /// Starts uploading the open pack, so that the next chunk begins a new one.
    pub fn seal(&self) {
        self.seal_locked(&mut self.unstored.0.lock());
    }

    /// Returns once every chunk put before the call is durable.
    pub async fn flush(&self) -> Result<()> {
        self.seal();
        let attempts = self.attempts(&mut self.unstored.0.lock());
        try_join_all(attempts).await.map(drop)
    }

    /// Returns once each pack that has so far failed to be stored is durable.
    pub async fn flush_failed(&self) -> Result<()> {
        let attempts = {
            let state = &mut *self.unstored.0.lock();
            let all = self.attempts(state).into_iter().zip(state.sealed.values());
            Vec::from_iter(all.filter(|it| it.1.sent.has_failed.load(Relaxed)).map(|it| it.0))
        };
        try_join_all(attempts).await.map(drop)
    }

    pub(crate) async fn append(&self, encoded: &Encoded) -> Result<ChunkRef> {
        let unstored_max =
            if self.is_bulk { UNSTORED_PACKS_MAX_IN_BULK } else { UNSTORED_PACKS_MAX };
        loop {
            let attempts = {
                let state = &mut *self.unstored.0.lock();
                if state.sealed.len() < unstored_max {
                    let chunk = state.open.push(state.open_id, encoded);
                    // In bulk one thread fills every pack, and copying would be most of its work.
                    if !self.is_bulk {
                        state.open.gather();
                    }
                    if state.open.size() >= PACK_BYTES_TARGET {
                        self.seal_locked(state);
                    }
                    return Ok(chunk);
                }
                self.attempts(state)
            };
            select_all(attempts).await.0?;
        }
    }

    fn seal_locked(&self, state: &mut State) {
        if !state.open.is_empty() {
            let pack = mem::take(&mut state.open);
            let bytes: PackBytes = Arc::new(LazyLock::new(Box::new(|| pack.finish())));
            let sent = Arc::<Sent>::default();
            let attempt = Some(self.start(state.open_id, bytes.clone(), sent.clone()));
            state.sealed.insert(state.open_id, Sealed { bytes, sent, attempt });
            state.open_id.index += 1;
        }
    }

    /// The uploads of all sealed packs, with those that had failed started again.
    fn attempts(&self, state: &mut State) -> Vec<Attempt> {
        let running = |(&pack, Sealed { bytes, sent, attempt }): (&PackId, &mut Sealed)| {
            attempt.get_or_insert_with(|| self.start(pack, bytes.clone(), sent.clone())).clone()
        };
        state.sealed.iter_mut().map(running).collect()
    }

    fn start(&self, pack: PackId, bytes: PackBytes, sent: Arc<Sent>) -> Attempt {
        let (packs, unstored) = (self.chunks.packs().clone(), self.unstored.clone());
        let task = tokio::spawn(async move {
            let write = packs.write(pack, Bytes::clone(&bytes));
            let outcome = Progress::count_sent(sent.clone(), write).await;
            sent.has_failed.fetch_or(outcome.is_err(), Relaxed);
            let State { sealed, stored_bytes, .. } = &mut *unstored.0.lock();
            match outcome {
                Ok(()) => {
                    *stored_bytes += sealed.remove(&pack).map_or(0, |it| it.bytes.len() as u64)
                }
                Err(_) => drop(sealed.entry(pack).and_modify(|sealed| sealed.attempt = None)),
            }
            outcome
        });
        let stopped = move |_| Err(Error::unavailable(format!("the upload of {pack} was stopped")));
        task.map(move |joined| joined.unwrap_or_else(stopped)).boxed().shared()
    }
}

impl Unstored {
    pub fn holds(&self, chunk: &ChunkRef) -> bool {
        let state = self.0.lock();
        chunk.pack == state.open_id || state.sealed.contains_key(&chunk.pack)
    }

    pub fn read(&self, chunk: &ChunkRef) -> Option<Bytes> {
        let state = &mut *self.0.lock();
        let body = match chunk.pack == state.open_id {
            true => state.open.gather(),
            false => &state.sealed.get(&chunk.pack)?.bytes,
        };
        let stored = body.get(chunk.offset as usize..)?.get(..chunk.stored_len as usize)?;
        Some(Bytes::copy_from_slice(stored))
    }
}

/// Groups neighbours, closing each group once it weighs `limit`.
pub fn batches<T>(
    items: impl IntoIterator<Item = T>,
    limit: u64,
    weight: impl Fn(&T) -> u64,
) -> Vec<Vec<T>> {
    let mut batches: Vec<Vec<T>> = Vec::new();
    let mut room = 0;
    for item in items {
        if room == 0 {
            batches.push(Vec::new());
            room = limit;
        }
        room = room.saturating_sub(weight(&item));
        batches.last_mut().expect("one was just added").push(item);
    }
    batches
}
