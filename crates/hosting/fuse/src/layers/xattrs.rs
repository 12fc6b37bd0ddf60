//! Keeps a tree's extended attributes, and its speed if it has few.
//!
//! Every overlay asks its lower about each file that it finds, to see whether overlayfs has marked it.
//! Through FUSE that is a round trip for each file and lease, which the kernel cannot cache. It stops
//! asking only once a mount has said that it has no attributes at all. So a tree in which few inodes have
//! any gets such a mount, and those inodes are copied up and given theirs before a program runs.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{Ino, Kind, Tree};
use forklog_workspace::Workspace;
use rustix::fs::XattrFlags;
use rustix::io::Errno;

use super::survey::{FEW_INODES, Survey};

/// Overlayfs would obey these. They stay in the tree, and no container could read them in any case.
const OVERLAYFS_OWN: &[u8] = b"trusted.overlay.";
/// Each lease copies this much at most before it is ready.
const COPIED_BYTES_MAX: u64 = 1 << 20;
/// Ext4 has one block for an inode's attributes, where overlayfs keeps its own too. Half is sure to be free.
const XATTR_BYTES_MAX: usize = 2048;
/// What each takes of it beside its name and value, with their padding.
const XATTR_OVERHEAD_BYTES: usize = 24;
/// Leaves room in a system call's path for the way to the overlay.
const PATH_BYTES_MAX: usize = 2048;

/// How the attributes of one state reach its overlays.
pub struct Xattrs {
    /// Whether its lower must answer for them.
    pub are_served: bool,
    /// A path, a name and a value for each that is set through the overlay. The root is not among them:
    /// an overlay's is its upper's, which is made with the tree's attributes.
    restored: Vec<(Vec<u8>, Bytes, Bytes)>,
}

pub fn is_shown(name: &[u8]) -> bool {
    !name.starts_with(OVERLAYFS_OWN)
}

impl Xattrs {
    pub async fn plan(files: &Workspace, survey: &Survey) -> Result<Self, Errno> {
        let (mut restored, mut copied) = (Vec::new(), 0);
        let mut are_served = survey.with_xattrs.len() > FEW_INODES;
        for &ino in survey.with_xattrs.iter().filter(|ino| **ino != Ino::ROOT) {
            let own = if are_served { break } else { shown_of(files, ino).await? };
            if own.is_empty() {
                continue;
            }
            let sizes = own.iter().map(|(name, it)| XATTR_OVERHEAD_BYTES + name.len() + it.len());
            let fits = sizes.sum::<usize>() <= XATTR_BYTES_MAX;
            let find = files.inspect(|files| async move { copyable(files.tree(), ino).await });
            match find.await? {
                Some((path, bytes)) if fits && copied + bytes <= COPIED_BYTES_MAX => {
                    copied += bytes;
                    restored.extend(own.into_iter().map(|(name, it)| (path.clone(), name, it)));
                }
                _ => are_served = true,
            }
        }
        if are_served {
            restored.clear();
        }
        Ok(Self { are_served, restored })
    }

    pub fn restores_any(&self) -> bool {
        !self.restored.is_empty()
    }

    /// No program may have run in the overlay, so its paths are still the tree's. Blocks.
    pub fn restore(&self, overlay: BorrowedFd<'_>) -> io::Result<()> {
        let top = format!("/proc/thread-self/fd/{}/", overlay.as_raw_fd());
        for (path, name, value) in &self.restored {
            let path = [top.as_bytes(), path].concat();
            rustix::fs::lsetxattr(&path[..], &name[..], value, XattrFlags::empty())?;
        }
        Ok(())
    }
}

/// The names and values that a program can see.
pub async fn shown_of(files: &Workspace, ino: Ino) -> Result<Vec<(Bytes, Bytes)>, Errno> {
    let names = files.list_xattrs(ino.0).await?;
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let mut all = files.inspect(|files| async move { files.tree().xattrs(ino).await }).await?;
    all.retain(|(name, _)| names.contains(name) && is_shown(name));
    Ok(all)
}

/// An inode's path and its size, unless a copy would be noticed: it has a new ctime, for which git would
/// hash a file of its work tree again.
async fn copyable(tree: &Tree, ino: Ino) -> Result<Option<(Vec<u8>, u64)>> {
    let (inode, links) = (tree.named_inode(ino).await?, tree.links(ino).await?);
    for link in links.iter().filter(|_| inode.kind != Kind::Directory) {
        for above in tree.way_up(link.parent).await?.iter().chain([link]) {
            if tree.lookup(above.parent, b".git").await?.is_some() {
                return Ok(None);
            }
        }
    }
    let Some(link) = links.first() else { return Ok(None) };
    let path = tree.path_of(link).await?;
    Ok((path.len() <= PATH_BYTES_MAX).then_some((path, inode.size)))
}
