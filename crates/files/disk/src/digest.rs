//! A digest of a directory, by which a repeated import is told from one of other files.
//!
//! It leaves out times, as an archive's digest does, so that a retry may check the files out again.
//! An import works it out from the bytes that it reads anyway.

mod blocks;
mod of_0_6;

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use blake3::Hasher;
use forklog_core::{Result, Timestamp, compute};
use forklog_tree::{Ino, Inode};
use futures::TryStreamExt;

pub(crate) use self::blocks::{Block, Blocks};
use crate::draft::Draft;
use crate::import::{Part, draft_of};
use crate::root::Root;
use crate::scan::{Found, scan};
use crate::{Digest, Xattrs, batches, in_parallel};

const BLOCK_BYTES: u64 = 64 << 10;

pub(super) struct DirectoryDigest {
    names: Hasher,
    /// They stand apart, since it depends on a file's holes whether the scan reads them or a part does.
    xattrs: BTreeMap<Ino, Digest>,
    data: Blocks<BLOCK_BYTES>,
}

pub(super) struct PartDigest {
    ino: Ino,
    xattrs: Option<Digest>,
    blocks: Vec<Block<BLOCK_BYTES>>,
}

impl DirectoryDigest {
    /// Also gives what [`draft_of`] does.
    pub fn begin(all: Vec<Found>) -> (Self, Draft, Vec<Found>) {
        let names = of_names(&all, |_, _| {});
        let (draft, inodes) = draft_of(all);
        let xattrs = Draft::inos().zip(&inodes);
        let xattrs = xattrs.filter_map(|(ino, it)| Some((ino, of_xattrs(it.xattrs.as_ref()?)?)));
        (Self { names, xattrs: xattrs.collect(), data: Blocks::default() }, draft, inodes)
    }

    /// Call it for each part in order.
    pub fn add_part(&mut self, PartDigest { ino, xattrs, blocks }: PartDigest) {
        self.xattrs.extend(xattrs.map(|digest| (ino, digest)));
        blocks.into_iter().for_each(|block| self.data.add(ino, block));
    }

    pub fn finish(mut self) -> Digest {
        for (ino, digest) in &self.xattrs {
            self.names.update(&ino.0.to_le_bytes()).update(digest);
        }
        self.names.update(&self.data.finish()).finalize().into()
    }
}

impl PartDigest {
    pub fn new(part: &Part, file: &Found, data: &[u8], xattrs: &Xattrs) -> Self {
        let blocks = Block::all_of(data, part.range.start, file.inode.size);
        Self { ino: part.ino, xattrs: of_xattrs(xattrs), blocks }
    }
}

/// What [`import`](crate::import()) would give as its `files_read`, in each release that recorded
/// one. It stores nothing.
pub async fn digests_of_directory(dir: &Path) -> Result<Vec<Digest>> {
    let root = Root::open(dir, "import")?;
    let found = scan(&root, None).await?;
    let (mut old, (mut digest, _, inodes)) =
        compute(move || (of_0_6::names(&found), DirectoryDigest::begin(found))).await;
    let work = batches(Part::all_of(&inodes), Part::len);
    let mut digests = in_parallel(work, move |parts: Vec<Part>| {
        let (mut cursor, mut data) = (root.cursor(), Vec::new());
        let digest = |part: &Part| {
            let found = &inodes[Draft::index_of(part.ino)];
            data.resize(part.len() as usize, 0);
            let xattrs = cursor.at(&found.location, |place| part.read(found, place, &mut data))?;
            Ok((PartDigest::new(part, found, &data, &xattrs), of_0_6::part(part, &data, xattrs)))
        };
        parts.iter().map(digest).collect::<Result<Vec<_>>>()
    });
    while let Some(batch) = digests.try_next().await? {
        for (part, old_part) in batch {
            digest.add_part(part);
            old.update(&old_part);
        }
    }
    Ok(vec![digest.finish(), old.finalize().into()])
}

fn of_names(all: &[Found], add_more: impl Fn(&mut Hasher, &Found)) -> Hasher {
    let (mut hasher, mut first_names) = (Hasher::new(), HashMap::new());
    for (index, found) in all.iter().enumerate() {
        let Inode { kind, mode, uid, gid, size, rdev, .. } = found.inode;
        let timeless = Inode::new(kind, mode, Timestamp::default());
        add_name(&mut hasher, found);
        add(&mut hasher, &first_names.entry(found.identity).or_insert(index).to_le_bytes());
        add(&mut hasher, &Inode { uid, gid, size, rdev, ..timeless }.encode());
        add(&mut hasher, found.target.as_deref().unwrap_or_default());
        add_more(&mut hasher, found);
    }
    hasher
}

fn of_xattrs(xattrs: &Xattrs) -> Option<Digest> {
    (!xattrs.is_empty()).then(|| {
        let mut hasher = Hasher::new();
        add_xattrs(&mut hasher, xattrs.clone());
        hasher.finalize().into()
    })
}

fn add_name(hasher: &mut Hasher, found: &Found) {
    add(hasher, &found.parent.to_le_bytes());
    add(hasher, found.name().map_or(&[], |name| name));
}

fn add_xattrs(hasher: &mut Hasher, mut xattrs: Xattrs) {
    xattrs.sort();
    for (name, value) in xattrs {
        add(hasher, &name);
        add(hasher, &value);
    }
}

fn add(hasher: &mut Hasher, field: &[u8]) {
    hasher.update(&field.len().to_le_bytes()).update(field);
}
