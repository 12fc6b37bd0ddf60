//! Carries a [`Channel`] between a host and a shim.
//!
//! The host sends a line with the name of the stream and a line of JSON. All that follows, either way, is
//! frames: a byte for the kind, four for the length, and a message or an error. A socket that merely closes
//! is a failure, so a shim's death cannot pass for the end of a file.

use async_trait::async_trait;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use forklog_core::{Error, Result};
use forklog_protocol::Wire;
use forklog_protocol::api::Channel;
use forklog_protocol::node::OpenChannel;
use forklog_protocol::stream::{CLOSING_TIMEOUT, Receiver, STREAM_PIECE_BYTES_MAX, Sender, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::timeout;

use super::output_gate::Ungated;
use super::relay;
use crate::LeaseMount;

const MESSAGE: u8 = 0;
const END: u8 = 1;
const FAILURE: u8 = 2;
const HEADER_BYTES: usize = 5;

impl LeaseMount {
    /// The host's side. The call that the stream belongs to has started the shim.
    pub async fn open_channel(&self, call: &OpenChannel) -> Ungated<Stream> {
        let lines = [Channel::TO_HOST.as_bytes(), b"\n", &Wire::Json.encode(call), b"\n"].concat();
        let open = |behind| async move {
            let mut socket = relay::connect(behind, self).await.map_err(cut_off)?;
            socket.write_all(&lines).await.map_err(cut_off)?;
            Ok(framed(socket, &[]))
        };
        Ungated::read(open).await
    }
}

/// `read_ahead` is what has already been taken from the socket.
pub fn framed(socket: UnixStream, read_ahead: &[u8]) -> Stream {
    let (reader, writer) = socket.into_split();
    Stream {
        sender: Box::new(Outgoing { socket: writer, unsent: BytesMut::new() }),
        receiver: Box::new(Arriving { socket: reader, unread: read_ahead.into() }),
    }
}

/// The next message, which the other end must not leave out.
pub async fn expect_message(stream: &mut Stream) -> Result<Bytes> {
    let message = stream.receiver.receive().await?;
    message.ok_or_else(|| Error::invalid("the stream has ended before its first message"))
}

struct Outgoing {
    socket: OwnedWriteHalf,
    /// A send that is dropped leaves the rest of its frame here, so the next frame is not torn.
    unsent: BytesMut,
}

impl Outgoing {
    async fn frame(&mut self, kind: u8, body: &[u8]) -> Result<()> {
        self.unsent.put_u8(kind);
        self.unsent.put_u32(body.len() as u32);
        self.unsent.put_slice(body);
        self.socket.write_all_buf(&mut self.unsent).await.map_err(cut_off)
    }
}

#[async_trait]
impl Sender for Outgoing {
    async fn send(&mut self, data: Bytes) -> Result<()> {
        for piece in data.chunks(STREAM_PIECE_BYTES_MAX) {
            self.frame(MESSAGE, piece).await?;
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        self.frame(END, &[]).await
    }

    async fn close(&mut self, outcome: &Result<()>) {
        if let Err(error) = outcome {
            let _ = timeout(CLOSING_TIMEOUT, self.frame(FAILURE, &Wire::Json.encode(error))).await;
        }
        let _ = self.socket.shutdown().await;
    }
}

struct Arriving {
    socket: OwnedReadHalf,
    unread: BytesMut,
}

impl Arriving {
    async fn fill(&mut self, len: usize) -> Result<()> {
        while self.unread.len() < len {
            self.unread.reserve(len - self.unread.len() + HEADER_BYTES);
            if self.socket.read_buf(&mut self.unread).await.map_err(cut_off)? == 0 {
                return Err(cut_off("its other end has gone"));
            }
        }
        Ok(())
    }
}

#[async_trait]
impl Receiver for Arriving {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        self.fill(HEADER_BYTES).await?;
        let (kind, len) = (self.unread[0], (&self.unread[1..]).get_u32() as usize);
        self.fill(HEADER_BYTES + len).await?;
        let body = self.unread.split_to(HEADER_BYTES + len).freeze().slice(HEADER_BYTES..);
        match kind {
            MESSAGE => Ok(Some(body)),
            END => Ok(None),
            _ => Err(Wire::Json.decode(&body)?),
        }
    }

    async fn failure(&mut self) -> Error {
        self.receive().await.err().unwrap_or_else(|| cut_off("it went on after its end"))
    }

    /// The other end may read only once it has sent what it is sending.
    async fn linger(&mut self) {
        let mut nowhere = tokio::io::sink();
        let _ = timeout(CLOSING_TIMEOUT, tokio::io::copy(&mut self.socket, &mut nowhere)).await;
    }
}

fn cut_off(cause: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the stream between a host and a shim was cut off: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_frame_ends_a_stream() {
        let (one, other) = UnixStream::pair().unwrap();
        let (mut one, mut other) = (framed(one, &[]), framed(other, &[]));
        one.sender.send(Bytes::from_static(b"half")).await.unwrap();
        drop(one);
        assert_eq!(other.receiver.receive().await.unwrap().unwrap(), &b"half"[..]);
        assert!(other.receiver.receive().await.unwrap_err().is_retryable());
    }
}
