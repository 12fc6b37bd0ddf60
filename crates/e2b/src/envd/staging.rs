//! Takes in all of an upload before any of it reaches the sandbox.
//!
//! A caller that has given up shows only at the end of what it had sent. By then a file that was written as the bytes
//! came would have been emptied, perhaps long after a later write was confirmed.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::fs::File;
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::refusal::{Refusal, Result};

/// A smaller upload stays in memory. A larger one is written, read and counted in pieces of this size.
const PIECE_BYTES: usize = 1 << 20;
/// Bounds the temporary files of all uploads together.
const PIECES_MAX: usize = 32 << 10;
const SILENCE_MAX: Duration = Duration::from_secs(300);

pub type Pieces = BoxStream<'static, io::Result<Bytes>>;

pub enum Staged {
    InMemory(Bytes),
    InFile { file: Arc<std::fs::File>, _room: SemaphorePermit<'static> },
}

impl Staged {
    /// Each call starts from the beginning.
    pub fn pieces(&self) -> Pieces {
        let file = match self {
            Self::InMemory(all) => return stream::iter([Ok(all.clone())]).boxed(),
            Self::InFile { file, .. } => file.clone(),
        };
        let read_from = move |offset: u64| {
            let file = file.clone();
            let read = move || {
                let mut piece = vec![0; PIECE_BYTES];
                let len = file.read_at(&mut piece, offset)?;
                piece.truncate(len);
                Ok((len > 0).then(|| (piece.into(), offset + len as u64)))
            };
            async { spawn_blocking(read).await? }
        };
        stream::try_unfold(0, read_from).boxed()
    }
}

pub async fn stage(body: Body) -> Result<Staged> {
    static ROOM: Semaphore = Semaphore::const_new(PIECES_MAX);
    let mut body = body.into_data_stream().fuse();
    let mut next = async || {
        let piece = timeout(SILENCE_MAX, body.try_next()).await;
        let piece =
            piece.map_err(|_| Refusal::invalid("the upload has stood still for too long"))?;
        piece.map_err(|cause| Refusal::invalid(format!("the upload has broken off: {cause}")))
    };
    let mut start = Vec::new();
    while start.len() <= PIECE_BYTES {
        match next().await? {
            Some(piece) => start.extend_from_slice(&piece),
            None => return Ok(Staged::InMemory(start.into())),
        }
    }
    let file = File::from_std(tempfile::tempfile().map_err(no_room)?);
    let mut file = BufWriter::with_capacity(PIECE_BYTES, file);
    let (mut room, mut bytes, mut last) =
        (ROOM.try_acquire().map_err(no_room)?, 0, Some(Bytes::from(start)));
    while let Some(piece) = last {
        bytes += piece.len();
        while room.num_permits() * PIECE_BYTES < bytes {
            room.merge(ROOM.try_acquire().map_err(no_room)?);
        }
        file.write_all(&piece).await.map_err(no_room)?;
        last = next().await?;
    }
    file.flush().await.map_err(no_room)?;
    Ok(Staged::InFile { file: file.into_inner().into_std().await.into(), _room: room })
}

fn no_room(cause: impl std::fmt::Display) -> Refusal {
    let message = format!(
        "this front of forklog's cannot hold the upload, beside its others, in {} GiB of temporary files: {cause}. \
        Do not score it",
        (PIECES_MAX * PIECE_BYTES) >> 30
    );
    Refusal::internal(message)
}
