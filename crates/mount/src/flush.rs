//! Brings what programs have stored to mapped pages into the workspace.
//!
//! A `syncfs` of the mount starts the write-back of every dirty page. A kernel that passes `syncfs`
//! on first waits for those writes. The rest is for kernels that do not.

use std::sync::Arc;

use forklog_core::{Error, Result};

use crate::mount::{Mount, blocking, failed};

/// A flush that brings fewer writes than this cannot have filled the kernel's queue.
const FEW_PAGE_WRITES: u64 = 256;

impl Mount {
    /// Has the kernel write its dirty pages to the workspace, and keep them cached.
    pub async fn flush_mapped_pages(self: &Arc<Self>) -> Result<()> {
        self.flush_holding(Arc::new(self.visits.clone().read_owned().await)).await
    }

    /// `visiting` is a guard of [`Self::visits`]. Each visit keeps it, even if this is dropped.
    pub async fn flush_holding(self: &Arc<Self>, visiting: Arc<dyn Send + Sync>) -> Result<()> {
        // Freezing flushed what had been stored by then, and no later change gets in.
        if self.connection.is_frozen() {
            return Ok(());
        }
        for round in 0.. {
            let (this, visiting) = (self.clone(), visiting.clone());
            let before = self.connection.page_writes();
            let flush = move || {
                let _visiting = visiting;
                this.root.visit(|root| {
                    // The workspace knows of any page that it refused.
                    let _ = rustix::fs::syncfs(root);
                    // The writes may only be queued. They have been read once a later request has.
                    Ok(rustix::fs::fstatfs(root).map(drop)?)
                })
            };
            blocking(flush).await.map_err(|error| match error.raw_os_error() {
                Some(_) => Error::fenced(format!("the mount was aborted: {error}")),
                None => failed(error),
            })?;
            self.connection.page_writes_answered().await;
            // The kernel holds a write back while one of the same page is under way, or many are.
            let writes = self.connection.page_writes() - before;
            if writes == 0 || (round > 0 && writes < FEW_PAGE_WRITES) {
                break;
            }
        }
        Ok(())
    }
}
