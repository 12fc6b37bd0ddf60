//! Refuses a store on which fencing would not work.

use std::time::Duration;

use bytes::Bytes;
use forklog_core::retry::hedge;
use forklog_core::{Condition, Env, Error, PutOutcome, Result, Store, Version};
use futures::future::join_all;
use tokio::time::timeout;

use super::START_PATIENCE;

const PREFIX: &str = "cluster/checks/";
/// Enough that a store which checks a condition and then writes, in two steps, is caught.
const RIVALS: u8 = 8;
const ATTEMPT_PATIENCE: Duration = Duration::from_secs(3);

/// Races creates against each other, and then swaps, on a key of its own.
pub async fn require_atomic_writes(store: &dyn Store, env: &Env) -> Result<()> {
    hedge(START_PATIENCE, ATTEMPT_PATIENCE, || async {
        let key = [format!("{PREFIX}{:016x}", env.random())];
        let outcome = async {
            let created = race(store, &key[0], 0, Condition::Absent).await?;
            race(store, &key[0], RIVALS, Condition::Matches(created)).await.map(drop)
        };
        let outcome = outcome.await;
        // At worst one byte is left behind.
        let _ = timeout(ATTEMPT_PATIENCE / 3, store.delete(&key)).await;
        outcome
    })
    .await
}

/// Gives the version that the only winner stored.
async fn race(store: &dyn Store, key: &str, first: u8, condition: Condition) -> Result<Version> {
    let put = |rival: u8| store.put(key, Bytes::from(vec![rival]), condition.clone());
    let mut outcomes = join_all((first..first + RIVALS - 1).map(put)).await;
    // One comes late, in case the others all failed each other.
    outcomes.push(put(first + RIVALS - 1).await);
    let mut winners = outcomes.iter().filter_map(|outcome| match outcome {
        Ok(PutOutcome::Stored(version)) => Some(version.clone()),
        _ => None,
    });
    match (winners.next(), winners.next()) {
        (Some(_), Some(_)) => Err(Error::invalid(
            "this store let two conflicting conditional writes succeed, so it cannot fence servers",
        )
        .with_hint("use a store that honours If-None-Match and If-Match atomically, as S3 does")),
        (Some(version), None) => Ok(version),
        (None, _) => Err(outcomes
            .into_iter()
            .find_map(Result::err)
            .unwrap_or_else(|| Error::unavailable("the store refuses every conditional write"))),
    }
}
