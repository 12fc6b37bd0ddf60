//! Getting a block that this host lacks: once however many wait, and from whoever is quickest.
//!
//! The sources, in order, are the host that wrote the pack, the block's owner, its deputy and the
//! store. Each is asked when the one before fails or is overdue, and the first block wins.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_protocol::{Address, Call};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::block::{BLOCK_BYTES, BlockId};
use crate::cache::{Shared, count};
use crate::peers::Conduct;
use crate::share::{Answer, ForgetBlock, GetBlock, Ping, Role};
use crate::tiers::Block;

/// A peer that has said nothing for this long is pinged, and then gets as long again.
const QUIET_MAX: Duration = Duration::from_millis(40);
/// Its answer may queue behind every block that is on its way to this host.
const QUIET_PER_FETCH: Duration = Duration::from_millis(1);
/// How many overdue store reads a live owner may take. It hedges its own read, and if all who
/// wait for it hedged too, the store's load would grow with the number of hosts.
const OWNER_PATIENCE: u32 = 5;

/// `None` if the store has no such pack.
type Fetched = Result<Option<Block>>;
pub type Fetch = futures::future::Shared<BoxFuture<'static, Fetched>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Quickest,
    /// For a peer. It is not passed on, whoever this host thinks that the owner is.
    AsOwner,
    /// A cached copy was wrong.
    Repair,
}

impl Shared {
    pub fn fetch_under_way(&self, block: BlockId) -> Option<Fetch> {
        self.fetches.lock().get(&(block, false)).cloned()
    }

    /// Starts or joins a fetch, which goes on even if nobody waits for it any more.
    pub fn fetch(self: &Arc<Self>, block: BlockId, route: Route) -> Fetch {
        // A repair must not join a fetch that may bring a peer's wrong copy again.
        let key = (block, route == Route::Repair);
        let mut fetches = self.fetches.lock();
        let fetch = fetches.entry(key).or_insert_with(|| {
            let (cache, (deliver, delivery)) = (self.clone(), oneshot::channel());
            self.runtime.spawn(async move {
                let fetched = cache.obtain(block, route).await;
                cache.fetches.lock().remove(&key);
                let _ = deliver.send(fetched);
            });
            let stopped = |_| Err(Error::unavailable("the host is shutting down"));
            delivery.map(move |fetched| fetched.unwrap_or_else(stopped)).boxed().shared()
        });
        fetch.clone()
    }

    async fn obtain(&self, block: BlockId, route: Route) -> Fetched {
        // An earlier fetch may have ended since the caller looked.
        let held = self.tiers.in_memory(block);
        let fetched = match route {
            Route::Quickest | Route::AsOwner if held.is_some() => return Ok(held),
            Route::Quickest => self.race(block).await?,
            Route::AsOwner => self.ask_store(block).await?,
            Route::Repair => self.repair(block).await?,
        };
        if let Some(fetched) = &fetched {
            self.tiers.keep(block, fetched.clone());
        }
        Ok(fetched)
    }

    async fn race(&self, block: BlockId) -> Fetched {
        let store_overdue = self.store.read_overdue_after(BLOCK_BYTES as u64);
        let writer = self.peers.lock().writer(block);
        let patience = OWNER_PATIENCE * store_overdue;
        // All who give up on an owner turn to the same deputy, so the store hears from only one.
        let from_owners = async {
            let [owner, deputy] = self.peers.lock().owners(block);
            let from_deputy =
                self.ask_or(deputy, Role::Owner, block, patience, self.ask_store(block));
            self.ask_or(owner, Role::Owner, block, patience, from_deputy).await
        };
        self.ask_or(writer, Role::Writer, block, store_overdue, from_owners).await
    }

    /// Asks `peer`, and starts `fallback` as soon as the peer fails, falls silent or outlasts `patience`.
    async fn ask_or(
        &self,
        peer: Option<Address>,
        role: Role,
        block: BlockId,
        patience: Duration,
        fallback: impl Future<Output = Fetched>,
    ) -> Fetched {
        let Some(peer) = peer else { return fallback.await };
        let awaited = Mutex::new(peer.clone());
        let (mut asking, mut fallback) =
            (pin!(self.ask(&peer, role, block, &awaited)), pin!(fallback));
        let answer = tokio::select! {
            biased;
            answer = &mut asking => answer,
            _ = timeout(patience, self.silence(&awaited)) => tokio::select! {
                biased;
                answer = asking => answer,
                fetched = &mut fallback => {
                    if fetched.is_ok() {
                        self.peers.lock().note(&awaited.lock(), Conduct::Late);
                    }
                    return fetched;
                }
            },
        };
        match answer {
            Some(block) => Ok(Some(block)),
            None => fallback.await,
        }
    }

    /// Follows one referral. `awaited` tells who is being waited for.
    async fn ask(
        &self,
        peer: &Address,
        role: Role,
        block: BlockId,
        awaited: &Mutex<Address>,
    ) -> Option<Block> {
        let call = |peer: Address, role| async move {
            awaited.lock().clone_from(&peer);
            let call = GetBlock { block, asker: self.own.clone(), role };
            self.call(&peer, &call).await.map(|answer| (answer, peer))
        };
        let mut answered = call(peer.clone(), role).await?;
        if let (Answer::Ask(relay), _) = answered {
            let is_usable = {
                let peers = self.peers.lock();
                peers.is_member(&relay) && peers.may_ask(&relay)
            };
            let relayed = if is_usable { call(relay, Role::Relay).await } else { None };
            answered = match relayed {
                Some(relayed @ (Answer::Block(_), _)) => relayed,
                _ => call(peer.clone(), role).await?,
            };
        }
        match answered {
            (Answer::Block(bytes), sender) if bytes.len() <= BLOCK_BYTES => {
                self.peers.lock().note(&sender, Conduct::Delivered);
                count(&self.counters.bytes_from_peers, bytes.len());
                Some(Block { bytes, sender: Some(sender) })
            }
            _ => None,
        }
    }

    /// Ends when the awaited peer has stopped answering altogether.
    async fn silence(&self, awaited: &Mutex<Address>) {
        loop {
            let (peer, since) = (awaited.lock().clone(), Instant::now());
            let is_heard =
                || *awaited.lock() != peer || self.peers.lock().heard_since(&peer, since);
            let quiet_max = QUIET_MAX + QUIET_PER_FETCH * self.fetches.lock().len() as u32;
            sleep(quiet_max).await;
            if !is_heard() {
                let _ = timeout(quiet_max, self.call(&peer, &Ping)).await;
            }
            if !is_heard() {
                return;
            }
        }
    }

    async fn call<C: Call>(&self, peer: &Address, call: &C) -> Option<C::Reply> {
        let reply = self.net.call(peer, call).await.ok();
        self.peers
            .lock()
            .note(peer, if reply.is_some() { Conduct::Heard } else { Conduct::Failed });
        reply
    }

    async fn ask_store(&self, block: BlockId) -> Fetched {
        let Some(mut bytes) = self.store.read_range(block.pack, block.range()).await? else {
            return Ok(None);
        };
        count(&self.counters.bytes_from_store, bytes.len());
        if bytes.len() < BLOCK_BYTES {
            // A short reply may be a slice of the connection's far larger buffer.
            bytes = Bytes::copy_from_slice(&bytes);
        }
        Ok(Some(Block { bytes, sender: None }))
    }

    async fn repair(&self, block: BlockId) -> Fetched {
        count(&self.counters.repairs, 1);
        let suspect = self.tiers.forget(block);
        self.store.forget(block.pack);
        let fetched = self.ask_store(block).await?;
        if let Some(Block { bytes, sender: Some(sender) }) = suspect
            && fetched.as_ref().is_some_and(|good| good.bytes != bytes)
        {
            self.peers.lock().note(&sender, Conduct::WrongBytes);
            let net = self.net.clone();
            tokio::spawn(async move { net.call(&sender, &ForgetBlock { block }).await });
        }
        Ok(fetched)
    }
}
