//! `pull`: the [`Puller`] that the server was given makes the base, and this gives it its name.

use std::sync::Arc;

use forklog_core::{BaseId, Error, Namespace, Result};
use forklog_ledger::{bases, finish};
use forklog_protocol::api::{BASES_SHARD, Pull, Pulled};
use forklog_protocol::{namespace, while_wanted};
use futures::future::BoxFuture;

use super::limits;
use crate::{Routes, ShardLeader};

/// This crate reaches the network only through what it is given, and that goes for registries too.
pub type Puller = Box<dyn Fn(Namespace, Pull) -> BoxFuture<'static, Result<Pulled>> + Send + Sync>;

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), pull);
}

async fn pull(led: Arc<ShardLeader>, call: Pull) -> Result<Pulled> {
    let (namespace, name) = (namespace()?, call.name.clone().unwrap_or(call.reference.clone()));
    limits::check_base_name(&name)?;
    let puller =
        led.node.puller.get().ok_or_else(|| Error::denied("this server pulls no images"))?;
    let pulled = while_wanted(puller(namespace, call)).await?;
    give_name(&led, namespace, &name, pulled.base).await.map(|()| pulled)
}

/// Takes the name from any other base, as a tag moves. That base stays, for the sessions that it has.
async fn give_name(led: &ShardLeader, namespace: Namespace, name: &str, id: BaseId) -> Result<()> {
    // The many callers of one pull take turns only until the first has named it.
    let holder = bases::holder_of(&led.shard, namespace, name).await?;
    let mut txn = match holder {
        Some(holder) if holder == id => return led.confirmed(Ok(())).await,
        Some(holder) => led.begin_unmirrored(holder).await?,
        None => led.begin(id.0).await?,
    };
    match bases::holder_of(&txn, namespace, name).await? {
        now if now == Some(id) => return txn.commit().await,
        // Another base has taken the name meanwhile, and its mirrors were not revoked.
        now if now != holder => return Err(Error::unavailable(format!("{name} has just moved"))),
        _ => {}
    }
    let outcome = bases::give_name(&mut txn, id, name).await;
    finish(txn, outcome).await
}
