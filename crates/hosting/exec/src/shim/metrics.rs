//! What a host can say of its containers.
//!
//! Shims outlive hosts' programs, and leases end between two scrapes. So a shim sends each event to
//! the host as it happens, and is asked for its present state at each scrape. Both could tell of a sync,
//! so they pass the lease's output gate.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, LeaseId};
use forklog_host::Host;
use forklog_protocol::api::ExecOutcome;
use forklog_protocol::{Call, call};
use forklog_workspace::Output;
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::net::{SendFlags, SocketAddrUnix, sendto};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::output_gate::{OutputGate, Ungated};
use super::relay::ask_running_shim;
use crate::LeaseMount;
use crate::registry::{address, bind_patiently};

const SOCKET: &str = "events";
const EVENT_BYTES_MAX: usize = 1024;
/// A scrape repeats the last figures of the leases that have given no new ones by then.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 32;
/// Bounds the ends of commands that wait for saves. Any more are not counted.
static GATED_EVENTS: Semaphore = Semaphore::const_new(1 << 14);

#[derive(Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "an event is sent or counted at once, and never kept"
)]
pub enum Event {
    ContainerStarted(Duration),
    ContainerFailed,
    /// `None` if it ended with an error of ours.
    CommandEnded(Option<ExecOutcome>),
}

impl Event {
    /// It is dropped if the host is not listening, or is behind.
    pub fn send(&self, registry: &File, lease: LeaseId) {
        let send = || {
            let (to, event) = (address(registry, SOCKET), serde_json::to_vec(&(lease, self))?);
            let to = SocketAddrUnix::new(to)?;
            io::Result::Ok(sendto(UnixDatagram::unbound()?, &event, SendFlags::DONTWAIT, &to)?)
        };
        let _ = send();
    }
}

#[derive(Serialize, Deserialize)]
pub struct ShowUsage {}
call!(ShowUsage => Usage, "usage", Json, Admin);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    pub containers: u64,
    pub commands: u64,
    /// With their cached files.
    pub memory_bytes: u64,
    /// These are of one container, since it started.
    pub cpu_time: Duration,
    pub throttled_time: Duration,
}

/// It fails if the lease has no shim.
pub async fn usage_of(mount: &LeaseMount) -> Ungated<Usage> {
    let show = |behind| async move {
        let reply = ask_running_shim(behind, mount, ShowUsage::NAME, b"{}").await;
        ShowUsage::WIRE.decode(&reply.map_err(|cause| Error::unavailable(cause.to_string()))??)
    };
    Ungated::read(show).await
}

/// `None` if there are no `figures`, or the save that they need can never be made.
pub async fn pass_figures<T>(host: &Host, lease: LeaseId, figures: Ungated<T>) -> Option<T> {
    OutputGate::of(host, lease).await.ok()?.pass(Output::Figures, figures).await.ok()
}

/// Counted since this program started.
#[derive(Clone, Default)]
pub struct Totals {
    pub starts: u64,
    pub failed_starts: u64,
    pub start_time: Duration,
    /// How many commands have ended in each way.
    pub outcomes: BTreeMap<&'static str, u64>,
    pub cpu_seconds: f64,
    pub waited_seconds: f64,
}

impl Totals {
    fn add(&mut self, event: &Event) {
        match event {
            Event::ContainerStarted(took) => {
                self.starts += 1;
                self.start_time += *took;
            }
            Event::ContainerFailed => self.failed_starts += 1,
            Event::CommandEnded(outcome) => {
                let way = match outcome {
                    None => "error",
                    Some(ExecOutcome { out_of_memory: true, .. }) => "out_of_memory",
                    Some(ExecOutcome { timed_out: true, .. }) => "timed_out",
                    Some(ExecOutcome { signal: Some(_), .. }) => "signal",
                    Some(_) => "exit",
                };
                *self.outcomes.entry(way).or_default() += 1;
                self.cpu_seconds += outcome.and_then(|it| it.cpu_seconds).unwrap_or(0.0);
                self.waited_seconds += outcome.map_or(0.0, |it| it.waited_seconds);
            }
        }
    }
}

pub struct ContainerMetrics {
    host: Host,
    mount_dir: PathBuf,
    totals: Arc<Mutex<Totals>>,
    last_passed: Mutex<HashMap<LeaseId, Usage>>,
}

impl ContainerMetrics {
    /// It counts for as long as the runtime lasts.
    pub fn listen(host: Host, mount_dir: &Path) -> io::Result<Self> {
        let socket = bind_patiently(mount_dir, SOCKET, |path| {
            let _ = fs::remove_file(path);
            let socket = tokio::net::UnixDatagram::bind(path)?;
            fs::set_permissions(path, fs::Permissions::from_mode(0o600)).map(|()| socket)
        })?;
        let totals = Arc::<Mutex<Totals>>::default();
        let (counted, gates) = (totals.clone(), host.clone());
        tokio::spawn(async move {
            let (socket, mut bytes) = (socket.await, [0; EVENT_BYTES_MAX]);
            while let Ok(len) = socket.recv(&mut bytes).await {
                match serde_json::from_slice(&bytes[..len]) {
                    Ok((lease, Event::CommandEnded(Some(outcome)))) => {
                        tokio::spawn(count_end(gates.clone(), lease, outcome, counted.clone()));
                    }
                    Ok((_, event)) => counted.lock().add(&event),
                    Err(_) => {}
                }
            }
        });
        Ok(Self { host, mount_dir: mount_dir.to_owned(), totals, last_passed: Mutex::default() })
    }

    pub fn totals(&self) -> Totals {
        self.totals.lock().clone()
    }

    pub async fn usage(&self) -> Usage {
        let (leases, turns) = (self.host.leases(), Semaphore::new(ASKED_AT_ONCE));
        let renew = async |lease: LeaseId| {
            let turn = turns.acquire().await;
            let usage = usage_of(&LeaseMount { lease, mount_dir: self.mount_dir.clone() }).await;
            drop(turn);
            let usage = pass_figures(&self.host, lease, usage).await.unwrap_or_default();
            self.last_passed.lock().insert(lease, usage);
        };
        let _ = timeout(SCRAPE_TIMEOUT, join_all(leases.iter().copied().map(renew))).await;
        let last_passed = &mut *self.last_passed.lock();
        *last_passed = leases.iter().filter_map(|it| last_passed.remove_entry(it)).collect();
        let mut sum = Usage::default();
        for Usage { containers, commands, memory_bytes, .. } in last_passed.values() {
            sum.containers += containers;
            sum.commands += commands;
            sum.memory_bytes += memory_bytes;
        }
        sum
    }
}

/// An outcome that may never leave counts as an error, which is what its caller is told.
async fn count_end(host: Host, lease: LeaseId, outcome: ExecOutcome, totals: Arc<Mutex<Totals>>) {
    let Ok(_room) = GATED_EVENTS.try_acquire() else { return };
    let passed = pass_figures(&host, lease, Ungated::of(Ok(outcome))).await;
    totals.lock().add(&Event::CommandEnded(passed));
}
