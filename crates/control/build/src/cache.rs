//! Lets one build at a time take a step, so that the others find its result in the cache. Giving a
//! name counts as a step too.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use forklog_core::{Error, Result};
use forklog_protocol::api::Limits;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use crate::Digest;

#[derive(Default)]
pub struct StepTurns(parking_lot::Mutex<HashMap<Digest, Weak<Mutex<Option<Failure>>>>>);

pub struct Turn(OwnedMutexGuard<Option<Failure>>);

struct Failure {
    error: Error,
    limits: Limits,
    at: Instant,
}

impl StepTurns {
    /// Fails if the step fails meanwhile under the same limits. Otherwise the last of 64 builds would
    /// hear of a broken step only after 64 runs of it.
    pub async fn wait(&self, step: Digest, limits: &Limits) -> Result<Turn> {
        let began = Instant::now();
        let turn = self.lock_of(step).lock_owned().await;
        match &*turn {
            Some(it) if it.at > began && it.limits == *limits => Err(it.error.clone()),
            _ => Ok(Turn(turn)),
        }
    }

    fn lock_of(&self, step: Digest) -> Arc<Mutex<Option<Failure>>> {
        let locks = &mut *self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&step).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(step, Arc::downgrade(&lock));
        lock
    }
}

impl Turn {
    pub fn fail(mut self, error: &Error, limits: &Limits) {
        *self.0 =
            Some(Failure { error: error.clone(), limits: limits.clone(), at: Instant::now() });
    }
}
