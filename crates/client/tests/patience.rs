//! How long a call waits for a save, by what the holder shows of its uploads.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_client::Client;
use forklog_core::{Error, LeaseId, Position, Result};
use forklog_protocol::api::{Save, Saved, ShowUnsaved, Unsaved};
use forklog_protocol::{Address, Call, Net, Servers, Transport};
use tokio::time::{Instant, sleep_until};

const MB: u64 = 1_000_000;

/// It uploads 1 MB a second. Its backlog is 20 MB, until later writes make that 100.
struct Holder {
    began: Instant,
    saves_after: Duration,
    lease: LeaseId,
}

#[async_trait::async_trait]
impl Transport for Holder {
    async fn send(&self, _: &Address, name: &str, _: Bytes) -> Result<Bytes> {
        let seconds = self.began.elapsed().as_secs();
        match name {
            Save::NAME => {
                sleep_until(self.began + self.saves_after).await;
                Ok(Save::WIRE.encode(&Saved {
                    session: self.lease.session,
                    position: Position(1),
                    draining: false,
                }))
            }
            ShowUnsaved::NAME => Ok(ShowUnsaved::WIRE.encode(&Unsaved {
                bytes: if seconds < 5 { 20 * MB } else { 100 * MB },
                uploaded_bytes: seconds * MB,
                ..Unsaved::default()
            })),
            _ => Err(Error::invalid(name)),
        }
    }
}

/// Gives whether it succeeded, and the seconds that it took.
async fn sync(saves_after_seconds: u64) -> (bool, u64) {
    let (began, lease) = (Instant::now(), "l-0-1-1-1".parse().unwrap());
    let holder = Holder { began, saves_after: Duration::from_secs(saves_after_seconds), lease };
    let servers = Servers::new(Net(Arc::new(holder)), vec![Address("server".into())]);
    let client = Client::new(servers).with_timeout(Duration::from_secs(10));
    (client.call_saving(&Save { lease }, lease.session).await.is_ok(), began.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn a_sync_waits_for_a_pack_that_those_of_later_writes_overtake() {
    assert_eq!(sync(80).await, (true, 80));
}

#[tokio::test(start_paused = true)]
async fn a_busy_writer_does_not_keep_the_sync_of_a_stuck_save_waiting_for_ever() {
    let (has_saved, seconds) = sync(10_000).await;
    assert!(!has_saved && seconds < 450, "{seconds}");
}
