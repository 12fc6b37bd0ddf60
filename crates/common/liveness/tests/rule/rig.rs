//! A server with one lease and an eager rival for it, under a virtual clock.

use std::time::Duration;

use forklog_core::limits::HOST_TIMEOUT_MIN;
use forklog_liveness::*;
use forklog_protocol::Address;
use forklog_protocol::node::{HostRun, SignOfLife};
use tokio::time::Instant;

pub const SECOND: Duration = Duration::from_secs(1);
pub const STEP: Duration = Duration::from_millis(50);
pub const RUN: u64 = 1;
const TICK: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct Rig {
    pub now: Instant,
    pub detector: HostFailureDetector,
    pub host: HostRun,
    pub timeout: Duration,
    pub claimed: Option<Instant>,
    /// How each probe of the host ends.
    pub probes_end: ProbeOutcome,
    /// How long the server's requests to the store take, or `None` if they fail.
    pub store_delay: Option<Duration>,
    pub is_member: bool,
    /// The newest sign in the store.
    pub stored: Option<SignOfLife>,
    pub store_writes: usize,
    pub started: Instant,
    pub wanted: Option<StoreCheck>,
    pub next_check: Instant,
    pub check: Option<(StoreCheck, Request)>,
    pub listing: Option<Request>,
    pub probe_ends: Option<Instant>,
}

/// It shows the store as it was when it began, which is the least that a store may do.
#[derive(Clone, Copy)]
pub struct Request {
    began: Instant,
    ends: Instant,
    has_passed: bool,
    sign: Option<SignOfLife>,
}

pub fn sign(sequence: u64, next_within_seconds: u8) -> SignOfLife {
    SignOfLife { run: RUN, sequence, next_within_seconds }
}

impl Rig {
    /// A server that has just started, and has heard nothing.
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            now,
            detector: HostFailureDetector::new(now),
            host: HostRun { name: "host".into(), run: RUN, address: Address("host".into()) },
            timeout: HOST_TIMEOUT_MIN,
            claimed: None,
            probes_end: ProbeOutcome::Failed,
            store_delay: Some(STEP),
            is_member: true,
            stored: None,
            store_writes: 0,
            started: now,
            wanted: None,
            next_check: now,
            check: None,
            listing: None,
            probe_ends: None,
        }
    }

    pub fn heartbeat(&mut self, beat: SignOfLife) {
        if self.detector.is_news(beat) {
            self.claimed = Some(self.now);
            self.detector.on_heartbeat(self.now, beat);
        }
    }

    pub fn lease(&self) -> Lease<'_> {
        Lease {
            host: &self.host,
            timeout: self.timeout,
            claimed: self.claimed,
            led_since: self.started,
            is_being_offered: false,
            has_namesake: false,
        }
    }

    pub fn assess(&mut self) -> Assessment {
        self.assess_with(|_| {})
    }

    pub fn assess_with(&mut self, change: impl FnOnce(&mut Lease)) -> Assessment {
        let host = self.host.clone();
        let mut lease = Lease { host: &host, ..self.lease() };
        change(&mut lease);
        self.detector.assess(self.now, lease)
    }

    /// Moves the clock on by one step, and does all that the detector asks for.
    pub fn step(&mut self) -> Option<Lapse> {
        self.now += STEP;
        let now = self.now;
        if (now - self.started).as_millis().is_multiple_of(TICK.as_millis()) {
            self.wanted = self.detector.tick(now, self.is_member);
        }
        if let Some((kind, check)) = self.check.take_if(|(_, it)| it.ends <= now) {
            self.report(check);
            if kind == StoreCheck::ReadAndWrite {
                self.store_writes += 1;
                self.detector.on_store_check(now, check.began, check.has_passed);
            }
        }
        if let Some(kind) = self.wanted.filter(|_| self.check.is_none() && now >= self.next_check) {
            (self.check, self.next_check) = (Some((kind, self.request())), now + SECOND);
        }
        if let Some(listing) = self.listing.take_if(|it| it.ends <= now).filter(|it| it.has_passed)
        {
            self.report(listing);
            self.detector.on_listing(now, RUN, listing.began);
        }
        if self.probe_ends.take_if(|ends| *ends <= now).is_some() {
            self.detector.on_probe(now, RUN, self.probes_end);
        }

        let Assessment { status, probes } = self.assess();
        if probes.signs && self.listing.is_none() {
            self.listing = Some(self.request());
        }
        if probes.host {
            let takes =
                if self.probes_end == ProbeOutcome::Unanswered { PROBE_TIMEOUT } else { STEP };
            self.probe_ends.get_or_insert(now + takes);
        }
        match status {
            Status::Lapsed(lapse) => Some(lapse),
            Status::Live | Status::Suspect(_) => None,
        }
    }

    /// Gives the first verdict within `span`, and how long it took.
    pub fn run(&mut self, span: Duration) -> Option<(Lapse, Duration)> {
        let began = self.now;
        while self.now - began < span {
            if let Some(lapse) = self.step() {
                return Some((lapse, self.now - began));
            }
        }
        None
    }

    fn request(&self) -> Request {
        Request {
            began: self.now,
            ends: self.now + self.store_delay.unwrap_or(STORE_CHECK_INTERVAL),
            has_passed: self.store_delay.is_some(),
            sign: self.stored,
        }
    }

    fn report(&mut self, request: Request) {
        if let Some(sign) = request.sign.filter(|_| request.has_passed) {
            self.detector.on_stored_sign(self.now, sign);
        }
    }
}
