//! The host's side of time limits: it counts each lease's [`Stalls`], and tells commands' clocks.
//!
//! It counts for a whole lease, and between commands too, since a program's own timeouts run on through
//! a stall. It looks from a thread of its own, so that a host that its leases keep busy does not pass for
//! a frozen one, and it leaves out whatever [load](super::own_load) explains. While every service answers, a look touches no lease.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::mem::replace;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{LeaseId, STALL_MIN, Service, ShardId, Silence};
use forklog_host::Host;
use forklog_protocol::Router;
use forklog_protocol::node::HeldCalls;
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use super::neighbours::{Heartbeat, Neighbours};
use super::own_load::{Responsiveness, RunQueue};
use super::stalls::{Stalls, standstill};
use super::sync_callers::leases_in_sync;
use super::{ANSWER_TIMEOUT, Question, READ_INTERVAL, Reading, SOCKET, receive, send};
use crate::registry::{ACCEPT_PAUSE, bind_patiently, listen_async, registry_of};

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// A leader that has been silent for this long is sent a small request, whose answer would end the silence.
const PROBE_AFTER: Duration = Duration::from_millis(500);
/// A neighbour that has missed this many looks has leases searched for a `sync`.
const NEIGHBOUR_DOUBTED_AFTER: Duration = LOOK_INTERVAL.saturating_mul(3);
/// How often the neighbours are looked at while no lease is known to be in `sync`.
const NEIGHBOURS_INTERVAL: Duration = Duration::from_millis(400);
/// It keeps the search of many leases' processes to a small part of a core.
const REST_PER_SEARCH: u32 = 20;
/// A reader that is still there asks every second.
const DESERTED_AFTER: Duration = Duration::from_secs(2);
/// It takes the counts through an upgrade.
const HAND_OVER_FILE: &str = "stalls";

#[derive(Clone)]
pub struct StallWatch {
    host: Host,
    counts: Arc<Mutex<Counts>>,
    file: PathBuf,
    runtime: Responsiveness,
    /// An ordinary user's host has none.
    neighbours: Option<Arc<Neighbours>>,
}

/// What has stalled leases, for the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Silent(Service),
    HostStoodStill,
    AnotherHostHeldSync,
}

/// Its times are those of the machine's monotonic clock, which a successor shares.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Counts {
    looked_at: Duration,
    /// The host's total of standstills, when it was last found serving.
    #[serde(skip)]
    stood_before: Duration,
    /// The runtime's total of lateness, at the last look.
    #[serde(skip)]
    late_before: Duration,
    #[serde(skip)]
    neighbours: Silence,
    /// The leases that had a process in `sync(2)` at the last search, which is made only beside a silent neighbour.
    #[serde(skip)]
    in_sync: HashSet<LeaseId>,
    /// Whether the counts have been left for a successor, in the standstill that is going on.
    #[serde(skip)]
    is_handing_over: bool,
    /// Whether the last look counted any waits.
    #[serde(skip)]
    has_doubts: bool,
    /// The stalls that are going on, with the length of each so far.
    #[serde(skip)]
    causes: BTreeMap<Cause, Duration>,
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
    /// When the gate was last seen to hold an answer, for which a reader may have been waiting.
    #[serde(skip)]
    answer_held_at: Duration,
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
        let neighbours = rustix::process::geteuid().is_root().then(|| {
            let joined = Neighbours::join(mount_dir, now()).map(Arc::new);
            joined.inspect_err(|cause| tracing::warn!(%cause, "cannot watch other hosts")).ok()
        });
        let (neighbours, runtime) = (neighbours.flatten(), Responsiveness::watch());
        let watch = Self { host, counts: Arc::new(counts.into()), file, runtime, neighbours };
        // The time since the hand-over belongs only to the leases that were handed over.
        watch.look(&mut watch.counts.lock(), Duration::ZERO);
        let counter = watch.clone();
        watch.host.count_stalls_with(move |lease| counter.clone().total_of(lease));
        let (looker, runtime) = (watch.clone(), Handle::current());
        std::thread::Builder::new().name("stall-watch".into()).spawn(move || {
            let _runtime = runtime.enter();
            looker.keep_looking();
        })?;
        if let Some(neighbours) = watch.neighbours.clone() {
            let (searcher, registry, runtime) =
                (watch.clone(), registry_of(mount_dir), Handle::current());
            let search = move || searcher.keep_searching(&neighbours, &registry, &runtime);
            std::thread::Builder::new().name("sync-search".into()).spawn(search)?;
        }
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

    fn keep_looking(&self) {
        let run_queue = RunQueue::of_this_thread();
        let mut waited = run_queue.waited();
        loop {
            std::thread::sleep(LOOK_INTERVAL);
            let before = replace(&mut waited, run_queue.waited());
            let starved = waited.saturating_sub(before);
            let woke = now();
            let counts = &mut *self.counts.lock();
            // Whoever had the lock may have been starved too.
            self.look(counts, starved + (now() - woke));
        }
    }

    /// Finds the leases whose `sync` a silent neighbour may be holding up.
    fn keep_searching(&self, neighbours: &Neighbours, registry: &Path, runtime: &Handle) {
        let cpu_time =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        loop {
            let before = cpu_time();
            let in_sync = match neighbours.silence(now()).age >= NEIGHBOUR_DOUBTED_AFTER {
                true => leases_in_sync(registry, runtime),
                false => HashSet::new(),
            };
            self.counts.lock().in_sync = in_sync;
            std::thread::sleep(NEIGHBOURS_INTERVAL.max((cpu_time() - before) * REST_PER_SEARCH));
        }
    }

    /// Has the host hear of the cuts that only a server can see.
    pub fn register(&self, router: &mut Router) {
        let watch = self.clone();
        router.on(move |call| std::future::ready(Ok(watch.note_held(call))));
    }

    /// Judges a server's word that this host answered nothing, from `ago.end` ago until `ago.start` ago.
    ///
    /// That is a stall unless the host itself may have been the cause, which a program can bring about: its
    /// link was full, or it was too busy to answer. If it stood still, that has been counted already.
    fn was_cut_off(&self, ago: &Range<Duration>) -> bool {
        let [start, end] = [ago.end, ago.start].map(|it| Instant::now().checked_sub(it));
        start.zip(end).is_some_and(|(start, end)| {
            self.runtime.is_prompt_since(start) && !self.host.outages().link_may_explain(start..end)
        })
    }

    fn note_held(&self, held: HeldCalls) -> BTreeMap<LeaseId, Duration> {
        let (mut calls, mut totals) = (held.calls, BTreeMap::new());
        calls.retain(|(lease, ago)| {
            self.host.waits_of(*lease, false).is_ok() && self.was_cut_off(ago)
        });
        if let Some(longest) = calls.iter().map(|(_, ago)| ago.end.saturating_sub(ago.start)).max()
        {
            tracing::warn!(cause = %"CutHeldCalls", lasted = ?longest, "a stall has ended");
        }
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
        self.look(counts, Duration::ZERO);
        let young = self.standstill(counts).filter(|it| !it.is_stall);
        let looked_at = counts.looked_at.saturating_sub(young.unwrap_or_default().age);
        counts.is_handing_over = true;
        self.tell_neighbours(counts, Silence::default());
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
            (counts.stood_before, counts.is_handing_over) = (stood, false);
        }
        stands.then(|| standstill(stood - counts.stood_before))
    }

    /// Has the lease's leader sent a small request, unless one is on its way.
    fn probe_leader(&self, lease: LeaseId) {
        let _ = self.host.waits_of(lease, true);
    }

    fn tell_neighbours(&self, counts: &Counts, sync_held: Silence) {
        if let Some(neighbours) = &self.neighbours {
            let Silence { age: sync_held, is_stall, .. } = sync_held;
            let is_handing_over = counts.is_handing_over;
            neighbours.say(&Heartbeat { at: now(), sync_held, is_stall, is_handing_over });
        }
    }

    /// Load has kept the looker waiting for `starved` of the time since the last look.
    fn look(&self, counts: &mut Counts, starved: Duration) {
        let at = now();
        let interval = at.saturating_sub(counts.looked_at);
        let frozen = Some(standstill(interval.saturating_sub(starved))).filter(|it| it.is_stall);
        let own = frozen.or(self.standstill(counts));
        let (outages, late) = (self.host.outages(), self.runtime.lateness());
        outages.excuse_own_delay(late.saturating_sub(replace(&mut counts.late_before, late)));
        let neighbours = self.neighbours.as_ref().filter(|_| !counts.in_sync.is_empty());
        counts.neighbours = neighbours.map(|it| it.silence(at)).unwrap_or_default();
        let is_calm = own.is_none() && outages.silence(|_| true).age < LOOK_INTERVAL;
        counts.looked_at = at;
        let is_quiet = is_calm && counts.in_sync.is_empty();
        // The silence has ended as no stall, so the next one must not inherit its doubts.
        if replace(&mut counts.has_doubts, !is_quiet) && is_quiet {
            for lease in counts.leases.values_mut() {
                (lease.all.in_doubt, lease.traffic.in_doubt) = (Duration::ZERO, Duration::ZERO);
            }
        }
        let (causes, sync_held) = match is_quiet {
            true => Default::default(),
            false => self.count(counts, interval, own),
        };
        self.tell_neighbours(counts, own.unwrap_or_default().max(sync_held));
        let before = replace(&mut counts.causes, causes);
        for (cause, lasted) in before.iter().filter(|(it, _)| !counts.causes.contains_key(it)) {
            tracing::warn!(?cause, ?lasted, "a stall has ended");
        }
        for cause in counts.causes.keys().filter(|it| !before.contains_key(it)) {
            tracing::warn!(?cause, "leases are stalled");
        }
    }

    /// Adds the `interval` to each lease that has waited. Returns the stalls that it has counted, and the
    /// gravest silence for which a `syncfs` is waiting.
    fn count(
        &self,
        counts: &mut Counts,
        interval: Duration,
        own: Option<Silence>,
    ) -> (BTreeMap<Cause, Duration>, Silence) {
        let (at, outages) = (counts.looked_at, self.host.outages());
        let (mut causes, mut sync_held) = (BTreeMap::new(), Silence::default());
        let with_waits = |lease| Some((lease, self.host.waits_of(lease, false).ok()?));
        // After an upgrade, programs wait for leases that are not yet mounted again.
        let leases = BTreeMap::from_iter(self.host.leases().into_iter().filter_map(with_waits));
        counts.leases.retain(|lease, _| leases.contains_key(lease));
        // `sync(2)` waits for each mount in turn, and nothing says which lease has called it.
        let is_sync_waiting = leases.values().any(|it| it.has_syncfs);
        let (mut silences, mut probed) = (BTreeMap::new(), BTreeMap::new());
        for (&lease, waits) in &leases {
            let held_sync = counts.in_sync.contains(&lease).then_some(counts.neighbours);
            let (shard, counts) = (lease.session.shard(), counts.leases.entry(lease).or_default());
            let silence = *silences.entry(shard).or_insert_with(|| self.silence_for(shard));
            let workspace = self.host.live_workspace(lease).now_or_never().and_then(Result::ok);
            let gate = workspace.map(|it| it.held()).unwrap_or_default();
            let is_waiting = waits.longest.is_some()
                || gate.answers
                || gate.traffic
                || self.host.is_flushing(lease)
                || at < counts.output_waits_until;
            if waits.has_syncfs {
                sync_held = sync_held.max(silence);
            }
            let is_held = is_waiting || is_sync_waiting;
            let (is_held, silence, cause) = match (own, held_sync) {
                (Some(own), _) if own.is_stall || !silence.is_stall => {
                    (true, own, Some(Cause::HostStoodStill))
                }
                (_, Some(theirs)) if theirs > silence || !is_held => {
                    (true, theirs, Some(Cause::AnotherHostHeldSync))
                }
                _ => (is_held, silence, silence.service.map(Cause::Silent)),
            };
            counts.all.note(interval * u32::from(is_held), silence);
            if is_held && silence.is_stall {
                counts.counted_until = at;
                causes.extend(cause.map(|it| (it, silence.age)));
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
        (causes, sync_held)
    }

    async fn total_of(self, lease: LeaseId) -> Duration {
        self.await_late_look().await;
        let counts = self.counts.lock();
        counts.leases.get(&lease).map(|it| it.all.total + it.calls_held).unwrap_or_default()
    }

    async fn answer(self, mut caller: UnixStream) -> io::Result<()> {
        let question = timeout(ANSWER_TIMEOUT, receive(&mut caller)).await??;
        self.await_late_look().await;
        send(&mut caller, &self.read(&question)).await
    }

    /// A host that has just been thawed may get here first, but only the looker knows why it is late.
    async fn await_late_look(&self) {
        let looked_at = self.counts.lock().looked_at;
        while now().saturating_sub(looked_at) >= STALL_MIN
            && self.counts.lock().looked_at == looked_at
        {
            sleep(LOOK_INTERVAL / 10).await;
        }
    }

    /// Counts the time that a command's output has waited for a reader that has died, as an E2B front may. The
    /// lease's other programs may be waiting for that command.
    fn note_deserted(&self, lease: LeaseId, deserted_for: Duration) {
        let workspace = self.host.live_workspace(lease).now_or_never().and_then(Result::ok);
        let (is_held, at) = (workspace.is_none_or(|it| it.held().answers), now());
        let is_readers_fault =
            self.was_cut_off(&(Duration::ZERO..deserted_for.min(DESERTED_AFTER)));
        let counts = &mut *self.counts.lock();
        let counts = counts.leases.entry(lease).or_default();
        if is_held {
            counts.answer_held_at = at;
        }
        let since = at.saturating_sub(deserted_for).max(counts.answer_held_at);
        if is_readers_fault && at.saturating_sub(since) >= DESERTED_AFTER {
            counts.all.total += at.saturating_sub(since.max(counts.counted_until));
            counts.counted_until = counts.counted_until.max(at);
        }
    }

    fn read(&self, &Question { lease, streams }: &Question) -> Reading {
        if !streams.deserted_for.is_zero() {
            self.note_deserted(lease, streams.deserted_for);
        }
        // A lease that saves nothing would never show that its servers are silent.
        if streams.is_output_full || streams.is_input_awaited {
            self.probe_leader(lease);
        }
        let silence = self.silence_for(lease.session.shard());
        // The end of a lease kills its commands.
        let waits = self.host.waits_of(lease, false).unwrap_or_default();
        let counts = &mut *self.counts.lock();
        if streams.is_output_full {
            counts.leases.entry(lease).or_default().output_waits_until = now() + 2 * READ_INTERVAL;
        }
        let LeaseCounts { all, traffic, calls_held, .. } =
            counts.leases.get(&lease).copied().unwrap_or_default();
        // Looks pass leases over once the silence has ended, so this is where the doubt ends.
        let held_sync = counts.neighbours.age * u32::from(counts.in_sync.contains(&lease));
        let stands = self.standstill(counts).unwrap_or_default().age;
        let in_doubt = all.in_doubt.min(silence.age.max(stands).max(held_sync));
        Reading {
            stalls: Stalls { in_doubt, ..all },
            traffic_stalled: traffic.total,
            traffic_doubt: silence.age * u32::from(!traffic.in_doubt.is_zero()),
            calls_held,
            is_in_stall: silence.is_stall,
            waits,
        }
    }
}
