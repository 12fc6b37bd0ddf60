//! Tells a host that one of its leases has ended or expired.
//!
//! A host that cannot be called may still send heartbeats. They can go to any server, so all are told,
//! and the one that gets the next heartbeat says it in its reply.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{LeaseId, Result};
use forklog_protocol::node::Revoke;
use forklog_protocol::{Address, call};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{Node, ShardLeader};

const TIMEOUT: Duration = Duration::from_secs(3);
/// A host that has not answered by now is told in the other way too.
const ANSWER_DUE_AFTER: Duration = Duration::from_millis(300);
/// A lease that finds no room is revoked again after the next heartbeat that lists it.
const UNDELIVERED_MAX: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fate {
    Ended,
    /// Its host should save and release it.
    Expired,
}

/// The lease's fate is committed, and its host has not heard.
#[derive(Serialize, Deserialize)]
pub struct Undelivered(LeaseId, Fate);
call!(Undelivered => (), "server/undelivered-revocation", Binary, Admin);

/// Those of the last few heartbeats' time.
#[derive(Default)]
pub struct Revocations(Mutex<BTreeMap<(LeaseId, Fate), Instant>>);

impl Revocations {
    /// Which of a heartbeat's leases have met `fate`.
    pub fn among(&self, leases: &[LeaseId], fate: Fate) -> Vec<LeaseId> {
        let noted = self.0.lock();
        leases.iter().copied().filter(|lease| noted.contains_key(&(*lease, fate))).collect()
    }

    pub fn forget_old(&self) {
        self.0.lock().retain(|_, noted| noted.elapsed() < LEASE_TERM);
    }

    fn note(&self, lease: LeaseId, fate: Fate) {
        let mut noted = self.0.lock();
        if noted.len() < UNDELIVERED_MAX {
            noted.insert((lease, fate), Instant::now());
        }
    }
}

pub async fn receive(node: Arc<Node>, Undelivered(lease, fate): Undelivered) -> Result<()> {
    node.relay.revocations.note(lease, fate);
    Ok(())
}

/// The lease's end must have been committed.
pub async fn revoke(leader: Arc<ShardLeader>, lease: LeaseId, host: Address) {
    let (node, call) = (&leader.node, Revoke { lease });
    let mut direct = Box::pin(timeout(TIMEOUT, node.call_host(&host, &call)));
    match timeout(ANSWER_DUE_AFTER, &mut direct).await {
        Ok(Ok(Ok(()))) => {}
        Ok(_) => tell_servers(node, lease, Fate::Ended),
        Err(_) => {
            tell_servers(node, lease, Fate::Ended);
            let _ = direct.await;
        }
    }
}

pub fn tell_servers(node: &Arc<Node>, lease: LeaseId, fate: Fate) {
    node.relay.revocations.note(lease, fate);
    let node = node.clone();
    tokio::spawn(async move {
        let (servers, call) = (node.servers(), Undelivered(lease, fate));
        let others = servers.iter().filter(|server| *server != node.address());
        let _ = timeout(TIMEOUT, join_all(others.map(|server| node.net.call(server, &call)))).await;
    });
}
