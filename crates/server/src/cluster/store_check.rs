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

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use async_trait::async_trait;
    use forklog_core::memory::MemoryStore;
    use forklog_core::{ErrorKind, Listed, Object};

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Flaw {
        IgnoresIfNoneMatch,
        IgnoresIfMatch,
        ChecksAndThenWrites,
    }

    struct Flawed(MemoryStore, Flaw);

    #[async_trait]
    impl Store for Flawed {
        async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
            let is_absent = self.get(key).await?.is_none();
            tokio::task::yield_now().await;
            let condition = match (self.1, condition) {
                (Flaw::IgnoresIfNoneMatch, Condition::Absent) => Condition::Always,
                (Flaw::IgnoresIfMatch, Condition::Matches(_)) => Condition::Always,
                (Flaw::ChecksAndThenWrites, Condition::Absent) if is_absent => Condition::Always,
                (_, condition) => condition,
            };
            self.0.put(key, bytes, condition).await
        }

        async fn get(&self, key: &str) -> Result<Option<Object>> {
            self.0.get(key).await
        }

        async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
            self.0.get_range(key, range).await
        }

        async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
            self.0.list(prefix).await
        }

        async fn delete(&self, keys: &[String]) -> Result<()> {
            self.0.delete(keys).await
        }
    }

    #[tokio::test]
    async fn only_a_store_with_atomic_conditions_passes() {
        let sound = MemoryStore::default();
        assert_eq!(require_atomic_writes(&sound, &Env::real()).await, Ok(()));
        assert_eq!(sound.bytes_stored(), 0);
        for flaw in [Flaw::IgnoresIfNoneMatch, Flaw::IgnoresIfMatch, Flaw::ChecksAndThenWrites] {
            let store = Flawed(MemoryStore::default(), flaw);
            let refusal = require_atomic_writes(&store, &Env::real()).await.unwrap_err();
            assert_eq!(refusal.kind, ErrorKind::Invalid, "{flaw:?}");
        }
    }
}
