//! Reads through a link that is too narrow for even one connection.
//!
//! TCP fills whatever queue a link has. On a narrow link that delays or drops the node's other packets until
//! its calls fail, and a [`Limiter`](super::Limiter) cannot go below one transfer. But a store sends only
//! what it is asked for. So once the link is found to be narrow, reads take turns, and each asks for a
//! piece that crosses the link in about [`PIECE_TIME`]. After each piece the link rests for as long, which
//! lets the packets through that a short queue has dropped.
//!
//! The pieces grow while they are quick, and reads are whole again once they have shown the link to be wide.
//! Until then the size is kept, so a later burst of reads fills no queue at all. Reads that are smaller than
//! a piece add to it too if they have waited for their turn, or a queue of those would never get out.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::Progress;
use crate::Result;

const PIECE_TIME: Duration = Duration::from_millis(100);
/// It is three packets, and a request would outweigh anything much smaller.
const PIECE_BYTES_MIN: f64 = 4096.0;
/// A link that carries this in [`PIECE_TIME`] is several times wider than a narrow one.
const PIECE_BYTES_MAX: f64 = 4.0 * NarrowLink::BYTES_PER_SECOND_MAX * PIECE_TIME.as_secs_f64();
/// A shaper lets a burst through at once, so pieces that doubled would overshoot by all of that.
const GROWTH_MAX: f64 = 1.25;

#[derive(Default)]
pub struct NarrowLink {
    /// It is `None` while the link is taken to be wide.
    piece_bytes: Mutex<Option<f64>>,
    found: Notify,
    turn: tokio::sync::Mutex<()>,
}

impl NarrowLink {
    /// On a wider link, one whole block is no more than 2.5 s of queue.
    pub const BYTES_PER_SECOND_MAX: f64 = 400e3;

    /// Says that the link is full although it carries less than [`Self::BYTES_PER_SECOND_MAX`]. The whole
    /// reads that are under way are given up, and go on in pieces.
    pub fn note_found(&self) {
        if self.piece_bytes.lock().replace(PIECE_BYTES_MIN).is_none() {
            self.found.notify_waiters();
            tracing::warn!("the link to the store is narrow, so reads take turns in small pieces");
        }
    }

    pub fn is_found(&self) -> bool {
        self.piece_bytes.lock().is_some()
    }

    /// Returns once the link is taken to be narrow, which may be at once.
    pub async fn found(&self) {
        let found = self.found.notified();
        if self.piece_bytes.lock().is_none() {
            found.await;
        }
    }

    /// Makes one try at a `range` of an object that never changes, which is cut short at its end. The tries
    /// of one read share `got`, so that a failure costs only a piece.
    pub async fn read<F: Future<Output = Result<Option<Bytes>>>>(
        &self,
        range: Range<u64>,
        got: &Mutex<Vec<u8>>,
        get: impl Fn(Range<u64>) -> F,
    ) -> Result<Option<Bytes>> {
        loop {
            let found = self.found.notified();
            let is_narrow = self.piece_bytes.lock().is_some();
            let has_waited = is_narrow && self.turn.try_lock().is_err();
            let _turn = if is_narrow { Some(self.turn.lock().await) } else { None };
            let had = got.lock().len();
            let most = *self.piece_bytes.lock();
            let start = range.start + had as u64;
            let (end, part) = match most {
                None if is_narrow => continue,
                Some(_) if !is_narrow => continue,
                None => tokio::select! {
                    biased;
                    rest = get(start..range.end) => (range.end, rest?),
                    () = found => continue,
                },
                Some(most) => {
                    let end = range.end.min(start + most as u64);
                    // It is rare, and every read's future would otherwise be twice as large.
                    (end, Box::pin(self.time_piece(get(start..end), has_waited)).await?)
                }
            };
            let Some(part) = part else { return Ok(None) };
            let got = &mut *got.lock();
            if end == range.end || (part.len() as u64) < end - start {
                return Ok(Some(if had == 0 {
                    part
                } else {
                    [&got[..had], &part].concat().into()
                }));
            }
            got.extend_from_slice(&part);
        }
    }

    async fn time_piece(
        &self,
        piece: impl Future<Output = Result<Option<Bytes>>>,
        has_waited: bool,
    ) -> Result<Option<Bytes>> {
        let own = Progress::default();
        let piece = own.watch(piece).await;
        own.is_throttled().then(Progress::report_throttled);
        let Ok(Some(bytes)) = &piece else { return piece };
        Progress::report();
        // The time to the first byte is the store's, and says nothing of the link.
        let sending = own.first().map_or(Duration::ZERO, |first| first.elapsed());
        let fits = bytes.len() as f64 * PIECE_TIME.div_duration_f64(sending);
        if let size = &mut *self.piece_bytes.lock()
            && let Some(old) = *size
        {
            // A piece that was cut short shows too little to shrink by, unless it was slow.
            let is_telling = bytes.len() >= old as usize || sending > PIECE_TIME;
            let least = if is_telling { PIECE_BYTES_MIN } else { old };
            let counted = if is_telling || has_waited { old.min(bytes.len() as f64) } else { 0.0 };
            let new = fits.min(old + counted * (GROWTH_MAX - 1.0)).max(least);
            *size = Some(new).filter(|it| *it < PIECE_BYTES_MAX);
        }
        sleep(sending.min(2 * PIECE_TIME)).await;
        piece
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::future::join_all;

    use super::*;
    use crate::Error;

    #[derive(Default)]
    struct Rig {
        link: NarrowLink,
        bytes_per_second: AtomicU64,
        asked: Mutex<Vec<u64>>,
    }

    impl Rig {
        /// Every seventh request fails, and is tried again.
        async fn read(&self, object: &Bytes, range: Range<u64>) -> Bytes {
            let get = async |part: Range<u64>| {
                self.asked.lock().push(part.end - part.start);
                if self.asked.lock().len().is_multiple_of(7) {
                    return Err(Error::unavailable("reset"));
                }
                let [start, end] = [part.start, part.end].map(|it| object.len().min(it as usize));
                sleep(Duration::from_millis(300)).await;
                Progress::report();
                let rate = self.bytes_per_second.load(Relaxed) as f64;
                sleep(Duration::from_secs_f64((end - start) as f64 / rate)).await;
                Ok(Some(object.slice(start..end)))
            };
            let got = Mutex::default();
            loop {
                if let Ok(read) = self.link.read(range.clone(), &got, &get).await {
                    return read.unwrap();
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reads_go_in_pieces_only_while_the_link_is_narrow() {
        let rig = Rig { bytes_per_second: 125_000.into(), ..Rig::default() };
        let object: Bytes = (0..1_000_003_u32).map(|n| (n % 251) as u8).collect();
        let ranges = [0..1 << 20, 5..400_000, 1 << 20..2 << 20];
        let expected = [object.clone(), object.slice(5..400_000), Bytes::new()];
        let read_all = async || {
            let read = join_all(ranges.clone().map(|it| rig.read(&object, it))).await;
            assert!(read == expected);
            std::mem::take(&mut *rig.asked.lock())
        };
        let (asked, ()) = tokio::join!(read_all(), async {
            sleep(PIECE_TIME).await;
            rig.link.note_found();
        });
        let largest = asked[ranges.len()..].iter().max().unwrap();
        assert!((11_000..=12_500).contains(largest), "{largest}");
        assert!(read_all().await.iter().all(|it| *it <= 12_500));
        rig.bytes_per_second.store(80_000_000, Relaxed);
        assert!(read_all().await.len() < 25);
        assert_eq!(read_all().await.len(), ranges.len());
    }

    #[tokio::test(start_paused = true)]
    async fn small_reads_that_queue_find_out_whether_the_link_is_narrow() {
        for (bytes_per_second, is_narrow) in [(125_000, true), (80_000_000, false)] {
            let rig = Rig { bytes_per_second: bytes_per_second.into(), ..Rig::default() };
            let object = Bytes::from(vec![7; 10_000]);
            rig.link.note_found();
            join_all((0..100).map(|_| rig.read(&object, 0..10_000))).await;
            assert_eq!(rig.link.piece_bytes.lock().is_some(), is_narrow);
        }
    }
}
