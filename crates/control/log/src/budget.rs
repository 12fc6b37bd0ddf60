//! The memory that the tails of one server's shards share.
//!
//! Every edit is charged from before it is staged or replayed until a checkpoint has it and no
//! transaction holds on to it. What does not fit is refused at once, since a writer that waited would
//! keep its edits in memory meanwhile. A takeover that does not fit reads its tail in pieces.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::Edits;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// What a row takes beside its bytes: its place in a layer, its places in a slot and in the list that a
/// checkpoint folds, and the headers and slack of its two buffers.
const ROW_BYTES: usize = 320;
/// A writer must leave room for this many of its own size, so the larger it is, the sooner it is refused.
const ROOM_FOR_OTHERS: usize = 1024;
/// The long tails that are folded at once, each a piece at a time.
const CATCH_UPS_AT_ONCE: usize = 2;

/// The memory of so many rows with so many stored bytes. A slot or a pack has a second copy of those.
pub fn cost_of_rows(rows: usize, bytes: usize) -> usize {
    rows * ROW_BYTES + 2 * bytes
}

pub fn cost_of((key, value): (&Bytes, &Option<Bytes>)) -> usize {
    cost_of_rows(1, Edits::bytes_of(key, value))
}

#[derive(Clone)]
pub struct TailBudget(Arc<Shared>);

struct Shared {
    bytes: usize,
    totals: Mutex<Totals>,
    /// The cost at which a tail is due a checkpoint.
    due_at: watch::Sender<usize>,
    /// The stored bytes of the slots that takeovers may be fetching. No writer competes for these.
    fetching: Semaphore,
    catch_ups: Semaphore,
}

#[derive(Default)]
struct Totals {
    used: usize,
    /// The part of that which is within shards' shares, and so takes no room from anyone.
    in_shares: usize,
    accounts: usize,
}

impl Default for TailBudget {
    fn default() -> Self {
        Self::new(640 << 20)
    }
}

impl TailBudget {
    /// The shards' shares add an eighth to `bytes`, and takeovers may add a quarter.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Shared {
            bytes,
            totals: Mutex::default(),
            due_at: watch::Sender::new(bytes / 8),
            fetching: Semaphore::new(bytes / 8),
            catch_ups: Semaphore::new(CATCH_UPS_AT_ONCE),
        }))
    }

    pub fn used(&self) -> usize {
        self.0.totals.lock().used
    }

    /// The most that a checkpoint is left to fold when nothing is short.
    pub(crate) fn piece(&self) -> usize {
        self.0.bytes / 8
    }

    pub(crate) fn due_at(&self) -> watch::Receiver<usize> {
        self.0.due_at.subscribe()
    }

    pub(crate) async fn room_to_fetch(&self, bytes: u64) -> SemaphorePermit<'_> {
        let bytes = u32::try_from(bytes.min(self.piece() as u64)).unwrap_or(u32::MAX);
        self.0.fetching.acquire_many(bytes).await.expect("it is never closed")
    }

    pub(crate) async fn turn_to_catch_up(&self) -> SemaphorePermit<'_> {
        self.0.catch_ups.acquire().await.expect("it is never closed")
    }

    /// An empty charge on a new account, for one attempt to lead a shard.
    pub(crate) fn open_account(&self) -> Charge {
        self.change(|totals| totals.accounts += 1);
        Charge {
            account: Arc::new(Account { budget: self.clone(), held: Mutex::default() }),
            bytes: 0,
        }
    }

    /// What a shard may always have, so that neighbours whose checkpoints fail do not stop it.
    fn share(&self, totals: &Totals) -> usize {
        self.0.bytes / 8 / totals.accounts.max(1)
    }

    fn change<T>(&self, change: impl FnOnce(&mut Totals) -> T) -> T {
        let mut totals = self.0.totals.lock();
        let outcome = change(&mut totals);
        // Idle tails are folded too while over half is in use, so the largest writer fits in the end.
        let is_short = totals.used > self.0.bytes / 2;
        let due_at = if is_short { self.share(&totals) / 2 } else { self.piece() }.max(1);
        self.0.due_at.send_if_modified(|it| std::mem::replace(it, due_at) != due_at);
        outcome
    }
}

struct Account {
    budget: TailBudget,
    /// It is locked after the totals.
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    /// The sum of the account's charges.
    bytes: usize,
    in_share: usize,
}

impl Account {
    /// Sets what it holds to what `change` makes of that.
    fn change(&self, change: impl FnOnce(&Totals, usize) -> usize) {
        self.budget.change(|totals| {
            let held = &mut *self.held.lock();
            let bytes = change(totals, held.bytes);
            let in_share = bytes.min(self.budget.share(totals));
            totals.used = totals.used - held.bytes + bytes;
            totals.in_shares = totals.in_shares - held.in_share + in_share;
            *held = Held { bytes, in_share };
        });
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.budget.change(|totals| totals.accounts -= 1);
    }
}

/// Memory that one shard holds. Dropping it gives the memory back.
pub struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn budget(&self) -> &TailBudget {
        &self.account.budget
    }

    /// An empty charge on the same account.
    pub fn another(&self) -> Self {
        Self { account: self.account.clone(), bytes: 0 }
    }

    /// Moves all of it into a new charge.
    pub fn take(&mut self) -> Self {
        Self { account: self.account.clone(), bytes: std::mem::take(&mut self.bytes) }
    }

    pub fn absorb(&mut self, mut other: Self) {
        self.bytes += std::mem::take(&mut other.bytes);
    }

    /// Adds `bytes` if they fit the budget, of which one shard may have half.
    #[must_use]
    pub fn try_add(&mut self, bytes: usize) -> bool {
        let (budget, mut fits) = (&self.account.budget, false);
        let all = budget.0.bytes;
        // Checkpoints make sure of only so much room, and the largest transaction must pass too.
        let needed = bytes.min(all / 4) + bytes.saturating_mul(ROOM_FOR_OTHERS).min(all / 8);
        self.account.change(|totals, held| {
            let free = all.saturating_sub(totals.used - totals.in_shares);
            fits = needed <= free.min((all / 2).saturating_sub(held))
                || held + bytes <= budget.share(totals);
            held + bytes * usize::from(fits)
        });
        self.bytes += bytes * usize::from(fits);
        fits
    }

    /// Adds `bytes` whether or not they fit.
    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.account.change(|_, held| held + bytes);
    }

    /// Gives back whatever is over `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        let excess = self.bytes.saturating_sub(bytes);
        if excess > 0 {
            self.bytes = bytes;
            self.account.change(|_, held| held - excess);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
