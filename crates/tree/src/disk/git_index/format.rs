//! Reads git's index, of versions 2 to 4.

use std::io;

use bytes::{Buf, Bytes};
use sha1::{Digest, Sha1};
use sha2::Sha256;

/// The words that start an entry: ctime and mtime (two each), dev, ino, mode, uid, gid and size.
pub type StatData = [u32; 10];
pub const MTIME: usize = 2;
pub const DEV: usize = 4;
pub const MODE: usize = 6;

const FLAG_EXTENDED: u16 = 0x4000;
/// In version 4 a small file can stand for paths of any size. This is room for ten million.
const PATH_BYTES_MAX: usize = 1 << 30;

pub struct IndexEntry {
    pub offset: usize,
    pub stat: StatData,
    pub object: Bytes,
    pub path: Vec<u8>,
}

#[derive(Clone, Copy)]
pub enum Hash {
    Sha1,
    Sha256,
}

impl Hash {
    pub fn len(self) -> usize {
        match self {
            Self::Sha1 => 20,
            Self::Sha256 => 32,
        }
    }

    pub fn of(self, parts: impl IntoIterator<Item = io::Result<Bytes>>) -> io::Result<Vec<u8>> {
        fn digest<D: Digest>(
            parts: impl Iterator<Item = io::Result<Bytes>>,
        ) -> io::Result<Vec<u8>> {
            let mut hasher = D::new();
            for part in parts {
                hasher.update(part?);
            }
            Ok(hasher.finalize().to_vec())
        }
        match self {
            Self::Sha1 => digest::<Sha1>(parts.into_iter()),
            Self::Sha256 => digest::<Sha256>(parts.into_iter()),
        }
    }
}

pub struct Index {
    pub bytes: Bytes,
    pub hash: Hash,
    pub entries: Vec<IndexEntry>,
}

impl Index {
    /// An index does not say which hash it uses, so this takes the one that its checksum fits.
    pub fn parse(bytes: Bytes) -> Result<Self, &'static str> {
        for hash in [Hash::Sha256, Hash::Sha1] {
            let Some(end) = bytes.len().checked_sub(hash.len()) else { continue };
            let (body, checksum) = (bytes.slice(..end), &bytes[end..]);
            // With `index.skipHash`, git writes zeros.
            let is_intact = checksum.iter().all(|&byte| byte == 0)
                || hash.of([Ok(body.clone())]).is_ok_and(|actual| actual == checksum);
            let mut entries = Vec::new();
            let keep = |offset: usize, path: &[u8]| {
                let (mut words, rest) = body[offset..].split_at(size_of::<StatData>());
                let stat = std::array::from_fn(|_| words.get_u32());
                let object = body.slice_ref(&rest[..hash.len()]);
                entries.push(IndexEntry { offset, stat, object, path: path.to_vec() });
            };
            match is_intact
                .then(|| walk_git_index(&body, hash.len(), PATH_BYTES_MAX, keep))
                .flatten()
            {
                Some(extensions) if extensions.iter().any(|it| it.starts_with(b"link")) => {
                    return Err("it is split; run `git update-index --no-split-index` first");
                }
                Some(_) => return Ok(Self { bytes, hash, entries }),
                None => {}
            }
        }
        Err("it is not a git index of version 2, 3 or 4")
    }
}

/// Shows `visit` the offset and the path of each entry of an index without its checksum, and returns
/// the extensions that follow them, each whole. It is `None` if the index is malformed, or if its
/// paths add up to more than `path_bytes_max`.
pub fn walk_git_index(
    body: &[u8],
    hash_len: usize,
    mut path_bytes_max: usize,
    mut visit: impl FnMut(usize, &[u8]),
) -> Option<Vec<&[u8]>> {
    let mut rest = body.strip_prefix(b"DIRC")?;
    let version = rest.try_get_u32().ok().filter(|version| (2..=4).contains(version))?;
    let mut path = Vec::new();
    for _ in 0..rest.try_get_u32().ok()? {
        let offset = body.len() - rest.len();
        rest.split_off(..size_of::<StatData>() + hash_len)?;
        if rest.try_get_u16().ok()? & FLAG_EXTENDED != 0 {
            rest.try_get_u16().ok()?;
        }
        // Version 4 gives a path as a change to the end of the one before, with no padding.
        let dropped = if version == 4 { take_varint(&mut rest)? } else { path.len() };
        path.truncate(path.len().checked_sub(dropped)?);
        path.extend(rest.split_off(..rest.iter().position(|&byte| byte == 0)?)?);
        path_bytes_max = path_bytes_max.checked_sub(path.len())?;
        let padding = if version == 4 { 1 } else { 8 - (body.len() - rest.len() - offset) % 8 };
        rest.split_off(..padding)?;
        visit(offset, &path);
    }
    let mut extensions = Vec::new();
    while !rest.is_empty() {
        let len = rest.get(4..)?.try_get_u32().ok()? as usize;
        extensions.push(rest.split_off(..8 + len)?);
    }
    Some(extensions)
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
