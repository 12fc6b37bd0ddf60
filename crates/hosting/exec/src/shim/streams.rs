//! A remote command's standard streams, addressed by offset so that any piece can be sent twice.

use std::collections::VecDeque;
use std::os::fd::AsFd;

use blake3::Hash;
use forklog_core::{Error, Result};
use forklog_protocol::api::{Base64, EarlierInput, PIECE_BYTES_MAX, Piece};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sha2::{Digest, Sha256};

/// An input that holds no more than this takes another piece.
const ROOM_BELOW_BYTES: usize = 64 << 10;
const WRITERS_MAX: usize = 1024;

/// The end of what a command has written to one stream. Bytes that the caller has taken stay until
/// their room is needed, so a repeated key gets all of a short output.
#[derive(Default)]
pub struct Output {
    /// The offset of `data`.
    start: u64,
    pub data: VecDeque<u8>,
    /// The caller has every byte before this offset.
    taken: u64,
}

impl Output {
    pub fn end(&self) -> u64 {
        self.start + self.data.len() as u64
    }

    pub fn taken(&self) -> u64 {
        self.taken
    }

    /// How much more it can hold before the caller takes some.
    pub fn room(&self) -> usize {
        PIECE_BYTES_MAX.saturating_sub((self.end() - self.taken) as usize)
    }

    pub fn push(&mut self, new: &[u8]) {
        if self.data.len() + new.len() > PIECE_BYTES_MAX {
            self.data.drain(..(self.taken - self.start) as usize);
            self.start = self.taken;
        }
        self.data.extend(new);
    }

    pub fn note_taken(&mut self, offset: u64) {
        self.taken = offset.clamp(self.taken, self.end());
    }

    pub fn clear(&mut self) {
        *self = Self { start: self.end(), data: VecDeque::new(), taken: self.end() };
    }

    pub fn piece_from(&self, offset: u64) -> Piece {
        let offset = offset.clamp(self.start, self.end());
        let mut data = Vec::new();
        self.copy_from(offset, usize::MAX, &mut data);
        Piece { offset, data_base64: Base64::new(&data) }
    }

    /// Appends up to `len` bytes to `copy`, and returns how many. There are none if the first is gone.
    pub fn copy_from(&self, offset: u64, len: usize, copy: &mut Vec<u8>) -> usize {
        let Some(skip) = offset.checked_sub(self.start) else { return 0 };
        let ((front, back), before) = (self.data.as_slices(), copy.len());
        let mut skip = skip as usize;
        for part in [front, back] {
            let rest = part.get(skip..).unwrap_or_default();
            skip = skip.saturating_sub(part.len());
            copy.extend_from_slice(&rest[..rest.len().min(len - (copy.len() - before))]);
        }
        copy.len() - before
    }
}

/// What a caller has sent and the command's pipe has not yet taken. It waits here, and not in a call,
/// which would hold a server's memory for as long as the command does not read.
#[derive(Default)]
pub struct Input {
    pub unwritten: VecDeque<u8>,
    /// How much has been taken from the caller.
    pub offset: u64,
    /// Nothing more is kept, since the input has ended or nobody can read it.
    pub is_closed: bool,
    /// How much each writer that has a name has given. The one that wrote last comes first.
    pub writers: VecDeque<(Hash, u64)>,
    pub given: Given,
}

/// What a caller who repeats the command must have for an input.
#[derive(Default)]
pub struct Given {
    bytes: u64,
    /// Most commands have no input, and each is kept for as long as its lease.
    hash: Option<Box<Sha256>>,
    is_whole: bool,
    has_writers: bool,
    /// Whether a caller has said that its key may be in use twice.
    pub is_shared: bool,
}

impl Input {
    pub fn so_far(&self) -> Option<EarlierInput> {
        let Given { bytes, ref hash, is_whole: closed, has_writers, .. } = self.given;
        let sha256_base64 = Base64::new(&hash.clone().unwrap_or_default().finalize());
        (!has_writers && (bytes > 0 || closed)).then_some(EarlierInput {
            bytes,
            sha256_base64,
            closed,
        })
    }

    /// What a caller must compare, if it cannot simply go on from `offset`.
    pub fn unless_open_at(&mut self, offset: u64) -> Option<EarlierInput> {
        self.given.is_shared = true;
        (offset < self.offset || self.given.is_whole).then(|| self.so_far())?
    }

    pub fn is_full(&self) -> bool {
        !self.is_closed && self.unwritten.len() > ROOM_BELOW_BYTES
    }

    /// Whether a command that reads would wait for its caller.
    pub fn is_awaited(&self) -> bool {
        !self.is_closed && self.unwritten.is_empty()
    }

    /// Takes whatever of `data` is new. Returns false if it has no room.
    pub fn take(&mut self, offset: u64, data: &[u8], closes: bool) -> Result<bool> {
        let known = self.offset.checked_sub(offset).ok_or_else(|| {
            Error::invalid(format!("the input has only {} bytes so far", self.offset))
        })?;
        let new = data.get(known as usize..).unwrap_or_default();
        if self.is_full() && !new.is_empty() {
            return Ok(false);
        }
        if !self.is_closed {
            self.unwritten.extend(new);
        }
        self.offset += new.len() as u64;
        self.is_closed |= closes;
        if !self.given.is_whole && !new.is_empty() {
            self.given.bytes = self.offset;
            self.given.hash.get_or_insert_default().update(new);
        }
        self.given.is_whole |= closes;
        Ok(true)
    }

    /// As [`Self::take`], where `offset` counts only this writer's bytes. Also returns its new count.
    pub fn take_from(
        &mut self,
        writer: Hash,
        offset: u64,
        data: &[u8],
        closes: bool,
    ) -> Result<(bool, u64)> {
        if self.is_closed {
            return Ok((true, offset.saturating_add(data.len() as u64)));
        }
        let count = self.writers.iter().find(|it| it.0 == writer).map_or(0, |it| it.1);
        let known = count.checked_sub(offset).ok_or_else(|| {
            Error::invalid(format!("the input has only {count} bytes of this writer so far"))
                .with_hint(format!("only the last {WRITERS_MAX} writers are remembered"))
        })?;
        self.given.has_writers = true;
        let before = self.offset;
        let has_room = self.take(before - known, data, closes)?;
        let count = count + (self.offset - before);
        self.writers.retain(|it| it.0 != writer);
        self.writers.truncate(WRITERS_MAX - 1);
        self.writers.push_front((writer, count));
        Ok((has_room, count))
    }

    pub fn discard(&mut self) {
        self.writers = VecDeque::new();
        (self.unwritten, self.is_closed) = (VecDeque::new(), true);
    }
}

/// Whether any process still has the other end of a pipe or a socket.
pub fn has_writer(reader: &impl AsFd) -> bool {
    let mut polled = [PollFd::new(reader, PollFlags::empty())];
    let _ = poll(&mut polled, Some(&Timespec::default()));
    !polled[0].revents().contains(PollFlags::HUP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_writer_has_its_own_count_and_no_repeat_is_taken_twice() {
        let (mut input, [a, b]) = (Input::default(), [b"a", b"b"].map(|it| blake3::hash(it)));
        let writes = [(a, 0, "one", 3), (b, 0, "2", 1), (a, 0, "one!", 4), (b, 0, "2", 1)];
        for (writer, offset, data, count) in writes {
            let taken = input.take_from(writer, offset, data.as_bytes(), false);
            assert_eq!(taken.unwrap(), (true, count));
        }
        assert!(input.take_from(b, 2, b"gap", false).is_err());
        assert_eq!(input.unwritten, b"one2!");
    }

    #[test]
    fn taken_bytes_stay_until_their_room_is_needed() {
        let mut output = Output::default();
        output.push(b"first");
        output.note_taken(5);
        output.push(b"!");
        assert_eq!(output.piece_from(0).data_base64, Base64::new(b"first!"));
        output.push(&vec![0; output.room()]);
        assert_eq!((output.piece_from(0).offset, output.data.len()), (5, PIECE_BYTES_MAX));
        assert_eq!(output.room(), 0);
    }
}
