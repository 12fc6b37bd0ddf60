//! One term of leading a shard.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{Env, Error, Result, ShardId, Store, StorePacks, commit_threads, overdue_after};
use forklog_tree::{Chunks, Map};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::budget::TailBudget;
use crate::checkpoints::{CheckpointTurns, Checkpointer, Demand};
use crate::driver::{Driver, Replayed};
use crate::fencing::{Nonce, Slot};
use crate::linger::PROMPT_WITHIN;
use crate::locks::{Guard, Locks};
use crate::probes::Probes;
use crate::reading::Objects;
use crate::staging::Staging;
use crate::txn::{Txn, WHOLE_GROUP};
use crate::view::View;
use crate::{format, segments};

/// How long a caller waits for a lock or a commit before it is told to retry.
const TIMEOUT: Duration = Duration::from_secs(5);
/// How often a busy leader looks for a challenger. It adds to a failover.
const CHALLENGE_INTERVAL: Duration = Duration::from_millis(250);
/// The lock, of no member, behind which a group waits for its share of a slot.
const SHARE_QUEUE: u64 = WHOLE_GROUP + 1;

/// What the shards of one server share.
#[derive(Clone)]
pub struct Backend {
    pub env: Env,
    pub store: Arc<dyn Store>,
    pub chunks: Chunks,
    pub checkpoint_turns: CheckpointTurns,
    pub tails: TailBudget,
    /// Whether every small slot and its spare are each sent twice at once. That takes 7 to 10 ms off a
    /// commit to S3. It is off since it costs 60 to 80% more PUTs, which are most of the store's bill. Turn
    /// it on if callers mostly wait for saves. `journal/cost-of-a-turn.md` has the figures.
    pub twin_writes: bool,
}

impl Backend {
    pub fn new(env: Env, store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        let chunks = Chunks::new(Arc::new(StorePacks::new(store.clone())), cache_bytes);
        Self {
            env,
            store,
            chunks,
            checkpoint_turns: CheckpointTurns::default(),
            tails: TailBudget::default(),
            twin_writes: false,
        }
    }
}

/// A shard as its leader has it. When the term ends, every call is `Unavailable`.
#[derive(Clone)]
pub struct Shard(Arc<Inner>);

struct Inner {
    id: ShardId,
    term: u32,
    nonce: Nonce,
    backend: Backend,
    staging: Mutex<Staging>,
    /// By group and member.
    locks: Locks<(u64, u64)>,
    /// There may be a slot to send.
    staged: Notify,
    /// A slot left the queue.
    sent: Notify,
    durable: watch::Sender<Slot>,
    /// See [`Driver::failed`].
    failed: Arc<AtomicU64>,
    probes: Probes,
    demands: mpsc::Sender<Demand>,
    ended: CancellationToken,
}

impl Shard {
    /// Fences whoever leads the shard, and leads it. Waits for as long as the store is away.
    pub async fn take_over(backend: &Backend, id: ShardId) -> Result<Self> {
        Self::take_over_after(backend, id, async { Ok(()) }).await
    }

    /// As [`Self::take_over`], but it only reads until `checks` have passed.
    pub async fn take_over_after(
        backend: &Backend,
        id: ShardId,
        checks: impl Future<Output = Result<()>>,
    ) -> Result<Self> {
        let objects = Objects { store: backend.store.clone(), shard: id };
        let account = backend.tails.open_account();
        let (driver, Replayed { head, fence, mut tail }) =
            Driver::take_over(objects.clone(), &backend.env, &account, checks).await?;
        let checkpoint = match head.checkpoint {
            Some(root) => Map::open(backend.chunks.clone(), root),
            None => Map::empty(backend.chunks.clone()),
        };
        let (demands, demanded) = mpsc::channel(1);
        let shard = Self(Arc::new(Inner {
            id,
            term: head.term,
            nonce: head.leader,
            backend: backend.clone(),
            staging: Mutex::new(Staging::new(checkpoint, head.floor, &account)),
            locks: Locks::default(),
            staged: Notify::new(),
            sent: Notify::new(),
            durable: watch::Sender::new(fence),
            failed: driver.failed.clone(),
            probes: Probes::default(),
            demands,
            ended: CancellationToken::new(),
        }));
        let mut checkpointer = Checkpointer::new(shard.clone(), driver.another(), head);
        match tail.take_whole(fence) {
            Some(whole) => shard.staging().replay(whole),
            None => checkpointer.catch_up(tail, &objects).await?,
        }
        shard.staging().last = fence;
        shard.spawn(checkpointer.run(demanded));
        let prober = shard.clone();
        shard.spawn_ahead(async move { prober.0.probes.run(&prober).await });
        shard.spawn_vital(shard.clone().send_slots(driver, head.leader));
        shard.spawn_vital(shard.clone().yield_when_challenged(head.leader));
        Ok(shard)
    }

    /// An empty shard on a store of its own, for tests.
    pub async fn in_memory(id: ShardId) -> Self {
        let backend = Backend::new(Env::real(), Arc::new(MemoryStore::default()), 64 << 20);
        Self::take_over(&backend, id).await.expect("a store in memory never fails")
    }

    pub fn id(&self) -> ShardId {
        self.0.id
    }

    /// Counts the shard's leaders, from 1.
    pub fn term(&self) -> u32 {
        self.0.term
    }

    /// Begins a transaction on what the members of `group` share.
    pub async fn begin(&self, group: u64) -> Result<Txn> {
        self.begin_on(group, WHOLE_GROUP).await
    }

    /// Waits for the member's lock, and then for the group to have room in a slot.
    pub async fn begin_on(&self, group: u64, member: u64) -> Result<Txn> {
        let lock = self.lock(group, member).await?;
        self.wait_for_share(group).await?;
        Ok(Txn::new(self.clone(), lock))
    }

    pub(crate) async fn lock(&self, group: u64, member: u64) -> Result<Guard<(u64, u64)>> {
        self.patiently(self.0.locks.acquire((group, member))).await
    }

    /// Those who wait do so in a queue, so that each slot wakes only the ones that it has room for.
    pub(crate) async fn wait_for_share(&self, group: u64) -> Result<()> {
        if !self.staging().is_over_share(group) {
            return Ok(());
        }
        self.patiently(async {
            let _first = self.0.locks.acquire((group, SHARE_QUEUE)).await?;
            loop {
                let sent = self.0.sent.notified();
                if !self.staging().is_over_share(group) {
                    return Ok(());
                }
                self.send();
                sent.await;
            }
        })
        .await
    }

    /// Reads with no lock, staged edits included. See [`Self::confirm`].
    pub async fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let checkpoint = {
            let layers = &self.staging().layers;
            match layers.recent(key) {
                Some(recent) => return Ok(recent.clone()),
                None => layers.checkpoint.clone(),
            }
        };
        self.unless_deposed(segments::get(&checkpoint, key)).await
    }

    /// The first `limit` entries of `range`, in key order, read as [`Self::get`] does.
    pub async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>> {
        self.view().scan(range, limit).await
    }

    pub fn view(&self) -> View {
        View { shard: self.clone(), layers: self.staging().layers.clone() }
    }

    /// Commits nothing. Success shows that all that was read before is durable, and was current.
    pub async fn confirm(&self) -> Result<()> {
        let (last, is_sent) = self.stage(|staging| Ok((staging.last, staging.is_all_sent())))?;
        if !is_sent {
            return self.wait_for(last).await;
        }
        // The write of `last` began too early to be the proof, but that of any later slot will do.
        self.patiently(async {
            self.reached(last).await;
            let (probes, first) = (&self.0.probes, self.0.probes.ask());
            let write = async {
                let _ = timeout(overdue_after(0), probes.failed(first)).await;
                self.staging().ensure_slot_after(last);
                self.send();
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = probes.proved(first) => {}
                () = self.reached(last.next()) => {}
                () = write => {}
            }
            Ok(())
        })
        .await
    }

    /// Waits until everything staged so far is durable. Unlike [`Self::confirm`] it costs no
    /// request, and does not show that this server still leads.
    pub async fn settled(&self) -> Result<()> {
        let last = self.staging().last;
        self.wait_for(last).await
    }

    /// Runs `wait`, and then tells whether every slot of which the store has failed a write is durable.
    pub async fn is_past_failures(&self, wait: impl Future<Output = ()>) -> Result<bool> {
        self.patiently(async {
            wait.await;
            Ok(self.0.failed.load(Relaxed) <= self.last_durable().0)
        })
        .await
    }

    /// Checkpoints and cleans up now. Gives the bytes by which the shard's objects shrank.
    pub async fn checkpoint(&self) -> Result<u64> {
        let (demand, freed) = oneshot::channel();
        self.0.demands.send(demand).await.map_err(|_| self.deposed())?;
        freed.await.map_err(|_| self.deposed())?
    }

    /// Runs `work` until the term ends.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.0.ended.clone().run_until_cancelled_owned(work));
    }

    /// As [`Self::spawn`], for work that calls wait for, and that must not wait behind them.
    fn spawn_ahead(&self, work: impl Future<Output = ()> + Send + 'static) {
        commit_threads::spawn(self.0.ended.clone().run_until_cancelled_owned(work));
    }

    /// Ends the term. Edits that are not yet durable may or may not survive.
    pub fn resign(&self) {
        self.0.ended.cancel();
    }

    pub async fn ended(&self) {
        self.0.ended.cancelled().await;
    }

    /// Whether the last slot is durable and nothing waits to follow it.
    pub(crate) fn is_idle(&self) -> bool {
        let durable = *self.0.durable.borrow();
        self.staging().last == durable
    }

    pub(crate) fn last_durable(&self) -> Slot {
        *self.0.durable.borrow()
    }

    pub(crate) fn nonce(&self) -> Nonce {
        self.0.nonce
    }

    pub(crate) fn backend(&self) -> &Backend {
        &self.0.backend
    }

    pub(crate) fn staging(&self) -> MutexGuard<'_, Staging> {
        self.0.staging.lock()
    }

    /// Returns once the tail is so many `times` as long as one that is due a checkpoint.
    pub(crate) async fn checkpoint_due(&self, times: usize) {
        let mut due_at = self.0.backend.tails.due_at();
        loop {
            let (durable, cost) = (*self.0.durable.borrow(), *due_at.borrow_and_update());
            if self.staging().is_checkpoint_due(times, cost) {
                return;
            }
            tokio::select! {
                biased;
                () = self.reached(durable.next()) => {}
                _ = due_at.changed() => {}
            }
        }
    }

    pub(crate) fn stage<T>(&self, change: impl FnOnce(&mut Staging) -> Result<T>) -> Result<T> {
        if self.0.ended.is_cancelled() {
            return Err(self.deposed());
        }
        change(&mut self.staging())
    }

    /// Sends what is staged, as soon as no other slot is in flight.
    pub(crate) fn send(&self) {
        self.0.staged.notify_one();
    }

    pub(crate) async fn count(&self, counter: &[u8]) -> Result<u64> {
        let mut stored = None;
        loop {
            if let Some(number) = self.stage(|staging| staging.count(counter, stored))? {
                return Ok(number);
            }
            stored = Some(decode_count(self.get(counter).await?)?);
        }
    }

    pub(crate) async fn wait_for(&self, slot: Slot) -> Result<()> {
        self.patiently(async {
            self.reached(slot).await;
            Ok(())
        })
        .await
    }

    pub(crate) async fn reached(&self, slot: Slot) {
        self.send();
        self.watch_for(slot).await;
    }

    /// As [`Self::reached`], but it sends nothing.
    pub(crate) async fn watch_for(&self, slot: Slot) {
        // It cannot fail while `self` holds the sender.
        let _ = self.0.durable.subscribe().wait_for(|durable| *durable >= slot).await;
    }

    async fn patiently<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            outcome = timeout(TIMEOUT, work) => outcome.unwrap_or_else(|_| {
                Err(Error::unavailable(format!(
                    "shard {} is overloaded or cannot reach the store", self.0.id
                )))
            }),
            () = self.ended() => Err(self.deposed()),
        }
    }

    pub(crate) fn deposed(&self) -> Error {
        Error::unavailable(format!("this server no longer leads shard {}", self.0.id))
    }

    /// Runs `work`, which gives the reason why the term must end.
    fn spawn_vital(&self, work: impl Future<Output = Error> + Send + 'static) {
        let shard = self.clone();
        self.spawn_ahead(async move {
            let reason = work.await;
            tracing::info!(shard = shard.0.id.0, term = shard.0.term, %reason, "stopped leading");
            shard.resign();
        });
    }

    async fn send_slots(self, mut driver: Driver, nonce: Nonce) -> Error {
        loop {
            let batch = self.staging().take_batch();
            let Some((slot, mut batch)) = batch else {
                self.0.staged.notified().await;
                continue;
            };
            self.0.sent.notify_waiters();
            let groups = batch.bytes_by_group.keys().copied().collect();
            let (prompt, started) = (std::mem::take(&mut batch.prompt), Instant::now());
            if let Err(error) = driver.append(slot, nonce, batch, self.0.backend.twin_writes).await
            {
                return error;
            }
            self.staging().linger.note_durable(groups, prompt, started.elapsed());
            self.0.durable.send_replace(slot);
            let linger = async {
                while self.staging().should_linger() {
                    self.0.staged.notified().await;
                }
            };
            let _ = timeout(PROMPT_WITHIN, linger).await;
        }
    }

    /// Only a leader that keeps winning slots can hold a challenger off, so an idle one never looks.
    async fn yield_when_challenged(self, nonce: Nonce) -> Error {
        let key = format::challenge_key(self.0.id);
        loop {
            let before = *self.0.durable.borrow();
            self.reached(before.next()).await;
            sleep(CHALLENGE_INTERVAL).await;
            if *self.0.durable.borrow() > before.next()
                && let Ok(Ok(Some(challenge))) =
                    timeout(4 * CHALLENGE_INTERVAL, self.0.backend.store.get(&key)).await
                && challenge.bytes[..] == nonce.0
            {
                return Error::unavailable("another server asked for the shard");
            }
        }
    }
}

/// The last number that a counter gave out, from its stored value.
pub fn decode_count(stored: Option<Bytes>) -> Result<u64> {
    let bytes = stored.map_or(Ok([0; 8]), |bytes| bytes[..].try_into());
    bytes.map(u64::from_be_bytes).map_err(|_| Error::corrupt("a stored counter is not a number"))
}

/// The keys that start with `prefix`, which must have a byte below `0xff`.
pub fn prefix_range(prefix: &[u8]) -> Range<Bytes> {
    let last = prefix.iter().rposition(|byte| *byte < 0xff).expect("the prefix has a successor");
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    Bytes::copy_from_slice(prefix)..end.into()
}
