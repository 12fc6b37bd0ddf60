//! Shows the time of a write to a mapped page to the next program that asks for it.
//!
//! The kernel sends no request for a mapping, for a write to it, or for a `stat` that it can answer
//! from its cache. So it may not cache the attributes of a file that can be mapped for writing, and
//! before we give them, the mount's dirty pages are written back, which dates their files.
//!
//! Most such files are never mapped, and must not pay for a write-back. So we first look whether an
//! opener has a mapping. For a thread that opened the file, its own process does not count, as POSIX
//! allows until its `msync`. And a file that is asked about without pause is cached for one tick.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use forklog_workspace::{Attr, Workspace};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::connection::Connection;
use crate::fuse::abi::{self, InHeader};
use crate::fuse::{FOREVER_SECONDS, ino_of, node_of};
use crate::mount::blocking;
use crate::procfs::{are_siblings, has_shared_mapping};

/// A file with more threads that opened it forgets the earliest, and then counts as mapped.
const OPENERS_MAX: usize = 64;
/// So many answers for one file are not cached in each [`WINDOW`]. A database asks in every query.
const UNCACHED_MAX: u32 = 32;
const WINDOW: Duration = Duration::from_millis(100);
/// The kernel rounds it up to a tick.
const ONE_TICK: Duration = Duration::from_nanos(1);

/// What is known of each node in [`OpenFiles`](super::OpenFiles). An upgrade does not hand it over,
/// so a file that was open by then counts as mapped.
#[derive(Default)]
pub struct MappedTimes(Mutex<HashMap<u64, Watched>>);

struct Watched {
    openers: Vec<u32>,
    has_all_openers: bool,
    window_start: Instant,
    answers: u32,
}

impl Watched {
    fn new(has_all_openers: bool) -> Self {
        Self { openers: Vec::new(), has_all_openers, window_start: Instant::now(), answers: 0 }
    }
}

impl MappedTimes {
    pub(super) fn note_open(&self, node: u64, thread: u32, is_first: bool) {
        let mut all = self.0.lock();
        let file = all.entry(node).or_insert_with(|| Watched::new(is_first));
        file.openers.retain(|opener| *opener != thread);
        if file.openers.len() == OPENERS_MAX {
            file.openers.remove(0);
            file.has_all_openers = false;
        }
        file.openers.push(thread);
    }

    pub(super) fn forget(&self, node: u64) {
        self.0.lock().remove(&node);
    }
}

impl Connection {
    /// How long the kernel may keep these attributes. An empty file has no page to write to, and the
    /// kernel asks again once it has grown.
    pub fn validity_of(&self, attr: &Attr) -> Duration {
        let node = node_of(attr.ino);
        // It stays locked so that no release comes before the entry below is made.
        let open_files = self.open_files.lock();
        if attr.size == 0 || !open_files.has(node) {
            return Duration::from_secs(FOREVER_SECONDS);
        }
        let mut all = self.mapped_times.0.lock();
        let file = all.entry(node).or_insert_with(|| Watched::new(false));
        if file.window_start.elapsed() > WINDOW {
            (file.window_start, file.answers) = (Instant::now(), 0);
        }
        file.answers += 1;
        if file.answers > UNCACHED_MAX { ONE_TICK } else { Duration::ZERO }
    }

    /// The entry, with its attributes valid for no longer than [`validity_of`](Self::validity_of) allows.
    pub fn limit_validity(&self, entry: abi::EntryOut, attr: &Attr) -> abi::EntryOut {
        let valid = self.validity_of(attr).min(Duration::from_secs(entry.attr_valid));
        let (attr_valid, attr_valid_nanos) = (valid.as_secs(), valid.subsec_nanos());
        abi::EntryOut { attr_valid, attr_valid_nanos, ..entry }
    }

    /// Call it before a request for attributes is answered.
    pub async fn date_mmap_writes(&self, header: InHeader, files: &Workspace) -> Result<(), Errno> {
        if !self.may_have_stores(header.node) || self.is_self_call(header) {
            return Ok(());
        }
        let asker = header.thread;
        let known = |it: &Watched| {
            (it.has_all_openers || it.openers.contains(&asker)).then(|| it.openers.clone())
        };
        let openers = self.mapped_times.0.lock().get(&header.node).and_then(known);
        if let Some(openers) = openers {
            let has_opened = openers.contains(&asker);
            if openers == [asker] {
                return Ok(());
            }
            let Attr { number, size: 1.., .. } = files.getattr(ino_of(header.node)).await? else {
                return Ok(());
            };
            let is_own =
                move |opener| has_opened && (opener == asker || are_siblings(asker, opener));
            // An opener that has ended may have left the file, or its mapping, to another. That doubt
            // must not cost a database a write-back in every query.
            let may_map = move |opener| {
                !is_own(opener) && has_shared_mapping(opener, number).unwrap_or(!has_opened)
            };
            if !blocking(move || openers.into_iter().any(may_map)).await {
                return Ok(());
            }
        }
        files.take_in_mmap_writes().await
    }
}
