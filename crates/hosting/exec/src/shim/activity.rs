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
use futures::future::{OptionFuture, join, join_all};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::metrics::{Usage, pass_figures, usage_of};
use super::relay::ask_running_shim;
use crate::{LeaseMount, OutputGate, Ungated};

const WINDOW: Duration = Duration::from_millis(500);
/// A shim that has not answered by then shows as having no container.
const SHIMS_TIMEOUT: Duration = Duration::from_secs(2);
/// A lease whose output gate stays shut for this long shows only what it spends on saves.
const GATE_TIMEOUT: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 32;

#[derive(Clone)]
pub struct Activity {
    pub host: Host,
    pub mount_dir: PathBuf,
}

/// A lease's totals at one moment.
struct Sample {
    taken: Instant,
    usage: Ungated<Usage>,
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
            let pair = before.zip(after);
            OptionFuture::from(pair.map(|pair| self.rates(lease, pair, report.name.clone())))
        };
        let all = join_all(leases.into_iter().zip(pairs).map(rates)).await;
        let mut busiest = Vec::from_iter(all.into_iter().flatten());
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
        let usage = timeout_at(deadline, usage_of(&self.mount(lease))).await;
        let usage = usage.unwrap_or(Ungated::of(Err(Error::unavailable("its shim is silent"))));
        let uploaded_bytes = self.host.live_workspace(lease).now_or_never()?.ok()?.uploaded_bytes();
        let waits = self.host.waits_of(lease, false).ok()?;
        Some(Sample { taken: Instant::now(), usage, waits, uploaded_bytes })
    }

    async fn rates(&self, lease: LeaseId, pair: (Sample, Sample), host: String) -> LeaseActivity {
        let (before, after) = pair;
        let window = (after.taken - before.taken).as_secs_f64();
        let rate = |now: Duration, then| {
            (100.0 * now.saturating_sub(then).as_secs_f64() / window).round() / 100.0
        };
        let reading = rate(after.waits.reading(), before.waits.reading());
        let pass = |usage| pass_figures(&self.host, lease, usage);
        let passed = timeout(GATE_TIMEOUT, join(pass(after.usage), pass(before.usage))).await;
        let reading = if passed.is_ok() { reading } else { 0.0 };
        let (usage, earlier) =
            passed.ok().and_then(|(now, then)| now.zip(then)).unwrap_or_default();
        let uploaded = after.uploaded_bytes.saturating_sub(before.uploaded_bytes);
        LeaseActivity {
            lease,
            namespace: None,
            host,
            cpus: rate(usage.cpu_time, earlier.cpu_time),
            throttled: rate(usage.throttled_time, earlier.throttled_time).min(1.0),
            memory_bytes: usage.memory_bytes,
            reading,
            saving: rate(after.waits.saving, before.waits.saving),
            uploaded_bytes_per_second: (uploaded as f64 / window) as u64,
            commands: usage.commands,
        }
    }
}
