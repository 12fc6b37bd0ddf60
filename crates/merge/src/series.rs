//! The times that merges in a row share, so that each costs only what it brings.
//!
//! A merge dates the target's touched files again to put them after the outputs that it keeps and
//! the untracked files that it brings. If nothing has run in the target since an earlier merge, they
//! are late enough already. So the next merge takes a later stamp, and puts its own lower ranks just
//! before those of the earlier ones.
//!
//! ```text
//!  rank 1: … 3rd 2nd 1st │      │ rank 2: … 3rd 2nd 1st │      │ 1st stamp   2nd stamp   3rd stamp
//! ```
//!
//! No session may share a position in the middle of a series. It would have the earlier files at
//! their times but lack the later ones, so a merge with it would move only the later ones, and past
//! the inputs that they are older than.

use forklog_core::{Position, SessionId, Timestamp};

use crate::State;

/// Each rank has this much room, and lies as far below the next. JavaScript's dates end there.
const RANK_NANOS: u32 = 1_000_000;
/// The lower ranks lie within this much of the first stamp, and in its second.
pub(crate) const LEAD_NANOS: u32 = 4 * RANK_NANOS;
/// Enough for a time that is read as a float, as Python's are, to keep its order.
const STEP_NANOS: u32 = 1000;
/// A merge takes at most this share of the room that is left, which lasts for some 150 merges.
const SHARE_OF_ROOM: u32 = 16;

/// The ranks below the stamp, earliest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Neither tracked nor ignored, so it may be an input or an output.
    Untracked,
    /// Tracked, and as the side has it whose ignored files the result has.
    Kept,
}

/// Names a merge's ancestors.
pub(crate) type Ancestors = Vec<(Option<SessionId>, Position)>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Series {
    first: Timestamp,
    last: Timestamp,
    /// The nanoseconds that each rank has left.
    room: [u32; 2],
    /// All that the target has touched since these has its date, so a merge need not even look.
    complete_since: Option<Ancestors>,
}

impl Series {
    pub(crate) fn new(stamp: Timestamp) -> Self {
        let first = with_room(stamp);
        Self { first, last: first, room: [RANK_NANOS; 2], complete_since: None }
    }

    /// The stamp leaves a nanosecond after the last one for each of `files`, even if the clock was
    /// set back.
    pub(crate) fn continued(&self, stamp: Timestamp, files: u32) -> Self {
        let next = match self.last.nanos + files + STEP_NANOS {
            nanos @ ..1_000_000_000 => Timestamp { nanos, ..self.last },
            _ => Timestamp { seconds: self.last.seconds + 1, nanos: 0 },
        };
        Self { last: with_room(stamp.max(next)), ..self.clone() }
    }

    pub(crate) fn stamp(&self) -> Timestamp {
        self.last
    }

    /// No file that the series has dated is older, and no output that it has kept is as new.
    pub(crate) fn start(&self) -> Timestamp {
        self.floor(Rank::Untracked)
    }

    /// Whether the series gave this time, to a file of that rank or a later one.
    pub(crate) fn has_given(&self, time: Timestamp, rank: Rank) -> bool {
        (self.floor(rank)..=self.last).contains(&time)
    }

    pub(crate) fn has_room_for(&self, rank: Rank, count: usize) -> bool {
        count <= self.room[rank as usize] as usize
    }

    /// That many times, earliest first, before all that the rank has given.
    pub(crate) fn take(&mut self, rank: Rank, count: usize) -> Vec<Timestamp> {
        let (floor, count) = (self.floor(rank), count as u32);
        let room = &mut self.room[rank as usize];
        let step = (*room / SHARE_OF_ROOM / count.max(1)).clamp(1, STEP_NANOS);
        *room = room.saturating_sub(count * step);
        let time = |index| Timestamp { nanos: floor.nanos + *room + index * step, ..floor };
        (0..count).map(time).collect()
    }

    pub(crate) fn is_complete_since(&self, ancestors: &Ancestors) -> bool {
        self.complete_since.as_ref() == Some(ancestors)
    }

    pub(crate) fn complete(&mut self, ancestors: Ancestors) {
        self.complete_since = Some(ancestors);
    }

    fn floor(&self, rank: Rank) -> Timestamp {
        let below = if rank == Rank::Kept { LEAD_NANOS / 2 } else { LEAD_NANOS };
        Timestamp { nanos: self.first.nanos - below, ..self.first }
    }
}

/// Whatever is dated just before a stamp lies in its second.
fn with_room(stamp: Timestamp) -> Timestamp {
    Timestamp { nanos: stamp.nanos.max(LEAD_NANOS), ..stamp }
}

pub(crate) fn names_of(ancestors: &[State]) -> Ancestors {
    ancestors.iter().map(|it| (it.session, it.position)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rank_gives_ever_earlier_times_of_its_own_until_it_is_full() {
        let mut series = Series::new(Timestamp { seconds: 100, nanos: 0 });
        let (mut earliest, mut merges) = (series.floor(Rank::Kept), 0);
        while series.has_room_for(Rank::Untracked, 300) {
            let times = series.take(Rank::Untracked, 300);
            assert!(times.is_sorted_by(|a, b| a < b) && times[299] < earliest);
            assert!(series.has_given(times[0], Rank::Untracked));
            assert!(!series.has_given(times[299], Rank::Kept));
            (earliest, merges) = (times[0], merges + 1);
        }
        assert!(merges > 100, "{merges}");
    }

    #[test]
    fn stamps_grow_although_the_clock_is_set_back() {
        let first = Series::new(Timestamp { seconds: 100, nanos: 999_999_990 });
        let stamp = first.continued(Timestamp { seconds: 50, nanos: 0 }, 7).stamp();
        assert_eq!(stamp, Timestamp { seconds: 101, nanos: LEAD_NANOS });
    }
}
