//! Tells the servers while this host cannot use the store, so that they give it no new sessions.
//!
//! Callers abandon the sessions of such a host, which would make it the emptiest and draw more. It then
//! has no requests that could show that the store is back, so it tries a write of its own. A host that is
//! idle, or whose saves are all small, has none that could fail either, so every host makes a small read now and then.

use std::time::Duration;

use forklog_core::retry::retry_slow;
use forklog_core::{Result, Service, Store};
use tokio::time::{sleep, timeout};

use crate::Host;

const OF_THE_STORE: [Service; 3] =
    [Service::StoreReads, Service::StoreWrites, Service::RefusedWrites];
const INTERVAL: Duration = Duration::from_millis(250);
/// A store that throttles fails some requests, but answers others in between.
const FAILING_LOOKS: u32 = 6;
/// With the retries, a host that is in use then asks for no new sessions within 5 s.
const READ_INTERVAL: Duration = Duration::from_millis(2500);
/// For a host with no lease, so that an idle cluster costs little.
const IDLE_READ_INTERVAL: Duration = Duration::from_secs(10);
/// Of all hosts together. They read the roster, and S3 throttles a key at 5,500.
const READS_PER_SECOND_MAX: u32 = 1200;
/// Every cluster has it.
const READ_KEY: &str = "cluster/roster";
const PAUSE_BEFORE_TRIAL: Duration = Duration::from_secs(1);

fn read_interval(host: &Host) -> Duration {
    let usual = if host.has_leases() { READ_INTERVAL } else { IDLE_READ_INTERVAL };
    usual.max(Duration::from_secs(host.hosts_in_cluster().into()) / READS_PER_SECOND_MAX)
}

pub async fn watch_store<F: Future<Output = Result<()>>>(
    host: Host,
    store: &dyn Store,
    try_store: impl Fn() -> F,
) {
    let outages = host.outages();
    let is_failing = || outages.is_failing(|it| OF_THE_STORE.contains(&it));
    let mut time_lost = outages.subscribe();
    let read = || retry_slow(FAILING_LOOKS * INTERVAL, || store.get_range(READ_KEY, 0..1));
    'calm: loop {
        match timeout(read_interval(&host), time_lost.changed()).await {
            Ok(_) => {
                for _ in 0..FAILING_LOOKS {
                    sleep(INTERVAL).await;
                    if !is_failing() {
                        continue 'calm;
                    }
                }
            }
            Err(_) if read().await.is_ok() => continue,
            Err(_) => {}
        }
        tracing::warn!("this host cannot use the store, and asks for no new sessions");
        host.set_has_lost_store(true);
        // The read comes first, so that a store that is too slow for it gets no further writes.
        while is_failing() || read().await.is_err() || try_store().await.is_err() {
            sleep(PAUSE_BEFORE_TRIAL).await;
        }
        tracing::info!("this host can use the store again");
        host.set_has_lost_store(false);
    }
}
