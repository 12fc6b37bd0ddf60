//! Keeps shims whose empty containers have been started ahead, for a host's next storm.
//!
//! The runtime's work is most of what a child costs until it is ready, and in a storm all children need it
//! at once, while the host is mostly idle between storms. So after a storm the host makes as many *spares*
//! as that took, with the same limits. It makes them one at a time, and only while no lease is starting.
//!
//! A spare has run nothing and has seen no lease's files. It goes to one lease, and is never used again.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_protocol::api::Limits;
use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::process as shim;
use super::zygote::Zygote;
use crate::container::launcher::{STOP_TIMEOUT, Shape};

/// A storm is over once no shim has been wanted for this long.
const CALM: Duration = Duration::from_secs(1);
/// Fewer starts than this hardly keep each other waiting, and earn no spares.
const STORM_STARTS_MIN: usize = 8;
/// It is longer than most steps of a rollout.
const LIFETIME: Duration = Duration::from_secs(15 * 60);

pub struct Spares {
    zygote: Zygote,
    pool: Mutex<Pool<Shape, UnixStream>>,
    is_wanted: Notify,
}

impl Spares {
    /// It keeps at `most` this many, for as long as the host runs.
    pub fn start(zygote: Zygote, most: usize) -> Arc<Self> {
        let this =
            Arc::new(Self { zygote, pool: Pool::new(most).into(), is_wanted: Notify::new() });
        tokio::spawn(this.clone().keep_filled());
        this
    }

    /// A shim that is waiting for its lease. It is a spare, or else new.
    pub async fn take(&self, shape: Option<Shape>) -> io::Result<UnixStream> {
        let spare = shape.as_ref().and_then(|it| self.pool.lock().take(&it.limits, it.clone()));
        self.is_wanted.notify_one();
        // A live one has nothing more to say until it is given a lease.
        let is_alive =
            |shim: &UnixStream| rustix::io::read(shim, &mut [0]) == Err(rustix::io::Errno::AGAIN);
        match spare.filter(is_alive) {
            Some(spare) => Ok(spare),
            None => self.fork(shape.as_ref(), false).await,
        }
    }

    async fn fork(&self, shape: Option<&Shape>, is_spare: bool) -> io::Result<UnixStream> {
        let mut new = self.zygote.fork().await?;
        shim::open(&mut new, shape, is_spare).await.map(|()| new)
    }

    async fn keep_filled(self: Arc<Self>) {
        loop {
            let next = self.pool.lock().next_step();
            match next {
                Step::AwaitCalm(time) => sleep_until(time).await,
                Step::Rest(until) => _ = timeout_at(until, self.is_wanted.notified()).await,
                Step::Make(shape) => {
                    let made = timeout(STOP_TIMEOUT, self.fork(Some(&shape), true)).await;
                    match made.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                        Ok(spare) => self.pool.lock().add(shape.limits, spare),
                        Err(cause) => {
                            tracing::warn!(%cause, "cannot start a spare container");
                            self.pool.lock().owed.clear();
                        }
                    }
                }
            }
        }
    }
}

/// Decides which spares to make and to keep. One is made from an `R`, and ends when its `T` is dropped.
struct Pool<R, T> {
    most: usize,
    /// Oldest first, each with its expiry.
    ready: VecDeque<(Limits, T, Instant)>,
    owed: VecDeque<R>,
    /// The starts that have found no spare, while they are too few to be a storm.
    missed: Vec<R>,
    /// How many starts there have been since the last calm.
    starts: usize,
    calm_from: Instant,
}

#[derive(Debug, PartialEq)]
enum Step<R> {
    AwaitCalm(Instant),
    Make(R),
    /// There is nothing to do until then, or until the next start.
    Rest(Instant),
}

impl<R, T> Pool<R, T> {
    fn new(most: usize) -> Self {
        let (ready, owed) = (VecDeque::new(), VecDeque::new());
        Self { most, ready, owed, missed: Vec::new(), starts: 0, calm_from: Instant::now() }
    }

    /// Notes a start, and gives a spare that has its `limits` if there is one.
    fn take(&mut self, limits: &Limits, recipe: R) -> Option<T> {
        let now = Instant::now();
        if now >= self.calm_from {
            self.starts = 0;
            self.missed.clear();
        }
        self.starts += 1;
        self.calm_from = now + CALM;
        let found = self.ready.iter().position(|(own, ..)| own == limits);
        let found = found.and_then(|index| self.ready.remove(index));
        match found {
            Some(_) => self.owed.push_back(recipe),
            None => self.missed.push(recipe),
        }
        if self.starts >= STORM_STARTS_MIN {
            self.owed.extend(self.missed.drain(..));
        }
        self.owed.drain(..self.owed.len().saturating_sub(self.most));
        found.map(|(_, spare, _)| spare)
    }

    fn add(&mut self, limits: Limits, spare: T) {
        self.ready.push_back((limits, spare, Instant::now() + LIFETIME));
    }

    fn next_step(&mut self) -> Step<R> {
        let now = Instant::now();
        self.ready.retain(|(.., expiry)| *expiry > now);
        if now < self.calm_from {
            return Step::AwaitCalm(self.calm_from);
        }
        let Some(recipe) = self.owed.pop_back() else {
            return Step::Rest(self.ready.front().map_or(now + LIFETIME, |(.., expiry)| *expiry));
        };
        // The oldest makes room, since the next storm is likelier to be like the last.
        if self.ready.len() >= self.most {
            self.ready.pop_front();
        }
        Step::Make(recipe)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn limits(processes: u32) -> Limits {
        Limits { processes: Some(processes), ..Limits::default() }
    }

    /// Gives how many of the starts found a spare.
    fn start(pool: &mut Pool<u32, ()>, kind: u32, count: usize) -> usize {
        (0..count).filter_map(|_| pool.take(&limits(kind), kind)).count()
    }

    /// Gives how many spares it has made.
    async fn rest(pool: &mut Pool<u32, ()>) -> usize {
        assert!(matches!(pool.next_step(), Step::AwaitCalm(_)));
        advance(CALM).await;
        let mut made = 0;
        while let Step::Make(kind) = pool.next_step() {
            pool.add(limits(kind), ());
            made += 1;
        }
        made
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_storm_earns_spares_and_each_that_is_taken_is_replaced() {
        let pool = &mut Pool::new(32);
        for _ in 0..3 {
            assert_eq!((start(pool, 1, STORM_STARTS_MIN - 1), rest(pool).await), (0, 0));
        }
        assert_eq!((start(pool, 1, 20), rest(pool).await), (0, 20));
        assert_eq!((start(pool, 1, 2), rest(pool).await), (2, 2));
        assert_eq!((start(pool, 2, 2), rest(pool).await), (0, 0));
        assert_eq!((start(pool, 1, 25), rest(pool).await), (20, 25));
    }

    #[tokio::test(start_paused = true)]
    async fn spares_are_bounded_in_number_and_in_age() {
        let pool = &mut Pool::new(10);
        assert_eq!((start(pool, 1, 100), rest(pool).await), (0, 10));
        assert_eq!((start(pool, 2, 8), rest(pool).await), (0, 8));
        assert_eq!((start(pool, 1, 3), rest(pool).await), (2, 2));
        advance(LIFETIME).await;
        pool.next_step();
        assert_eq!(start(pool, 2, 1), 0);

        let none = &mut Pool::new(0);
        assert_eq!((start(none, 1, 100), rest(none).await), (0, 0));
    }
}
