//! One run of a node, as the world sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use forklog_core::{Env, Timestamp};
use forklog_protocol::{Address, Caller};
use tokio::sync::watch;

use super::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    Running,
    /// Nothing leaves or reaches it, but what it had sent goes on. Its timers still fire, which is
    /// harsher than SIGSTOP: it also wakes to find that its requests have timed out.
    Frozen,
    Dead,
}

#[derive(Clone)]
pub struct Process {
    pub world: Arc<World>,
    pub address: Address,
    /// What its token would allow.
    pub caller: Caller,
    life: watch::Sender<Life>,
    clock_error_seconds: Arc<AtomicI64>,
}

impl Process {
    pub fn new(world: &Arc<World>, name: &str) -> Self {
        Self {
            world: world.clone(),
            address: Address(name.into()),
            caller: Caller::Admin,
            life: watch::Sender::new(Life::Running),
            clock_error_seconds: Arc::default(),
        }
    }

    pub fn env(&self) -> Env {
        const START_SECONDS: i64 = 1_800_000_000;
        let (started, error) = (self.world.started, self.clock_error_seconds.clone());
        let clock = move || Timestamp {
            seconds: START_SECONDS
                + started.elapsed().as_secs() as i64
                + error.load(Ordering::Relaxed),
            nanos: started.elapsed().subsec_nanos(),
        };
        Env::seeded(self.world.random(), Arc::new(clock))
    }

    pub fn jump_clock(&self, seconds: i64) {
        self.clock_error_seconds.fetch_add(seconds, Ordering::Relaxed);
    }

    pub fn life(&self) -> Life {
        *self.life.borrow()
    }

    /// Death is final.
    pub fn set_life(&self, life: Life) {
        if self.life() != Life::Dead {
            self.world.note(format_args!("{} is {life:?}", self.address));
            self.life.send_replace(life);
        }
    }

    /// Never returns once it is dead.
    pub async fn running(&self) {
        self.reaches(Life::Running).await;
    }

    pub async fn reaches(&self, wanted: Life) {
        // It cannot fail while `self` holds the sender.
        let _ = self.life.subscribe().wait_for(|life| *life == wanted).await;
    }
}
