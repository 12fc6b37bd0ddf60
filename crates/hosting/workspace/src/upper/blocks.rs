//! Finds the blocks of a file that have changed.
//!
//! A ctime says only that a file has changed, so all of it is read and hashed. Several threads share a
//! large one, since programs may be standing still meanwhile.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::thread;

use forklog_tree::Extent;

/// A file's data is hashed, and copied if the hash is new, in blocks of this size.
const BLOCK_BYTES: u64 = 64 << 10;
/// Fewer blocks than this are not worth a thread.
pub const BLOCKS_PER_THREAD_MIN: usize = 64;
/// More would only compete for the memory's bandwidth.
static THREADS_MAX: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, |it| it.get().min(8)));

/// Cuts the `runs` at each multiple of the size of a block.
pub fn blocks_in(runs: &[Range<u64>]) -> Vec<Range<u64>> {
    let cut = |&Range { start, end }: &Range<u64>| {
        (start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES))
            .map(move |at| start.max(at * BLOCK_BYTES)..end.min((at + 1) * BLOCK_BYTES))
    };
    runs.iter().flat_map(cut).collect()
}

/// What lies between the `runs` of a file of `size` bytes.
pub fn holes_among(runs: &[Range<u64>], size: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = [0].into_iter().chain(runs.iter().map(|run| run.end));
    let ends = runs.iter().map(|run| run.start).chain([size]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|hole| !hole.is_empty())
}

/// Gives `digest` each of the `parts` with the bytes that its range has in `file`.
pub fn digest_all<P: Sync, T: Send>(
    file: &File,
    parts: &[P],
    range_of: impl Fn(&P) -> Range<u64> + Sync,
    digest: impl Fn(&P, &[u8]) -> T + Sync,
) -> io::Result<Vec<T>> {
    let digest_share = &|share: &[P]| {
        let mut bytes = Vec::new();
        let digest_one = |part| {
            let Range { start, end } = range_of(part);
            bytes.resize((end - start) as usize, 0);
            file.read_exact_at(&mut bytes, start).map(|()| digest(part, &bytes))
        };
        share.iter().map(digest_one).collect::<io::Result<Vec<T>>>()
    };
    let mut shares = parts.chunks(parts.len().div_ceil(*THREADS_MAX).max(BLOCKS_PER_THREAD_MIN));
    let own = shares.next().unwrap_or_default();
    thread::scope(|scope| {
        let start = |share| thread::Builder::new().spawn_scoped(scope, move || digest_share(share));
        let others = Vec::from_iter(shares.map(|share| (share, start(share))));
        let mut all = digest_share(own)?;
        for (share, other) in others {
            // A host that is out of threads does the work with fewer.
            all.extend(match other {
                Ok(other) => other.join().expect("a digest does not panic")?,
                Err(_) => digest_share(share)?,
            });
        }
        Ok(all)
    })
}

/// The stretches in which `file` has what these `extents` have, as far as their hashes tell.
pub fn stretches_like(
    file: &File,
    size: u64,
    extents: &[(u64, Extent)],
) -> io::Result<Vec<Range<u64>>> {
    let range_of = |(offset, extent): &(u64, Extent)| *offset..offset + extent.len();
    let extents = &extents[..extents.partition_point(|it| range_of(it).end <= size)];
    let are_alike = digest_all(file, extents, range_of, |(_, it), bytes| it.surely_holds(bytes))?;
    let mut stretches = Vec::<Range<u64>>::new();
    for range in extents.iter().zip(are_alike).filter(|it| it.1).map(|it| range_of(it.0)) {
        match stretches.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => stretches.push(range),
        }
    }
    Ok(stretches)
}

/// Whether one of the `stretches`, which are in order, has all of `block`.
pub fn covers(stretches: &[Range<u64>], block: &Range<u64>) -> bool {
    let next = stretches.partition_point(|it| it.start <= block.start);
    stretches[..next].last().is_some_and(|it| block.end <= it.end)
}
