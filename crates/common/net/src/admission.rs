//! Lets calls in no faster than the node gets through the ones that it has.
//!
//! A node that began every call of a flood at once would finish them all late, and each step of each
//! would wait behind all the others. So each kind of call passes an [`Intake`]. Those that must wait
//! do so unread, at no cost, and are refused if that takes too long. The wait also paces their retries.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::flow::Intake;
use forklog_core::{Error, Result, membership_thread};
use forklog_protocol::Call;
use forklog_protocol::api::Resume;
use forklog_protocol::node::{Append, PASS_ON};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep_until};

const CALLS_MAX: usize = 20_000;
const ENTERING_MAX: usize = 64;
/// Saves finish the work that other calls begin, so a busy node lets in more of them for each of those.
const APPENDS_ENTERING_MAX: usize = 4 * ENTERING_MAX;
/// A caller that waits is not calling again, so a long wait costs less than an early refusal.
const DELAY_MAX: Duration = Duration::from_secs(5);
/// Appends carry their data, and wait with it while the store is away. A server holds about four
/// copies of each. The calls that other servers pass on have the same bound, since they may be appends.
const APPEND_BYTES_MAX: u32 = 128 << 20;
/// An append that is no larger is bounded by the number of calls, so small saves always have room.
const SMALL_BYTES: u64 = 4 << 10;

/// Half of the shortest term of a lease.
const DELAY_WORTH_TELLING: Duration = Duration::from_millis(500);

/// What a node's kinds of call share.
#[derive(Clone)]
pub struct Lobby {
    appends: Arc<Intake>,
    on_delay: Arc<dyn Fn(&str) + Send + Sync>,
}

impl Lobby {
    pub fn new(on_delay: impl Fn(&str) + Send + Sync + 'static) -> Self {
        Self {
            appends: Arc::new(Intake::in_batches_of(APPENDS_ENTERING_MAX)),
            on_delay: Arc::new(on_delay),
        }
    }
}

/// For one kind of call, so that a flood of one kind cannot shut out heartbeats and appends.
pub struct Admission {
    name: &'static str,
    calls: Semaphore,
    bytes: Semaphore,
    entering: Arc<Intake>,
    oldest: Mutex<()>,
    lobby: Lobby,
}

impl Admission {
    pub fn new(name: &'static str, lobby: &Lobby) -> Self {
        Self {
            name,
            calls: Semaphore::new(CALLS_MAX),
            bytes: Semaphore::new(APPEND_BYTES_MAX as usize),
            entering: match name {
                Append::NAME => lobby.appends.clone(),
                _ => Arc::new(Intake::in_batches_of(ENTERING_MAX)),
            },
            oldest: Mutex::default(),
            lobby: lobby.clone(),
        }
    }

    /// The call counts until the result is dropped.
    pub async fn admit(&self, bytes: u64) -> Result<[SemaphorePermit<'_>; 2]> {
        let refusal = || {
            Error::unavailable(format!("too many `{}` calls at once", self.name))
                .with_hint("retry later with the same key")
        };
        let is_counted = [Append::NAME, PASS_ON].contains(&self.name) && bytes > SMALL_BYTES;
        let counted = if is_counted { bytes.min(APPEND_BYTES_MAX.into()) as u32 } else { 0 };
        let call = self.calls.try_acquire().map_err(|_| refusal())?;
        let bytes = self.bytes.try_acquire_many(counted).map_err(|_| refusal())?;
        let arrived = Instant::now();
        tokio::select! {
            biased;
            () = self.enter() => Ok([call, bytes]),
            never = self.tell_delays(arrived) => never,
            () = sleep_until(arrived + DELAY_MAX) => Err(refusal()),
        }
    }

    /// Only the call that has waited longest keeps the time. If each did, twenty thousand would wake twice a
    /// second, ahead of the work that they are waiting for, and a node that fell behind would stay behind.
    async fn tell_delays<T>(&self, arrived: Instant) -> T {
        let _oldest = self.oldest.lock().await;
        let mut ticks = interval_at(arrived + DELAY_WORTH_TELLING, DELAY_WORTH_TELLING);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            (self.lobby.on_delay)(self.name);
        }
    }

    async fn enter(&self) {
        // That thread has no backlog, and must not wait for a turn of the others.
        if membership_thread::is_current() {
            return;
        }
        // A resume costs several saves, so at an equal rate a storm of them would starve the sessions
        // that are running. Waiting behind the saves slows resumes just when those queue.
        self.entering
            .enter_behind((self.name == Resume::NAME).then_some(&*self.lobby.appends))
            .await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::poll;

    use super::*;

    /// Lets a whole batch in. The next one waits until the result is awaited or dropped.
    async fn fill(admission: &Admission, batch: usize) -> impl Future<Output = ()> {
        for _ in 1..batch {
            assert!(admission.admit(0).await.is_ok());
        }
        let mut last = Box::pin(admission.entering.enter());
        assert!(poll!(tokio::task::unconstrained(&mut last)).is_pending());
        last
    }

    #[tokio::test]
    async fn large_appends_are_refused_past_their_bytes_and_small_ones_are_not() {
        check_bound_in_bytes(Append::NAME).await;
    }

    #[tokio::test]
    async fn calls_that_are_passed_on_have_the_same_bound() {
        check_bound_in_bytes(PASS_ON).await;
    }

    async fn check_bound_in_bytes(name: &'static str) {
        let (appends, large) = (Admission::new(name, &Lobby::new(|_| ())), 64 << 10);
        let answers = join_all((0..2100).map(|_| appends.admit(large))).await;
        assert_eq!(answers.iter().flatten().count() as u64 * large, u64::from(APPEND_BYTES_MAX));
        assert!(appends.admit(large).await.unwrap_err().is_retryable());
        assert!(appends.admit(SMALL_BYTES).await.is_ok());
        drop(answers);
        assert!(appends.admit(large).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_is_refused_while_those_before_it_get_no_turn_to_run() {
        let (tell, told) = std::sync::mpsc::channel();
        let lobby = Lobby::new(move |name| tell.send(name.to_owned()).unwrap());
        let admission = Admission::new("fork", &lobby);
        let starved = fill(&admission, ENTERING_MAX).await;
        assert!(admission.admit(0).await.unwrap_err().is_retryable());
        starved.await;
        assert!(admission.admit(0).await.is_ok());
        assert_eq!(Vec::from_iter(told.try_iter()), ["fork"; 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_queue_is_reported_no_more_often_than_a_short_one() {
        let (tell, told) = std::sync::mpsc::channel();
        let admission = Admission::new("fork", &Lobby::new(move |_| tell.send(()).unwrap()));
        let _taken = fill(&admission, ENTERING_MAX).await;
        let queue = join_all((0..1000).map(|_| admission.admit(0)));
        assert!(tokio::time::timeout(DELAY_MAX - DELAY_WORTH_TELLING / 2, queue).await.is_err());
        assert_eq!(told.try_iter().count(), 9);
    }

    #[tokio::test(start_paused = true)]
    async fn only_resumes_wait_behind_saves() {
        let lobby = Lobby::new(|_| ());
        let [appends, resumes, forks] =
            [Append::NAME, Resume::NAME, "fork"].map(|name| Admission::new(name, &lobby));
        let starved = fill(&appends, APPENDS_ENTERING_MAX).await;
        assert!(forks.admit(0).await.is_ok() && resumes.admit(0).await.is_err());
        drop(starved);
        assert!(resumes.admit(0).await.is_ok());
    }
}
