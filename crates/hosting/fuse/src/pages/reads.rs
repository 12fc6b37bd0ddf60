//! Fills the kernel's pages, except where that would lose stores.
//!
//! A store cannot be refused, but the read that brings its page can. So a workspace that stores have
//! overdrawn gives no hole to a file that can be mapped for them, and the program gets `SIGBUS` as it
//! would on a full disk. If stores go on, to pages that other readers bring, those get none either.
//! The same goes for all pages of files with no name, once stores have overdrawn their memory.
//!
//! Linux 6.1 and 6.12 take the pages of a write that failed for unread, even dirty ones. Our answer
//! to a read of such a page would overwrite its stores, and an error leaves it as it is.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_workspace::Workspace;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::io::Errno;

use super::open_files::{may_be_mapped, write_back_range};
use crate::connection::Connection;
use crate::fuse::abi::{Args, InHeader, TransferIn};
use crate::fuse::{Answer, ino_of};
use crate::mount::blocking;

/// A write-back that is seen under way this often in a row is taken to be waiting for its page.
/// Counting looks, and not time, keeps a pause of the whole host from passing for that.
const LOOKS_AT_A_WAIT: u32 = 100;
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// The write-backs for which a read has failed, by node and offset. Each lasts while it waits.
#[derive(Default)]
pub struct BlockedWriteBacks(Mutex<Vec<(Place, Weak<AtomicBool>)>>);

type Place = (u64, u64);

impl BlockedWriteBacks {
    fn has(&self, place: Place) -> bool {
        let all = &mut *self.0.lock();
        all.retain(|(_, is_writing)| is_writing.upgrade().is_some_and(|it| it.load(SeqCst)));
        all.iter().any(|it| it.0 == place)
    }
}

impl Connection {
    pub async fn read(&self, header: InHeader, mut args: Args<'_>, files: &Workspace) -> Answer {
        let (ino, request) = (ino_of(header.node), args.take::<TransferIn>()?);
        let read = async {
            let may_store = may_be_mapped(request.open_flags);
            files.check_room_for_stores(ino, request.range(), may_store).await?;
            // No kernel that passes `syncfs` on takes a dirty page for unread.
            if !self.hears_syncfs() && self.may_have_stores(header.node) && self.stale.contains(ino)
            {
                Box::pin(self.check_is_clean(header.node, request, files)).await?;
            }
            let look = || async {
                let pieces = files.read(ino, request.offset, request.size).await?;
                let len = pieces.iter().map(|it| it.len() as u64).sum::<u64>();
                Ok((pieces, (len < request.size.into()).then_some(request.offset + len)))
            };
            self.in_step_with_kernel(header, look).await
        };
        self.takes_no_pages.run_until_cancelled(read).await.ok_or(Errno::IO)?
    }

    /// Writes back the pages of `read`, which has them locked. That waits only for one that is dirty,
    /// and none can become so meanwhile. After a failure it goes ahead, so a later read succeeds.
    async fn check_is_clean(
        &self,
        node: u64,
        read: TransferIn,
        files: &Workspace,
    ) -> Result<(), Errno> {
        // A program that reads again at once can take the lock ahead of the write-back, many times.
        if self.blocked_write_backs.has((node, read.offset)) {
            tokio::time::sleep(LOOK_INTERVAL).await;
            if self.blocked_write_backs.has((node, read.offset)) {
                return Err(Errno::INTR);
            }
        }
        let mount = self.mount.wait().await.upgrade().ok_or(Errno::IO)?;
        let running = self.evictions.clone().read_owned().await;
        let is_writing = Arc::new(AtomicBool::default());
        let shown = is_writing.clone();
        let write_back_own = blocking(move || {
            let _running = running;
            mount.reach(move |reach| {
                let file = match reach.open(node, OFlags::empty()) {
                    Err(Errno::ACCESS) => return Ok(false),
                    opened => opened?,
                };
                shown.store(true, SeqCst);
                file.iter()
                    .for_each(|it| write_back_range(it, read.offset as i64, read.size.into()));
                shown.store(false, SeqCst);
                Ok(true)
            })
        });
        let write_back = async {
            if !write_back_own.await.or(Err(Errno::IO))? {
                // The file's mode keeps the host out, but a flush of the whole mount meets its pages too.
                is_writing.store(true, SeqCst);
                files.take_in_mmap_writes().await?;
            }
            Ok(())
        };
        let wait = async {
            let mut looks = 0;
            while looks < LOOKS_AT_A_WAIT {
                tokio::time::sleep(LOOK_INTERVAL).await;
                looks += u32::from(is_writing.load(SeqCst));
            }
            self.blocked_write_backs
                .0
                .lock()
                .push(((node, read.offset), Arc::downgrade(&is_writing)));
        };
        tokio::select! {
            biased;
            written = write_back => written,
            // Of all errors, this is the one after which programs try again.
            () = wait => Err(Errno::INTR),
        }
    }
}
