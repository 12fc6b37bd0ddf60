//! The rule's two promises, on random stories.

use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, SIGN_OF_LIFE_AFTER};
use forklog_liveness::{Lapse, ProbeOutcome, SignSchedule};
use forklog_protocol::node::SignOfLife;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tokio::time::Instant;

use crate::rig::{RUN, Rig, SECOND, STEP, sign};

#[derive(Clone, Copy, Debug)]
enum Route {
    Heartbeat,
    StoredSign,
    SentSign,
    Call,
    Answer,
}

/// What befalls the server. None of it may shorten a timeout.
#[derive(Clone, Copy, Debug)]
struct Weather {
    store_delay: Option<Duration>,
    probes_end: ProbeOutcome,
    is_member: bool,
}

fn steps(range: std::ops::Range<u32>) -> impl Strategy<Value = Duration> {
    range.prop_map(|count| count * STEP)
}

fn timeouts() -> impl Strategy<Value = Duration> {
    prop_oneof![3 => Just(8 * SECOND), 1 => (8..40_u32).prop_map(|it| it * SECOND)]
}

fn probe_outcomes() -> impl Strategy<Value = ProbeOutcome> {
    select(&[ProbeOutcome::Failed, ProbeOutcome::Unanswered])
}

fn weather() -> impl Strategy<Value = Weather> {
    let store_delay =
        prop_oneof![6 => Just(Some(STEP)), 2 => steps(1..100).prop_map(Some), 1 => Just(None)];
    (store_delay, probe_outcomes(), prop::bool::weighted(0.9)).prop_map(
        |(store_delay, probes_end, is_member)| Weather { store_delay, probes_end, is_member },
    )
}

/// A share of the time that is allowed. Half are the whole of it.
fn shares() -> impl Strategy<Value = f64> {
    prop_oneof![Just(1.0), 0.0..1.0]
}

impl Rig {
    fn set(&mut self, weather: Weather) {
        Weather {
            store_delay: self.store_delay,
            probes_end: self.probes_end,
            is_member: self.is_member,
        } = weather;
    }
}

/// A host that follows its schedule, and stores one sign at a time.
struct Host {
    schedule: SignSchedule,
    next_heartbeat: Instant,
    /// The sign on its way to the store, and when it gets there.
    writing: Option<(SignOfLife, Instant)>,
}

#[derive(Clone, Copy, Debug)]
enum Reach {
    EveryServer,
    /// The leader hears it, and some other server does not.
    TheLeader,
    NoServer,
}

impl Host {
    fn new(rig: &mut Rig) -> Self {
        let schedule = SignSchedule::new(RUN, 0);
        let mut host = Self { schedule, next_heartbeat: rig.now, writing: None };
        host.step(rig, Reach::EveryServer, STEP);
        host
    }

    fn step(&mut self, rig: &mut Rig, reach: Reach, write_takes: Duration) {
        let now = rig.now;
        if now >= self.next_heartbeat {
            self.next_heartbeat = now + HEARTBEAT_INTERVAL;
            let beat = self.schedule.announce();
            if !matches!(reach, Reach::NoServer) {
                rig.heartbeat(beat);
                self.schedule.on_answer(now, now, matches!(reach, Reach::EveryServer));
            }
        }
        if let Some((sign, _)) = self.writing.take_if(|(_, arrives)| *arrives <= now) {
            rig.stored = Some(sign);
        }
        if self.writing.is_none() {
            self.writing = self.schedule.begin_sign(now, true).map(|it| (it, now + write_takes));
            if self.schedule.is_heard() {
                rig.stored = None;
            }
        }
    }
}

fn reaches() -> impl Strategy<Value = Reach> {
    select(&[Reach::EveryServer, Reach::TheLeader, Reach::NoServer, Reach::NoServer])
}

proptest! {
    #[test]
    fn no_lease_lapses_while_each_sign_comes_within_the_timeout_of_being_due(
        timeout in timeouts(),
        signs in vec((
            select(&[Route::Heartbeat, Route::StoredSign, Route::SentSign, Route::Call, Route::Answer]),
            select(&[3_u8, 6, 12]),
            shares(),
            weather(),
        ), 1..30),
    ) {
        let mut rig = Rig { timeout, ..Rig::new() };
        for (sequence, (route, pause, share, weather)) in (0..).zip(signs) {
            let (sign, now, address) = (sign(sequence, pause), rig.now, rig.host.address.clone());
            match route {
                Route::Heartbeat => rig.heartbeat(sign),
                Route::StoredSign => rig.stored = Some(sign),
                Route::SentSign => rig.detector.on_sent_sign(now, sign),
                Route::Call => rig.detector.on_call(now, RUN),
                Route::Answer => rig.detector.on_answer(now, &address, RUN, now),
            }
            let announces = !matches!(route, Route::Call | Route::Answer);
            let due_in = if announces { sign.next_within() } else { SIGN_OF_LIFE_AFTER };
            rig.set(weather);
            prop_assert_eq!(rig.run((due_in + timeout - 2 * STEP).mul_f64(share)), None);
        }
    }

    /// Each stall or slow write is followed by enough health for a sign to get through.
    #[test]
    fn a_host_keeps_its_lease_through_cuts_stalls_and_slow_writes_shorter_than_its_timeout(
        timeout in timeouts(),
        story in vec((reaches(), steps(0..600), shares(), any::<bool>(), weather()), 1..12),
    ) {
        let mut rig = Rig { timeout, ..Rig::new() };
        let mut host = Host::new(&mut rig);
        for (reach, lasts, share, is_stall, weather) in story {
            rig.set(weather);
            let delay = (timeout - 8 * STEP).mul_f64(share);
            let ends = rig.now + lasts + 4 * STEP;
            while rig.now < ends || is_stall && host.writing.is_some() {
                host.step(&mut rig, reach, if is_stall { STEP } else { delay });
                prop_assert_eq!(rig.step(), None);
            }
            if is_stall {
                prop_assert_eq!(rig.run(delay), None);
                for _ in 0..2 {
                    host.step(&mut rig, reach, STEP);
                    prop_assert_eq!(rig.step(), None);
                }
            }
        }
    }

    /// The second half of a second is for the commit that ends the lease.
    #[test]
    fn a_dead_hosts_lease_lapses_in_time_whatever_came_before(
        timeout in timeouts(),
        before in vec((reaches(), steps(0..600), weather()), 0..8),
        last_reach in reaches(),
        last_lasts in steps(0..800),
        probes_end in probe_outcomes(),
    ) {
        let mut rig = Rig { timeout, ..Rig::new() };
        let mut host = Host::new(&mut rig);
        let calm = Weather { store_delay: Some(STEP), probes_end, is_member: true };
        let last = [(Reach::EveryServer, 8 * SECOND, calm), (last_reach, last_lasts, calm)];
        for (reach, lasts, weather) in before.into_iter().chain(last) {
            rig.set(weather);
            let ends = rig.now + lasts;
            while rig.now < ends {
                host.step(&mut rig, reach, STEP);
                rig.step();
            }
        }
        let was_heard = matches!(last_reach, Reach::EveryServer);
        let promised = timeout + if was_heard { 4 * SECOND } else { 16 * SECOND };
        let verdict = rig.run(promised - SECOND / 2);
        prop_assert_eq!(verdict.map(|(lapse, _)| lapse), Some(Lapse::Silent));
    }
}
