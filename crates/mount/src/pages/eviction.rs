//! Has the kernel drop the cached pages of stale files.
//!
//! That is safe only while the file's inode is locked. A write that is on its way could otherwise
//! lose its page, and a reader would cache the bytes from before it for good. So pages are dropped
//! while a request that holds the lock waits for our answer: a program's `fsync`, or else a `chown`
//! that a self-call makes for the purpose, and that changes nothing. The self-call reaches the file by
//! an *alias* in a directory that only self-calls can find, and that they hold open. A real directory
//! would not do, since its lock may be held by the `fsync` that waits, or by a call behind that one.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_core::Result;
use forklog_workspace::Workspace;
use futures::future::join_all;
use rustix::fs::{AtFlags, Mode, OFlags, chownat, openat, statat};
use rustix::io::Errno;

use super::invalidator::invalidate_pages;
use super::stale::StalePages;
use crate::connection::{Connection, blank_directory};
use crate::entering::until_let_in;
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::fuse::{Answer, answer_with, attributes, entry_out, ino_of};
use crate::mount::{Mount, blocking, check_descriptors, failed};
use crate::self_calls::PrivateFd;

/// The name of the directory of aliases, in the root. It is too long for a real file.
const ALIASES_NAME: &[u8] = &[b'-'; 256];
/// No real inode's number leads to this id.
const ALIASES_NODE: u64 = u64::MAX;
/// How many files are evicted at a time.
const EVICTIONS_AT_ONCE: usize = 4;
/// Evictions that get no file's lock for this long are taken to be waiting behind an `fsync`.
const STALL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Runs until it is dropped. It takes files in the order of their marking, so an eviction that waits
/// for the lock of an `fsync` never holds up a file which that `fsync` is waiting for.
pub async fn evict_stale_files(stale: Arc<StalePages>, mount: Weak<Mount>) {
    let evict_each = async |()| {
        loop {
            let (ino, evicted) = stale.next().await;
            let Some(mount) = mount.upgrade() else { return };
            if let Some(called) = evicted.run_until_cancelled(lock_by_alias(mount, ino)).await
                && !evicted.is_cancelled()
            {
                tracing::debug!(ino, ?called, "could not reach a file to drop its pages");
                stale.unmark(ino);
            }
        }
    };
    join_all([(); EVICTIONS_AT_ONCE].map(evict_each)).await;
}

async fn lock_by_alias(mount: Arc<Mount>, ino: u64) -> io::Result<()> {
    let running = mount.connection.evictions.clone().read_owned().await;
    blocking(move || {
        let _running = running;
        mount.aliases()?.call(move |aliases| {
            let alias = ino.to_string();
            let locked = chownat(aliases, &alias, None, None, AtFlags::SYMLINK_NOFOLLOW);
            // This finds nothing, so the kernel drops the alias, which would keep the file alive.
            let _ = statat(aliases, &alias, AtFlags::SYMLINK_NOFOLLOW);
            Ok(locked?)
        })
    })
    .await
}

impl Mount {
    /// Opens the directory of aliases in a new mount. Blocks.
    pub fn open_aliases(&self) -> Result<()> {
        self.aliases().and_then(|it| it.call(|_| Ok(check_descriptors()))).map_err(failed)?
    }

    /// Opens it in an adopted mount, where a program may hold the lock of the root for a long time.
    pub async fn reopen_aliases(self: Arc<Self>) {
        let running = self.connection.evictions.clone().read_owned().await;
        if let Err(error) = blocking(move || (self.aliases().map(drop), running).0).await {
            tracing::warn!(%error, "could not open the directory of aliases");
        }
    }

    /// Blocks.
    fn aliases(&self) -> io::Result<&PrivateFd> {
        if let Some(aliases) = self.aliases.get() {
            return Ok(aliases);
        }
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let open =
            move |root: BorrowedFd<'_>| Ok(openat(root, ALIASES_NAME, flags, Mode::empty())?);
        let opened = until_let_in(|| self.root.hold(open))?;
        self.connection.has_aliases.store(true, SeqCst);
        Ok(self.aliases.get_or_init(|| opened))
    }
}

impl Connection {
    /// Answers for the directory of aliases, which is there whatever the mount shows.
    pub fn answer_aliases(&self, header: InHeader, mut args: Args<'_>) -> Option<Answer> {
        let attr = blank_directory();
        match (header.opcode, header.node) {
            (opcode::LOOKUP, abi::ROOT)
                if args.name().ok()? == ALIASES_NAME && self.is_self_call(header) =>
            {
                let attr_valid = u32::MAX.into();
                Some(answer_with(abi::EntryOut {
                    node: ALIASES_NODE,
                    attr_valid,
                    attr,
                    ..Default::default()
                }))
            }
            (opcode::GETATTR, ALIASES_NODE) => {
                Some(answer_with(abi::AttrOut { attr, ..Default::default() }))
            }
            _ => None,
        }
    }

    /// Answers what the kernel asks for an eviction, unless the request is an ordinary one.
    pub async fn answer_eviction(
        self: &Arc<Self>,
        header: InHeader,
        mut args: Args<'_>,
        files: &Workspace,
    ) -> Option<Answer> {
        match header.opcode {
            opcode::LOOKUP if header.node == ALIASES_NODE => {
                let ino = str::from_utf8(args.name().ok()?).ok()?.parse().ok()?;
                Some(self.look_up_alias(ino, files).await)
            }
            // The kernel would remove a file's capabilities for the `chown`.
            _ if abi::asks_for_capabilities(header, args) && self.is_self_call(header) => {
                Some(Err(Errno::NODATA))
            }
            opcode::SETATTR if header.node == abi::ROOT && self.is_self_call(header) => {
                let _running = self.evictions.try_read();
                let _ = self.has_locked_top.set(());
                Some(files.getattr(abi::ROOT).await.and_then(attributes))
            }
            opcode::SETATTR if self.is_self_call(header) => {
                let ino = ino_of(header.node);
                Box::pin(self.evict_locked(ino)).await;
                Some(files.getattr(ino).await.and_then(|attr| {
                    self.stale.note_unwritable(ino);
                    answer_with(abi::AttrOut { attr: entry_out(attr).attr, ..Default::default() })
                }))
            }
            _ => None,
        }
    }

    async fn look_up_alias(&self, ino: u64, files: &Workspace) -> Answer {
        if !self.stale.contains(ino) {
            return Err(Errno::NOENT);
        }
        let attr = files.getattr(ino).await?;
        self.lookups.lock().add(ino);
        answer_with(abi::EntryOut { entry_valid: 0, ..entry_out(attr) })
    }

    /// Returns once no file that is now stale still is. `request` is a program's call for a save.
    pub async fn evict_for(self: &Arc<Self>, request: InHeader) {
        let evicted = self.stale.evicted();
        if request.opcode == opcode::FSYNC {
            self.evict_locked(ino_of(request.node)).await;
        }
        // Just after an upgrade, a self-call may be waiting for the lock of the root behind this call.
        if self.has_aliases.load(SeqCst) {
            tokio::select! {
                biased;
                () = evicted => {}
                // A `rename` can hold the lock of a stale file while it waits for this file's.
                locked = self.evictions_stall(), if request.opcode == opcode::FSYNC => {
                    // No write can be on its way to these. They stay stale, in case one was.
                    for ino in locked {
                        while self.stale.contains(ino) && !self.try_to_evict(ino).await {}
                    }
                }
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
        has_dropped_pages(move || (invalidate_pages(&this.device, &[ino]), running, evicting).0)
            .await
    }

    /// For a file that the host itself has changed. The caller holds a share of [`Self::evictions`].
    pub async fn drop_pages(self: &Arc<Self>, ino: u64) {
        while !self.is_closed() {
            let this = self.clone();
            if has_dropped_pages(move || invalidate_pages(&this.device, &[ino])).await {
                return;
            }
        }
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
