//! Moves a command's output and input as streams, while there is much of either.
//!
//! Calls do everything else: they wait, they bring the outcome, and they find out what has failed and
//! for how long. So a stream is simply dropped at its first failure or silence, and calls go on from its
//! offset.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::Wire;
use forklog_protocol::api::{
    Channel, ChannelQuery, InputSource, PIECE_BYTES_MAX, offset_message, take_offset,
};
use forklog_protocol::stream::{STREAM_PIECE_BYTES_MAX, Stream};
use tokio::time::{Instant, timeout};

use crate::Client;

/// A stream is worth its connection once this much comes at a time.
pub const FLOW_BYTES: usize = PIECE_BYTES_MAX / 2;
/// It is below the least that counts as a stall, so no stream holds a command up by enough to matter.
const PATIENCE: Duration = Duration::from_millis(500);
/// Bounds what streams that never work can cost a command.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// The host frees a command's output only when it hears that the caller has it.
const TELL_AFTER_BYTES: usize = 128 << 10;

/// One channel of a command.
struct Link {
    client: Client,
    channel: Channel,
    query: ChannelQuery,
    /// It is put back only once it has worked, so a future that is dropped leaves no stream half used.
    stream: Option<Stream>,
    failed_at: Option<Instant>,
}

impl Link {
    fn new(client: &Client, channel: Channel, lease: LeaseId, key: &str) -> Self {
        let (client, query) = (client.clone(), ChannelQuery { lease, key: key.to_owned() });
        Self { client, channel, query, stream: None, failed_at: None }
    }

    /// It goes to the server that answered last, so the call that follows meets the same fault.
    async fn open(&mut self, first_message: Bytes) {
        if self.stream.is_some()
            || self.failed_at.is_some_and(|it| it.elapsed() < REST_AFTER_FAILURE)
        {
            return;
        }
        let (servers, name, query) =
            (self.client.servers.clone(), self.channel.name(), self.query.query());
        let open = async {
            let mut stream = servers.net().0.open(&servers.addresses()[0], name, &query).await?;
            stream.sender.send(first_message).await.map(|()| stream)
        };
        self.stream = self.try_for_a_while(open).await;
    }

    async fn try_for_a_while<T>(&mut self, work: impl Future<Output = Result<T>>) -> Option<T> {
        let done = timeout(PATIENCE, work).await.ok().and_then(Result::ok);
        if done.is_none() {
            self.failed_at = Some(Instant::now());
        }
        done
    }
}

pub struct OutputStream {
    link: Link,
    untold_bytes: usize,
    pub reader: u32,
}

impl OutputStream {
    pub fn new(client: &Client, lease: LeaseId, key: &str) -> Self {
        Self { link: Link::new(client, Channel::Output, lease, key), untold_bytes: 0, reader: 0 }
    }

    /// `offsets` say how much the caller has of `stdout` and of `stderr`.
    pub async fn open(&mut self, offsets: [u64; 2]) {
        self.link.open(offset_message(&[offsets[0], offsets[1], self.reader.into()])).await;
    }

    /// Gives the next bytes with their index in `offsets`, or `None` if there is no stream any more.
    pub async fn next(&mut self, offsets: [u64; 2]) -> Option<(usize, Bytes)> {
        let mut stream = self.link.stream.take()?;
        let receive = async {
            if self.untold_bytes >= TELL_AFTER_BYTES {
                self.untold_bytes = 0;
                stream.sender.send(offset_message(&offsets)).await?;
            }
            let Some(mut message) = stream.receiver.receive().await? else { return Ok(None) };
            self.untold_bytes += message.len();
            match message.get_u8() {
                number @ (1 | 2) => Ok(Some((usize::from(number) - 1, message))),
                _ => Err(Error::internal("a message is of no stream of the command's")),
            }
        };
        let received = self.link.try_for_a_while(receive).await??;
        self.link.stream = Some(stream);
        Some(received)
    }
}

/// Takes the bulk of a command's input. Whatever it leaves goes by `exec/write`, as does the end.
pub struct InputStream {
    link: Link,
    source: InputSource,
}

impl InputStream {
    pub fn new(client: &Client, lease: LeaseId, key: &str, source: InputSource) -> Self {
        Self { link: Link::new(client, Channel::Input, lease, key), source }
    }

    /// Sends `data`, which begins at `offset`, and returns how far the input is known to have got.
    pub async fn write(&mut self, offset: u64, data: &[u8]) -> u64 {
        if data.len() >= FLOW_BYTES {
            self.link.open(Wire::Json.encode(&self.source)).await;
        }
        let Some(mut stream) = self.link.stream.take() else { return offset };
        let Stream { sender, receiver } = &mut stream;
        let pieces = data.chunks(STREAM_PIECE_BYTES_MAX - size_of::<u64>());
        let (count, mut reached) = (pieces.len(), offset);
        let send_all = async {
            let mut start = offset;
            for piece in pieces {
                let mut message = Vec::with_capacity(STREAM_PIECE_BYTES_MAX);
                message.put_u64(start);
                message.put_slice(piece);
                start += piece.len() as u64;
                sender.send(message.into()).await?;
            }
            // Only the answers tell how it went.
            std::future::pending::<Result<()>>().await
        };
        let listen = async {
            for _ in 0..count {
                let answer =
                    async { receiver.receive().await?.as_mut().map(take_offset).transpose() };
                reached = self.link.try_for_a_while(answer).await??;
            }
            Some(())
        };
        let has_worked = tokio::select! {
            biased;
            all = listen => all.is_some(),
            Ok(()) = send_all => false,
        };
        self.link.stream = has_worked.then_some(stream);
        reached.min(offset + data.len() as u64)
    }
}
