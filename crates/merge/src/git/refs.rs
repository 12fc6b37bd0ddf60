//! What one tree's repository has checked out, and where its refs point.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{Kind, Tree};

use crate::changes::children;
use crate::file::File;
use crate::in_batches;
use crate::path::{Path, below, join, parents};

/// Holds some 500,000 packed refs.
const PACKED_BYTES_MAX: u64 = 64 << 20;
/// A ref is a hash, or the name of another.
const LOOSE_BYTES_MAX: u64 = 4 << 10;
pub const HEAD: &[u8] = b"HEAD";
pub const PACKED_REFS: &[u8] = b"packed-refs";

/// Each of these says that a command has stopped halfway.
const UNFINISHED: [&[u8]; 7] = [
    b"MERGE_HEAD",
    b"CHERRY_PICK_HEAD",
    b"REVERT_HEAD",
    b"BISECT_START",
    b"rebase-merge",
    b"rebase-apply",
    b"sequencer",
];

/// Whether a file of a repository describes its checkout, and so is true only of one side.
pub fn is_of_checkout(name: &[u8]) -> bool {
    let top = name.split(|&byte| byte == b'/').next().unwrap_or(name);
    UNFINISHED.contains(&top)
        || [HEAD, b"index", b"AUTO_MERGE", b"REBASE_HEAD", b"SQUASH_MSG"].contains(&top)
        || top.starts_with(b"MERGE_")
        || top.starts_with(b"BISECT_")
}

/// Each ref's hash, or `ref: ` and the name of another. `HEAD` is among them.
#[derive(Default)]
pub struct Refs {
    pub values: BTreeMap<Path, Bytes>,
    pub packed: BTreeSet<Path>,
    packed_text: Bytes,
    unfinished: Vec<&'static [u8]>,
}

impl Refs {
    /// Empty unless `dir` is a repository.
    pub async fn read(tree: &Tree, dir: &[u8]) -> Result<Self> {
        let mut refs = Self::default();
        let (head, loose) = (join(dir, HEAD), join(dir, b"refs"));
        let (Some(_), Some(top)) = (tree.resolve(&head).await?, tree.resolve(&loose).await?) else {
            return Ok(refs);
        };
        let packed = read_file(tree, &join(dir, PACKED_REFS), PACKED_BYTES_MAX).await?;
        for line in packed.split(|&byte| byte == b'\n') {
            if let Some((hash, name)) = packed_ref(line) {
                refs.values.insert(name.to_vec(), packed.slice_ref(hash));
                refs.packed.insert(name.to_vec());
            }
        }
        refs.packed_text = packed;
        for name in UNFINISHED {
            refs.unfinished.extend(tree.resolve(&join(dir, name)).await?.map(|_| name));
        }

        let (mut files, mut unlisted) = (vec![head], vec![(loose, top)]);
        while let Some((path, entry)) = unlisted.pop() {
            match entry.kind {
                Kind::Directory => unlisted.extend(children(tree, &path, entry.ino).await?),
                _ if path.ends_with(b".lock") => {}
                _ => files.push(path),
            }
        }
        let texts = files.iter().map(|path| read_file(tree, path, LOOSE_BYTES_MAX)).collect();
        for (path, text) in files.iter().zip(in_batches(texts).await?) {
            if let Some(name) = below(dir, path).filter(|_| !text.is_empty()) {
                refs.values.insert(name.to_vec(), text.slice_ref(text.trim_ascii()));
            }
        }
        Ok(refs)
    }

    /// The one that is checked out.
    pub fn branch(&self) -> Option<&[u8]> {
        self.values.get(HEAD)?.strip_prefix(b"ref: ")
    }

    pub fn is_in_mid_command(&self) -> bool {
        !self.unfinished.is_empty()
    }

    pub fn has_checkout_of(&self, other: &Self) -> bool {
        let agree = |name: &[u8]| self.values.get(name) == other.values.get(name);
        agree(HEAD) && self.branch().is_none_or(agree) && self.unfinished == other.unfinished
    }

    /// Git takes names for paths, so `a` and `a/b` cannot both be refs.
    pub fn has_packed_in_the_way_of(&self, name: &[u8]) -> bool {
        let next_below = self.packed.range(join(name, b"")..).next();
        parents(name).any(|dir| self.packed.contains(dir))
            || next_below.is_some_and(|other| below(name, other).is_some())
    }

    /// The file of packed refs, less those that have been taken out of `packed`.
    pub fn repacked(&self) -> Bytes {
        let mut stays = true;
        let lines = self.packed_text.split_inclusive(|&byte| byte == b'\n').filter(|line| {
            // Such a line gives the commit of the tag above it.
            if !line.starts_with(b"^") {
                stays = packed_ref(line).is_none_or(|(_, name)| self.packed.contains(name));
            }
            stays
        });
        lines.flatten().copied().collect()
    }
}

pub fn is_hash(value: &[u8]) -> bool {
    matches!(value.len(), 40 | 64) && value.iter().all(u8::is_ascii_hexdigit)
}

/// A line's hash and name.
fn packed_ref(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut words = line.trim_ascii_end().split(|&byte| byte == b' ');
    words.next().zip(words.next()).filter(|(_, name)| is_ref_name(name))
}

/// An agent wrote the name, and it is about to become a path.
fn is_ref_name(name: &[u8]) -> bool {
    const NAME_BYTES_MAX: usize = 255;
    let is_part = |part: &[u8]| {
        (1..=NAME_BYTES_MAX).contains(&part.len()) && part[0] != b'.' && !part.contains(&0)
    };
    name.starts_with(b"refs/")
        && name.len() <= LOOSE_BYTES_MAX as usize
        && name.split(|&byte| byte == b'/').all(is_part)
}

/// Empty if there is no such file.
pub async fn read_file(tree: &Tree, path: &[u8], limit: u64) -> Result<Bytes> {
    match File::at(tree, path).await? {
        Some(file) if file.is_regular() => file.read(tree.chunks(), limit).await,
        _ => Ok(Bytes::new()),
    }
}
