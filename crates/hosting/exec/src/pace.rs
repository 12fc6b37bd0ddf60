//! Counts the time for which the store answers, but much more slowly than it can.
//!
//! It serves the waits that have no price: those for a stream, and those beside a busy thread.
//!
//! A command chooses its own requests, and so how long they take. So the evidence is a request that is
//! always the same, and is made while some lease waits. A store that has always been slow has nothing
//! to fall behind, and its latency is ordinary.
//!
//! A host times the main bucket. Only servers know a log's own bucket, so they time that, and tell a host
//! in their answers to its saves.
//!
//! A command can also fill the link, with any kind of traffic, and so delay that request. The store's
//! kernel takes a connection however slow the store is, so the time for one shows the link's share.

use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::Store;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// Hosts may read there, and no object has this name.
const KEY: &str = "cluster/proofs/pace";
/// The same, for servers and a bucket that has only the log.
const LOG_KEY: &str = "log/probes/pace";
/// The first request also makes a connection.
const FIRST_PROBES: usize = 3;
const PAUSE: Duration = Duration::from_millis(250);
/// An answer is slow if it takes this much longer than the quickest did.
const EXCESS_MAX: Duration = Duration::from_millis(250);
/// Every store gives a slow answer now and then, but not only such answers for this long.
const SPELL_MIN: Duration = Duration::from_secs(2);
/// Nothing is known of a longer time between two requests.
const GAP_MAX: Duration = Duration::from_secs(1);
/// A queue that makes a request slow still holds over half as much after this time.
const LINK_TIMED_AFTER: Duration = Duration::from_millis(100);
/// A request may need a new connection, and a handshake for TLS.
const ROUND_TRIPS_MAX: u32 = 4;

#[derive(Default)]
pub struct Pace {
    wanted: Notify,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    quickest: Option<Duration>,
    /// The start and the end of the latest answers, if they were all slow.
    spell: Option<(Instant, Instant)>,
    /// The length of the earlier spells that counted.
    past: Duration,
}

impl Pace {
    pub fn watch(store: Arc<dyn Store>, first_hop: String) -> Arc<Self> {
        Self::of_key(KEY, store, first_hop)
    }

    pub fn watch_log(store: Arc<dyn Store>, first_hop: String) -> Arc<Self> {
        Self::of_key(LOG_KEY, store, first_hop)
    }

    fn of_key(key: &'static str, store: Arc<dyn Store>, first_hop: String) -> Arc<Self> {
        let pace = Arc::new(Self::default());
        let this = pace.clone();
        tokio::spawn(async move {
            for number in 0.. {
                if number >= FIRST_PROBES {
                    sleep(PAUSE).await;
                    this.wanted.notified().await;
                }
                let began = Instant::now();
                let mut read = pin!(async { store.get(key).await.map(|_| Instant::now()) });
                let (ended, round_trip) = match timeout(LINK_TIMED_AFTER, &mut read).await {
                    Ok(ended) => (ended, Some(Duration::ZERO)),
                    Err(_) => tokio::join!(read, round_trip(&first_hop, GAP_MAX)),
                };
                // A failure is an outage, which is counted elsewhere.
                if let Ok(ended) = ended {
                    this.record.lock().note(began, ended, round_trip.unwrap_or(ended - began));
                }
            }
        });
        pace
    }

    /// Has the store timed soon.
    pub fn look(&self) {
        self.wanted.notify_one();
    }

    /// It only grows. A spell is recognised late, and then counted from its start.
    pub fn slow_time(&self) -> Duration {
        self.record.lock().total()
    }

    /// For how long the store has now been slow, if that counts. It also has the store timed soon.
    pub fn present_spell(&self) -> Duration {
        self.look();
        let record = self.record.lock();
        let is_present = record.spell.is_some_and(|(_, end)| end.elapsed() < SPELL_MIN);
        (record.total() - record.past) * u32::from(is_present)
    }
}

/// The time that a connection takes, unless that is over `patience`. It is the kernel's figure, which a
/// busy machine does not swell.
pub async fn round_trip(address: &str, patience: Duration) -> Option<Duration> {
    let socket = timeout(patience, TcpStream::connect(address)).await.ok()?.ok()?;
    // SAFETY: zeroes are a valid record.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (fd, place) = (socket.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the call writes at most `len` bytes.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut len) };
    Some(Duration::from_micros(info.tcpi_rtt.into()))
}

impl Record {
    fn note(&mut self, began: Instant, ended: Instant, round_trip: Duration) {
        let quickest = self.quickest.map_or(ended - began, |it| it.min(ended - began));
        self.quickest = Some(quickest);
        let is_slow = ended - began > quickest + EXCESS_MAX + round_trip * ROUND_TRIPS_MAX;
        match &mut self.spell {
            Some((_, end)) if is_slow && began < *end + GAP_MAX => *end = ended,
            _ => (self.past, self.spell) = (self.total(), is_slow.then_some((began, ended))),
        }
    }

    fn total(&self) -> Duration {
        let spell = self.spell.map(|(start, end)| end - start);
        self.past + spell.filter(|it| *it >= SPELL_MIN).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slow time after answers that take so many milliseconds, and start a second apart.
    fn slow_ms(answers: &[u64]) -> u128 {
        let (mut record, start) = (Record::default(), Instant::now());
        for (second, ms) in (0..).zip(answers) {
            let began = start + Duration::from_secs(second);
            record.note(began, began + Duration::from_millis(*ms), Duration::ZERO);
        }
        record.total().as_millis()
    }

    #[test]
    fn only_a_lasting_fall_from_the_stores_own_pace_counts() {
        assert_eq!(slow_ms(&[10, 400, 400, 400, 10, 400]), 2400);
        assert_eq!(slow_ms(&[10, 900, 10, 900, 900, 10, 900]), 0);
        assert_eq!(slow_ms(&[400, 500, 600, 500, 400, 500]), 0);
    }
}
