//! Tells a host what it cannot see of its lease's leader.
//!
//! If that leader cannot call it, the host would take a command's full output for the doing of a slow
//! reader. If the leader's store is slow, the host would take the leader for silent.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::Result;
use forklog_ledger::leases;
use forklog_protocol::node::{AwaitSignOfLife, CallBack, Mount};
use tokio::time::{Instant, sleep, timeout};

use crate::{Routes, ShardLeader};

/// The host has counted an outage by then.
const TIMEOUT: Duration = Duration::from_secs(3);
/// An answer that takes this long may be waiting behind a large one.
const BEHIND_BULK_AFTER: Duration = Duration::from_millis(250);

pub fn register(routes: &mut Routes) {
    routes.on_leader(call_back).on_leader(await_sign_of_life);
}

async fn await_sign_of_life(leader: Arc<ShardLeader>, call: AwaitSignOfLife) -> Result<bool> {
    let (node, since) = (&leader.node, Instant::now().checked_sub(call.silent_for));
    let written = node.cluster.watched.written_after(since, node.env.random());
    leader.shard.is_past_failures(written).await
}

async fn call_back(leader: Arc<ShardLeader>, CallBack { lease }: CallBack) -> Result<bool> {
    let current = leases::current(&leader.shard.view(), lease).await;
    let (_, holder) = match current {
        Ok(current) => current,
        Err(error) => return leader.confirmed(Err(error)).await,
    };
    // With no grants it only asks whether the host is alive.
    let call = Mount { host: holder.host, grants: Vec::new() };
    let (node, host, began) = (&leader.node, &call.host.address, Instant::now());
    // A command's own output can hold the answer up for long, but shows as well that calls get through.
    let bulk_arrives = async {
        sleep(BEHIND_BULK_AFTER).await;
        while node.net.0.last_bulk_from(host) < Some(began + BEHIND_BULK_AFTER / 2) {
            sleep(BEHIND_BULK_AFTER).await;
        }
    };
    tokio::select! {
        biased;
        answer = timeout(TIMEOUT, node.call_host(host, &call)) => {
            Ok(answer.is_ok_and(|it| !it.is_err_and(|error| error.is_retryable())))
        }
        () = bulk_arrives => Ok(true),
    }
}
