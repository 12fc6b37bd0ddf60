//! Gives small inode numbers to the files that stored format 1 made.
//!
//! Their numbers come from their ids, need more than 32 bits, and can coincide. A lease replaces one
//! before it first shows the file, and saves that as any change. Searching each tree at its resume
//! would instead make every mount read more, and almost no tree has such a file.

use forklog_tree::{Ino, Inode, Key};

use crate::save::Touches;
use crate::view::Step;
use crate::{Attr, Errno, FsResult, Workspace};

impl Workspace {
    /// The attributes of an inode that a name has led to.
    pub(super) async fn first_attr(&self, ino: Ino, inode: &Inode) -> FsResult<Attr> {
        if !inode.has_large_number(ino) {
            return Ok(self.attr(ino, inode));
        }
        match Box::pin(self.renumber(ino)).await {
            // Nothing can be saved any more, or the file has just gone.
            Err(Errno::ROFS | Errno::STALE) => Ok(self.attr(ino, inode)),
            renumbered => renumbered,
        }
    }

    async fn renumber(&self, ino: Ino) -> FsResult<Attr> {
        self.change(Touches::Metadata, |mut txn| async move {
            let mut inode = txn.inode(ino).await?;
            if inode.has_large_number(ino) {
                let mut numbering = txn.numbering().await?;
                inode.number = Some(numbering.take());
                txn.put_numbering(numbering);
                txn.push(Step::Set(Key::Inode(ino), Some(inode.encode())));
            }
            txn.done(self.attr(ino, &inode))
        })
        .await
    }
}
