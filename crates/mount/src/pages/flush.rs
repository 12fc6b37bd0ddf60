//! Brings what programs have written to mapped pages into the workspace.
//!
//! A `syncfs` of the mount writes back every dirty page, and costs nothing for the files that have
//! none. It falls short in two cases. While the mount's queue of background requests is full, the
//! kernel may pass over a file without a word. And the call needs a lock which a remount takes, so it
//! cannot start if the remount, or a `syncfs` ahead of that, is waiting for this very save.
//!
//! In both cases we write back each file that the kernel knows, one by one, which is slow but needs
//! no lock and skips nothing. Only root can, so an ordinary user's host repeats the `syncfs` until
//! the queue has stayed short. A mount with a doorbell always goes file by file.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Result};
use rustix::fs::FileType;
use rustix::io::Errno;

use super::open_files::{OpenFiles, write_back};
use crate::fuse::abi::opcode;
use crate::fuse::node_of;
use crate::mount::{Mount, blocking, failed};

/// A `syncfs` that brings no page for this long is taken to be locked out. A mistake costs only time.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);

impl Mount {
    /// Has the kernel write its dirty pages to the workspace, and keep them cached.
    pub async fn flush_mapped_pages(self: &Arc<Self>) -> Result<()> {
        let open_files = self.connection.open_files.lock().as_ref().map(OpenFiles::nodes);
        match open_files {
            Some(nodes) if nodes.is_empty() => self.write_back_files(nodes).await,
            Some(nodes) => {
                self.write_back_files(nodes.clone()).await?;
                self.await_held_pages(nodes).await?;
                self.write_back_files(Vec::new()).await
            }
            None if self.flush_by_syncfs().await? => Ok(()),
            None => self.write_back_files(self.known_files().await?).await,
        }
    }

    async fn write_back_files(self: &Arc<Self>, nodes: Vec<u64>) -> Result<()> {
        self.write_back(move |root| nodes.into_iter().try_for_each(|node| write_back(root, node)))
            .await
            .map(drop)
    }

    /// Whether every dirty page has certainly come.
    async fn flush_by_syncfs(self: &Arc<Self>) -> Result<bool> {
        // The workspace knows of any page that it refused, so the call's own error adds nothing.
        let syncfs = |root: BorrowedFd<'_>| rustix::fs::syncfs(root).or(Ok(()));
        loop {
            let is_whole = tokio::select! {
                stayed_short = self.write_back(syncfs) => stayed_short?,
                () = self.stall_beside_syncfs() => false,
            };
            if is_whole || self.context.saves_on_syncfs() || self.connection.hears_syncfs() {
                return Ok(is_whole);
            }
        }
    }

    /// Calls `start`, and returns once the writes that it queued are answered, with whether the
    /// kernel's queue stayed short of its limit.
    async fn write_back(
        self: &Arc<Self>,
        start: impl FnOnce(BorrowedFd<'_>) -> io::Result<()> + Send + 'static,
    ) -> Result<bool> {
        let limit = u64::from(self.context.queue_limit);
        let mut requests = self.take_queued_writes(start).await?;
        let stayed_short = requests < limit;
        // An answer can release a later write of the same page, or one that the queue had no room
        // for. A kernel that passes `syncfs` on has waited for those already.
        let mut may_hold_more = requests > 0 && !(stayed_short && self.connection.hears_syncfs());
        while may_hold_more {
            let was_full = requests >= limit;
            requests = self.take_queued_writes(|_| Ok(())).await?;
            may_hold_more = requests > 0 && (was_full || requests >= limit);
        }
        Ok(stayed_short)
    }

    /// Calls `start`, and answers the writes that are in the kernel's queue by then. Returns the most
    /// requests that the queue can have held meanwhile.
    async fn take_queued_writes(
        self: &Arc<Self>,
        start: impl FnOnce(BorrowedFd<'_>) -> io::Result<()> + Send + 'static,
    ) -> Result<u64> {
        let (this, answered) = (self.clone(), self.connection.background.answered());
        let call = move || {
            this.root.call(|root| {
                start(root)?;
                // Requests are served in order, so the writes have been once this one is.
                Ok(rustix::fs::fstatfs(root).map(drop)?)
            })
        };
        blocking(call).await.map_err(flush_failed)?;
        let requests = self.connection.background.begun() - answered;
        self.connection.waiting.answered(|waiter| waiter.writes_pages).await;
        Ok(requests)
    }

    /// Returns once a program waits in `syncfs` and no page is being written.
    async fn stall_beside_syncfs(&self) {
        let waiting = &self.connection.waiting;
        loop {
            let page_writes = self.connection.background.page_writes();
            tokio::time::sleep(STALL_TIMEOUT).await;
            if self.connection.background.page_writes() == page_writes
                && !waiting.any(|waiter| waiter.writes_pages)
                && waiting.any(|waiter| waiter.header.opcode == opcode::SYNCFS)
            {
                return;
            }
        }
    }

    /// The nodes of the regular files that the kernel has an inode for.
    async fn known_files(&self) -> Result<Vec<u64>> {
        let files =
            self.connection.workspace().ok_or_else(|| Error::fenced("the mount is gone"))?;
        let (known, mut nodes) = (Vec::from_iter(self.connection.lookups.lock().inodes()), vec![]);
        for ino in known {
            match files.getattr(ino).await {
                Ok(attr) if FileType::from_raw_mode(attr.mode).is_file() => {
                    nodes.push(node_of(ino))
                }
                Ok(_) | Err(Errno::STALE) => {}
                Err(errno) => return Err(failed(errno.into())),
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(nodes)
    }
}

pub(super) fn flush_failed(error: io::Error) -> Error {
    match error.raw_os_error() {
        Some(_) => Error::fenced(format!("the mount was aborted: {error}")),
        None => failed(error),
    }
}
