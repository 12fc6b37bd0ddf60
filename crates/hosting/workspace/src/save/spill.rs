//! Frees the memory of a cut that is too large to hold whole.
//!
//! A mount that writes through can be cut between any two changes. An overlay's changes come all at once
//! and are whole only together, however many they are. So what has come so far is folded into a stored
//! tree that no record names, and the rest is laid over that. The cut is then saved as a new root.

use forklog_core::{Result, Snapshot, compute};
use forklog_tree::Tree;

use super::record::flatten;
use super::rewrites::Rewritten;
use super::uploader::Uploader;
use crate::fault::persist;
use crate::workspace::Shared;

/// The saver must be waiting for its mount's capture, so that the log changes no view meanwhile.
pub async fn spill(shared: &Shared, uploader: &Uploader) -> Result<()> {
    let _writing = shared.write_lock.lock().await;
    let (view, writer, rewritten) = (shared.view(), &uploader.writer, Rewritten::new());
    uploader.chunk_through(view.cut).await?;
    let tree = persist(|| flatten(&view.live, &rewritten)).await?;
    let root = persist(|| tree.fold(writer)).await?;
    persist(|| writer.flush()).await?;
    let stored = Tree::open(writer.chunks().clone(), &Snapshot::of_root(root));
    let replaced = shared.edit(|view| view.spill_to(stored));
    compute(move || drop((replaced, view, tree))).await;
    Ok(())
}
