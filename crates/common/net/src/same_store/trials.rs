//! The empty objects with which a node tries its store, or proves which one it has.
//!
//! Thousands of hosts start together, and each must write before it may work. Some stores queue what
//! they cannot do at once, and still carry out a write whose caller has given up. Hosts that repeated
//! or hedged such writes freely would keep the queue longer than their patience for ever.
//!
//! So a host never hedges one. After a write that gets no answer, it pauses for a random part of a
//! window that doubles, and then reads the object. If the object is there, the store's late work has
//! not been wasted. The host writes again only once a read has said that it is not. An outage therefore
//! does not widen the window, and the host is back as soon as the store is.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::flow::{Backoff, Budget};
use forklog_core::retry::{FOREVER, hedge_within};
use forklog_core::{Condition, Error, Result, Store, overdue_after};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, RwLock};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{FREE_HEDGES_PER_SECOND, STORE_TIMEOUT};

/// A write that fails sooner was refused, and has left no work in a queue.
const UNANSWERED_AFTER: Duration = Duration::from_secs(2);
const WINDOW_FIRST: Duration = Duration::from_secs(4);
/// 3,000 hosts then make fewer writes than their signs of life would take.
const WINDOW_MAX: Duration = Duration::from_secs(32);

/// What the trial objects of one node share.
pub(super) struct Trials {
    is_host: bool,
    /// A host's has no free repeats, since the fleet would multiply them.
    budget: Budget,
    /// Shared by the tasks that delete the objects.
    deleting: Arc<RwLock<()>>,
}

/// An object that may be in the store, and is deleted when this is dropped.
pub(super) struct TrialObject {
    trials: Arc<Trials>,
    store: Arc<dyn Store>,
    key: String,
    state: Mutex<State>,
}

enum State {
    Unsent,
    /// The last request failed, or its caller left.
    Uncertain(Retry),
    Stored,
}

struct Retry {
    error: Error,
    due: Instant,
    /// It is zero until a write has gone unanswered.
    window: Duration,
}

/// What shows that a write has succeeded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Evidence {
    Answer,
    AnswerOrObject,
}

impl Trials {
    pub fn new(is_host: bool) -> Arc<Self> {
        let budget = Budget::new(if is_host { 0 } else { FREE_HEDGES_PER_SECOND });
        Arc::new(Self { is_host, budget, deleting: Arc::default() })
    }

    pub fn object(self: &Arc<Self>, store: &Arc<dyn Store>, key: String) -> TrialObject {
        TrialObject { trials: self.clone(), store: store.clone(), key, state: State::Unsent.into() }
    }

    /// Waits until the objects that have been dropped are deleted.
    pub async fn tidy(&self) {
        drop(self.deleting.write().await);
    }
}

impl TrialObject {
    /// Begins no request after `deadline`. A later call goes on from where this one stopped.
    pub async fn write(&self, evidence: Evidence, deadline: Instant) -> Result<()> {
        let mut state = timeout_at(deadline, self.state.lock()).await.map_err(|_| silence())?;
        let put = || self.store.put(&self.key, Bytes::new(), Condition::Always);
        let after_refusal =
            || Instant::now() + Backoff::default().next_pause(Some(&self.trials.budget));
        loop {
            let retry = match &mut *state {
                State::Stored => return Ok(()),
                State::Unsent => {
                    let (error, due) = (silence(), Instant::now());
                    *state = State::Uncertain(Retry { error, due, window: Duration::ZERO });
                    continue;
                }
                State::Uncertain(retry) => retry,
            };
            // Servers are few, and a ping may be waiting for their write.
            if !self.trials.is_host {
                let (budget, patience) = (Some(&self.trials.budget), deadline - Instant::now());
                hedge_within(budget, patience, overdue_after(0), put).await?;
                break;
            }
            if retry.due > Instant::now() {
                sleep_until(retry.due.min(deadline)).await;
            }
            if Instant::now() >= deadline {
                return Err(retry.error.clone());
            }
            if !retry.window.is_zero() {
                match answered(self.store.get(&self.key)).await {
                    Ok(Some(_)) if evidence == Evidence::AnswerOrObject => break,
                    Err(error) if error.is_retryable() => {
                        (retry.error, retry.due) = (error, after_refusal());
                        continue;
                    }
                    // A host's keys need not let it read its signs of life.
                    Ok(_) | Err(_) => {}
                }
            }
            let began = Instant::now();
            match answered(put()).await {
                Ok(_) => break,
                Err(error) if !error.is_retryable() => return Err(error),
                Err(error) if began.elapsed() < UNANSWERED_AFTER => {
                    (retry.error, retry.due) = (error, after_refusal());
                }
                Err(error) => {
                    let window = (2 * retry.window).clamp(WINDOW_FIRST, WINDOW_MAX);
                    let due = Instant::now() + window.mul_f64(rand::random());
                    *retry = Retry { error, due, window };
                }
            }
        }
        *state = State::Stored;
        Ok(())
    }
}

impl Drop for TrialObject {
    fn drop(&mut self) {
        // A process that is exiting has no runtime left, and leaves an empty object behind.
        let Ok(runtime) = Handle::try_current() else { return };
        if matches!(self.state.get_mut(), State::Unsent) {
            return;
        }
        let (trials, store, keys) = (self.trials.clone(), self.store.clone(), [self.key.clone()]);
        let busy = trials.deleting.clone().try_read_owned();
        runtime.spawn(async move {
            let _busy = busy;
            hedge_within(Some(&trials.budget), STORE_TIMEOUT, FOREVER, || store.delete(&keys)).await
        });
    }
}

async fn answered<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(STORE_TIMEOUT, request).await.unwrap_or_else(|_| Err(silence()))
}

pub(super) fn silence() -> Error {
    Error::unavailable("the store gives no answer in time")
}
