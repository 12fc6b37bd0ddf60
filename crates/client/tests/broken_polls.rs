//! What a command's caller is told after one of its polls has failed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use forklog_client::Client;
use forklog_core::{Error, Result};
use forklog_protocol::api::{ExecOutcome, ExecProgress, ReadOutput};
use forklog_protocol::{Address, Call, Net, Servers, Transport};
use tokio::time::sleep;

/// Its polls wait for 9 s each, and the first then fails.
#[derive(Default)]
struct Upgraded(AtomicU32);

#[async_trait::async_trait]
impl Transport for Upgraded {
    async fn send(&self, _: &Address, name: &str, _: Bytes) -> Result<Bytes> {
        if name != ReadOutput::NAME {
            return Err(Error::invalid(name));
        }
        sleep(Duration::from_secs(9)).await;
        if self.0.fetch_add(1, Ordering::Relaxed) == 0 {
            return Err(Error::unavailable("reset"));
        }
        let outcome = Some(ExecOutcome::default());
        Ok(ReadOutput::WIRE.encode(&ExecProgress { started: true, outcome, ..Default::default() }))
    }
}

#[tokio::test(start_paused = true)]
async fn the_healthy_polls_around_one_failure_are_no_outage() {
    let net = Net(Arc::new(Upgraded::default()));
    let client = Client::new(Servers::new(net, vec![Address("server".into())]));
    let mut command = client.follow("l-0-1-1-1".parse().unwrap(), "key", [0; 2]);
    let outcome = command.next().await.unwrap().outcome.unwrap();
    assert_eq!((outcome.outage_seconds, client.silences()), (None, 0));
}
