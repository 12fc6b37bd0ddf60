//! Lets a sealed lease's programs run ahead of their saves, and holds what they send out until then.
//!
//! A sync call is counted *before* it is answered, and an output reads the count *after* it has been
//! taken from the container. So the count covers every sync that can have caused the output, and none
//! that comes later can hold it up. A save reads the count before its cut, and lets those outputs go
//! once a server has committed it under the lease.
//!
//! An output also waits for the syncs of programs that have nothing to do with it. Beside one that
//! never stops, every round trip would take a save. So the two take turns: once two round trips in a
//! row have been held, sync calls wait for their saves, until the gate has been open for as long as it
//! was shut. `journal/output-gates.md` has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

/// An outage must not buy the outputs a turn of minutes.
const TURN_MAX: Duration = Duration::from_secs(1);

/// What is on its way out of a container.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// The answer to a call, while which the programs carry on, since their pipes have room.
    Buffered,
    /// The answer to a call that moves one piece of a longer transfer.
    Piece,
    /// Network frames, or the bytes of a forwarded connection.
    Traffic,
    /// Measurements for an operator. No program waits for those, so they are not [`Held`] and take no turn.
    Figures,
}

/// What is waiting at the gate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    pub answers: bool,
    /// Programs can tell that their traffic is held, since their own timeouts go on running.
    pub traffic: bool,
}

#[derive(Default)]
pub struct OutputGate {
    state: Mutex<State>,
    /// How many of the counted syncs are saved.
    saved: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    /// How many syncs have been answered ahead of their saves.
    syncs: u64,
    /// How many of those the latest save covers. It may still be under way.
    covered: u64,
    held_answers: usize,
    held_traffic: usize,
    /// When the last round trip that had to wait began and ended.
    last_hold: Option<(Instant, Instant)>,
    turn: Turn,
}

#[derive(Clone, Copy, Default)]
enum Turn {
    /// Syncs run ahead.
    #[default]
    Syncs,
    /// Syncs wait, so that the saves catch up. Outputs have been held since this time.
    Draining(Instant),
    /// All is saved, and syncs wait until this time.
    Outputs(Instant),
}

impl State {
    fn held(&mut self, output: Output) -> &mut usize {
        if output == Output::Traffic { &mut self.held_traffic } else { &mut self.held_answers }
    }

    fn note_hold(&mut self, output: Output, began: Instant) {
        if let Some((start, end)) = self.last_hold.take_if(|_| output != Output::Buffered)
            && began - end < end - start
        {
            self.drain(start);
        }
        *self.held(output) += 1;
    }

    fn drain(&mut self, held_since: Instant) {
        if !matches!(self.turn, Turn::Draining(_)) {
            self.turn = Turn::Draining(held_since);
        }
    }
}

impl OutputGate {
    /// Whether a sync may be answered at once. If so, it has been counted.
    pub fn admit_sync(&self) -> bool {
        let state = &mut *self.state.lock();
        let is_admitted = match state.turn {
            Turn::Syncs => true,
            Turn::Draining(_) => false,
            Turn::Outputs(until) => until <= Instant::now(),
        };
        state.syncs += u64::from(is_admitted);
        is_admitted
    }

    /// Counts a sync that the kernel has answered without asking.
    pub fn count_sync(&self) {
        self.state.lock().syncs += 1;
    }

    /// Call it before a cut. The save then covers every sync that has been counted so far.
    pub fn begin_save(&self) {
        let state = &mut *self.state.lock();
        state.covered = state.syncs;
    }

    /// Whether a sync has been answered whose save is not yet committed.
    pub fn owes_save(&self) -> bool {
        self.state.lock().syncs > *self.saved.borrow()
    }

    /// The count to give to [`Self::note_saved`] once the save is committed. It is `None` if no sync
    /// depends on this save.
    pub fn covered(&self) -> Option<u64> {
        let state = self.state.lock();
        (state.covered > *self.saved.borrow()).then_some(state.covered)
    }

    pub fn note_saved(&self, count: u64) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        self.saved.send_replace(count);
        if let Turn::Draining(since) = state.turn
            && count == state.syncs
        {
            state.turn = Turn::Outputs(now + TURN_MAX.min(now - since));
        }
    }

    pub fn held(&self) -> Held {
        let state = self.state.lock();
        Held { answers: state.held_answers > 0, traffic: state.held_traffic > 0 }
    }

    /// Returns once every sync that has been answered so far is saved.
    pub async fn hold(&self, output: Output, save_now: impl FnOnce()) {
        let (began, is_awaited) = (Instant::now(), output != Output::Figures);
        let (count, is_covered) = {
            let state = &mut *self.state.lock();
            if state.syncs == *self.saved.borrow() {
                return;
            }
            if is_awaited {
                state.note_hold(output, began);
            }
            (state.syncs, state.covered == state.syncs)
        };
        let _waiting = is_awaited.then(|| Waiting { gate: self, output, began, count });
        if !is_covered {
            save_now();
        }
        let _ = self.saved.subscribe().wait_for(|saved| *saved >= count).await;
    }
}

/// An output counts as held until this is dropped.
struct Waiting<'a> {
    gate: &'a OutputGate,
    output: Output,
    began: Instant,
    count: u64,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let (state, now) = (&mut *self.gate.state.lock(), Instant::now());
        *state.held(self.output) -= 1;
        if *self.gate.saved.borrow() >= self.count {
            if self.output != Output::Buffered {
                state.last_hold = Some((self.began, now));
            }
        } else if now - self.began >= TURN_MAX {
            // Its caller will ask again. If saves take longer than it can wait, and each repeat had
            // newer syncs to wait for, it would never be answered.
            state.drain(self.began);
        }
    }
}
