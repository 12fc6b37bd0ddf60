//! Reads a session's or a base's tree through a server.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{ChunkRef, Error, ErrorKind, Freshness, PackId, Packs, Result};
use forklog_protocol::api::{
    At, OpenFiles, OpenedFiles, READ_BYTES_MAX, ReadChunks, Subject, When,
};
use forklog_tree::{Chunks, Tree, batches};
use tokio::sync::{mpsc, oneshot};

use crate::Client;

const CACHE_BYTES: u64 = 512 << 20;
/// Reads that start this close together share a call, and so the server's read of the store.
const GATHER: Duration = Duration::from_millis(2);
const GATHERED_MAX: usize = 1 << 14;

impl Client {
    /// Makes a bare session an exact position. Its holder's save is waited for while it advances,
    /// where a long call would also wait for one that is stuck.
    pub async fn settle(&self, at: Subject) -> Result<Subject> {
        let Subject::Session(At { session, when: When::Latest }) = at else { return Ok(at) };
        Ok(self.call_saving(&OpenFiles { at }, session).await?.at)
    }

    /// The exact position or base, and its files, which are fetched as they are read.
    pub async fn open_files(&self, at: Subject) -> Result<(Subject, Tree)> {
        let OpenedFiles { at, snapshot } =
            self.call_long(&OpenFiles { at: self.settle(at).await? }).await?;
        let (reads, queue) = mpsc::unbounded_channel();
        tokio::spawn(gather(self.clone(), at.clone(), snapshot.root, queue));
        Ok((at, Tree::open(Chunks::new(Arc::new(Gathering(reads)), CACHE_BYTES), &snapshot)))
    }

    async fn read_chunks(&self, call: ReadChunks, root: ChunkRef) -> Result<Vec<Bytes>> {
        match self.call_long(&call).await {
            Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::Denied) => {
                Err(self.explain_loss(call.at, root, error).await)
            }
            answer => answer,
        }
    }

    /// Nothing holds the files that were opened on `root`, so a chunk that is missing or refused
    /// may only mean that they were deleted, trimmed or compacted, and then collected.
    pub async fn explain_loss(&self, at: Subject, root: ChunkRef, error: Error) -> Error {
        match self.call(&OpenFiles { at }).await {
            Ok(now) if now.snapshot.root == root => error,
            Ok(now) => Error::unavailable(format!("{} was compacted during the read", now.at)),
            Err(gone) => gone,
        }
    }
}

type Read = (ChunkRef, oneshot::Sender<Result<Bytes>>);

struct Gathering(mpsc::UnboundedSender<Read>);

#[async_trait]
impl Packs for Gathering {
    async fn read(&self, chunk: &ChunkRef, _: Freshness) -> Result<Bytes> {
        let (reply, answer) = oneshot::channel();
        _ = self.0.send((*chunk, reply));
        answer.await.map_err(|_| Error::internal("the server sent too few chunks"))?
    }

    async fn write(&self, _: PackId, _: Bytes) -> Result<()> {
        Err(Error::denied("opened files are read-only"))
    }
}

async fn gather(
    client: Client,
    at: Subject,
    root: ChunkRef,
    mut queue: mpsc::UnboundedReceiver<Read>,
) {
    while let Some(first) = queue.recv().await {
        tokio::time::sleep(GATHER).await;
        let more = std::iter::from_fn(|| queue.try_recv().ok());
        let mut reads: Vec<Read> = [first].into_iter().chain(more).take(GATHERED_MAX).collect();
        reads.sort_by_key(|(chunk, _)| *chunk);
        for batch in batches(reads, READ_BYTES_MAX, |(chunk, _)| chunk.stored_len.into()) {
            let (client, (chunks, replies)): (_, (_, Vec<_>)) =
                (client.clone(), batch.into_iter().unzip());
            let call = ReadChunks { at: at.clone(), chunks };
            tokio::spawn(async move {
                match client.read_chunks(call, root).await {
                    Ok(all) => {
                        replies.into_iter().zip(all).for_each(|(to, it)| _ = to.send(Ok(it)))
                    }
                    Err(error) => {
                        replies.into_iter().for_each(|to| _ = to.send(Err(error.clone())))
                    }
                }
            });
        }
    }
}
