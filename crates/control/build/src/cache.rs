//! Lets one build at a time take a step, so that the others find its result in the cache. Checking
//! a result and giving a name count as steps too.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use forklog_core::{Error, Result};
use forklog_protocol::api::Limits;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use crate::Digest;

#[derive(Default)]
pub struct StepTurns(parking_lot::Mutex<HashMap<Digest, Weak<Mutex<Earlier>>>>);

pub struct Turn {
    earlier: OwnedMutexGuard<Earlier>,
    asked_at: Instant,
}

/// What the turns before have left.
#[derive(Default)]
struct Earlier {
    failure: Option<Failure>,
    /// When the last work that succeeded began.
    done_from: Option<Instant>,
}

struct Failure {
    error: Error,
    limits: Limits,
    at: Instant,
}

impl StepTurns {
    /// Fails if the step fails meanwhile under the same limits. Otherwise the last of 64 builds would
    /// hear of a broken step only after 64 runs of it.
    pub async fn wait(&self, step: Digest, limits: &Limits) -> Result<Turn> {
        let asked_at = Instant::now();
        let earlier = self.lock_of(step).lock_owned().await;
        match &earlier.failure {
            Some(it) if it.at > asked_at && it.limits == *limits => Err(it.error.clone()),
            _ => Ok(Turn { earlier, asked_at }),
        }
    }

    fn lock_of(&self, step: Digest) -> Arc<Mutex<Earlier>> {
        let locks = &mut *self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&step).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(step, Arc::downgrade(&lock));
        lock
    }
}

impl Turn {
    /// Skips `work` if another build has done all of it since this one asked for its turn.
    pub async fn unless_done_meanwhile(
        mut self,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if self.earlier.done_from <= Some(self.asked_at) {
            let began = Instant::now();
            work.await?;
            self.earlier.done_from = Some(began);
        }
        Ok(())
    }

    pub fn fail(mut self, error: &Error, limits: &Limits) {
        self.earlier.failure =
            Some(Failure { error: error.clone(), limits: limits.clone(), at: Instant::now() });
    }
}
