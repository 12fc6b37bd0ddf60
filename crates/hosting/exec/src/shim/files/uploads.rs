//! The `put`s whose bytes come in streams.
//!
//! Each has a thread, which writes the bytes as they arrive and outlasts any one stream. A new stream
//! first says how much has been taken, with its hash, and shuts the last one out. So the bytes always
//! come from one caller at a time, who has seen that its own begin the same way.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use blake3::Hash;
use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_protocol::Wire;
use forklog_protocol::api::{Base64, EarlierInput, Owner, PutFile, offset_message};
use forklog_protocol::stream::Stream;
use futures::executor::block_on;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::sync::{SetOnce, mpsc};
use tokio::time::Instant;
use tokio_util::io::StreamReader;
use tokio_util::sync::CancellationToken;

use super::paths::Paths;
use super::writing::Writer;

/// Each takes a thread and two mebibytes.
const UNFINISHED_MAX: usize = 64;
/// None can be forgotten. This many take some 50 MB.
const UPLOADS_MAX: usize = 100_000;
/// One that has had no stream for this long gives way to a new one, if there is no other room.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
/// How many messages may wait for the thread.
const QUEUED_MAX: usize = 16;
/// A caller keeps what it has sent until it hears that the host has it.
const TELL_AFTER_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Uploads(Mutex<Table>);

#[derive(Default)]
struct Table {
    by_key: HashMap<Hash, Arc<Upload>>,
    unfinished: Vec<Arc<Upload>>,
}

#[derive(Default)]
pub struct Upload {
    state: Mutex<State>,
    outcome: SetOnce<Result<()>>,
}

#[derive(Default)]
struct State {
    /// It is dropped at the end of the bytes, and when the upload is given up.
    to_writer: Option<mpsc::Sender<Bytes>>,
    bytes: u64,
    hash: Sha256,
    is_closed: bool,
    /// The latest stream has a copy.
    shut_out: CancellationToken,
    /// It is `None` while there is a stream.
    idle_since: Option<Instant>,
}

impl Uploads {
    pub fn find(&self, key: &str) -> Option<Arc<Upload>> {
        self.0.lock().by_key.get(&blake3::hash(key.as_bytes())).cloned()
    }

    pub fn has_unfinished(&self) -> bool {
        let is_wanted = |it: &Arc<Upload>| {
            let is_abandoned = |since: Instant| since.elapsed() >= ABANDONED_AFTER;
            !it.outcome.initialized() && !it.state.lock().idle_since.is_some_and(is_abandoned)
        };
        self.0.lock().unfinished.iter().any(is_wanted)
    }

    pub fn begin(
        &self,
        paths: Arc<Paths>,
        key: &str,
        owner: Option<Owner>,
        file: PutFile,
    ) -> Result<()> {
        let table = &mut *self.0.lock();
        table.make_room()?;
        let ((to_writer, mut pieces), idle_since) = (mpsc::channel(QUEUED_MAX), Instant::now());
        let state =
            State { to_writer: Some(to_writer), idle_since: Some(idle_since), ..State::default() };
        let upload = Arc::new(Upload { state: state.into(), ..Upload::default() });
        table.by_key.insert(blake3::hash(key.as_bytes()), upload.clone());
        table.unfinished.push(upload.clone());
        tokio::task::spawn_blocking(move || {
            let input = futures::stream::poll_fn(|cx| {
                pieces.poll_recv(cx).map(|piece| match piece {
                    None if !upload.state.lock().is_closed => {
                        Some(Err(io::Error::other("its caller has been silent for too long")))
                    }
                    piece => piece.map(Ok),
                })
            });
            let written = Writer::new(&paths, owner)
                .and_then(|writer| block_on(writer.write(&file, StreamReader::new(input))));
            // The bytes are gone, so no repeat could succeed.
            let _ = upload.outcome.set(written.map_err(|error| match error.is_retryable() {
                true => Error::interrupted(error.message).with_hint("put it again with a new key"),
                false => error,
            }));
            upload.state.lock().to_writer = None;
        });
        Ok(())
    }
}

impl Table {
    fn make_room(&mut self) -> Result<()> {
        if self.by_key.len() >= UPLOADS_MAX {
            return Err(Error::invalid(format!("a lease takes at most {UPLOADS_MAX} large puts"))
                .with_hint("pause the session, and resume it"));
        }
        self.unfinished.retain(|it| !it.outcome.initialized());
        if self.unfinished.len() < UNFINISHED_MAX {
            return Ok(());
        }
        let idle = self.unfinished.iter().filter_map(|it| Some((it.state.lock().idle_since?, it)));
        if let Some((since, oldest)) = idle.min_by_key(|it| it.0)
            && since.elapsed() >= ABANDONED_AFTER
        {
            // Its thread then ends, and the caller's next try finds room.
            oldest.state.lock().to_writer = None;
        }
        Err(Error::unavailable(format!("the lease is taking {UNFINISHED_MAX} large puts")))
    }
}

impl Upload {
    pub fn has_failed(&self) -> bool {
        matches!(self.outcome.get(), Some(Err(_)))
    }

    pub async fn receive(&self, stream: &mut Stream) -> Result<()> {
        let shut_out = CancellationToken::new();
        let so_far = {
            let state = &mut *self.state.lock();
            std::mem::replace(&mut state.shut_out, shut_out.clone()).cancel();
            state.idle_since = None;
            let sha256_base64 = Base64::new(&state.hash.clone().finalize());
            EarlierInput { bytes: state.bytes, sha256_base64, closed: state.is_closed }
        };
        // The shim has one thread, so nothing is taken between a look at `shut_out` and the next wait.
        let received = tokio::select! {
            biased;
            () = shut_out.cancelled() => return Err(Error::unavailable("another stream has the put")),
            Err(failure) = async { self.outcome.wait().await.clone() } => Err(failure),
            taken = self.take_all(so_far, stream) => taken,
        };
        self.state.lock().idle_since = Some(Instant::now());
        received?;
        self.outcome.wait().await.clone()?;
        stream.sender.finish().await
    }

    async fn take_all(&self, so_far: EarlierInput, stream: &mut Stream) -> Result<()> {
        stream.sender.send(Wire::Json.encode(&so_far)).await?;
        let mut told = so_far.bytes;
        while let Some(data) = stream.receiver.receive().await? {
            let to_writer = self.state.lock().to_writer.clone();
            let sent = match to_writer {
                Some(to_writer) => to_writer.send(data.clone()).await.is_ok(),
                None => false,
            };
            if !sent {
                self.outcome.wait().await.clone()?;
                return Err(Error::invalid("the stream has gone on after the end of the put"));
            }
            let bytes = {
                let state = &mut *self.state.lock();
                state.hash.update(&data);
                state.bytes += data.len() as u64;
                state.bytes
            };
            if bytes - told >= TELL_AFTER_BYTES {
                told = bytes;
                stream.sender.send(offset_message(&[bytes])).await?;
            }
        }
        let state = &mut *self.state.lock();
        state.is_closed = true;
        state.to_writer = None;
        Ok(())
    }
}
