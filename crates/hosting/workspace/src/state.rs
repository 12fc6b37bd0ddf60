//! What a saved workspace still holds in memory, for the next process to carry on with.

use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, Position, Result, Snapshot};
use forklog_protocol::node::Callers;
use forklog_tree::{Chunks, Extent, Ino, Layered, Map, Tree};
use serde::{Deserialize, Serialize};

use crate::blob::Blob;
use crate::files::Files;
use crate::orphan::Orphan;
use crate::pieces::{Piece, WHOLE_FILE};
use crate::view::{Growth, View};

/// The save with which a workspace was frozen.
pub struct LastSave {
    pub(crate) position: Position,
    pub(crate) snapshot: Snapshot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkspaceState {
    pub(crate) position: Position,
    pub(crate) snapshot: Snapshot,
    /// The names of packs and the numbers of inodes are never used twice.
    pub(crate) next_pack: u32,
    last_number: u64,
    growth: Growth,
    orphans: Vec<StoredOrphan>,
    pub damage: Option<Damage>,
    pub(crate) callers: Callers,
}

/// The operations that have failed for damage in the store.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Damage {
    pub(crate) count: u64,
    /// How long ago the last one did.
    pub(crate) age: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct StoredOrphan {
    ino: Ino,
    keys: Vec<(Bytes, Option<Bytes>)>,
    extents: Vec<(u64, Bytes)>,
    bytes: i64,
    linkable: bool,
}

impl WorkspaceState {
    /// The live files of `view` are `snapshot`, and its orphans' data is in stored packs.
    pub(crate) async fn of(
        view: &View,
        position: Position,
        snapshot: Snapshot,
        next_pack: u32,
    ) -> Result<Self> {
        let mut orphans = Vec::new();
        for (ino, orphan) in view.orphans() {
            let Orphan { files, bytes, linkable, .. } = &*orphan;
            let extents = files.extents(ino, WHOLE_FILE).await?;
            let extents = extents.iter().map(|(at, extent)| (*at, extent.encode())).collect();
            let keys = files.tree.raw().edits().map(|(k, v)| (k.clone(), v.clone())).collect();
            orphans.push(StoredOrphan { ino, keys, extents, bytes: *bytes, linkable: *linkable });
        }
        let View { last_number, growth, .. } = *view;
        Ok(Self {
            position,
            snapshot,
            next_pack,
            last_number,
            growth,
            orphans,
            damage: None,
            callers: Callers::Nobody,
        })
    }

    /// Those of a workspace that nobody has used yet.
    pub(crate) fn at(position: Position, snapshot: Snapshot) -> Self {
        let (next_pack, last_number, growth, orphans) = Default::default();
        Self {
            position,
            snapshot,
            next_pack,
            last_number,
            growth,
            orphans,
            damage: None,
            callers: Callers::Nobody,
        }
    }

    pub(crate) fn view(&self, chunks: &Chunks) -> Result<View> {
        let mut view = View::new(Tree::open(chunks.clone(), &self.snapshot));
        (view.last_number, view.growth) = (self.last_number, self.growth);
        for StoredOrphan { ino, keys, extents, bytes, linkable } in self.orphans.iter().cloned() {
            let mut files = Files::new(Layered::new(Map::empty(chunks.clone())).into());
            files.tree.raw_mut().extend(keys);
            for (offset, extent) in extents {
                let extent = Extent::decode(&extent)?;
                let end = offset.checked_add(extent.len()).filter(|end| *end > offset);
                let range =
                    offset..end.ok_or_else(|| Error::corrupt("an extent is out of range"))?;
                files.pieces.put(ino, Piece::new(range, view.cut, Some(Blob::chunked(extent))));
            }
            view.add_orphan(ino, Orphan::new(files, bytes, linkable));
        }
        Ok(view)
    }
}
