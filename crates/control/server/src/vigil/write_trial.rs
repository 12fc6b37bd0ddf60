//! Shows that a silent host could have written to the store, by writing to it.
//!
//! The writes follow one another, so on a slow store a host gets more time. None is made while every
//! host is heard, since an idle cluster should only read.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::Condition;
use forklog_core::limits::SIGN_OF_LIFE_AFTER;
use forklog_core::retry::retry_slow;
use forklog_protocol::node::SignOfLife;
use tokio::time::{Instant, sleep, sleep_until};

use super::{TICK, TIME_TO_WRITE};
use crate::Node;

/// Some stores take only one write a second to a key.
const INTERVAL: Duration = Duration::from_secs(1);
const WRITES_IN_A_ROW: usize = TIME_TO_WRITE.as_secs() as usize;
const KEYS: u64 = 64;

pub async fn run(node: &Node) {
    let key = SignOfLife::trial_key(node.cluster.me.run % KEYS);
    let put = || node.store.put(&key, Bytes::new(), Condition::Always);
    // These are the starts of the last writes, and the time from which any counts.
    let (mut row, mut counts_from) = (VecDeque::new(), Some(Instant::now()));
    loop {
        while !node.vigil.misses_a_host() {
            row.clear();
            sleep(TICK).await;
        }
        let began = Instant::now();
        if retry_slow(INTERVAL, put).await.is_err() {
            (row, counts_from) = (VecDeque::new(), None);
        // After an outage a host has a whole term again, since its requests may still be stuck.
        } else if began >= *counts_from.get_or_insert(Instant::now() + SIGN_OF_LIFE_AFTER) {
            row.push_back(began);
        }
        if row.len() == WRITES_IN_A_ROW {
            node.vigil.0.lock().tried = row.pop_front();
        }
        sleep_until(began + INTERVAL).await;
    }
}
