//! Holds what a cut has read until it is applied: in memory while that is little, and else in a file.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::mem;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::compute;
use rustix::fs::FallocateFlags;
use serde::{Deserialize, Serialize};

use super::Id;
use super::content::Child;
use super::disk::Stat;

/// The most that a cut keeps in memory. An edit and its test run fit.
const BATCH_BYTES: usize = 2 << 20;

/// One step from the last cut to this one. An inode's steps come before any name of it.
#[derive(Serialize, Deserialize)]
pub enum Change {
    /// An inode with no origin is seen for the first time.
    Made {
        id: Id,
        stat: Box<Stat>,
    },
    Data {
        id: Id,
        offset: u64,
        bytes: Bytes,
    },
    Hole {
        id: Id,
        range: Range<u64>,
    },
    /// It follows the changes to the inode's data.
    Attributes {
        id: Id,
        attributes: Box<Attributes>,
    },
    Name {
        dir: Id,
        name: Bytes,
        child: Option<Child>,
    },
}

#[derive(Serialize, Deserialize)]
pub struct Attributes {
    pub stat: Stat,
    pub xattrs: Vec<(Bytes, Bytes)>,
    /// Where a symlink points.
    pub target: Option<Bytes>,
}

impl Change {
    /// About how much memory it takes.
    fn bytes(&self) -> usize {
        let owned = match self {
            Self::Made { .. } => size_of::<Stat>(),
            Self::Hole { .. } => 0,
            Self::Data { bytes, .. } | Self::Name { name: bytes, .. } => bytes.len(),
            Self::Attributes { attributes, .. } => {
                let xattrs = attributes.xattrs.iter().map(|(name, value)| name.len() + value.len());
                let target = attributes.target.as_ref().map_or(0, Bytes::len);
                size_of::<Attributes>() + xattrs.sum::<usize>() + target
            }
        };
        size_of::<Self>() + owned
    }
}

#[derive(Default)]
pub struct Spool {
    file: Option<Arc<File>>,
    /// Where the batches in the file lie.
    stored: VecDeque<Range<u64>>,
    /// It follows those.
    last: Vec<Change>,
    last_bytes: usize,
}

impl Spool {
    /// With no `file` it fails once it holds more than fits in memory.
    pub fn new(file: Option<Arc<File>>) -> Self {
        Self { file, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.last.is_empty()
    }

    /// Blocks.
    pub fn push(&mut self, change: Change) -> io::Result<()> {
        self.last_bytes += change.bytes();
        self.last.push(change);
        if self.last_bytes < BATCH_BYTES {
            return Ok(());
        }
        let room = Vec::with_capacity(mem::take(&mut self.last_bytes));
        let batch = postcard::to_extend(&self.last, room).expect("a vector has room");
        self.last.clear();
        let file = self.file.as_ref().ok_or(io::ErrorKind::StorageFull)?;
        let start = self.stored.back().map_or(0, |last| last.end);
        if start == 0 {
            file.set_len(0)?;
        }
        self.stored.push_back(start..start + batch.len() as u64);
        file.write_all_at(&batch, start)
    }

    /// Takes the next changes in order, and none at the end.
    pub async fn pop(&mut self) -> io::Result<Vec<Change>> {
        let (Some(file), Some(Range { start, end })) = (self.file.clone(), self.stored.pop_front())
        else {
            return Ok(mem::take(&mut self.last));
        };
        compute(move || {
            let mut batch = vec![0; (end - start) as usize];
            file.read_exact_at(&mut batch, start)?;
            // Pages that go in time are never written back. If they cannot, they go with the file.
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = rustix::fs::fallocate(&file, punch, start, end - start);
            postcard::from_bytes(&batch).map_err(io::Error::other)
        })
        .await
    }
}
