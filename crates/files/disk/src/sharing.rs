//! Finds the stored bases that an import has something in common with, so that it stores less.
//!
//! An import names its contents by a few digests: those of its layers, and of a sample of its data.
//! The [`Catalog`] answers with bases that gave the same digests. That is only a hint. What is used
//! again is found by its own hash in the tree of such a base, which the catalog has pinned, and
//! only if its pack is still in the store. An import ends by reading all that it has used again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use forklog_core::{ChunkHash, ChunkRef, Error, ErrorKind, Freshness, PackId};
use forklog_core::{Reservation, Result, Snapshot};
use forklog_tree::bulk::{Item, Known, store_map};
use forklog_tree::{Chunks, PackWriter, Reached, Tree, verify};
use futures::{StreamExt, TryStreamExt, stream};

use crate::ImportOptions;

/// With this many, a tree that has a fifth of another's files finds it 97 times in 100.
pub(crate) const SAMPLES: usize = 16;

const PROBES_AT_ONCE: usize = 64;

pub type Digest = [u8; 32];

#[async_trait]
pub trait Catalog: Send + Sync {
    /// The roots of at most `bases_max` bases that have as many of the digests as can be. Each is
    /// kept for as long as the import, and then its base, needs it. Each comes with whether its
    /// lists of layers can be trusted, which unlike its chunks cannot be checked.
    async fn pin(&self, digests: Vec<Digest>, bases_max: u32) -> Vec<(ChunkRef, bool)>;

    /// Gives digests by which to find the new base, the most useful first. They were computed from
    /// bytes that it holds.
    fn offer(&self, digests: Vec<Digest>);
}

/// What one import may use again.
pub(crate) struct Shared<'a> {
    catalog: Option<&'a dyn Catalog>,
    chunks: &'a Chunks,
    job: &'a Reservation,
    is_off: bool,
    /// The roots that have been looked at, sound or not.
    seen: BTreeSet<ChunkRef>,
    /// The sound trees that are pinned, in the order in which they were found.
    pub trees: Vec<SharedTree>,
    pub known: Arc<Known>,
}

pub(crate) struct SharedTree {
    root: ChunkRef,
    pub tree: Tree,
    pub has_trusted_layers: bool,
}

impl<'a> Shared<'a> {
    pub async fn new(
        options: &'a ImportOptions,
        chunks: &'a Chunks,
        job: &'a Reservation,
    ) -> Result<Self> {
        let (catalog, known) = (options.catalog.as_deref(), Arc::default());
        let (is_off, seen) = (options.no_share, BTreeSet::new());
        let mut shared = Self { catalog, chunks, job, is_off, seen, trees: Vec::new(), known };
        shared.add(Vec::from_iter(options.from.filter(|_| !is_off).map(|it| (it, false)))).await?;
        Ok(shared)
    }

    pub async fn find(&mut self, digests: &[Digest], bases_max: u32) -> Result<()> {
        match self.catalog.filter(|_| !digests.is_empty() && !self.is_off) {
            Some(catalog) => self.add(catalog.pin(digests.to_vec(), bases_max).await).await,
            None => Ok(()),
        }
    }

    pub fn offer(&self, digests: Vec<Digest>) {
        if let Some(catalog) = self.catalog.filter(|_| !digests.is_empty()) {
            catalog.offer(digests);
        }
    }

    /// The tree whose nodes the new one is most likely to share.
    pub fn likeliest(&self) -> Option<&Tree> {
        self.trees.first().map(|it| &it.tree)
    }

    /// As [`store_map`]. It fails unless the store has the right bytes for all that the tree shares.
    pub async fn store(
        &self,
        items: Vec<Item>,
        like: Option<&Tree>,
        writer: &PackWriter,
    ) -> Result<ChunkRef> {
        let root = store_map(items, like, writer).await?;
        if self.trees.is_empty() {
            return Ok(root);
        }
        let tree = Tree::open(self.chunks.clone(), &Snapshot::of_root(root));
        // The check takes the room of the items and of the writer's packs, which are gone by now
        // and are still charged.
        let reached = tree.reach_within(&Reservation::unlimited(), |_| true).await?;
        let shared = reached.chunks().filter(|chunk| chunk.pack.upload != writer.upload());
        match verify(&**self.chunks.packs(), shared.copied().collect()).await {
            Err(error) if error.kind == ErrorKind::Corrupt => Err(Error::corrupt(format!(
                "the import would share damaged data of another base: {}",
                error.message
            ))
            .with_hint("`--no-share` stores it afresh, and `forklog check` names that base")),
            checked => checked.map(|()| root),
        }
    }

    async fn add(&mut self, roots: Vec<(ChunkRef, bool)>) -> Result<()> {
        for (root, has_trusted_layers) in roots {
            if !self.seen.insert(root) {
                if let Some(seen) = self.trees.iter_mut().find(|it| it.root == root) {
                    seen.has_trusted_layers |= has_trusted_layers;
                }
                continue;
            }
            let tree = Tree::open(self.chunks.clone(), &Snapshot::of_root(root));
            let Some(reached) = unless_damaged(tree.reach_within(self.job, |_| true).await)? else {
                continue;
            };
            let lost = self.lost_packs(&reached).await?;
            // A cache may have given nodes that the store has lost.
            if reached.nodes.iter().all(|node| !lost.contains(&node.pack)) {
                let known = Arc::make_mut(&mut self.known);
                for chunk in reached.data.into_iter().filter(|it| !lost.contains(&it.pack)) {
                    known.entry(chunk.hash).or_insert(chunk);
                }
                self.trees.push(SharedTree { root, tree, has_trusted_layers });
            }
        }
        Ok(())
    }

    /// Asks the store for the last byte that is needed of each pack, which also finds one that is cut
    /// short. Reading every chunk here would fetch whole bases, of which little may be used.
    async fn lost_packs(&self, reached: &Reached) -> Result<BTreeSet<PackId>> {
        let last_chunks = BTreeMap::from_iter(reached.chunks().map(|chunk| (chunk.pack, *chunk)));
        let probe = async |last: ChunkRef| {
            let byte =
                ChunkRef { offset: last.range().end.saturating_sub(1), stored_len: 1, ..last };
            let found = unless_damaged(self.chunks.packs().read(&byte, Freshness::FromStore).await);
            found.map(|found| found.is_none().then_some(last.pack))
        };
        let probes = Vec::from_iter(last_chunks.into_values().map(probe));
        let lost: Vec<_> =
            stream::iter(probes).buffer_unordered(PROBES_AT_ONCE).try_collect().await?;
        Ok(lost.into_iter().flatten().collect())
    }
}

/// Damage to another base is no reason for an import to fail, since it can store the data itself.
pub(crate) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind == ErrorKind::Corrupt => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The least of some hashes. Two sets that overlap are likely to have some of those in common.
pub(crate) fn samples(hashes: impl IntoIterator<Item = ChunkHash>) -> Vec<Digest> {
    let all = BTreeSet::from_iter(hashes.into_iter().map(|hash| hash.0));
    all.into_iter().take(SAMPLES).collect()
}
