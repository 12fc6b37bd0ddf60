//! When each save began, and how long it took.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::report::Latencies;

/// In the order of their beginnings.
#[derive(Default)]
pub struct Saves(Mutex<Vec<(Instant, State)>>);

#[derive(Clone, Copy)]
enum State {
    Waiting,
    Took(Duration),
    /// Its host was lost.
    Abandoned,
}

struct Timer<'a> {
    saves: &'a Saves,
    index: usize,
    is_done: bool,
}

impl Saves {
    pub async fn time<T>(&self, save: impl Future<Output = T>) -> T {
        let mut timer = {
            let mut all = self.0.lock();
            all.push((Instant::now(), State::Waiting));
            Timer { saves: self, index: all.len() - 1, is_done: false }
        };
        let outcome = save.await;
        timer.is_done = true;
        outcome
    }

    /// A save that is still waiting counts with its time so far.
    pub fn begun_in(&self, span: Range<Instant>) -> Latencies {
        let saves = {
            let all = self.0.lock();
            let index_of = |moment| all.partition_point(|(began, _)| *began < moment);
            all[index_of(span.start)..index_of(span.end)].to_vec()
        };
        let times = saves.into_iter().filter_map(|(began, state)| match state {
            State::Waiting => Some(began.elapsed()),
            State::Took(time) => Some(time),
            State::Abandoned => None,
        });
        times.collect()
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let (began, state) = &mut self.saves.0.lock()[self.index];
        *state = if self.is_done { State::Took(began.elapsed()) } else { State::Abandoned };
    }
}
