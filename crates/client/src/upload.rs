//! Writes a file or an archive into a mounted workspace, from a source that is read only once.

use std::collections::VecDeque;
use std::pin::{Pin, pin};

use bytes::Bytes;
use forklog_core::{Error, ErrorKind, LeaseId, Result};
use forklog_protocol::Wire;
use forklog_protocol::api::{
    Base64, Channel, ChannelQuery, EarlierInput, Owner, PIECE_BYTES_MAX, Put, PutFile, take_offset,
};
use forklog_protocol::stream::{STREAM_PIECE_BYTES_MAX, Stream};
use futures::stream::Fuse;
use futures::{StreamExt, TryStreamExt};
use sha2::{Digest, Sha256};
use tokio::sync::watch;

use crate::Client;
use crate::reconnects::{Break, Reconnects, unless_silent};

/// The most that is sent before the host says that it has it. It is more than the sockets hold.
const UNCONFIRMED_BYTES_MAX: u64 = 8 << 20;

impl Client {
    /// Puts `file` with the bytes of `source`, in one call if they fit. A repeat of the key with the same
    /// bytes carries on from where the host has got to.
    pub async fn put(
        &self,
        (lease, key): (LeaseId, String),
        owner: Option<Owner>,
        mut file: PutFile,
        source: impl futures::Stream<Item = Result<Bytes>>,
    ) -> Result<()> {
        let (source, hash) = (pin!(source.fuse()), Sha256::new());
        let mut upload = Upload { source, kept: VecDeque::new(), start: 0, end: 0, hash };
        while upload.end <= PIECE_BYTES_MAX as u64 && upload.read_more().await? {}
        let streamed = upload.end > PIECE_BYTES_MAX as u64;
        if !streamed {
            file.data_base64 = Base64::new(&upload.kept.make_contiguous().concat());
        }
        let query = ChannelQuery { lease, key: key.clone() };
        self.call_long(&Put { lease, key, owner, files: vec![file], streamed }).await?;
        if !streamed {
            return Ok(());
        }
        let mut reconnects = Reconnects::new(self, Channel::Put, &query);
        let send_all = async {
            loop {
                let before = upload.start;
                let Err(cause) = upload.send_rest(&mut reconnects, &query.key).await else {
                    return Ok(());
                };
                if upload.start > before {
                    reconnects.note_progress();
                }
                reconnects.recover(cause).await?;
            }
        };
        tokio::select! {
            biased;
            sent = send_all => sent,
            error = self.stalled() => Err(error),
        }
    }
}

struct Upload<'a, S> {
    source: Pin<&'a mut Fuse<S>>,
    /// What has been read from `start` to `end`, and the host may not have.
    kept: VecDeque<Bytes>,
    start: u64,
    end: u64,
    /// Of all before `start`.
    hash: Sha256,
}

impl<S: futures::Stream<Item = Result<Bytes>>> Upload<'_, S> {
    /// Returns false at the end of the source.
    async fn read_more(&mut self) -> Result<bool> {
        let mut piece = Bytes::new();
        while piece.is_empty() {
            // A source that has failed has lost bytes, so nothing may be tried again.
            let is_final =
                |it: Error| if it.is_retryable() { Error::invalid(it.message) } else { it };
            let Some(next) = self.source.try_next().await.map_err(is_final)? else {
                return Ok(false);
            };
            piece = next;
        }
        self.end += piece.len() as u64;
        while !piece.is_empty() {
            self.kept.push_back(piece.split_to(piece.len().min(STREAM_PIECE_BYTES_MAX)));
        }
        Ok(true)
    }

    /// Returns how many of the kept pieces have gone whole.
    fn forget_until(&mut self, offset: u64) -> usize {
        let before = self.kept.len();
        while self.start < offset
            && let Some(piece) = self.kept.front_mut()
        {
            let done = piece.split_to((offset - self.start).min(piece.len() as u64) as usize);
            self.hash.update(&done);
            self.start += done.len() as u64;
            self.kept.pop_front_if(|it| it.is_empty());
        }
        before - self.kept.len()
    }

    /// Passes over what the host has, and returns whether that is the same.
    async fn skip(&mut self, earlier: &EarlierInput) -> Result<bool> {
        self.forget_until(earlier.bytes);
        while self.kept.is_empty() && self.read_more().await? {
            self.forget_until(earlier.bytes);
        }
        let is_same = Base64::new(&self.hash.clone().finalize()) == earlier.sha256_base64;
        Ok(is_same && (self.kept.is_empty() || !earlier.closed))
    }

    async fn send_rest(&mut self, reconnects: &mut Reconnects, key: &str) -> Result<(), Break> {
        let Stream { mut sender, mut receiver } = reconnects.open().await?;
        let patience = reconnects.patience;
        let first = unless_silent(patience, receiver.receive()).await?.unwrap_or_default();
        if !self.skip(&Wire::Json.decode(&first)?).await? {
            let message = format!("the key {key:?} was first used with other bytes");
            return Err(Error::new(ErrorKind::KeyReused, message).into());
        }
        let (tell, mut confirmed) = watch::channel(self.start);
        let listen = async {
            while let Some(mut message) = receiver.receive().await? {
                tell.send_replace(take_offset(&mut message)?);
            }
            Result::<()>::Ok(())
        };
        let send_all = async {
            let mut sent = 0;
            // Only the other direction tells why a send has failed, so that ends as a silence does.
            let sending = async {
                while sent < self.kept.len() || self.read_more().await? {
                    let has_room = |it: &u64| self.end - it.min(&self.end) <= UNCONFIRMED_BYTES_MAX;
                    let (piece, is_last) = (self.kept[sent].clone(), sent + 1 == self.kept.len());
                    let send = async {
                        if sender.send(piece).await.is_err() {
                            std::future::pending().await
                        }
                        Ok(*confirmed
                            .wait_for(|it| !is_last || has_room(it))
                            .await
                            .expect("it lives"))
                    };
                    let offset = unless_silent(patience, send).await?;
                    sent = (sent + 1).saturating_sub(self.forget_until(offset));
                }
                Result::<(), Break>::Ok(())
            };
            sending.await?;
            let _ = unless_silent(patience, sender.finish()).await;
            tokio::time::sleep(patience).await;
            Err(Break::Silent)
        };
        tokio::select! {
            biased;
            done = listen => Ok(done?),
            broken = send_all => broken,
        }
    }
}
