//! Turns what a cut has read into changes of a workspace.
//!
//! The tree is not whole in between. An inode is made before it has a name, and one that loses its last
//! name stays until every name is set, since it may only have moved.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::Error;
use forklog_tree::{Entry, Ino, Inode, Key, Kind, Numbering};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Id;
use super::disk::{Stat, is_carried};
use super::mending::{Rewritten, Unsound};
use super::spool::{Attributes, Change, Spool};
use crate::fault::Outcome;
use crate::ops::stored_id;
use crate::save::Touches;
use crate::txn::{Plan, Txn, xattr_bytes};
use crate::view::Step;
use crate::{Errno, FsResult, Workspace};

/// Old data is compared with new in pages of this size, and only those that differ are written.
const PAGE_BYTES: usize = 4096;
/// Writing the new data is always right, so the old is worth only a short wait for the store.
const COMPARE_TIMEOUT: Duration = Duration::from_millis(50);
/// How many names of a removed directory are listed at a time.
const NAMES_PER_PAGE: usize = 1024;

/// Where the ids and numbers of a lease's new inodes come from.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Allocation {
    /// The tree has no id in the long range that this starts.
    first_id: Ino,
    /// The high half of each number. The low half is ext4's, which git has put in its index and
    /// compares. Once a tree has used up its eras, numbers are counted, and git reads those files again.
    era: Option<u64>,
}

struct Applier<'a> {
    files: &'a Workspace,
    allocation: &'a mut Option<Allocation>,
    /// The inodes that may have been left with no name.
    unnamed: BTreeSet<Ino>,
    /// The file whose old data was last found slow to read.
    slow: Option<Ino>,
    /// The files that are stored whole.
    unsound: BTreeSet<Ino>,
    /// The file that has last been given new bytes.
    edited: Option<Ino>,
    rewritten: Rewritten,
}

/// Fails a workspace that is left with a part of a cut.
struct Unfinished<'a>(&'a Workspace);

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.fail(Error::internal("a cut of the lease's disk was given up half way"));
    }
}

/// Returns the files that turn out to be [unsound](super::mending), apart from those that already are.
pub async fn apply(
    files: &Workspace,
    allocation: &mut Option<Allocation>,
    spool: &mut Spool,
    unsound: &Unsound,
) -> io::Result<Unsound> {
    let unfinished = Unfinished(files);
    let mut applier = Applier {
        files,
        allocation,
        unnamed: BTreeSet::new(),
        slow: None,
        unsound: unsound.values().copied().collect(),
        edited: None,
        rewritten: Rewritten::default(),
    };
    let applied = applier.apply_all(spool).await;
    std::mem::forget(unfinished);
    applied.inspect_err(|cause| {
        files.fail(Error::invalid(format!("the lease's disk cannot be saved: {cause}")));
    })?;
    let saved = files.shared.view().live.saved.clone();
    Ok(applier.rewritten.unsound(&saved).await)
}

impl<'a> Applier<'a> {
    async fn apply_all(&mut self, spool: &mut Spool) -> io::Result<()> {
        while !spool.is_empty() {
            for change in spool.pop().await? {
                self.apply(change).await?;
            }
        }
        while let Some(ino) = self.unnamed.pop_first() {
            self.drop_if_unnamed(ino).await?;
        }
        Ok(())
    }

    async fn apply(&mut self, change: Change) -> FsResult<()> {
        match change {
            Change::Made { id, stat } => self.make(id, &stat).await,
            Change::Data { id, offset, bytes } => self.write(self.ino(id)?, offset, &bytes).await,
            Change::Hole { id, range } => self.punch(self.ino(id)?, range).await,
            Change::Attributes { id, attributes } => {
                let (ino, stat) = (self.ino(id)?, &attributes.stat);
                if self.set(ino, &attributes).await? && self.edited != Some(ino) {
                    let saved = self.files.shared.view().live.saved.clone();
                    self.rewritten.add(&saved, ino, stat).await;
                }
                Ok(())
            }
            Change::Name { dir, name, child } => {
                let entry = match child {
                    Some(child) => Some(Entry { ino: self.ino(child.id)?, kind: child.kind }),
                    None => None,
                };
                self.set_name(self.ino(dir)?, &name, entry).await
            }
        }
    }

    fn ino(&self, id: Id) -> FsResult<Ino> {
        match (id, *self.allocation) {
            (Id::Inherited(ino), _) => Ok(ino),
            (Id::Made(serial), Some(it)) if serial < Numbering::FREE_IDS => {
                Ok(Ino(it.first_id.0 + serial))
            }
            _ => Err(Errno::OVERFLOW),
        }
    }

    /// Programs have made these changes already, so no quota refuses them and no cut holds them back.
    async fn change<'b, T, F>(&self, plan: impl Fn(Txn<'b>) -> F) -> FsResult<T>
    where
        'a: 'b,
        F: Future<Output = Outcome<Plan<'b, T>>>,
    {
        let unlimited = |mut txn: Txn<'b>| {
            txn.allow_growth_to(i64::MAX as u64);
            plan(txn)
        };
        let saver = self.files.leased().or(Err(Errno::ROFS))?;
        saver.spill_if_full().await.map_err(|cause| self.files.fail(cause)).or(Err(Errno::IO))?;
        self.files.change(Touches::MappedPages, unlimited).await
    }

    async fn allocate(&self) -> FsResult<Allocation> {
        let writer = self.files.upload().or(Err(Errno::ROFS))?;
        self.change(|mut txn| async move {
            let first_id = Numbering::free_ids(&txn.view.live.tree, writer).await?;
            let mut numbering = txn.numbering().await?;
            let era = numbering.take_era();
            txn.put_numbering(numbering);
            txn.done(Allocation { first_id, era })
        })
        .await
    }

    async fn make(&mut self, id: Id, stat: &Stat) -> FsResult<()> {
        let Allocation { era, .. } = match *self.allocation {
            Some(allocation) => allocation,
            None => self.allocate().await.inspect(|it| *self.allocation = Some(*it))?,
        };
        let (ino, owner) = (self.ino(id)?, self.files.owner());
        self.change(|mut txn| async move {
            let number = match era {
                Some(era) => era << 32 | u64::from(stat.number),
                None => {
                    let mut numbering = txn.numbering().await?;
                    let number = numbering.take();
                    txn.put_numbering(numbering);
                    number
                }
            };
            let mut inode = Inode { number: Some(number), ..Inode::new(stat.kind, 0, stat.btime) };
            inode.nlink -= u32::from(stat.kind != Kind::Directory);
            inode.uid = stored_id(&txn, stat.uid, owner.uid).await?;
            inode.gid = stored_id(&txn, stat.gid, owner.gid).await?;
            txn.push(Step::MadeInode { number });
            txn.put(ino, &inode);
            txn.done(())
        })
        .await
    }

    /// Writes the pages that differ. That keeps a database's saves small, and a copy that overlayfs has
    /// made of an inherited file costs only what was then written to it.
    async fn write(&mut self, ino: Ino, offset: u64, new: &[u8]) -> FsResult<()> {
        let (old, mut parts) =
            (self.old_data(ino, offset, new.len()).await, Vec::<Range<_>>::new());
        for start in (0..new.len()).step_by(PAGE_BYTES) {
            let page = start..new.len().min(start + PAGE_BYTES);
            match parts.last_mut() {
                _ if old.get(page.clone()) == Some(&new[page.clone()]) => {}
                Some(last) if last.end == start => last.end = page.end,
                _ => parts.push(page),
            }
        }
        for Range { start, end } in parts {
            self.edited = Some(ino);
            self.change(|mut txn| async move {
                if let Some(mut inode) = txn.view.live.tree.inode(ino).await? {
                    txn.write(ino, &mut inode, offset + start as u64, &new[start..end]).await?;
                    txn.put(ino, &inode);
                }
                txn.done(())
            })
            .await?;
        }
        Ok(())
    }

    /// What the workspace has there, or nothing if that is slow to get or damaged.
    async fn old_data(&mut self, ino: Ino, offset: u64, len: usize) -> Bytes {
        if self.slow == Some(ino) || self.unsound.contains(&ino) {
            return Bytes::new();
        }
        let read = async {
            let view = self.files.shared.view();
            let size = view.live.tree.inode(ino).await?.map_or(0, |inode| inode.size);
            let range = offset.min(size)..size.min(offset + len as u64);
            if range.is_empty() {
                return Ok(Bytes::new());
            }
            let extents = view.live.extents(ino, range.clone()).await?;
            view.live.saved.chunks().read_extents(&extents, range).await
        };
        timeout(COMPARE_TIMEOUT, read).await.ok().and_then(Result::ok).unwrap_or_else(|| {
            self.slow = Some(ino);
            Bytes::new()
        })
    }

    async fn punch(&self, ino: Ino, Range { start, end }: Range<u64>) -> FsResult<()> {
        self.change(|mut txn| async move {
            if let Some(mut inode) = txn.view.live.tree.inode(ino).await? {
                txn.punch(ino, &mut inode, start..end).await?;
                txn.put(ino, &inode);
            }
            txn.done(())
        })
        .await
    }

    /// Returns whether it is a file that has kept its size and got a new mtime.
    async fn set(&self, ino: Ino, attributes: &Attributes) -> FsResult<bool> {
        let (Attributes { stat, xattrs, target }, owner) = (attributes, self.files.owner());
        self.change(|mut txn| async move {
            // A copy in the index can outlast its file's last name, and is then nothing to save.
            let Some(mut inode) = txn.view.live.tree.inode(ino).await? else {
                return txn.done(false);
            };
            if inode.kind != stat.kind {
                return Err(Errno::STALE.into());
            }
            let is_rewritten =
                inode.kind == Kind::File && inode.size == stat.size && inode.mtime != stat.mtime;
            if inode.kind == Kind::File && stat.size < inode.size {
                txn.truncate(ino, &mut inode, stat.size).await?;
            }
            if target.is_some() {
                txn.push(Step::Set(Key::Target(ino), target.clone()));
            }
            set_xattrs(&mut txn, ino, xattrs).await?;
            let uid = stored_id(&txn, stat.uid, owner.uid).await?;
            let gid = stored_id(&txn, stat.gid, owner.gid).await?;
            // An owner that is shown as before stays as it was stored, or merges would see a change.
            let keep = |old: Option<u32>, owner, shown, new| {
                if old.unwrap_or(owner) == shown { old } else { new }
            };
            let Stat { mode, size, rdev, atime, mtime, ctime, .. } = *stat;
            let uid = keep(inode.uid, owner.uid, stat.uid, uid);
            let gid = keep(inode.gid, owner.gid, stat.gid, gid);
            txn.put(ino, &Inode { uid, gid, mode, size, rdev, atime, mtime, ctime, ..inode });
            txn.done(is_rewritten)
        })
        .await
    }

    async fn set_name(&mut self, dir: Ino, name: &[u8], new: Option<Entry>) -> FsResult<()> {
        let replace = self.change(|mut txn| async move {
            let old = txn.entry(dir, name).await?;
            if old == new {
                return txn.done(None);
            }
            let mut subdirectories = 0;
            for (entry, links) in [(old, -1), (new, 1)] {
                let Some(entry) = entry else { continue };
                match links {
                    1 => txn.add_name(dir, name, entry),
                    _ => txn.remove_name(dir, name, entry.ino),
                }
                if entry.kind == Kind::Directory {
                    subdirectories += links;
                } else {
                    add_links(&mut txn, entry.ino, links).await?;
                }
            }
            if subdirectories != 0 {
                add_links(&mut txn, dir, subdirectories).await?;
            }
            txn.done(old)
        });
        let old = replace.await?;
        self.unnamed.extend(old.map(|entry| entry.ino));
        Ok(())
    }

    /// A directory takes along whatever is named only in it.
    async fn drop_if_unnamed(&mut self, ino: Ino) -> FsResult<()> {
        loop {
            let drop = self.change(|mut txn| async move {
                let (inode, tree) = (txn.inode(ino).await?, &txn.view.live.tree);
                let (is_named, inside) = match inode.kind {
                    Kind::Directory if tree.links(ino).await?.is_empty() => {
                        (false, tree.entries(ino, None, NAMES_PER_PAGE).await?)
                    }
                    kind => (kind == Kind::Directory || inode.nlink > 0, Vec::new()),
                };
                if !is_named && inside.is_empty() {
                    txn.drop_link(ino).await?;
                }
                txn.done(inside)
            });
            let inside = drop.await?;
            if inside.is_empty() {
                self.files.forget(ino.0);
                return Ok(());
            }
            for named in inside {
                self.set_name(ino, &named.name, None).await?;
            }
        }
    }
}

async fn add_links(txn: &mut Txn<'_>, ino: Ino, links: i32) -> Outcome<()> {
    let old = txn.inode(ino).await?;
    let nlink = old.nlink.saturating_add_signed(links);
    if old.kind != Kind::Directory {
        txn.push(Step::Linked(i64::from(nlink.max(1)) - i64::from(old.nlink.max(1))));
    }
    txn.put(ino, &Inode { nlink, ..old });
    Ok(())
}

async fn set_xattrs(txn: &mut Txn<'_>, ino: Ino, new: &[(Bytes, Bytes)]) -> Outcome<()> {
    let mut old = txn.view.live.tree.xattrs(ino).await?;
    old.retain(|(name, _)| is_carried(name));
    for (name, value) in old.iter().filter(|it| !new.contains(it)) {
        txn.grow(ino, -xattr_bytes(name, value))?;
        txn.push(Step::Set(Key::Xattr { ino, name: name.clone() }, None));
    }
    for (name, value) in new.iter().filter(|it| !old.contains(it)) {
        txn.grow(ino, xattr_bytes(name, value))?;
        txn.push(Step::Set(Key::Xattr { ino, name: name.clone() }, Some(value.clone())));
    }
    Ok(())
}
