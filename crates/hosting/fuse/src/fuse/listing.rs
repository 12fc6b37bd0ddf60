//! The answer to a request for a directory's entries.

use forklog_workspace::Attr;
use zerocopy::IntoBytes;

use super::abi::{DirentPlus, EntryOut};
use super::device::Answer;

pub struct Listing {
    bytes: Vec<u8>,
    room: usize,
}

impl Listing {
    pub fn new(room: u32) -> Self {
        Self { bytes: Vec::with_capacity(4 << 10), room: room as usize }
    }

    pub fn has_room_for(&self, name: &[u8]) -> bool {
        self.end_after(name) <= self.room
    }

    /// `cookie` resumes the listing after this name.
    pub fn add(&mut self, name: &[u8], cookie: u64, attr: &Attr, entry: EntryOut) {
        let (end, name_len, kind) = (self.end_after(name), name.len() as u32, attr.mode >> 12);
        let dirent = DirentPlus { entry, ino: attr.number, cookie, name_len, kind };
        self.bytes.extend_from_slice(dirent.as_bytes());
        self.bytes.extend_from_slice(name);
        self.bytes.resize(end, 0);
    }

    pub fn into_answer(self) -> Answer {
        Ok(vec![self.bytes.into()])
    }

    fn end_after(&self, name: &[u8]) -> usize {
        self.bytes.len() + size_of::<DirentPlus>() + name.len().next_multiple_of(8)
    }
}
