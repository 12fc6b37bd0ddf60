//! `create`, which starts a family.
//!
//! A key's hash chooses its home among the shards that the cluster began with. Each shard added
//! since takes its share of the keys that are new to the shards before it. A call only ever moves
//! up, past every shard that could have answered it earlier, so every copy meets the first.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Result, ShardId};
use forklog_ledger::families::{self, ShardCount};
use forklog_ledger::keys::{Digest, IdempotencyKey, Scope};
use forklog_ledger::{Reader, Writer, answers, finish, mirrors, sessions};
use forklog_protocol::api::{BASES_SHARD, Create, Created};
use forklog_protocol::{Attempt, Attempted, Call, call, namespace};
use serde::{Deserialize, Serialize};

use super::defaults::as_stored;
use crate::handlers::NO_FAMILY_LOCK;
use crate::handlers::attempts::{unless_key_refused, unless_refused};
use crate::handlers::limits;
use crate::handlers::namespaces::spelling;
use crate::{Node, Routes, ShardLeader};

/// The `create` and its attempt stay in JSON, since postcard cannot read a request that leaves out a field.
#[derive(Serialize, Deserialize)]
struct CreateIn(ShardId, Bytes, Bytes);
call!(CreateIn => Created, "server/create-in", Binary, Admin);

pub fn register(routes: &mut Routes) {
    let home = |node: &Node, it: &Attempted<Create>| Ok(node.home_shard(it.call.key.as_bytes()));
    routes.on_attempt_in(home, |_| Scope::Shard, create);
    routes.on_leader_of(|_, call: &CreateIn| Ok(call.0), create_passed_on);
}

/// The shard before may have sent it twice, so a refusal must stop other copies here too.
async fn create_passed_on(
    leader: Arc<ShardLeader>,
    CreateIn(_, call, attempt): CreateIn,
) -> Result<Created> {
    let (call, attempt) = (Create::WIRE.decode(&call)?, Create::WIRE.decode(&attempt)?);
    unless_refused(&leader, Scope::Shard, attempt, create(leader.clone(), call, attempt)).await
}

async fn create(leader: Arc<ShardLeader>, call: Create, attempt: Attempt) -> Result<Created> {
    limits::check_labels(&call.labels)?;
    limits::check_is_no_pulls_key(&call.key)?;
    let call_key = IdempotencyKey::new(Scope::Shard, &call.key, &call)?.within(namespace()?);
    let _flight = leader.in_flight.enter(&call_key).await?;
    let stored = match leader.shard.id() {
        BASES_SHARD => call_key.apart_from_imports(&leader.shard.view()).await?,
        _ => call_key,
    };
    if let Some(first) = stored.lookup(&leader.shard).await.transpose() {
        return leader.confirmed(first.map(|session| Created { session })).await;
    }
    // The delete's commit moves the outcome there, so this order of reading cannot miss it.
    for key in std::iter::once(stored).chain((stored != call_key).then_some(call_key)) {
        if let Some(first) = answers::created(&leader.shard, &key).await.transpose() {
            return leader.confirmed(first.map(|session| Created { session })).await;
        }
    }
    match next_shard(&leader, call_key.key).await? {
        Some(shard) => {
            leader.shard.confirm().await?;
            let (call, attempt) = (Create::WIRE.encode(&call), Create::WIRE.encode(&attempt));
            leader.node.call(shard, &CreateIn(shard, call, attempt)).await
        }
        None => {
            let answer = Box::pin(create_here(&leader, call, stored));
            unless_key_refused(&leader, call_key, attempt, answer).await
        }
    }
}

/// Shard `n` takes one key in `n + 1`, which leaves all shards with equal shares.
async fn next_shard(leader: &ShardLeader, key: Digest) -> Result<Option<ShardId>> {
    let first = leader.node.cluster.roster().initial_shards.max(leader.shard.id().0 + 1);
    let takes_it = |number: &u16| {
        let draw = u128::from_le_bytes(Digest::of(&[&key.0, &number.to_le_bytes()]).0);
        draw.is_multiple_of(u128::from(*number) + 1)
    };
    Ok((first..shard_count(leader).await?).find(takes_it).map(ShardId))
}

/// The roster in memory may be old, and a call that one leader has passed on must never be answered
/// by the next. So the count is kept in the shard, where it only grows, and the commit that comes
/// before a call is passed on makes it durable.
async fn shard_count(leader: &ShardLeader) -> Result<u16> {
    let known = leader.node.shards().len() as u16;
    if leader.shard.row(()).await? == Some(ShardCount(known)) {
        return Ok(known);
    }
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    let count = txn.row(()).await?.map_or(known, |ShardCount(stored)| stored.max(known));
    txn.set((), &ShardCount(count));
    drop(txn.stage_unsent()?);
    if count > known {
        leader.node.all_shards().await?;
    }
    Ok(count)
}

/// One commit, once this shard has a mirror of the base.
async fn create_here(
    leader: &ShardLeader,
    call: Create,
    call_key: IdempotencyKey,
) -> Result<Created> {
    let base = spelling(&call.base)?;
    let startup = super::startup::derive(Default::default(), &call.startup, 1)?;
    if let Err(refusal) = leader.mirror(&base).await {
        // That the key is unused was read here, and this server may no longer lead.
        return leader.confirmed(Err(refusal)).await;
    }
    // It shares no row with another call but the mirror, which it only reads.
    let mut txn = leader.shard.begin_on(NO_FAMILY_LOCK, leader.node.env.random() >> 1).await?;
    let outcome = async {
        let changed =
            || Error::unavailable(format!("base {:?} has just changed; retry", call.base));
        let mirror = mirrors::find(&txn, &base).await?.ok_or_else(changed)?;
        let now = leader.node.env.now();
        let session = sessions::create(&mut txn, mirror, &call.labels, call_key.key, now).await?;
        families::set_era(&mut txn, session.family, leader.node.cluster.opened_ms).await?;
        forklog_ledger::limits::ask(&mut txn, &[session], as_stored(&call.limits)?).await?;
        leader.seal_by_default(&mut txn, session.family).await?;
        leader.settle_limits(&mut txn, session).await?;
        leader.choose_file_system(&mut txn, session).await?;
        leader.check_file_system(&txn, session, &call.limits).await?;
        forklog_ledger::startup::record(&mut txn, [session], startup);
        call_key.record(&mut txn, &session);
        Ok(Created { session })
    }
    .await;
    finish(txn, outcome).await
}
