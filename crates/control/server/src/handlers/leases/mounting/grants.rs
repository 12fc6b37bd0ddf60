//! Tells the other servers where this one has just placed siblings.
//!
//! A storm is placed within a fraction of a heartbeat's interval, and ends when its fullest host
//! does. Without this, each server would fill the hosts as though it were the only one. It is only a
//! hint, so a lost call is not sent again.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::Result;
use forklog_protocol::call;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::soft_state::{GRANT_IN_TRANSIT, Granted};

/// A server makes at most one call in this time, however many servers and forks there are.
const CALL_INTERVAL: Duration = Duration::from_millis(1);

/// How many sessions each host was given.
#[derive(Serialize, Deserialize)]
pub struct Grants(Vec<Granted>);
call!(Grants => (), "server/grants", Binary, Admin);

pub async fn receive(node: Arc<Node>, Grants(grants): Grants) -> Result<()> {
    node.hosts.hear_grants(&grants);
    Ok(())
}

pub async fn announce(node: Arc<Node>) {
    let mut sends = JoinSet::new();
    loop {
        let grants = Arc::new(Grants(node.hosts.unannounced_grants().await));
        while sends.try_join_next().is_some() {}
        let roster = node.cluster.roster();
        for server in roster.members.values().filter(|it| **it != node.cluster.me) {
            let (net, to, grants) = (node.net.clone(), server.address.clone(), grants.clone());
            sends.spawn(async move { timeout(GRANT_IN_TRANSIT, net.call(&to, &*grants)).await });
        }
        sleep(CALL_INTERVAL * roster.members.len().saturating_sub(1) as u32).await;
    }
}
