//! Stores this host's signs of life, when its [`SignSchedule`] says so.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::flow::Progress;
use forklog_core::limits::{HEARTBEAT_INTERVAL, HOST_TIMEOUT_MAX, SIGN_OF_LIFE_AFTER};
use forklog_core::retry::{FOREVER, hedge, retry, retry_while};
use forklog_core::{Condition, Store};
use forklog_liveness::SignSchedule;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::host::Shared;

const WRITE_OVERDUE_AFTER: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Signs {
    pub schedule: Mutex<SignSchedule>,
    store: Arc<dyn Store>,
}

impl Signs {
    pub fn new(run: u64, sequence: u64, store: Arc<dyn Store>) -> Self {
        Self { schedule: Mutex::new(SignSchedule::new(run, sequence)), store }
    }

    /// Tries until the sign is stored. One try at a time may take as long as any lease's timeout, since
    /// a slow write would never arrive if it were always given up. Its rivals get past a dead connection.
    async fn put(&self, key: &str) {
        let patient_turn = tokio::sync::Mutex::new(());
        let put = || async {
            let turn = patient_turn.try_lock();
            let silence = if turn.is_ok() { HOST_TIMEOUT_MAX } else { Duration::ZERO };
            let put = self.store.put(key, Bytes::new(), Condition::Always);
            Progress::allow_silence(silence, put).await
        };
        // Keys that have expired pass again once they are replaced.
        let _ = retry_while(|| hedge(FOREVER, HEARTBEAT_INTERVAL, put), |_| true).await;
    }

    /// Servers delete what this leaves, once the run has ended.
    fn remove(&self, key: Option<String>) {
        if let Some(key) = key {
            let (store, keys) = (self.store.clone(), [key]);
            tokio::spawn(async move { retry(SIGN_OF_LIFE_AFTER, || store.delete(&keys)).await });
        }
    }

    /// A sign that is begun late has used up that much of the host's timeout.
    fn next_look(&self) -> Instant {
        let now = Instant::now();
        let due = self.schedule.lock().due().filter(|due| *due > now);
        due.into_iter().fold(now + LOOK_INTERVAL, Ord::min)
    }
}

/// A new server takes no heartbeat from a host that cannot prove its store, but it does take signs.
async fn send_to_servers<T>(host: &Shared) -> T {
    let (schedule, servers) = (&host.signs.schedule, host.resources.servers());
    sleep(WRITE_OVERDUE_AFTER).await;
    loop {
        while schedule.lock().was_answered_within(Instant::now(), SIGN_OF_LIFE_AFTER) {
            sleep(LOOK_INTERVAL).await;
        }
        let (sign, addresses) = (schedule.lock().announce(), servers.addresses());
        let calls = join_all(addresses.iter().map(|server| servers.net().call(server, &sign)));
        let _ = join(timeout(HEARTBEAT_INTERVAL, calls), sleep(HEARTBEAT_INTERVAL)).await;
    }
}

pub async fn run(host: Arc<Shared>) {
    let (signs, mut stored) = (&host.signs, None);
    let write = async {
        sleep(LOOK_INTERVAL).await;
        loop {
            let has_leases = host.table.count() > 0;
            let sign = signs.schedule.lock().begin_sign(Instant::now(), has_leases);
            let Some(sign) = sign else {
                if signs.schedule.lock().is_heard() {
                    signs.remove(stored.take());
                }
                sleep_until(signs.next_look()).await;
                continue;
            };
            let key = sign.key();
            tokio::select! {
                biased;
                () = signs.put(&key) => {}
                never = send_to_servers(&host) => never,
            }
            signs.remove(stored.replace(key));
        }
    };
    host.stopped.run_until_cancelled(write).await;
}
