//! A command's clock, which runs by the wall clock and stops while its lease is stalled.
//!
//! [`stalls`] has the rule, and the host counts by it. The clock reads the lease's counts soon
//! after the command's start, a few times a second from then on, and at its end.

mod neighbours;
mod own_load;
mod stall_watch;
mod stalls;
mod sync_callers;

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::FOREVER;
use forklog_core::{Error, LeaseId, Result, STALL_MIN};
use forklog_protocol::api::ExecOutcome;
use forklog_workspace::Waits;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep, timeout};

pub use self::stall_watch::StallWatch;
use self::stalls::{Stalls, TimeUsed};
use crate::network::frames;
use crate::registry::{ACCEPT_PAUSE, address};

const SOCKET: &str = "outages";
const READ_INTERVAL: Duration = Duration::from_millis(250);
/// The first reading waits this long, so that a quick command needs only its last.
const READ_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// A host always gets this long to answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const MESSAGE_BYTES_MAX: u64 = 1024;

#[derive(Serialize, Deserialize)]
struct Question {
    lease: LeaseId,
    streams: Streams,
}

/// What a command's streams need of its caller, who can reach them only through the servers.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Streams {
    pub is_output_full: bool,
    /// Whether its input is open, and the shim has none to give it.
    pub is_input_awaited: bool,
    /// For how long its full output has waited for a reader that was to keep asking, and has not.
    #[serde(default)]
    pub deserted_for: Duration,
}

/// A lease's counts.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Reading {
    stalls: Stalls,
    /// For how long stalls have held back its frames or forwarded bytes.
    traffic_stalled: Duration,
    /// The age of a silence that has held them back, and may yet prove to be a stall.
    traffic_doubt: Duration,
    /// For how long cuts have held up its callers, which stops no clock of its own.
    calls_held: Duration,
    /// Whether it would be stalled if it waited now.
    is_in_stall: bool,
    waits: Waits,
}

/// How long a command may run, and how long it may be stalled besides.
#[derive(Clone, Copy)]
pub struct Limits {
    pub time_limit: Option<Duration>,
    /// It matters only with a time limit, which it makes certain to return. The longer of the two
    /// is for how long the command may be stalled.
    pub timeout: Duration,
    /// Whether the time limit kills only the command's process group.
    pub spares_daemons: bool,
    pub no_grace: bool,
}

impl Limits {
    pub fn new(time_limit: Option<Duration>, timeout: Duration) -> Self {
        Self { time_limit, timeout, spares_daemons: false, no_grace: false }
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
    /// The first reading and the latest.
    readings: Option<(Reading, Reading)>,
    /// Whether the command may have run past its limit while the clock waited for its host's word.
    may_be_late: bool,
    has_lacked_input: bool,
    /// When the latest reading arrived.
    read_at: Instant,
    /// Whether its container's frames have waited long between two readings that had a stall between them.
    has_lacked_network: bool,
}

impl Clock {
    pub fn start(registry: Arc<File>, lease: LeaseId, limits: Limits, outwaits_host: bool) -> Self {
        Self {
            registry,
            lease,
            limits,
            outwaits_host,
            started: Instant::now(),
            readings: None,
            may_be_late: false,
            has_lacked_input: false,
            read_at: Instant::now(),
            has_lacked_network: false,
        }
    }

    pub fn spares_daemons(&self) -> bool {
        self.limits.spares_daemons
    }

    pub fn gives_grace(&self) -> bool {
        !self.limits.no_grace
    }

    pub fn elapsed(&self) -> Duration {
        self.used(self.started.elapsed()).at_most
    }

    fn used(&self, wall: Duration) -> TimeUsed {
        let (first, last) = self.readings.unwrap_or_default();
        TimeUsed::after(wall, first.stalls.total, last.stalls)
    }

    /// Returns at the time limit, or fails as `interrupted`.
    pub async fn run_out(&mut self, streams: impl Fn() -> Streams) -> Result<()> {
        self.run_until(self.limits.time_limit.unwrap_or(FOREVER), streams).await?;
        self.check_input()
    }

    /// Returns once it shows `end`, or fails as `interrupted`. It may be dropped and called again.
    pub async fn run_until(&mut self, end: Duration, streams: impl Fn() -> Streams) -> Result<()> {
        loop {
            let left = end.saturating_sub(self.used(self.started.elapsed()).at_least);
            let pause = if self.readings.is_some() { READ_INTERVAL } else { Duration::ZERO };
            sleep(pause.min(left).max(READ_INTERVAL_MIN)).await;
            self.may_be_late = true;
            let patience = if self.outwaits_host { FOREVER } else { left };
            self.read(streams(), patience).await?;
            let used = self.used(self.started.elapsed());
            self.may_be_late = used.at_most + READ_INTERVAL >= end;
            self.check_traffic()?;
            if used.at_least >= end {
                return Ok(());
            }
            if self.patience().is_zero() {
                let stalled = used.stalled.as_secs_f64();
                return Err(killed(format!("it had been stalled for {stalled:.1} s")));
            }
        }
    }

    /// Call it as the command exits. If it was past its limit by then, and was only left running for a
    /// silence that has not proved to be a stall, this returns what [`Self::run_out`] would have.
    pub async fn verdict_if_late(&mut self) -> Option<Result<()>> {
        let (wall, limit) = (self.started.elapsed(), self.limits.time_limit?);
        if !self.may_be_late || self.used(wall).at_most < limit {
            return None;
        }
        match self.read(Streams::default(), self.last_patience()).await {
            Ok(()) => (self.used(wall).at_most >= limit).then(|| self.check_input()),
            Err(silent) => Some(Err(silent)),
        }
    }

    /// Call it when a command on an overlay has failed. Nothing can make a sync call wait there, so frames
    /// can be held for a save of any size, and the command may have met its own timeouts for that.
    pub async fn check_large_saves(&mut self) -> Result<()> {
        let span = self.started.into_std()..std::time::Instant::now();
        loop {
            match frames::were_held_in(&span) {
                Some(false) => return Ok(()),
                Some(true) => {
                    let cause = "the command failed after a long save had held back its network";
                    return Err(Error::interrupted(cause).with_hint(
                        "do not score it; with --file-system fuse, a sync call waits for such a save",
                    ));
                }
                // Its outcome would have to wait for the same save.
                None => sleep(READ_INTERVAL_MIN).await,
            }
        }
    }

    /// Takes the last reading. A clock that cannot wait for a silent host leaves the measurements out, and
    /// the lease in doubt, which its caller finds out by itself.
    pub async fn stop(&mut self) -> Result<()> {
        let ended = Instant::now();
        loop {
            let waited = ended.elapsed();
            if let Err(silent) = self.read(Streams::default(), self.last_patience()).await {
                return if self.outwaits_host { Err(silent) } else { Ok(()) };
            }
            self.check_traffic()?;
            // A program may give up early in a silence that holds its traffic, so that one is waited out.
            if self.readings.is_none_or(|(_, last)| last.traffic_doubt <= waited) {
                return Ok(());
            }
            sleep(READ_INTERVAL_MIN).await;
        }
    }

    /// Asks for how long the lease has been stalled in all, and judges no command.
    pub async fn ask_lease_stalled(mut self) -> Result<Duration> {
        self.read(Streams::default(), self.last_patience()).await.map(|()| self.lease_stalled())
    }

    /// For how long the lease had been stalled in all, at the last reading.
    pub fn lease_stalled(&self) -> Duration {
        self.readings.map(|(_, last)| last.stalls.total + last.calls_held).unwrap_or_default()
    }

    /// Adds its measurements to an outcome.
    pub fn stamp(&self, outcome: ExecOutcome) -> ExecOutcome {
        let unless_zero = |time| Some(seconds(time)).filter(|it| *it > 0.0);
        let waited = |of: fn(&Waits) -> Duration| {
            let (first, last) = self.readings?;
            Some(seconds(of(&last.waits).saturating_sub(of(&first.waits))))
        };
        let stalled = self.used(self.started.elapsed()).stalled;
        ExecOutcome {
            waited_seconds: seconds(stalled),
            outage_seconds: unless_zero(stalled),
            lease_outage_seconds: unless_zero(self.lease_stalled()),
            read_seconds: waited(Waits::reading),
            save_seconds: waited(|it| it.saving),
            ..outcome
        }
    }

    /// For how much longer it may be stalled.
    fn patience(&self) -> Duration {
        let Limits { time_limit, timeout, .. } = self.limits;
        let stalled = self.used(self.started.elapsed()).stalled;
        time_limit.map_or(FOREVER, |limit| timeout.max(limit).saturating_sub(stalled))
    }

    fn last_patience(&self) -> Duration {
        if self.outwaits_host { FOREVER } else { Duration::ZERO }
    }

    async fn read(&mut self, streams: Streams, patience: Duration) -> Result<()> {
        // To say so has the host ask a server, which an idle shell should not keep doing.
        let is_input_awaited = streams.is_input_awaited && self.limits.time_limit.is_some();
        let streams = Streams { is_input_awaited, ..streams };
        let question = Question { lease: self.lease, streams };
        let patience = self.patience().min(patience).max(ANSWER_TIMEOUT);
        let Ok(answer) = timeout(patience, ask(&self.registry, &question)).await else {
            let silence = patience.as_secs_f64();
            return Err(killed(format!("its host did not answer for {silence:.1} s")));
        };
        let (first, last) = self.readings.get_or_insert_with(|| {
            // A host that was frozen as the command started has counted that already.
            let late = Some(self.started.elapsed()).filter(|it| *it >= STALL_MIN);
            let total = answer.stalls.total.saturating_sub(late.unwrap_or_default());
            let first = Reading { stalls: Stalls { total, ..answer.stalls }, ..answer };
            (first, first)
        });
        let since = std::mem::replace(&mut self.read_at, Instant::now());
        self.has_lacked_network |=
            answer.stalls.total > last.stalls.total && frames::were_held(since.into_std());
        // The counts of a lease that is ending are gone, and the command keeps what it had.
        if answer.stalls.total >= last.stalls.total.max(first.stalls.total) {
            *last = answer;
        }
        self.has_lacked_input |= is_input_awaited && answer.is_in_stall;
        Ok(())
    }

    /// Programs see their own timeouts while their traffic is held, whatever this clock does.
    fn check_traffic(&self) -> Result<()> {
        let (first, last) = self.readings.unwrap_or_default();
        match self.has_lacked_network || last.traffic_stalled > first.traffic_stalled {
            true => Err(killed("a stall held back its container's network".into())),
            false => Ok(()),
        }
    }

    /// Nothing shows whether a command is waiting for its input. To stop the clock would give a sleeper
    /// time, and to score the timeout would blame a reader, so it does neither.
    fn check_input(&self) -> Result<()> {
        match self.has_lacked_input {
            true => Err(killed("its time limit, but a stall may have held up its input".into())),
            false => Ok(()),
        }
    }
}

/// As outcomes give a time, to the millisecond.
pub fn seconds(time: Duration) -> f64 {
    time.as_millis() as f64 / 1e3
}

fn killed(cause: String) -> Error {
    Error::interrupted(format!("the command was killed after {cause}"))
        .with_hint("do not score it; part of its writes may be in the workspace")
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

async fn send(socket: &mut UnixStream, message: &impl Serialize) -> io::Result<()> {
    socket.write_all(&serde_json::to_vec(message)?).await?;
    socket.shutdown().await
}

async fn receive<T: serde::de::DeserializeOwned>(socket: &mut UnixStream) -> io::Result<T> {
    let mut bytes = Vec::new();
    socket.take(MESSAGE_BYTES_MAX).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}
