//! The host's answers for `top` and `show`, from its mounts and from the shims that are running.

use std::io::ErrorKind::NotFound;
use std::path::PathBuf;
use std::time::Duration;

use forklog_core::{Error, LeaseId, Result};
use forklog_host::Host;
use forklog_protocol::api::{CommandInfo, LeaseActivity};
use forklog_protocol::node::{ListBusiest, ListCommands};
use forklog_protocol::{Call, Router, while_wanted};
use forklog_workspace::{Output, Waits};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use super::metrics::{Usage, usage_of};
use super::relay::ask_running_shim;
use crate::{LeaseMount, OutputGate, Ungated};

const WINDOW: Duration = Duration::from_millis(500);
/// A shim that has not answered by then shows as having no container.
const SHIMS_TIMEOUT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 32;

#[derive(Clone)]
pub struct Activity {
    pub host: Host,
    pub mount_dir: PathBuf,
}

/// A lease's totals at one moment.
struct Sample {
    taken: Instant,
    usage: Option<Usage>,
    waits: Waits,
    uploaded_bytes: u64,
}

impl Activity {
    pub fn register(self, router: &mut Router) {
        let this = self.clone();
        router.on(move |call| while_wanted(this.clone().busiest(call)));
        router.on(move |call| while_wanted(self.clone().commands(call)));
    }

    fn mount(&self, lease: LeaseId) -> LeaseMount {
        LeaseMount { lease, mount_dir: self.mount_dir.clone() }
    }

    async fn commands(self, call: ListCommands) -> Result<Vec<CommandInfo>> {
        let (mount, body) = (self.mount(call.lease), ListCommands::WIRE.encode(&call));
        let list = |behind| async move {
            match ask_running_shim(behind, &mount, ListCommands::NAME, &body).await {
                Ok(reply) => reply.and_then(|it| ListCommands::WIRE.decode(&it)),
                Err(cause) if cause.kind() == NotFound => Ok(Vec::new()),
                Err(cause) => {
                    Err(Error::unavailable(format!("cannot reach the lease's shim: {cause}")))
                }
            }
        };
        let commands = Ungated::read(list).await;
        OutputGate::of(&self.host, call.lease).await?.pass(Output::Buffered, commands).await
    }

    async fn busiest(self, call: ListBusiest) -> Result<Vec<LeaseActivity>> {
        let report = self.host.status();
        let mut leases = Vec::from_iter(report.mounts.iter().map(|mount| mount.lease));
        leases.retain(|lease| call.namespace.admits(lease.session.family));
        if leases.is_empty() {
            return Ok(Vec::new());
        }
        let before = self.sample_all(&leases).await;
        sleep(WINDOW).await;
        let pairs = before.into_iter().zip(self.sample_all(&leases).await);
        let rates = |(lease, (before, after)): (_, (Option<Sample>, Option<Sample>))| {
            Some(after?.rates_since(&before?, lease, report.name.clone()))
        };
        let mut busiest = Vec::from_iter(leases.into_iter().zip(pairs).filter_map(rates));
        call.by.keep_busiest(&mut busiest, call.limit);
        Ok(busiest)
    }

    async fn sample_all(&self, leases: &[LeaseId]) -> Vec<Option<Sample>> {
        let deadline = Instant::now() + SHIMS_TIMEOUT;
        let samples = Vec::from_iter(leases.iter().map(|lease| self.sample(*lease, deadline)));
        stream::iter(samples).buffered(ASKED_AT_ONCE).collect().await
    }

    /// `None` if the lease has ended.
    async fn sample(&self, lease: LeaseId, deadline: Instant) -> Option<Sample> {
        let usage = timeout_at(deadline, usage_of(&self.mount(lease))).await.ok().flatten();
        let uploaded_bytes = self.host.live_workspace(lease).now_or_never()?.ok()?.uploaded_bytes();
        let waits = self.host.waits_of(lease, false).ok()?;
        Some(Sample { taken: Instant::now(), usage, waits, uploaded_bytes })
    }
}

impl Sample {
    fn rates_since(&self, before: &Self, lease: LeaseId, host: String) -> LeaseActivity {
        let window = (self.taken - before.taken).as_secs_f64();
        let rate = |now: Duration, then| {
            (100.0 * now.saturating_sub(then).as_secs_f64() / window).round() / 100.0
        };
        let (usage, earlier) = self.usage.zip(before.usage).unwrap_or_default();
        let uploaded = self.uploaded_bytes.saturating_sub(before.uploaded_bytes);
        LeaseActivity {
            lease,
            namespace: None,
            host,
            cpus: rate(usage.cpu_time, earlier.cpu_time),
            throttled: rate(usage.throttled_time, earlier.throttled_time).min(1.0),
            memory_bytes: usage.memory_bytes,
            reading: rate(self.waits.reading(), before.waits.reading()),
            saving: rate(self.waits.saving, before.waits.saving),
            uploaded_bytes_per_second: (uploaded as f64 / window) as u64,
            commands: usage.commands,
        }
    }
}
