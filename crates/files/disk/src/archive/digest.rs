//! A digest of an archive's files, by which a repeated import is told from one of other files.
//!
//! It leaves out their times and the form of their headers, which differ between two archives of one
//! directory. It has two halves, and two archives have the same files if either half is equal. The
//! first is that of the digest which 0.6 recorded, and must never change. It depends on where files
//! have holes, and the second does not.

use std::collections::VecDeque;
use std::ops::Range;

use blake3::Hasher;
use forklog_tree::Ino;
use tar::EntryType;

use super::pax;
use super::read::Member;
use crate::Digest;
use crate::digest::{Block, Blocks};

/// One byte between two holes may cost the hashing of a whole block.
const BLOCK_BYTES: u64 = 4 << 10;

#[derive(Default)]
pub(crate) struct FilesDigest {
    as_laid_out: Box<Hasher>,
    members: Box<Hasher>,
    blocks: Box<Blocks<BLOCK_BYTES>>,
    /// The last member's number and size, and the parts of it that are still to come.
    number: u64,
    size: u64,
    unread: VecDeque<Range<u64>>,
}

impl FilesDigest {
    pub fn finish(mut self) -> Digest {
        let mut digest: Digest = self.members.update(&self.blocks.finish()).finalize().into();
        let half = digest.len() / 2;
        digest[..half].copy_from_slice(&self.as_laid_out.finalize().as_bytes()[..half]);
        digest
    }

    pub(super) fn add(&mut self, member: &Member) {
        let Member { path, kind, mode, uid, gid, rdev, link, size, data, records, .. } = member;
        let is_acl = |key: &[u8]| pax::ACL_KEYS.iter().any(|(it, _)| it.as_bytes() == key);
        let xattrs =
            records.iter().filter(|(key, _)| pax::xattr_name(key).is_some() || is_acl(key));
        let xattrs = &Vec::from_iter(xattrs.map(|(key, value)| (&key[..], &value[..])));
        let encode = |kind: EntryType, data: &[Range<u64>]| {
            let fields =
                (&path[..], kind.as_byte(), mode, uid, gid, rdev, &link[..], size, data, xattrs);
            postcard::to_stdvec(&fields).expect("they have known lengths")
        };
        self.as_laid_out.update(&encode(*kind, data));
        let kind = if kind.is_gnu_sparse() { EntryType::Regular } else { *kind };
        self.members.update(&encode(kind, &[]));
        (self.number, self.size, self.unread) = (self.number + 1, *size, data.clone().into());
    }

    /// The next bytes of the last member's data.
    pub(super) fn add_data(&mut self, mut bytes: &[u8]) {
        self.as_laid_out.update(bytes);
        while let Some(run) = self.unread.front_mut().filter(|_| !bytes.is_empty()) {
            let len = (run.end - run.start).min(bytes.len() as u64);
            let (part, rest) = bytes.split_at(len as usize);
            for block in Block::all_of(part, run.start, self.size) {
                self.blocks.add(Ino(self.number), block);
            }
            (run.start, bytes) = (run.start + len, rest);
            if run.is_empty() {
                self.unread.pop_front();
            }
        }
    }
}
