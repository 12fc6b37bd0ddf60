//! Passes an operator's wish to drain a host on to it, since only servers reach hosts.

use std::sync::Arc;

use forklog_core::Result;
use forklog_protocol::api::{DrainHost, Draining};
use forklog_protocol::node::Drain;

use crate::{Node, Routes};

pub fn register(routes: &mut Routes) {
    routes.on_any(drain);
}

async fn drain(node: Arc<Node>, DrainHost { host, draining }: DrainHost) -> Result<Draining> {
    let address = node.shared.hosts.address_of(&host)?;
    let report = node.net.call(&address, &Drain { draining }).await?;
    let leases = report.mounts.iter().map(|mount| mount.lease).collect();
    Ok(Draining { host, draining: report.draining, leases })
}
