//! What a node has lately seen of its own link, so that it can tell whether a queue there may explain
//! a delay that somebody else has measured.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// No store is this far away, so a longer round trip has waited in a queue.
pub const QUEUE_MIN: Duration = Duration::from_millis(250);
const KEPT_FOR: Duration = Duration::from_secs(30);
const RESOLUTION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct LinkLoad {
    /// When it carried a transfer or a container's traffic, or was found to have a queue.
    busy: Moments,
    /// When a round trip began that met no queue.
    clear: Moments,
}

impl LinkLoad {
    pub fn note_busy(&mut self) {
        self.busy.add(Instant::now());
    }

    pub fn note_round_trip(&mut self, began: Instant) {
        if began.elapsed() < QUEUE_MIN {
            self.clear.add(began);
        }
    }

    /// A queue holds a packet only while the link is busy with others. It also holds every later packet,
    /// until it has nearly drained.
    pub fn may_explain(&self, delay: Range<Instant>) -> bool {
        self.busy.has_any(delay.clone())
            && !self.clear.has_any(delay.start..delay.end - 2 * QUEUE_MIN)
    }
}

#[derive(Default)]
struct Moments(VecDeque<Instant>);

impl Moments {
    fn add(&mut self, moment: Instant) {
        if self.0.back().is_none_or(|last| *last + RESOLUTION <= moment) {
            while self.0.pop_front_if(|it| *it + KEPT_FOR < moment).is_some() {}
            self.0.push_back(moment);
        }
    }

    fn has_any(&self, within: Range<Instant>) -> bool {
        self.0.iter().any(|it| within.contains(it))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_link_that_let_nothing_pass_explains_a_delay() {
        // Each is the tenth of a second in which it was busy, and the one in which it was clear.
        let cases = [(99, 99, false), (5, 99, true), (5, 10, false), (5, 18, true)];
        for (busy, clear, explains) in cases {
            let (mut load, start) = (LinkLoad::default(), Instant::now());
            for tenth in 0..20 {
                (tenth == busy).then(|| load.note_busy());
                (tenth == clear).then(|| load.note_round_trip(Instant::now()));
                advance(RESOLUTION).await;
            }
            assert_eq!(load.may_explain(start..Instant::now()), explains, "{busy}, {clear}");
        }
    }
}
