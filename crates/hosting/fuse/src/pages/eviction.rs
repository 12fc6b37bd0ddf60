//! Has the kernel drop the cached pages of stale files.
//!
//! That is safe only while the file's inode is locked. A write that is on its way could otherwise
//! lose its page, and a reader would cache the bytes from before it for good. So pages are dropped
//! while a request that holds the lock waits for our answer: a program's `fsync`, or else a `chown`
//! that a self-call makes for the purpose, and that changes nothing.

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_workspace::Workspace;
use futures::future::join_all;
use rustix::fs::OFlags;
use rustix::io::Errno;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::aliases::{ALIASES_NODE, Reach};
use super::invalidator::invalidate_pages;
use super::open_files::DROPS_PAGES;
use super::stale::StalePages;
use crate::connection::Connection;
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::fuse::{Answer, answer_with, attributes, entry_out, ino_of, node_of};
use crate::mount::{Mount, blocking};

/// How many files are evicted at a time, and how many once those have stalled. Each takes one of the
/// host's threads for as long as it waits for its lock.
const EVICTIONS_AT_ONCE: usize = 4;
const EVICTIONS_MAX: usize = 32;
/// Evictions that get no file's lock for this long are taken to be waiting behind an `fsync`.
const STALL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The turns for evictions beside the usual ones.
pub struct Evictors(Arc<Semaphore>);

impl Default for Evictors {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(EVICTIONS_MAX - EVICTIONS_AT_ONCE)))
    }
}

/// Runs until it is dropped. It takes files in the order of their marking, so an eviction that waits
/// for the lock of an `fsync` never holds up a file which that `fsync` is waiting for.
pub async fn evict_stale_files(stale: Arc<StalePages>, mount: Weak<Mount>) {
    let evict_each = async |()| {
        loop {
            let next = stale.next().await;
            let Some(mount) = mount.upgrade() else { return };
            evict(mount, next).await;
        }
    };
    join_all([(); EVICTIONS_AT_ONCE].map(evict_each)).await;
}

async fn evict(mount: Arc<Mount>, (ino, evicted): (u64, CancellationToken)) {
    let stale = mount.connection.stale.clone();
    if let Some(called) = evicted.run_until_cancelled(lock_by_alias(mount, ino)).await
        && !evicted.is_cancelled()
    {
        tracing::debug!(ino, ?called, "could not reach a file to drop its pages");
        stale.unmark(ino);
    }
}

async fn lock_by_alias(mount: Arc<Mount>, ino: u64) -> io::Result<()> {
    let running = mount.connection.evictions.clone().read_owned().await;
    blocking(move || {
        let _running = running;
        mount.aliases()?;
        mount.reach(move |reach| Ok(reach.lock(node_of(ino))?))
    })
    .await
}

impl Connection {
    /// Answers what the kernel asks for an eviction, unless the request is an ordinary one.
    pub async fn answer_eviction(
        self: &Arc<Self>,
        header: InHeader,
        mut args: Args<'_>,
        files: &Workspace,
    ) -> Option<Answer> {
        match header.opcode {
            opcode::LOOKUP if header.node == ALIASES_NODE => {
                Some(self.look_up_alias(args.name().ok()?, files).await)
            }
            // The kernel would remove a file's capabilities for the `chown`.
            _ if abi::asks_for_capabilities(header, args) && self.is_self_call(header) => {
                Some(Err(Errno::NODATA))
            }
            opcode::SETATTR if header.node == abi::ROOT && self.is_self_call(header) => {
                let _running = self.evictions.try_read();
                let _ = self.has_locked_top.set(());
                let root = files.getattr(abi::ROOT).await;
                Some(root.and_then(|attr| attributes(attr, self.validity_of(&attr))))
            }
            opcode::SETATTR if self.is_self_call(header) => {
                let ino = ino_of(header.node);
                Box::pin(self.evict_locked(ino)).await;
                Some(files.getattr(ino).await.and_then(|attr| {
                    self.stale.note_unwritable(ino);
                    self.removals.guard_answer(&self.device, attr.ino);
                    answer_with(abi::AttrOut { attr: entry_out(attr).attr, ..Default::default() })
                }))
            }
            _ => None,
        }
    }

    /// Returns once no file that is now stale still is. `request` is a program's call for a save.
    pub async fn evict_for(self: &Arc<Self>, request: InHeader) -> Result<(), Errno> {
        let (awaited, evicted) = (self.stale.files(), self.stale.evicted());
        if request.opcode == opcode::FSYNC {
            self.evict_locked(ino_of(request.node)).await;
        }
        tokio::select! {
            biased;
            () = evicted => Ok(()),
            // A `rename` can hold the lock of a stale file while it waits for this file's.
            outcome = self.evict_unlocked(awaited), if request.opcode == opcode::FSYNC => outcome,
        }
    }

    /// Drops the pages of those files whose locks do not come. It fails if too many do not, since a
    /// write may then be on its way to a file that nobody has tried.
    async fn evict_unlocked(self: &Arc<Self>, mut awaited: HashSet<u64>) -> Result<(), Errno> {
        loop {
            let locked = self.evictions_stall().await;
            // No write can be on its way to these. They stay stale, in case one was.
            for &ino in locked.iter().filter(|ino| awaited.remove(ino)) {
                while self.stale.contains(ino) && !self.try_to_evict(ino).await {}
            }
            if !awaited.iter().any(|ino| self.stale.contains(*ino)) {
                return Ok(());
            }
            if locked.len() >= EVICTIONS_MAX {
                return Err(Errno::IO);
            }
            let turns = std::iter::from_fn(|| self.evictors.0.clone().try_acquire_owned().ok());
            for turn in Vec::from_iter(turns) {
                let (stale, mount) = (self.stale.clone(), self.mount.wait().await.clone());
                tokio::spawn(async move {
                    let _turn = turn;
                    while let Some((mount, next)) = mount.upgrade().zip(stale.try_next()) {
                        evict(mount, next).await;
                    }
                });
            }
        }
    }

    /// Returns the files whose locks did not come, once something other than a write has them.
    async fn evictions_stall(&self) -> Vec<u64> {
        loop {
            let (before, begun) = (self.stale.evictions(), self.stale.being_evicted());
            tokio::time::sleep(STALL).await;
            let is_writing = self.waiting.any(|it| {
                matches!(it.header.opcode, opcode::WRITE | opcode::GETXATTR)
                    && begun.contains(&ino_of(it.header.node))
            });
            if !is_writing && self.evicting.try_lock().is_ok() && self.stale.evictions() == before {
                return begun;
            }
        }
    }

    /// The request that holds the lock must not be answered until [`Self::evicting`] is free.
    async fn evict_locked(self: &Arc<Self>, ino: u64) {
        while self.stale.contains(ino) {
            if self.try_to_evict(ino).await {
                self.stale.unmark(ino);
            }
        }
    }

    async fn try_to_evict(self: &Arc<Self>, ino: u64) -> bool {
        let running = self.evictions.clone().read_owned().await;
        let (this, evicting) = (self.clone(), self.evicting.clone().lock_owned().await);
        has_dropped_pages(move || (this.try_to_drop_pages(ino), running, evicting).0).await
    }

    /// For a file that the host itself has changed. The caller holds a share of [`Self::evictions`].
    pub async fn drop_pages(self: &Arc<Self>, ino: u64) {
        while !self.is_closed() {
            let this = self.clone();
            if has_dropped_pages(move || this.try_to_drop_pages(ino)).await {
                return;
            }
        }
    }

    /// Drops its attributes too. Blocks.
    fn try_to_drop_pages(&self, ino: u64) -> io::Result<()> {
        if !self.drop_by_opening(vec![node_of(ino)]) {
            return invalidate_pages(&self.device, &[ino]);
        }
        let _ = self.device.invalidate_attributes(ino);
        Ok(())
    }

    /// Has the kernel drop the pages as it opens each file, and returns whether it did. That holds no
    /// device open, as a notice does, so nothing can outlast a host that is killed meanwhile. Blocks.
    pub(super) fn drop_by_opening(&self, nodes: Vec<u64>) -> bool {
        let Some(mount) = self.mount.get().and_then(Weak::upgrade) else { return false };
        // It would otherwise wait for a program that has a lease on the file.
        let flags = DROPS_PAGES | OFlags::NONBLOCK;
        let drop_each = move |reach: Reach<'_>| {
            Ok(nodes.into_iter().filter(|node| reach.open(*node, flags).is_err()).count())
        };
        mount.reach(drop_each).is_ok_and(|failures| failures == 0)
    }
}

/// After a failure it pauses, so that its caller can try again at once.
pub(super) async fn has_dropped_pages(
    invalidate: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> bool {
    let Err(error) = blocking(invalidate).await else { return true };
    tracing::warn!(%error, "could not start a process to drop stale pages");
    tokio::time::sleep(RETRY_PAUSE).await;
    false
}
