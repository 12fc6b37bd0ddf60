//! A command's clock, which stops while forklog keeps the command waiting.
//!
//! [`Excuses`] has the rules. The clock gives it a reading of the host a few times a second, so a quick
//! command asks nothing. A host that does not answer stands still, and so has a machine on which the
//! clock itself wakes late.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::FOREVER;
use forklog_core::{Error, LeaseId, Result};
use forklog_host::Host;
use forklog_protocol::api::ExecOutcome;
use forklog_workspace::Waits;
use futures::FutureExt;
use parking_lot::Mutex;
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::LeaseMount;
pub use crate::excuses::Streams;
use crate::excuses::{Activity, Excuses, Reading};
use crate::grace::Grace;
use crate::pace::Pace;
use crate::registry::{
    ACCEPT_PAUSE, address, bind_patiently, is_listed, listen_async, registry_of,
};
use crate::shim::relay::shim_process;
use crate::threads::Threads;
use crate::wait_meter::WaitMeter;

const SOCKET: &str = "outages";
const TICK: Duration = Duration::from_millis(250);
/// How often the threads of a command that waits for nothing in its own mount are looked at.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// The host's count of an outage grows at least once in this time.
const COUNT_INTERVAL: Duration = Duration::from_millis(150);
/// A host that takes longer than this to answer has stood still, and so has a clock that wakes this
/// late. A host may take as long again to settle.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A lease that has more than this to save may itself be what fills the link to the store.
const BULK_BYTES: u64 = 1 << 20;
const MESSAGE_BYTES_MAX: u64 = 1024;

#[derive(Serialize, Deserialize)]
struct Question {
    lease: LeaseId,
    /// Whether the command's output is full, or its input open and empty.
    is_backed_up: bool,
    /// Whether to wait until a silent service has answered or counts as failing.
    settles: bool,
    /// Whether it only wants the waits, and must start no look at the store.
    #[serde(default)]
    is_passive: bool,
}

/// How long a command may run, and how long it may be kept waiting besides.
#[derive(Clone, Copy)]
pub struct Limits {
    pub time_limit: Option<Duration>,
    /// It matters only with a time limit, which it makes certain to return. The longer of the two
    /// is for how long the command may wait with no progress.
    pub timeout: Duration,
    /// For how long its waits are left out in full, with their price.
    pub grace: Duration,
    /// Whether the time limit kills only the command's process group.
    pub spares_daemons: bool,
}

impl Limits {
    pub fn new(time_limit: Option<Duration>, timeout: Duration) -> Self {
        Self { time_limit, timeout, grace: Duration::ZERO, spares_daemons: false }
    }
}

pub struct Clock {
    registry: Arc<File>,
    lease: LeaseId,
    limits: Limits,
    /// Whether a host that stands still may hold the caller past the time limit. A remote caller
    /// could not be told anything sooner.
    outwaits_host: bool,
    started: Instant,
    /// For how long the host or the machine has stood still, as far as that is over.
    stood: Duration,
    /// How much of that was over at the last reading.
    stood_before: Duration,
    excuses: Excuses,
    grace: Grace,
    watch: Option<Watch>,
    answered: Instant,
    asked: Option<Instant>,
}

/// The processes whose threads must all sleep for a command to be idle.
struct Watch {
    root: Pid,
    look: fn(Pid) -> Threads,
    last: Option<(Instant, Threads)>,
    /// A look that a process has held up.
    unfinished: Option<JoinHandle<Threads>>,
}

impl Watch {
    async fn activity(&mut self, is_needed: bool) -> Activity {
        let is_recent = |(at, found): &(Instant, Threads)| {
            at.elapsed() < LOOK_INTERVAL && found.in_sync().is_empty()
        };
        self.unfinished.take_if(|look| look.is_finished());
        if self.unfinished.is_some() || !is_needed && self.last.as_ref().is_some_and(is_recent) {
            return Activity::Busy;
        }
        let Self { root, look, .. } = *self;
        let look = self.unfinished.insert(spawn_blocking(move || look(root)));
        let Ok(Ok(now)) = timeout(TICK, look).await else { return Activity::Busy };
        let (_, before) = self.last.take().unwrap_or((Instant::now(), Threads::Busy));
        let activity = match now.in_sync().iter().any(|it| before.in_sync().contains(it)) {
            true => Activity::StuckInSync,
            false if now == Threads::Busy => Activity::Busy,
            false => Activity::Idle,
        };
        (self.last, self.unfinished) = (Some((Instant::now(), now)), None);
        activity
    }
}

impl Clock {
    pub fn start(registry: Arc<File>, lease: LeaseId, limits: Limits, outwaits_host: bool) -> Self {
        let started = Instant::now();
        Self {
            registry,
            lease,
            limits,
            outwaits_host,
            started,
            stood: Duration::ZERO,
            stood_before: Duration::ZERO,
            excuses: Excuses::default(),
            grace: Grace::up_to(limits.grace),
            watch: None,
            answered: started,
            asked: None,
        }
    }

    pub fn meter_waits(&self) -> WaitMeter {
        WaitMeter::start(self.registry.clone(), self.lease)
    }

    pub fn spares_daemons(&self) -> bool {
        self.limits.spares_daemons
    }

    /// The command counts as busy unless `root` and all its descendants sleep. With no time limit that
    /// decides nothing, and is not looked into.
    pub fn watch(&mut self, root: Option<Pid>) {
        let root = self.limits.time_limit.and(root);
        self.watch =
            root.map(|root| Watch { root, look: Threads::of, last: None, unfinished: None });
    }

    /// Adds its measurements to an outcome.
    pub fn stamp(&self, outcome: ExecOutcome) -> ExecOutcome {
        outcome.after_waiting(self.waited(), self.outages())
    }

    /// For how long it has been stopped.
    fn waited(&self) -> Duration {
        self.stood + self.silence() + self.excuses.total() + self.grace.given()
    }

    /// For how long outages have kept the lease waiting.
    fn outages(&self) -> Duration {
        self.stood + self.silence() + self.excuses.felt_outages()
    }

    fn silence(&self) -> Duration {
        self.asked.map(|asked| asked.elapsed()).filter(|it| *it > SILENCE_MAX).unwrap_or_default()
    }

    pub fn elapsed(&self) -> Duration {
        self.started
            .elapsed()
            .saturating_sub(self.stood + self.excuses.total() + self.grace.given())
    }

    pub fn has_credit(&self) -> bool {
        self.excuses.has_credit()
    }

    /// Takes back the credit of a command that has ended. If it has then passed its limit, returns
    /// what [`Self::run_out`] would. Nothing shows whether it has read the input's end, so an outcome
    /// that turns on that is not scored.
    pub fn settle_credit(&mut self, streams: Streams) -> Option<Result<()>> {
        self.excuses.note_input(streams);
        let had_credit = self.has_credit();
        self.excuses.take_credit_back();
        let used = self.started.elapsed().saturating_sub(self.waited());
        let is_overdue = had_credit && self.limits.time_limit.is_some_and(|limit| used >= limit);
        is_overdue.then(|| match streams.is_input_spent {
            true => Err(Error::interrupted(
                "the command passed its time limit, and an outage may have held up the end of its input",
            )
            .with_hint("do not score it, since nothing shows whether it was waiting for that")),
            false => Ok(()),
        })
    }

    /// Returns at the time limit, or fails as `interrupted`.
    pub async fn run_out(&mut self, streams: impl Fn() -> Streams) -> Result<()> {
        self.run_until(self.limits.time_limit.unwrap_or(FOREVER), streams).await
    }

    /// Returns once it shows `end`, or fails as `interrupted`. It may be dropped and called again.
    pub async fn run_until(&mut self, end: Duration, streams: impl Fn() -> Streams) -> Result<()> {
        (self.stood, self.asked) = (self.stood + self.silence(), None);
        loop {
            self.sleep(TICK.min(end.saturating_sub(self.elapsed()))).await;
            let is_waiting = self.ask(end, streams(), false).await?;
            if self.elapsed() >= end && is_waiting {
                // The wait may be for an outage that is too young to have been recognised.
                self.sleep(COUNT_INTERVAL).await;
                self.ask(end, streams(), true).await?;
            }
            if self.elapsed() >= end {
                return Ok(());
            }
            if self.patience().is_zero() {
                return Err(self.interrupted("the store, the servers or its host kept it waiting"));
            }
        }
    }

    async fn sleep(&mut self, time: Duration) {
        let due = Instant::now() + time;
        sleep_until(due).await;
        if due.elapsed() > SILENCE_MAX {
            self.stood += due.elapsed();
        }
    }

    /// For how much longer it may be stopped.
    fn patience(&self) -> Duration {
        let Limits { time_limit, timeout, .. } = self.limits;
        let waited = self.stood + self.excuses.without_progress();
        time_limit.map_or(FOREVER, |limit| timeout.max(limit).max(TICK).saturating_sub(waited))
    }

    /// Returns whether the lease is waiting.
    async fn ask(&mut self, end: Duration, streams: Streams, settles: bool) -> Result<bool> {
        // To say so has the host ask a server, which an idle shell should not keep doing.
        let is_input_awaited = streams.is_input_awaited && self.limits.time_limit.is_some();
        let is_backed_up = streams.is_output_full || is_input_awaited;
        let question = Question { lease: self.lease, is_backed_up, settles, is_passive: false };
        let usual = SILENCE_MAX * (1 + u32::from(settles));
        let left = if self.outwaits_host { FOREVER } else { end.saturating_sub(self.elapsed()) };
        let asked = *self.asked.insert(Instant::now());
        let answer = timeout(self.patience().min(left).max(usual), ask(&self.registry, &question));
        let reading = answer.await.map_err(|_| self.interrupted("its host did not answer"))?;
        let answered = Instant::now();
        self.asked = None;
        self.stood += Some(answered - asked).filter(|it| *it > usual).unwrap_or_default();
        let may_gain = self.excuses.is_overdue(&reading)
            || !self.grace.is_spent() && self.excuses.has_waited(&reading);
        let activity = match &mut self.watch {
            Some(watch) => watch.activity(may_gain).await,
            None => Activity::Busy,
        };
        let stood = self.stood - std::mem::replace(&mut self.stood_before, self.stood);
        let interval = (answered - self.answered).saturating_sub(stood);
        self.answered = answered;
        let streams = Streams { is_input_awaited, ..streams };
        let excuses = &mut self.excuses;
        let (waited, excused) = (excuses.in_mount(), excuses.total());
        excuses.note(reading, (interval, stood), streams, activity);
        let is_idle = activity != Activity::Busy;
        self.grace.note(excuses.in_mount() - waited, excuses.total() - excused, is_idle);
        self.grace.note_totals(excuses.total(), excuses.felt_outages());
        if self.grace.is_undecided()
            && reading.waits.longest.is_some()
            && self.has_waited_since(answered).await
        {
            self.grace.note_computation();
        }
        Ok(is_backed_up || reading.stands_still || reading.waits.longest.is_some())
    }

    /// Whether one request has been waiting in the mount for all that time.
    async fn has_waited_since(&self, then: Instant) -> bool {
        let time = then.elapsed();
        let waits = timeout(TICK, waits_of(&self.registry, self.lease)).await;
        waits.is_ok_and(|it| it.longest >= Some(time))
    }

    fn interrupted(&self, cause: &str) -> Error {
        let waited = self.waited().as_secs_f64();
        Error::interrupted(format!("the command was killed after {cause} for {waited:.1} s"))
            .with_hint("do not score it; part of its writes may be in the workspace")
    }
}

/// For how long the lease's programs have waited in its mount so far.
pub async fn waits_of(registry: &File, lease: LeaseId) -> Waits {
    ask(registry, &Question { lease, is_backed_up: false, settles: false, is_passive: true })
        .await
        .waits
}

/// A clock for each lease whose caller keeps limits of its own. It sees background processes too.
#[derive(Default)]
pub struct LeaseClocks(Arc<Mutex<HashMap<LeaseId, (Instant, LeaseWaits)>>>);

#[derive(Clone, Copy, Default)]
pub struct LeaseWaits {
    /// For how long outages have kept it waiting.
    pub outages: Duration,
    /// For how long the clock of a command with a time limit would have been stopped.
    pub excused: Duration,
    /// How much more would have been given back to one with no bound on its grace.
    pub latency: Duration,
}

impl LeaseClocks {
    /// The first call starts the lease's clock, which runs until the lease ends.
    pub fn waited(&self, mount: LeaseMount) -> io::Result<LeaseWaits> {
        let (mut readings, lease) = (self.0.lock(), mount.lease);
        if let Some(&(taken, waits)) = readings.get(&lease) {
            // A host that has just been thawed may answer before its clock has woken.
            let late = taken.elapsed().saturating_sub(TICK);
            let stood = if late > SILENCE_MAX { late } else { Duration::ZERO };
            let (outages, excused) = (waits.outages + stood, waits.excused + stood);
            return Ok(LeaseWaits { outages, excused, ..waits });
        }
        let limits = Limits { grace: FOREVER, ..Limits::new(Some(FOREVER), FOREVER) };
        let mut clock =
            Clock::start(File::open(registry_of(&mount.mount_dir))?.into(), lease, limits, true);
        readings.insert(lease, (Instant::now(), LeaseWaits::default()));
        let readings = self.0.clone();
        tokio::spawn(async move {
            while is_listed(&clock.registry, lease) {
                if clock.watch.is_none() {
                    clock.watch(shim_process(&mount).await);
                    // The shim's own work is no computation of the task's.
                    clock.watch.iter_mut().for_each(|it| it.look = Threads::below);
                }
                let _ = clock.ask(FOREVER, Streams::default(), false).await;
                // The host may also have been frozen during the look at the threads.
                let looked = clock.answered.elapsed();
                clock.stood += if looked > SILENCE_MAX { looked } else { Duration::ZERO };
                let (outages, latency) = (clock.outages(), clock.grace.given());
                let waits = LeaseWaits { outages, excused: clock.waited() - latency, latency };
                readings.lock().insert(lease, (Instant::now(), waits));
                clock.sleep(TICK).await;
            }
            readings.lock().remove(&lease);
        });
        Ok(LeaseWaits::default())
    }
}

async fn ask(registry: &File, question: &Question) -> Reading {
    let exchange = async || {
        let mut socket = UnixStream::connect(address(registry, SOCKET)).await?;
        send(&mut socket, question).await?;
        receive(&mut socket).await
    };
    loop {
        match exchange().await {
            Ok(answer) => return answer,
            // The host has removed its registry, so the end of the lease is killing the command.
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Reading::default(),
            Err(_) => sleep(ACCEPT_PAUSE).await,
        }
    }
}

/// Answers the clocks of all the host's commands, for as long as the runtime lasts.
pub fn serve(host: Host, pace: Arc<Pace>, mount_dir: &Path) -> io::Result<()> {
    let listener = bind_patiently(mount_dir, SOCKET, listen_async)?;
    tokio::spawn(async move {
        let listener = listener.await;
        loop {
            match listener.accept().await {
                Ok((caller, _)) => _ = tokio::spawn(answer(host.clone(), pace.clone(), caller)),
                Err(_) => sleep(ACCEPT_PAUSE).await,
            }
        }
    });
    Ok(())
}

async fn answer(host: Host, pace: Arc<Pace>, mut caller: UnixStream) -> io::Result<()> {
    let Question { lease, is_backed_up, settles, is_passive } =
        timeout(SILENCE_MAX, receive(&mut caller)).await??;
    // The end of a lease kills its commands.
    let waits = |should_confirm| host.waits_of(lease, should_confirm).unwrap_or_default();
    let is_waiting = waits(is_backed_up).longest.is_some() || is_backed_up;
    let workspace = host.live_workspace(lease).now_or_never().and_then(Result::ok);
    let is_light = workspace.as_ref().is_some_and(|it| it.unsaved_bytes() <= BULK_BYTES);
    if is_light && is_waiting && !is_passive {
        pace.look();
    }
    let outages = if settles { host.outages().settled().await } else { host.outages().total() };
    let (standstills, stands_still) = host.standstills();
    let reading = Reading {
        outages: outages + standstills,
        stands_still,
        slow_time: pace.slow_time() + host.outages().slow_log_time(),
        is_light,
        waits: waits(false),
        uploaded_bytes: workspace.map_or(0, |it| it.uploaded_bytes()),
        has_traffic: host.outages().has_traffic(),
    };
    send(&mut caller, &reading).await
}

async fn send(socket: &mut UnixStream, message: &impl Serialize) -> io::Result<()> {
    socket.write_all(&serde_json::to_vec(message)?).await?;
    socket.shutdown().await
}

async fn receive<T: serde::de::DeserializeOwned>(socket: &mut UnixStream) -> io::Result<T> {
    let mut bytes = Vec::new();
    socket.take(MESSAGE_BYTES_MAX).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}
