//! A path and an output of fixed sizes, since the program has no allocator.

use core::ffi::CStr;

use crate::program::sys::{self, ENAMETOOLONG, ENOBUFS, Fd, Pages, Result};

pub const PATH_BYTES_MAX: usize = 4096;
/// Bounds the events that a watch holds for a caller who has stopped asking.
const HELD_BYTES_MAX: usize = 8 << 20;
const FLUSH_BYTES: usize = 64 << 10;

/// A NUL follows its bytes.
pub struct Path {
    bytes: [u8; PATH_BYTES_MAX],
    len: usize,
}

impl Default for Path {
    fn default() -> Self {
        Self { bytes: [0; PATH_BYTES_MAX], len: 0 }
    }
}

impl Path {
    /// As under E2B, an absolute path goes to the kernel as it is, and any other is first cleaned by its text.
    pub fn resolve(&mut self, given: &[u8], home: &[u8]) -> Result {
        let rest = match given {
            [b'/', ..] => return self.push(given),
            [b'~'] => &[],
            [b'~', b'/', rest @ ..] | rest => rest,
        };
        self.push(b"/")?;
        for name in [home, rest].into_iter().flat_map(|it| it.split(|byte| *byte == b'/')) {
            match name {
                b"" | b"." => {}
                b".." => self.truncate(self.parent().len().max(1)),
                name => self.descend(name)?,
            }
        }
        Ok(())
    }

    /// Whether its last name is `.` or `..`, by which no directory can be removed.
    pub fn ends_with_dots(&self) -> bool {
        let last = self.bytes().rsplit(|byte| *byte == b'/').find(|it| !it.is_empty());
        matches!(last, Some(b"." | b".."))
    }

    pub fn push(&mut self, more: &[u8]) -> Result {
        let end = self.len + more.len();
        if end >= PATH_BYTES_MAX {
            return Err(ENAMETOOLONG);
        }
        self.bytes[self.len..end].copy_from_slice(more);
        self.truncate(end);
        Ok(())
    }

    pub fn descend(&mut self, name: &[u8]) -> Result {
        if self.bytes().last() != Some(&b'/') {
            self.push(b"/")?;
        }
        self.push(name)
    }

    pub fn truncate(&mut self, len: usize) {
        (self.len, self.bytes[len]) = (len, 0);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    pub fn parent(&self) -> &[u8] {
        let end = self.bytes().iter().rposition(|byte| *byte != b'/').unwrap_or(0);
        &self.bytes[..self.bytes[..end].iter().rposition(|byte| *byte == b'/').unwrap_or(0)]
    }

    pub fn c_str(&self) -> &CStr {
        CStr::from_bytes_until_nul(&self.bytes).unwrap_or_default()
    }
}

/// Fields that each end with a NUL.
pub struct Output {
    fd: Fd,
    pages: Pages<u8>,
    len: usize,
    /// Whether nothing is written before [`Self::flush`].
    pub holds: bool,
}

impl Output {
    pub fn new(fd: Fd) -> Result<Self> {
        // SAFETY: zeroes are valid bytes.
        Ok(Self { fd, pages: unsafe { Pages::new(HELD_BYTES_MAX, false) }?, len: 0, holds: false })
    }

    /// A field ends at any NUL that it has.
    pub fn field(&mut self, bytes: &[u8]) -> Result {
        let bytes = until_nul(bytes);
        let room = self.pages.0.get_mut(self.len..=self.len + bytes.len()).ok_or(ENOBUFS)?;
        room[..bytes.len()].copy_from_slice(bytes);
        room[bytes.len()] = 0;
        self.len += room.len();
        if self.len >= FLUSH_BYTES && !self.holds { self.flush() } else { Ok(()) }
    }

    pub fn number(&mut self, number: i64) -> Result {
        self.field(decimal(number, &mut [0; 20]))
    }

    pub fn flush(&mut self) -> Result {
        write_all(self.fd, &self.pages.0[..core::mem::take(&mut self.len)])
    }
}

pub fn decimal(number: i64, room: &mut [u8; 20]) -> &[u8] {
    let (mut rest, mut start) = (number.unsigned_abs(), room.len());
    while start == room.len() || rest > 0 {
        start -= 1;
        (room[start], rest) = (b'0' + (rest % 10) as u8, rest / 10);
    }
    if number < 0 {
        start -= 1;
        room[start] = b'-';
    }
    &room[start..]
}

pub fn until_nul(bytes: &[u8]) -> &[u8] {
    bytes.split(|byte| *byte == 0).next().unwrap_or_default()
}

pub fn write_all(fd: Fd, mut bytes: &[u8]) -> Result {
    while !bytes.is_empty() {
        match sys::write(fd, bytes) {
            Err(sys::EAGAIN) => sys::poll(&mut [sys::Polled::writable(fd)], None),
            written => bytes = &bytes[written?..],
        }
    }
    Ok(())
}
