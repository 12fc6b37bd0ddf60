//! Fills the kernel's caches of a new lower ahead of its programs.
//!
//! Nearly every task searches its project, and in a new lower each directory and file of that costs a
//! round trip, and perhaps a fetch. The first lease's container has yet to start, and its agent has yet to
//! think. So the host spends that time on the image's working directory: it asks the store for all the
//! bytes at once, lists each directory through the mount, and has the kernel read each small file.
//!
//! It asks the mount only for what is in memory by then. So it adds nothing to the waits of the lower's
//! leases, and damage counts only if one of their programs meets it.

use std::io;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Arc, Weak};

use forklog_core::{ChunkRef, Result};
use forklog_tree::{Chunks, Ino, Kind, Tree};
use futures::{StreamExt, stream};
use rustix::fs::{Advice, Mode, OFlags, RawDir, ResolveFlags, fadvise, openat2};
use tokio::task::coop::consume_budget;

use super::mount::LowerMount;
use super::requests::BASE_NAME;
use crate::mount::blocking;

/// The kernel spends about a kilobyte on each name, which it can take back.
const NAMES_MAX: usize = 100_000;
/// This holds the sources of most projects, and takes a link of 10 Gbit/s a fraction of a second.
const BYTES_MAX: u64 = 256 << 20;
/// A larger file is rarely source, and a reader of one gets read-ahead anyway.
const FILE_BYTES_MAX: u64 = 1 << 20;
/// A step ends once it has this many names or bytes. Its chunks stay in memory until it is done.
const STEP_NAMES: usize = 256;
const STEP_BYTES: u64 = 2 << 20;
const STEPS_AT_ONCE: usize = 3;
const LISTING_BYTES: usize = 32 << 10;

/// Paths are in the lower's mount, and in the order in which a search comes to them.
#[derive(Default)]
struct Plan {
    directories: Vec<Vec<u8>>,
    files: Vec<File>,
}

struct File {
    path: Vec<u8>,
    size: u64,
    chunks: Vec<ChunkRef>,
}

/// It gives up at any error, and once the lower has no lease.
pub async fn fill(mount: Weak<LowerMount>, base: Tree) {
    let Ok(plan) = Plan::of(&base).await.map(Arc::new) else { return };
    base.chunks().prefetch(plan.files.iter().flat_map(|file| file.chunks.iter().copied()));
    let (mount, plan, base) = (&mount, &plan, &base);

    let list_some = |step: Range<usize>| {
        let plan = plan.clone();
        within(mount, move |top| plan.directories[step].iter().try_for_each(|it| list(top, it)))
    };
    let steps = stream::iter(steps_of(plan.directories.iter().map(|_| 0)));
    if !steps.map(list_some).buffered(STEPS_AT_ONCE).all(std::future::ready).await {
        return;
    }

    let read_some = |step: Range<usize>| async move {
        let plan = plan.clone();
        let chunks = plan.files[step.clone()].iter().flat_map(|file| file.chunks.clone()).collect();
        matches!(tokio::spawn(decode(base.chunks().clone(), chunks)).await, Ok(Ok(())))
            && within(mount, move |top| plan.files[step].iter().try_for_each(|it| read(top, it)))
                .await
    };
    let steps = stream::iter(steps_of(plan.files.iter().map(|file| file.size)));
    steps.map(read_some).buffered(STEPS_AT_ONCE).all(std::future::ready).await;
}

impl Plan {
    async fn of(base: &Tree) -> Result<Self> {
        let mut plan = Self::default();
        let dir = base.image().await?.map(|it| it.working_dir).unwrap_or_default();
        let top = base.resolve(dir.as_bytes()).await?;
        let top = top.filter(|it| it.kind == Kind::Directory && it.ino != Ino::ROOT);
        let path = format!("{BASE_NAME}/{dir}").into_bytes();
        let mut todo = Vec::from_iter(top.map(|it| (it.ino, path)));
        let (mut names_left, mut bytes_left) = (NAMES_MAX, BYTES_MAX);
        while let Some((dir, path)) = todo.pop() {
            let (entries, below) =
                (base.entries_plus(dir, None, names_left + 1).await?, todo.len());
            let Some(left) = names_left.checked_sub(entries.len()) else { break };
            names_left = left;
            for (named, inode) in entries {
                let (ino, size) = (named.entry.ino, inode.size);
                let path = [&path, &b"/"[..], &named.name].concat();
                match inode.kind {
                    // Git reads little of its own files, and searches leave them out.
                    Kind::Directory if named.name != ".git" => todo.push((ino, path)),
                    Kind::File if (1..=FILE_BYTES_MAX.min(bytes_left)).contains(&size) => {
                        let extents = base.extents(ino, 0..size).await?;
                        let chunks = extents.iter().filter_map(|(_, it)| it.chunk()).collect();
                        plan.files.push(File { path, size, chunks });
                        bytes_left -= size;
                    }
                    _ => {}
                }
            }
            todo[below..].reverse();
            plan.directories.push(path);
            consume_budget().await;
        }
        Ok(plan)
    }
}

/// Brings chunks into memory, so that the lower's one thread need only copy them.
async fn decode(cache: Chunks, chunks: Vec<ChunkRef>) -> Result<()> {
    for chunk in &chunks {
        cache.read(chunk).await?;
    }
    Ok(())
}

/// Cuts items of these sizes into runs.
fn steps_of(sizes: impl Iterator<Item = u64>) -> Vec<Range<usize>> {
    let (mut steps, mut bytes) = (Vec::<Range<usize>>::new(), 0);
    for (at, size) in sizes.enumerate() {
        match steps.last_mut().filter(|step| step.len() < STEP_NAMES && bytes < STEP_BYTES) {
            Some(step) => (step.end, bytes) = (at + 1, bytes + size),
            None => {
                steps.push(at..at + 1);
                bytes = size;
            }
        }
    }
    steps
}

/// Calls `work` with the lower's root, and returns whether that succeeded.
async fn within(
    mount: &Weak<LowerMount>,
    work: impl FnOnce(BorrowedFd<'_>) -> io::Result<()> + Send + 'static,
) -> bool {
    let mount = mount.clone();
    let call = move || mount.upgrade().filter(|it| it.pins.has_users())?.top.call(work).ok();
    blocking(call).await.is_some()
}

fn list(top: BorrowedFd<'_>, path: &[u8]) -> io::Result<()> {
    let mut buffer = [MaybeUninit::uninit(); LISTING_BYTES];
    let mut listing = RawDir::new(open(top, path)?, &mut buffer);
    while listing.next().transpose()?.is_some() {}
    Ok(())
}

fn read(top: BorrowedFd<'_>, file: &File) -> io::Result<()> {
    Ok(fadvise(open(top, &file.path)?, 0, None, Advice::WillNeed)?)
}

fn open(top: BorrowedFd<'_>, path: &[u8]) -> rustix::io::Result<OwnedFd> {
    let within = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
    openat2(top, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty(), within)
}
