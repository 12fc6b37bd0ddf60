//! Locking and deleting bases.

use std::sync::Arc;

use forklog_core::{Error, Result};
use forklog_ledger::bases::{self, Base};
use forklog_ledger::keys::Scope;
use forklog_ledger::{Reader, finish, pins};
use forklog_log::Txn;
use forklog_protocol::api::{DeleteBase, Deleted};
use futures::future::try_join_all;

use super::pins::AskPin;
use crate::{Led, Routes};

const PINS_ASKED_AT_ONCE: usize = 256;

pub fn register(routes: &mut Routes) {
    routes.on_attempt(|_| Scope::Shard, |led, call, _| delete_base(led, call));
}

impl Led {
    /// Locks the base that an id or a name stands for.
    pub(super) async fn begin_on_base(&self, text: &str) -> Result<(Txn, Base)> {
        let found = async {
            let id = bases::identify(&self.shard, text).await?;
            let txn = self.begin(id.0).await?;
            let base = txn.row(id).await?.ok_or_else(|| bases::no_such(text))?;
            Ok((txn, base))
        };
        match found.await {
            Err(refusal) => self.confirmed(Err(refusal)).await,
            found => found,
        }
    }
}

/// A `create` that races it either fails or gets a pin, which keeps the data regardless.
async fn delete_base(led: Arc<Led>, call: DeleteBase) -> Result<Deleted> {
    let id = led.confirmed(bases::identify(&led.shard, &call.base).await).await?;
    let mut after = None;
    while led.shard.row::<Base>(id).await?.is_some() {
        let pins = pins::list(&led.shard, id.0, after, PINS_ASKED_AT_ONCE).await?;
        let Some(last) = pins.last() else { break };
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
    let _catalog = led.flights.enter_catalog().await?;
    let mut txn = led.begin_unmirrored(id).await?;
    if let Some(base) = txn.row::<Base>(id).await? {
        bases::delete(&mut txn, &base).await?;
    }
    finish(txn, Ok(Deleted { deleted: vec![id.to_string()] })).await
}
