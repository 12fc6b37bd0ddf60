//! Has the kernel drop the cached pages of stale files.
//!
//! That is safe only while the file's inode is locked. A write that is on its way could otherwise
//! lose its page, and a reader would cache the bytes from before it for good. So pages are dropped
//! while a request that holds the lock waits for our answer: a program's `fsync`, or else a `chown`
//! that a visitor makes for the purpose, and that changes nothing. The visitor reaches the file by
//! an *alias* in the root directory, which is too long to be the name of a real file.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_workspace::Workspace;
use futures::future::join_all;
use rustix::fs::{AtFlags, chownat, statat};
use rustix::io::Errno;

use crate::abi::{self, Args, InHeader, opcode};
use crate::attributes::entry_out;
use crate::connection::Connection;
use crate::device::{Answer, answer_with};
use crate::invalidator::invalidate_pages;
use crate::mount::{Mount, blocking};
use crate::nodes::ino_of;
use crate::stale_pages::{Priority, StalePages};

/// One more than a file's name can have.
const ALIAS_BYTES: usize = 256;
/// One file of each of these is visited at a time.
const VISITS: [Priority; 4] =
    [Priority::Urgent, Priority::Urgent, Priority::Urgent, Priority::Background];
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Runs until it is dropped. It takes urgent files in the order of their marking, so a visit that waits
/// for the lock of an `fsync` never holds up a file which that `fsync` is waiting for.
pub async fn evict_stale_files(stale: Arc<StalePages>, mount: Weak<Mount>) {
    let visit_each = async |priority| {
        loop {
            let (ino, evicted) = stale.next(priority).await;
            let Some(mount) = mount.upgrade() else { return };
            if let Some(visited) = evicted.run_until_cancelled(visit(mount, ino)).await
                && !evicted.is_cancelled()
            {
                tracing::debug!(ino, ?visited, "could not reach a file to drop its pages");
                stale.unmark(ino);
            }
        }
    };
    join_all(VISITS.map(visit_each)).await;
}

async fn visit(mount: Arc<Mount>, ino: u64) -> io::Result<()> {
    let visiting = mount.connection.visits.clone().read_owned().await;
    blocking(move || {
        let _visiting = visiting;
        mount.root.visit(move |root| {
            let alias = format!("{ino:0ALIAS_BYTES$}");
            let locked = chownat(root, &alias, None, None, AtFlags::SYMLINK_NOFOLLOW);
            // This finds nothing, so the kernel drops the alias, which would keep the file alive.
            let _ = statat(root, &alias, AtFlags::SYMLINK_NOFOLLOW);
            Ok(locked?)
        })
    })
    .await
}

impl Connection {
    /// Answers what the kernel asks for a visit, unless the request is an ordinary one.
    pub async fn answer_visit(
        self: &Arc<Self>,
        header: InHeader,
        mut args: Args<'_>,
        files: &Workspace,
    ) -> Option<Answer> {
        match header.opcode {
            opcode::LOOKUP if header.node == abi::ROOT && self.is_visitor(header) => {
                let alias = args.name().ok().filter(|name| name.len() == ALIAS_BYTES)?;
                let ino = str::from_utf8(alias).ok()?.parse().ok()?;
                Some(self.look_up_alias(ino, files).await)
            }
            // The kernel would remove a file's capabilities for the `chown`.
            _ if abi::asks_for_capabilities(header, args) && self.is_visitor(header) => {
                Some(Err(Errno::NODATA))
            }
            opcode::SETATTR if self.is_visitor(header) => {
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

    /// Returns once no urgent file that is now stale still is. `request` is a program's call for a save.
    pub async fn evict_for(self: &Arc<Self>, request: InHeader) {
        let evicted = self.stale.evicted();
        match (request.opcode, request.node) {
            // No alias can be looked up while this holds the lock of the root directory.
            (opcode::FSYNCDIR, abi::ROOT) => return,
            (opcode::FSYNC, node) => self.evict_locked(ino_of(node)).await,
            _ => {}
        }
        evicted.await;
    }

    /// The request that holds the lock must not be answered until [`Self::evicting`] is free.
    async fn evict_locked(self: &Arc<Self>, ino: u64) {
        while self.stale.contains(ino) {
            let visiting = self.visits.clone().read_owned().await;
            let (this, evicting) = (self.clone(), self.evicting.clone().lock_owned().await);
            let evict = move || (invalidate_pages(&this.device, ino), visiting, evicting).0;
            match blocking(evict).await {
                Ok(()) => self.stale.unmark(ino),
                Err(error) => {
                    tracing::warn!(%error, "could not start a process to drop stale pages");
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}
