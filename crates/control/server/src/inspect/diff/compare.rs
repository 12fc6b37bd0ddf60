//! Compares two inodes as a merge would, holding only a bounded part of their extents at a time.

use std::collections::VecDeque;

use forklog_core::Result;
use forklog_merge::File;
use forklog_tree::{Extent, Ino, Inode, Kind, Tree};
use futures::TryStreamExt;
use futures::future::try_join;

/// Whether they differ only in times, inode numbers, link counts, holes and chunking.
pub async fn same_inode(trees: [&Tree; 2], inos: [Ino; 2]) -> Result<bool> {
    let (old, new) = try_join(describe(trees[0], inos[0]), describe(trees[1], inos[1])).await?;
    tokio::task::coop::consume_budget().await;
    Ok(old.same_as(&new, trees[1].chunks()).await?
        && (!new.is_regular() || same_bytes(trees, inos, new.inode).await?))
}

/// All but its extents.
async fn describe(tree: &Tree, ino: Ino) -> Result<File> {
    let mut file = File::bare(tree, ino).await?;
    file.xattrs = tree.xattrs(ino).await?;
    if file.inode.kind == Kind::Symlink {
        file.link_target = Some(tree.target(ino).await?);
    }
    Ok(file)
}

/// For two regular files that both have the size of `inode`.
pub async fn same_bytes(trees: [&Tree; 2], inos: [Ino; 2], inode: Inode) -> Result<bool> {
    let mut pages = [0, 1].map(|side| trees[side].extent_pages(inos[side], 0..inode.size));
    let mut loaded: [VecDeque<(u64, Extent)>; 2] = Default::default();
    loop {
        for (pages, loaded) in pages.iter_mut().zip(&mut loaded) {
            while loaded.is_empty()
                && let Some(page) = pages.try_next().await?
            {
                loaded.extend(page);
            }
        }
        // Both files are known as far as the nearer end of what is loaded.
        let ends = loaded.iter().filter_map(VecDeque::back).map(|(offset, it)| offset + it.len());
        let Some(end) = ends.min() else { return Ok(true) };
        let [old, new] = loaded.each_mut().map(|loaded| {
            let mut file = File::empty(Ino::ROOT, inode);
            file.extents = take_up_to(loaded, end);
            file
        });
        if !old.same_as(&new, trees[1].chunks()).await? {
            return Ok(false);
        }
        tokio::task::coop::consume_budget().await;
    }
}

fn take_up_to(extents: &mut VecDeque<(u64, Extent)>, end: u64) -> Vec<(u64, Extent)> {
    let mut taken = Vec::new();
    while let Some((offset, extent)) =
        extents.pop_front_if(|(offset, it)| *offset < end || it.is_empty())
    {
        let len = extent.len().min(end.saturating_sub(offset));
        taken.push((offset, extent.slice(0..len)));
        if len < extent.len() {
            extents.push_front((end, extent.slice(len..extent.len())));
        }
    }
    taken
}
