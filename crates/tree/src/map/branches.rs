//! Moves nodes out of packs that are to be deleted.

use forklog_core::{ChunkRef, Result};
use futures::future::try_join_all;

use super::{LOADS_AT_ONCE, Map};
use crate::PackWriter;

impl Map {
    /// A root for the same entries, under which no node is one that `is_leaving`. The root itself
    /// is rewritten only if something under it is.
    pub async fn relocate(
        &self,
        is_leaving: impl Fn(&ChunkRef) -> bool,
        writer: &PackWriter,
    ) -> Result<ChunkRef> {
        // Setting a key to its own value rewrites every node on the way to it.
        let mut keys = Vec::new();
        let mut level = vec![self.root_node().await?.clone()];
        while level[0].level > 0 {
            let mut below = Vec::new();
            for branch in &level {
                let leaving =
                    (0..branch.len()).filter(|&index| is_leaving(&branch.children[index]));
                keys.extend(leaving.map(|index| branch.item(index).0));
                below.extend(&branch.children);
            }
            if level[0].level == 1 {
                break;
            }
            level = self.chunks.nodes(&below).await?;
        }
        let mut edits = Vec::new();
        for batch in keys.chunks(LOADS_AT_ONCE) {
            let values = try_join_all(batch.iter().map(|key| self.get(key))).await?;
            edits.extend(batch.iter().cloned().zip(values));
        }
        self.apply(edits, writer).await
    }
}
