//! `commit`, which makes a base of a session's files.
//!
//! The base is a family with no packs of its own. It pins the position as a merge pins its source,
//! under an upload that is opened first, and keeps the pin until it is deleted and unused.

use std::sync::Arc;

use forklog_core::Result;
use forklog_ledger::answers::Answer;
use forklog_ledger::bases::{self, Import};
use forklog_ledger::finish;
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_log::Txn;
use forklog_protocol::api::{Commit, Imported};
use forklog_protocol::{Attempt, Call, namespace};

use super::{NO_FAMILY_LOCK, limits};
use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    routes.on_attempt(|_| Scope::Shard, commit);
}

async fn commit(led: Arc<ShardLeader>, call: Commit, attempt: Attempt) -> Result<Imported> {
    let (namespace, source) = (namespace()?, call.from.session.family);
    namespace.check(source)?;
    limits::check_base_name(&call.name)?;
    led.node.cluster.raise_format().await?;
    limits::check_is_no_pulls_key(&call.key)?;
    let keyed = IdempotencyKey::new(Scope::Shard, &call.key, &call)?.within(namespace);
    let _flight = led.in_flight.enter(&keyed).await?;
    // The key goes with its base, and a late copy would then give the name to newer files.
    let answer = Answer::of(namespace, attempt.series, &[Commit::NAME, &call.key, &call.name]);
    if let Some(first) = answer.lookup(&led.shard).await? {
        return led.confirmed(Ok(first)).await;
    }
    let conclude = async |mut txn: Txn, outcome: Result<Imported>| {
        outcome.iter().for_each(|made| answer.record(&mut txn, made, led.node.env.now()));
        finish(txn, outcome).await
    };
    if let Some(first) = keyed.lookup(&led.shard).await.transpose() {
        let txn = led.shard.begin(NO_FAMILY_LOCK).await?;
        return conclude(txn, first.map(|base| Imported { base })).await;
    }
    let import = Import { keyed, name: Some(call.name), from: None };
    let mut txn = led.shard.begin(NO_FAMILY_LOCK).await?;
    let work = match bases::allocate(&mut txn, namespace, &import).await {
        Ok(family) => led.open_work(&mut txn, family).await,
        Err(refusal) => Err(refusal),
    };
    let work = finish(txn, work).await?;
    let root = match led.hold_at(&work, call.from).await {
        Ok(held) => held.snapshot.root,
        Err(refusal) => return led.confirmed(Err(refusal)).await,
    };

    let (mut txn, now) = (led.begin(work.id.family).await?, led.node.env.now());
    let outcome = bases::commit(&mut txn, work.id, import, (source, root), now).await;
    conclude(txn, outcome).await
}
