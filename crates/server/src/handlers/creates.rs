//! `create`, which starts a family.
//!
//! A key's hash chooses its home among the shards that the cluster began with. Each shard added
//! since takes its share of the keys that are new to the shards before it. A call only ever moves
//! up, past every shard that could have answered it earlier, so every copy meets the first.

use std::sync::Arc;

use forklog_core::{Result, ShardId};
use forklog_ledger::keys::{Digest, Keyed, Scope};
use forklog_ledger::{families, finish, sessions};
use forklog_protocol::api::{BASES_SHARD, Create, Created};
use forklog_protocol::call;
use serde::{Deserialize, Serialize};

use super::pins::PinBase;
use super::{NO_FAMILY_LOCK, limits};
use crate::{Led, Routes};

#[derive(Serialize, Deserialize)]
struct CreateIn(ShardId, Create);
call!(CreateIn => Created, "server/create-in", Binary, Admin);

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|node, call: &Create| Ok(node.home_shard(call.key.as_bytes())), create);
    routes.on_leader_of(|_, call: &CreateIn| Ok(call.0), |led, call| create(led, call.1));
}

async fn create(led: Arc<Led>, call: Create) -> Result<Created> {
    limits::check_labels(&call.labels)?;
    let keyed = Keyed::new(Scope::Shard, &call.key, &call)?;
    let _flight = led.flights.enter(&keyed).await?;
    if let Some(first) = keyed.recall(&led.shard).await.transpose() {
        return led.confirmed(first.map(|session| Created { session })).await;
    }
    match next_shard(&led, keyed.key).await? {
        Some(shard) => {
            led.shard.confirm().await?;
            led.node.call(shard, &CreateIn(shard, call)).await
        }
        None => create_here(&led, call, keyed).await,
    }
}

/// Shard `n` takes one key in `n + 1`, which leaves all shards with equal shares.
async fn next_shard(led: &Led, key: Digest) -> Result<Option<ShardId>> {
    let first = led.node.cluster.roster().initial_shards.max(led.shard.id().0 + 1);
    let takes_it = |ShardId(number): &ShardId| {
        let draw = u128::from_le_bytes(Digest::of(&[&key.0, &number.to_le_bytes()]).0);
        *number >= first && draw.is_multiple_of(u128::from(*number) + 1)
    };
    Ok(led.node.all_shards().await?.into_iter().find(takes_it))
}

/// Three commits: open an upload here, pin the base under it in the bases' shard, then use it.
async fn create_here(led: &Led, call: Create, keyed: Keyed) -> Result<Created> {
    let mut txn = led.shard.begin(NO_FAMILY_LOCK).await?;
    let family = families::allocate(&mut txn).await?;
    let work = led.open_work(&mut txn, family).await?;
    txn.commit().await?;

    let base = led.node.call(BASES_SHARD, &PinBase { base: call.base, user: work.id }).await?;

    let mut txn = led.begin(family).await?;
    let now = led.node.env.now();
    let session = sessions::create(&mut txn, work.id, base, &call.labels, keyed.key, now).await?;
    keyed.remember(&mut txn, &session);
    finish(txn, Ok(Created { session })).await
}
