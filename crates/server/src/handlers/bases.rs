//! Locking and deleting bases.

use std::sync::Arc;

use forklog_core::{BaseId, Error, Result};
use forklog_ledger::bases::{self, Base, Spelling};
use forklog_ledger::keys::Scope;
use forklog_ledger::{Reader, finish, pins};
use forklog_log::Txn;
use forklog_protocol::api::{DeleteBase, Deleted};
use futures::future::try_join_all;

use super::namespaces::spelling;
use super::pins::AskPin;
use crate::soft_state::InFlightKey;
use crate::{Routes, ShardLeader};

const PINS_ASKED_AT_ONCE: usize = 256;

pub fn register(routes: &mut Routes) {
    routes.on_attempt(|_| Scope::Shard, |led, call, _| delete_base(led, call));
}

impl ShardLeader {
    /// Locks the base that an id or a name stands for.
    pub(super) async fn begin_on_base(&self, text: &Spelling) -> Result<(Txn, Base)> {
        let found = async {
            let txn = self.begin(bases::identify(&self.shard, text).await?.0).await?;
            let base = bases::get(&txn, text).await?;
            Ok((txn, base))
        };
        match found.await {
            Err(refusal) => self.confirmed(Err(refusal)).await,
            found => found,
        }
    }
}

async fn delete_base(led: Arc<ShardLeader>, call: DeleteBase) -> Result<Deleted> {
    let id = led.confirmed(bases::identify(&led.shard, &spelling(&call.base)?).await).await?;
    led.repair_mirrors().await?;
    // Asking first spares a base that is in use the loss of its mirrors.
    if led.shard.row::<Base>(id).await?.is_some() {
        check_unused(&led, id).await?;
    }
    let _catalog = led.in_flight.enter(InFlightKey::Catalog).await?;
    let mut txn = led.begin_unmirrored(id).await?;
    let outcome = async {
        if let Some(base) = txn.row::<Base>(id).await? {
            // Only now can no `create` succeed, so only this answer stays true.
            check_unused(&led, id).await?;
            bases::delete(&mut txn, &base).await?;
        }
        Ok(Deleted { deleted: vec![id.to_string()] })
    }
    .await;
    finish(txn, outcome).await
}

/// `Held` if any session comes from the base.
async fn check_unused(led: &ShardLeader, id: BaseId) -> Result<()> {
    let mut after = None;
    loop {
        let pins = pins::list(&led.shard, id.0, after, PINS_ASKED_AT_ONCE).await?;
        let Some(last) = pins.last() else { return Ok(()) };
        after = Some(last.user);
        let asks = pins.iter().map(|pin| async {
            let ask = AskPin { owner: id.0, user: pin.user };
            match led.node.call(pin.user.family.shard, &ask).await?.used_by {
                Some(family) => {
                    Err(Error::held(format!("base {id} is used by sessions of family {family}"))
                        .with_hint("delete them first; `forklog list` shows each session's base"))
                }
                None => Ok(()),
            }
        });
        try_join_all(asks).await?;
    }
}
