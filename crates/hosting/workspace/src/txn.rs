//! Planning a change. A plan may wait for the store, fail or be dropped, and changes nothing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Timestamp, UploadId};
use forklog_tree::{Entry, Ino, Inode, Key, Kind, Numbering};

use crate::fault::{Outcome, ensure};
use crate::pieces::WHOLE_FILE;
use crate::view::{Step, View};
use crate::{Errno, FsResult, Limits};

/// Its reads see `view`, and not its own steps.
pub struct Txn<'a> {
    pub view: Arc<View>,
    pub now: Timestamp,
    upload: UploadId,
    limits: &'a Limits,
    growth_bytes_max: u64,
    steps: Vec<Step<'a>>,
}

/// A change that is ready to apply, and its answer.
pub struct Plan<'a, T> {
    pub steps: Vec<Step<'a>>,
    pub answer: T,
}

impl<'a> Txn<'a> {
    pub fn new(view: Arc<View>, now: Timestamp, upload: UploadId, limits: &'a Limits) -> Self {
        let growth_bytes_max = limits.quota_bytes;
        Self { view, now, upload, limits, growth_bytes_max, steps: Vec::with_capacity(6) }
    }

    /// For stores to mapped pages, which have been made already and so cannot be refused.
    pub fn allow_growth_to(&mut self, bytes: u64) {
        self.growth_bytes_max = bytes;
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

    /// Gives `inode` its number, and returns its id. A plan can do this only once.
    pub async fn new_ino(&mut self, inode: &mut Inode) -> Outcome<Ino> {
        self.check_inode_quota()?;
        let tree = &self.view.live.tree;
        let mut numbering = self.numbering().await?;
        let is_orphan = |ino| self.view.is_orphan(ino);
        let (number, ino) = numbering.take_with_id(tree, self.upload, is_orphan).await?;
        inode.number = Some(number);
        self.push(Step::MadeInode { number });
        if inode.nlink > 0 {
            self.put_numbering(numbering);
        }
        Ok(ino)
    }

    pub async fn numbering(&self) -> Outcome<Numbering> {
        Ok(Numbering::of(&self.view.live.tree).await?.past(self.view.last_number))
    }

    pub fn put_numbering(&mut self, numbering: Numbering) {
        self.push(Step::Set(Key::NextNumber, Some(numbering.encode())));
    }

    pub fn check_inode_quota(&self) -> FsResult<()> {
        ensure(self.view.growth.inodes < self.limits.quota_inodes as i64, Errno::DQUOT)
    }

    /// Counts a change in the size of an inode's data or xattrs against the quota.
    pub fn grow(&mut self, ino: Ino, bytes: i64) -> FsResult<()> {
        let fits = self.view.growth.bytes + bytes <= self.growth_bytes_max as i64;
        self.push(Step::Grew(ino, bytes));
        ensure(fits || bytes <= 0, Errno::DQUOT)
    }

    /// Stores an inode with the times that it has.
    pub fn put(&mut self, ino: Ino, inode: &Inode) {
        self.push(Step::Set(Key::Inode(ino), Some(inode.encode())));
    }

    /// Stores an inode whose attributes have changed.
    pub fn put_changed(&mut self, ino: Ino, inode: &mut Inode) {
        inode.ctime = self.now;
        self.put(ino, inode);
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
        if inode.nlink > 0 {
            self.push(Step::Linked(-1));
        } else {
            let tree = &self.view.live.tree;
            let mut keys = vec![(Key::Inode(ino).encode(), inode.encode())];
            let mut bytes = inode.allocated as i64;
            for (name, value) in tree.xattrs(ino).await? {
                bytes += xattr_bytes(&name, &value);
                keys.push((Key::Xattr { ino, name }.encode(), value));
            }
            if inode.kind == Kind::Symlink {
                keys.push((Key::Target(ino).encode(), tree.target(ino).await?));
            }
            self.push(Step::Orphan { ino, keys, bytes, linkable: false });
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
        let added =
            data.len() as u64 - self.view.files_of(ino).allocated(ino, inode, offset..end).await?;
        self.grow(ino, added as i64)?;
        inode.allocated += added;
        self.push(Step::Write { ino, offset, data });
        if offset < inode.size {
            self.push(Step::Rewrote(ino));
        }
        inode.size = inode.size.max(end);
        Ok(())
    }

    /// Drops the data from `size` on, and leaves it to the caller to resize and store `inode`.
    pub async fn truncate(&mut self, ino: Ino, inode: &mut Inode, size: u64) -> Outcome<()> {
        self.punch(ino, inode, size..WHOLE_FILE.end).await
    }

    /// Drops the data in `range`, and leaves it to the caller to store `inode`.
    pub async fn punch(&mut self, ino: Ino, inode: &mut Inode, range: Range<u64>) -> Outcome<()> {
        let freed = self.view.files_of(ino).allocated(ino, inode, range.clone()).await?;
        self.push(Step::Rewrote(ino));
        if freed > 0 {
            self.grow(ino, -(freed as i64))?;
            inode.allocated = inode.allocated.saturating_sub(freed);
            self.push(Step::Punch { ino, range });
        }
        Ok(())
    }

    fn set_name(&mut self, dir: Ino, name: &[u8], ino: Ino, entry: Option<Entry>) {
        let name = Bytes::copy_from_slice(name);
        let link = Key::Link { ino, parent: dir, name: name.clone() };
        self.push(Step::Set(link, entry.map(|_| Bytes::new())));
        self.push(Step::Set(Key::Entry { dir, name }, entry.map(|entry| entry.encode())));
    }
}

/// What an extended attribute counts for, in the quota and in the limit for one inode.
pub fn xattr_bytes(name: &[u8], value: &[u8]) -> i64 {
    (name.len() + 1 + value.len()) as i64
}
