//! Keeps large values out of the checkpoint's map, so that its leaves hold many rows each.
//!
//! A checkpoint writes its large values, in key order, into packs of their own: the *segments*. The
//! map holds a reference in place of each. A large value is thus stored once, and not again each
//! time that a neighbour in its leaf changes.
//!
//! The map also has an *index* entry for each such value, filed under its place in its segment, so
//! that the live part of a segment can be found without reading the rows. An entry is not a value:
//! it never goes to a segment, and it may well begin with the byte that marks a reference.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, PackId, Result};
use forklog_tree::{Chunks, KeyRange, Map, PackWriter};
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::Edit;

/// A reference and its index entry take about a fifth of this.
pub const INLINE_BYTES_MAX: usize = 512;
/// Starts a reference. A value that starts with it goes to a segment, however short it is.
const REFERENCE: u8 = 0xff;
/// Starts the keys of the index. No key of a user's may sort at or after it.
pub const INDEX: &[u8] = b"\xff\xffindex";

const READS_AT_ONCE: usize = 256;
const INDEX_PAGE_ENTRIES: usize = 1 << 15;
const INDEX_PAGE_LEAVES: usize = 64;

/// A value as a scan finds it.
#[derive(Clone, Debug)]
pub enum Value {
    Loaded(Bytes),
    InSegment(ChunkRef),
}

impl Value {
    /// From the bytes that a checkpoint's map has under `key`.
    pub(crate) fn of_stored(key: &[u8], stored: Bytes) -> Result<Self> {
        match &stored[..] {
            [REFERENCE, reference @ ..] if key < INDEX => decode(reference).map(Self::InSegment),
            _ => Ok(Self::Loaded(stored)),
        }
    }

    pub(crate) async fn load(self, chunks: &Chunks) -> Result<Bytes> {
        match self {
            Self::Loaded(bytes) => Ok(bytes),
            Self::InSegment(chunk) => chunks.read(&chunk).await,
        }
    }
}

/// The chunk that a stored value refers to, if it is a reference.
fn referent(key: &[u8], stored: Option<Bytes>) -> Result<Option<ChunkRef>> {
    Ok(match stored.map(|stored| Value::of_stored(key, stored)).transpose()? {
        Some(Value::InSegment(chunk)) => Some(chunk),
        _ => None,
    })
}

/// A value's neighbours are other sessions' saves of the same few seconds, so it is read by itself.
pub async fn get(map: &Map, key: &[u8]) -> Result<Option<Bytes>> {
    match map.get(key).await?.map(|stored| Value::of_stored(key, stored)).transpose()? {
        Some(Value::InSegment(chunk)) => map.chunks().read_alone(&chunk).await.map(Some),
        Some(Value::Loaded(bytes)) => Ok(Some(bytes)),
        None => Ok(None),
    }
}

/// Writes the large values among `edits` to segments, and leaves references in their place.
pub async fn store(edits: &mut [Edit], writer: &PackWriter) -> Result<()> {
    let is_large = |it: &&mut Bytes| it.len() > INLINE_BYTES_MAX || it.starts_with(&[REFERENCE]);
    let large = Vec::from_iter(edits.iter_mut().filter_map(|it| it.1.as_mut()).filter(is_large));
    if large.is_empty() {
        return Ok(());
    }
    // Nodes die much sooner than these do, and would leave the segments sparse.
    writer.seal();
    let chunks = writer.put(large.iter().map(|value| Bytes::clone(value)).collect()).await?;
    writer.seal();
    for (value, chunk) in large.into_iter().zip(chunks) {
        let reference = postcard::to_extend(&chunk, vec![REFERENCE]).expect("a vector has room");
        writer.chunks().remember(&chunk, std::mem::replace(value, reference.into()));
    }
    Ok(())
}

/// What must change in the index when `edits`, in their stored form, are applied to `map`. Also
/// gives the bytes of segments that they leave dead.
pub async fn reindex(map: &Map, edits: &[Edit]) -> Result<(Vec<Edit>, u64)> {
    let keys = Vec::from_iter(edits.iter().map(|(key, _)| key.clone()));
    let old = stream::iter(keys).map(|key| async move { referent(&key, map.get(&key).await?) });
    let old: Vec<_> = old.buffered(READS_AT_ONCE).try_collect().await?;
    let (mut index, mut dead) = (Vec::new(), 0);
    for ((key, new), old) in edits.iter().zip(old) {
        let new = referent(key, new.clone())?;
        if let Some(old) = old.filter(|old| Some(*old) != new) {
            index.push((index_key(&old), None));
            dead += u64::from(old.stored_len);
        }
        if let Some(new) = new {
            let entry = postcard::to_stdvec(&(new.pack, new.stored_len, key));
            index.push((index_key(&new), Some(entry.expect("a vector has room").into())));
        }
    }
    Ok((index, dead))
}

/// Edits, in stored form, that set each key to the value that it has. A value in one of the
/// `leaving` segments is written to a new one, and an entry of their index is removed. Setting that
/// again would bring it back if its value had moved in an earlier batch.
pub async fn rewrite(
    map: &Map,
    keys: Vec<Bytes>,
    leaving: &BTreeSet<PackId>,
    writer: &PackWriter,
) -> Result<Vec<Edit>> {
    let read = stream::iter(keys).map(|key| async move {
        if key >= INDEX && leaving.iter().any(|pack| key.starts_with(&index_prefix(*pack))) {
            return Ok((false, (key, None)));
        }
        let stored = map.get(&key).await?;
        let chunk = referent(&key, stored.clone())?;
        Ok::<_, Error>(match chunk.filter(|chunk| leaving.contains(&chunk.pack)) {
            Some(chunk) => (true, (key, Some(map.chunks().read(&chunk).await?))),
            None => (false, (key, stored.as_deref().map(Bytes::copy_from_slice))),
        })
    });
    let (mut read, mut moved, mut edits) = (read.buffered(READS_AT_ONCE), Vec::new(), Vec::new());
    while let Some((is_moved, edit)) = read.try_next().await? {
        if is_moved { moved.push(edit) } else { edits.push(edit) }
    }
    store(&mut moved, writer).await?;
    edits.extend(moved);
    edits.sort_unstable();
    Ok(edits)
}

/// What the index says of one value.
pub struct IndexEntry<'a> {
    /// The entry's own key.
    pub at: &'a [u8],
    pub pack: PackId,
    pub stored_len: u32,
    pub key: &'a [u8],
}

/// Shows `visit` the entries of one segment, or of all.
pub async fn visit_index(
    map: &Map,
    segment: Option<PackId>,
    mut visit: impl FnMut(IndexEntry<'_>),
) -> Result<()> {
    let mut range = KeyRange::prefix(segment.map_or(INDEX.to_vec(), index_prefix));
    loop {
        map.read_ahead(&range, INDEX_PAGE_LEAVES).await?;
        let (mut count, mut stop) = (0, None);
        let page = map.visit(&range, |at, entry| {
            count += 1;
            let show =
                |(pack, stored_len, key)| visit(IndexEntry { at: &at, pack, stored_len, key });
            match decode(&entry).map(show) {
                Ok(()) if count < INDEX_PAGE_ENTRIES => return ControlFlow::Continue(()),
                outcome => stop = Some(outcome.map(|()| at)),
            }
            ControlFlow::Break(())
        });
        page.await?;
        match stop.transpose()? {
            Some(last) => range = range.after(&last),
            None => return Ok(()),
        }
    }
}

fn index_prefix(pack: PackId) -> Vec<u8> {
    [INDEX, &pack.upload.number.to_be_bytes(), &pack.index.to_be_bytes()].concat()
}

fn index_key(chunk: &ChunkRef) -> Bytes {
    [&index_prefix(chunk.pack)[..], &chunk.offset.to_be_bytes()].concat().into()
}

fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| Error::corrupt("a checkpoint misnames a segment"))
}
