//! How a tree keeps the layers that it was made of. `docs/format.md` describes the bytes.
//!
//! They are extents of the inode that stands for the workspace, which no path leads to. So they are
//! shared, pinned and collected as any file's data is, and nothing else has to know of them.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result};
use forklog_tree::bulk::{Item, Known, store_bytes};
use forklog_tree::{Extent, Inode, Key, PackWriter, Tree, WORKSPACE_INO};
use serde::{Deserialize, Serialize};

use super::layer::Layer;
use crate::Attributes;
use crate::archive::{Body, EXTENT_COST_BYTES, Listed};
use crate::sharing::Digest;

/// A table of another version is passed over, and its layers are read again.
const VERSION: u8 = 1;
/// The list of layer `n` starts at `n` times this.
const STRIDE_BYTES: u64 = 1 << 36;
/// The chunks that no file has start here, past the lists of as many layers as an image may have.
const HIDDEN_OFFSET: u64 = 1024 * STRIDE_BYTES;
/// A list takes no more than this many times its stored size in memory while it is read.
const MEMORY_PER_BYTE: u64 = 8;

/// The layers of one tree, the lowest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents(Vec<Row>);

#[derive(Serialize, Deserialize)]
struct Row {
    digest: Digest,
    diff_id: Digest,
    list_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct List {
    samples: Vec<Digest>,
    members: Vec<Member>,
}

/// Its inode and its extents are encoded as they are in a tree. A hard link has no inode.
#[derive(Serialize, Deserialize)]
struct Member {
    path: Bytes,
    inode: Option<Bytes>,
    xattrs: Vec<(Bytes, Bytes)>,
    link: Option<Bytes>,
    extents: Vec<(u64, Bytes)>,
}

impl Contents {
    pub async fn of(tree: &Tree) -> Result<Self> {
        match tree.raw().get(&table_key()).await?.as_deref() {
            Some([VERSION, rest @ ..]) => postcard::from_bytes(rest).map_err(|_| malformed()),
            _ => Ok(Self::default()),
        }
    }

    pub fn position(&self, digest: &Digest) -> Option<usize> {
        self.0.iter().position(|row| [row.digest, row.diff_id].contains(digest))
    }

    /// It is `None` unless all of the layer's chunks are `known`. A list outlives them if a pack is
    /// lost, or in a base that was committed from a session which changed the layer's files.
    pub async fn read(
        &self,
        tree: &Tree,
        position: usize,
        known: &Known,
        job: &Reservation,
    ) -> Result<Option<Layer>> {
        let (Row { digest, diff_id, list_bytes }, start) =
            (&self.0[position], position as u64 * STRIDE_BYTES);
        let len = STRIDE_BYTES.min(*list_bytes);
        job.charge(MEMORY_PER_BYTE * len).await?;
        let extents = tree.extents(WORKSPACE_INO, start..start + len).await?;
        let bytes = tree.chunks().read_extents(&extents, start..start + len).await?;
        let List { samples, members } = postcard::from_bytes(&bytes).map_err(|_| malformed())?;
        let mut members = members.into_iter().map(Member::decode).collect::<Result<Vec<_>>>()?;
        // Long paths take far less than that, and an image must fit as well as when it was first read.
        drop(bytes);
        job.refund((MEMORY_PER_BYTE * len).saturating_sub(cost_of(&members)));
        for (_, extent) in members.iter_mut().flat_map(|it| &mut it.extents) {
            if let Extent::Chunk { chunk, .. } = extent {
                let Some(kept) = known.get(&chunk.hash) else { return Ok(None) };
                *chunk = *kept;
            }
        }
        Ok(Some(Layer { digest: *digest, diff_id: *diff_id, samples, members: members.into() }))
    }
}

/// Stores the list of each layer, and returns the items for those and for every chunk that only a
/// list names, because a later layer hid its file.
pub async fn items(
    layers: &[Layer],
    files: &[Item],
    known: &Arc<Known>,
    writer: &PackWriter,
    job: &Reservation,
) -> Result<Vec<Item>> {
    let (mut items, mut rows) = (Vec::new(), Vec::new());
    for (position, Layer { digest, diff_id, samples, members }) in layers.iter().enumerate() {
        let bytes = cost_of(members);
        job.charge(bytes).await?;
        let list = List {
            samples: samples.clone(),
            members: members.iter().map(Member::encode).collect(),
        };
        let list = postcard::to_stdvec(&list).expect("its lengths are known");
        rows.push(Row { digest: *digest, diff_id: *diff_id, list_bytes: list.len() as u64 });
        let start = position as u64 * STRIDE_BYTES;
        items.extend(store_bytes(WORKSPACE_INO, start, list.into(), known, writer).await?);
        job.refund(bytes);
    }

    let mut kept = HashSet::new();
    for (key, value) in files {
        kept.extend(Key::chunk_named(key, Some(value))?);
    }
    let mut offset = HIDDEN_OFFSET;
    for layer in layers {
        let chunks = layer.members.iter().flat_map(|it| &it.extents).filter_map(|it| it.1.chunk());
        for chunk in BTreeSet::from_iter(chunks.filter(|chunk| kept.insert(*chunk))) {
            let key = Key::Extent { ino: WORKSPACE_INO, offset };
            items.push((key.encode(), Extent::whole(chunk).encode()));
            offset += u64::from(chunk.len);
        }
    }
    let table = postcard::to_extend(&Contents(rows), vec![VERSION]).expect("its lengths are known");
    items.push((table_key(), table.into()));
    Ok(items)
}

fn cost_of(members: &[Listed]) -> u64 {
    members.iter().map(|it| (it.cost() + EXTENT_COST_BYTES * it.extents.len()) as u64).sum()
}

impl Member {
    fn encode(Listed { path, body, extents }: &Listed) -> Self {
        let (inode, xattrs, link) = match body {
            Body::Inode(it) => (Some(it.inode.encode()), it.xattrs.clone(), it.target.clone()),
            Body::HardLink(first) => (None, Vec::new(), Some(first.clone())),
        };
        let extents = extents.iter().map(|(offset, extent)| (*offset, extent.encode())).collect();
        Self { path: path.clone(), inode, xattrs, link, extents }
    }

    fn decode(self) -> Result<Listed> {
        let Self { path, inode, xattrs, link, extents } = self;
        let body = match inode {
            Some(inode) => {
                Body::Inode(Attributes { inode: Inode::decode(&inode)?, xattrs, target: link })
            }
            None => Body::HardLink(link.ok_or_else(malformed)?),
        };
        let decode = |(offset, extent): (u64, Bytes)| Ok((offset, Extent::decode(&extent)?));
        Ok(Listed { path, body, extents: extents.into_iter().map(decode).collect::<Result<_>>()? })
    }
}

fn table_key() -> Bytes {
    Key::Xattr { ino: WORKSPACE_INO, name: Bytes::from_static(b"layers") }.encode()
}

fn malformed() -> Error {
    Error::corrupt("a stored list of layers is malformed")
}
