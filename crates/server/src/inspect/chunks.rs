//! Stored bytes for a client that reads a tree itself, and only those that are its to read.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Result};
use forklog_protocol::api::{ReadChunks, Show, Subject};
use forklog_tree::{Reached, read_verified};
use quick_cache::sync::Cache;

use super::Files;
use crate::handlers::limits;
use crate::{Node, Routes};

/// A walk of 200,000 files takes some 20 MB. Most exports need only that of their base.
const WALKS_KEPT: usize = 16;

/// What the trees of exact positions and bases reach.
type Walks = Cache<String, Arc<Reached>>;

pub fn register(routes: &mut Routes) {
    let walks = Arc::new(Walks::new(WALKS_KEPT));
    routes.on_any(move |node, call| read_chunks(node, walks.clone(), call));
}

async fn read_chunks(node: Arc<Node>, walks: Arc<Walks>, call: ReadChunks) -> Result<Vec<Bytes>> {
    limits::check_chunks(&call.chunks)?;
    // A token that may name a base may read everything.
    if let Subject::Session(at) = &call.at {
        let family = at.session.family;
        let mut foreign: Vec<&ChunkRef> = call.chunks.iter().collect();
        foreign.retain(|chunk| chunk.pack.upload.family != family);
        if !foreign.is_empty() {
            let base = node.call(family.shard, &Show { session: at.session }).await?.base;
            let reached = walk(&node, &walks, Subject::Base(base.to_string())).await?;
            foreign.retain(|chunk| !reached.has(chunk));
        }
        // What is left can only have come with a merge from another family.
        if !foreign.is_empty() {
            let reached = walk(&node, &walks, call.at.clone()).await?;
            if let Some(ChunkRef { pack, .. }) = foreign.iter().find(|chunk| !reached.has(chunk)) {
                return Err(Error::denied(format!("{at} has no such chunk in pack {pack}")));
            }
        }
    }
    read_verified(&*node.packs, &call.chunks).await.into_iter().collect()
}

async fn walk(node: &Node, walks: &Walks, at: Subject) -> Result<Arc<Reached>> {
    let name = at.to_string();
    let walk = async {
        let (files, mut reached) = (Files::open(node, at).await?, Reached::default());
        if files.at.to_string() != name {
            return Err(Error::invalid(format!("{name} is not an exact position")));
        }
        files.explain(node, files.tree.reach(&mut reached, |_| true).await).await?;
        Ok(Arc::new(reached))
    };
    walks.get_or_insert_async(&name, walk).await
}
