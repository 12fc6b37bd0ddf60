//! Making, linking, removing and renaming.

use bytes::Bytes;
use forklog_tree::{Entry, Ino, Inode, Key, Kind, LINKS_MAX};
use rustix::fs::FileType;

use super::NAME_BYTES_MAX;
use super::acls::inherit_permissions;
use super::attrs::{PERMISSIONS, SET_GID, kind_of, stored_id};
use crate::fault::{Outcome, ensure};
use crate::save::Touches;
use crate::txn::Txn;
use crate::view::Step;
use crate::{Attr, Errno, FsResult, NewFile, RenameMode, Workspace};

const TARGET_BYTES_MAX: usize = 4095;

impl Workspace {
    pub async fn make(&self, dir: u64, name: &[u8], new: NewFile<'_>) -> FsResult<Attr> {
        check_name(name)?;
        let dir = Ino(dir);
        self.change(Touches::Metadata, |mut txn| async move {
            let mut parent = txn.directory(dir).await?;
            ensure(txn.entry(dir, name).await?.is_none(), Errno::EXIST)?;
            let (ino, inode) = self.make_named(&mut txn, (dir, &parent), name, new).await?;
            parent.nlink += links_to_parent(inode.kind);
            txn.put_modified(dir, &mut parent);
            txn.done(self.attr(ino, &inode))
        })
        .await
    }

    /// As `O_TMPFILE`: it has no name until [`link`](Self::link) gives it one.
    pub async fn make_unnamed(&self, dir: u64, new: NewFile<'_>) -> FsResult<Attr> {
        self.change(Touches::Metadata, |mut txn| async move {
            let parent = txn.directory(Ino(dir)).await?;
            let mut inode = Inode { nlink: 0, ..self.new_inode(&txn, &parent, new).await? };
            ensure(inode.kind == Kind::File, Errno::INVAL)?;
            let ino = txn.new_ino(&mut inode).await?;
            txn.push(Step::Orphan { ino, keys: Vec::new(), bytes: 0, linkable: true });
            inherit_permissions(&mut txn, Ino(dir), (ino, &mut inode), new.umask).await?;
            txn.put_changed(ino, &mut inode);
            txn.done(self.attr(ino, &inode))
        })
        .await
    }

    pub async fn link(&self, ino: u64, dir: u64, name: &[u8]) -> FsResult<Attr> {
        check_name(name)?;
        let (ino, dir) = (Ino(ino), Ino(dir));
        self.change(Touches::Metadata, |mut txn| async move {
            let mut parent = txn.directory(dir).await?;
            ensure(txn.entry(dir, name).await?.is_none(), Errno::EXIST)?;
            let mut inode = txn.inode(ino).await?;
            ensure(inode.kind != Kind::Directory, Errno::PERM)?;
            ensure(inode.nlink < LINKS_MAX, Errno::MLINK)?;
            if inode.nlink == 0 {
                ensure(txn.view.is_linkable_orphan(ino), Errno::NOENT)?;
                txn.push(Step::Adopt(ino));
                txn.put_numbering(txn.numbering().await?);
            } else {
                txn.check_inode_quota()?;
                txn.push(Step::Linked(1));
            }
            inode.nlink += 1;
            txn.put_changed(ino, &mut inode);
            txn.add_name(dir, name, Entry { ino, kind: inode.kind });
            txn.put_modified(dir, &mut parent);
            txn.done(self.attr(ino, &inode))
        })
        .await
    }

    pub async fn unlink(&self, dir: u64, name: &[u8]) -> FsResult<()> {
        self.remove(Ino(dir), name, false).await
    }

    pub async fn rmdir(&self, dir: u64, name: &[u8]) -> FsResult<()> {
        self.remove(Ino(dir), name, true).await
    }

    pub async fn rename(
        &self,
        (from_dir, from_name): (u64, &[u8]),
        (to_dir, to_name): (u64, &[u8]),
        mode: RenameMode,
    ) -> FsResult<()> {
        check_name(from_name)?;
        check_name(to_name)?;
        let (from_dir, to_dir) = (Ino(from_dir), Ino(to_dir));
        self.change(Touches::Metadata, |mut txn| async move {
            let mut from_parent = txn.directory(from_dir).await?;
            let mut to_parent = txn.directory(to_dir).await?;
            let moved = txn.entry(from_dir, from_name).await?.ok_or(Errno::NOENT)?;
            let other = txn.entry(to_dir, to_name).await?;
            check_rename(&txn, (from_dir, moved), (to_dir, other), mode).await?;
            if other == Some(moved) {
                return txn.done(());
            }

            txn.remove_name(from_dir, from_name, moved.ino);
            let mut from_links = -i64::from(links_to_parent(moved.kind));
            let mut to_links = -from_links;
            if let Some(other) = other {
                txn.remove_name(to_dir, to_name, other.ino);
                to_links -= i64::from(links_to_parent(other.kind));
                if mode == RenameMode::Exchange {
                    from_links += i64::from(links_to_parent(other.kind));
                    give_name(&mut txn, from_dir, from_name, other).await?;
                } else {
                    check_removable(&txn, other, moved.kind == Kind::Directory).await?;
                    txn.drop_link(other.ino).await?;
                }
            }
            give_name(&mut txn, to_dir, to_name, moved).await?;
            if let RenameMode::Whiteout { creator, .. } = mode {
                let whiteout = NewFile::new(FileType::CharacterDevice.as_raw_mode(), creator);
                self.make_named(&mut txn, (from_dir, &from_parent), from_name, whiteout).await?;
            }

            let add = |nlink: u32, links: i64| (i64::from(nlink) + links) as u32;
            if from_dir == to_dir {
                to_links += from_links;
            } else {
                from_parent.nlink = add(from_parent.nlink, from_links);
                txn.put_modified(from_dir, &mut from_parent);
            }
            to_parent.nlink = add(to_parent.nlink, to_links);
            txn.put_modified(to_dir, &mut to_parent);
            txn.done(())
        })
        .await
    }

    async fn remove(&self, dir: Ino, name: &[u8], as_directory: bool) -> FsResult<()> {
        check_name(name)?;
        self.change(Touches::Metadata, |mut txn| async move {
            let mut parent = txn.directory(dir).await?;
            let entry = txn.entry(dir, name).await?.ok_or(Errno::NOENT)?;
            check_removable(&txn, entry, as_directory).await?;
            txn.remove_name(dir, name, entry.ino);
            txn.drop_link(entry.ino).await?;
            parent.nlink = parent.nlink.saturating_sub(links_to_parent(entry.kind));
            txn.put_modified(dir, &mut parent);
            txn.done(())
        })
        .await
    }

    /// Leaves it to the caller to store `parent`.
    async fn make_named(
        &self,
        txn: &mut Txn<'_>,
        (dir, parent): (Ino, &Inode),
        name: &[u8],
        new: NewFile<'_>,
    ) -> Outcome<(Ino, Inode)> {
        let mut inode = self.new_inode(txn, parent, new).await?;
        let ino = txn.new_ino(&mut inode).await?;
        if inode.kind == Kind::Symlink {
            txn.push(Step::Set(Key::Target(ino), Some(Bytes::copy_from_slice(new.target))));
        } else {
            inherit_permissions(txn, dir, (ino, &mut inode), new.umask).await?;
        }
        txn.put_changed(ino, &mut inode);
        txn.add_name(dir, name, Entry { ino, kind: inode.kind });
        Ok((ino, inode))
    }

    async fn new_inode(&self, txn: &Txn<'_>, parent: &Inode, new: NewFile<'_>) -> Outcome<Inode> {
        let mut inode = Inode::new(kind_of(new.mode)?, (new.mode & PERMISSIONS) as u16, txn.now);
        inode.uid = stored_id(txn, new.creator.uid, self.owner().uid).await?;
        inode.gid = stored_id(txn, new.creator.gid, self.owner().gid).await?;
        let inherited = parent.mode & SET_GID;
        if inherited != 0 {
            inode.gid = parent.gid;
        }
        match inode.kind {
            Kind::Directory => inode.mode |= inherited,
            Kind::CharDevice | Kind::BlockDevice => inode.rdev = new.rdev,
            Kind::Symlink => {
                ensure(!new.target.is_empty(), Errno::NOENT)?;
                ensure(new.target.len() <= TARGET_BYTES_MAX, Errno::NAMETOOLONG)?;
                inode.size = new.target.len() as u64;
            }
            Kind::File | Kind::Fifo | Kind::Socket => {}
        }
        Ok(inode)
    }
}

fn check_name(name: &[u8]) -> FsResult<()> {
    ensure(name.len() <= NAME_BYTES_MAX, Errno::NAMETOOLONG)?;
    ensure(forklog_tree::is_name(name), Errno::INVAL)
}

/// A directory's `..` counts as a link to its parent.
fn links_to_parent(kind: Kind) -> u32 {
    u32::from(kind == Kind::Directory)
}

async fn check_removable(txn: &Txn<'_>, entry: Entry, as_directory: bool) -> Outcome<()> {
    if entry.kind != Kind::Directory {
        return Ok(ensure(!as_directory, Errno::NOTDIR)?);
    }
    ensure(as_directory, Errno::ISDIR)?;
    let first = txn.view.live.tree.entries(entry.ino, None, 1).await?;
    Ok(ensure(first.is_empty(), Errno::NOTEMPTY)?)
}

async fn check_rename(
    txn: &Txn<'_>,
    (from_dir, moved): (Ino, Entry),
    (to_dir, other): (Ino, Option<Entry>),
    mode: RenameMode,
) -> Outcome<()> {
    let is_exclusive =
        matches!(mode, RenameMode::NoReplace | RenameMode::Whiteout { may_replace: false, .. });
    ensure(!is_exclusive || other.is_none(), Errno::EXIST)?;
    ensure(mode != RenameMode::Exchange || other.is_some(), Errno::NOENT)?;
    if from_dir == to_dir {
        return Ok(());
    }
    ensure(!contains(txn, moved, to_dir).await?, Errno::INVAL)?;
    if let Some(other) = other {
        let errno = if mode == RenameMode::Exchange { Errno::INVAL } else { Errno::NOTEMPTY };
        ensure(!contains(txn, other, from_dir).await?, errno)?;
    }
    Ok(())
}

/// Whether `dir` is `outer` or somewhere under it.
async fn contains(txn: &Txn<'_>, outer: Entry, dir: Ino) -> Outcome<bool> {
    if outer.kind != Kind::Directory {
        return Ok(false);
    }
    let way_up = txn.view.live.tree.way_up(dir).await?;
    Ok(dir == outer.ino || way_up.iter().any(|link| link.parent == outer.ino))
}

async fn give_name(txn: &mut Txn<'_>, dir: Ino, name: &[u8], entry: Entry) -> Outcome<()> {
    let mut inode = txn.inode(entry.ino).await?;
    txn.put_changed(entry.ino, &mut inode);
    txn.add_name(dir, name, entry);
    Ok(())
}
