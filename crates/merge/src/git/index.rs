//! Git's index, read from a stored tree.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use forklog_core::{Result, compute};
use gix_index::entry::{Flags, Stat};
use gix_index::hash::Kind as HashKind;
use gix_index::{Entry, State, decode, write};
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};

use super::layout::INDEX;
use crate::file::File;
use crate::files::Files;
use crate::path::join;

/// Bounds the file, and its paths once they are expanded. It holds some 600,000 entries.
const INDEX_BYTES_MAX: usize = 64 << 20;
/// The file, the part that is parsed, and the entries.
const INDEX_COPIES: u64 = 4;
/// A server keeps this much of parsed indexes besides its budget: some eight of Linux's.
const CACHE_BYTES: u64 = 96 << 20;

#[derive(Clone)]
pub struct Index(Arc<State>);

/// An index that holds what both sides staged or committed.
pub enum Merged {
    Own,
    Other,
    Both(Bytes),
}

/// Sessions of one base mostly share one index, and parsing Linux's takes longer than a merge.
static PARSED: LazyLock<Cache<Vec<u8>, Option<Index>, ByBytes>> = LazyLock::new(|| {
    let options = OptionsBuilder::new()
        .estimated_items_capacity(256)
        .weight_capacity(CACHE_BYTES)
        .shards(1)
        .build();
    let options = options.expect("the options are whole");
    Cache::with_options(options, ByBytes, Default::default(), Default::default())
});

#[derive(Clone)]
struct ByBytes;

impl Weighter<Vec<u8>, Option<Index>> for ByBytes {
    fn weight(&self, key: &Vec<u8>, index: &Option<Index>) -> u64 {
        let state =
            index.as_ref().map_or(0, |it| size_of_val(it.0.entries()) + it.0.path_backing().len());
        (key.len() + state + size_of::<State>()) as u64
    }
}

impl Index {
    /// Reads the index of the checkout whose git directory is `dir`. A missing one is empty, and
    /// one that is damaged or too large is `None`.
    pub async fn read(files: &Files, dir: &[u8]) -> Result<Option<Self>> {
        let Some(file) = files.at(&join(dir, INDEX)).await? else {
            return Ok(Some(Self(State::new(HashKind::Sha1).into())));
        };
        let Some(own) = Self::parse(files, &file).await? else { return Ok(None) };
        let shared = own.0.link().map(|link| link.shared_index_checksum);
        let Some(shared) = shared.filter(|hash| !hash.is_null()) else { return Ok(Some(own)) };
        let name = format!("sharedindex.{shared}");
        let Some(shared) = files.at(&join(dir, name.as_bytes())).await? else { return Ok(None) };
        let key = contents_key(&[&file, &shared]);
        if let Some(known) = PARSED.get(&key) {
            return Ok(known);
        }
        files.job().charge(2 * shared.inode.size.min(INDEX_BYTES_MAX as u64)).await?;
        let Some(shared) = Self::parse(files, &shared).await? else { return Ok(None) };
        let joined =
            compute(move || Some(Self(unsplit(&own.0, State::clone(&shared.0))?.into()))).await;
        PARSED.insert(key, joined.clone());
        Ok(joined)
    }

    async fn parse(files: &Files, file: &File) -> Result<Option<Self>> {
        if !file.is_regular() || file.inode.size > INDEX_BYTES_MAX as u64 {
            return Ok(None);
        }
        let key = contents_key(&[file]);
        if let Some(known) = PARSED.get(&key) {
            return Ok(known);
        }
        // The charge comes first, since others wait for whichever merge parses the file.
        let bytes = INDEX_COPIES * file.inode.size;
        files.job().charge(bytes).await?;
        let index = PARSED.get_or_insert_async(&key, read_state(files, file)).await;
        files.job().refund(bytes - file.inode.size);
        index
    }

    /// Whether it has this path, or for a directory any path below it.
    pub fn tracks(&self, path: &[u8], is_dir: bool) -> bool {
        self.0.entry_range(path.into()).is_some()
            || is_dir && self.0.prefixed_entries(join(path, b"")[..].into()).is_some()
    }

    pub fn assumes_unchanged(&self, path: &[u8]) -> bool {
        self.entries(path)
            .iter()
            .any(|it| it.flags.intersects(Flags::ASSUME_VALID | Flags::SKIP_WORKTREE))
    }

    /// Takes each entry that only `other` changed. Where both changed one, this one's stands, and
    /// the merged file shows as not staged. It is `None` if the entries cannot be put together.
    pub fn merge(self, other: &Self, ancestors: &[Self]) -> Option<Merged> {
        let differing = self.paths_that_differ_in(other);
        let is_taken = |path: &&Vec<u8>| ancestors.iter().all(|old| old.agrees_on(&self, path));
        let taken = BTreeSet::from_iter(differing.iter().filter(is_taken).map(|it| &it[..]));
        if taken.is_empty() {
            return Some(Merged::Own);
        } else if taken.len() == differing.len() {
            return Some(Merged::Other);
        }
        let hash = self.0.object_hash();
        if self.0.is_sparse() || other.0.is_sparse() || other.0.object_hash() != hash {
            return None;
        }
        let mut state = Arc::unwrap_or_clone(self.0);
        state.remove_entries(|_, path, _| taken.contains(&**path));
        let fits = |path: &&[u8]| state.file_directory_conflict((*path).into()).is_none();
        for path in Vec::from_iter(taken.into_iter().filter(fits)) {
            for it in other.entries(path) {
                // With no stat data, git compares the file's contents.
                state.dangerously_push_entry(
                    Stat::default(),
                    it.id,
                    it.flags,
                    it.mode,
                    path.into(),
                );
            }
        }
        state.sort_entries();
        let options = write::Options { extensions: write::Extensions::None, skip_hash: false };
        let mut bytes = Vec::new();
        gix_index::File::from_state(state, "").write_to(&mut bytes, options).ok()?;
        Some(Merged::Both(bytes.into()))
    }

    /// A path has several entries while git's own merge of it is unresolved.
    fn entries(&self, path: &[u8]) -> &[Entry] {
        &self.0.entries()[self.0.entry_range(path.into()).unwrap_or_default()]
    }

    fn agrees_on(&self, other: &Self, path: &[u8]) -> bool {
        self.entries(path).iter().map(staged).eq(other.entries(path).iter().map(staged))
    }

    fn paths_that_differ_in(&self, other: &Self) -> BTreeSet<Vec<u8>> {
        let [mut left, mut right] = [&self.0, &other.0]
            .map(|state| state.entries().iter().map(|it| (it.path(state), staged(it))).peekable());
        let mut paths = BTreeSet::new();
        loop {
            let next = match (left.peek(), right.peek()) {
                (Some(a), Some(b)) if a == b => {
                    _ = (left.next(), right.next());
                    continue;
                }
                (Some(a), Some(b)) if a.0 > b.0 => right.next(),
                (Some(_), _) => left.next(),
                (None, Some(_)) => right.next(),
                (None, None) => return paths,
            };
            paths.extend(next.map(|(path, _)| path.to_vec()));
        }
    }
}

/// All that an entry says, less its stat data.
fn staged(entry: &Entry) -> impl PartialEq + use<> {
    let meant =
        Flags::STAGE_MASK | Flags::ASSUME_VALID | Flags::INTENT_TO_ADD | Flags::SKIP_WORKTREE;
    (entry.id, entry.mode, entry.flags & meant)
}

/// Names the bytes of some files without reading them.
fn contents_key(files: &[&File]) -> Vec<u8> {
    let mut key = Vec::new();
    for file in files {
        key.extend([file.inode.size, file.extents.len() as u64].map(u64::to_le_bytes).concat());
        for (offset, extent) in &file.extents {
            let extent = extent.encode();
            key.extend([*offset, extent.len() as u64].map(u64::to_le_bytes).concat());
            key.extend(extent);
        }
    }
    key
}

async fn read_state(files: &Files, file: &File) -> Result<Option<Index>> {
    let bytes = file.read(files.chunks(), file.inode.size).await?;
    // An index does not name its hash, but its entries line up under only one length.
    let parse = move |hash| {
        let options = decode::Options { thread_limit: Some(1), ..decode::Options::default() };
        let time = State::new(hash).timestamp();
        let (state, _) =
            State::from_bytes(&without_caches(&bytes, hash)?, time, hash, options).ok()?;
        Some(Index(state.into()))
    };
    Ok(compute(move || [HashKind::Sha1, HashKind::Sha256].into_iter().find_map(parse)).await)
}

/// Leaves out the optional extensions, and checks the size of the paths. An agent wrote the file,
/// and the library would recurse as deep as its caches nest and expand its paths without bound.
fn without_caches(bytes: &Bytes, hash: HashKind) -> Option<Bytes> {
    let index = forklog_git::index::Index::parse(bytes.clone(), INDEX_BYTES_MAX)?;
    let needed = index.extensions().filter(|it| !it.is_optional()).map(|it| (it.name, it.data));
    (index.hash().id_len() == hash.len_in_bytes()).then(|| index.rewrite([], needed))
}

/// Applies a split index to its shared one. The library does that only for files on a disk.
fn unsplit(split: &State, mut shared: State) -> Option<State> {
    let mut own = split.entries().iter();
    if let Some(bitmaps) = &split.link()?.bitmaps {
        bitmaps.replace.for_each_set_bit(|at| {
            let (old, new) = (shared.entries_mut().get_mut(at)?, own.next()?);
            (old.stat, old.id, old.flags, old.mode) = (new.stat, new.id, new.flags, new.mode);
            Some(())
        })?;
        bitmaps.delete.for_each_set_bit(|at| {
            shared.entries_mut().get_mut(at).map(|entry| entry.flags.insert(Flags::REMOVE))
        })?;
    }
    shared.remove_entries(|_, _, entry| entry.flags.contains(Flags::REMOVE));
    for it in own {
        shared.dangerously_push_entry(it.stat, it.id, it.flags, it.mode, it.path(split));
    }
    shared.sort_entries();
    Some(shared)
}
