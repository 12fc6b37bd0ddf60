//! When a host must show through the store that it is alive.
//!
//! It must while some server does not hear its heartbeats. Thousands of hosts can lose their servers at
//! once, so the pause between signs doubles. Each sign and each heartbeat states the pause in force,
//! which tells a server when the next is due.

use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM, SIGN_OF_LIFE_AFTER};
use forklog_protocol::node::SignOfLife;
use tokio::time::Instant;

/// A host that dies while it is unheard keeps its leases for longer by this much at most.
pub const SIGN_PAUSE_MAX: Duration = Duration::from_secs(12);

pub struct SignSchedule {
    run: u64,
    /// The number of the next heartbeat or sign.
    sequence: u64,
    /// When the last heartbeat that every server heard was sent. A program that takes a run over
    /// starts with none, since the last program may have owed a sign.
    heard: Option<Instant>,
    /// When any server last answered a heartbeat.
    answered: Option<Instant>,
    /// When the last sign was begun and the pause after it, until a heartbeat is heard on time.
    last_sign: Option<(Instant, Duration)>,
}

impl SignSchedule {
    pub fn new(run: u64, sequence: u64) -> Self {
        Self { run, sequence, heard: None, answered: None, last_sign: None }
    }

    /// What to say in the next heartbeat, or in a sign that goes straight to the servers.
    pub fn announce(&mut self) -> SignOfLife {
        let pause = self.last_sign.map_or(SIGN_OF_LIFE_AFTER, |(_, pause)| pause);
        let sequence = self.sequence;
        self.sequence += 1;
        SignOfLife { run: self.run, sequence, next_within_seconds: pause.as_secs() as u8 }
    }

    /// A server has answered the heartbeat that was sent at `sent`.
    pub fn on_answer(&mut self, now: Instant, sent: Instant, is_heard_by_all: bool) {
        self.answered = Some(now);
        if is_heard_by_all {
            self.heard = self.heard.max(Some(sent));
            if now - sent + HEARTBEAT_INTERVAL < SIGN_OF_LIFE_AFTER {
                self.last_sign = None;
            }
        }
    }

    /// When the next sign is due, or `None` if it has been from the start.
    pub fn due(&self) -> Option<Instant> {
        let after_sign = self.last_sign.map(|(began, pause)| began + pause);
        self.heard.map(|sent| sent + SIGN_OF_LIFE_AFTER).max(after_sign)
    }

    /// Gives the sign to store now, if one is due.
    pub fn begin_sign(&mut self, now: Instant, has_leases: bool) -> Option<SignOfLife> {
        // A server that has lately heard this host may give it a lease at any moment.
        let matters = has_leases || self.was_answered_within(now, LEASE_TERM);
        if !matters || self.due() > Some(now) {
            return None;
        }
        let doubled = self.last_sign.map(|(_, pause)| SIGN_PAUSE_MAX.min(2 * pause));
        self.last_sign = Some((now, doubled.unwrap_or(SIGN_OF_LIFE_AFTER)));
        Some(self.announce())
    }

    /// Whether every server hears the host on time, so that it needs no sign in the store.
    pub fn is_heard(&self) -> bool {
        self.last_sign.is_none()
    }

    pub fn was_answered_within(&self, now: Instant, age: Duration) -> bool {
        self.answered.is_some_and(|at| now - at < age)
    }
}
