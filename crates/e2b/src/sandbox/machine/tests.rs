//! Takes every interleaving of any two requests and a sweeper, each on a front of its own, with a drain, a host's death and the
//! passing of time. A front that crashes is one that takes no further step, so the laws are checked in every state,
//! and so is that a new front can carry on from there.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::*;

const HOUR: u32 = 3600;
/// The second is after the first deadline and that of a waking, but within the hour.
const TIMES: [u64; 2] = [0, 200_000];
const CONNECT: Request = Request::Connect { seconds: HOUR, reboots: true };
/// It stands for a sweeper, which names the deadline that it reads.
const SWEEP: Request = Request::Expire(End { at: 0, seconds: None, floats: false });
const REQUESTS: [Request; 6] = [
    Request::Look,
    Request::Enter { wakes: Some(HOUR) },
    CONNECT,
    Request::SetTimeout { seconds: HOUR },
    Request::Pause { full: true },
    Request::Move,
];

/// The parts of a condition that the cluster checks. Leaving one out plants a fault.
#[derive(Clone, Copy)]
struct Checks {
    phase: bool,
    end: bool,
    epoch: bool,
}
const ALL: Checks = Checks { phase: true, end: true, epoch: true };

type Verdict = Result<(), &'static str>;

fn law(holds: bool, breach: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(breach) }
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Cluster {
    /// Its `is_ready` is the truth about the last lease.
    sandbox: Facts,
    is_deleted: bool,
    time: usize,
    /// How often it has woken.
    wakings: u8,
    is_told_paused: bool,
    is_told_an_hour: bool,
    has_lost_writes: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Known {
    Nothing,
    /// The session has been read, and its last lease has yet to be.
    Session(Facts),
    All(Facts),
    Answered(bool),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Caller {
    request: Request,
    known: Known,
    /// With the number of wakings before it arrived.
    begun: Option<(Progress, u8)>,
}

impl Caller {
    fn new(request: Request) -> Self {
        Self { request, known: Known::Nothing, begun: None }
    }

    /// Makes one call that can change the cluster or read it, and then takes any steps that change nothing.
    fn advance(&mut self, cluster: &mut Cluster, checks: Checks) -> Verdict {
        self.take_step(cluster, checks)?;
        while let (Known::All(facts), Some((progress, _))) = (&self.known, &self.begun) {
            let now = TIMES[cluster.time];
            if self.request == SWEEP {
                let is_due = facts.end.at <= now || facts.phase.is_at_rest();
                self.request = if is_due { Request::Expire(facts.end) } else { Request::Look };
            }
            match step(facts, self.request, progress, now) {
                Step::Answer(_) | Step::Survey => self.take_step(cluster, checks)?,
                _ => break,
            }
        }
        Ok(())
    }

    fn take_step(&mut self, cluster: &mut Cluster, checks: Checks) -> Verdict {
        let (now, truth) = (TIMES[cluster.time], cluster.sandbox.clone());
        let (progress, wakings) = self.begun.get_or_insert((Progress::new(now), cluster.wakings));
        let mut facts = match std::mem::replace(&mut self.known, Known::Nothing) {
            Known::All(facts) => facts,
            other => {
                self.known = match other {
                    Known::Answered(_) => other,
                    _ if cluster.is_deleted => Known::Answered(false),
                    Known::Nothing if truth.lease == Lease::Held => {
                        Known::All(Facts { is_ready: false, ..truth })
                    }
                    Known::Nothing => Known::Session(Facts { is_ready: false, ..truth }),
                    _ if truth.lease == Lease::Mounting => Known::Nothing,
                    Known::Session(facts) if facts.epoch != truth.epoch => Known::All(facts),
                    Known::Session(facts) if truth.lease != Lease::Held => {
                        Known::All(Facts { lease: truth.lease, ..facts })
                    }
                    _ => Known::Nothing,
                };
                return Ok(());
            }
        };
        let next = step(&facts, self.request, progress, now);
        let has_phase = !cluster.is_deleted && (!checks.phase || facts.phase == truth.phase);
        let has_end = !checks.end || facts.end == truth.end;
        let is_same = has_phase && (!checks.epoch || facts.epoch == truth.epoch);
        let has_lease =
            !cluster.is_deleted && facts.epoch == truth.epoch && truth.lease == Lease::Held;
        let is_confirmed = match &next {
            Step::Answer(answer) => {
                self.known = Known::Answered(answer.is_ok());
                let has_woken = *wakings != cluster.wakings;
                return cluster.hear(self.request, &facts, answer, has_woken);
            }
            Step::Survey => {
                facts.losses = Some(Losses::default());
                has_lease
            }
            Step::Write(write) => {
                let is_confirmed = is_same && (has_end || !write.needs_same_end);
                progress.note(&facts, write, is_confirmed);
                if is_confirmed {
                    cluster.write(self.request, &next)?;
                }
                is_confirmed
            }
            Step::EndLease | Step::AwaitReady if has_lease => {
                law(
                    next != Step::EndLease || truth.phase.is_at_rest(),
                    "a running lease was ended",
                )?;
                cluster.sandbox.apply(&next);
                true
            }
            Step::Move if facts.lease == Lease::Held => {
                facts.is_leaving = false;
                if is_same && has_lease {
                    cluster.sandbox.lease = drained(false);
                }
                !(is_same && has_lease)
            }
            Step::Resume | Step::Move
                if is_same && !matches!(truth.lease, Lease::Held | Lease::Mounting) =>
            {
                law(!truth.phase.is_at_rest(), "a paused sandbox was resumed")?;
                law(!cluster.has_lost_writes, "a loss was hidden")?;
                // A sandbox that has a service never moves, and so needs no readiness after a move.
                let is_ready = truth.is_ready && truth.phase == Phase::Running;
                let epoch = Epoch(truth.epoch.0 + 1);
                cluster.sandbox =
                    Facts { lease: Lease::Mounting, epoch, is_ready, is_leaving: false, ..truth };
                false
            }
            Step::Delete if has_phase && has_end => {
                law(truth.on_timeout.is_none(), "a sandbox that was to be paused was deleted")?;
                law(!cluster.is_told_paused, "a paused sandbox was deleted")?;
                law(
                    !cluster.is_told_an_hour && truth.end.at <= now,
                    "it was deleted before its deadline",
                )?;
                cluster.is_deleted = true;
                false
            }
            _ => false,
        };
        if is_confirmed {
            facts.apply(&next);
            self.known = Known::All(facts);
        }
        Ok(())
    }
}

fn drained(has_processes: bool) -> Lease {
    let lost = has_processes.then(String::new);
    Lease::Drained { obstacle: lost.clone(), lost }
}

impl Cluster {
    fn write(&mut self, request: Request, write: &Step) -> Verdict {
        let before = self.sandbox.phase.clone();
        self.sandbox.apply(write);
        let Facts { phase, is_ready, .. } = &self.sandbox;
        if *phase == Phase::Running && before != Phase::Running {
            (self.wakings, self.is_told_paused) = (self.wakings + 1, false);
            law(*is_ready, "it runs before it is ready")?;
            // A host that dies just before this write has died just after the waking, as far as anyone can tell.
            self.has_lost_writes |= matches!(self.sandbox.lease, Lease::Lost(_));
        }
        let is_expiry = matches!((request, phase), (Request::Expire(_), Phase::Paused { .. }));
        law(!is_expiry || !self.is_told_an_hour, "it was paused before its deadline")
    }

    /// Holds an answer against the truth. A waking during a pause may have come after it.
    fn hear(
        &mut self,
        request: Request,
        facts: &Facts,
        answer: &Result<(), Denial>,
        has_woken: bool,
    ) -> Verdict {
        let shows_as_paused = matches!(facts.state(), State::Paused { .. } | State::Evicted(_));
        match (request, answer) {
            (Request::Pause { .. }, Ok(()) | Err(Denial::AlreadyPaused)) if !has_woken => {
                self.is_told_paused = true;
                let is_running = self.sandbox.phase == Phase::Running
                    || self.sandbox.epoch == facts.epoch
                        && self.sandbox.lease == Lease::Held
                        && answer.is_ok()
                        && !matches!(self.sandbox.phase, Phase::Waking(_) | Phase::Unwoken);
                law(!is_running && !self.is_deleted, "a pause has left it running")
            }
            (Request::Look, _) if shows_as_paused && !has_woken => {
                self.is_told_paused = true;
                law(!self.is_deleted, "a deleted sandbox shows as paused")
            }
            (Request::Connect { .. } | Request::SetTimeout { .. }, Ok(())) => {
                self.is_told_an_hour = true;
                law(!self.is_deleted, "a deleted sandbox was given an hour")
            }
            (Request::Enter { .. }, Ok(())) => law(
                facts.epoch != self.sandbox.epoch || self.sandbox.is_ready,
                "a command came before readiness",
            ),
            _ => Ok(()),
        }
    }

    /// All that can happen with no front's doing. At most one lease ends so, which bounds the search.
    fn events(&self, has_failed: bool) -> Vec<(Self, bool)> {
        let with =
            |lease| Self { sandbox: Facts { lease, ..self.sandbox.clone() }, ..self.clone() };
        let mut next = Vec::new();
        if self.time + 1 < TIMES.len() {
            next.push((Self { time: self.time + 1, ..self.clone() }, has_failed));
        }
        match self.sandbox.lease {
            Lease::Mounting => next.push((with(Lease::Held), has_failed)),
            Lease::Held if !has_failed => {
                let was_used = !matches!(self.sandbox.phase, Phase::Waking(_) | Phase::Unwoken);
                let lost = Self { has_lost_writes: was_used, ..with(Lease::Lost("")) };
                next.extend([with(drained(false)), with(drained(true)), lost].map(|it| (it, true)));
            }
            _ => {}
        }
        next
    }

    /// What a new front can do, if all the others have died.
    fn check_recovery(&self) -> Verdict {
        let alone = |request| -> Result<_, &'static str> {
            let (mut cluster, mut caller) = (self.clone(), Caller::new(request));
            for _ in 0..32 {
                if cluster.sandbox.lease == Lease::Mounting {
                    cluster.sandbox.lease = Lease::Held;
                }
                caller.advance(&mut cluster, ALL)?;
            }
            Ok((cluster, caller.known))
        };
        let (Self { sandbox, is_deleted, time, .. }, _) = alone(SWEEP)?;
        let is_due = sandbox.phase.is_at_rest() || sandbox.end.at <= TIMES[time];
        let is_at_rest = sandbox.phase.is_at_rest() && sandbox.lease != Lease::Held;
        law(is_deleted || !is_due || is_at_rest, "a sweeper has left work undone")?;
        let is_gone = self.is_deleted || self.has_lost_writes;
        law(alone(CONNECT)?.1 == Known::Answered(!is_gone), "connect gives the wrong answer")
    }
}

fn explore(first: Cluster, requests: [Request; 3], checks: Checks) -> Result<usize, &'static str> {
    let (mut seen, mut recovered) = (HashSet::new(), HashSet::new());
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let mut open = vec![(first, false, requests.map(Caller::new))];
    while let Some(world) = open.pop() {
        if !seen.insert(hasher.hash_one(&world)) {
            continue;
        }
        let (cluster, has_failed, callers) = world;
        if recovered.insert(cluster.clone()) {
            cluster.check_recovery()?;
        }
        for turn in 0..callers.len() {
            if let Known::Answered(_) = callers[turn].known {
                continue;
            }
            let (mut cluster, mut callers) = (cluster.clone(), callers.clone());
            callers[turn].advance(&mut cluster, checks)?;
            if let Known::Answered(_) = callers[turn].known {
                callers[turn] = Caller {
                    known: Known::Answered(true),
                    begun: Some((Progress::new(0), 0)),
                    request: SWEEP,
                };
            }
            open.push((cluster, has_failed, callers));
        }
        open.extend(
            cluster
                .events(has_failed)
                .into_iter()
                .map(|(it, has_failed)| (it, has_failed, callers.clone())),
        );
    }
    Ok(seen.len())
}

fn explore_all(
    phase: Phase,
    on_timeout: Option<AutoPause>,
    checks: Checks,
) -> Result<usize, String> {
    let sandbox = Facts {
        end: End { seconds: Some(HOUR), ..End::after(0, 10) },
        epoch: Epoch(1),
        lease: if phase.is_at_rest() { Lease::Paused { lost: None } } else { Lease::Held },
        on_timeout,
        is_waived: false,
        is_leaving: phase == Phase::Running,
        losses: None,
        is_ready: phase == Phase::Running,
        phase,
    };
    let is_told_paused = sandbox.phase.is_at_rest();
    let first = Cluster {
        sandbox,
        is_deleted: false,
        time: 0,
        wakings: 0,
        is_told_paused,
        is_told_an_hour: false,
        has_lost_writes: false,
    };
    let mut states = 0;
    for (index, one) in REQUESTS.into_iter().enumerate() {
        for other in REQUESTS.into_iter().skip(index) {
            let explored = explore(first.clone(), [one, other, SWEEP], checks);
            states += explored.map_err(|it| format!("{it}: {one:?} and {other:?}"))?;
        }
    }
    Ok(states)
}

fn check(phase: Phase, on_timeout: Option<AutoPause>) {
    println!("{} states", explore_all(phase, on_timeout, ALL).unwrap());
}

#[test]
fn the_laws_hold_for_a_sandbox_that_is_killed_at_its_deadline() {
    check(Phase::Running, None);
}

#[test]
fn the_laws_hold_for_a_sandbox_that_is_paused_at_its_deadline() {
    check(Phase::Running, Some(AutoPause::Full));
}

#[test]
fn the_laws_hold_for_a_paused_sandbox() {
    check(Phase::Paused { full: true, lost: None }, None);
}

#[test]
fn the_laws_hold_for_a_sandbox_that_is_starting() {
    check(Phase::Starting, None);
}

#[test]
fn each_part_of_the_condition_is_needed() {
    for checks in [
        Checks { phase: false, ..ALL },
        Checks { end: false, ..ALL },
        Checks { epoch: false, ..ALL },
    ] {
        println!("{}", explore_all(Phase::Running, None, checks).unwrap_err());
    }
}
