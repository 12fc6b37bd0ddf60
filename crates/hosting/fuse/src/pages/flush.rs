//! Brings what programs have written to mapped pages into the workspace.
//!
//! A `syncfs` of the mount writes back every dirty page, and costs nothing for the files that have
//! none. It falls short in two cases. While the mount's queue of background requests is full, the
//! kernel may pass over a file without a word. And the call needs a lock which a remount takes, so it
//! cannot start if the remount, or a `syncfs` ahead of that, is waiting for this very save.
//!
//! In both cases we write back each file that is open for writing, one by one, which needs no lock and
//! skips nothing. A mount with a doorbell always does. If an ordinary user's host cannot get past a
//! file's mode, it repeats the `syncfs` until the queue has stayed short.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Result};
use rustix::io::Errno;

use super::aliases::Reach;
use super::open_files::write_back_range;
use crate::fuse::abi::opcode;
use crate::fuse::ino_of;
use crate::mount::{Mount, blocking, failed};

/// A `syncfs` that brings no page for this long is taken to be locked out. A mistake costs only time.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);

impl Mount {
    /// Has the kernel write its dirty pages to the workspace, and keep them cached.
    pub async fn flush_mapped_pages(self: &Arc<Self>) -> Result<()> {
        let connection = &self.connection;
        loop {
            let nodes = connection.open_files.lock().nodes();
            let is_whole = !connection.has_doorbell() && self.flush_by_syncfs().await?;
            // A kernel that passes `syncfs` on also waits until a page is really written.
            let has_waited = connection.hears_syncfs();
            if is_whole || self.write_back_files(nodes.clone()).await? {
                if !has_waited && !nodes.is_empty() {
                    self.await_held_pages(nodes).await?;
                    self.write_back_files(Vec::new()).await?;
                }
                return Ok(());
            }
            if connection.has_doorbell() {
                return Err(failed(Errno::ACCESS.into()));
            }
        }
    }

    /// Returns whether the host was let into every file.
    async fn write_back_files(self: &Arc<Self>, nodes: Vec<u64>) -> Result<bool> {
        let write_each = move |reach: Reach<'_>| {
            let mut has_all = true;
            for node in nodes {
                match reach.open_past_mode(node) {
                    Err(Errno::ACCESS) => has_all = false,
                    opened => opened?.iter().for_each(|file| write_back_range(file, 0, 0)),
                }
            }
            Ok(has_all)
        };
        Ok(self.write_back(write_each).await?.0)
    }

    /// Whether every dirty page has certainly come.
    async fn flush_by_syncfs(self: &Arc<Self>) -> Result<bool> {
        // The workspace knows of any page that it refused, so the call's own error adds nothing.
        let syncfs = |reach: Reach<'_>| rustix::fs::syncfs(reach.dir).or(Ok(()));
        tokio::select! {
            written = self.write_back(syncfs) => Ok(written?.1),
            () = self.stall_beside_syncfs() => Ok(false),
        }
    }

    /// Calls `start`, and returns once the writes that it queued are answered, with its outcome and
    /// whether the kernel's queue stayed short of its limit.
    async fn write_back<T: Send + 'static>(
        self: &Arc<Self>,
        start: impl FnOnce(Reach<'_>) -> io::Result<T> + Send + 'static,
    ) -> Result<(T, bool)> {
        let (limit, background) =
            (u64::from(self.context.queue_limit), &self.connection.background);
        let (outcome, mut requests) = self.take_queued_writes(start).await?;
        let stayed_short = requests < limit;
        // An answer can release a later write of the same page, or one that the queue had no room
        // for. A kernel that passes `syncfs` on has waited for those already.
        let mut may_hold_more = requests > 0 && !(stayed_short && self.connection.hears_syncfs());
        // Busy programs can keep the queue full for ever. But it is served in order, and has one write
        // of a page at most. Once so many have come, only those that their answers released are left.
        for _queued_and_released in 0..2 {
            let mut end = None;
            while may_hold_more {
                let (was_full, taken) = (requests >= limit, background.page_writes());
                if was_full && end.is_none() {
                    end =
                        Some(self.mappable_pages().await.saturating_add(background.page_writes()));
                }
                ((), requests) = self.take_queued_writes(|_| Ok(())).await?;
                may_hold_more = requests > 0 && (was_full || requests >= limit);
                if end.is_some_and(|end| taken >= end) {
                    break;
                }
            }
        }
        Ok((outcome, stayed_short))
    }

    /// No more pages than this can be on their way to us.
    async fn mappable_pages(&self) -> u64 {
        let nodes = self.connection.open_files.lock().nodes();
        let Some(files) = self.connection.workspace() else { return u64::MAX };
        let mut pages = 0_u64;
        for node in nodes {
            let size = match files.getattr(ino_of(node)).await {
                Err(Errno::STALE) => 0,
                found => found.map_or(u64::MAX, |it| it.size),
            };
            pages = pages.saturating_add(size.div_ceil(rustix::param::page_size() as u64));
        }
        pages
    }

    /// Calls `start`, and answers the writes that are in the kernel's queue by then. Returns its
    /// outcome, and the most requests that the queue can have held meanwhile.
    async fn take_queued_writes<T: Send + 'static>(
        self: &Arc<Self>,
        start: impl FnOnce(Reach<'_>) -> io::Result<T> + Send + 'static,
    ) -> Result<(T, u64)> {
        let (this, answered) = (self.clone(), self.connection.background.answered());
        let call = move || {
            this.reach(|reach| {
                let outcome = start(reach)?;
                // Requests are served in order, so the writes have been once this one is.
                rustix::fs::fstatfs(reach.dir)?;
                Ok(outcome)
            })
        };
        let outcome = blocking(call).await.map_err(flush_failed)?;
        let requests = self.connection.background.begun() - answered;
        self.connection.waiting.answered(|waiter| waiter.writes_pages).await;
        Ok((outcome, requests))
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
}

pub(super) fn flush_failed(error: io::Error) -> Error {
    match error.raw_os_error() {
        Some(_) => Error::fenced(format!("the mount was aborted: {error}")),
        None => failed(error),
    }
}
