//! Calls that a host answers and a server only passes on, since clients do not reach hosts.

use std::sync::Arc;

use forklog_core::{Error, Namespace, Result};
use forklog_ledger::answers::Answer;
use forklog_ledger::hosts::Name;
use forklog_ledger::{finish, sessions};
use forklog_protocol::api::{BASES_SHARD, DrainHost, Draining, ShowDraining, ShowUnsaved, Unsaved};
use forklog_protocol::node::{DrainTurn, HostStatus, SetDraining};
use forklog_protocol::{Address, Attempted, call};
use serde::{Deserialize, Serialize};

use super::heartbeats::may_exist;
use crate::handlers::NO_FAMILY_LOCK;
use crate::{Node, Routes, ShardLeader};

/// Gives the turn that the first copy of a drain got, which is `turn` for that copy. The ledger keeps
/// it, since a host forgets its requests when it restarts.
#[derive(Serialize, Deserialize)]
struct BindDrain {
    host: String,
    series: u64,
    turn: DrainTurn,
}
call!(BindDrain => DrainTurn, "server/bind-drain", Binary, Admin);

pub fn register(routes: &mut Routes) {
    routes.on_any(drain).on_any(show_draining).on_leader(show_unsaved);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), bind_drain);
}

async fn address_of(node: &Node, host: &str) -> Result<Address> {
    match node.hosts.address_of(host) {
        // A server that has not joined the cluster yet hears of no host.
        Err(_) if may_exist(node, vec![Name::Host(host.to_owned())]).await => {
            Err(Error::unavailable(format!("host {host} is out of reach")))
        }
        known => known,
    }
}

async fn drain(node: Arc<Node>, request: Attempted<DrainHost>) -> Result<Draining> {
    let Attempted { call: DrainHost { host, draining }, attempt } = request;
    let address = address_of(&node, &host).await?;
    let series = attempt.map_or_else(|| node.env.random(), |attempt| attempt.series);
    let mut call = SetDraining { host: host.clone(), change: None };
    let (_, turn) = node.call_host(&address, &call).await?;
    let turn = node.call(BASES_SHARD, &BindDrain { host, series, turn }).await?;
    call.change = Some((turn, draining));
    Ok(node.call_host(&address, &call).await?.0)
}

async fn show_draining(node: Arc<Node>, ShowDraining { host }: ShowDraining) -> Result<Draining> {
    let address = address_of(&node, &host).await?;
    Ok(node.call_host(&address, &SetDraining { host, change: None }).await?.0)
}

async fn bind_drain(leader: Arc<ShardLeader>, call: BindDrain) -> Result<DrainTurn> {
    let answer = Answer::of(Namespace::ROOT, call.series, &["drain", &call.host]);
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    let outcome = answer.lookup(&txn).await.map(|first| {
        first.unwrap_or_else(|| {
            answer.record(&mut txn, &call.turn, leader.node.env.now());
            call.turn
        })
    });
    finish(txn, outcome).await
}

async fn show_unsaved(
    leader: Arc<ShardLeader>,
    ShowUnsaved { session }: ShowUnsaved,
) -> Result<Unsaved> {
    let session = leader.confirmed(sessions::get(&leader.shard, session).await).await?;
    let idle = Unsaved { merge_reads: leader.merge_reads.of(session.id), ..Unsaved::default() };
    let Some(holder) = &session.holder else { return Ok(idle) };
    let mounts = leader.node.call_host(&holder.host.address, &HostStatus {}).await?.mounts;
    let own = mounts.iter().find(|mount| mount.lease == session.lease());
    let (bytes, uploaded_bytes) = own.map_or((0, 0), |it| (it.unsaved_bytes, it.uploaded_bytes));
    Ok(Unsaved { bytes, uploaded_bytes, ..idle })
}
