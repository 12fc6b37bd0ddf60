//! Gives back the price of waiting, to a time limit that was set for a local disk.
//!
//! That price is about what a sound store takes, so hundreds of saves use such a limit up. It is also
//! what brings an endless loop of saves to its limit, so only so much of it is given back.
//!
//! These waits are shorter than the time between two looks at the threads, and a program that saves
//! runs between its saves. So a look that finds it busy shows a computation beside the waits only if a
//! request was waiting meanwhile. After any other such look, the next one decides.

use std::time::Duration;

/// A command that has been busy for long gains no more than this by a moment's sleep.
const UNDECIDED_MAX: Duration = Duration::from_secs(1);

pub struct Grace {
    max: Duration,
    given: Duration,
    undecided: Duration,
}

impl Grace {
    pub fn up_to(max: Duration) -> Self {
        Self { max, given: Duration::ZERO, undecided: Duration::ZERO }
    }

    pub fn given(&self) -> Duration {
        self.given
    }

    pub fn is_spent(&self) -> bool {
        self.given == self.max
    }

    pub fn is_undecided(&self) -> bool {
        !self.is_spent() && !self.undecided.is_zero()
    }

    /// Since the last look the lease has `waited` in its mount, and other rules have `excused` so much.
    pub fn note(&mut self, waited: Duration, excused: Duration, is_idle: bool) {
        self.undecided = (self.undecided.min(UNDECIDED_MAX) + waited).saturating_sub(excused);
        if is_idle {
            self.given = self.max.min(self.given + std::mem::take(&mut self.undecided));
        }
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
}
