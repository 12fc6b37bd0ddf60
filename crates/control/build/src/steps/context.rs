//! The files that the caller has sent with a build.

use std::collections::HashMap;

use forklog_core::{BaseId, Error, Result};
use forklog_server::BaseDraft;
use forklog_tree::{Extent, Inode, Kind, Tree};
use futures::TryStreamExt;

use super::copy::Input;
use super::paths::read_text;
use super::sources::{Files, LISTING_BYTES, Member};
use crate::builder::Builder;
use crate::patterns::{ContextFilter, ignore_rules};
use crate::{Digest, digest_of};

pub struct Context {
    tree: Tree,
    filter: ContextFilter,
    /// It is never published, and keeps the files even if their base is deleted.
    _hold: BaseDraft,
}

impl Context {
    /// `id` is what the call's `context` stood for when the build began.
    pub async fn open(builder: &Builder<'_>, id: Option<BaseId>) -> Result<Self> {
        let name = builder.call.context.as_ref();
        let name =
            name.ok_or_else(|| Error::invalid("it reads the context, and none was given"))?;
        let missing = || Error::not_found(format!("there is no base {name:?} to be the context"));
        let id = id.ok_or_else(missing)?;
        let tree = builder.bases.open(&id.to_string()).await?.ok_or_else(missing)?.tree;
        let _hold = builder.bases.begin(vec![id]).await?;
        let rules = match &builder.call.dockerignore {
            Some(text) => ignore_rules(text)?,
            None => ignore_rules(&read_text(&tree, ".dockerignore").await?)?,
        };
        Ok(Self { tree, filter: ContextFilter::new(rules)?, _hold })
    }

    pub(super) fn files(&self) -> Files<'_> {
        Files { tree: &self.tree, filter: Some(&self.filter) }
    }

    /// Covers all that a copy keeps of these sources, except their times. Data counts by the hashes
    /// of its chunks, which are checked when the step is taken, so a false one caches nothing.
    pub(super) async fn digest(&self, builder: &Builder<'_>, inputs: &[Input]) -> Result<Digest> {
        let (job, files) = (builder.bases.work().reserve(LISTING_BYTES).await?, self.files());
        let (mut hasher, mut numbers) = (blake3::Hasher::new(), HashMap::new());
        for input in inputs {
            let Input::Files(source) = input else { continue };
            for top in files.matches(source, &job).await? {
                for Member { name, entry, depth, .. } in files.walk(top, &job).await? {
                    let (ino, count) = (entry.ino, numbers.len());
                    // Two names of one inode get the same number.
                    let number = *numbers.entry(ino).or_insert(count);
                    let Inode { kind, mode, size, rdev, .. } = self.tree.named_inode(ino).await?;
                    let target = match kind {
                        Kind::Symlink => Some(self.tree.target(ino).await?),
                        _ => None,
                    };
                    let inode =
                        (number, kind, mode, size, rdev, target, self.tree.xattrs(ino).await?);
                    hasher.update(&digest_of(&(source, name, depth, inode)));
                    let mut pages = self.tree.extent_pages(ino, 0..size);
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
}
