//! A remote command's standard streams, addressed by offset so that any piece can be sent twice.

use std::io;
use std::os::fd::AsFd;

use forklog_core::{Error, Result};
use forklog_protocol::api::{Base64, PIECE_BYTES_MAX, Piece};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;

/// The end of what a command has written to one stream. Bytes that the caller has taken stay until
/// their room is needed, so a repeated key gets all of a short output.
#[derive(Default)]
pub struct Output {
    /// The offset of `data`.
    start: u64,
    pub data: Vec<u8>,
    /// The caller has every byte before this offset.
    taken: u64,
}

impl Output {
    pub fn end(&self) -> u64 {
        self.start + self.data.len() as u64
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
        self.data.extend_from_slice(new);
    }

    pub fn note_taken(&mut self, offset: u64) {
        self.taken = offset.clamp(self.taken, self.end());
    }

    pub fn clear(&mut self) {
        *self = Self { start: self.end(), data: Vec::new(), taken: self.end() };
    }

    pub fn piece_from(&self, offset: u64) -> Piece {
        let offset = offset.clamp(self.start, self.end());
        Piece { offset, data_base64: Base64::new(&self.data[(offset - self.start) as usize..]) }
    }
}

#[derive(Default)]
pub struct Input {
    /// `None` once the input has ended, or nobody can read it.
    pipe: Option<pipe::Sender>,
    pub offset: u64,
}

impl Input {
    pub fn new(pipe: Option<pipe::Sender>) -> Self {
        Self { pipe, offset: 0 }
    }

    /// Writes whatever of `data` is new. If it is dropped, `offset` says how far it got.
    pub async fn write(&mut self, offset: u64, data: &[u8], closes: bool) -> Result<()> {
        if offset > self.offset {
            return Err(Error::invalid(format!("the input has only {} bytes so far", self.offset)));
        }
        let end = offset + data.len() as u64;
        while let Some(pipe) = self.pipe.as_mut().filter(|_| self.offset < end) {
            match pipe.write(&data[(self.offset - offset) as usize..]).await {
                Ok(written) => self.offset += written as u64,
                Err(_) => self.close(),
            }
        }
        self.offset = self.offset.max(end);
        if closes {
            self.close();
        }
        Ok(())
    }

    pub fn close(&mut self) {
        self.pipe = None;
    }
}

/// Whether any process still has the other end of a pipe or a socket.
pub fn has_writer(reader: &impl AsFd) -> bool {
    let mut polled = [PollFd::new(reader, PollFlags::empty())];
    let _ = poll(&mut polled, Some(&Timespec::default()));
    !polled[0].revents().contains(PollFlags::HUP)
}

/// Takes what is in `pipe` now. A background process may go on filling it for ever.
pub fn drain(pipe: &pipe::Receiver) -> io::Result<Vec<u8>> {
    let mut data = vec![0; rustix::io::ioctl_fionread(pipe)? as usize];
    if !data.is_empty() {
        let len = rustix::io::read(pipe, &mut data)?;
        data.truncate(len);
    }
    Ok(data)
}

#[cfg(test)]
mod tests {
    use super::*;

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
