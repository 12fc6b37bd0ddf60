//! Notices files that are being read from front to back, and says what to fetch next.

use std::ops::Range;

use forklog_tree::Ino;

/// The kernel's own read-ahead sends reads out of order, but no further apart than this.
const SLACK_BYTES: u64 = 2 << 20;
/// A shorter run may be a header, or one object in a pack file.
pub const RUN_BYTES_MIN: u64 = 2 << 20;
/// Covers a slow round trip at the speed that a mount can be read.
const AHEAD_BYTES_MAX: u64 = 128 << 20;
const STREAMS_MAX: usize = 8;

/// The most recently read comes last.
#[derive(Default)]
pub struct Streams(Vec<Stream>);

struct Stream {
    ino: Ino,
    next: u64,
    bytes_read: u64,
    fetched_to: u64,
}

impl Streams {
    /// Notes a read, and returns the part of the file that is now worth fetching.
    pub fn read(&mut self, ino: Ino, range: Range<u64>) -> Option<Range<u64>> {
        let continues = |it: &Stream| it.ino == ino && it.next.abs_diff(range.start) <= SLACK_BYTES;
        let mut stream = match self.0.iter().rposition(continues) {
            Some(index) => self.0.remove(index),
            None => Stream { ino, next: 0, bytes_read: 0, fetched_to: 0 },
        };
        stream.next = range.end;
        stream.bytes_read += range.end - range.start;
        // At most a few times what has been read is fetched in vain, and in a few large steps.
        let ahead = AHEAD_BYTES_MAX.min(4 * stream.bytes_read);
        let is_due =
            stream.bytes_read >= RUN_BYTES_MIN && stream.fetched_to < range.end + ahead * 3 / 4;
        let wanted = is_due.then(|| stream.fetched_to.max(range.end)..range.end + ahead);
        stream.fetched_to = wanted.as_ref().map_or(stream.fetched_to, |wanted| wanted.end);
        if self.0.len() == STREAMS_MAX {
            self.0.remove(0);
        }
        self.0.push(stream);
        wanted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ: u64 = 128 << 10;

    #[test]
    fn interleaved_runs_are_fetched_once_each_and_scattered_reads_not_at_all() {
        let (mut streams, mut fetched_to) = (Streams::default(), RUN_BYTES_MIN);
        for n in 0..4000 {
            let scattered = (n * 7919 % 4000) * (8 << 20);
            assert_eq!(streams.read(Ino(3), scattered..scattered + READ), None);
            if let Some(wanted) = streams.read(Ino(2), n * READ..(n + 1) * READ) {
                assert_eq!(wanted.start, fetched_to);
                assert!(wanted.end <= (n + 1) * READ + AHEAD_BYTES_MAX);
                fetched_to = wanted.end;
            }
        }
        assert!(fetched_to > 4000 * READ + AHEAD_BYTES_MAX / 2);
    }
}
