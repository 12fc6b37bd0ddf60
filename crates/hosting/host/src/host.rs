//! Starting a host, answering its calls and stopping it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_core::{Env, Epoch, Error, LeaseId, Outages, Position, Result, Store};
use forklog_protocol::api::{Draining, Owner};
use forklog_protocol::node::{
    Files, Flush, HostMemory, HostReport, HostRun, HostStatus, Mount, Offer, Power, Prepare, Probe,
    Rehearse, Revoke, SetDraining, ShimCall,
};
use forklog_protocol::{Address, Router, Servers};
use forklog_tree::{Chunks, Tree};
use forklog_workspace::{Limits, Mounter, Resources, Waits, Workspace};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::door::CallUnderWay;
use crate::drains::{self, Drains};
use crate::hand_over::{self, HandOvers, HostState, Standstill};
use crate::hints::{Hints, Peers};
use crate::lease::{Lease, answer_after};
use crate::sandboxes::Sandboxes;
use crate::signs_of_life::{self, Signs};
use crate::table::{Table, Told};
use crate::{endings, heartbeat};

/// A fork can ask for a flush between a resume's commit and its `Mount`. Waiting this long lets
/// that resume finish, where refusing the lease at once would fence it.
const MOUNT_IN_TRANSIT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    /// The name of the machine, by which a resume finds a host near its caller.
    pub machine: String,
    /// Hosts share their caches only within a zone.
    pub zone: String,
    /// The most sessions that it mounts at once.
    pub capacity: u32,
    /// Where servers and other hosts reach this one.
    pub address: Address,
    /// Who owns the files of a mount whose resume names nobody.
    pub owner: Owner,
    pub limits: Limits,
    /// As measured at the start. [`Host::set_power`] keeps it current.
    pub power: Option<Power>,
    /// `None` if it runs no containers.
    pub offer: Option<Offer>,
}

/// A host's ways to the outside world.
pub struct Parts {
    pub env: Env,
    pub servers: Servers,
    pub chunks: Chunks,
    /// Only for signs of life, which must not wait in the queues of `chunks`.
    pub store: Arc<dyn Store>,
    pub mounter: Arc<dyn Mounter>,
    pub sandboxes: Vec<Arc<dyn Sandboxes>>,
    pub peers: Option<Arc<dyn Peers>>,
}

#[derive(Clone)]
pub struct Host(Arc<Shared>);

type StallCounter = Box<dyn Fn(LeaseId) -> BoxFuture<'static, Duration> + Send + Sync>;

pub(crate) struct Shared {
    pub config: Config,
    pub run: HostRun,
    pub resources: Arc<Resources>,
    pub mounter: Arc<dyn Mounter>,
    pub sandboxes: Vec<Arc<dyn Sandboxes>>,
    pub hints: Hints,
    pub table: Table,
    pub draining: watch::Sender<bool>,
    /// When a drain pauses the leases that are left.
    pub drain_deadline: watch::Sender<Option<Instant>>,
    pub drains: Mutex<Drains>,
    /// It has been told to stop, so its drain cannot be undone.
    is_stopping: AtomicBool,
    pub power: Mutex<Option<Power>>,
    pub memory: Mutex<Option<HostMemory>>,
    pub has_lost_store: watch::Sender<bool>,
    /// As the last answer to a heartbeat said.
    pub hosts_in_cluster: AtomicU32,
    pub signs: Signs,
    stall_counter: OnceLock<StallCounter>,
    /// Cancelled once a server has answered a heartbeat.
    pub known: CancellationToken,
    pub stopped: CancellationToken,
    /// Shared by the calls that start, save or pause a lease. A hand-over takes it whole.
    pub calls: Arc<RwLock<()>>,
    /// Set for the last moment of a hand-over, when what the successor inherits is fixed.
    pub is_sealed: Arc<Mutex<bool>>,
    pub standstills: Arc<Mutex<hand_over::Standstills>>,
    pub hand_overs: Mutex<HandOvers>,
    /// One task for each lease, which ends once it is unmounted.
    pub tenures: TaskTracker,
}

impl Host {
    pub fn start(config: Config, parts: Parts) -> Self {
        let (hand_overs, draining, held, ended, drains, shared_mounts, uploads) =
            Default::default();
        let run = parts.env.random();
        let host_state = HostState {
            run,
            hand_overs,
            draining,
            held,
            ended,
            drains,
            shared_mounts,
            uploads,
            notice: None,
        };
        Self::with(config, parts, host_state)
    }

    /// Carries on where [`hand_over`](Self::hand_over) stopped.
    pub fn inherit(config: Config, parts: Parts, host_state: HostState) -> Self {
        let host = Self::with(config, parts, host_state);
        tokio::spawn(hand_over::conclude(host.0.clone(), host.0.table.leases()));
        host
    }

    fn with(config: Config, parts: Parts, host_state: HostState) -> Self {
        let HostState { run, hand_overs, draining, held, ended, drains, uploads, notice, .. } =
            host_state;
        let Parts { env, servers, chunks, store, mounter, sandboxes, peers } = parts;
        let (name, address) = (config.name.clone(), config.address.clone());
        let shared = Arc::new(Shared {
            run: HostRun { name, run, address },
            resources: Resources::new(env, chunks, servers, config.limits),
            power: Mutex::new(config.power),
            memory: Mutex::default(),
            has_lost_store: watch::Sender::new(false),
            hosts_in_cluster: AtomicU32::new(0),
            config,
            mounter,
            sandboxes,
            hints: Hints::new(peers),
            table: Table::new(uploads),
            draining: watch::Sender::new(draining),
            drain_deadline: watch::Sender::new(notice.map(|left| Instant::now() + left)),
            drains: Mutex::new(drains),
            is_stopping: AtomicBool::new(false),
            calls: Arc::default(),
            is_sealed: Arc::default(),
            standstills: Arc::default(),
            hand_overs: Mutex::new(hand_overs.clone()),
            signs: Signs::new(run, u64::from(hand_overs.successors) << 40, store),
            stall_counter: OnceLock::new(),
            known: CancellationToken::new(),
            stopped: CancellationToken::new(),
            tenures: TaskTracker::new(),
        });
        for (id, ending) in ended {
            // The last program does not say which failures the servers know of.
            let told = if ending.is_ok() { Told::Yes } else { Told::No { was_mounted: true } };
            shared.table.end(id, ending, told);
        }
        for (grant, frozen) in held {
            let _ = shared.table.get_or_start(grant, |it| Lease::start(&shared, it, Some(frozen)));
        }
        tokio::spawn(heartbeat::run(shared.clone()));
        tokio::spawn(signs_of_life::run(shared.clone()));
        tokio::spawn(drains::keep_deadlines(shared.clone()));
        tokio::spawn(endings::run(shared.clone()));
        Self(shared)
    }

    /// Adds the calls that a host answers.
    pub fn register(&self, router: &mut Router) {
        router.answer_as_run(self.0.run.run);
        let host = self.clone();
        router.on(move |call: Prepare| host.clone().prepare(call));
        let host = self.clone();
        router.on(move |call: Rehearse| host.clone().rehearse(call));
        let host = self.clone();
        router.on(move |call: Mount| host.clone().mount(call));
        let host = self.clone();
        router.on(move |call: Flush| host.clone().flush(call));
        let host = self.clone();
        router.on(move |Revoke { lease }| std::future::ready(host.0.revoke(lease)));
        let host = self.clone();
        router.on(move |Probe {}| std::future::ready(Ok(heartbeat::next(&host.0))));
        let host = self.clone();
        router.on(move |HostStatus {}| std::future::ready(Ok(host.status())));
        let host = self.clone();
        router.on(move |call: SetDraining| std::future::ready(host.drain(call)));
    }

    pub fn is_ready(&self) -> bool {
        self.0.known.is_cancelled()
    }

    /// Returns once a server knows of this host, and has told those that it can reach.
    pub async fn ready(&self) {
        self.0.known.cancelled().await;
    }

    pub fn status(&self) -> HostReport {
        let shared = &self.0;
        let HandOvers {
            done: hand_overs,
            failed: failed_hand_overs,
            failure: hand_over_failure,
            ..
        } = shared.hand_overs.lock().clone();
        HostReport {
            name: shared.run.name.clone(),
            ready: self.is_ready(),
            draining: *shared.draining.borrow(),
            hand_overs,
            failed_hand_overs,
            hand_over_failure,
            unsaved_bytes: shared.resources.unsaved_bytes(),
            mounts: shared.table.leases().iter().filter_map(|lease| lease.report()).collect(),
        }
    }

    /// Those that are still being mounted are among them.
    pub fn leases(&self) -> Vec<LeaseId> {
        self.0.table.ids()
    }

    /// The time for which the store or the servers have been failing this program.
    pub fn outages(&self) -> Outages {
        self.0.resources.servers().outages().clone()
    }

    /// For how long programs have waited in the lease's mount.
    /// A lease that saves nothing would never show that its leader is failing, so `should_confirm`
    /// has it ask in the background.
    pub fn waits_of(&self, id: LeaseId, should_confirm: bool) -> Result<Waits> {
        let lease = self.0.table.get(id).ok_or_else(|| Error::lease_ended(id))?;
        if should_confirm {
            tokio::spawn(lease.clone().confirm(self.0.clone()));
        }
        Ok(lease.waits())
    }

    /// Whether a call such as `sync` or `fork` is waiting for the lease to save.
    pub fn is_flushing(&self, id: LeaseId) -> bool {
        self.0.table.get(id).is_some_and(|lease| lease.is_flushing())
    }

    /// For how long in all its mounts have stood still for a hand-over, and whether they do now.
    pub fn standstills(&self) -> (Duration, bool) {
        self.0.standstills.lock().total()
    }

    /// Succeeds only if the lease has not begun to end.
    pub async fn live_workspace(&self, id: LeaseId) -> Result<Workspace> {
        let lease = self.0.table.get(id);
        let workspace = OptionFuture::from(lease.as_deref().map(Lease::live_workspace)).await;
        workspace.flatten().ok_or_else(|| Error::lease_ended(id))
    }

    /// Call it before a lease's shim hears of a remote call, and keep the result until that is answered.
    /// It waits while a move is being judged, and fails if the lease has then begun to end.
    pub async fn let_call_in(&self, id: LeaseId, call: &ShimCall) -> Result<Option<CallUnderWay>> {
        let lease = self.0.table.get(id).ok_or_else(|| Error::lease_ended(id))?;
        let under_way = lease.door.enter().await;
        self.live_workspace(id).await?.add_callers(call.callers()?);
        Ok(call.is_turn().then_some(under_way))
    }

    /// Call it before the lease is found to be still live, and the command's start is confirmed.
    pub fn note_background_command(&self, id: LeaseId, pid: u32) {
        if let Some(lease) = self.0.table.get(id) {
            lease.note_background_command(pid);
        }
    }

    /// `counter` says for how long a lease has been stalled in all, which its release then reports.
    pub fn count_stalls_with<F>(&self, counter: impl Fn(LeaseId) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Duration> + Send + 'static,
    {
        let _ = self.0.stall_counter.set(Box::new(move |lease| counter(lease).boxed()));
    }

    /// A draining host is given no new sessions, and keeps those that it has.
    pub fn set_draining(&self, draining: bool) {
        self.0.draining.send_replace(draining);
        if !draining {
            self.0.drain_deadline.send_replace(None);
        }
    }

    pub fn is_draining(&self) -> bool {
        *self.0.draining.borrow()
    }

    fn begin_to_stop(&self) {
        let _no_order_meanwhile = self.0.drains.lock();
        self.0.is_stopping.store(true, Relaxed);
        self.set_draining(true);
    }

    /// Starts draining, and returns once every lease has left or `notice` is over.
    pub async fn give_notice(&self, notice: Duration) {
        const LOOK_INTERVAL: Duration = Duration::from_millis(100);
        self.begin_to_stop();
        let emptied = async {
            while !self.0.table.ids().is_empty() {
                sleep(LOOK_INTERVAL).await;
            }
        };
        let _ = timeout(notice, emptied).await;
    }

    /// Servers hear of it with the next heartbeat.
    pub fn set_power(&self, power: Power) {
        *self.0.power.lock() = Some(power);
    }

    /// Servers hear of it with the next heartbeat, which adds what the sessions have asked for.
    pub fn set_memory(&self, memory: Option<HostMemory>) {
        *self.0.memory.lock() = memory;
    }

    /// Servers hear of it with the next heartbeat, and then prefer every other host.
    pub fn set_has_lost_store(&self, is_so: bool) {
        self.0.has_lost_store.send_replace(is_so);
    }

    pub fn has_lost_store(&self) -> bool {
        *self.0.has_lost_store.borrow()
    }

    pub(crate) fn has_leases(&self) -> bool {
        self.0.table.count() > 0
    }

    pub(crate) fn hosts_in_cluster(&self) -> u32 {
        self.0.hosts_in_cluster.load(Relaxed)
    }

    /// Saves and freezes every mount, for a successor in this process to [`inherit`](Self::inherit).
    pub async fn hand_over(&self, patience: Duration) -> Result<(HostState, Standstill)> {
        hand_over::prepare(&self.0, patience).await
    }

    /// Lets whoever asked for a hand-over see why there was none.
    pub fn note_failed_hand_over(&self, cause: Error) {
        self.0.hand_overs.lock().fail(cause);
    }

    /// Saves, releases and unmounts every lease. Whatever is not saved within `patience` is
    /// dropped as in a crash, and the error says so.
    pub async fn shutdown(&self, patience: Duration) -> Result<()> {
        self.shutdown_unless(sleep(patience), patience).await
    }

    /// As [`Self::shutdown`], but it goes on saving until `give_up`. Only releases are left after
    /// `patience`.
    pub async fn shutdown_unless(
        &self,
        give_up: impl Future<Output = ()>,
        patience: Duration,
    ) -> Result<()> {
        self.begin_to_stop();
        let (leases, give_up) = (self.0.table.close(), give_up.shared());
        let pause = async |lease: &Arc<Lease>| {
            tokio::select! {
                biased;
                is_paused = lease.pause_to_stop(&self.0, patience) => is_paused,
                () = give_up.clone() => false,
            }
        };
        let mut pauses = Vec::new();
        for lease in &leases {
            pauses.push(pause(lease));
        }
        let mut unsaved = Vec::new();
        for (is_paused, lease) in join_all(pauses).await.into_iter().zip(&leases) {
            if !is_paused {
                let _ = self.0.revoke(lease.id);
                unsaved.push(lease.id.to_string());
            }
        }
        self.0.mounter.expect_none().await;
        self.0.stopped.cancel();
        self.0.tenures.close();
        self.0.tenures.wait().await;
        match unsaved.is_empty() {
            true => Ok(()),
            false => Err(Error::unavailable(format!("could not save {}", unsaved.join(", ")))),
        }
    }

    fn drain(&self, SetDraining { host, order }: SetDraining) -> Result<Result<Draining, u32>> {
        if host != self.0.run.name {
            return Err(SetDraining::astray(&host, &self.0.run.name));
        }
        // A successor would not hear of a change that is made during the hand-over.
        let _call = self.0.admit()?;
        let mut drains = self.0.drains.lock();
        if order.is_some_and(|it| !it.draining) && self.0.is_stopping.load(Relaxed) {
            return Err(Error::held(format!("{host} is stopping, so its drain cannot be undone")));
        }
        match order.map(|order| (drains.admit(order, self.0.run.run), order)) {
            Some((Ok(true), order)) => {
                self.set_draining(order.draining);
                if let Some(notice) = order.deadline_ms.map(Duration::from_millis) {
                    self.0.drain_deadline.send_replace(Some(Instant::now() + notice));
                }
            }
            Some((Err(turn), _)) => return Ok(Err(turn)),
            _ => {}
        }
        // The table also has the leases that are still being mounted.
        let (draining, leases) = (self.is_draining(), self.0.table.ids());
        let deadline_ms = self.0.notice().map(|left| left.as_millis() as u64);
        Ok(Ok(Draining { host, draining, deadline_ms, leases }))
    }

    async fn prepare(self, Prepare { files, mounts }: Prepare) -> Result<()> {
        let _call = self.0.admit()?;
        if !*self.0.draining.borrow() {
            self.0.mounter.expect(mounts as usize);
            if files.given.is_on_overlay() {
                self.0.mounter.expect_overlays(mounts as usize, self.0.config.limits.quota());
            }
        }
        self.0.hints.prepared(&files);
        Ok(())
    }

    /// Takes each step of a mount that can fail.
    async fn rehearse(self, call: Rehearse) -> Result<()> {
        let Rehearse { host, session, files, keeps_seat } = call;
        self.0.check_is(&host)?;
        let _call = self.0.admit()?;
        self.0.table.check_is_open()?;
        // No lease has this epoch, so a late copy of the call harms none.
        let stand_in = LeaseId { session, epoch: Epoch(0) };
        let let_in = self.0.let_in(stand_in, &files);
        for sandboxes in &self.0.sandboxes {
            sandboxes.mark_ending(stand_in);
            sandboxes.kill(stand_in).await;
        }
        let_in?;
        self.0.check_owner(&files).await?;
        self.0.mounter.reserve().await?;
        if keeps_seat { self.0.table.keep_seat(session, self.0.config.capacity) } else { Ok(()) }
    }

    async fn mount(self, Mount { host, grants }: Mount) -> Result<Vec<String>> {
        self.0.check_is(&host)?;
        // With no grants it only asks whether this run is alive.
        let _call = grants.first().map(|_| self.0.admit()).transpose()?;
        let mounts = grants.into_iter().map(|grant| async {
            let start = |grant| Lease::start(&self.0, grant, None);
            self.0.table.get_or_start(grant, start)?.path().await
        });
        join_all(mounts).await.into_iter().collect()
    }

    async fn flush(self, Flush { lease, then, ticket }: Flush) -> Result<Position> {
        let (table, _call) = (&self.0.table, self.0.admit()?);
        let _ = timeout(MOUNT_IN_TRANSIT, table.heard_of(lease)).await;
        let never_held = || Error::fenced(format!("this host does not hold lease {lease}"));
        match table.get_or_end(lease, Told::No { was_mounted: false }, never_held) {
            Ok(lease) => lease.flush(&self.0, then, ticket).await,
            Err(ending) => answer_after(lease, ending, then),
        }
    }
}

impl Shared {
    /// Acts on word that a lease is durably over, even in the middle of a hand-over.
    pub fn revoke(&self, id: LeaseId) -> Result<()> {
        let is_sealed = self.is_sealed.lock();
        if *is_sealed {
            // The successor's first heartbeat makes the leader say it again.
            return Err(being_upgraded());
        }
        let lost = || {
            // Only a server knows whether the session is still there to be resumed.
            Error::fenced(format!("lease {id} was lost"))
                .with_hint(format!("`forklog show {id}` says why"))
        };
        if let Ok(lease) = self.table.get_or_end(id, Told::Yes, lost) {
            lease.note_committed_end();
            lease.revoke(lost());
        }
        Ok(())
    }

    pub async fn stalled(&self, id: LeaseId) -> Duration {
        let counted = self.stall_counter.get().map(|counter| counter(id));
        OptionFuture::from(counted).await.unwrap_or_default()
    }

    /// Whether it is pausing all its leases. Until then, a pause is its caller's own wish.
    pub fn is_past_notice(&self) -> bool {
        self.notice() == Some(Duration::ZERO) || self.table.is_closed()
    }

    /// The time that is left until a drain's deadline.
    pub fn notice(&self) -> Option<Duration> {
        self.drain_deadline.borrow().map(|it| it.saturating_duration_since(Instant::now()))
    }

    fn admit(&self) -> Result<RwLockReadGuard<'_, ()>> {
        self.calls.try_read().map_err(|_| being_upgraded())
    }

    fn check_is(&self, run: &HostRun) -> Result<()> {
        match *run == self.run {
            true => Ok(()),
            false => Err(Error::fenced(format!("{} has restarted since the resume", run.name))),
        }
    }

    /// Lets commands run under a new lease.
    pub fn let_in(&self, lease: LeaseId, files: &Files) -> Result<()> {
        // Servers may not have heard yet.
        if *self.draining.borrow() {
            return Err(Error::unavailable("the host is draining"));
        }
        self.table.seat(lease, self.config.capacity)?;
        self.sandboxes.iter().try_for_each(|sandboxes| sandboxes.admit(lease, &files.given))
    }

    pub async fn check_owner(&self, files: &Files) -> Result<()> {
        let tree = || Tree::open(self.resources.chunks().clone(), &files.snapshot);
        match files.owner.is_some() && tree().image().await?.is_some() {
            true => Err(Owner::refusal_for_an_image()),
            false => Ok(()),
        }
    }

    pub fn owner_of(&self, files: &Files) -> Owner {
        files.owner.unwrap_or(self.config.owner)
    }
}

fn being_upgraded() -> Error {
    Error::unavailable("the host is being upgraded")
}
