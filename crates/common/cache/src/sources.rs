//! Where a block comes from: the host that wrote its pack, its owner, its deputy, or the store.
//!
//! Each is asked when the one before lacks the block or fails. One that is only slow is waited for,
//! because under load everything is slow, and if every host then turned to the store it would send
//! each block once for each host. A slow source is passed over only while this host finds the store
//! quick, and only as often as the budget for hedges allows. Peers may also be alone in lacking the
//! store, so a read that they keep waiting tries it now and then.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::flow::{Demand, Interest, Priority, Progress, Transfer};
use forklog_core::{Error, Result, Service};
use forklog_protocol::{Address, Call};
use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::block::{BLOCK_BYTES, BlockId};
use crate::cache::{Shared, count};
use crate::fetch::Fetched;
use crate::peers::PeerOutcome;
use crate::share::{Answer, AwaitBlock, GetBlock, HOLD, Role, Waited};
use crate::tiers::Block;

/// How many times longer than a silent peer one is waited for whose block is arriving.
const SENDING_FACTOR: u32 = 5;
/// The transport notices a dead or frozen peer sooner. This is for one whose disk hangs.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// Two hosts can be each other's relay, by way of different referrers. This ends their wait.
const RELAY_WAITS_MAX: u32 = 3;
/// A peer whose cache is too small may evict a block between getting it and being asked for it.
const ASKS_MAX: u32 = 3;
/// How long a read waits for its peers before it tries the store, and how often a host does so.
const TRIAL_INTERVAL: Duration = Duration::from_secs(3);
/// A trial that was slow has added to the store's load, so the next one waits for longer.
const SLOW_TRIAL_INTERVAL: Duration = Duration::from_secs(30);

/// One block, as it is being asked of one source and its relays.
struct Request<'a> {
    block: BlockId,
    interest: &'a Interest,
    /// `None` while it waits in this host's own queue.
    awaited: Mutex<Option<Awaited>>,
}

#[derive(Clone)]
struct Awaited {
    peer: Address,
    since: Instant,
    /// Of the block's transfer. `None` if the peer has said that it is still getting the block.
    progress: Option<Progress>,
}

impl Shared {
    pub async fn ask_anyone(self: &Arc<Self>, block: BlockId, interest: &Interest) -> Fetched {
        let request = || Request { block, interest, awaited: Mutex::default() };
        // All who give up on an owner turn to the same deputy, so the store hears from only one.
        let from_owners = || async {
            let [owner, deputy] = self.owners(block);
            let from_store = || self.ask_store_sparingly(block, interest);
            let from_deputy = || self.ask_or(deputy.clone(), Role::Owner, request(), from_store);
            self.ask_or(owner, Role::Owner, request(), from_deputy).await
        };
        let writer = self.peers.lock().writer(block);
        let asking = self.ask_or(writer, Role::Writer, request(), from_owners);
        let trials = async {
            loop {
                sleep(TRIAL_INTERVAL).await;
                if let Some(block) = self.try_store(block, interest).await {
                    return block;
                }
            }
        };
        let fetched = tokio::select! {
            biased;
            fetched = asking => match fetched {
                Err(error) => Some(Box::pin(self.try_store(block, interest)).await.ok_or(error)?),
                Ok(fetched) => fetched,
            },
            block = Box::pin(trials) => Some(block),
        };
        self.hedges.succeeded();
        Ok(fetched)
    }

    /// Finds out whether the store fails only the block's owners, and avoids them if so.
    async fn try_store(&self, block: BlockId, interest: &Interest) -> Option<Block> {
        let (owners, started) = (self.owners(block), Instant::now());
        // A store that is refusing this host's requests is what holds the owners up too.
        if owners[0].is_none() || interest.priority()?.is_speculative() || self.is_sparing() {
            return None;
        }
        {
            let next = &mut *self.next_store_trial.lock();
            if started < *next {
                return None;
            }
            *next = started + SLOW_TRIAL_INTERVAL;
        }
        // A store that is slow for everyone must not be made to send the whole block again.
        let fetched = timeout(HOLD, self.ask_store(block, interest)).await.ok()?;
        *self.next_store_trial.lock() = Instant::now() + TRIAL_INTERVAL;
        let block = fetched.ok()??;
        for owner in owners.iter().flatten() {
            self.peers.lock().note(owner, PeerOutcome::Failed);
        }
        Some(block)
    }

    pub async fn ask_store(&self, block: BlockId, interest: &Interest) -> Fetched {
        let read = self.store.read_range_for(interest, block.pack, block.range());
        let Some(mut bytes) = read.await? else { return Ok(None) };
        count(&self.counters.bytes_from_store, bytes.len());
        if bytes.len() < BLOCK_BYTES {
            // A short reply may be a slice of the connection's far larger buffer.
            bytes = Bytes::copy_from_slice(&bytes);
        }
        Ok(Some(Block { bytes, sender: None }))
    }

    /// Asks `peer`, and starts `fallback` if it has no block or is passed over. The first block wins.
    async fn ask_or<F: Future<Output = Fetched>>(
        &self,
        peer: Option<Address>,
        role: Role,
        request: Request<'_>,
        fallback: impl Fn() -> F,
    ) -> Fetched {
        let fallback = || Box::pin(fallback());
        let Some(peer) = peer else { return fallback().await };
        let mut asking = pin!(self.ask(&peer, role, &request));
        loop {
            let (late, usual) = tokio::select! {
                biased;
                answer = &mut asking => return match answer {
                    Ok(None) => fallback().await,
                    answer => answer,
                },
                passed_over = self.pass_over(role, &request) => passed_over,
            };
            count(&self.counters.peers_passed_over, 1);
            let started = Instant::now();
            let race = tokio::select! {
                biased;
                race = select(&mut asking, fallback()) => race,
                () = self.peer_catches_up(&request, usual) => continue,
            };
            return match race {
                Either::Left((Ok(Some(block)), _)) => Ok(Some(block)),
                Either::Left((_, fallback)) => fallback.await,
                Either::Right((Ok(fetched), _)) => {
                    // If the other source was slow too, the peer is not to blame.
                    if started.elapsed() < 2 * usual {
                        self.peers.lock().note(&late, PeerOutcome::Late);
                    }
                    Ok(fetched)
                }
                Either::Right((Err(error), asking)) => asking.await?.map(Some).ok_or(error),
            };
        }
    }

    /// Ends if a peer that was just passed over answers after all, while the other source still waits in this
    /// host's queue. On a full link that would otherwise start much later, and send the block a second time.
    async fn peer_catches_up(&self, request: &Request<'_>, usual: Duration) {
        let stage = || {
            let has_begun = |it: &Progress| it.first().is_some();
            request
                .awaited
                .lock()
                .as_ref()
                .map(|it| (it.since, it.progress.as_ref().map(has_begun)))
        };
        let late_stage = stage();
        loop {
            sleep(HOLD.min(usual / 2)).await;
            let now = stage();
            let from_the_peer = usize::from(matches!(now, Some((_, Some(_)))));
            let is_other_queued = request.interest.transfers_in_flight() <= from_the_peer;
            if now != late_stage && is_other_queued && !self.is_owed(request.block) {
                return;
            }
        }
    }

    /// Ends when another source should be asked too. Gives the late peer, and what it was allowed.
    async fn pass_over(&self, role: Role, request: &Request<'_>) -> (Address, Duration) {
        let (bytes, store) = (BLOCK_BYTES as u64, self.store.reads());
        loop {
            let usual = store.overdue_after(bytes).max(self.peer_pace.overdue_after(bytes));
            sleep(HOLD.min(usual / 2)).await;
            let Some(Awaited { peer, since, progress }) = request.awaited.lock().clone() else {
                continue;
            };
            let is_silent = progress.as_ref().is_some_and(|progress| progress.first().is_none());
            let allowed = match progress {
                Some(_) if is_silent => usual,
                Some(_) => usual * SENDING_FACTOR,
                None => usual + HOLD,
            };
            let is_late = since.elapsed() >= allowed;
            // A deputy that went on waiting for the owner would send its askers to the store.
            if (is_late || role == Role::Owner) && self.is_owed(request.block) {
                return (peer, usual);
            }
            let peers = self.peers.lock();
            // If several owners are waiting for the store, the store is slow and not they.
            let is_store_slow =
                peers.is_another_busy(&peer, 3 * HOLD) && !store.was_quick_since(since, bytes);
            // Guesses go first in a storm, so they are the ones to find a frozen peer.
            let is_urgent =
                request.interest.priority().is_some_and(|it| is_silent || !it.is_speculative());
            let may_hedge =
                || is_urgent && !is_store_slow && store.has_room(bytes) && self.hedges.try_hedge();
            if is_late && (is_silent && !peers.may_ask(&peer) || may_hedge()) {
                return (peer, usual);
            }
        }
    }

    /// `None` if `peer` is of no help. Follows one referral.
    async fn ask(&self, peer: &Address, role: Role, request: &Request<'_>) -> Fetched {
        let (mut answer, mut sender) = (self.get(peer, role, request).await?, peer.clone());
        if let Answer::Ask(relay) = &answer {
            sender = relay.clone();
            if self.peers.lock().is_member(&sender) {
                answer = self.get(&sender, Role::Relay, request).await?;
            }
            if !matches!(answer, Answer::Block(_)) {
                (answer, sender) = (self.get(peer, role, request).await?, peer.clone());
            }
        }
        match answer {
            Answer::Block(bytes) if bytes.len() <= BLOCK_BYTES => {
                self.peers.lock().note(&sender, PeerOutcome::Delivered);
                count(&self.counters.bytes_from_peers, bytes.len());
                Ok(Some(Block { bytes, sender: Some(sender) }))
            }
            _ => Ok(None),
        }
    }

    /// Asks for the block, and waits for as long as `peer` is busy getting it.
    async fn get(&self, peer: &Address, role: Role, request: &Request<'_>) -> Result<Answer> {
        for _ in 0..ASKS_MAX {
            match self.transfer(peer, role, request).await? {
                Answer::Busy if self.wait_for(peer, role, request).await? => {}
                answer => return Ok(answer),
            }
        }
        Ok(Answer::NotHere)
    }

    /// A peer answers this call without waiting for anything, so its time is the link's alone.
    async fn transfer(&self, peer: &Address, role: Role, request: &Request<'_>) -> Result<Answer> {
        let Request { block, interest, awaited } = request;
        *awaited.lock() = None;
        let limiter = self.peers.lock().limiter(peer);
        let transfer = Transfer { bytes: BLOCK_BYTES as u64, interest };
        let permit = limiter.acquire(transfer).await?;
        if !self.peers.lock().may_ask(peer) {
            return Ok(Answer::NotHere);
        }
        let (progress, since) = (Progress::default(), Instant::now());
        *awaited.lock() =
            Some(Awaited { peer: peer.clone(), since, progress: Some(progress.clone()) });
        let call = GetBlock { block: *block, asker: self.own.clone(), role };
        let outages = self.store.outages();
        let answer = tokio::select! {
            biased;
            // A peer sends whole blocks, and the store can be asked for pieces.
            () = outages.narrow_link().found() => {
                self.net.0.hang_up(peer);
                return Ok(Answer::NotHere);
            }
            answer = outages.watch_peer(
                || self.net.0.take_bulk_bytes_from(peer),
                permit.send(&progress, Answer::bytes, self.call(peer, &call)),
            ) => answer,
        };
        if let Ok(block @ Answer::Block(_)) = &answer {
            self.peer_pace.record(block.bytes(), since.elapsed());
        }
        Ok(self.unless_failed(peer, answer).unwrap_or(Answer::NotHere))
    }

    /// Whether `peer` has got the block. Waiting moves no bytes, so it takes no permit.
    async fn wait_for(&self, peer: &Address, role: Role, request: &Request<'_>) -> Result<bool> {
        let (waiting, block) =
            (Box::pin(self.wait_while_wanted(peer, role, request)), request.block);
        // In a large fleet a host hardly reads the store itself, and meets an outage only here.
        let is_ready = match role {
            Role::Owner => self.store.outages().watch(Service::ReadsThroughPeers, waiting).await,
            _ => waiting.await,
        };
        is_ready?
            .ok_or_else(|| Error::unavailable(format!("nobody waits for block {block} any more")))
    }

    async fn wait_while_wanted(
        &self,
        peer: &Address,
        role: Role,
        request: &Request<'_>,
    ) -> Result<Option<bool>> {
        let Request { block, interest, awaited } = request;
        let since = Instant::now();
        *awaited.lock() = Some(Awaited { peer: peer.clone(), since, progress: None });
        while self.peers.lock().may_ask(peer)
            && (role != Role::Relay || since.elapsed() < RELAY_WAITS_MAX * HOLD)
        {
            let Some(here) = interest.demand() else { return Ok(None) };
            // The peer's own programs come first, but they must not keep ours waiting for ever.
            let priority = match here.priority.is_speculative() || since.elapsed() < HOLD {
                true => here.priority.max(Priority::Peer),
                false => Priority::Waited,
            };
            let call = AwaitBlock { block: *block, role, demand: Demand { priority, ..here } };
            let waited = tokio::select! {
                biased;
                waited = self.call(peer, &call) => waited,
                () = interest.changed_from(here) => continue,
            };
            match self.unless_failed(peer, waited) {
                Some(Waited::Ready { lost_to_store_errors }) => {
                    self.store.outages().note_store_errors(lost_to_store_errors);
                    return Ok(Some(true));
                }
                Some(Waited::Busy { is_store_failing }) => {
                    self.peers.lock().note_busy(peer);
                    let outages = self.store.outages();
                    match role {
                        Role::Owner if is_store_failing => {
                            outages.note_failure(Service::ReadsThroughPeers)
                        }
                        Role::Owner => outages.vouch_for(Service::ReadsThroughPeers),
                        Role::Writer | Role::Relay => {}
                    }
                }
                // In an outage everyone keeps to the owners, or all would fetch everything after it.
                Some(Waited::StoreFailed(error)) => return Err(error),
                Some(Waited::NotHere) | None => break,
            }
        }
        Ok(Some(false))
    }

    async fn call<C: Call>(&self, peer: &Address, call: &C) -> Result<C::Reply> {
        let reply = Progress::current().timeout(SILENCE_MAX, self.net.call(peer, call)).await;
        reply.unwrap_or_else(|| Err(Error::unavailable(format!("{peer} does not answer"))))
    }

    fn unless_failed<T>(&self, peer: &Address, reply: Result<T>) -> Option<T> {
        reply.inspect_err(|_| self.peers.lock().note(peer, PeerOutcome::Failed)).ok()
    }
}
