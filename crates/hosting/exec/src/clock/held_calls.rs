//! Judges a server's word that a cut has held up calls for this host's leases.
//!
//! The server knows only that the host answered nothing. That is a stall unless the host itself may
//! have been the cause, which a program can bring about: its link was full, or it was too busy to
//! answer. If it stood still, that has been counted already.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::Outages;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(250);
const TICK_MAX: Duration = Duration::from_millis(750);

/// Watches the runtime that answers the servers.
#[derive(Clone)]
pub struct Responsiveness(Arc<Mutex<Range<Instant>>>);

impl Responsiveness {
    /// It keeps the latest stretch in which no tick was late.
    pub fn watch() -> Self {
        let watched = Self(Arc::new(Mutex::new(Instant::now()..Instant::now())));
        let prompt = watched.0.clone();
        tokio::spawn(async move {
            loop {
                sleep(TICK).await;
                let (prompt, now) = (&mut *prompt.lock(), Instant::now());
                *prompt = if now - prompt.end < TICK_MAX { prompt.start..now } else { now..now };
            }
        });
        watched
    }

    /// `ago` runs from the end of the silence to its start.
    pub fn was_cut_off(&self, outages: &Outages, ago: &Range<Duration>) -> bool {
        let (prompt, now) = (self.0.lock().clone(), Instant::now());
        let Some((start, end)) = now.checked_sub(ago.end).zip(now.checked_sub(ago.start)) else {
            return false;
        };
        prompt.start < start && now - prompt.end < TICK_MAX && !outages.link_may_explain(start..end)
    }
}
