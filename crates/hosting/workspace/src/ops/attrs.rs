//! Showing and changing an inode's attributes.

use bytes::Bytes;
use forklog_core::Timestamp;
use forklog_tree::{Ino, Inode, Kind};
use rustix::fs::{FileType, Mode};

use super::data::check_is_file;
use super::{BLOCK_BYTES, FILE_BYTES_MAX};
use crate::fault::{Outcome, ensure};
use crate::save::Touches;
use crate::txn::Txn;
use crate::{Attr, Errno, FsResult, SetAttr, SetTime, Workspace};

pub const PERMISSIONS: u32 = 0o7777;
pub const SET_GID: u16 = Mode::SGID.bits() as u16;
const SET_UID: u16 = Mode::SUID.bits() as u16;
const GROUP_EXECUTES: u16 = Mode::XGRP.bits() as u16;

const KINDS: [(Kind, FileType); 7] = [
    (Kind::File, FileType::RegularFile),
    (Kind::Directory, FileType::Directory),
    (Kind::Symlink, FileType::Symlink),
    (Kind::Fifo, FileType::Fifo),
    (Kind::Socket, FileType::Socket),
    (Kind::CharDevice, FileType::CharacterDevice),
    (Kind::BlockDevice, FileType::BlockDevice),
];

impl Workspace {
    pub async fn getattr(&self, ino: u64) -> FsResult<Attr> {
        let ino = Ino(ino);
        self.query(|view| async move { Ok(self.attr(ino, &view.files_of(ino).inode(ino).await?)) })
            .await
    }

    pub async fn setattr(&self, ino: u64, change: SetAttr) -> FsResult<Attr> {
        let ino = Ino(ino);
        let touches = if change.size.is_some() { Touches::Size } else { Touches::Metadata };
        self.change(touches, |mut txn| async move {
            let mut inode = txn.inode(ino).await?;
            if let Some(size) = change.size {
                check_is_file(&inode)?;
                ensure(size <= FILE_BYTES_MAX, Errno::FBIG)?;
                if size < inode.size {
                    txn.truncate(ino, &mut inode, size).await?;
                }
                (inode.size, inode.mtime) = (size, txn.now);
            }
            if change.drop_privileges {
                drop_privileges(&mut inode);
            }
            inode.mode = change.mode.map_or(inode.mode, |mode| (mode & PERMISSIONS) as u16);
            let shown = self.attr(ino, &inode);
            if let Some(uid) = change.uid.filter(|it| *it != shown.uid) {
                inode.uid = stored_id(&txn, uid, self.owner().uid).await?;
            }
            if let Some(gid) = change.gid.filter(|it| *it != shown.gid) {
                inode.gid = stored_id(&txn, gid, self.owner().gid).await?;
            }
            set_time(&mut inode.atime, change.atime, txn.now)?;
            set_time(&mut inode.mtime, change.mtime, txn.now)?;
            txn.put_changed(ino, &mut inode);
            txn.done(self.attr(ino, &inode))
        })
        .await
    }

    pub async fn readlink(&self, ino: u64) -> FsResult<Bytes> {
        let ino = Ino(ino);
        self.query(|view| async move {
            let files = view.files_of(ino);
            ensure(files.inode(ino).await?.kind == Kind::Symlink, Errno::INVAL)?;
            Ok(files.tree.target(ino).await?)
        })
        .await
    }

    pub(super) fn attr(&self, ino: Ino, inode: &Inode) -> Attr {
        let (size, allocated) = match inode.kind {
            Kind::Directory => (BLOCK_BYTES, BLOCK_BYTES),
            _ => (inode.size, inode.allocated),
        };
        let file_type = KINDS.iter().find(|(kind, _)| *kind == inode.kind).map(|known| known.1);
        Attr {
            ino: ino.0,
            number: inode.shown_number(ino),
            mode: file_type.map_or(0, FileType::as_raw_mode) | u32::from(inode.mode),
            nlink: inode.nlink,
            uid: inode.uid.unwrap_or(self.owner().uid),
            gid: inode.gid.unwrap_or(self.owner().gid),
            rdev: inode.rdev,
            size,
            blocks: allocated.div_ceil(BLOCK_BYTES) * (BLOCK_BYTES / 512),
            atime: inode.atime,
            mtime: inode.mtime,
            ctime: inode.ctime,
            btime: inode.btime,
        }
    }
}

pub fn kind_of(mode: u32) -> FsResult<Kind> {
    let known = KINDS.iter().find(|(_, file_type)| *file_type == FileType::from_raw_mode(mode));
    known.map(|(kind, _)| *kind).ok_or(Errno::INVAL)
}

/// The mount's owner is stored as nobody in particular, so that the next mount can have another.
/// An image's files would change hands as it moved, so there every id is stored as its number.
pub async fn stored_id(txn: &Txn<'_>, id: u32, owner: u32) -> Outcome<Option<u32>> {
    Ok((id != owner || txn.view.live.tree.is_image().await?).then_some(id))
}

pub fn drop_privileges(inode: &mut Inode) {
    if inode.kind != Kind::Directory {
        let group_executes = inode.mode & GROUP_EXECUTES != 0;
        inode.mode &= !(SET_UID | if group_executes { SET_GID } else { 0 });
    }
}

fn set_time(time: &mut Timestamp, to: Option<SetTime>, now: Timestamp) -> FsResult<()> {
    *time = match to {
        None => *time,
        Some(SetTime::Now) => now,
        Some(SetTime::To(time)) => time,
    };
    ensure(time.nanos < 1_000_000_000, Errno::INVAL)
}
