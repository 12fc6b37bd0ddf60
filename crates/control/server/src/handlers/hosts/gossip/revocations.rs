//! Tells a host that one of its leases has ended or expired.
//!
//! A host that cannot be called may still send heartbeats. They can go to any server, so all are told,
//! and the one that gets the next heartbeat says it in its reply.
//!
//! A lost host has dozens of leases, and a lost zone tens of thousands. So a host that has not answered for
//! one lease is not called for its others for a while, and the other servers are told in batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::{LeaseId, Result};
use forklog_protocol::node::Revoke;
use forklog_protocol::{Address, call};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{Node, ShardLeader};

const TIMEOUT: Duration = Duration::from_secs(3);
/// A host that has not answered by now is told in the other way too.
const ANSWER_DUE_AFTER: Duration = Duration::from_millis(300);
const GATHER: Duration = Duration::from_millis(10);
/// A lease that finds no room is revoked again after the next heartbeat that lists it.
const UNDELIVERED_MAX: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    Ended,
    /// Its host should save and release it.
    Expired,
}

/// Each lease's fate is committed, and its host has not heard.
#[derive(Serialize, Deserialize)]
pub struct Undelivered(Vec<(LeaseId, Fate)>);
call!(Undelivered => (), "server/undelivered-revocations", Binary, Admin);

#[derive(Default)]
pub struct Revocations {
    /// Those of the last few heartbeats' time.
    noted: Mutex<BTreeMap<(LeaseId, Fate), Instant>>,
    /// The next batch for the other servers.
    untold: Mutex<Vec<(LeaseId, Fate)>>,
    /// When each host last failed to answer one in time.
    unanswered: Mutex<BTreeMap<Address, Instant>>,
}

impl Revocations {
    /// Which of a heartbeat's leases have met `fate`.
    pub fn among(&self, leases: &[LeaseId], fate: Fate) -> Vec<LeaseId> {
        let noted = self.noted.lock();
        leases.iter().copied().filter(|lease| noted.contains_key(&(*lease, fate))).collect()
    }

    pub fn forget_old(&self) {
        let now = Instant::now();
        self.noted.lock().retain(|_, noted| now - *noted < LEASE_TERM);
        self.unanswered.lock().retain(|_, failed| now - *failed < HEARTBEAT_INTERVAL);
    }

    fn note(&self, lease: LeaseId, fate: Fate) {
        let mut noted = self.noted.lock();
        if noted.len() < UNDELIVERED_MAX {
            noted.insert((lease, fate), Instant::now());
        }
    }
}

pub async fn receive(node: Arc<Node>, Undelivered(fates): Undelivered) -> Result<()> {
    fates.into_iter().for_each(|(lease, fate)| node.relay.revocations.note(lease, fate));
    Ok(())
}

/// The lease's end must have been committed.
pub async fn revoke(leader: Arc<ShardLeader>, lease: LeaseId, host: Address) {
    let (node, call) = (&leader.node, Revoke { lease });
    let unanswered = &node.relay.revocations.unanswered;
    if unanswered.lock().get(&host).is_some_and(|at| at.elapsed() < HEARTBEAT_INTERVAL) {
        return tell_servers(node, lease, Fate::Ended);
    }
    let give_up = || {
        unanswered.lock().insert(host.clone(), Instant::now());
        tell_servers(node, lease, Fate::Ended);
    };
    let mut direct = Box::pin(timeout(TIMEOUT, node.call_host(&host, &call)));
    match timeout(ANSWER_DUE_AFTER, &mut direct).await {
        Ok(Ok(Ok(()))) => {}
        Ok(_) => give_up(),
        Err(_) => {
            give_up();
            if direct.await == Ok(Ok(())) {
                unanswered.lock().remove(&host);
            }
        }
    }
}

pub fn tell_servers(node: &Arc<Node>, lease: LeaseId, fate: Fate) {
    node.relay.revocations.note(lease, fate);
    let mut untold = node.relay.revocations.untold.lock();
    untold.push((lease, fate));
    if untold.len() > 1 {
        return;
    }
    let node = node.clone();
    tokio::spawn(async move {
        sleep(GATHER).await;
        let call = Undelivered(std::mem::take(&mut *node.relay.revocations.untold.lock()));
        let servers = node.servers();
        let others = servers.iter().filter(|server| *server != node.address());
        let _ = timeout(TIMEOUT, join_all(others.map(|server| node.net.call(server, &call)))).await;
    });
}
