//! The values of a tree.

use std::ops::Range;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Result, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::numbers::is_counted;
use crate::Chunks;

/// No extent is longer, so a read knows how far back the first one that it needs can start.
pub const EXTENT_BYTES_MAX: usize = 256 << 10;
/// The most names that a file can be given, as on ext4.
pub const LINKS_MAX: u32 = 65_000;
/// Folding moves longer data to chunks, to keep the map small.
pub const INLINE_BYTES_MAX: usize = 200;

/// Nothing is read without its inode, so this versions the whole schema.
const VERSION: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    pub kind: Kind,
    /// The permission bits, with setuid, setgid and sticky.
    pub mode: u16,
    /// `None` is the workspace's owner, whom each mount chooses.
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    /// For a directory, two plus the number of its subdirectories.
    pub nlink: u32,
    /// The length of a file or of a symlink's target, and otherwise zero.
    pub size: u64,
    /// The sum of its extents' lengths: the size of a file, less its holes.
    pub allocated: u64,
    pub rdev: u32,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    /// When it was made, if that is known.
    pub btime: Option<Timestamp>,
    /// From its tree's [`Numbering`](crate::Numbering). The inodes of an import and of version 1
    /// have none, and [show](Self::shown_number) one that comes from their id.
    pub number: Option<u64>,
}

impl Inode {
    /// An empty one that belongs to the workspace's owner and has one name.
    pub fn new(kind: Kind, mode: u16, now: Timestamp) -> Self {
        let nlink = if kind == Kind::Directory { 2 } else { 1 };
        let (atime, mtime, ctime) = (now, now, now);
        Self {
            kind,
            mode,
            uid: None,
            gid: None,
            nlink,
            size: 0,
            allocated: 0,
            rdev: 0,
            atime,
            mtime,
            ctime,
            btime: Some(now),
            number: None,
        }
    }

    pub fn encode(&self) -> Bytes {
        encode(&(VERSION, self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let inode: Self = match bytes {
            [VERSION, rest @ ..] => decode("inode", rest)?,
            // Version 1 lacks the last two fields, and a zero stands for an absent one.
            [1, rest @ ..] => decode("inode", &[rest, &[0, 0]].concat())?,
            [version, ..] => return Err(Error::unknown_version("an inode", *version)),
            [] => return Err(malformed("inode")),
        };
        let times = [inode.atime, inode.mtime, inode.ctime, inode.btime.unwrap_or_default()];
        let is_valid = times.iter().all(|time| time.nanos < 1_000_000_000)
            && inode.size <= i64::MAX as u64
            && inode.number.is_none_or(is_counted);
        if is_valid { Ok(inode) } else { Err(malformed("inode")) }
    }
}

/// What a name in a directory stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub ino: crate::Ino,
    pub kind: Kind,
}

impl Entry {
    pub const ROOT: Self = Self { ino: crate::Ino::ROOT, kind: Kind::Directory };

    pub fn encode(&self) -> Bytes {
        encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode("directory entry", bytes)
    }
}

/// A run of a file's bytes, at most [`EXTENT_BYTES_MAX`] long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Extent {
    Inline(Bytes),
    /// `len` of the chunk's plain bytes, after the first `skip`.
    Chunk {
        chunk: ChunkRef,
        skip: u32,
        len: u32,
    },
}

const INLINE: u8 = 0;
const WHOLE_CHUNK: u8 = 1;
const PART_OF_CHUNK: u8 = 2;

impl Extent {
    pub fn whole(chunk: ChunkRef) -> Self {
        Self::Chunk { chunk, skip: 0, len: chunk.len }
    }

    pub fn len(&self) -> u64 {
        match self {
            Self::Inline(data) => data.len() as u64,
            Self::Chunk { len, .. } => u64::from(*len),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn chunk(&self) -> Option<ChunkRef> {
        match self {
            Self::Inline(_) => None,
            Self::Chunk { chunk, .. } => Some(*chunk),
        }
    }

    /// The part in `range`, which counts from the start of this extent and lies within it.
    #[must_use]
    pub fn slice(&self, Range { start, end }: Range<u64>) -> Self {
        assert!(start <= end && end <= self.len(), "{start}..{end} of {}", self.len());
        match *self {
            Self::Inline(ref data) => Self::Inline(data.slice(start as usize..end as usize)),
            Self::Chunk { chunk, skip, .. } => {
                Self::Chunk { chunk, skip: skip + start as u32, len: (end - start) as u32 }
            }
        }
    }

    /// Whether it has these bytes, if that can be told without reading it.
    pub fn surely_holds(&self, bytes: &[u8]) -> bool {
        match self {
            Self::Inline(data) => data == bytes,
            Self::Chunk { chunk, len, .. } => {
                *len == chunk.len && crate::chunk::hash(bytes) == chunk.hash
            }
        }
    }

    pub async fn read(&self, chunks: &Chunks) -> Result<Bytes> {
        match self {
            Self::Inline(data) => Ok(data.clone()),
            Self::Chunk { chunk, skip, len } => {
                let plain = chunks.read(chunk).await?;
                let part = plain.get(*skip as usize..*skip as usize + *len as usize);
                Ok(plain.slice_ref(part.ok_or_else(|| malformed("extent"))?))
            }
        }
    }

    pub fn encode(&self) -> Bytes {
        match self {
            Self::Inline(data) => [&[INLINE], &data[..]].concat().into(),
            Self::Chunk { chunk, skip: 0, len } if *len == chunk.len => {
                encode(&(WHOLE_CHUNK, chunk))
            }
            Self::Chunk { chunk, skip, len } => encode(&(PART_OF_CHUNK, chunk, skip, len)),
        }
    }

    pub fn decode(bytes: &Bytes) -> Result<Self> {
        match &bytes[..] {
            [INLINE, ..] => Ok(Self::Inline(bytes.slice(1..))),
            [WHOLE_CHUNK, rest @ ..] => decode("extent", rest).map(Self::whole),
            [PART_OF_CHUNK, rest @ ..] => {
                let (chunk, skip, len): (ChunkRef, u32, u32) = decode("extent", rest)?;
                let fits = skip.checked_add(len).is_some_and(|end| end <= chunk.len);
                fits.then_some(Self::Chunk { chunk, skip, len }).ok_or_else(|| malformed("extent"))
            }
            _ => Err(malformed("extent")),
        }
    }
}

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, Vec::with_capacity(64)).expect("a vector has room").into()
}

pub(super) fn decode<T: DeserializeOwned>(what: &str, bytes: &[u8]) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(malformed(what)),
    }
}

pub(super) fn malformed(what: &str) -> Error {
    Error::corrupt(format!("a stored {what} is malformed"))
}
