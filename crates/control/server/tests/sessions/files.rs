//! Writing and reading files as a host would, with no file system.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{BaseId, Change, ChunkRef, Edits, LeaseId, Position, Result, SessionId};
use forklog_core::{Snapshot, StorePacks, Timestamp};
use forklog_ledger::history;
use forklog_protocol::api::*;
use forklog_protocol::node::{Append, Fold, Grant};
use forklog_tree::{Chunks, Entry, Ino, Inode, Key, Kind, PackWriter, Tree};

use crate::rig::Rig;

pub const LARGE: usize = 300_000;
const NOW: Timestamp = Timestamp { seconds: 1_700_000_000, nanos: 0 };

/// A file's name, and a hash of its bytes.
pub type Contents = BTreeMap<String, blake3::Hash>;

/// Edits one tree, under one upload.
struct Editor {
    writer: PackWriter,
    tree: Tree,
    files_made: u32,
}

pub struct Mounted<'a> {
    rig: &'a Rig,
    editor: Editor,
    host: String,
    pub lease: LeaseId,
    pub position: Position,
}

impl Editor {
    /// Gives a file `size` bytes that no other version has, or removes it.
    async fn set(&mut self, name: &str, size: Option<usize>) -> Edits {
        self.files_made += 1;
        let (name, parent) = (Bytes::from(name.to_owned()), Ino::ROOT);
        let fresh = Ino((self.writer.upload().number << 24) + u64::from(self.files_made));
        let ino = self.tree.lookup(parent, &name).await.unwrap().map_or(fresh, |entry| entry.ino);
        let old = self.tree.extents(ino, 0..u64::MAX).await.unwrap();
        let mut edits =
            Vec::from_iter(old.iter().map(|it| (Key::Extent { ino, offset: it.0 }, None)));

        let mut data = vec![0; size.unwrap_or(0)];
        blake3::Hasher::new().update(&fresh.0.to_le_bytes()).finalize_xof().fill(&mut data);
        let mut offset = 0;
        for extent in self.writer.put_data(vec![data.into()]).await.unwrap().concat() {
            edits.push((Key::Extent { ino, offset }, Some(extent.encode())));
            offset += extent.len();
        }
        let inode = Inode { size: offset, allocated: offset, ..Inode::new(Kind::File, 0o644, NOW) };
        let entry = Entry { ino, kind: Kind::File };
        edits.push((Key::Inode(ino), size.map(|_| inode.encode())));
        edits.push((Key::Link { ino, parent, name: name.clone() }, size.map(|_| Bytes::new())));
        edits.push((Key::Entry { dir: parent, name }, size.map(|_| entry.encode())));
        let edits = edits.into_iter().map(|(key, value)| (key.encode(), value)).collect();
        self.tree = self.tree.with(&edits);
        edits
    }

    async fn fold(&mut self) -> ChunkRef {
        let root = self.tree.fold(&self.writer).await.unwrap();
        self.writer.flush().await.unwrap();
        self.tree = Tree::open(self.writer.chunks().clone(), &Snapshot::of_root(root));
        root
    }
}

impl Mounted<'_> {
    /// Uploads a file's data, and gives the record that would save it.
    pub async fn upload(&mut self, name: &str, size: usize) -> Append {
        let edits = self.editor.set(name, Some(size)).await;
        self.editor.writer.flush().await.unwrap();
        Append::new(self.lease, self.position, Change::Edits(edits))
    }

    pub async fn write(&mut self, name: &str, size: usize) {
        let append = self.upload(name, size).await;
        self.append(append.change).await;
    }

    pub async fn remove(&mut self, name: &str) {
        let edits = self.editor.set(name, None).await;
        self.append(Change::Edits(edits)).await;
    }

    /// Saves the files as one pack and a new root.
    pub async fn write_folded(&mut self, files: &[(&str, usize)]) {
        for (name, size) in files {
            self.editor.set(name, Some(*size)).await;
        }
        let root = self.editor.fold().await;
        self.append(Change::Root(root)).await;
    }

    pub async fn folded(&mut self) -> Fold {
        Fold { lease: self.lease, position: self.position, root: self.editor.fold().await }
    }

    pub async fn append(&mut self, change: Change) {
        self.position = self.rig.ok(Append::new(self.lease, self.position, change)).await.position;
        self.rig.host(&self.host, |host| {
            host.grants.entry(self.lease).and_modify(|grant| grant.position = self.position);
        });
    }

    pub async fn pause(self) {
        self.rig.ok(Pause { lease: self.lease }).await;
    }
}

impl Rig {
    /// With an empty cache.
    pub fn chunks(&self) -> Chunks {
        Chunks::new(Arc::new(StorePacks::new(self.store.clone())), 16 << 20)
    }

    pub async fn import(&self, name: Option<&str>, files: &[(&str, usize)]) -> BaseId {
        self.ok(self.upload_base(self.begin_import(name, None), files).await).await.base
    }

    pub fn begin_import(&self, name: Option<&str>, from: Option<BaseId>) -> BeginImport {
        let (name, from) = (name.map(str::to_owned), from.map(|from| from.to_string()));
        BeginImport { source: "dir".into(), name, from, key: self.key() }
    }

    /// `files` replace those of the same names in the base that the import follows on from.
    pub async fn upload_base(&self, begin: BeginImport, files: &[(&str, usize)]) -> FinishImport {
        let key = begin.key.clone();
        let ImportBegun::Open { upload, from } = self.ok(begin).await else { panic!("a repeat") };
        let tree = match from {
            Some(root) => Tree::open(self.chunks(), &Snapshot::of_root(root)),
            None => Tree::empty(self.chunks(), &Inode::new(Kind::Directory, 0o755, NOW)),
        };
        let writer = PackWriter::new(tree.chunks().clone(), upload);
        let mut editor = Editor { writer, tree, files_made: 0 };
        for (name, size) in files {
            editor.set(name, Some(*size)).await;
        }
        FinishImport { upload, root: editor.fold().await, key }
    }

    pub async fn mount(&self, session: SessionId) -> Mounted<'_> {
        self.mounted(self.ok(self.resume(session, Some("a"))).await)
    }

    pub fn mounted(&self, Resumed { host, lease, .. }: Resumed) -> Mounted<'_> {
        let Grant { upload, position, files, .. } =
            self.host(&host, |it| it.grants[&lease].clone());
        let tree = Tree::open(self.chunks(), &files.snapshot);
        let editor =
            Editor { writer: PackWriter::new(tree.chunks().clone(), upload), tree, files_made: 0 };
        Mounted { rig: self, editor, host, lease, position }
    }

    /// Resumes, saves each file in a record of its own, and pauses.
    pub async fn write(&self, session: SessionId, files: &[(&str, usize)]) {
        let mut mount = self.mount(session).await;
        for (name, size) in files {
            mount.write(name, *size).await;
        }
        mount.pause().await;
    }

    pub async fn snapshot(&self, point: Point) -> Snapshot {
        history::snapshot(&self.shard(point.session.shard()).view(), point).await.unwrap()
    }

    pub async fn head(&self, session: SessionId) -> Point {
        Point { session, position: self.ok(Show { session }).await.position }
    }

    /// Reads every byte from the store.
    pub async fn contents_at(&self, point: Point) -> Result<Contents> {
        let tree = Tree::open(self.chunks(), &self.snapshot(point).await);
        let mut contents = Contents::new();
        for (entry, inode) in tree.entries_plus(Ino::ROOT, None, usize::MAX).await? {
            let bytes = tree.read(entry.entry.ino, 0, inode.size as usize).await?;
            contents.insert(String::from_utf8_lossy(&entry.name).into(), blake3::hash(&bytes));
        }
        Ok(contents)
    }

    pub async fn contents(&self, session: SessionId) -> Contents {
        self.contents_at(self.head(session).await).await.unwrap()
    }

    /// The files at every retained position of every session.
    pub async fn everything(&self) -> BTreeMap<Point, Contents> {
        let mut all = BTreeMap::new();
        for info in self.ok(ListSessions::default()).await.sessions {
            for position in (info.oldest.0..=info.position.0).map(Position) {
                let point = Point { session: info.session, position };
                let contents = self.contents_at(point).await;
                all.insert(point, contents.unwrap_or_else(|error| panic!("{point}: {error}")));
            }
        }
        all
    }

    /// The ledger's rows in all shards, counters and names aside.
    pub async fn rows(&self) -> usize {
        let mut rows = 0;
        for leader in self.node().leaders() {
            let all = Bytes::from_static(&[0])..Bytes::from_static(&[0xff]);
            let found = leader.shard.scan(all, usize::MAX).await.unwrap();
            rows += found.iter().filter(|(key, _)| !b"chmn".contains(&key[0])).count();
        }
        rows - self.answers().await
    }

    /// The rows that stop late copies of calls. They go after a week, and not with what they name.
    pub async fn answers(&self) -> usize {
        let range = Bytes::from_static(b"kanswer")..Bytes::from_static(b"kanswes");
        let mut answers = 0;
        for leader in self.node().leaders() {
            answers += leader.shard.scan(range.clone(), usize::MAX).await.unwrap().len();
        }
        answers
    }
}
