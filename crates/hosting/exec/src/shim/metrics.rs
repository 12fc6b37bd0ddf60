//! What a host can say of its containers.
//!
//! Shims outlive hosts' programs, and leases end between two scrapes. So a shim sends each event to
//! the host as it happens, and is asked for its present state at each scrape.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::Error;
use forklog_protocol::api::ExecOutcome;
use forklog_protocol::{Call, call};
use futures::StreamExt;
use parking_lot::Mutex;
use rustix::net::{SendFlags, SocketAddrUnix, sendto};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::output_gate::Ungated;
use super::relay::ask_running_shim;
use crate::LeaseMount;
use crate::registry::{address, bind_patiently, registry_of};

const SOCKET: &str = "events";
const EVENT_BYTES_MAX: usize = 1024;
/// A scrape leaves out the shims that have not answered by then.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const ASKED_AT_ONCE: usize = 32;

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
    pub fn send(&self, registry: &File) {
        let send = || {
            let (to, event) = (address(registry, SOCKET), serde_json::to_vec(self)?);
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

/// `None` if the lease has no shim.
pub async fn usage_of(mount: &LeaseMount) -> Option<Usage> {
    let show = |behind| async move {
        let reply = ask_running_shim(behind, mount, ShowUsage::NAME, b"{}").await;
        ShowUsage::WIRE.decode(&reply.map_err(|cause| Error::unavailable(cause.to_string()))??)
    };
    // Operators need these figures most while a store is down, and they hold nothing that a program wrote.
    Ungated::read(show).await.exempt().ok()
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
    mount_dir: PathBuf,
    totals: Arc<Mutex<Totals>>,
}

impl ContainerMetrics {
    /// It counts for as long as the runtime lasts.
    pub fn listen(mount_dir: &Path) -> io::Result<Self> {
        let socket = bind_patiently(mount_dir, SOCKET, |path| {
            let _ = fs::remove_file(path);
            let socket = tokio::net::UnixDatagram::bind(path)?;
            fs::set_permissions(path, fs::Permissions::from_mode(0o600)).map(|()| socket)
        })?;
        let totals = Arc::<Mutex<Totals>>::default();
        let counted = totals.clone();
        tokio::spawn(async move {
            let (socket, mut bytes) = (socket.await, [0; EVENT_BYTES_MAX]);
            while let Ok(len) = socket.recv(&mut bytes).await {
                if let Ok(event) = serde_json::from_slice(&bytes[..len]) {
                    counted.lock().add(&event);
                }
            }
        });
        Ok(Self { mount_dir: mount_dir.to_owned(), totals })
    }

    pub fn totals(&self) -> Totals {
        self.totals.lock().clone()
    }

    pub async fn usage(&self) -> Usage {
        let listed = fs::read_dir(registry_of(&self.mount_dir)).into_iter().flatten().flatten();
        let leases = Vec::from_iter(listed.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        let ask = |lease| async move {
            usage_of(&LeaseMount { lease, mount_dir: self.mount_dir.clone() }).await
        };
        let mut answers = futures::stream::iter(leases).map(ask).buffer_unordered(ASKED_AT_ONCE);
        let mut sum = Usage::default();
        let add_all = async {
            while let Some(usage) = answers.next().await {
                let Usage { containers, commands, memory_bytes, .. } = usage.unwrap_or_default();
                sum.containers += containers;
                sum.commands += commands;
                sum.memory_bytes += memory_bytes;
            }
        };
        let _ = timeout(SCRAPE_TIMEOUT, add_all).await;
        sum
    }
}
