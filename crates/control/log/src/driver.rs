//! Carries out the requests of [`crate::fencing`] against a store.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::flow::{Backoff, Pace};
use forklog_core::{Condition, Env, Error, PutOutcome, Result, Version, read_back};
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;
use tokio::task::{JoinError, JoinHandle};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::budget::Charge;
use crate::fencing::{
    Head, Machine, Nonce, Reply, Request, Slot, TakenOver, Takeover, Write, Written,
};
use crate::format::{self, SlotBody};
use crate::reading::Objects;
use crate::staging::Batch;
use crate::tail::Tail;

/// A write that is this many times overdue is read back and sent again.
const READ_BACK_AFTER: u32 = 6;
/// That time doubles with each copy that is still on its way, up to this often. Otherwise copies
/// would pile up on a slow link, and slow it further.
const DOUBLINGS_MAX: usize = 10;

/// A slot that this many transactions wait for is sent twice at once, and the quicker copy answers
/// them. That takes a quarter off a busy shard's p99, for at most one more PUT in so many commits.
const TWIN_TRANSACTIONS_MIN: usize = 6;
/// The time of a larger slot goes to its bytes, and two copies would share one link.
const TWIN_BYTES_MAX: usize = 512 << 10;
/// A store whose writes are overdue only after this is slow or overloaded, and gets no extra ones.
const TWIN_OVERDUE_MAX: Duration = Duration::from_millis(150);

/// The copies of one write that the store has yet to answer. All carry the same bytes and condition.
type Copies = FuturesUnordered<JoinHandle<Result<PutOutcome>>>;

pub struct Driver {
    objects: Objects,
    pace: Arc<Pace>,
    /// The head as last read or stored, with the version that swapping it needs.
    head: Option<(Head, Version)>,
    /// Only during the takeover.
    tail: Option<Tail>,
    /// The body of the slot being appended.
    outgoing: Bytes,
    /// Whether the next PUT goes with a second copy.
    sends_twin: bool,
    /// The slot being appended, or the last that was.
    appending: Slot,
    /// The number of the latest slot for which a write has failed.
    pub failed: Arc<AtomicU64>,
}

/// What a takeover leaves a leader with.
pub struct Replayed {
    pub head: Head,
    pub fence: Slot,
    /// The slots between the head's floor and the fence.
    pub tail: Tail,
}

impl Driver {
    /// It reads the log while `checks` run, and writes nothing until they have passed.
    #[tracing::instrument(name = "takeover", skip_all, fields(shard = objects.shard.0))]
    pub async fn take_over(
        objects: Objects,
        env: &Env,
        account: &Charge,
        checks: impl Future<Output = Result<()>>,
    ) -> Result<(Self, Replayed)> {
        let like_s3 = Arc::new(Pace::new(Duration::from_millis(35), 80e6));
        let mut driver = Self {
            objects,
            pace: like_s3,
            head: None,
            tail: None,
            outgoing: Bytes::new(),
            sends_twin: false,
            appending: Slot::default(),
            failed: Arc::default(),
        };
        let (mut machine, (found_rival, rival)) =
            (driver.begin_takeover(env, account), oneshot::channel());
        let challenger = driver.another();
        let challenge = async move {
            checks.await?;
            rival.await.into_iter().for_each(|rival| challenger.challenge(rival));
            Result::Ok(())
        };
        let replay = driver.replay(&mut machine, found_rival).map(Ok);
        // What the replay missed may be a slot that the checks have restored since.
        if let ((), Err(_)) = try_join(challenge, replay).await? {
            machine = driver.begin_takeover(env, account);
        }
        loop {
            let outcome = driver.run(machine).await?;
            if let (TakenOver::Leading { head, fence }, Some(mut tail)) =
                (outcome, driver.tail.take())
            {
                tail.forget_from(fence);
                return Ok((driver, Replayed { head, fence, tail }));
            }
            machine = driver.begin_takeover(env, account);
        }
    }

    /// One that can write to the same shard meanwhile.
    pub fn another(&self) -> Self {
        let (objects, pace, head) = (self.objects.clone(), self.pace.clone(), self.head.clone());
        let (tail, outgoing, sends_twin, appending, failed) = Default::default();
        Self { objects, pace, head, tail, outgoing, sends_twin, appending, failed }
    }

    fn begin_takeover(&mut self, env: &Env, account: &Charge) -> Takeover {
        let nonce = u128::from(env.random()) << 64 | u128::from(env.random());
        self.tail = Some(Tail::new(account));
        Takeover::new(Nonce(nonce.to_le_bytes()))
    }

    /// Runs a new takeover up to its fence, and leaves its challenge to the caller.
    async fn replay(
        &mut self,
        machine: &mut Takeover,
        found_rival: oneshot::Sender<Nonce>,
    ) -> Result<()> {
        let no_copies = &mut Copies::new();
        machine.step(self.carry_out(machine.request(), no_copies).await?);
        if let Request::Challenge(rival) = machine.request() {
            let _ = found_rival.send(rival);
            machine.step(Reply::Unclear);
        }
        while let read @ Request::GetSlot(_) = machine.request() {
            machine.step(self.carry_out(read, no_copies).await?);
        }
        Ok(())
    }

    /// Nothing waits for it. If it is lost, the next lost race sends another.
    fn challenge(&self, rival: Nonce) {
        let key = format::challenge_key(self.objects.shard);
        drop(self.send(key, Bytes::from_owner(rival.0), Condition::Always));
    }

    /// Stores a slot and its [spare](crate::spares). `Unavailable` if another leader has the slot.
    /// See [`crate::Backend::twin_writes`].
    #[tracing::instrument(name = "slot", skip_all, fields(shard = self.objects.shard.0))]
    pub async fn append(
        &mut self,
        slot: Slot,
        nonce: Nonce,
        batch: Batch,
        twin_writes: bool,
    ) -> Result<()> {
        let body = SlotBody::new(slot, nonce, Some(batch.edits));
        (self.appending, self.outgoing) = (slot, body.encode());
        self.sends_twin = (twin_writes || batch.transactions >= TWIN_TRANSACTIONS_MIN)
            && self.outgoing.len() <= TWIN_BYTES_MAX
            && self.pace.overdue_after(0) <= TWIN_OVERDUE_MAX;
        // Only the leader that won the slot before writes this key, so it needs no condition.
        let (key, bytes) = (format::spare_key(self.objects.shard, slot), self.outgoing.clone());
        let send_spare = |_| self.send(key.clone(), bytes.clone(), Condition::Always);
        let count = if twin_writes && self.sends_twin { 2 } else { 1 };
        let (mut copies, started) = (Copies::from_iter((0..count).map(send_spare)), Instant::now());
        self.write(Write::slot(slot, body.stamp())).await?;

        // The slot has shown how long these bytes take, and earlier copies would only slow both.
        let overdue = self.pace.overdue_after(bytes.len() as u64).max(started.elapsed() * 5 / 4);
        let mut backoff = Backoff::default();
        if let Ok(Some(Ok(Ok(PutOutcome::Stored(_))))) =
            timeout_at(started + overdue, copies.next()).await
        {
            return Ok(());
        }
        while self.put(key.clone(), bytes.clone(), Condition::Always, &mut copies).await.is_none() {
            sleep(backoff.next_pause(None)).await;
        }
        Ok(())
    }

    /// `Unavailable` if another leader has swapped it.
    pub async fn swap_head(&mut self, from: Head, to: Head) -> Result<()> {
        self.write(Write::head(from, to)).await
    }

    async fn write(&mut self, write: Write) -> Result<()> {
        let shard = self.objects.shard;
        match self.run(write).await? {
            Written::Won => Ok(()),
            Written::Lost(_) => {
                Err(Error::unavailable(format!("another server took shard {shard}")))
            }
        }
    }

    async fn run<M: Machine>(&mut self, mut machine: M) -> Result<M::Outcome> {
        let (mut last_unclear, mut backoff) = (None, Backoff::default());
        let mut copies = Copies::new();
        loop {
            let request = machine.request();
            if last_unclear == Some(request) {
                // A store that refuses writes but serves reads must not be hammered.
                sleep(backoff.next_pause(None)).await;
            } else if !matches!(request, Request::GetHead | Request::GetSlot(_)) {
                // The answer to another write says nothing of this one.
                copies.clear();
            }
            let reply = self.carry_out(request, &mut copies).await?;
            if reply == Reply::Unclear {
                last_unclear = Some(request);
            }
            if let Some(outcome) = machine.step(reply) {
                return Ok(outcome);
            }
        }
    }

    async fn carry_out(&mut self, request: Request, copies: &mut Copies) -> Result<Reply> {
        let shard = self.objects.shard;
        let is_stored = match request {
            Request::GetHead => {
                self.head = self.objects.glimpse_head().await?;
                return Ok(Reply::Head(self.known_head()));
            }
            Request::GetSlot(slot) => {
                let start = self.known_head();
                return Ok(Reply::Slot(match &mut self.tail {
                    Some(tail) => read_back(tail.stamp(&self.objects, start, slot)).await?,
                    // A copy that is still on its way may tell sooner than the read.
                    None => tokio::select! {
                        biased;
                        Some(Ok(Ok(PutOutcome::Stored(_)))) = success_or_last(copies) => return Ok(Reply::Stored),
                        read = read_back(self.objects.glimpse_slot(slot)) => read?.as_ref().map(SlotBody::stamp),
                    },
                }));
            }
            Request::SwapHead { from, to } => {
                assert_eq!(from, self.known_head(), "a swap starts from the head last seen");
                let version = self.head.as_ref().map(|(_, version)| version.clone());
                let condition = version.map_or(Condition::Absent, Condition::Matches);
                let (key, bytes) = (format::head_key(shard), format::HEAD.seal(&to));
                let stored = self.put(key, bytes, condition, copies).await;
                stored.map(|version| self.head = Some((to, version))).is_some()
            }
            Request::PutSlot(slot, stamp) => {
                let bytes = match stamp.is_fence {
                    true => SlotBody::new(slot, stamp.nonce, None).encode(),
                    false => self.outgoing.clone(),
                };
                let key = format::slot_key(shard, slot);
                if std::mem::take(&mut self.sends_twin) {
                    copies.push(self.send(key.clone(), bytes.clone(), Condition::Absent));
                }
                self.put(key, bytes, Condition::Absent, copies).await.is_some()
            }
            Request::Challenge(rival) => {
                self.challenge(rival);
                false
            }
        };
        Ok(if is_stored { Reply::Stored } else { Reply::Unclear })
    }

    fn known_head(&self) -> Head {
        self.head.as_ref().map(|(head, _)| *head).unwrap_or_default()
    }

    /// Sends the same bytes again if the first copy is late. `None` is an unclear outcome.
    ///
    /// `copies` outlasts a read-back, because on a slow link the oldest copy is the first to arrive.
    async fn put(
        &self,
        key: String,
        bytes: Bytes,
        condition: Condition,
        copies: &mut Copies,
    ) -> Option<Version> {
        let overdue = self.pace.overdue_after(bytes.len() as u64);
        let send = || self.send(key.clone(), bytes.clone(), condition.clone());
        // A copy may have been stored during the read-back. One that failed is about to be replaced.
        while let Some(Some(outcome)) = copies.next().now_or_never() {
            if let Ok(Ok(PutOutcome::Stored(version))) = outcome {
                return Some(version);
            }
        }
        let doublings = copies.len().saturating_sub(1).min(DOUBLINGS_MAX);
        let deadline = Instant::now() + overdue * (READ_BACK_AFTER << doublings);
        copies.push(send());
        let outcome = match timeout(overdue, success_or_last(copies)).await {
            Ok(outcome) => outcome,
            Err(_) => {
                if copies.len() == 1 {
                    copies.push(send());
                }
                timeout_at(deadline, copies.next()).await.ok()?
            }
        };
        match outcome {
            Some(Ok(Ok(PutOutcome::Stored(version)))) => Some(version),
            outcome => {
                tracing::debug!(key, ?outcome, "a write is unclear");
                None
            }
        }
    }

    /// A copy that nobody waits for runs on, which keeps its connection and times it truly.
    fn send(
        &self,
        key: String,
        bytes: Bytes,
        condition: Condition,
    ) -> JoinHandle<Result<PutOutcome>> {
        let (store, pace) = (self.objects.store.clone(), self.pace.clone());
        let (slot, failed) = (self.appending, self.failed.clone());
        tokio::spawn(async move {
            let outcome = pace.time(bytes.len() as u64, store.put(&key, bytes, condition)).await;
            outcome.inspect_err(|_| _ = failed.fetch_max(slot.0, Relaxed))
        })
    }
}

/// When copies race, the refusal of one often comes before the success of the other.
async fn success_or_last(copies: &mut Copies) -> Option<Result<Result<PutOutcome>, JoinError>> {
    loop {
        let outcome = copies.next().await?;
        if matches!(outcome, Ok(Ok(PutOutcome::Stored(_)))) || copies.is_empty() {
            return Some(outcome);
        }
    }
}
