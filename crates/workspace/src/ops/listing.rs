//! Finding and listing the entries of a directory.

use forklog_tree::{Ino, Kind, cookie};

use super::NAME_BYTES_MAX;
use crate::fault::ensure;
use crate::{Attr, DirEntry, Errno, FsResult, Workspace};

/// A little more than the kernel's smallest buffer takes, so that little is listed in vain.
const BATCH_ENTRIES: usize = 32;
const DOTS: [(&[u8], u64); 2] = [(b".", 1), (b"..", 2)];

impl Workspace {
    pub async fn lookup(&self, dir: u64, name: &[u8]) -> FsResult<Option<Attr>> {
        ensure(name.len() <= NAME_BYTES_MAX, Errno::NAMETOOLONG)?;
        self.query(|view| async move {
            let tree = &view.live.tree;
            let Some(entry) = tree.lookup(Ino(dir), name).await? else { return Ok(None) };
            Ok(Some(self.attr(entry.ino, &tree.named_inode(entry.ino).await?)))
        })
        .await
    }

    /// Offers the entries after `after` (0 starts, with `.` and `..`) until `take` refuses one.
    pub async fn read_dir(
        &self,
        dir: u64,
        mut after: u64,
        mut take: impl FnMut(DirEntry<'_>) -> bool + Send,
    ) -> FsResult<()> {
        let dir = Ino(dir);
        if after < DOTS.len() as u64 {
            for ((name, cookie), attr) in DOTS.into_iter().zip(self.dots(dir).await?) {
                if cookie > after && !take(DirEntry { name, cookie, attr }) {
                    return Ok(());
                }
            }
        }
        loop {
            let batch = self.query(|view| async move {
                Ok(view.live.tree.entries_plus(dir, after, BATCH_ENTRIES).await?)
            });
            let batch = batch.await?;
            for (named, inode) in &batch {
                after = cookie(&named.name);
                let attr = self.attr(named.entry.ino, inode);
                if !take(DirEntry { name: &named.name, cookie: after, attr }) {
                    return Ok(());
                }
            }
            if batch.len() < BATCH_ENTRIES {
                return Ok(());
            }
        }
    }

    async fn dots(&self, dir: Ino) -> FsResult<[Attr; 2]> {
        self.query(|view| async move {
            let inode = view.files_of(dir).inode(dir).await?;
            ensure(inode.kind == Kind::Directory, Errno::NOTDIR)?;
            ensure(inode.nlink > 0, Errno::NOENT)?;
            let tree = &view.live.tree;
            let parent = tree.links(dir).await?.first().map_or(dir, |link| link.parent);
            Ok([self.attr(dir, &inode), self.attr(parent, &tree.named_inode(parent).await?)])
        })
        .await
    }
}
