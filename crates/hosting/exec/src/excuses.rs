//! How much of a command's time is not its own. This is arithmetic alone, with no clock and no I/O.
//!
//! Two rules excuse time, and no time is excused twice.
//!
//! 1. Waiting in the mount has a fixed price: [`Waits::PRICE`] for each request, and a second for each
//!    [`BYTES_PER_SECOND`] that the lease uploads. The rest is excused whatever its cause, if none of the
//!    command's threads could run. Without the price a loop of `fsync`s would escape its limit, and
//!    without the condition it would buy time for a computation beside it.
//! 2. Any other wait is excused only while a part of forklog is failing or standing still. That is a
//!    busy command's wait in the mount, and a wait for a stream, which can move only through the servers.
//!
//! Nothing shows whether a command is waiting for its input. So the time that is excused only for an
//! input that is open and empty is on credit, and is kept only if it then reads some.

use std::mem::replace;
use std::time::Duration;

use forklog_workspace::Waits;
use serde::{Deserialize, Serialize};

const BYTES_PER_SECOND: f64 = 10e6;
/// Bytes enter a socket before they are waited for, so their price is owed meanwhile. A fast link would
/// run up a debt without end, which the next outage would collect.
const DEBT_MAX: Duration = Duration::from_secs(1);
/// A request that is answered sooner than this has met ordinary latency, even if it took a retry.
const FELT_WAIT_MIN: Duration = Duration::from_secs(1);
/// Shorter waits are felt too, once failures have taken [`FELT_WAIT_MIN`] more than one part in this
/// many of the time. A sound store's latency varies by more than that.
const TOLERATED_SHARE: u32 = 4;
/// Reads that share a narrow link may all be answered at the very end. Leases share their fetches, so
/// nothing says whose is advancing. A read is thus given up this many times later, and not never.
const PATIENCE_IN_TRAFFIC: u32 = 10;

/// What a host says of itself and of one lease. The counts start again with each host program.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Reading {
    /// For how long the host has been failed, or has stood still, in all.
    pub outages: Duration,
    pub stands_still: bool,
    /// For how long the host has found the store slow, in all.
    pub slow_time: Duration,
    /// Whether the lease has too little to save to have slowed the store.
    pub is_light: bool,
    pub waits: Waits,
    pub uploaded_bytes: u64,
    /// Whether a lasting transfer is advancing, for any of the host's leases.
    #[serde(default)]
    pub has_traffic: bool,
}

/// What a command's streams need of its caller, who can reach them only through the servers.
#[derive(Clone, Copy, Default)]
pub struct Streams {
    pub is_output_full: bool,
    pub is_input_awaited: bool,
    /// It grows as the command reads its input.
    pub arrivals: u64,
    /// Whether the input has ended, with all of it read.
    pub is_input_spent: bool,
}

/// What a command's threads did between two readings.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    Busy,
    Idle,
    /// It was idle, and a thread slept throughout in `sync(2)`, which waits for other leases' mounts.
    StuckInSync,
}

/// The time that outages have taken from a command.
#[derive(Clone, Copy, Default)]
struct Account {
    waited: Duration,
    /// How much of the present wait has been charged to the command.
    charged: Duration,
    was_held: bool,
}

impl Account {
    /// A command that `is_held` waits throughout. An outage is recognised late, and then counted from
    /// its start. Returns what is excused.
    fn note(
        &mut self,
        interval: Duration,
        is_held: bool,
        in_mount: Option<Duration>,
        outage: Duration,
    ) -> Duration {
        let was_held = replace(&mut self.was_held, is_held);
        let wait = if was_held || is_held { Some(interval) } else { in_mount };
        self.charged = wait.map_or(Duration::ZERO, |wait| self.charged + wait);
        let refund = self.charged.min(outage);
        self.charged -= refund;
        self.waited += refund;
        refund
    }
}

#[derive(Default)]
pub struct Excuses {
    last: Option<Reading>,
    in_mount: Duration,
    /// What the first rule has excused.
    over_price: Duration,
    /// The price of uploaded bytes that no wait has paid yet.
    debt: Duration,
    /// For how long it has waited in the mount since anything advanced.
    stalled: Duration,
    /// What the second rule has excused.
    granted: Account,
    /// The same, without what is on credit.
    earned: Account,
    arrivals: u64,
    /// Waits in outages, whether or not they were charged.
    exposed: Account,
    felt: Duration,
    /// What will count as felt if the present wait lasts, or failures keep coming.
    unfelt: Duration,
    /// By how much the latest failures have exceeded their [`TOLERATED_SHARE`].
    excess: Duration,
}

impl Excuses {
    pub fn total(&self) -> Duration {
        self.over_price + self.granted.waited
    }

    /// For how long the lease has waited in the mount, whether or not that was excused.
    pub fn in_mount(&self) -> Duration {
        self.in_mount
    }

    /// What counts towards giving the command up. A wait that advances has a price, and so ends.
    pub fn without_progress(&self) -> Duration {
        self.stalled.max(self.granted.waited)
    }

    /// For how long outages have kept the lease waiting. Mere slowness is not in it.
    pub fn felt_outages(&self) -> Duration {
        self.felt
    }

    pub fn has_credit(&self) -> bool {
        self.granted.waited > self.earned.waited
    }

    pub fn take_credit_back(&mut self) {
        self.granted.waited = self.earned.waited;
    }

    pub fn note_input(&mut self, streams: Streams) {
        if replace(&mut self.arrivals, streams.arrivals) != streams.arrivals {
            self.earned = self.granted;
        }
    }

    /// Whether the first rule would excuse anything of an idle command, at this reading.
    pub fn is_overdue(&self, now: &Reading) -> bool {
        now.waits.overdue > self.before(now, Duration::MAX).waits.overdue
    }

    pub fn has_waited(&self, now: &Reading) -> bool {
        now.waits.total > self.before(now, Duration::MAX).waits.total
    }

    /// Takes in a reading, `interval` after the last. The caller has excused the time for which the host
    /// or the machine `stood`, and has left it out of the interval.
    pub fn note(
        &mut self,
        now: Reading,
        (interval, stood): (Duration, Duration),
        streams: Streams,
        activity: Activity,
    ) {
        let before = self.before(&now, interval);
        self.last = Some(now);
        let growth = |of: fn(&Reading) -> Duration| of(&now).saturating_sub(of(&before));
        let [waited, overdue] = match activity {
            Activity::StuckInSync => [interval; 2],
            Activity::Busy | Activity::Idle => {
                [growth(|it| it.waits.total), growth(|it| it.waits.overdue)]
                    .map(|time| time.saturating_sub(stood))
            }
        };
        self.in_mount += waited;

        let bytes = now.uploaded_bytes.saturating_sub(before.uploaded_bytes);
        let owed = self.debt + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
        self.debt = owed.saturating_sub(overdue).min(DEBT_MAX) * u32::from(!waited.is_zero());
        let excused = overdue.saturating_sub(owed) * u32::from(activity != Activity::Busy);
        self.over_price += excused;
        let has_advanced = bytes > 0 || now.waits.late_answers != before.waits.late_answers;
        let is_fetching = now.has_traffic && growth(|it| it.waits.saving).is_zero();
        let stall = if is_fetching { waited / PATIENCE_IN_TRAFFIC } else { waited };
        self.stalled = (self.stalled + stall) * u32::from(!has_advanced && !overdue.is_zero());

        let slowed = growth(|it| it.slow_time) * u32::from(now.is_light);
        let outage = growth(|it| it.outages).max(slowed);
        let is_held = now.stands_still || streams.is_output_full;
        let in_mount = Some(waited).filter(|it| !it.is_zero());
        let (rest, unexcused) =
            (interval.saturating_sub(excused), in_mount.map(|it| it.saturating_sub(excused)));
        // An outage gives no price back, since a link that the lease has filled looks like one.
        let unexcused = unexcused.map(|it| it * u32::from(activity == Activity::Busy));
        self.granted.note(rest, is_held || streams.is_input_awaited, unexcused, outage);
        self.earned.note(rest, is_held, unexcused, outage);
        self.note_input(streams);

        let is_long = now.waits.longest.max(before.waits.longest) >= Some(FELT_WAIT_MIN);
        let is_felt = is_long || is_held || self.exposed.was_held || !slowed.is_zero();
        let lost = self.exposed.note(interval, is_held, in_mount, outage);
        self.unfelt += lost;
        self.excess =
            (self.excess + lost).saturating_sub(interval / TOLERATED_SHARE).min(FELT_WAIT_MIN);
        if is_felt || self.excess == FELT_WAIT_MIN || activity == Activity::StuckInSync {
            self.felt += std::mem::take(&mut self.unfelt);
        }
        if self.excess.is_zero() {
            self.unfelt = self.unfelt.min(now.waits.longest.unwrap_or_default());
        }
    }

    /// The last reading. A quick command takes none, so the one at its start is inferred.
    fn before(&self, now: &Reading, interval: Duration) -> Reading {
        self.last.unwrap_or_else(|| {
            let wait = now.waits.longest.unwrap_or_default().min(interval);
            let total = now.waits.total.saturating_sub(wait);
            let overdue = now.waits.overdue.saturating_sub(wait.saturating_sub(Waits::PRICE));
            Reading { waits: Waits { total, overdue, ..now.waits }, ..*now }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Activity::{Busy, Idle, StuckInSync};
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// A command and its host, which is read ten times a second.
    #[derive(Default)]
    struct Rig {
        excuses: Excuses,
        host: Reading,
        streams: Streams,
    }

    impl Rig {
        fn new() -> Self {
            let mut rig = Self::default();
            rig.pass(1, false, Busy);
            rig
        }

        fn pass(&mut self, ticks: u32, is_failing: bool, activity: Activity) {
            for _ in 0..ticks {
                self.host.outages += TICK * u32::from(is_failing);
                self.excuses.note(self.host, (TICK, Duration::ZERO), self.streams, activity);
            }
        }

        fn wait(&mut self, ticks: u32, bytes: u64, is_failing: bool, activity: Activity) {
            self.host.uploaded_bytes += bytes;
            for tick in 1..=ticks {
                let waits = &mut self.host.waits;
                (waits.total, waits.longest) = (waits.total + TICK, Some(TICK * tick));
                waits.overdue += TICK * u32::from(TICK * tick > Waits::PRICE);
                self.pass(1, is_failing, activity);
            }
            self.host.waits.longest = None;
        }

        /// The ticks that are excused, that count towards giving up, and that are felt.
        fn ticks(&self) -> [u128; 3] {
            let it = &self.excuses;
            [it.total(), it.without_progress(), it.felt_outages()].map(|it| it.as_millis() / 100)
        }
    }

    #[test]
    fn a_wait_in_the_mount_costs_its_price() {
        let cases = [
            ("quick", 1, 0, false, Idle, [0, 0, 0]),
            ("slow", 8, 0, false, Idle, [70, 7, 0]),
            ("slow beside a computation", 8, 0, false, Busy, [0, 7, 0]),
            ("an upload within its price", 8, 8_000_000, false, Idle, [0, 7, 0]),
            ("an upload that fills the link", 80, 8_000_000, true, Idle, [710, 79, 800]),
            ("an outage", 50, 0, true, Idle, [490, 49, 500]),
            ("an outage beside a computation", 50, 0, true, Busy, [500, 500, 500]),
            ("one brief error after another", 3, 0, true, Idle, [20, 2, 30]),
        ];
        for (name, ticks, bytes, is_failing, activity, expected) in cases {
            let mut rig = Rig::new();
            for _ in 0..10 {
                rig.wait(ticks, bytes, is_failing, activity);
                rig.host.waits.late_answers += 1;
            }
            assert_eq!(rig.ticks(), expected, "{name}");
        }
    }

    #[test]
    fn a_read_is_given_up_later_while_data_arrives() {
        let mut rig = Rig::new();
        rig.host.has_traffic = true;
        rig.wait(301, 0, false, Idle);
        assert_eq!(rig.ticks(), [300, 30, 0]);
    }

    #[test]
    fn brief_errors_are_felt_only_if_they_take_over_a_quarter_of_the_time() {
        for (sound_ticks, felt) in [(9, 0), (3, 300)] {
            let mut rig = Rig::new();
            for _ in 0..100 {
                rig.wait(sound_ticks, 0, false, Idle);
                rig.wait(3, 0, true, Idle);
            }
            assert_eq!(rig.ticks()[2], felt);
        }
    }

    #[test]
    fn an_outage_collects_little_of_a_fast_uploads_price() {
        let mut rig = Rig::new();
        rig.wait(101, 1 << 30, true, Idle);
        assert_eq!(rig.ticks()[0], 90);
    }

    #[test]
    fn an_outage_excuses_only_the_wait_that_it_overlaps() {
        let mut rig = Rig::new();
        rig.pass(50, true, Idle);
        rig.wait(50, 0, false, Busy);
        rig.wait(30, 0, true, Busy);
        assert_eq!(rig.ticks()[0], 30);
        // It is recognised late, and counted from its start.
        rig.pass(1, false, Busy);
        rig.wait(19, 0, false, Busy);
        rig.host.outages += 90 * TICK;
        rig.wait(1, 0, false, Busy);
        assert_eq!(rig.ticks()[0], 50);
        // An upgrade starts the counts again.
        rig.host = Reading::default();
        rig.wait(11, 0, true, Busy);
        assert_eq!(rig.ticks()[0], 60);
    }

    #[test]
    fn a_sync_that_does_not_advance_is_excused_until_it_is_given_up() {
        let mut rig = Rig::new();
        rig.pass(50, false, StuckInSync);
        assert_eq!(rig.ticks(), [50, 50, 0]);
    }

    #[test]
    fn time_that_was_excused_for_input_is_kept_only_if_some_arrives() {
        for (is_output_full, arrivals, has_credit) in
            [(false, 0, true), (false, 1, false), (true, 0, false)]
        {
            let mut rig = Rig::new();
            rig.streams = Streams { is_input_awaited: true, is_output_full, ..Streams::default() };
            rig.pass(30, true, Idle);
            rig.excuses.note_input(Streams { arrivals, ..rig.streams });
            assert_eq!((rig.ticks()[0], rig.excuses.has_credit()), (30, has_credit));
        }
    }
}
