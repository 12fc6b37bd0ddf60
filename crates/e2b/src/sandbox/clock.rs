//! The time by which deadlines are set and enforced.
//!
//! A deadline is set by the later of this machine's clock and a server's, and enforced by the earlier. So while
//! either is right, a wrong clock can only lengthen a sandbox's life.

use forklog_client::Client;
use forklog_core::Result;
use forklog_protocol::api::ShowNotices;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::http::now_ms;

/// A server's time, and when its answer arrived.
#[derive(Default)]
pub struct Clock(Mutex<Option<(u64, Instant)>>);

impl Clock {
    pub fn note(&self, servers_ms: u64) {
        *self.0.lock() = Some((servers_ms, Instant::now()));
    }

    fn servers(&self) -> Option<u64> {
        self.0.lock().map(|(ms, heard)| ms + heard.elapsed().as_millis() as u64)
    }

    /// The time from which a timeout counts.
    pub async fn latest(&self, client: &Client) -> Result<u64> {
        if self.servers().is_none() {
            self.note(client.call(&ShowNotices { hosts: Vec::new() }).await?.time_ms);
        }
        Ok(now_ms().max(self.servers().unwrap_or_default()))
    }

    /// A time that has surely passed.
    pub fn earliest(&self) -> u64 {
        now_ms().min(self.servers().unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_deadline_passes_by_one_clock_alone() {
        let (clock, hour) = (Clock::default(), 3_600_000);
        let deadline = now_ms() - hour / 2;
        assert!(clock.earliest() < deadline);
        clock.note(now_ms() - hour);
        assert!(clock.earliest() < deadline);
        clock.note(now_ms() + hour);
        assert!((deadline..deadline + hour).contains(&clock.earliest()));
    }
}
