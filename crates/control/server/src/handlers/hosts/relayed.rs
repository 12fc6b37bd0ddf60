//! Calls that a host answers and a server only passes on, since clients do not reach hosts.

use std::sync::Arc;

use forklog_core::{Error, Result};
use forklog_ledger::hosts::Name;
use forklog_ledger::sessions;
use forklog_protocol::api::{DrainHost, Draining, ShowDraining, ShowUnsaved, Unsaved};
use forklog_protocol::node::{DrainOrder, HostStatus, SetDraining};
use forklog_protocol::{Address, Attempted};

use super::heartbeats::may_exist;
use crate::{Node, Routes, ShardLeader};

const DEADLINE_MS_MAX: u64 = 7 * 24 * 3600 * 1000;

pub fn register(routes: &mut Routes) {
    routes.on_any(drain).on_any(show_draining).on_leader(show_unsaved);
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
    let Attempted { call: DrainHost { host, draining, deadline_ms }, attempt } = request;
    if deadline_ms.is_some_and(|it| !draining || it > DEADLINE_MS_MAX) {
        return Err(Error::invalid(
            "a deadline goes with the start of a drain, and is a week at most",
        ));
    }
    let series = attempt.map_or_else(|| node.env.random(), |attempt| attempt.series);
    let turn = attempt.and_then(|attempt| attempt.last_refusal);
    ask_host(&node, host, Some(DrainOrder { draining, deadline_ms, series, turn })).await
}

async fn show_draining(node: Arc<Node>, ShowDraining { host }: ShowDraining) -> Result<Draining> {
    ask_host(&node, host, None).await
}

async fn ask_host(node: &Node, host: String, order: Option<DrainOrder>) -> Result<Draining> {
    let address = address_of(node, &host).await?;
    node.call_host(&address, &SetDraining { host, order }).await?.map_err(|turn| {
        let message = format!("send this drain again with {turn} as `attempt.last_refusal`");
        Error { last_refusal: Some(turn), ..Error::held(message) }
    })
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
