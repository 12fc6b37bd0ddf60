//! `label`. It takes a key, since a late copy would otherwise undo a later change.

use std::sync::Arc;

use forklog_core::{Error, ErrorCode, Result};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::sessions::Session;
use forklog_ledger::{finish, sessions};
use forklog_protocol::api::{Condition, Label, Labelled};

use crate::handlers::limits;
use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    let scope = |it: &Label| Scope::Session(it.session);
    routes.on_keyed(scope, |it| &it.key, |leader, it, _| label(leader, it));
}

pub fn check_condition(session: &Session, only_if: &Option<Condition>) -> Result<()> {
    if only_if.as_ref().is_none_or(|it| it.holds(&session.labels, session.epoch)) {
        return Ok(());
    }
    let refusal = Error::held(format!("session {} is not as `only_if` says", session.id));
    Err(refusal.with_code(ErrorCode::ConditionFailed))
}

async fn label(leader: Arc<ShardLeader>, mut call: Label) -> Result<Labelled> {
    let only_if = call.only_if.take();
    limits::check_labels(&call.labels)?;
    if let Some(name) = call.remove.iter().find(|name| call.labels.contains_key(*name)) {
        return Err(Error::invalid(format!("the label {name:?} is both set and removed")));
    }
    let call_key = IdempotencyKey::new(Scope::Session(call.session), &call.key, &call)?;
    // A merge reads its key long before it stores its answer, so no other call may use it between.
    let _flight = leader.in_flight.enter(&call_key).await?;
    let mut txn = leader.begin_on(call.session).await?;
    let outcome = async {
        let mut session = sessions::get(&txn, call.session).await?;
        if let Some(first) = call_key.lookup(&txn).await? {
            return Ok(first);
        }
        check_condition(&session, &only_if)?;
        let mut labels = session.labels.clone();
        labels.retain(|name, _| !call.remove.contains(name));
        labels.extend(call.labels.clone());
        limits::check_labels(&labels)?;
        sessions::relabel(&mut txn, &mut session, labels);
        call_key.record(&mut txn, &session.labels);
        Ok(session.labels)
    }
    .await;
    Ok(Labelled { session: call.session, labels: finish(txn, outcome).await? })
}
