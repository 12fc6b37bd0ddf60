//! Shows through the store that this host is alive, while some server does not hear its heartbeats.
//!
//! Thousands of hosts can lose their servers at once, so the pause between signs doubles. Each sign
//! and each heartbeat states the pause in force, and a server waits that long for the next.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM, SIGN_OF_LIFE_AFTER};
use forklog_core::retry::{FOREVER, hedge, retry, retry_while};
use forklog_core::{Condition, Store};
use forklog_protocol::node::SignOfLife;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::host::Shared;

/// A host that dies while it is unheard keeps its leases for longer by this much at most.
const PAUSE_MAX: Duration = Duration::from_secs(12);
const WRITE_OVERDUE_AFTER: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Signs {
    run: u64,
    store: Arc<dyn Store>,
    state: Mutex<State>,
}

struct State {
    /// Of the next heartbeat or sign.
    sequence: u64,
    /// When the last heartbeat that every server heard was sent. A successor starts with none, since
    /// the last program may have owed a sign.
    heard: Option<Instant>,
    /// When any server last answered one.
    answered: Option<Instant>,
    /// When the last sign was begun and the pause after it, until a heartbeat is heard on time.
    last: Option<(Instant, Duration)>,
}

impl Signs {
    pub fn new(run: u64, sequence: u64, store: Arc<dyn Store>) -> Self {
        let state = State { sequence, heard: None, answered: None, last: None };
        Self { run, store, state: Mutex::new(state) }
    }

    /// What to say in the next heartbeat or sign.
    pub fn next(&self) -> SignOfLife {
        let state = &mut *self.state.lock();
        let (sequence, pause) = (state.sequence, state.last.map_or(SIGN_OF_LIFE_AFTER, |it| it.1));
        state.sequence += 1;
        SignOfLife { run: self.run, sequence, next_within_seconds: pause.as_secs() as u8 }
    }

    /// A server has answered the heartbeat that was sent at `sent`.
    pub fn note_answer(&self, sent: Instant, is_heard_by_all: bool) {
        let state = &mut *self.state.lock();
        state.answered = Some(Instant::now());
        if is_heard_by_all {
            state.heard = state.heard.max(Some(sent));
            if sent.elapsed() + HEARTBEAT_INTERVAL < SIGN_OF_LIFE_AFTER {
                state.last = None;
            }
        }
    }

    /// Gives a sign if one is due.
    fn begin(&self, has_leases: bool) -> Option<SignOfLife> {
        let mut state = self.state.lock();
        // A server that has lately heard this host may give it a lease at any moment.
        let matters = has_leases || state.answered.is_some_and(|at| at.elapsed() < LEASE_TERM);
        let is_covered = state.heard.is_some_and(|sent| sent.elapsed() < SIGN_OF_LIFE_AFTER)
            || state.last.is_some_and(|(began, pause)| began.elapsed() < pause);
        if is_covered || !matters {
            return None;
        }
        let pause = state.last.map_or(SIGN_OF_LIFE_AFTER, |(_, pause)| PAUSE_MAX.min(2 * pause));
        state.last = Some((Instant::now(), pause));
        drop(state);
        Some(self.next())
    }

    /// Servers delete what this leaves, once the run has ended.
    fn remove(&self, key: Option<String>) {
        if let Some(key) = key {
            let (store, keys) = (self.store.clone(), [key]);
            tokio::spawn(async move { retry(SIGN_OF_LIFE_AFTER, || store.delete(&keys)).await });
        }
    }
}

/// A new server takes no heartbeat from a host that cannot prove its store, but it does take signs.
async fn send_to_servers<T>(host: &Shared) -> T {
    let (signs, servers) = (&host.signs, host.resources.servers());
    sleep(WRITE_OVERDUE_AFTER).await;
    loop {
        while signs.state.lock().answered.is_some_and(|at| at.elapsed() < SIGN_OF_LIFE_AFTER) {
            sleep(LOOK_INTERVAL).await;
        }
        let (sign, addresses) = (signs.next(), servers.addresses());
        let calls = join_all(addresses.iter().map(|server| servers.net().call(server, &sign)));
        let _ = join(timeout(HEARTBEAT_INTERVAL, calls), sleep(HEARTBEAT_INTERVAL)).await;
    }
}

pub async fn run(host: Arc<Shared>) {
    let (signs, mut stored) = (&host.signs, None);
    let write = async {
        loop {
            sleep(LOOK_INTERVAL).await;
            if let Some(sign) = signs.begin(host.table.count() > 0) {
                let key = sign.key();
                let put = || signs.store.put(&key, Bytes::new(), Condition::Always);
                // Keys that have expired pass again once they are replaced.
                let put = retry_while(|| hedge(FOREVER, HEARTBEAT_INTERVAL, put), |_| true);
                tokio::select! {
                    biased;
                    _ = put => {}
                    never = send_to_servers(&host) => never,
                }
                signs.remove(stored.replace(key));
            } else if signs.state.lock().last.is_none() {
                signs.remove(stored.take());
            }
        }
    };
    host.stopped.run_until_cancelled(write).await;
}
