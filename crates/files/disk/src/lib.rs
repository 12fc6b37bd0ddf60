//! Moves trees to and from real directories and tar archives, and makes them of container images.

mod archive;
mod compare;
mod confined;
mod digest;
mod draft;
mod export;
mod finish;
mod git_hook;
mod git_index;
mod git_links;
mod image;
mod import;
mod location;
mod remove;
mod root;
mod scan;
mod sharing;
mod stored_repositories;
mod venvs;
mod walk;

use std::num::NonZero;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Result, compute};
use futures::{Stream, StreamExt, stream};
use tokio::sync::Semaphore;

pub use archive::{ArchiveOptions, ArchivePlan, digest_archive, import_archive};
pub use archive::{Body, Listed, list_archive};
pub use archive::{Member as TarMember, PlainMember, Reader as TarReader};
pub use compare::have_same_files;
pub use confined::open_confined;
pub use digest::digests_of_directory;
pub use export::{ExportOptions, Exported, export};
pub use git_index::GitOwner;
pub use image::{Claims, DOCUMENT_BYTES_MAX, INDEX_TYPES, MANIFEST_TYPES, RemoteImage, Repository};
pub use image::{Platform, Selection, digests_of_image, import_image, import_image_archive};
pub use import::{ImportOptions, import};
pub use remove::remove_tree;
pub use sharing::{Catalog, Digest};
pub use stored_repositories::{RefreshedFile, refresh_git_indexes};
pub use tar::EntryType as TarKind;

use forklog_tree::{ACCESS_ACL, DEFAULT_ACL, FixedPath, Inode, Kind, Quoted};

/// How much file data one thread takes at a time.
const BATCH_BYTES: u64 = 4 << 20;
/// What opening a file costs, in bytes that could be moved meanwhile.
const FILE_COST_BYTES: u64 = 8 << 10;
/// With `BATCH_BYTES`, this bounds the file data in memory.
const THREADS_MAX: usize = 32;
/// Keep the cores busy between the end of one batch and the start of the next.
const THREADS_SPARE: usize = 8;
/// Results are taken in order, so with no more batches than cores, one slow batch idles the rest.
const BATCHES_PER_THREAD: usize = 4;

/// How far an import or an export has come with the bytes of its files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub files: u64,
    pub bytes: u64,
    pub files_total: u64,
    pub bytes_total: u64,
}

pub type OnProgress = Arc<dyn Fn(Progress) + Send + Sync>;

/// Given a path from the top and whether it is a directory's, says whether to import it.
pub type PathFilter = Arc<dyn Fn(&[u8], bool) -> bool + Send + Sync>;

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get).min(THREADS_MAX)
}

/// Groups neighbours so that each group is about one thread's turn of work.
fn batches<T>(items: impl IntoIterator<Item = T>, bytes: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    forklog_tree::batches(items, BATCH_BYTES, |item| FILE_COST_BYTES + bytes(item))
}

/// Runs blocking work on every core, giving the results in order.
fn in_parallel<T: Send + 'static, U: Send + 'static>(
    batches: Vec<T>,
    work: impl Fn(T) -> Result<U> + Send + Sync + 'static,
) -> impl Stream<Item = Result<U>> + Send + Unpin {
    let (work, cores) = (Arc::new(work), Arc::new(Semaphore::new(threads() + THREADS_SPARE)));
    let start = move |batch| {
        let (work, cores) = (work.clone(), cores.clone());
        async move {
            let _core = cores.acquire().await;
            compute(move || work(batch)).await
        }
    };
    stream::iter(batches).map(start).buffered(BATCHES_PER_THREAD * threads()).boxed()
}

/// Names and values.
type Xattrs = Vec<(Bytes, Bytes)>;

/// What is stored for an inode, apart from its names and its data.
#[derive(Clone)]
pub struct Attributes {
    pub inode: Inode,
    pub xattrs: Xattrs,
    /// Where a symlink points.
    pub target: Option<Bytes>,
}

/// Whether Linux lets an inode of this kind have the xattr. Other systems, and some file systems,
/// have more. Like tar, imports and exports pass over those.
fn can_hold(kind: Kind, (name, value): &(Bytes, Bytes)) -> bool {
    let is_in = |namespace: &[u8]| name.strip_prefix(namespace).is_some_and(|it| !it.is_empty());
    match &name[..] {
        ACCESS_ACL => kind != Kind::Symlink,
        DEFAULT_ACL => kind == Kind::Directory,
        // Revisions 2 and 3, each with or without the flag that makes it effective.
        b"security.capability" => {
            matches!(
                (value.len(), &value[..]),
                (20, [0 | 1, 0, 0, 2, ..]) | (24, [0 | 1, 0, 0, 3, ..])
            )
        }
        _ if is_in(b"user.") => matches!(kind, Kind::File | Kind::Directory),
        _ => is_in(b"trusted.") || is_in(b"security."),
    }
}

/// The names that follow the fixed path `at` in an absolute path that starts with it.
fn within<'a>(
    at: &FixedPath,
    path: &'a [u8],
) -> Option<impl DoubleEndedIterator<Item = &'a [u8]> + use<'a>> {
    let mut names = components(path);
    let starts_with = components(at.as_str().as_bytes()).all(|it| names.next() == Some(it));
    (path.starts_with(b"/") && starts_with).then_some(names)
}

/// The path without its `..` names, each of which takes the name before it away. It is `None` for a
/// relative path that climbs above its start.
fn cleaned(path: &[u8]) -> Option<Vec<u8>> {
    let mut names = Vec::new();
    for name in components(path) {
        match name {
            b".." if names.pop().is_none() && !path.starts_with(b"/") => return None,
            b".." => {}
            _ => names.push(name),
        }
    }
    Some(names.join(&b'/'))
}

/// The names in a path, without the empty ones and `.`.
fn components(path: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."))
}
