//! Snapshots a directory as a base.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{BaseId, ChunkRef, Error, ErrorKind, Result};
use forklog_disk::{GitOwner, ImportOptions, Progress};
use forklog_protocol::api::{BeginImport, FinishImport, ImportBegun, TouchImport};
use forklog_tree::{Chunks, FixedPath, PackWriter};

use crate::packs::ImportPacks;
use crate::{Client, fresh_key};

/// Holds the tree of the base that an import shares data with.
const CACHE_BYTES: u64 = 256 << 20;
/// Well within the silence after which a server gives an import up.
const TOUCH_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Import {
    pub name: Option<String>,
    /// The id or name of a base to share unchanged data with.
    pub from: Option<String>,
    /// Where programs will see the workspace, if not at the default path.
    pub at: Option<FixedPath>,
    /// Makes git's index in the base match a mount with this owner.
    pub refresh_git_index: Option<GitOwner>,
    pub progress: Option<Arc<dyn Fn(Progress) + Send + Sync>>,
    /// By default, a fresh one.
    pub key: Option<String>,
}

impl Client {
    pub async fn import(&self, dir: &Path, import: Import) -> Result<BaseId> {
        let Import { name, from, at, refresh_git_index, progress, key } = import;
        // The same relative path in another directory is another request.
        let dir = std::path::absolute(dir)
            .map_err(|cause| Error::invalid(format!("cannot import {dir:?}: {cause}")))?;
        let dir: PathBuf = dir.components().collect();
        let owner = refresh_git_index.as_ref().map(|owner| (owner.uid, owner.gid));
        let source = format!("{dir:?} {owner:?}");
        let begin = BeginImport { source, name, from, key: key.unwrap_or_else(fresh_key) };
        let fixed_path = at.clone();
        let build = async |writer, from| {
            let options = ImportOptions { from, at: fixed_path, refresh_git_index, progress };
            forklog_disk::import(&dir, &writer, options).await
        };
        self.import_with(begin, at, build).await
    }

    /// `build` stores a tree, given the root of `begin.from`. It is not run for a key's repeat.
    pub async fn import_with<F: Future<Output = Result<ChunkRef>>>(
        &self,
        mut begin: BeginImport,
        at: Option<FixedPath>,
        build: impl FnOnce(PackWriter, Option<ChunkRef>) -> F,
    ) -> Result<BaseId> {
        if let Some(at) = &at {
            // The same key with another path is another request.
            begin.source += &format!(" at {at}");
        }
        let (upload, from) = match self.call(&begin).await? {
            ImportBegun::Done(imported) => return Ok(imported.base),
            ImportBegun::Open { upload, from } => (upload, from),
        };
        let key = begin.key;
        let packs = ImportPacks::new(self.clone(), key.clone());
        let writer = PackWriter::new(Chunks::new(Arc::new(packs), CACHE_BYTES), upload);
        let touch = TouchImport { upload, key: key.clone() };
        let build = async {
            let root = build(writer.clone(), from).await?;
            match at {
                Some(at) => at.store_in(root, &writer).await,
                None => Ok(root),
            }
        };
        let built = tokio::select! {
            biased;
            built = build => built,
            refusal = self.keep_open(&touch) => return Err(refusal),
        };
        if built.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
            // An import that was given up no longer holds `from`, which may then be collected.
            self.call(&touch).await?;
        }
        let root = built?;
        // The server walks the whole tree.
        Ok(self.call_long(&FinishImport { upload, root, key }).await?.base)
    }

    /// An import can go a long time without a pack to write. Ends only if it was given up.
    async fn keep_open(&self, touch: &TouchImport) -> Error {
        loop {
            tokio::time::sleep(TOUCH_INTERVAL).await;
            match self.call(touch).await {
                Err(error) if !error.is_retryable() => return error,
                _ => {}
            }
        }
    }
}
