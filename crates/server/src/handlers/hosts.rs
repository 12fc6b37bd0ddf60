//! Heartbeats, by which hosts are counted as alive.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, ErrorKind, LeaseId, Result};
use forklog_ledger::hosts::{Heard, Name};
use forklog_ledger::{Reader, Writer, finish, leases};
use forklog_protocol::api::{BASES_SHARD, HostList, ListHosts};
use forklog_protocol::call;
use forklog_protocol::node::{Heartbeat, HeartbeatReply, HostRun};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::NO_FAMILY_LOCK;
use crate::{Led, Node, Routes};

/// A heartbeat is answered even while the store is away. What it did not learn, the next one may.
const CHECK_PATIENCE: Duration = Duration::from_millis(700);

const NAME_BYTES_MAX: usize = 255;

/// Whether a host or machine of any of these names has ever been heard from.
#[derive(Serialize, Deserialize)]
pub struct WasHeard(pub Vec<Name>);
call!(WasHeard => bool, "server/was-heard", Binary, Admin);

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), was_heard);
    routes.on_any(heartbeat);
    routes.on_any(|node, ListHosts {}| async move { Ok(HostList { hosts: node.hosts.list() }) });
}

async fn heartbeat(node: Arc<Node>, beat: Heartbeat) -> Result<HeartbeatReply> {
    if beat.host.name.len().max(beat.machine.len()) > NAME_BYTES_MAX {
        return Err(Error::invalid(format!("a host's name has at most {NAME_BYTES_MAX} bytes")));
    }
    let led = node.led();
    if let Some(keeper) = led.iter().find(|led| led.shard.id() == BASES_SHARD) {
        let names = [Name::Host(beat.host.name.clone()), Name::Machine(beat.machine.clone())];
        tokio::spawn(note_names(keeper.clone(), names));
    }
    let checks = FuturesUnordered::new();
    for &lease in &beat.leases {
        let shard = led.iter().find(|led| led.shard.id() == lease.session.shard());
        if let Some(led) = shard.filter(|led| !led.holders.renew(lease)) {
            // On its own task, so that a slow check still renews the lease.
            checks.push(tokio::spawn(has_ended(led.clone(), lease, beat.host.clone())));
        }
    }
    let known_version = beat.peers_version;
    let (peers_version, peers) = node.hosts.hear(beat, node.env.random());
    let checked = checks.take_until(sleep(CHECK_PATIENCE));
    Ok(HeartbeatReply {
        ended: checked.filter_map(|check| async { check.ok()?.ok()? }).collect().await,
        servers: node.servers(),
        leads: led.iter().map(|led| led.shard.id()).collect(),
        peers_version,
        peers: (peers_version != known_version).then(|| peers.to_vec()),
    })
}

/// If it fails, the next heartbeat tries again.
async fn note_names(led: Arc<Led>, names: [Name; 2]) -> Result<()> {
    for name in names {
        if led.shard.row::<Heard>(name.clone()).await?.is_none() {
            let mut txn = led.shard.begin(NO_FAMILY_LOCK).await?;
            txn.set(name, &Heard);
            drop(txn.stage()?);
        }
    }
    Ok(())
}

async fn was_heard(led: Arc<Led>, WasHeard(names): WasHeard) -> Result<bool> {
    for name in names {
        if led.shard.row::<Heard>(name).await?.is_some() {
            return Ok(true);
        }
    }
    led.confirmed(Ok(false)).await
}

/// Looks up a lease that this term has not seen yet, or has seen end.
async fn has_ended(led: Arc<Led>, lease: LeaseId, host: HostRun) -> Result<Option<LeaseId>> {
    let txn = led.begin(lease.session.family).await?;
    match leases::current(&txn, lease).await {
        Ok((_, holder)) if holder.host.run == host.run => {
            led.holders.found(lease);
            Ok(None)
        }
        Err(error) if !matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) => Err(error),
        _ => finish(txn, Ok(Some(lease))).await,
    }
}
