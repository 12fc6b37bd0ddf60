//! Gives back the price of waiting, to a time limit that was set for a local disk.
//!
//! That price is about what a sound store takes, so hundreds of saves use such a limit up. It is also
//! what brings an endless loop of saves to its limit, so only so much of it is given back. A sound store
//! often takes longer than the price, and that time uses the grace up too, or it would have no bound.
//!
//! These waits are shorter than the time between two looks at the threads, and a program that saves
//! runs between its saves. So a look that finds it busy shows a computation beside the waits only if a
//! request was waiting meanwhile. After any other such look, the next one decides.

use std::time::Duration;

/// A command that has been busy for long gains no more than this by a moment's sleep.
const UNDECIDED_MAX: Duration = Duration::from_secs(1);

pub struct Grace {
    max: Duration,
    /// The price of the waits that had no computation beside them.
    earned: Duration,
    /// What other rules have excused with no outage.
    slow: Duration,
    undecided: Duration,
}

impl Grace {
    pub fn up_to(max: Duration) -> Self {
        Self { max, earned: Duration::ZERO, slow: Duration::ZERO, undecided: Duration::ZERO }
    }

    pub fn given(&self) -> Duration {
        self.earned.min(self.max.saturating_sub(self.slow))
    }

    pub fn is_spent(&self) -> bool {
        self.earned >= self.max
    }

    pub fn is_undecided(&self) -> bool {
        !self.is_spent() && !self.undecided.is_zero()
    }

    /// Since the last look the lease has `waited` in its mount, and other rules have `excused` so much.
    pub fn note(&mut self, waited: Duration, excused: Duration, is_idle: bool) {
        self.undecided = (self.undecided.min(UNDECIDED_MAX) + waited).saturating_sub(excused);
        if is_idle {
            self.earned += std::mem::take(&mut self.undecided);
        }
    }

    /// In all, other rules have `excused` so much, and `outages` have kept the lease waiting so long.
    pub fn note_totals(&mut self, excused: Duration, outages: Duration) {
        self.slow = excused.saturating_sub(outages);
    }

    /// A thread could run while a request was waiting.
    pub fn note_computation(&mut self) {
        self.undecided = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look follows 200 ms of waits. It finds the command `i`dle, `b`etween two waits or
    /// `c`omputing, or idle in a wait that is `e`xcused already.
    #[test]
    fn only_waits_with_no_computation_beside_them_are_given_back() {
        let cases = [
            ("iii", 600),
            ("bbi", 600),
            ("bbci", 200),
            ("cccc", 0),
            ("eei", 200),
            ("bbbbbbbbbi", 1200),
            ("iiiiiiiiiiii", 2000),
        ];
        for (looks, expected) in cases {
            let (mut grace, wait) = (Grace::up_to(2 * UNDECIDED_MAX), Duration::from_millis(200));
            for look in looks.chars() {
                grace.note(wait, wait * u32::from(look == 'e'), "ie".contains(look));
                if look == 'c' {
                    grace.note_computation();
                }
            }
            assert_eq!(grace.given().as_millis(), expected, "{looks}");
        }
    }

    #[test]
    fn a_slow_store_uses_it_up_and_an_outage_does_not() {
        let seconds = Duration::from_secs;
        for (excused, outages, expected) in [(0, 0, 15), (8, 0, 10), (30, 0, 0), (38, 30, 10)] {
            let mut grace = Grace::up_to(seconds(18));
            grace.note(seconds(15 + excused), seconds(excused), true);
            grace.note_totals(seconds(excused), seconds(outages));
            assert_eq!(grace.given(), seconds(expected));
        }
    }
}
