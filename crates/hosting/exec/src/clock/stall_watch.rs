//! The host's side of time limits: it counts each lease's [`Stalls`], and tells commands' clocks.
//!
//! It counts for a whole lease, and between commands too, since a program's own timeouts run on through
//! a stall. It looks from a thread of its own, so that a host that its leases keep busy does not pass for
//! a frozen one. While every service answers, a look touches no lease.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{LeaseId, Service, ShardId, Silence};
use forklog_host::Host;
use forklog_protocol::Router;
use forklog_protocol::node::HeldCalls;
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::held_calls::Responsiveness;
use super::stalls::{Stalls, standstill};
use super::{ANSWER_TIMEOUT, Question, READ_INTERVAL, Reading, SOCKET, receive, send};
use crate::registry::{ACCEPT_PAUSE, bind_patiently, listen_async, registry_of};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A leader that has been silent for this long is sent a small request, whose answer would end the silence.
const PROBE_AFTER: Duration = Duration::from_millis(500);
/// It takes the counts through an upgrade.
const HAND_OVER_FILE: &str = "stalls";

#[derive(Clone)]
pub struct StallWatch {
    host: Host,
    counts: Arc<Mutex<Counts>>,
    file: PathBuf,
}

/// Its times are those of the machine's monotonic clock, which a successor shares.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Counts {
    looked_at: Duration,
    /// The host's total of standstills, when it was last found serving.
    #[serde(skip)]
    stood_before: Duration,
    leases: HashMap<LeaseId, LeaseCounts>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct LeaseCounts {
    all: Stalls,
    /// Those in which a sealed lease's frames or forwarded bytes were held back.
    traffic: Stalls,
    /// The time for which cuts have held up its callers, while it was not otherwise stalled.
    calls_held: Duration,
    /// Until when its stalls of either kind have been counted.
    counted_until: Duration,
    /// Until when a command's full output is taken to be waiting for the servers.
    output_waits_until: Duration,
}

fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

impl StallWatch {
    /// It counts and answers for as long as the process lasts.
    pub fn start(host: Host, mount_dir: &Path) -> io::Result<Self> {
        let file = registry_of(mount_dir).join(HAND_OVER_FILE);
        let inherited = std::fs::read(&file).ok().and_then(|it| postcard::from_bytes(&it).ok());
        let _ = std::fs::remove_file(&file);
        let counts = inherited.unwrap_or(Counts { looked_at: now(), ..Counts::default() });
        let watch = Self { host, counts: Arc::new(counts.into()), file };
        // The time since the hand-over belongs only to the leases that were handed over.
        watch.look(&mut watch.counts.lock());
        let (looker, runtime) = (watch.clone(), Handle::current());
        std::thread::Builder::new().name("stall-watch".into()).spawn(move || {
            let _runtime = runtime.enter();
            loop {
                std::thread::sleep(LOOK_INTERVAL);
                looker.look(&mut looker.counts.lock());
            }
        })?;
        let (listener, answerer) =
            (bind_patiently(mount_dir, SOCKET, listen_async)?, watch.clone());
        tokio::spawn(async move {
            let listener = listener.await;
            loop {
                match listener.accept().await {
                    Ok((caller, _)) => _ = tokio::spawn(answerer.clone().answer(caller)),
                    Err(_) => sleep(ACCEPT_PAUSE).await,
                }
            }
        });
        Ok(watch)
    }

    /// Has the host hear of the cuts that only a server can see.
    pub fn register(&self, router: &mut Router) {
        let (watch, runtime) = (self.clone(), Responsiveness::watch());
        router.on(move |call| std::future::ready(Ok(watch.note_held(call, &runtime))));
    }

    fn note_held(&self, held: HeldCalls, runtime: &Responsiveness) -> BTreeMap<LeaseId, Duration> {
        let (outages, mut calls, mut totals) = (self.host.outages(), held.calls, BTreeMap::new());
        calls.retain(|(lease, ago)| {
            self.host.waits_of(*lease, false).is_ok() && runtime.was_cut_off(&outages, ago)
        });
        calls.sort_by_key(|(_, ago)| Reverse(ago.end));
        let (counts, at) = (&mut *self.counts.lock(), now());
        for (lease, ago) in calls {
            let counts = counts.leases.entry(lease).or_default();
            let [start, end] = [ago.end, ago.start].map(|it| at.saturating_sub(it));
            counts.calls_held += end.saturating_sub(start.max(counts.counted_until));
            counts.counted_until = counts.counted_until.max(end);
            totals.insert(lease, counts.all.total + counts.calls_held);
        }
        totals
    }

    /// Leaves the counts for a successor, which takes the time until it starts for a standstill.
    pub fn hand_over(&self) -> io::Result<()> {
        let counts = &mut *self.counts.lock();
        self.look(counts);
        let young = self.standstill(counts).filter(|it| !it.is_stall);
        let looked_at = counts.looked_at.saturating_sub(young.unwrap_or_default().age);
        let left = Counts { looked_at, ..counts.clone() };
        std::fs::write(&self.file, postcard::to_stdvec(&left).map_err(io::Error::other)?)
    }

    /// The silence of whatever a lease of `shard` may wait for.
    fn silence_for(&self, shard: ShardId) -> Silence {
        self.host.outages().silence(|service| match service {
            Service::Leader(of) => of == Some(shard),
            Service::CallsFrom(of) => of == shard,
            _ => true,
        })
    }

    /// The one in which the host's mounts now stand for a hand-over.
    fn standstill(&self, counts: &mut Counts) -> Option<Silence> {
        let (stood, stands) = self.host.standstills();
        if !stands {
            counts.stood_before = stood;
        }
        stands.then(|| standstill(stood - counts.stood_before))
    }

    /// Has the lease's leader sent a small request, unless one is on its way.
    fn probe_leader(&self, lease: LeaseId) {
        let _ = self.host.waits_of(lease, true);
    }

    fn look(&self, counts: &mut Counts) {
        let at = now();
        let interval = at.saturating_sub(counts.looked_at);
        let frozen = Some(standstill(interval)).filter(|it| it.is_stall);
        let own = frozen.or(self.standstill(counts));
        let outages = self.host.outages();
        if own.is_none() && outages.silence(|_| true).age < LOOK_INTERVAL {
            counts.looked_at = at;
            return;
        }
        let with_waits = |lease| Some((lease, self.host.waits_of(lease, false).ok()?));
        let mounts = self.host.status().mounts;
        let leases = BTreeMap::from_iter(mounts.iter().filter_map(|it| with_waits(it.lease)));
        counts.leases.retain(|lease, _| leases.contains_key(lease));
        // `sync(2)` waits for each mount in turn, and nothing says which lease has called it.
        let is_sync_waiting = leases.values().any(|it| it.has_syncfs);
        let (mut silences, mut probed) = (BTreeMap::new(), BTreeMap::new());
        for (&lease, waits) in &leases {
            let (shard, counts) = (lease.session.shard(), counts.leases.entry(lease).or_default());
            let silence = *silences.entry(shard).or_insert_with(|| self.silence_for(shard));
            let workspace = self.host.live_workspace(lease).now_or_never().and_then(Result::ok);
            let gate = workspace.map(|it| it.held()).unwrap_or_default();
            let is_waiting = waits.longest.is_some()
                || gate.answers
                || gate.traffic
                || self.host.is_flushing(lease)
                || at < counts.output_waits_until;
            let (is_held, silence) = match own {
                Some(own) if own.is_stall || !silence.is_stall => (true, own),
                _ => (is_waiting || is_sync_waiting, silence),
            };
            counts.all.note(interval * u32::from(is_held), silence);
            if is_held && silence.is_stall {
                counts.counted_until = at;
            }
            counts.traffic.note(interval * u32::from(gate.traffic), silence);
            if is_waiting {
                probed.entry(shard).or_insert(lease);
            }
        }
        for (shard, lease) in probed {
            if outages.silence(|it| it == Service::Leader(Some(shard))).age >= PROBE_AFTER {
                self.probe_leader(lease);
            }
        }
        // A lease's locks may have held this look up, which must not pass for a frozen host.
        counts.looked_at = now();
    }

    async fn answer(self, mut caller: UnixStream) -> io::Result<()> {
        let question = timeout(ANSWER_TIMEOUT, receive(&mut caller)).await??;
        send(&mut caller, &self.read(&question)).await
    }

    fn read(&self, &Question { lease, streams }: &Question) -> Reading {
        // A lease that saves nothing would never show that its servers are silent.
        if streams.is_output_full || streams.is_input_awaited {
            self.probe_leader(lease);
        }
        let silence = self.silence_for(lease.session.shard());
        // The end of a lease kills its commands.
        let waits = self.host.waits_of(lease, false).unwrap_or_default();
        let counts = &mut *self.counts.lock();
        // A host that has just been thawed may answer before its thread has woken.
        if now().saturating_sub(counts.looked_at) > 2 * LOOK_INTERVAL {
            self.look(counts);
        }
        if streams.is_output_full {
            counts.leases.entry(lease).or_default().output_waits_until = now() + 2 * READ_INTERVAL;
        }
        let LeaseCounts { all, traffic, calls_held, .. } =
            counts.leases.get(&lease).copied().unwrap_or_default();
        // Looks pass leases over once the silence has ended, so this is where the doubt ends.
        let in_doubt =
            all.in_doubt.min(silence.age.max(self.standstill(counts).unwrap_or_default().age));
        Reading {
            stalls: Stalls { in_doubt, ..all },
            traffic_stalled: traffic.total,
            calls_held,
            is_in_stall: silence.is_stall,
            waits,
        }
    }
}
