//! What the hook needs to know of an index. It is worked out once for all mounts that have the file.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use forklog_core::{Result, compute};
use forklog_git::index::{Directory, Flags, Fsmonitor, Index, Stat, UntrackedCache};
use forklog_tree::{Ino, Inode};
use forklog_workspace::LiveFiles;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::git_dir;
use crate::shared::{Key, SharedCache, shared_cache};

/// This is room for half a million files. A larger index gets plain git.
pub const INDEX_BYTES_MAX: u64 = 64 << 20;
/// This holds the summaries of about sixteen indexes of the Linux source.
const SUMMARIES_BYTES: u64 = 128 << 20;
/// A file can have an extent for each byte, so they are listed for this many bytes at a time.
const STEP_BYTES: u64 = 1 << 20;
const STEPS_AT_ONCE: usize = 8;

static SUMMARIES: LazyLock<SharedCache<Option<Arc<Summary>>>> =
    LazyLock::new(|| shared_cache(SUMMARIES_BYTES));
/// Has a permit for each byte of the indexes that may be in memory whole.
static READING: Semaphore = Semaphore::const_new(INDEX_BYTES_MAX as usize);

/// An index as one moment's tree has it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexFile {
    pub ino: Ino,
    pub inode: Inode,
}

pub struct Summary {
    pub key: Key,
    /// It is `None` if the index is of a kind that the hook does not check.
    pub tracked: Option<Tracked>,
    pub token: Option<Vec<u8>>,
    pub cache: Option<UntrackedCache>,
    /// Whether [`crate::mend`] would change it.
    pub needs_mending: bool,
}

pub struct Tracked {
    pub directories: Vec<Directory<TrackedFile>>,
    /// The last name in the path of every file, one after another.
    names: Vec<u8>,
}

pub struct TrackedFile {
    name_start: u32,
    name_end: u32,
    /// It is `None` if git looks further whatever `lstat` gives.
    pub stat: Option<Stat>,
}

impl IndexFile {
    /// It is `None` if there is no such file, or if it is too large.
    pub async fn find(files: &LiveFiles, git_dir: Ino, name: &[u8]) -> Result<Option<Self>> {
        let found = git_dir::file_in(files.tree(), git_dir, name, INDEX_BYTES_MAX).await?;
        Ok(found.map(|(ino, inode)| Self { ino, inode }))
    }

    /// Extents name their chunks by hash, so this reads no stored data.
    pub async fn key(&self, files: &LiveFiles) -> Result<Key> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.inode.size.to_le_bytes());
        for step in self.steps() {
            for (offset, extent) in files.extents(self.ino, step).await? {
                let extent = extent.encode();
                hasher.update(&offset.to_le_bytes()).update(&extent.len().to_le_bytes());
                hasher.update(&extent);
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(hasher.finalize().into())
    }

    /// It is `None` if the file is malformed. `key` is its [key](Self::key).
    pub async fn summary(&self, files: &LiveFiles, key: Key) -> Result<Option<Arc<Summary>>> {
        let summarise = async {
            let (bytes, permit) = self.read(files).await?;
            Result::Ok(compute(move || (Summary::weighed(key, bytes), permit).0).await)
        };
        Ok(SUMMARIES.get_or_insert_async(&key, summarise).await?.0)
    }

    /// The permit is for holding the bytes.
    pub async fn read(&self, files: &LiveFiles) -> Result<(Bytes, SemaphorePermit<'static>)> {
        let permit = room_for(self.inode.size).await;
        let read = |step| git_dir::read(files, self.ino, step);
        let mut parts = stream::iter(self.steps()).map(read).buffered(STEPS_AT_ONCE);
        let mut bytes = Vec::with_capacity(self.inode.size as usize);
        while let Some(part) = parts.try_next().await? {
            bytes.extend_from_slice(&part);
        }
        Ok((bytes.into(), permit))
    }

    fn steps(&self) -> impl Iterator<Item = std::ops::Range<u64>> + use<> {
        let size = self.inode.size;
        (0..size).step_by(STEP_BYTES as usize).map(move |at| at..size.min(at + STEP_BYTES))
    }
}

/// Waits until an index of this size may be in memory.
pub async fn room_for(size: u64) -> SemaphorePermit<'static> {
    READING.acquire_many(size as u32).await.expect("it is never closed")
}

pub fn parse(bytes: Bytes) -> Option<Index> {
    Index::parse(bytes, INDEX_BYTES_MAX as usize)
}

impl Summary {
    /// The one with this key, unless the host has let it go.
    pub fn cached(key: Key) -> Option<Arc<Self>> {
        SUMMARIES.get(&key)?.0
    }

    /// That of the index with this key and these bytes, which is then cached.
    pub fn shared(key: Key, bytes: Bytes) -> Option<Arc<Self>> {
        Self::cached(key).or_else(|| {
            let (summary, weight) = Self::weighed(key, bytes);
            SUMMARIES.insert(key, (summary.clone(), weight));
            summary
        })
    }

    fn weighed(key: Key, bytes: Bytes) -> (Option<Arc<Self>>, u64) {
        let summary = Self::of(key, bytes);
        let weight = summary.as_ref().map_or(0, Self::memory_bytes);
        (summary.map(Arc::new), weight as u64)
    }

    fn of(key: Key, bytes: Bytes) -> Option<Self> {
        let index = parse(bytes)?;
        let cache = UntrackedCache::of(&index);
        let is_cache_known = cache.is_some() || index.extension(&UntrackedCache::NAME).is_none();
        Some(Self {
            key,
            tracked: is_cache_known.then(|| Tracked::of(&index)).flatten(),
            token: Fsmonitor::of(&index).map(|it| it.token),
            needs_mending: !crate::mend::repairs(&index, cache.as_ref()).is_empty(),
            cache,
        })
    }

    fn memory_bytes(&self) -> usize {
        let cached = self.cache.iter().flat_map(|cache| &cache.directories);
        let tracked = self.tracked.iter().flat_map(|tracked| &tracked.directories);
        let directory_bytes = |it: &Directory<TrackedFile>| {
            2 * (size_of_val(it) + it.path.len()) + size_of_val(&*it.files)
        };
        cached.map(|it| size_of_val(it) + it.path.len()).sum::<usize>()
            + tracked.map(directory_bytes).sum::<usize>()
            + self.tracked.as_ref().map_or(0, |it| it.names.capacity())
            + self.token.as_ref().map_or(0, Vec::len)
            + self.cache.as_ref().map_or(0, |it| it.location.len())
    }
}

impl Tracked {
    fn of(index: &Index) -> Option<Self> {
        index.suits_hook().then_some(())?;
        let (empty_blob, mut names) = (index.hash().blob_hasher(0).finish(), Vec::new());
        let mut directories = index.directories(|entry, name| {
            // Git gives a size of zero to an entry that it could not trust when it wrote it.
            let is_smudged = entry.stat.size == 0 && entry.id != empty_blob;
            let is_plain = !is_smudged && !entry.flags.intersects(Flags::INTENT_TO_ADD);
            let name_start = names.len() as u32;
            names.extend_from_slice(name);
            let stat = is_plain.then_some(entry.stat);
            TrackedFile { name_start, name_end: names.len() as u32, stat }
        })?;
        for directory in &mut directories {
            directory.files.shrink_to_fit();
        }
        Some(Self { directories, names })
    }

    pub fn name_of(&self, file: &TrackedFile) -> &[u8] {
        &self.names[file.name_start as usize..file.name_end as usize]
    }
}
