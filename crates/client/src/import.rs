//! Stores a directory or a container image as a base.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::{BaseId, ChunkRef, Error, ErrorKind, Result, Snapshot, UploadId};
use forklog_disk::{Catalog, Digest, GitOwner, ImportOptions, PathFilter, Progress, Selection};
use forklog_protocol::Archive;
use forklog_protocol::api::{BeginImport, FinishImport, ImportBegun, TouchImport};
use forklog_protocol::api::{
    DIGESTS_MAX, FinishLocalImport, ImportedFiles, IndexImport, ShareImport,
};
use forklog_tree::{Chunks, FixedPath, PackWriter, Tree};

use crate::packs::ImportPacks;
use crate::{Client, fresh_key};

/// Holds the trees of the bases that an import shares data with.
const CACHE_BYTES: u64 = 256 << 20;
/// Well within the silence after which a server gives an import up.
const TOUCH_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Import {
    pub name: Option<String>,
    /// The id or name of a base to share unchanged data with.
    pub from: Option<String>,
    /// Stores every byte afresh, so that nothing depends on another base.
    pub no_share: bool,
    /// Where programs will see the workspace, if not at the default path.
    pub at: Option<FixedPath>,
    /// Makes git's index in the base match a mount with this owner.
    pub refresh_git_index: Option<GitOwner>,
    pub progress: Option<Arc<dyn Fn(Progress) + Send + Sync>>,
    /// As in [`ImportOptions`].
    pub verbatim: Option<PathFilter>,
    /// By default, a fresh one.
    pub key: Option<String>,
}

/// What the caller imports.
#[derive(Clone, Copy)]
enum Source<'a> {
    Directory,
    Image(&'a Selection),
}

impl Client {
    pub async fn import(&self, dir: &Path, import: Import) -> Result<BaseId> {
        self.import_path(dir, Source::Directory, import).await
    }

    /// `path` is an OCI layout, as a directory or a tar archive, or what `docker save` wrote.
    pub async fn import_image(
        &self,
        path: &Path,
        selection: &Selection,
        import: Import,
    ) -> Result<BaseId> {
        self.import_path(path, Source::Image(selection), import).await
    }

    async fn import_path(&self, path: &Path, kind: Source<'_>, import: Import) -> Result<BaseId> {
        let Import { name, from, no_share, at, refresh_git_index, progress, verbatim, key } =
            import;
        // The same relative path in another directory is another request.
        let path = std::path::absolute(path)
            .map_err(|cause| Error::invalid(format!("cannot import {path:?}: {cause}")))?;
        let path: PathBuf = path.components().collect();
        let owner = refresh_git_index.as_ref().map(|owner| (owner.uid, owner.gid));
        let source = match kind {
            Source::Directory => format!("{path:?} {owner:?}"),
            Source::Image(Selection { tag, platform }) => {
                let platform = platform.as_ref().map(|it| format!(" for {it}")).unwrap_or_default();
                format!("image {path:?} {tag:?} {}{platform}", owner.is_some())
            }
        };
        let source = if no_share { source + " unshared" } else { source };
        let begin = BeginImport { source, name, from, key: key.unwrap_or_else(fresh_key) };
        let read = OnceLock::new();
        let build = async |writer, options: ImportOptions| {
            read.get_or_init(|| options.files_read.clone());
            let (progress, verbatim) = (progress.clone(), verbatim.clone());
            let options =
                ImportOptions { no_share, refresh_git_index, progress, verbatim, ..options };
            match kind {
                Source::Directory => forklog_disk::import(&path, &writer, options).await,
                Source::Image(selection) => {
                    forklog_disk::import_image(&path, selection, &writer, options).await
                }
            }
        };
        let base = self.import_with(begin.clone(), at.clone(), &build).await?;

        // The key may have made the base earlier, or in a race with this call.
        let first = self.call(&ImportedFiles { base, key: begin.key }).await?;
        let is_first = |files: &_| first.is_none_or(|first| Archive::are_same(&first, files));
        let is_same = match (first, read.get().and_then(|files| files.get()), kind) {
            (_, Some(files), _) => is_first(files),
            // A script may remove what it has imported, and then be run again.
            _ if path.try_exists().is_ok_and(|exists| !exists) => true,
            (None, ..) => self.has_files_of(base, at, build).await?,
            (.., Source::Directory) => {
                forklog_disk::digests_of_directory(&path).await?.iter().any(is_first)
            }
            (.., Source::Image(selection)) => {
                forklog_disk::digests_of_image(&path, selection).await?.iter().any(is_first)
            }
        };
        if !is_same {
            let message = format!("this key made base {base} when {path:?} held other files");
            return Err(Error::new(ErrorKind::KeyReused, message)
                .with_hint("give each import a key of its own"));
        }
        Ok(base)
    }

    /// `build` stores a tree, given the options that say what it may share and where it is shown. It
    /// is not run for a key's repeat.
    pub async fn import_with<F: Future<Output = Result<ChunkRef>>>(
        &self,
        mut begin: BeginImport,
        at: Option<FixedPath>,
        build: impl FnOnce(PackWriter, ImportOptions) -> F,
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
        let writer = self.writer_for(upload, &key);
        let touch = TouchImport { upload, key: key.clone() };
        let hints = Arc::new(Hints {
            client: self.clone(),
            import: touch.clone(),
            offered: OnceLock::new(),
        });
        let options =
            ImportOptions { from, catalog: Some(hints.clone()), at, ..ImportOptions::default() };
        let files_read = options.files_read.clone();
        let build = build(writer, options);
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
        let imported = match (files_read.get().copied(), key.clone()) {
            (Some(files), key) => {
                self.call_long(&FinishLocalImport { upload, root, key, files }).await
            }
            (None, key) => self.call_long(&FinishImport { upload, root, key }).await,
        };
        let base = imported?.base;
        // Another copy of this import may have finished first, with other files under the same key.
        if let Some(digests) = hints.offered.get().filter(|_| base.0 == upload.family) {
            // The base is whole without its hints.
            _ = self.call(&IndexImport { base, key, digests: digests.clone() }).await;
        }
        Ok(base)
    }

    /// Whether `build` stores the files that `base` has. A base from before 0.6 has no digest to tell.
    /// The tree goes into an import that is never finished, and so is collected.
    pub async fn has_files_of<F: Future<Output = Result<ChunkRef>>>(
        &self,
        base: BaseId,
        at: Option<FixedPath>,
        build: impl FnOnce(PackWriter, ImportOptions) -> F,
    ) -> Result<bool> {
        let (key, from) = (fresh_key(), Some(base.to_string()));
        let begin =
            BeginImport { source: "a comparison".into(), name: None, from, key: key.clone() };
        let ImportBegun::Open { upload, from: Some(first) } = self.call(&begin).await? else {
            return Err(Error::internal("a fresh key has been used"));
        };
        let (writer, touch) = (self.writer_for(upload, &key), TouchImport { upload, key });
        let open = |root| Tree::open(writer.chunks().clone(), &Snapshot::of_root(root));
        let compare = async {
            let options = ImportOptions { from: Some(first), at, ..ImportOptions::default() };
            let root = build(writer.clone(), options).await?;
            forklog_disk::have_same_files(&open(first), &open(root)).await
        };
        tokio::select! {
            biased;
            is_same = compare => is_same,
            refusal = self.keep_open(&touch) => Err(refusal),
        }
    }

    fn writer_for(&self, upload: UploadId, key: &str) -> PackWriter {
        let packs = ImportPacks::new(self.clone(), key.to_owned());
        PackWriter::new(Chunks::new(Arc::new(packs), CACHE_BYTES), upload)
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

/// The cluster's index of what its bases hold, for one import.
struct Hints {
    client: Client,
    import: TouchImport,
    offered: OnceLock<Vec<Digest>>,
}

#[async_trait]
impl Catalog for Hints {
    /// If the search or a pin fails, the import uploads.
    async fn pin(&self, digests: Vec<Digest>, bases_max: u32) -> Vec<(ChunkRef, bool)> {
        let TouchImport { upload, key } = self.import.clone();
        self.client.call(&ShareImport { upload, key, digests, bases_max }).await.unwrap_or_default()
    }

    fn offer(&self, mut digests: Vec<Digest>) {
        digests.truncate(DIGESTS_MAX);
        _ = self.offered.set(digests);
    }
}
