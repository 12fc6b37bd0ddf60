//! Divides a server's file descriptors among their purposes, so that none can take another's.
//!
//! Callers, hosts and the store can each keep any number of connections busy. A server that let them use
//! up its descriptors could neither answer a ping nor read its keys, and its peers would drop it when they
//! could least take on its shards. So each such socket needs a [`Place`] in a [`Share`], and the shares
//! add up to less than the process's limit. The rest is for files, and for the few connections that the
//! membership thread opens.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::{Error, Result, commit_threads, membership_thread};

/// Under a lower limit some share would be too small to work with.
const LIMIT_MIN: u64 = 512;
/// The runtimes, the listener and the standard streams have a third of these.
const FIXED: u64 = 64;
/// Each share is so many of these parts of what is not fixed.
const PARTS: u64 = 128;
const CALLERS: u64 = 64;
const ARRIVALS: u64 = 2;
const QUEUED_CALLERS: u64 = 3;
const PINGS: u64 = 1;
const NODES: u64 = 26;
const STORE_REQUESTS: u64 = 8;
const COMMIT_REQUESTS: u64 = 2;
/// Each request to the store comes with half a connection that is being opened, and half an idle one to
/// each of two buckets.
const STORE: u64 = (STORE_REQUESTS + COMMIT_REQUESTS) * 5 / 2;
const FILES_MIN: u64 = 7;
const _: () =
    assert!(CALLERS + ARRIVALS + QUEUED_CALLERS + PINGS + NODES + STORE + FILES_MIN == PARTS);

/// Room for every host of the largest cluster, and for its clients.
pub const CALLERS_MAX: u64 = 100_000;
/// Well short of any caller's patience, so that one which gets its place last still has time to use it.
const WAIT_MAX: Duration = Duration::from_secs(2);

static OF_SERVER: OnceLock<Shares> = OnceLock::new();

/// Makes this process a server with `limit` descriptors. Call it before opening the store.
pub fn divide(limit: u64) -> Result<&'static Shares> {
    let shares = Shares::within(limit)?;
    Ok(OF_SERVER.get_or_init(|| shares))
}

/// `None` in any process but a server.
pub fn shares() -> Option<&'static Shares> {
    OF_SERVER.get()
}

/// The limit under which a server can keep a connection to each host, and has room for some clients.
pub fn needed_for(hosts: usize) -> u64 {
    4096 + PARTS.div_ceil(NODES) * hosts as u64
}

#[derive(Clone, Debug)]
pub struct Shares {
    /// Connections from clients and nodes, and the connections that carry their streams on to hosts.
    pub callers: Share,
    /// Connections that found no place among the callers, until they show whether they are for pings.
    pub arrivals: Share,
    /// Connections that wait for a place among the callers.
    pub queued_callers: Share,
    /// Peers' connections for pings that found no place among the callers.
    pub pings: Share,
    /// Connections to hosts and to other servers.
    pub nodes: Share,
    pub store: StoreShare,
    /// The [`commit_threads`] reach the store apart, so that no reads can hold up a slot.
    pub commits: StoreShare,
}

/// The HTTP library hides its sockets, so each state that one can be in has a bound of its own.
#[derive(Clone, Debug)]
pub struct StoreShare {
    pub requests: Share,
    /// A connection that is being opened can outlast the request that it was for.
    pub openings: Share,
    /// For each bucket.
    pub idle_max: usize,
}

impl Shares {
    pub fn within(limit: u64) -> Result<Self> {
        if limit < LIMIT_MIN {
            let message = format!("a server needs {LIMIT_MIN} open files, and may have {limit}");
            return Err(Error::invalid(message).with_hint(RAISE_THE_LIMIT));
        }
        // No kernel allows more, and the products below then fit.
        let size = |parts| (limit.min(1 << 31) - FIXED) * parts / PARTS;
        let store = |name, openings_name, parts| StoreShare {
            requests: Share::new(name, size(parts)),
            openings: Share::new(openings_name, size(parts) / 2),
            idle_max: size(parts) as usize / 2,
        };
        Ok(Self {
            callers: Share::new("callers", size(CALLERS).min(CALLERS_MAX)),
            arrivals: Share::new("arrivals", size(ARRIVALS)),
            queued_callers: Share::new("queued_callers", size(QUEUED_CALLERS)),
            pings: Share::new("pings", size(PINGS)),
            nodes: Share::new("nodes", size(NODES)),
            store: store("store", "store_openings", STORE_REQUESTS),
            commits: store("commits", "commit_openings", COMMIT_REQUESTS),
        })
    }

    /// The share from which this thread's requests to the store come. The membership thread needs none.
    pub fn for_store(&self) -> Option<&StoreShare> {
        let share = if commit_threads::is_current() { &self.commits } else { &self.store };
        (!membership_thread::is_current()).then_some(share)
    }

    pub fn all(&self) -> impl Iterator<Item = &Share> {
        let Self { callers, arrivals, queued_callers, pings, nodes, store, commits } = self;
        let of_store = [store, commits].into_iter().flat_map(|it| [&it.requests, &it.openings]);
        [callers, arrivals, queued_callers, pings, nodes].into_iter().chain(of_store)
    }
}

pub const RAISE_THE_LIMIT: &str =
    "raise the hard limit: `ulimit -Hn`, or LimitNOFILE in a systemd unit";

/// Its places are given out in the order in which they were asked for.
#[derive(Clone, Debug)]
pub struct Share {
    pub name: &'static str,
    pub size: usize,
    places: Arc<Semaphore>,
    wanted: Arc<Notify>,
}

/// The right to one descriptor. Keep it until that is closed.
pub type Place = OwnedSemaphorePermit;

impl Share {
    pub fn new(name: &'static str, size: u64) -> Self {
        let size = size as usize;
        Self { name, size, places: Arc::new(Semaphore::new(size)), wanted: Arc::default() }
    }

    pub fn taken(&self) -> usize {
        self.size - self.places.available_permits()
    }

    pub fn is_full(&self) -> bool {
        self.taken() == self.size
    }

    pub fn try_take(&self) -> Option<Place> {
        let place = self.places.clone().try_acquire_owned();
        place.inspect_err(|_| self.wanted.notify_one()).ok()
    }

    pub async fn take(&self) -> Place {
        match self.try_take() {
            Some(place) => place,
            None => self.places.clone().acquire_owned().await.expect("it is never closed"),
        }
    }

    /// As [`Self::take`], for a caller that can try again later or elsewhere.
    pub async fn take_soon(&self) -> Result<Place> {
        let Self { name, size, .. } = self;
        timeout(WAIT_MAX, self.take()).await.map_err(|_| {
            Error::unavailable(format!(
                "this server is using all {size} descriptors for its {name}"
            ))
            .with_hint(RAISE_THE_LIMIT)
        })
    }

    /// Returns once somebody has found it full. Only one task may wait for that.
    pub async fn wanted(&self) {
        self.wanted.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_leave_some_of_any_limit_for_files() {
        for limit in [LIMIT_MIN, 1023, 20_000, 1 << 20, u64::MAX] {
            let shares = Shares::within(limit).unwrap();
            assert!(shares.all().all(|share| share.size >= 3), "{shares:?}");
            let idle = 2 * (shares.store.idle_max + shares.commits.idle_max);
            let sockets = shares.all().map(|share| share.size).sum::<usize>() + idle;
            assert!(sockets as u64 + FIXED + limit / 32 <= limit, "{shares:?}");
        }
        assert!(Shares::within(LIMIT_MIN - 1).is_err());
        for hosts in [0, 3000, 50_000] {
            assert!(Shares::within(needed_for(hosts)).unwrap().nodes.size >= hosts + 800);
        }
    }
}
