//! What hosts ask of each other's caches, and how they answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::flow::Demand;
use forklog_core::{Error, Result, Service};
use forklog_protocol::{Address, Router, call};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::block::{BLOCK_BYTES, BlockId};
use crate::cache::{Shared, count};
use crate::fetch::Route;
use crate::lru::Lru;
use crate::working_set::GetWorkingSet;

/// How many hosts one host sends a hot block to: 7 ms of a 10 Gbit/s link, and four hops reach
/// 4,000 hosts.
const FAN_OUT: usize = 8;
/// How long a host that asked for a block is taken to have it still.
const TREE_LIFETIME: Duration = Duration::from_secs(5);
/// Counted in hosts, over all blocks.
const TREES_WEIGHT_MAX: u64 = 1 << 18;
/// How long [`AwaitBlock`] waits before it answers that the block has yet to come.
pub const HOLD: Duration = Duration::from_secs(1);
/// With this many fetches under way, a host starts no more for its peers.
const FETCHES_MAX: usize = 8192;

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
    /// The host is getting the block, or will once it is asked with [`AwaitBlock`].
    Busy,
}

impl Answer {
    pub fn bytes(&self) -> u64 {
        if let Self::Block(bytes) = self { bytes.len() as u64 } else { 0 }
    }
}

/// Has a peer get a block, and waits a while for that. The peer drops the fetch if no further call
/// follows.
#[derive(Debug, Serialize, Deserialize)]
pub struct AwaitBlock {
    pub block: BlockId,
    pub role: Role,
    pub demand: Demand,
}
call!(AwaitBlock => Waited, "cache/await", Binary, Host);

#[derive(Debug, Serialize, Deserialize)]
pub enum Waited {
    Ready { lost_to_store_errors: Duration },
    Busy { is_store_failing: bool },
    NotHere,
    StoreFailed(Error),
}

/// Tells a peer that its copy differs from the store's.
#[derive(Debug, Serialize, Deserialize)]
pub struct ForgetBlock {
    pub block: BlockId,
}
call!(ForgetBlock => (), "cache/forget", Binary, Host);

/// Who has lately asked for each block. The askers of a hot block form a tree in the order of
/// their arrival, so each one waits only for earlier ones, and no host serves more than a few.
pub struct FanOutTrees(Lru<BlockId, (Instant, Vec<Address>)>);

impl Default for FanOutTrees {
    fn default() -> Self {
        Self(Lru::new(TREES_WEIGHT_MAX))
    }
}

impl FanOutTrees {
    /// The earlier asker that should serve this one, if this host should not.
    fn join(&mut self, block: BlockId, asker: Address) -> Option<Address> {
        let recent = self.0.remove(&block).filter(|(began, _)| began.elapsed() < TREE_LIFETIME);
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
    let (getting, awaiting, forgetting) = (cache.clone(), cache.clone(), cache.clone());
    router.on(move |call| wait(awaiting.clone(), call));
    router.on(move |call| answer(getting.clone(), call));
    router.on(move |ForgetBlock { block }| {
        forgetting.tiers.forget(block);
        std::future::ready(Ok(()))
    });
    let cache = cache.clone();
    router.on(move |GetWorkingSet { upload }| {
        std::future::ready(Ok(cache.working_sets.lock().of(upload)))
    });
}

async fn answer(cache: Arc<Shared>, GetBlock { block, asker, role }: GetBlock) -> Result<Answer> {
    check(block)?;
    // Looked up first, so that a fetch that ends meanwhile is found in one place or the other.
    let is_coming = role == Role::Owner || role == Role::Relay && cache.is_fetching(block);
    let lacking = if is_coming { Answer::Busy } else { Answer::NotHere };
    if !cache.tiers.has(block) {
        return Ok(lacking);
    }
    if role != Role::Relay
        && let Some(relay) = cache.fan_out_trees.lock().join(block, asker)
    {
        return Ok(Answer::Ask(relay));
    }
    let answer = cache.tiers.read(block, 0..BLOCK_BYTES).await.map_or(lacking, Answer::Block);
    count(&cache.counters.bytes_to_peers, answer.bytes() as usize);
    Ok(answer)
}

async fn wait(cache: Arc<Shared>, call: AwaitBlock) -> Result<Waited> {
    let AwaitBlock { block, role, demand } = call;
    check(block)?;
    let outages = cache.store.outages();
    let busy =
        || Waited::Busy { is_store_failing: outages.is_failing(|it| it == Service::StoreReads) };
    let outcome = match cache.join_for_peer(block, role, demand) {
        Some(outcome) => outcome,
        None if cache.tiers.has(block) => {
            return Ok(Waited::Ready { lost_to_store_errors: Duration::ZERO });
        }
        None if role != Role::Owner => return Ok(Waited::NotHere),
        None if cache.fetches.lock().len() < FETCHES_MAX => {
            cache.fetch(block, Route::AsOwner, demand)
        }
        None => {
            sleep(HOLD).await;
            return Ok(busy());
        }
    };
    let (outcome, lost_to_store_errors) = outages.time_store_errors(timeout(HOLD, outcome)).await;
    Ok(match outcome {
        Err(_) => busy(),
        Ok(Ok(Some(_))) => Waited::Ready { lost_to_store_errors },
        Ok(Err(error)) if error.is_retryable() && role == Role::Owner => Waited::StoreFailed(error),
        Ok(_) => Waited::NotHere,
    })
}

fn check(block: BlockId) -> Result<()> {
    let impossible = || Error::invalid(format!("no pack is long enough to have block {block}"));
    block.is_possible().then_some(()).ok_or_else(impossible)
}
