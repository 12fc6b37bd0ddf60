//! The [`Series`] of each target whose head a merge has just made. Without one, the next merge dates
//! the target's changes again. Each call is made under the lock of its session.

use forklog_core::{Epoch, Position, SessionId};
use forklog_ledger::sessions::Session;
use forklog_merge::Series;
use forklog_protocol::api::Point;
use quick_cache::sync::Cache;

/// Each takes some 200 bytes, and a storm's parents all fit.
const TARGETS_MAX: usize = 8192;

#[derive(Clone)]
struct Entry {
    series: Series,
    /// The positions of its first and last merge.
    first: Position,
    head: Position,
    /// A resume raises it, so nothing has run in a target that still has this one.
    epoch: Epoch,
}

pub struct MergeSeries(Cache<SessionId, Entry>);

impl Default for MergeSeries {
    fn default() -> Self {
        Self(Cache::new(TARGETS_MAX))
    }
}

impl MergeSeries {
    pub fn of(&self, target: &Session) -> Option<Series> {
        let entry = self.0.get(&target.id)?;
        ((entry.head, entry.epoch) == (target.head, target.epoch)).then_some(entry.series)
    }

    /// Notes the merge that made the head of `target`. A fast-forward has no series.
    pub fn note(&self, target: &Session, series: Option<Series>, is_continued: bool) {
        let earlier = self.0.remove(&target.id).filter(|_| is_continued);
        let first = earlier.map_or(target.head, |(_, it)| it.first);
        if let Some(series) = series {
            self.0
                .insert(target.id, Entry { series, first, head: target.head, epoch: target.epoch });
        }
    }

    /// Another session is about to descend from `point`, which must then be its series' last.
    pub fn end_if_within(&self, point: Point) {
        self.0.remove_if(&point.session, |entry| entry.first <= point.position);
    }
}
