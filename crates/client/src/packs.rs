//! Packs through a server, since a client has no keys to the store.

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Freshness, PackId, Packs, Result};
use forklog_protocol::api::{ReadPack, WritePack};

use crate::Client;

#[async_trait]
impl Packs for Client {
    async fn read(&self, chunk: &ChunkRef, freshness: Freshness) -> Result<Bytes> {
        let call = ReadPack { chunks: vec![*chunk], from_store: freshness == Freshness::FromStore };
        self.call(&call).await?.pop().ok_or_else(|| Error::internal("the server sent no chunk"))
    }

    async fn write(&self, pack: PackId, bytes: Bytes) -> Result<()> {
        self.call_long(&WritePack { pack, bytes }).await
    }
}
