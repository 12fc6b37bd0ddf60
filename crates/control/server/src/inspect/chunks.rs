//! Stored bytes for a client that reads a tree itself, and only those that are its to read.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, ErrorKind, Result};
use forklog_protocol::Wire;
use forklog_protocol::api::{ReadChunks, Show, Subject};
use forklog_tree::{Tree, read_verified};

use super::Files;
use super::results::{Cache, Size, cache};
use crate::handlers::limits;
use crate::{Node, Routes};

/// Holds what 4 million chunks take. Most exports need only the walk of their base.
const CACHE_BYTES: u64 = 64 << 20;

/// What the trees of exact positions and bases reach.
type Walks = Cache<String, Arc<Reached>>;

/// The references of a tree's chunks, each cut down to a hash of 128 bits, in order.
struct Reached(Vec<u128>);

impl Reached {
    fn has(&self, chunk: &ChunkRef) -> bool {
        self.0.binary_search(&digest(chunk)).is_ok()
    }
}

fn digest(chunk: &ChunkRef) -> u128 {
    let hash = blake3::hash(&Wire::Binary.encode(chunk));
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl Size for Reached {
    fn bytes(&self) -> u64 {
        size_of_val(&self.0[..]) as u64
    }
}

pub fn register(routes: &mut Routes) {
    let walks = Arc::new(cache(CACHE_BYTES));
    routes.on_work(move |node, call| read_chunks(node, walks.clone(), call));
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
            match walk(&node, &walks, Subject::Base(base.to_string())).await {
                Ok(reached) => foreign.retain(|chunk| !reached.has(chunk)),
                // The session may have replaced all that is damaged.
                Err(error) if error.kind == ErrorKind::Corrupt => {}
                Err(error) => return Err(error),
            }
        }
        // What is left may have come with a merge from another family.
        if !foreign.is_empty() {
            let reached = walk(&node, &walks, call.at.clone()).await?;
            if let Some(ChunkRef { pack, .. }) = foreign.iter().find(|chunk| !reached.has(chunk)) {
                return Err(Error::denied(format!("{at} has no such chunk in pack {pack}")));
            }
        }
    }
    // They are held as they were read, and again in the answer.
    let _job = node.work.reserve(2 * limits::stored_bytes(&call.chunks)).await?;
    read_verified(&*node.packs, &call.chunks).await.into_iter().collect()
}

async fn walk(node: &Node, walks: &Walks, at: Subject) -> Result<Arc<Reached>> {
    let name = at.to_string();
    let walk = async {
        let files = Files::open(node, at).await?;
        if files.at.to_string() != name {
            return Err(Error::invalid(format!("{name} is not an exact position")));
        }
        let job = node.work.reserve(Tree::FIRST_REACH_BYTES).await?;
        let reached = files.explain(node, files.tree.reach_within(&job, |_| true).await).await?;
        let mut digests = Vec::from_iter(reached.chunks().map(digest));
        digests.sort_unstable();
        digests.shrink_to_fit();
        Ok(Arc::new(Reached(digests)))
    };
    walks.get_or_insert_async(&name, walk).await
}
