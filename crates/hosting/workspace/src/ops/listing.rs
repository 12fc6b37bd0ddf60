//! Finding and listing the entries of a directory.
//!
//! A listing keeps no state, so each entry has a *cookie* from which it can go on. A 32-bit program
//! refuses a cookie of more than 31 bits, and the kernel shares one cached listing among all programs.
//! So a cookie is only the first bits of the name's hash, which name a *bucket*, and it resumes at the
//! next bucket. That is right only after a bucket's last name, so the others get no cookie.

use forklog_tree::{Ino, Key, KeyRange, Kind, name_hash};

use super::NAME_BYTES_MAX;
use crate::fault::ensure;
use crate::{Attr, DirEntry, Errno, FsResult, ListFrom, Workspace};

/// A little more than the kernel's smallest buffer takes, so that little is listed in vain.
const BATCH_ENTRIES: usize = 32;
const DOTS: [(&[u8], u64); 2] = [(b".", 1), (b"..", 2)];
const FIRST_BUCKET_COOKIE: u64 = DOTS.len() as u64 + 1;
/// Leaves 30 of a hash's 63 bits.
const BUCKET_SHIFT: u32 = 33;
/// No entry's cookie is this large, so a caller may give larger ones to the entries that have none.
pub const COOKIES_END: u64 = FIRST_BUCKET_COOKIE + (1 << (63 - BUCKET_SHIFT));

impl Workspace {
    pub async fn lookup(&self, dir: u64, name: &[u8]) -> FsResult<Option<Attr>> {
        ensure(name.len() <= NAME_BYTES_MAX, Errno::NAMETOOLONG)?;
        let found = self.query(|view| async move {
            let tree = &view.live.tree;
            let Some(entry) = tree.lookup(Ino(dir), name).await? else { return Ok(None) };
            Ok(Some((entry.ino, tree.named_inode(entry.ino).await?)))
        });
        match found.await? {
            Some((ino, inode)) => self.first_attr(ino, &inode).await.map(Some),
            None => Ok(None),
        }
    }

    /// Offers the entries, which begin with `.` and `..`, until `take` refuses one.
    pub async fn read_dir(
        &self,
        dir: u64,
        from: ListFrom<'_>,
        mut take: impl FnMut(DirEntry<'_>) -> bool + Send,
    ) -> FsResult<()> {
        let dir = Ino(dir);
        if let ListFrom::Cookie(after) = from
            && after < DOTS.len() as u64
        {
            for ((name, cookie), attr) in DOTS.into_iter().zip(self.dots(dir).await?) {
                if cookie > after && !take(DirEntry { name, cookie: Some(cookie), attr }) {
                    return Ok(());
                }
            }
        }
        let mut range = entries_from(dir, from);
        loop {
            // One more is read than is offered, to see whether the last one ends its bucket.
            let unlisted = &range;
            let batch = self.query(|view| async move {
                Ok(view.live.tree.entries_plus_in(unlisted, BATCH_ENTRIES + 1).await?)
            });
            let batch = batch.await?;
            let cookies = Vec::from_iter(batch.iter().map(|(named, _)| cookie_of(&named.name)));
            let mut cookies = cookies.into_iter().peekable();
            for (named, inode) in batch.iter().take(BATCH_ENTRIES) {
                let cookie = cookies.next().filter(|own| cookies.peek() != Some(own));
                let attr = self.first_attr(named.entry.ino, inode).await?;
                if !take(DirEntry { name: &named.name, cookie, attr }) {
                    return Ok(());
                }
            }
            if batch.len() <= BATCH_ENTRIES {
                return Ok(());
            }
            range = Key::entries_after(dir, &batch[BATCH_ENTRIES - 1].0.name);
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

fn cookie_of(name: &[u8]) -> u64 {
    FIRST_BUCKET_COOKIE + (name_hash(name) >> BUCKET_SHIFT)
}

fn entries_from(dir: Ino, from: ListFrom<'_>) -> KeyRange {
    match from {
        ListFrom::Name(name) => Key::entries_after(dir, name),
        ListFrom::Cookie(..FIRST_BUCKET_COOKIE) => Key::entries_of(dir),
        ListFrom::Cookie(cookie) => {
            let next_bucket = cookie.min(COOKIES_END) - FIRST_BUCKET_COOKIE + 1;
            Key::entries_from_hash(dir, next_bucket << BUCKET_SHIFT)
        }
    }
}
