//! What hosts ask of each other's caches, and how they answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_protocol::{Address, Router, call};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::block::{BLOCK_BYTES, BlockId};
use crate::cache::{Shared, count};
use crate::fetch::Route;
use crate::lru::Lru;

/// How many hosts one host sends a hot block to: 7 ms of a 10 Gbit/s link, and four hops reach
/// 4,000 hosts.
const FAN_OUT: usize = 8;
/// How long a host that asked for a block is taken to have it still.
const CROWD_LIFETIME: Duration = Duration::from_secs(5);
/// Counted in hosts, over all blocks.
const CROWDS_WEIGHT_MAX: u64 = 1 << 18;

#[derive(Debug, Serialize, Deserialize)]
pub struct GetBlock {
    pub block: BlockId,
    pub asker: Address,
    pub role: Role,
}
call!(GetBlock => Answer, "cache/get", Binary, Host);

/// Why the asker thinks that this host can help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It wrote the pack.
    Writer,
    /// It owns the block, and so fetches it from the store if need be.
    Owner,
    /// It asked for the block earlier.
    Relay,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Block(Bytes),
    NotHere,
    /// The block is hot. This host has it, or soon will.
    Ask(Address),
}

/// Tells a peer that its copy differs from the store's.
#[derive(Debug, Serialize, Deserialize)]
pub struct ForgetBlock {
    pub block: BlockId,
}
call!(ForgetBlock => (), "cache/forget", Binary, Host);

/// Tells a frozen peer from one that is waiting for the store.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ping;
call!(Ping => (), "cache/ping", Binary, Host);

/// Who has lately asked for each block. The askers of a hot block form a tree in the order of
/// their arrival, so each one waits only for earlier ones, and no host serves more than a few.
pub struct Crowds(Lru<BlockId, (Instant, Vec<Address>)>);

impl Default for Crowds {
    fn default() -> Self {
        Self(Lru::new(CROWDS_WEIGHT_MAX))
    }
}

impl Crowds {
    /// The earlier asker that should serve this one, if this host should not.
    fn join(&mut self, block: BlockId, asker: Address) -> Option<Address> {
        let recent = self.0.remove(&block).filter(|(began, _)| began.elapsed() < CROWD_LIFETIME);
        let (began, mut askers) = recent.unwrap_or_else(|| (Instant::now(), Vec::new()));
        // One that asks again was let down by its relay, and is served here.
        let mut relay = None;
        if !askers.contains(&asker) {
            relay = (askers.len() / FAN_OUT).checked_sub(1).map(|index| askers[index].clone());
            askers.push(asker);
        }
        let weight = (FAN_OUT + askers.len()) as u64;
        self.0.insert(block, (began, askers), weight);
        relay
    }
}

pub fn serve(cache: &Arc<Shared>, router: &mut Router) {
    let (getting, forgetting) = (cache.clone(), cache.clone());
    router.on(|Ping| std::future::ready(Ok(())));
    router.on(move |call| answer(getting.clone(), call));
    router.on(move |ForgetBlock { block }| {
        forgetting.tiers.forget(block);
        std::future::ready(Ok(()))
    });
}

async fn answer(cache: Arc<Shared>, GetBlock { block, asker, role }: GetBlock) -> Result<Answer> {
    if !block.is_possible() {
        return Err(Error::invalid(format!("no pack is long enough to have block {block}")));
    }
    if role == Role::Writer && !cache.tiers.has(block) {
        return Ok(Answer::NotHere);
    }
    if role != Role::Relay
        && let Some(relay) = cache.crowds.lock().join(block, asker)
    {
        return Ok(Answer::Ask(relay));
    }
    // Looked up first, so that a fetch that ends meanwhile is found in one place or the other.
    let fetching = cache.fetch_under_way(block);
    let bytes = match (cache.tiers.read(block, 0..BLOCK_BYTES).await, role, fetching) {
        (Some(bytes), ..) => Some(bytes),
        (None, Role::Owner, _) => cache.fetch(block, Route::AsOwner).await?.map(|got| got.bytes),
        (None, Role::Relay, Some(fetch)) => fetch.await?.map(|got| got.bytes),
        (None, ..) => None,
    };
    count(&cache.counters.bytes_to_peers, bytes.as_ref().map_or(0, Bytes::len));
    Ok(bytes.map_or(Answer::NotHere, Answer::Block))
}
