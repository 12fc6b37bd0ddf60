//! The last steps of every import, once its names are known: refuse what would lead out of the
//! workspace, and choose the files that get other contents.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result, Timestamp};
use forklog_git::Hash;

use super::draft::Draft;
use super::git_index::{self, Tracked};
use super::{ImportOptions, git_hook, git_links, venvs};
use forklog_tree::bulk::{Item, Known, store_bytes};
use forklog_tree::{Ino, PackWriter};

/// The contents of an import's regular files, wherever they are.
pub(super) trait Contents: Sync {
    /// The first `size` bytes of a file that has as many.
    fn read(&self, ino: Ino, size: u64) -> impl Future<Output = Result<Bytes>> + Send;

    /// All of a file, which is refused if it is larger than `bytes_max`.
    fn read_whole(
        &self,
        draft: &Draft,
        ino: Ino,
        bytes_max: u64,
    ) -> impl Future<Output = Result<Bytes>> + Send {
        async move {
            match draft.attributes(ino).inode.size {
                size if size <= bytes_max => self.read(ino, size).await,
                _ => {
                    let cause = format!("an import must read it, and it is over {bytes_max} bytes");
                    Err(self.refusal(&draft.path_of(ino), cause))
                }
            }
        }
    }

    /// For each file, whether it has what its entry in an index of that time records.
    fn are_clean(
        &self,
        files: Vec<Tracked>,
        hash: Hash,
        index_mtime: Timestamp,
    ) -> impl Future<Output = Result<Vec<bool>>> + Send;

    /// The error for a path and what is wrong with it.
    fn refusal(&self, path: &[u8], cause: String) -> Error;
}

/// The contents of files that are not imported as they are.
pub(super) type Replacements = BTreeMap<Ino, Bytes>;

pub(super) async fn replacements(
    draft: &mut Draft,
    contents: &impl Contents,
    options: &ImportOptions,
    job: &Reservation,
) -> Result<Replacements> {
    let at = options.at.clone().unwrap_or_default();
    let mut replacements = Replacements::new();
    // An image is the root of its container, so none of its paths leads out.
    if !draft.is_image && options.verbatim.is_none() {
        venvs::check(draft, contents, options.at.as_ref()).await?;
        replacements = git_links::confine(draft, contents, &at).await?;
    }
    if let Some(owner) = options.refresh_git_index {
        replacements.extend(git_index::refresh(draft, contents, owner, job).await?);
        let top = if draft.is_image { "" } else { at.as_str() };
        git_hook::install(draft, contents, top, &mut replacements).await?;
    }
    Ok(replacements)
}

/// Stores the new contents, and returns their extents.
pub(super) async fn store_replacements(
    replacements: &Replacements,
    draft: &mut Draft,
    known: &Arc<Known>,
    writer: &PackWriter,
) -> Result<Vec<Item>> {
    let mut items = Vec::new();
    for (&ino, bytes) in replacements {
        draft.set_size(ino, bytes.len());
        items.extend(store_bytes(ino, 0, bytes.clone(), known, writer).await?);
    }
    Ok(items)
}
