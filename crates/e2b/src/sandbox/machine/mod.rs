//! Decides a sandbox's next step, for its owner's calls, its deadline and its moves alike. It does no I/O.
//!
//! Any number of fronts act on one sandbox, each on what it has last read. So the [`Phase`] and the [`End`] are
//! labels, and every change names the phase and the epoch on which it was decided. If those no longer hold, the
//! cluster refuses it, and the front reads and decides again. The phase is written first and the lease follows, so
//! any front can finish what another has begun:
//!
//! ```text
//! Starting -> Running -> Paused or Kept -> Waking -> Running
//!                                          Waking <-> Unwoken
//! ```
//!
//! Only a `Starting` or `Running` sandbox is ever deleted here, at a deadline that is still its own.

#[cfg(test)]
mod tests;

use forklog_core::Epoch;
use forklog_protocol::api::LeftBehind;
use serde::{Deserialize, Serialize};

use crate::envd::HELPER_NAME;

/// How far the deadline is kept ahead while a sandbox starts or wakes, and so for how long that outlives its caller.
pub const GRACE_MS: u64 = 60_000;
pub const UNKNOWN_LOSSES: &str = "whatever processes it had";
/// It bounds a label.
const LOST_BYTES_MAX: usize = 80;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is new, and is waiting for a place or for its ready command.
    Starting,
    Running,
    Paused {
        /// Whether the caller expects its processes back.
        full: bool,
        /// What a pause at the deadline has lost, when there was nobody to refuse.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        lost: Option<String>,
    },
    /// Its lease has ended with no pause of a front's, and it is kept as that left it.
    Kept,
    /// It counts as paused until it has a later lease than this one, and that is ready.
    Waking(Epoch),
    /// A waking was given up. Nobody has used its leases, so it does not matter how they ended.
    Unwoken,
}

impl Phase {
    /// Whether it should have no lease, and has no deadline.
    pub fn is_at_rest(&self) -> bool {
        matches!(self, Self::Paused { .. } | Self::Kept | Self::Unwoken)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct End {
    /// In milliseconds since 1970.
    pub at: u64,
    /// The timeout that was asked for. Fronts before 0.9 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seconds: Option<u32>,
    /// Whether `at` is put off by however long the session's making waited in the queue.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub floats: bool,
}

impl End {
    pub fn after(now: u64, seconds: u32) -> Self {
        Self { at: now + u64::from(seconds) * 1000, seconds: Some(seconds), floats: false }
    }

    /// For a sandbox that will get all its `seconds` once it is ready.
    pub fn until_ready(phase: &Phase, now: u64, seconds: u32) -> Self {
        let end = Self::after(now, seconds);
        Self { at: GRACE_MS + if *phase == Phase::Starting { end.at } else { now }, ..end }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AutoPause {
    Full,
    Files,
}

/// The session's last lease, apart from those that no host could mount.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Lease {
    None,
    Mounting,
    Held,
    /// `lost` is what its host found at the last moment, which may have been started since a front looked.
    Paused {
        lost: Option<String>,
    },
    /// It has left a draining host with all its files. `lost` is what a pause would have been refused for, and
    /// `obstacle` is anything by which the sandbox could tell that it has moved.
    Drained {
        lost: Option<String>,
        obstacle: Option<String>,
    },
    /// Its last writes may be gone, for this reason.
    Lost(&'static str),
}

/// What a front knows of a sandbox. Any of it may be out of date.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Facts {
    pub phase: Phase,
    pub end: End,
    pub epoch: Epoch,
    pub lease: Lease,
    /// Without it, the sandbox is killed at its deadline.
    pub on_timeout: Option<AutoPause>,
    /// Whether somebody has accepted that only its files are kept.
    pub is_waived: bool,
    /// Whether its lease should leave its host.
    pub is_leaving: bool,
    /// These two are found only when a step asks for them, and are about the present lease.
    pub losses: Option<Losses>,
    pub is_ready: bool,
}

/// What a lease has that no save keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Losses {
    pub own: Option<String>,
    /// A failure of the machine's, of which a new lease would not tell.
    pub failure: Option<String>,
}

impl Losses {
    /// The front's own helpers do not count, since their callers hear of their end, and nor does the template's
    /// service, which every lease starts.
    pub fn of(left: &LeftBehind) -> Self {
        let processes = Vec::from_iter(left.processes.iter().filter(|it| *it != HELPER_NAME));
        let processes = (!processes.is_empty()).then(|| format!("its processes {processes:?}"));
        let files = (!left.files.is_empty()).then(|| format!("its writes to {:?}", left.files));
        let own =
            processes.into_iter().chain(files).reduce(|one, other| format!("{one} and {other}"));
        Self { own, failure: left.interrupted.clone() }
    }

    pub fn any(&self) -> Option<String> {
        self.own
            .clone()
            .or_else(|| Some(format!("word of this failure: {}", self.failure.as_ref()?)))
    }
}

/// A sandbox as its callers see it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum State {
    /// It is waiting for its first lease, a mount or its ready command.
    Starting,
    Running,
    /// `lost` is what its owner expects to find again, and will not.
    Paused {
        lost: Option<String>,
    },
    /// A drain has paused it and taken nothing that it could notice, so it goes on once it is used.
    Moving,
    /// A drain or an operator has saved its files, and taken these.
    Evicted(String),
    Lost(&'static str),
}

impl Facts {
    pub fn state(&self) -> State {
        match (&self.phase, &self.lease) {
            (Phase::Waking(_) | Phase::Unwoken, _) => State::Paused { lost: None },
            (_, Lease::Lost(why)) => State::Lost(why),
            (Phase::Paused { full, lost }, lease) => {
                let found = match lease {
                    Lease::Drained { lost, .. } | Lease::Paused { lost } => lost.clone(),
                    _ => None,
                };
                State::Paused { lost: lost.clone().or(found).filter(|_| *full && !self.is_waived) }
            }
            (_, Lease::Drained { obstacle: Some(lost), .. }) => State::Evicted(lost.clone()),
            // Somebody has paused the lease from outside, and nothing tells what it had.
            (_, Lease::Paused { .. }) if !self.is_waived => State::Evicted(UNKNOWN_LOSSES.into()),
            (Phase::Kept, _) | (_, Lease::Paused { .. }) => State::Paused { lost: None },
            (_, Lease::Drained { .. }) => State::Moving,
            (Phase::Running, Lease::Held) => State::Running,
            (Phase::Starting | Phase::Running, _) => State::Starting,
        }
    }

    /// Takes in a `step` that the cluster has confirmed, which saves reading again.
    pub fn apply(&mut self, step: &Step) {
        match step {
            Step::Write(Write { phase, end, .. }) => {
                self.phase = phase.clone().unwrap_or(self.phase.clone());
                self.end = end.unwrap_or(self.end);
            }
            Step::EndLease => self.lease = Lease::Paused { lost: None },
            Step::AwaitReady => self.is_ready = true,
            _ => {}
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    /// Asks only for the state.
    Look,
    /// Wants a running sandbox to work in. One that is paused is woken for `wakes` seconds, if that is given.
    Enter {
        wakes: Option<u32>,
    },
    /// Wants it running, with at least this long to live. `reboots` accepts whatever it has lost.
    Connect {
        seconds: u32,
        reboots: bool,
    },
    /// As `Connect`, but wakes nothing.
    Refresh {
        seconds: u32,
    },
    SetTimeout {
        seconds: u32,
    },
    Pause {
        full: bool,
    },
    /// Asks whether a fork or a snapshot may be made.
    Copy {
        full: bool,
    },
    /// Says that somebody is still waiting for it to be ready. Only its creator knows that it `is_new`.
    Postpone {
        is_new: bool,
    },
    /// Takes it off a draining host, if it could not tell.
    Move,
    /// Sees to this deadline, which the sender has found to be past, if the sandbox still has it.
    Expire(End),
}

/// How far a request has come.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Progress {
    pub arrived: u64,
    /// Whether a write of its own has been confirmed.
    pub has_written: bool,
    /// The deadline that it has last tried to replace.
    tried: Option<End>,
}

impl Progress {
    pub fn new(arrived: u64) -> Self {
        Self { arrived, has_written: false, tried: None }
    }

    pub fn note(&mut self, facts: &Facts, write: &Write, is_confirmed: bool) {
        self.has_written |= is_confirmed && !write.is_upkeep();
        self.tried = (write.phase.is_none() && write.needs_same_end).then_some(facts.end);
    }
}

/// All but the first two happen only if the phase and the epoch are still as they were read, or else name the lease.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Answer(Result<(), Denial>),
    /// Finds the [`Facts::losses`].
    Survey,
    Write(Write),
    EndLease,
    Resume,
    /// Moves the lease to another host if the sandbox could not tell, or finishes such a move.
    Move,
    AwaitReady,
    /// It needs the same phase and deadline, under any epoch.
    Delete,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Write {
    pub phase: Option<Phase>,
    pub end: Option<End>,
    pub needs_same_end: bool,
}

impl Write {
    /// Whether it only records what has happened, whoever has asked.
    pub fn is_upkeep(&self) -> bool {
        self.phase == Some(Phase::Kept)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Denial {
    /// The sandbox's state does not allow it.
    State(State),
    AlreadyPaused,
    WouldLose(Losses),
}

const DONE: Step = Step::Answer(Ok(()));

pub fn step(facts: &Facts, request: Request, progress: &Progress, now: u64) -> Step {
    let (state, phase) = (facts.state(), &facts.phase);
    let refusal = || Step::Answer(Err(Denial::State(facts.state())));
    let has_stray_lease = phase.is_at_rest() && facts.lease == Lease::Held;
    let is_running = *phase == Phase::Running && matches!(state, State::Running | State::Moving);
    let shows_as_paused = matches!(state, State::Paused { .. } | State::Evicted(_));
    // Nobody is told that it is paused while its deadline could still delete it.
    if shows_as_paused && matches!(phase, Phase::Starting | Phase::Running) {
        return turn_to(Phase::Kept);
    }
    match request {
        Request::Look => DONE,
        Request::Move | Request::Enter { .. } if state == State::Moving => Step::Move,
        Request::Move | Request::Enter { .. } if state == State::Running && facts.is_leaving => {
            Step::Move
        }
        Request::Move => DONE,
        Request::Enter { .. } if state == State::Running => DONE,
        Request::Enter { wakes } => towards_running(facts, wakes, false, now),
        Request::Connect { .. } if state == State::Moving && !is_running => Step::Move,
        Request::Connect { seconds, .. } | Request::Refresh { seconds } if is_running => {
            match facts.end.at >= End::after(progress.arrived, seconds).at {
                true if progress.has_written => DONE,
                // This changes nothing, but proves that the caller may write.
                true => Step::Write(Write::default()),
                false => set_end(End::after(now, seconds)),
            }
        }
        Request::Connect { seconds, reboots } => {
            towards_running(facts, Some(seconds), reboots, now)
        }
        Request::SetTimeout { .. } if progress.has_written => DONE,
        Request::SetTimeout { seconds } if is_running => {
            // A rival's later deadline would have replaced this one, had this one come first.
            let is_overtaken = progress.tried.is_some_and(|it| it != facts.end)
                && facts.end.at >= End::after(progress.arrived, seconds).at;
            if is_overtaken { DONE } else { set_end(End::after(now, seconds)) }
        }
        Request::Refresh { .. } | Request::SetTimeout { .. } => refusal(),
        Request::Pause { .. } | Request::Expire(_) if has_stray_lease => Step::EndLease,
        Request::Pause { full } => match state {
            State::Lost(_) => refusal(),
            _ if progress.has_written => DONE,
            State::Paused { .. } => Step::Answer(Err(Denial::AlreadyPaused)),
            State::Evicted(_) | State::Starting => refusal(),
            _ => unless_it_loses(facts, full, turn_to(Phase::Paused { full, lost: None })),
        },
        Request::Copy { full } => match state {
            State::Running | State::Moving => unless_it_loses(facts, full, DONE),
            State::Paused { lost } if lost.is_none() || !full => DONE,
            _ => refusal(),
        },
        Request::Postpone { is_new } => {
            let is_queued = is_new && *phase == Phase::Running && state == State::Starting;
            let phase = if is_queued { &Phase::Starting } else { phase };
            if progress.has_written || !matches!(phase, Phase::Starting | Phase::Waking(_)) {
                return DONE;
            }
            let end = End::until_ready(phase, now, facts.end.seconds.unwrap_or_default());
            Step::Write(Write { phase: Some(phase.clone()), end: Some(end), needs_same_end: true })
        }
        Request::Expire(end) if phase.is_at_rest() || end != facts.end => DONE,
        Request::Expire(_) => expire(facts),
    }
}

fn turn_to(phase: Phase) -> Step {
    Step::Write(Write { phase: Some(phase), ..Write::default() })
}

fn set_end(end: End) -> Step {
    Step::Write(Write { phase: None, end: Some(end), needs_same_end: true })
}

/// Every caller takes these same steps, so none gets in before the sandbox is ready.
fn towards_running(facts: &Facts, wakes: Option<u32>, reboots: bool, now: u64) -> Step {
    let (state, is_held) = (facts.state(), facts.lease == Lease::Held);
    let may_wake = match state {
        State::Paused { lost: None } => true,
        State::Paused { .. } | State::Evicted(_) => reboots,
        _ => false,
    };
    let begin = |phase, end| {
        Step::Write(Write { phase: Some(phase), end: Some(end), needs_same_end: false })
    };
    match (&facts.phase, wakes.filter(|_| may_wake)) {
        (Phase::Starting, _) | (Phase::Waking(_), Some(_)) if is_held => match facts.is_ready {
            true => begin(Phase::Running, End::after(now, facts.end.seconds.unwrap_or_default())),
            false => Step::AwaitReady,
        },
        (_, Some(_)) if facts.lease == Lease::Mounting => {
            Step::Answer(Err(Denial::State(State::Starting)))
        }
        (Phase::Waking(_), Some(_)) => Step::Resume,
        (_, Some(_)) if is_held => Step::EndLease,
        (_, Some(seconds)) => {
            let waking = Phase::Waking(facts.epoch);
            begin(waking.clone(), End::until_ready(&waking, now, seconds))
        }
        // What it has lost matters only to a caller who would wake it.
        _ if wakes.is_none() && matches!(state, State::Paused { .. }) => {
            Step::Answer(Err(Denial::State(State::Paused { lost: None })))
        }
        _ => Step::Answer(Err(Denial::State(state))),
    }
}

fn unless_it_loses(facts: &Facts, is_full: bool, then: Step) -> Step {
    match &facts.losses {
        _ if !is_full || facts.is_waived || facts.lease != Lease::Held => then,
        None => Step::Survey,
        Some(losses) if *losses == Losses::default() => then,
        Some(losses) => Step::Answer(Err(Denial::WouldLose(losses.clone()))),
    }
}

fn expire(facts: &Facts) -> Step {
    let phase = match (&facts.phase, facts.on_timeout, &facts.lease) {
        (Phase::Waking(_), ..) => Phase::Unwoken,
        (_, None, _) | (_, _, Lease::None) => return Step::Delete,
        (_, _, Lease::Lost(_)) => Phase::Kept,
        (_, Some(AutoPause::Full), Lease::Held) if facts.losses.is_none() => return Step::Survey,
        (_, Some(mode), _) => {
            let shorten =
                |it: String| it[..it.floor_char_boundary(LOST_BYTES_MAX)].replace(['"', '\\'], "'");
            let lost = facts.losses.as_ref().and_then(Losses::any).map(shorten);
            Phase::Paused { full: mode == AutoPause::Full, lost }
        }
    };
    Step::Write(Write { phase: Some(phase), end: None, needs_same_end: true })
}
