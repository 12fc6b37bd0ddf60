//! Draining: the order of the requests to start and to stop it, and the pauses at its deadline.
//!
//! Until the deadline a draining host only gives notice, and runs commands as ever. A client knows
//! when its session is between two turns, and the host does not, so it is the client that moves it.

use std::collections::VecDeque;
use std::sync::Arc;

use forklog_protocol::node::{AfterFlush, DrainOrder};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use crate::host::Shared;

const REMEMBERED_MAX: usize = 1024;

/// Keeps a late copy of a request to drain, or to stop draining, from undoing a later request.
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

/// Pauses whatever the host still has whenever a deadline passes.
pub async fn keep_deadlines(host: Arc<Shared>) {
    let mut deadlines = host.drain_deadline.subscribe();
    let keep = async {
        loop {
            let deadline = *deadlines.borrow_and_update();
            if let Some(deadline) = deadline {
                tokio::select! {
                    biased;
                    _ = deadlines.changed() => continue,
                    () = sleep_until(deadline) => drop(tokio::spawn(pause_all(host.clone()))),
                }
            }
            let _ = deadlines.changed().await;
        }
    };
    host.stopped.run_until_cancelled(keep).await;
}

async fn pause_all(host: Arc<Shared>) {
    // A hand-over that is under way passes the deadline on, and its successor pauses them.
    let (_call, leases) = (host.calls.read().await, host.table.leases());
    // A lease that cannot be paused has been lost, and its own task reports that.
    join_all(leases.iter().map(|lease| lease.flush(&host, AfterFlush::Pause, None))).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_that_was_overtaken_changes_nothing() {
        let mut drains = Drains::default();
        let mut send = |draining: bool, turn| {
            drains.admit(
                DrainOrder {
                    draining,
                    deadline_ms: None,
                    series: draining.into(),
                    turn: Some(turn),
                },
                7,
            )
        };
        let [drain, undo] = [true, false].map(|it| send(it, 0).unwrap_err());
        assert_eq!([send(false, undo), send(true, drain)], [Ok(true), Ok(false)]);
    }

    #[test]
    fn a_turn_from_before_a_restart_earns_no_new_one() {
        let order =
            |turn| DrainOrder { draining: true, deadline_ms: None, series: 1, turn: Some(turn) };
        let turn = Drains::default().admit(order(0), 7).unwrap_err();
        assert_eq!(Drains::default().admit(order(turn), 99), Ok(false));
    }
}
