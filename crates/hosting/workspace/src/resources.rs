//! What the workspaces of one host share.

use std::sync::Arc;

use forklog_core::{Env, Timestamp};
use forklog_protocol::Servers;
use forklog_tree::Chunks;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Space;
use crate::budget::Budget;

/// What each workspace may hold of each budget, however full the host is.
const UNSAVED_ALLOWANCE_BYTES: u64 = 64 << 10;
const ORPHAN_ALLOWANCE_BYTES: u64 = 1 << 20;
const REQUEST_ALLOWANCE_BYTES: u64 = 64 << 20;
/// Stores to mapped pages may double the quota, by this much at most.
const OVERDRAFT_BYTES_MAX: u64 = 1 << 30;
/// A merge follows a clock that is up to twice this far ahead, and S3 refuses one that is further.
const LEAD_SECONDS_MAX: i64 = 15 * 60;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The memory for unsaved changes, across all workspaces. Past it, writers wait. Open files
    /// with no name get half as much besides, and requests that wait get twice as much.
    pub memory_bytes: u64,
    /// How much the file data of a workspace may grow under one lease.
    pub quota_bytes: u64,
    /// How much the number of its inodes may grow under one lease.
    pub quota_inodes: u64,
    /// How far past the overdraft stores are still kept. Programs may have made them long before
    /// they are written back, so this must be more than the kernel lets one mount have dirty.
    pub late_store_bytes: u64,
}

impl Limits {
    pub fn quota(&self) -> Space {
        Space { bytes: self.quota_bytes, inodes: self.quota_inodes }
    }

    /// How much file data may grow before programs are kept from storing to mapped holes.
    pub(crate) fn overdraft_end(&self) -> u64 {
        self.quota_bytes + self.quota_bytes.min(OVERDRAFT_BYTES_MAX)
    }

    /// How far past their share of memory stores may take files with no name, before they are stopped.
    pub(crate) fn orphan_overdraft_bytes(&self) -> u64 {
        self.memory_bytes / 16
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_bytes: 512 << 20,
            quota_bytes: 64 << 30,
            quota_inodes: 8 << 20,
            late_store_bytes: 4 << 30,
        }
    }
}

pub struct Resources {
    pub(crate) env: Env,
    pub(crate) limits: Limits,
    pub(crate) budget: Arc<Budget>,
    pub(crate) orphan_budget: Arc<Budget>,
    pub(crate) request_budget: Arc<Budget>,
    chunks: Chunks,
    servers: Servers,
    started: Instant,
    /// The second in which that was, by the fastest clock of any server that has answered.
    start_second: Mutex<Option<i64>>,
}

impl Resources {
    pub fn new(env: Env, chunks: Chunks, servers: Servers, limits: Limits) -> Arc<Self> {
        Arc::new(Self {
            env,
            limits,
            budget: Budget::new(limits.memory_bytes, UNSAVED_ALLOWANCE_BYTES),
            orphan_budget: Budget::new(limits.memory_bytes / 2, ORPHAN_ALLOWANCE_BYTES),
            request_budget: Budget::new(limits.memory_bytes * 2, REQUEST_ALLOWANCE_BYTES),
            chunks,
            servers,
            started: Instant::now(),
            start_second: Mutex::default(),
        })
    }

    /// Takes in a server's time of day. A server whose clock is behind dates no file back.
    pub fn learn_time(&self, now: Timestamp) {
        let start = &mut *self.start_second.lock();
        *start = Some(now.seconds - self.started.elapsed().as_secs() as i64).max(*start);
    }

    /// The time for a file that changes now. It is the host's, unless that is far ahead of the servers'.
    pub(crate) fn now(&self) -> Timestamp {
        let (own, elapsed) = (self.env.now(), self.started.elapsed());
        let Some(start) = *self.start_second.lock() else { return own };
        let seconds = start + elapsed.as_secs() as i64 + LEAD_SECONDS_MAX;
        own.min(Timestamp { seconds, nanos: elapsed.subsec_nanos() })
    }

    pub fn chunks(&self) -> &Chunks {
        &self.chunks
    }

    pub fn servers(&self) -> &Servers {
        &self.servers
    }

    /// How much of [`Limits::memory_bytes`] is in use.
    pub fn unsaved_bytes(&self) -> u64 {
        self.budget.used()
    }
}
