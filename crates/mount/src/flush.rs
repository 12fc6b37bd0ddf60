//! Brings what programs have stored to mapped pages into the workspace.
//!
//! A `syncfs` of the mount starts the write-back of every dirty page. A kernel that passes `syncfs`
//! on first waits for those writes. Any other is asked again until its queue has drained. A
//! mount with a doorbell names each file that may have such pages instead.

use std::sync::Arc;

use forklog_core::{Error, Result};

use crate::device::BACKGROUND_REQUESTS_MAX;
use crate::mount::{Mount, blocking, failed};
use crate::open_files::{OpenFiles, write_back};

/// A round that brings fewer writes than this cannot have filled the queue of any user's mount.
const FEW_PAGE_WRITES: u64 = 256;
/// Busy programs dirty pages as fast as they are written, so a flush cannot wait for a quiet round.
/// The kernel lets a mount have about two queues' worth of dirty pages.
const ROUNDS_MAX: u32 = 4;

impl Mount {
    /// Has the kernel write its dirty pages to the workspace, and keep them cached.
    pub async fn flush_mapped_pages(self: &Arc<Self>) -> Result<()> {
        for round in 0..ROUNDS_MAX {
            let (this, before) = (self.clone(), self.connection.page_writes());
            let open_files = self.connection.open_files.lock().as_ref().map(OpenFiles::nodes);
            let flush = move || {
                this.root.visit(|root| {
                    match open_files {
                        Some(nodes) => nodes.into_iter().try_for_each(|it| write_back(root, it))?,
                        // The workspace knows of any page that it refused.
                        None => drop(rustix::fs::syncfs(root)),
                    }
                    // The writes may only be queued. They have been read once a later request has.
                    Ok(rustix::fs::fstatfs(root).map(drop)?)
                })
            };
            blocking(flush).await.map_err(|error| match error.raw_os_error() {
                Some(_) => Error::fenced(format!("the mount was aborted: {error}")),
                None => failed(error),
            })?;
            self.connection.page_writes_answered().await;
            let writes = self.connection.page_writes() - before;
            let is_whole = match self.connection.hears_syncfs() {
                // The kernel may pass over a file while its queue is full.
                true => writes < BACKGROUND_REQUESTS_MAX.into(),
                // It also holds a write back while one of the same page is under way.
                false => writes == 0 || (round > 0 && writes < FEW_PAGE_WRITES),
            };
            if is_whole {
                break;
            }
        }
        Ok(())
    }
}
