//! Packs in memory and small trees, for the tests of this crate and of others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{
    ChunkRef, Error, FamilyId, Freshness, PackId, Packs, Result, ShardId, Timestamp, UploadId,
};
use parking_lot::Mutex;

use crate::{Chunks, Entry, Extent, Ino, Inode, Key, Kind, PackWriter, Tree};

#[derive(Default)]
pub struct MemoryPacks {
    pub packs: Mutex<BTreeMap<PackId, Bytes>>,
    /// While set, every call is `Unavailable`.
    pub down: AtomicBool,
    pub reads: AtomicUsize,
    pub read_time: Mutex<Option<Duration>>,
}

impl MemoryPacks {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// A reader with an empty cache.
    pub fn chunks(self: &Arc<Self>) -> Chunks {
        Chunks::new(self.clone(), 64 << 20)
    }

    fn check_up(&self) -> Result<()> {
        match self.down.load(Ordering::SeqCst) {
            true => Err(Error::unavailable("the store is down")),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl Packs for MemoryPacks {
    async fn read(&self, chunk: &ChunkRef, _: Freshness) -> Result<Bytes> {
        self.check_up()?;
        self.reads.fetch_add(1, Ordering::SeqCst);
        let read_time = *self.read_time.lock();
        if let Some(time) = read_time {
            tokio::time::sleep(time).await;
        }
        let range = chunk.offset as usize..chunk.offset as usize + chunk.stored_len as usize;
        let packs = self.packs.lock();
        let pack = packs.get(&chunk.pack).filter(|pack| range.end <= pack.len());
        Ok(pack.ok_or_else(|| Error::corrupt(format!("{} is missing", chunk.pack)))?.slice(range))
    }

    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()> {
        self.check_up()?;
        let earlier = self.packs.lock().insert(pack, bytes.clone());
        assert!(earlier.is_none_or(|earlier| earlier == bytes), "{pack} was written twice");
        Ok(())
    }
}

/// An upload of family 1 in shard 0.
pub fn upload(number: u32) -> UploadId {
    UploadId { family: FamilyId { shard: ShardId(0), number: 1 }, number: number.into() }
}

/// Names that all have one [`name_hash`](crate::name_hash). The hash multiplies their numbers by
/// the difference between their first bytes and its own constant, which is zero.
pub fn colliding_name(number: u32) -> Vec<u8> {
    let rest = format!("{number:08}_conftest_xxx.py");
    [b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe", rest.as_bytes()].concat()
}

/// Stores a tree of these paths and contents, with the directories that they need.
pub async fn store_files(writer: &PackWriter, files: &[(&str, &[u8])]) -> Result<ChunkRef> {
    let new = |kind, mode| Inode::new(kind, mode, Timestamp { seconds: 1_700_000_000, nanos: 0 });
    let root = new(Kind::Directory, 0o755);
    let mut inodes = BTreeMap::from([(Ino::ROOT, root)]);
    let mut named = BTreeMap::new();
    let mut items = Vec::new();
    for (path, data) in files {
        let (mut parent, size) = (Ino::ROOT, data.len() as u64);
        let mut names = path.split('/').peekable();
        while let Some(name) = names.next() {
            let inode = match names.peek() {
                Some(_) => root,
                None => Inode { size, allocated: size, ..new(Kind::File, 0o644) },
            };
            parent = *named.entry((parent, name)).or_insert_with(|| {
                let (ino, name) = (Ino(inodes.len() as u64 + 1), Bytes::from(name.to_owned()));
                inodes.insert(ino, inode);
                let is_directory = u32::from(inode.kind == Kind::Directory);
                inodes.entry(parent).and_modify(|dir| dir.nlink += is_directory);
                items.push((Key::Link { ino, parent, name: name.clone() }, Bytes::new()));
                let entry = Entry { ino, kind: inode.kind };
                items.push((Key::Entry { dir: parent, name }, entry.encode()));
                ino
            });
        }
        let extent = Extent::Inline(Bytes::copy_from_slice(data));
        items.push((Key::Extent { ino: parent, offset: 0 }, extent.encode()));
    }
    items.extend(inodes.iter().map(|(ino, inode)| (Key::Inode(*ino), inode.encode())));
    let edits = items.into_iter().map(|(key, value)| (key.encode(), Some(value))).collect();
    let root = Tree::empty(writer.chunks().clone(), &root).with(&edits).fold(writer).await?;
    writer.flush().await?;
    Ok(root)
}
