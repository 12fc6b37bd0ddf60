//! Packs through a server, since a client has no keys to the store.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::flow::{Interest, Limiter, Link, Priority, Progress, Transfer};
use forklog_core::{ChunkRef, Error, Freshness, PackId, Packs, Result};
use forklog_protocol::api::{ReadPack, WritePack};

use crate::Client;

/// Well within a connection's window, or on a slow link no other call would get through.
const FIRST_BYTES: u64 = 32 << 20;

pub struct ImportPacks {
    client: Client,
    /// The one that the import began with.
    key: String,
    /// How many packs are stored.
    written: AtomicU64,
    limiter: Limiter,
}

impl ImportPacks {
    pub fn new(client: Client, key: String) -> Self {
        Self {
            client,
            key,
            written: 0.into(),
            limiter: Limiter::new(Link::StoreWrites, FIRST_BYTES),
        }
    }
}

#[async_trait]
impl Packs for ImportPacks {
    async fn read(&self, chunk: &ChunkRef, freshness: Freshness) -> Result<Bytes> {
        let call = ReadPack { chunks: vec![*chunk], from_store: freshness == Freshness::FromStore };
        self.client
            .call(&call)
            .await?
            .pop()
            .ok_or_else(|| Error::internal("the server sent no chunk"))
    }

    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()> {
        let (len, interest) = (bytes.len() as u64, &Interest::new(Priority::Waited, pack.upload));
        let permit = self.limiter.acquire(Transfer { bytes: len, interest }).await?;
        // One connection carries about a gigabyte a second, so the servers take packs in turn.
        let mut servers = self.client.servers().addresses();
        let first = pack.index as usize % servers.len();
        servers.rotate_left(first);
        let (client, call) =
            (self.client.clone().only(servers), WritePack { pack, bytes, key: self.key.clone() });
        loop {
            // Busy servers take some packs and refuse others. That is progress, and no reason to stop.
            let before = self.written.load(Relaxed);
            match permit.send(&Progress::default(), |()| len, client.call_long(&call)).await {
                Err(error) if error.is_retryable() && self.written.load(Relaxed) > before => {}
                outcome => return outcome.inspect(|()| _ = self.written.fetch_add(1, Relaxed)),
            }
        }
    }
}
