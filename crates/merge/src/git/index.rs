//! Git's index, read from a stored tree.

use bytes::Buf;
use forklog_core::{Result, compute};
use forklog_tree::Tree;
use gix_index::entry::Flags;
use gix_index::hash::Kind as HashKind;
use gix_index::{State, decode};

use crate::file::File;
use crate::path::join;

/// Bounds the file, and its paths once they are expanded. It holds some 600,000 entries.
const INDEX_BYTES_MAX: usize = 64 << 20;

pub struct Index(State);

impl Index {
    /// Reads the index of the checkout whose git directory is `dir`. A missing one is empty, and
    /// one that is damaged or too large is `None`.
    pub async fn read(tree: &Tree, dir: &[u8]) -> Result<Option<Self>> {
        let Some(file) = File::at(tree, &join(dir, b"index")).await? else {
            return Ok(Some(Self(State::new(HashKind::Sha1))));
        };
        let Some(state) = read_state(tree, &file).await? else { return Ok(None) };
        let shared = state.link().map(|link| link.shared_index_checksum);
        let Some(shared) = shared.filter(|hash| !hash.is_null()) else {
            return Ok(Some(Self(state)));
        };
        let name = format!("sharedindex.{shared}");
        let Some(file) = File::at(tree, &join(dir, name.as_bytes())).await? else {
            return Ok(None);
        };
        let shared = read_state(tree, &file).await?;
        Ok(compute(move || unsplit(&state, shared?).map(Self)).await)
    }

    /// Whether it has this path, or for a directory any path below it.
    pub fn tracks(&self, path: &[u8], is_dir: bool) -> bool {
        self.0.entry_range(path.into()).is_some()
            || is_dir && self.0.prefixed_entries(join(path, b"")[..].into()).is_some()
    }
}

async fn read_state(tree: &Tree, file: &File) -> Result<Option<State>> {
    if !file.is_regular() || file.inode.size > INDEX_BYTES_MAX as u64 {
        return Ok(None);
    }
    let bytes = file.read(tree.chunks(), file.inode.size).await?;
    // An index does not name its hash, but its entries line up under only one length.
    let parse = move |hash| {
        let options = decode::Options { thread_limit: Some(1), ..decode::Options::default() };
        let time = State::new(hash).timestamp();
        Some(State::from_bytes(&without_caches(&bytes, hash)?, time, hash, options).ok()?.0)
    };
    Ok(compute(move || [HashKind::Sha1, HashKind::Sha256].into_iter().find_map(parse)).await)
}

/// Leaves out the optional extensions, and checks the size of the paths. An agent wrote the file,
/// and the library would recurse as deep as its caches nest and expand its paths without bound.
fn without_caches(bytes: &[u8], hash: HashKind) -> Option<Vec<u8>> {
    const STAT_BYTES: usize = 40;
    let (body, checksum) = bytes.split_at_checked(bytes.len().checked_sub(hash.len_in_bytes())?)?;
    let mut rest = body.strip_prefix(b"DIRC")?;
    let is_compressed = rest.try_get_u32().ok()? == 4;
    let (mut path_len, mut path_bytes) = (0_usize, 0);
    for _ in 0..rest.try_get_u32().ok()? {
        let start = rest.len();
        rest.split_off(..STAT_BYTES + hash.len_in_bytes())?;
        if u32::from(rest.try_get_u16().ok()?) & Flags::EXTENDED.bits() != 0 {
            rest.try_get_u16().ok()?;
        }
        let dropped = if is_compressed { take_varint(&mut rest)? } else { path_len };
        let added = rest.split_off(..rest.iter().position(|&byte| byte == 0)?)?;
        path_len = path_len.checked_sub(dropped)? + added.len();
        path_bytes = Some(path_bytes + path_len).filter(|sum| *sum <= INDEX_BYTES_MAX)?;
        rest.split_off(..if is_compressed { 1 } else { 8 - (start - rest.len()) % 8 })?;
    }
    let mut kept = body[..body.len() - rest.len()].to_vec();
    while !rest.is_empty() {
        let len = rest.get(4..)?.try_get_u32().ok()? as usize;
        let extension = rest.split_off(..8 + len)?;
        if !extension[0].is_ascii_uppercase() {
            kept.extend(extension);
        }
    }
    kept.extend(checksum);
    Some(kept)
}

fn take_varint(rest: &mut &[u8]) -> Option<usize> {
    let mut value = 0_usize;
    loop {
        let byte = rest.try_get_u8().ok()?;
        value |= usize::from(byte & 0x7f);
        if byte & 0x80 == 0 {
            return Some(value);
        }
        value = value.checked_add(1)?.checked_mul(0x80)?;
    }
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
