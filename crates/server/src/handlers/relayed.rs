//! Calls that a host answers and a server only passes on, since clients do not reach hosts.

use std::sync::Arc;

use forklog_core::Result;
use forklog_ledger::sessions;
use forklog_protocol::api::{DrainHost, Draining, ShowUnsaved, Unsaved};
use forklog_protocol::node::{Drain, HostStatus};

use crate::{Led, Node, Routes};

pub fn register(routes: &mut Routes) {
    routes.on_any(drain).on_leader(show_unsaved);
}

async fn drain(node: Arc<Node>, DrainHost { host, draining }: DrainHost) -> Result<Draining> {
    let address = node.hosts.address_of(&host)?;
    let report = node.net.call(&address, &Drain { draining }).await?;
    let leases = report.mounts.iter().map(|mount| mount.lease).collect();
    Ok(Draining { host, draining: report.draining, leases })
}

async fn show_unsaved(led: Arc<Led>, ShowUnsaved { session }: ShowUnsaved) -> Result<Unsaved> {
    let holder = match sessions::get(&led.shard, session).await.map(|session| session.holder) {
        Ok(Some(holder)) => holder,
        other => return led.confirmed(other.map(|_| Unsaved::default())).await,
    };
    let mounts = led.node.net.call(&holder.host.address, &HostStatus {}).await?.mounts;
    let own = mounts.iter().find(|mount| mount.lease.session == session);
    Ok(own.map_or_else(Unsaved::default, |mount| Unsaved {
        bytes: mount.unsaved_bytes,
        uploaded_bytes: mount.uploaded_bytes,
    }))
}
