//! Drives this server's [`HostFailureDetector`], which decides when a host is dead.
//!
//! Nothing here decides anything. It gives the detector the time, makes the requests to the store and
//! to other servers that the detector asks for, and reports what came of them.

mod peers;
mod proxy;
mod store;

use std::sync::Arc;
use std::time::Duration;

use forklog_core::Result;
use forklog_liveness::{HostFailureDetector, StoreCheck};
use forklog_protocol::node::SignOfLife;
use futures::future::join3;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::{Node, Routes};

const TICK: Duration = Duration::from_millis(250);
const STORE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct HostLiveness {
    detector: Mutex<HostFailureDetector>,
    listings: store::Listings,
    proxy_signs: proxy::Written,
}

impl HostLiveness {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            detector: Mutex::new(HostFailureDetector::new(Instant::now())),
            listings: Default::default(),
            proxy_signs: Default::default(),
        })
    }

    /// The time is read under the detector's lock, so the detector never sees it go back.
    pub fn with<T>(&self, step: impl FnOnce(&mut HostFailureDetector, Instant) -> T) -> T {
        let detector = &mut *self.detector.lock();
        step(detector, Instant::now())
    }
}

pub fn register(routes: &mut Routes) {
    routes.on_any(peers::answer).on_any(receive_sign);
}

async fn receive_sign(node: Arc<Node>, sign: SignOfLife) -> Result<()> {
    node.liveness.with(|detector, now| detector.on_sent_sign(now, sign));
    Ok(())
}

pub async fn run(node: Arc<Node>) {
    let (wanted, watched) = watch::channel(None);
    join3(tick(&node, wanted), store::check(&node, watched), store::sweep(&node)).await;
}

async fn tick(node: &Node, wanted: watch::Sender<Option<StoreCheck>>) {
    loop {
        sleep(TICK).await;
        let is_member = node.cluster.is_member();
        wanted.send_replace(node.liveness.with(|detector, now| detector.tick(now, is_member)));
    }
}
