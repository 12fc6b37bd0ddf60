//! Planning a change. A plan may wait for the store, fail or be dropped, and changes nothing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Timestamp, UploadId};
use forklog_tree::{Entry, Ino, Inode, Key, KeyRange, Kind};

use crate::fault::{Outcome, ensure};
use crate::view::{Step, View};
use crate::{Errno, Limits};

/// Keeps what open but unlinked files take, apart from their data, to about 75 MiB.
const ORPHAN_PIECES_MAX: usize = 1 << 18;

/// Its reads see `view`, and not its own steps.
pub struct Txn<'a> {
    pub view: Arc<View>,
    pub now: Timestamp,
    upload: UploadId,
    limits: &'a Limits,
    steps: Vec<Step<'a>>,
}

/// A change that is ready to apply, and its answer.
pub struct Plan<'a, T> {
    pub steps: Vec<Step<'a>>,
    pub answer: T,
}

impl<'a> Txn<'a> {
    pub fn new(view: Arc<View>, now: Timestamp, upload: UploadId, limits: &'a Limits) -> Self {
        Self { view, now, upload, limits, steps: Vec::with_capacity(6) }
    }

    pub fn done<T>(self, answer: T) -> Outcome<Plan<'a, T>> {
        Ok(Plan { steps: self.steps, answer })
    }

    pub fn push(&mut self, step: Step<'a>) {
        self.steps.push(step);
    }

    pub async fn inode(&self, ino: Ino) -> Outcome<Inode> {
        self.view.files_of(ino).inode(ino).await
    }

    /// A directory that has not been removed.
    pub async fn directory(&self, dir: Ino) -> Outcome<Inode> {
        let inode = self.inode(dir).await?;
        ensure(inode.kind == Kind::Directory, Errno::NOTDIR)?;
        ensure(inode.nlink > 0, Errno::NOENT)?;
        Ok(inode)
    }

    pub async fn entry(&self, dir: Ino, name: &[u8]) -> Outcome<Option<Entry>> {
        Ok(self.view.live.tree.lookup(dir, name).await?)
    }

    pub fn new_ino(&mut self) -> Outcome<Ino> {
        ensure(self.view.growth.inodes < self.limits.quota_inodes as i64, Errno::DQUOT)?;
        self.push(Step::MadeInode);
        Ok(Ino::fresh(self.upload, self.view.inodes_made).ok_or(Errno::NOSPC)?)
    }

    /// Stores an inode whose attributes have changed.
    pub fn put_changed(&mut self, ino: Ino, inode: &mut Inode) {
        inode.ctime = self.now;
        self.push(Step::Set(Key::Inode(ino), Some(inode.encode())));
    }

    /// Stores an inode whose data or entries have changed.
    pub fn put_modified(&mut self, ino: Ino, inode: &mut Inode) {
        inode.mtime = self.now;
        self.put_changed(ino, inode);
    }

    pub fn add_name(&mut self, dir: Ino, name: &[u8], entry: Entry) {
        self.set_name(dir, name, entry.ino, Some(entry));
    }

    pub fn remove_name(&mut self, dir: Ino, name: &[u8], ino: Ino) {
        self.set_name(dir, name, ino, None);
    }

    /// Counts one name fewer for `ino`, which becomes an orphan if it has none left.
    pub async fn drop_link(&mut self, ino: Ino) -> Outcome<()> {
        let mut inode = self.inode(ino).await?;
        inode.nlink = if inode.kind == Kind::Directory { 0 } else { inode.nlink.saturating_sub(1) };
        if inode.nlink == 0 {
            // An inode's xattrs and target lie between its links and its entries.
            let start = Key::xattrs_of(ino).start;
            let range = KeyRange { start, end: Some(Key::entries_of(ino).start) };
            let mut keys = self.view.live.tree.raw().scan(&range, usize::MAX).await?;
            keys.push((Key::Inode(ino).encode(), inode.encode()));
            self.push(Step::Orphan { ino, keys, allocated: inode.allocated, linkable: false });
        }
        self.put_changed(ino, &mut inode);
        Ok(())
    }

    /// Writes `data` at `offset`, and leaves it to the caller to store `inode`.
    pub async fn write(
        &mut self,
        ino: Ino,
        inode: &mut Inode,
        offset: u64,
        data: &'a [u8],
    ) -> Outcome<()> {
        let end = offset + data.len() as u64;
        let added = data.len() as u64 - self.replaced(ino, inode, offset..end).await?;
        let growth = self.view.growth.bytes + added as i64;
        ensure(added == 0 || growth <= self.limits.quota_bytes as i64, Errno::DQUOT)?;
        self.set_allocated(ino, inode, inode.allocated + added);
        self.push(Step::Write { ino, offset, data });
        inode.size = inode.size.max(end);
        Ok(())
    }

    /// Makes `range` a hole, and leaves it to the caller to store `inode`.
    pub async fn punch(&mut self, ino: Ino, inode: &mut Inode, range: Range<u64>) -> Outcome<()> {
        let freed = self.replaced(ino, inode, range.clone()).await?;
        if freed > 0 {
            self.set_allocated(ino, inode, inode.allocated.saturating_sub(freed));
            self.push(Step::Punch { ino, range });
        }
        Ok(())
    }

    /// How many bytes a new piece over `range` would hide.
    async fn replaced(&self, ino: Ino, inode: &Inode, range: Range<u64>) -> Outcome<u64> {
        let is_crowded = self.view.orphan_pieces >= ORPHAN_PIECES_MAX && self.view.is_orphan(ino);
        ensure(!is_crowded || (range.start == 0 && range.end >= inode.size), Errno::NOSPC)?;
        Ok(self.view.files_of(ino).allocated(ino, inode, range).await?)
    }

    fn set_allocated(&mut self, ino: Ino, inode: &mut Inode, new: u64) {
        self.push(Step::Allocated { ino, old: inode.allocated, new });
        inode.allocated = new;
    }

    fn set_name(&mut self, dir: Ino, name: &[u8], ino: Ino, entry: Option<Entry>) {
        let name = Bytes::copy_from_slice(name);
        let link = Key::Link { ino, parent: dir, name: name.clone() };
        self.push(Step::Set(link, entry.map(|_| Bytes::new())));
        self.push(Step::Set(Key::Entry { dir, name }, entry.map(|entry| entry.encode())));
    }
}
