//! Makes a refusal mean that nothing changed, although other copies of the call are on their way.
//!
//! A refusal is remembered under the series of copies, for a day. That goes for a first copy too,
//! since whatever lies between its sender and this server may deliver it twice. A call that was given
//! up had another series, so the refusal is also remembered under the key, until a try quotes it.

use std::sync::Arc;

use forklog_core::{Result, ShardId};
use forklog_ledger::answers;
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_log::Txn;
use forklog_protocol::api::BASES_SHARD;
use forklog_protocol::{Attempt, Attempted, Call, namespace};

use super::NO_FAMILY_LOCK;
use crate::soft_state::InFlightKey;
use crate::{Node, Routes, ShardLeader};

impl Routes {
    /// Answers a call that clients number, on the leader of what `scope_of` gives.
    pub(crate) fn on_attempt<C, F>(
        &mut self,
        scope_of: fn(&C) -> Scope,
        handler: impl Fn(Arc<ShardLeader>, C, Attempt) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let shard_of = move |_: &_, it: &Attempted<C>| match scope_of(&it.call) {
            Scope::Session(session) => Ok(session.shard()),
            Scope::Shard => Ok(BASES_SHARD),
        };
        self.on_attempt_in(shard_of, scope_of, handler)
    }

    /// As [`Self::on_attempt`], for a call that has a key.
    pub(super) fn on_keyed<C, F>(
        &mut self,
        scope_of: fn(&C) -> Scope,
        key_of: fn(&C) -> &str,
        handler: impl Fn(Arc<ShardLeader>, C, Attempt) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        self.on_attempt(scope_of, move |leader, call, attempt| {
            let call_key = IdempotencyKey::new(scope_of(&call), key_of(&call), &call);
            let answer = Box::pin(handler(leader.clone(), call, attempt));
            async move {
                unless_key_refused(&leader, call_key?.within(namespace()?), attempt, answer).await
            }
        })
    }

    /// As [`Self::on_attempt`], on the leader of the shard that `shard_of` gives. That sees the call
    /// as its sender wrote it, before a server has numbered it, and may refuse it.
    pub(super) fn on_attempt_in<C, F>(
        &mut self,
        shard_of: impl Fn(&Node, &Attempted<C>) -> Result<ShardId> + Send + Sync + 'static,
        scope_of: fn(&C) -> Scope,
        handler: impl Fn(Arc<ShardLeader>, C, Attempt) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        self.on_leader_marking(shard_of, mark, move |leader, Attempted { call, attempt }| {
            let (scope, attempt) =
                (scope_of(&call), attempt.unwrap_or_else(|| first(&leader.node)));
            // Boxed, or each copy would carry the handler's state twice.
            let answer = Box::pin(handler(leader.clone(), call, attempt));
            async move { unless_refused(&leader, scope, attempt, answer).await }
        })
    }
}

/// For a caller that does not number its copies, each one is a series.
pub(super) fn first(node: &Node) -> Attempt {
    Attempt {
        series: node.env.random(),
        number: 0,
        oldest_awaited: 0,
        last_refusal: None,
        caller: None,
    }
}

/// A server that follows a shard to its next leader has itself sent a second copy.
pub(super) fn mark<C>(node: &Node, call: &mut Attempted<C>, is_resent: bool) {
    let attempt = call.attempt.get_or_insert_with(|| first(node));
    attempt.number = attempt.number.max(is_resent.into());
}

/// Copies take turns, so each one runs wholly before the refusal or finds it.
pub(super) async fn unless_refused<T>(
    leader: &ShardLeader,
    scope: Scope,
    attempt: Attempt,
    answer: impl Future<Output = Result<T>>,
) -> Result<T> {
    let series = IdempotencyKey::of_series(scope, attempt.series).within(namespace()?);
    let _flight = leader.in_flight.enter(&series).await?;
    if let Some(refusal) = answers::refusal(&leader.shard, &series).await? {
        return leader.confirmed(Err(refusal)).await;
    }
    let refusal = match answer.await {
        Err(error) if error.is_final() => error,
        answer => return answer,
    };
    let mut txn = begin(leader, scope).await?;
    answers::keep_refusal(&mut txn, &series, &refusal, leader.node.env.now());
    txn.commit().await.and(Err(refusal))
}

/// As [`unless_refused`], for the calls that share a key. It must run within that, whose commit makes
/// the refusal durable.
pub(super) async fn unless_key_refused<T>(
    leader: &ShardLeader,
    call_key: IdempotencyKey,
    attempt: Attempt,
    answer: impl Future<Output = Result<T>>,
) -> Result<T> {
    let _flight = leader.in_flight.enter(InFlightKey::Try(call_key.scope, call_key.key)).await?;
    if let Some((number, refusal)) = answers::last_refusal(&leader.shard, &call_key).await?
        && attempt.last_refusal != Some(number)
        // A caller that cannot quote must still hear of a success that has followed the refusal.
        && (attempt.last_refusal.is_some() || !call_key.is_used(&leader.shard).await?)
    {
        return leader.confirmed(Err(Attempt::unquoted(number, refusal))).await;
    }
    let (refusal, number) = match (answer.await, attempt.refusal_number()) {
        (Err(error), Some(number)) if error.is_final() => (error, number),
        (answer, _) => return answer,
    };
    let mut txn = begin(leader, call_key.scope).await?;
    answers::keep_last_refusal(&mut txn, &call_key, (number, &refusal), leader.node.env.now());
    txn.stage_unsent().and(Err(refusal))
}

async fn begin(leader: &ShardLeader, scope: Scope) -> Result<Txn> {
    match scope {
        Scope::Shard => leader.shard.begin(NO_FAMILY_LOCK).await,
        Scope::Session(session) => leader.begin_on(session).await,
    }
}
