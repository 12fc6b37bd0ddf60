//! Reads many chunks from the store itself, past every cache, and checks each.

use bytes::Bytes;
use forklog_core::{ChunkRef, ErrorKind, Freshness, Packs, Rereads, Result, compute};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{batches, chunk};

const READS_AT_ONCE: usize = 32;
/// A server answers reads this small with no reservation, so they never wait behind their own import.
const BATCH_BYTES: u64 = 1 << 20;
const BATCHES_AT_ONCE: usize = 8;
/// A read of this much takes little longer than one of a single chunk.
const STRETCH_BYTES: u32 = 256 << 10;
const STRETCHES_AT_ONCE: usize = 4;
/// The stored bytes that [`verify`] holds at a time.
pub const VERIFY_BYTES: u64 = BATCH_BYTES * BATCHES_AT_ONCE as u64;

/// `Corrupt` unless the store has the right bytes for every chunk.
pub async fn verify(packs: &dyn Packs, chunks: Vec<ChunkRef>) -> Result<()> {
    let check = async |batch: Vec<ChunkRef>| {
        read_verified(packs, &batch).await.into_iter().try_for_each(|outcome| outcome.map(drop))
    };
    let reads = batches(chunks, BATCH_BYTES, |chunk| chunk.stored_len.into());
    let checks = Vec::from_iter(reads.into_iter().map(check));
    stream::iter(checks).buffer_unordered(BATCHES_AT_ONCE).try_collect().await
}

/// The stored bytes of one chunk, and its plain bytes.
pub(crate) async fn read_from_store(packs: &dyn Packs, chunk: &ChunkRef) -> Result<(Bytes, Bytes)> {
    let mut rereads = Rereads::default();
    loop {
        let stored = packs.read(chunk, Freshness::FromStore).await?;
        match crate::chunks::decode(chunk, stored.clone()).await {
            Ok(plain) => return Ok((stored, plain)),
            Err(damage) => rereads.note(&stored, damage)?,
        }
    }
}

/// The stored bytes of each chunk, if they match its hash. Chunks that follow one another in the
/// list and in a pack share a read, so `packs` must read whatever range it is given.
pub async fn read_verified(packs: &dyn Packs, chunks: &[ChunkRef]) -> Vec<Result<Bytes>> {
    let reads: Vec<_> = runs_in(chunks).map(|run| read_run(packs, run)).collect();
    stream::iter(reads).buffered(READS_AT_ONCE).concat().await
}

/// Those of the `chunks` that one read gives intact. `on_read` hears of their bytes as they arrive.
pub(crate) async fn intact_among(
    packs: &dyn Packs,
    chunks: &[ChunkRef],
    on_read: impl Fn(u64),
) -> Vec<ChunkRef> {
    let on_read = &on_read;
    let reads = Vec::from_iter(runs_in(chunks).map(|run| async move {
        let found = run.iter().zip(read_once(packs, run).await.unwrap_or_default());
        let intact = Vec::from_iter(found.filter_map(|(chunk, stored)| stored.map(|_| *chunk)));
        on_read(intact.iter().map(|it| u64::from(it.stored_len)).sum());
        intact
    }));
    stream::iter(reads).buffer_unordered(READS_AT_ONCE).concat().await
}

fn runs_in(chunks: &[ChunkRef]) -> impl Iterator<Item = &[ChunkRef]> {
    chunks.chunk_by(|a, b| a.pack == b.pack && a.offset.checked_add(a.stored_len) == Some(b.offset))
}

/// The plain bytes of those of the sorted `chunks` that one read gives intact. Chunks share a read if
/// they start in the same stretch of a pack, whatever lies between them.
pub(crate) async fn read_nearby(packs: &dyn Packs, chunks: &[ChunkRef]) -> Vec<(ChunkRef, Bytes)> {
    let stretch = |it: &ChunkRef| (it.pack, it.offset / STRETCH_BYTES);
    let reads =
        Vec::from_iter(chunks.chunk_by(|a, b| stretch(a) == stretch(b)).map(|run| async move {
            let found = read_span(packs, run, |_, plain| plain).await.unwrap_or_default();
            Vec::from_iter(run.iter().zip(found).filter_map(|(it, plain)| Some((*it, plain?))))
        }));
    stream::iter(reads).buffer_unordered(STRETCHES_AT_ONCE).concat().await
}

/// The stored bytes of each chunk of a run, unless they are missing or damaged.
async fn read_once(packs: &dyn Packs, run: &[ChunkRef]) -> Result<Vec<Option<Bytes>>> {
    read_span(packs, run, |stored, _| stored).await
}

/// Makes one read of sorted chunks of one pack. `keep` chooses between the stored and the plain bytes of
/// each that is intact.
async fn read_span(
    packs: &dyn Packs,
    run: &[ChunkRef],
    keep: fn(Bytes, Bytes) -> Bytes,
) -> Result<Vec<Option<Bytes>>> {
    let stored_len = run.iter().map(|it| it.range().end - run[0].offset).max().unwrap_or(0);
    let span = match packs.read_back(&ChunkRef { stored_len, ..run[0] }).await {
        Err(error) if error.kind == ErrorKind::Corrupt => Bytes::new(),
        span => span?,
    };
    let chunks = run.to_vec();
    Ok(compute(move || {
        let intact = |chunk: &ChunkRef| {
            let start = (chunk.offset - chunks[0].offset) as usize;
            let stored = span.get(start..start + chunk.stored_len as usize)?;
            chunk::decode(chunk, stored).ok().map(|plain| keep(span.slice_ref(stored), plain))
        };
        chunks.iter().map(intact).collect()
    })
    .await)
}

async fn read_run(packs: &dyn Packs, run: &[ChunkRef]) -> Vec<Result<Bytes>> {
    let intact = match read_once(packs, run).await {
        Ok(intact) => intact,
        Err(error) => return vec![Err(error); run.len()],
    };
    let mut outcomes = Vec::new();
    for (chunk, intact) in run.iter().zip(intact) {
        outcomes.push(async move {
            match intact {
                Some(stored) => Ok(stored),
                None => read_from_store(packs, chunk).await.map(|(stored, _)| stored),
            }
        });
    }
    stream::iter(outcomes).buffered(READS_AT_ONCE).collect().await
}
