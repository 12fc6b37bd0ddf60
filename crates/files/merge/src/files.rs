//! One tree as a merge reads it: by path, charged to the merge's job, and with nothing read twice
//! that many paths share.
//!
//! Paths mostly come in order, so a path is resolved from where it parts with the one before. A
//! file with several names is loaded once. The cost is then linear in depth and in links.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result};
use forklog_tree::{Chunks, Entry, Extent, Ino, Inode, Kind, Link, Tree};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::file::{File, Version};
use crate::path::{PATH_BYTES_MAX, Path, checked, join};
use crate::read_set::ReadSet;

/// What an allocation costs besides its bytes, with its place in a collection.
pub const ITEM_BYTES: u64 = 64;

/// Cloning is cheap, and clones share what they have read.
#[derive(Clone)]
pub struct Files(Arc<Shared>);

struct Shared {
    tree: Tree,
    job: Arc<Reservation>,
    trail: Mutex<Trail>,
    parents: Mutex<Parents>,
    reads: Mutex<ReadSet>,
    linked: Memo<Ino, Arc<File>>,
}

/// The way to the last path that was resolved, as far as it exists.
#[derive(Default)]
struct Trail {
    path: Path,
    /// Where each name ends in `path`, and what it stands for.
    steps: Vec<(usize, Entry)>,
}

/// The ways from directories up to the root.
#[derive(Default)]
struct Parents {
    links: HashMap<Ino, Link>,
    last: Option<(Ino, Path)>,
}

/// Works each answer out once, also for callers that ask at the same time.
pub struct Memo<K, V>(Mutex<HashMap<K, Arc<OnceCell<V>>>>);

impl Files {
    pub fn new(tree: Tree, job: Arc<Reservation>) -> Self {
        let (trail, parents, linked) = (Mutex::default(), Mutex::default(), Memo::default());
        Self(Arc::new(Shared { tree, job, trail, parents, reads: Mutex::default(), linked }))
    }

    pub fn ptr_eq(left: &Self, right: &Self) -> bool {
        Arc::ptr_eq(&left.0, &right.0)
    }

    /// What is read through this is not recorded, so it counts as reading everything.
    pub fn tree(&self) -> &Tree {
        self.0.reads.lock().add_everything();
        &self.0.tree
    }

    pub fn chunks(&self) -> &Chunks {
        self.0.tree.chunks()
    }

    pub fn job(&self) -> &Reservation {
        &self.0.job
    }

    /// What has been read so far, and the tree for reads that nothing will ask about.
    pub fn finish(&self) -> (ReadSet, Tree) {
        (std::mem::take(&mut self.0.reads.lock()), self.0.tree.clone())
    }

    pub async fn lookup(&self, dir: Ino, name: &[u8]) -> Result<Option<Entry>> {
        self.0.reads.lock().add_lookup(dir, name);
        self.0.tree.lookup(dir, name).await
    }

    async fn links(&self, ino: Ino) -> Result<Vec<Link>> {
        self.0.reads.lock().add_inode(ino);
        self.0.tree.links(ino).await
    }

    /// It follows no symlink. `path` has no empty name, `.` or `..`.
    pub async fn resolve(&self, path: &[u8]) -> Result<Option<Entry>> {
        let (mut end, mut entry) = self.0.trail.lock().nearest(path);
        while end < path.len() {
            let start = end + usize::from(end > 0);
            let name = path[start..].split(|&byte| byte == b'/').next().unwrap_or_default();
            if entry.kind != Kind::Directory {
                return Ok(None);
            }
            let Some(found) = self.lookup(entry.ino, name).await? else { return Ok(None) };
            self.0.trail.lock().step(entry.ino, end, name, found);
            (end, entry) = (start + name.len(), found);
        }
        Ok(Some(entry))
    }

    pub async fn at(&self, path: &[u8]) -> Result<Version> {
        match self.resolve(path).await? {
            Some(entry) => self.load(entry.ino).await.map(Some),
            None => Ok(None),
        }
    }

    /// As [`at`](Self::at), for a small part of the cost.
    pub async fn inode_at(&self, path: &[u8]) -> Result<Option<(Ino, Inode)>> {
        let Some(Entry { ino, .. }) = self.resolve(path).await? else { return Ok(None) };
        self.0.reads.lock().add_inode(ino);
        Ok(Some((ino, self.0.tree.named_inode(ino).await?)))
    }

    pub async fn load(&self, ino: Ino) -> Result<Arc<File>> {
        self.0.reads.lock().add_inode(ino);
        let file = File::bare(&self.0.tree, ino).await?;
        match file.has_other_names() {
            true => self.0.linked.get(ino, || self.fill(file)).await,
            false => Box::pin(self.fill(file)).await,
        }
    }

    /// The start of a regular file, which is empty if there is none at that path.
    pub async fn read(&self, path: &[u8], limit: u64) -> Result<Bytes> {
        match self.resolve(path).await? {
            Some(Entry { ino, kind: Kind::File }) => self.read_inode(ino, limit).await,
            _ => Ok(Bytes::new()),
        }
    }

    pub async fn read_inode(&self, ino: Ino, limit: u64) -> Result<Bytes> {
        let file = self.load(ino).await?;
        self.job().charge(file.inode.size.min(limit)).await?;
        file.read(self.chunks(), limit).await
    }

    /// In order. `dir` is the path of `ino`.
    pub async fn children(&self, dir: &[u8], ino: Ino) -> Result<Vec<(Path, Entry)>> {
        self.0.reads.lock().add_listing(ino);
        let entries =
            self.0.tree.entries_within(ino, self.job(), ITEM_BYTES + dir.len() as u64).await?;
        entries.into_iter().map(|it| Ok((checked(join(dir, &it.name))?, it.entry))).collect()
    }

    /// Every name of an inode in order, and none if the tree lacks it.
    pub async fn paths_of(&self, ino: Ino) -> Result<Vec<Path>> {
        if ino == Ino::ROOT {
            return Ok(vec![Path::new()]);
        }
        let mut paths = Vec::new();
        for link in self.links(ino).await? {
            paths.push(self.path_of(&link).await?);
        }
        paths.sort();
        Ok(paths)
    }

    pub async fn path_of(&self, link: &Link) -> Result<Path> {
        let (mut names, mut dir, mut len) = (Vec::new(), link.parent, 0);
        let mut path = loop {
            let known = {
                let parents = self.0.parents.lock();
                match &parents.last {
                    _ if dir == Ino::ROOT || len > PATH_BYTES_MAX => break Path::new(),
                    Some((last, path)) if *last == dir => break path.clone(),
                    _ => parents.links.get(&dir).cloned(),
                }
            };
            let above = match known {
                Some(above) => above,
                None => self.read_parent(dir).await?,
            };
            (dir, len) = (above.parent, len + above.name.len() + 1);
            names.push(above.name);
        };
        for name in names.iter().rev() {
            path.extend(&b"/"[..usize::from(!path.is_empty())]);
            path.extend(name);
        }
        let whole = checked(join(&path, &link.name))?;
        self.0.parents.lock().last = Some((link.parent, path));
        self.job().charge(ITEM_BYTES + whole.len() as u64).await?;
        Ok(whole)
    }

    async fn read_parent(&self, dir: Ino) -> Result<Link> {
        let missing =
            || Error::corrupt(format!("the way to directory {dir} is missing from its tree"));
        let link = self.links(dir).await?.pop().ok_or_else(missing)?;
        let link = Link { name: Bytes::copy_from_slice(&link.name), ..link };
        self.job().charge(2 * ITEM_BYTES + link.name.len() as u64).await?;
        self.0.parents.lock().links.insert(dir, link.clone());
        Ok(link)
    }

    /// Small values are copied, since a slice would keep its whole node in memory.
    async fn fill(&self, mut file: File) -> Result<Arc<File>> {
        let (tree, own) = (&self.0.tree, |bytes: &Bytes| Bytes::copy_from_slice(bytes));
        file.xattrs =
            tree.xattrs(file.ino).await?.iter().map(|it| (own(&it.0), own(&it.1))).collect();
        if file.inode.kind == Kind::Symlink {
            file.link_target = Some(own(&tree.target(file.ino).await?));
        }
        self.job().charge(file.weight()).await?;
        if file.is_regular() && file.inode.size > 0 {
            let mut pages = tree.extent_pages(file.ino, 0..file.inode.size);
            while let Some(mut page) = pages.try_next().await? {
                self.job().charge(File::weight_of(&page)).await?;
                for (_, extent) in &mut page {
                    if let Extent::Inline(bytes) = extent {
                        *bytes = own(bytes);
                    }
                }
                file.extents.append(&mut page);
            }
            file.extents.shrink_to_fit();
        }
        Ok(Arc::new(file))
    }
}

impl Trail {
    /// The longest start of `path` that is on the trail, and what it stands for.
    fn nearest(&self, path: &[u8]) -> (usize, Entry) {
        let shared = path.iter().zip(&self.path).take_while(|(a, b)| a == b).count();
        let ends_name = path.get(shared).is_none_or(|&byte| byte == b'/');
        let count = self.steps.partition_point(|(end, _)| *end < shared + usize::from(ends_name));
        self.steps[..count].last().copied().unwrap_or((0, Entry::ROOT))
    }

    /// Goes on from `dir`, whose path has `len` bytes, unless the trail has left it meanwhile.
    fn step(&mut self, dir: Ino, len: usize, name: &[u8], entry: Entry) {
        let count = self.steps.partition_point(|(end, _)| *end <= len);
        if self.steps[..count].last().map_or(Ino::ROOT, |(_, it)| it.ino) == dir {
            self.steps.truncate(count);
            self.path.truncate(len);
            self.path.extend(&b"/"[..usize::from(len > 0)]);
            self.path.extend(name);
            self.steps.push((self.path.len(), entry));
        }
    }
}

impl<K: std::hash::Hash + Eq, V: Clone> Memo<K, V> {
    pub async fn get<F>(&self, key: K, answer: impl FnOnce() -> F) -> Result<V>
    where
        F: Future<Output = Result<V>>,
    {
        let cell = self.0.lock().entry(key).or_default().clone();
        cell.get_or_try_init(|| Box::pin(answer())).await.cloned()
    }
}

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}
