//! Tells every server which leases this host holds, and learns which of them are over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use forklog_core::limits::HEARTBEAT_INTERVAL;
use forklog_protocol::Address;
use forklog_protocol::node::{Heartbeat, HeartbeatReply};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use crate::host::Shared;

/// A server that has just started can place no session here until it hears from this host.
const RETRY_FIRST: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Progress {
    tried: Mutex<BTreeSet<Address>>,
    is_answered: AtomicBool,
    /// A beat has ended, and may have named new servers.
    changed: Notify,
}

/// Each server has its own rhythm, so that a silent one delays no other.
pub async fn run(host: Arc<Shared>) {
    let progress = Progress::default();
    let mut served = BTreeSet::new();
    let mut rhythms = FuturesUnordered::new();
    loop {
        for server in host.resources.servers().addresses() {
            if served.insert(server.clone()) {
                rhythms.push(beat_while_member(&host, server, &progress));
            }
        }
        if progress.is_answered.load(SeqCst) && served.is_subset(&progress.tried.lock()) {
            host.known.cancel();
        }
        tokio::select! {
            biased;
            () = host.stopped.cancelled() => return,
            Some(gone) = rhythms.next() => drop(served.remove(&gone)),
            () = progress.changed.notified() => {}
        }
    }
}

async fn beat_while_member(host: &Shared, server: Address, progress: &Progress) -> Address {
    let servers = host.resources.servers();
    let mut draining = host.draining.subscribe();
    let mut peers_version = 0;
    let mut retry_after = RETRY_FIRST;
    while servers.addresses().contains(&server) {
        let sent = Instant::now();
        let beat = Heartbeat {
            host: host.run.clone(),
            machine: host.config.machine.clone(),
            draining: *draining.borrow_and_update(),
            leases: host.table.ids(),
            peers_version,
        };
        let pause = match timeout(HEARTBEAT_INTERVAL, servers.net().call(&server, &beat)).await {
            Ok(Ok(reply)) => {
                peers_version = reply.peers_version;
                learn(host, &server, reply);
                progress.is_answered.store(true, SeqCst);
                retry_after = RETRY_FIRST;
                HEARTBEAT_INTERVAL
            }
            Ok(Err(cause)) if !cause.is_retryable() => {
                tracing::warn!(%server, %cause, "a server refused a heartbeat");
                HEARTBEAT_INTERVAL
            }
            _ => {
                let pause = retry_after;
                retry_after = RETRY_MAX.min(pause * 2);
                pause
            }
        };
        progress.tried.lock().insert(server.clone());
        progress.changed.notify_one();
        tokio::select! {
            biased;
            _ = draining.changed() => {}
            () = sleep_until(sent + pause) => {}
        }
    }
    server
}

fn learn(host: &Shared, server: &Address, reply: HeartbeatReply) {
    let servers = host.resources.servers();
    servers.learn_members(&reply.servers);
    servers.learn_leader(server, &reply.leads);
    for lease in reply.ended {
        host.revoke(lease);
    }
    if let Some(hosts) = reply.peers {
        host.hints.set_hosts(hosts);
    }
}
