//! Keeps a late copy of a request to drain, or to stop draining, from undoing a later request.

use std::collections::VecDeque;

use forklog_protocol::node::DrainOrder;
use serde::{Deserialize, Serialize};

const REMEMBERED_MAX: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Drains {
    /// The series of the requests that have been carried out, oldest first, for callers that quote no
    /// turn. The two kinds are apart, so that a caller that polls pushes out none that would undo it.
    series: [VecDeque<u64>; 2],
    turns_given: u32,
    turns_past: u32,
}

impl Drains {
    /// Whether to carry it out. The error is a new turn for its caller to quote, which no late copy can.
    pub fn admit(&mut self, order: DrainOrder, run: u64) -> Result<bool, u32> {
        // Each run counts from a random number, so a turn from before a restart is unknown.
        let start = run as u32 >> 1;
        let turn = match order.turn.map(|it| it.wrapping_sub(start)) {
            Some(known) if (1..=self.turns_given).contains(&known) => known,
            // Its request may have been carried out, and undone, before the restart.
            Some(_) if order.turn != Some(0) => return Ok(false),
            quoted => {
                self.turns_given += 1;
                quoted.map_or(Ok(self.turns_given), |_| Err(start + self.turns_given))?
            }
        };
        let seen = &mut self.series[usize::from(order.draining)];
        if turn <= self.turns_past || seen.contains(&order.series) {
            return Ok(false);
        }
        if seen.len() == REMEMBERED_MAX {
            seen.pop_front();
        }
        seen.push_back(order.series);
        self.turns_past = turn;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_that_was_overtaken_changes_nothing() {
        let mut drains = Drains::default();
        let mut send = |draining: bool, turn| {
            drains.admit(DrainOrder { draining, series: draining.into(), turn: Some(turn) }, 7)
        };
        let [drain, undo] = [true, false].map(|it| send(it, 0).unwrap_err());
        assert_eq!([send(false, undo), send(true, drain)], [Ok(true), Ok(false)]);
    }

    #[test]
    fn a_turn_from_before_a_restart_earns_no_new_one() {
        let order = |turn| DrainOrder { draining: true, series: 1, turn: Some(turn) };
        let turn = Drains::default().admit(order(0), 7).unwrap_err();
        assert_eq!(Drains::default().admit(order(turn), 99), Ok(false));
    }
}
