//! Has a store to a mapping move its file's times before any program sees them.
//!
//! The kernel leaves the times to us, and tells of a store only by writing its page back. So it may
//! not cache the attributes of a file that can be mapped for stores, and when it asks for them the
//! file is written back first, if it has a dirty page. Finding that out must be cheap, since SQLite
//! asks in every transaction. It takes `cachestat`, so before Linux 6.5 the times are left to lag.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::{Arc, LazyLock};

use forklog_workspace::{Attr, Workspace};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::connection::Connection;
use crate::fuse::abi::{self, Args, InHeader};
use crate::fuse::{FOREVER_SECONDS, ino_of};
use crate::mount::{Mount, blocking};
use crate::self_calls::PrivateFd;

const SYS_CACHESTAT: libc::c_long = 451;
const WATCHED_MAX: usize = 64;
/// The kernel asks through an open file only to learn its size.
const GETATTR_FH: u32 = 1 << 0;

static SEES_DIRTY_PAGES: LazyLock<bool> =
    LazyLock::new(|| has_dirty_pages(-1).is_err_and(|it| it.raw_os_error() == Some(libc::EBADF)));

#[derive(Default)]
pub struct Times {
    /// The host's own descriptors of some of the files that programs have open for stores.
    watched: Mutex<HashMap<u64, Arc<PrivateFd>>>,
    /// Held while a file is opened or written back, which takes one of the host's threads.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Times {
    pub fn unwatch(&self, node: u64) {
        self.watched.lock().remove(&node);
    }

    pub fn unwatch_all(&self) {
        self.watched.lock().clear();
    }

    fn is_clean(&self, node: u64) -> bool {
        let file = self.watched.lock().get(&node).cloned();
        let look = |file: BorrowedFd<'_>| has_dirty_pages(file.as_raw_fd());
        file.is_some_and(|it| it.glance(look).is_ok_and(|is_dirty| !is_dirty))
    }
}

/// Those that are being written count too. It never calls into a mount.
fn has_dirty_pages(file: libc::c_int) -> io::Result<bool> {
    let (whole_file, mut counts) = ([0_u64; 2], [0_u64; 5]);
    // SAFETY: the call reads a range and writes the counts, which have those sizes.
    if unsafe { libc::syscall(SYS_CACHESTAT, file, &raw const whole_file, &raw mut counts, 0) } != 0
    {
        return Err(io::Error::last_os_error());
    }
    let [_cached, dirty, being_written, ..] = counts;
    Ok(dirty + being_written > 0)
}

impl Connection {
    fn follows_stores(&self, node: u64) -> bool {
        *SEES_DIRTY_PAGES && self.may_have_stores(node)
    }

    /// How many seconds the kernel may keep the attributes of `node`.
    pub fn lifetime_of(&self, node: u64) -> u64 {
        if self.follows_stores(node) { 0 } else { FOREVER_SECONDS }
    }

    /// Applies [`Self::lifetime_of`] to an entry.
    pub fn mind_stores(&self, entry: abi::EntryOut) -> abi::EntryOut {
        abi::EntryOut { attr_valid: entry.attr_valid.min(self.lifetime_of(entry.node)), ..entry }
    }

    /// For a `GETATTR` or a `STATX`.
    pub async fn current_attributes(
        &self,
        header: InHeader,
        mut args: Args<'_>,
        files: &Workspace,
    ) -> Result<Attr, Errno> {
        let ino = ino_of(header.node);
        if args.take::<u32>()? & GETATTR_FH == 0
            && self.follows_stores(header.node)
            && !self.is_self_call(header)
            && files.getattr(ino).await?.size > 0
            && !self.has_all_stores(header.node)
        {
            Box::pin(self.take_in_stores(header.node)).await;
        }
        let look = || async { files.getattr(ino).await.map(|attr| (attr, Some(attr.size))) };
        self.in_step_with_kernel(header, look).await
    }

    fn has_all_stores(&self, node: u64) -> bool {
        self.times.is_clean(node)
            && !self.waiting.any(|it| it.writes_pages && it.header.node == node)
    }

    /// It fails only if the mount is going, or the file's mode keeps the host out.
    async fn take_in_stores(&self, node: u64) {
        let Some(mount) = self.mount.wait().await.upgrade() else { return };
        let turn = self.times.turn.clone().lock_owned().await;
        let running = self.evictions.clone().read_owned().await;
        // The self-calls go on if the request is dropped, so their guards must too.
        let _ = tokio::spawn(async move {
            let (_guards, this) = ((turn, running), mount.clone());
            blocking(move || this.watch(node)).await;
            if !mount.connection.has_all_stores(node) {
                // A program may answer each `open` in a directory with a `stat`.
                let _ = mount.write_back_with(vec![node], |it, node| it.open_unseen(node)).await;
            }
        })
        .await;
    }
}

impl Mount {
    /// Blocks.
    fn watch(&self, node: u64) {
        let watched = &self.connection.times.watched;
        if watched.lock().contains_key(&node) {
            return;
        }
        let Ok(file) = self.hold_open(node) else { return };
        let watched = &mut *watched.lock();
        if watched.len() >= WATCHED_MAX {
            watched.extract_if(|_, _| true).next();
        }
        if self.connection.may_have_stores(node) {
            watched.insert(node, Arc::new(file));
        }
    }
}
