//! The operations of a workspace.
#![allow(unused_variables)]

use bytes::Bytes;
use forklog_core::{Position, Result};
use forklog_protocol::api::Owner;
use forklog_tree::Tree;

use crate::*;

/// The files of one lease. Clones share them.
#[derive(Clone)]
pub struct Workspace {
    tree: Tree,
    owner: Owner,
}

impl Workspace {
    /// Every change fails with `EROFS`.
    pub fn read_only(tree: Tree, owner: Owner) -> Self {
        Self { tree, owner }
    }
    /// The files as last saved.
    pub fn tree(&self) -> Tree {
        self.tree.clone()
    }
    pub fn owner(&self) -> Owner {
        self.owner
    }
    /// The quota, and how much of it is left.
    pub fn space(&self) -> (Space, Space) {
        todo!()
    }
    pub async fn save(&self) -> Result<Position> {
        todo!()
    }
    /// The kernel no longer knows `ino`, so it can go if it has no name.
    pub fn forget(&self, ino: u64) {}

    pub async fn lookup(&self, dir: u64, name: &[u8]) -> FsResult<Option<Attr>> {
        todo!()
    }
    pub async fn getattr(&self, ino: u64) -> FsResult<Attr> {
        todo!()
    }
    pub async fn setattr(&self, ino: u64, change: SetAttr) -> FsResult<Attr> {
        todo!()
    }
    pub async fn readlink(&self, ino: u64) -> FsResult<Bytes> {
        todo!()
    }
    /// Offers the entries after `cookie` (0 starts, with `.` and `..`) until `take` refuses one.
    pub async fn read_dir(
        &self,
        dir: u64,
        cookie: u64,
        take: impl FnMut(DirEntry<'_>) -> bool + Send,
    ) -> FsResult<()> {
        todo!()
    }
    pub async fn make(&self, dir: u64, name: &[u8], new: NewFile<'_>) -> FsResult<Attr> {
        todo!()
    }
    /// As `O_TMPFILE`: it has no name until `link` gives it one.
    pub async fn make_unnamed(&self, dir: u64, new: NewFile<'_>) -> FsResult<Attr> {
        todo!()
    }
    pub async fn link(&self, ino: u64, dir: u64, name: &[u8]) -> FsResult<Attr> {
        todo!()
    }
    pub async fn unlink(&self, dir: u64, name: &[u8]) -> FsResult<()> {
        todo!()
    }
    pub async fn rmdir(&self, dir: u64, name: &[u8]) -> FsResult<()> {
        todo!()
    }
    pub async fn rename(
        &self,
        from: (u64, &[u8]),
        to: (u64, &[u8]),
        mode: RenameMode,
    ) -> FsResult<()> {
        todo!()
    }

    /// The bytes in order, in pieces. Short only at the end of the file.
    pub async fn read(&self, ino: u64, offset: u64, len: u32) -> FsResult<Vec<Bytes>> {
        todo!()
    }
    pub async fn write(
        &self,
        ino: u64,
        offset: u64,
        data: &[u8],
        drop_privileges: bool,
    ) -> FsResult<()> {
        todo!()
    }
    pub async fn allocate(&self, ino: u64, offset: u64, len: u64, how: Allocation) -> FsResult<()> {
        todo!()
    }
    pub async fn seek(&self, ino: u64, offset: u64, to: Seek) -> FsResult<u64> {
        todo!()
    }

    pub async fn get_xattr(&self, ino: u64, name: &[u8]) -> FsResult<Bytes> {
        todo!()
    }
    pub async fn list_xattrs(&self, ino: u64) -> FsResult<Vec<Bytes>> {
        todo!()
    }
    pub async fn set_xattr(
        &self,
        ino: u64,
        name: &[u8],
        value: &[u8],
        mode: XattrMode,
    ) -> FsResult<()> {
        todo!()
    }
    pub async fn remove_xattr(&self, ino: u64, name: &[u8]) -> FsResult<()> {
        todo!()
    }
}
