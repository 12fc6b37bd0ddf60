//! Stands for the files that a step copies, in the step's key.

use std::collections::HashMap;

use forklog_core::Result;
use forklog_tree::{Extent, Inode, Kind};
use futures::TryStreamExt;

use super::sources::{Files, LISTING_BYTES, Member};
use crate::builder::Builder;
use crate::{Digest, digest_of};

/// Covers all that a copy keeps of these sources, except their times. Data counts by the hashes of its
/// chunks, which are checked when the step is taken, so a false one caches nothing.
pub async fn of_sources(
    builder: &Builder<'_>,
    files: Files<'_>,
    sources: &[&str],
) -> Result<Digest> {
    let (job, tree) = (builder.bases.work().reserve(LISTING_BYTES).await?, files.tree);
    let (mut hasher, mut numbers) = (blake3::Hasher::new(), HashMap::new());
    for source in sources {
        for top in files.matches(source, &job).await? {
            for Member { name, entry, depth, .. } in files.walk(top, &job).await? {
                let (ino, count) = (entry.ino, numbers.len());
                // Two names of one inode get the same number.
                let number = *numbers.entry(ino).or_insert(count);
                let Inode { kind, mode, size, rdev, uid, gid, .. } = tree.named_inode(ino).await?;
                // The context's files become root's.
                let owner = files.filter.is_none().then_some((uid, gid));
                let target = match kind {
                    Kind::Symlink => Some(tree.target(ino).await?),
                    _ => None,
                };
                let inode = (number, kind, mode, size, rdev, target, tree.xattrs(ino).await?);
                hasher.update(&digest_of(&(source, name, depth, inode, owner)));
                let mut pages = tree.extent_pages(ino, 0..size);
                while let Some(page) = pages.try_next().await? {
                    for (offset, extent) in page {
                        hasher.update(&match extent {
                            Extent::Inline(data) => digest_of(&(offset, data)),
                            Extent::Chunk { chunk, skip, len } => {
                                digest_of(&(offset, chunk.hash.0, skip, len))
                            }
                        });
                    }
                }
            }
        }
    }
    Ok(hasher.finalize().into())
}
