//! Tells the leases that a waiting start can expect to end from those that it cannot.
//!
//! Nobody knows how long a lease will last. A start that stopped all others until enough had ended
//! could do so for ever, and one that stopped none could starve. So it takes a lease to be *lasting*
//! if that began before the middle of its wait. No lease then makes it stop others for ever. And once
//! it has waited twice as long as trials take, none of theirs is lasting, so room gathers unbroken.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{STALLED_AFTER, Scope, Ticket};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages {
    /// How many starts began in each second.
    pub began: BTreeMap<u64, u64>,
    /// A trial has ended lately.
    pub is_turning_over: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Lasting {
    /// How many starts had begun by each second.
    begun: BTreeMap<u64, u64>,
    is_turning_over: bool,
    now_ms: u64,
}

impl Ages {
    pub fn add(&mut self, began: &BTreeMap<u64, u64>, is_turning_over: bool) {
        began.iter().for_each(|(second, count)| *self.began.entry(*second).or_default() += count);
        self.is_turning_over |= is_turning_over;
    }

    pub fn at(self, now_ms: u64) -> Lasting {
        let (mut begun, mut sum) = (self.began, 0);
        for count in begun.values_mut() {
            sum += *count;
            *count = sum;
        }
        Lasting { begun, is_turning_over: self.is_turning_over, now_ms }
    }
}

impl Lasting {
    fn has_waited_long(&self, ticket: &Ticket) -> bool {
        u128::from(self.now_ms.saturating_sub(ticket.since_ms)) > STALLED_AFTER.as_millis()
    }

    pub(super) fn begun_by(&self, second: u64) -> u64 {
        self.begun.range(..=second).next_back().map_or(0, |(_, count)| *count)
    }

    /// Whether a start would fit beside the scope's lasting ones but for the kept places, while smaller
    /// starts do fit. `begun_by` counts the scope's starts up to a second.
    pub(super) fn keep_out(
        &self,
        ticket: &Ticket,
        scope: &Scope,
        begun_by: impl FnOnce(u64) -> u64,
    ) -> bool {
        // While trials are ending, room will probably have gathered before it has waited long.
        if scope.leaves(0, ticket, 0)
            || !scope.takes_small_starts()
            || self.is_turning_over && !self.has_waited_long(ticket)
        {
            return false;
        }
        let middle = ticket.since_ms.min(self.now_ms).midpoint(self.now_ms) / 1000;
        let lasting = begun_by(middle).min(scope.starts);
        let beside = Scope { used: lasting, starts: lasting, ..*scope };
        beside.has_places_for(ticket, 0) && !beside.leaves(0, ticket, 0)
    }
}
