//! Gives a command its input, by stream while there is much of it and otherwise by calls.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use forklog_core::{Error, ErrorKind, LeaseId};
use forklog_protocol::api::{Base64, EarlierInput, InputSource, PIECE_BYTES_MAX, WriteInput};
use sha2::{Digest, Sha256};
use tokio::sync::{mpsc, watch};

use crate::Client;
use crate::command_streams::InputStream;
use crate::commands::after_start;

const GATHERED_BYTES_MAX: usize = 4 << 20;
/// What `compared` holds once nothing is left to compare.
const ALL: (u64, bool) = (u64::MAX, true);

/// The bytes to send. They end when the channel closes.
pub type InputPieces = mpsc::Receiver<io::Result<Vec<u8>>>;

/// One caller's input to a command that has started.
pub struct CommandInput<'a> {
    client: &'a Client,
    lease: LeaseId,
    key: &'a str,
    source: InputSource,
    /// How many bytes are known to agree with the command's input, and whether its end does.
    compared: watch::Sender<(u64, bool)>,
    /// If the client has met more silent servers than this, one has held up the input.
    harmless_silences: AtomicU64,
}

pub enum InputFailure {
    Remote(Error),
    /// The pieces broke off, and the command's input is still open.
    Unreadable(io::Error),
}

impl From<Error> for InputFailure {
    fn from(error: Error) -> Self {
        Self::Remote(error)
    }
}

impl<'a> CommandInput<'a> {
    pub fn new(client: &'a Client, lease: LeaseId, key: &'a str, source: InputSource) -> Self {
        let compared = watch::Sender::new((0, false));
        Self { client, lease, key, source, compared, harmless_silences: u64::MAX.into() }
    }

    /// Whether failing servers may have kept the command waiting for this input.
    pub fn was_held_up(&self) -> bool {
        self.client.silences() > self.harmless_silences.load(Ordering::Relaxed)
    }

    /// Returns once [`Self::send`] has found that its pieces agree with `earlier`.
    pub async fn agrees_with(&self, earlier: &EarlierInput) {
        let all = (earlier.bytes, earlier.closed);
        let _ = self.compared.subscribe().wait_for(|it| *it >= all).await;
    }

    /// Sends all the pieces, and then the end of the input if it `closes`. `earlier` is what the
    /// command has had from an earlier call with its key.
    pub async fn send(
        &self,
        mut pieces: InputPieces,
        mut earlier: Option<EarlierInput>,
        closes: bool,
    ) -> Result<(), InputFailure> {
        let InputSource { writer, exact } = &self.source;
        let (mut sent, mut is_full) = (Sent::default(), false);
        let mut stream = InputStream::new(self.client, self.lease, self.key, self.source.clone());
        loop {
            if let Some(earlier) = earlier.take().filter(|_| writer.is_none()) {
                self.skip(&earlier, &mut sent, &mut pieces).await?;
                if earlier.closed {
                    break;
                }
            }
            self.compared.send_replace(if writer.is_some() { ALL } else { (sent.bytes, false) });
            if sent.rest.is_empty() {
                sent.rest = next(&mut pieces).await?.unwrap_or_default();
                while sent.rest.len() < GATHERED_BYTES_MAX
                    && let Ok(piece) = pieces.try_recv()
                {
                    sent.rest.extend(piece.map_err(InputFailure::Unreadable)?);
                }
            }
            if sent.rest.is_empty() && !closes {
                break;
            }
            if !is_full && !sent.rest.is_empty() {
                sent.advance_to(stream.write(sent.bytes, &sent.rest).await);
                if sent.rest.is_empty() {
                    continue;
                }
            }
            let piece = &sent.rest[..sent.rest.len().min(PIECE_BYTES_MAX)];
            let write = WriteInput {
                lease: self.lease,
                key: self.key.to_owned(),
                offset: sent.bytes,
                data_base64: Base64::new(if is_full { &[] } else { piece }),
                close: sent.rest.is_empty(),
                writer: writer.clone(),
                exact: *exact,
            };
            let silences = self.client.silences();
            let harmless = self.harmless_silences.fetch_min(silences, Ordering::Relaxed);
            let written = self.client.call_long(&write).await.map_err(after_start)?;
            if self.client.silences() == silences {
                self.harmless_silences.store(harmless, Ordering::Relaxed);
            }
            (earlier, is_full) = (written.earlier_input, written.full);
            match earlier {
                None if write.close => break,
                None => sent.advance_to(written.offset),
                Some(_) => {}
            }
        }
        self.compared.send_replace(ALL);
        Ok(())
    }

    /// Reads as much as the command has been given, which must be the same.
    async fn skip(
        &self,
        earlier: &EarlierInput,
        sent: &mut Sent,
        pieces: &mut InputPieces,
    ) -> Result<(), InputFailure> {
        sent.advance_to(earlier.bytes);
        while (sent.bytes < earlier.bytes || earlier.closed && sent.rest.is_empty())
            && let Some(piece) = next(pieces).await?
        {
            sent.rest = piece;
            sent.advance_to(earlier.bytes);
        }
        let is_longer = earlier.closed && !sent.rest.is_empty();
        if is_longer || Base64::new(&sent.hash.clone().finalize()) != earlier.sha256_base64 {
            let message = format!("the key {:?} was first used with another input", self.key);
            return Err(Error::new(ErrorKind::KeyReused, message).into());
        }
        Ok(())
    }
}

/// The part of the input that the command has, and the `rest` of what has been read.
#[derive(Default)]
struct Sent {
    bytes: u64,
    hash: Sha256,
    rest: Vec<u8>,
}

impl Sent {
    fn advance_to(&mut self, offset: u64) {
        let len = offset.saturating_sub(self.bytes).min(self.rest.len() as u64);
        self.hash.update(self.rest.drain(..len as usize));
        self.bytes += len;
    }
}

/// Passes over empty pieces, which the caller would take for the end.
async fn next(pieces: &mut InputPieces) -> Result<Option<Vec<u8>>, InputFailure> {
    loop {
        match pieces.recv().await.transpose().map_err(InputFailure::Unreadable)? {
            Some(piece) if piece.is_empty() => {}
            piece => return Ok(piece),
        }
    }
}
