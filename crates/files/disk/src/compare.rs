//! Compares two stored trees in all that a [digest](crate::digest) covers, for a base that has none.

use std::collections::HashMap;

use forklog_core::Result;
use forklog_tree::{Ino, Inode, Kind, Tree};
use futures::try_join;

/// Whether they differ only in times, inode numbers, holes and chunking.
pub async fn have_same_files(old: &Tree, new: &Tree) -> Result<bool> {
    try_join!(old.prefetch(), new.prefetch())?;
    let (mut partners, mut unread) = (HashMap::new(), vec![(Ino::ROOT, Ino::ROOT)]);
    while let Some((was, is)) = unread.pop() {
        // Each further name of a file must lead to the same file in the other tree too.
        match partners.insert(was, is) {
            Some(partner) if partner == is => continue,
            Some(_) => return Ok(false),
            None => {}
        }
        let (before, after) = (old.named_inode(was).await?, new.named_inode(is).await?);
        if facts(before) != facts(after) || old.xattrs(was).await? != new.xattrs(is).await? {
            return Ok(false);
        }
        let is_same = match before.kind {
            Kind::File => have_same_bytes((old, was), (new, is)).await?,
            Kind::Symlink => old.target(was).await? == new.target(is).await?,
            Kind::Directory => {
                let before = old.entries(was, None, usize::MAX).await?;
                let after = new.entries(is, None, usize::MAX).await?;
                unread.extend(before.iter().zip(&after).map(|it| (it.0.entry.ino, it.1.entry.ino)));
                before.iter().map(|it| &it.name).eq(after.iter().map(|it| &it.name))
            }
            _ => true,
        };
        if !is_same {
            return Ok(false);
        }
    }
    Ok(old.image().await? == new.image().await?)
}

fn facts(Inode { kind, mode, uid, gid, rdev, size, nlink, .. }: Inode) -> impl Eq {
    (kind, mode, uid, gid, rdev, (kind != Kind::Directory).then_some((size, nlink)))
}

/// It reads only where one has an extent that the other lacks, which is nowhere after sharing.
async fn have_same_bytes(one: (&Tree, Ino), other: (&Tree, Ino)) -> Result<bool> {
    let all = || 0..u64::MAX;
    let lists = [one.0.extents(one.1, all()).await?, other.0.extents(other.1, all()).await?];
    for (own, others) in [(&lists[0], &lists[1]), (&lists[1], &lists[0])] {
        for (offset, extent) in own {
            let twin = others.binary_search_by_key(offset, |it| it.0);
            if twin.is_ok_and(|at| others[at].1 == *extent) {
                continue;
            }
            let len = extent.len() as usize;
            let (left, right) =
                try_join!(one.0.read(one.1, *offset, len), other.0.read(other.1, *offset, len))?;
            if left != right {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
