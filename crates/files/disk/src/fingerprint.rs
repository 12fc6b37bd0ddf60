//! Tells whether a directory is still as it was when an export wrote it.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use blake3::Hasher;
use forklog_core::{Result, compute};
use forklog_tree::Inode;
use futures::TryStreamExt;

use crate::root::{Place, Root};
use crate::scan::{Found, scan, xattrs_of};
use crate::{Digest, Xattrs, batches, in_parallel};

/// Blocks of zeros are left out of a digest, so it is the same wherever the disk keeps holes.
const BLOCK_BYTES: u64 = 64 << 10;

/// The names under a directory, with what `stat` says of each.
pub struct Scanned {
    root: Arc<Root>,
    names: Arc<Vec<Found>>,
}

impl Scanned {
    pub async fn of(dir: &Path) -> Result<Self> {
        let root = Root::open(dir, "read")?;
        Ok(Self { names: Arc::new(scan(&root, None).await?), root })
    }

    /// Any write through the file system changes this, since no program can set a ctime. It reads no
    /// file, so it misses what the disk itself has damaged.
    pub async fn stamp(&self) -> Digest {
        let names = self.names.clone();
        compute(move || {
            let mut hasher = Hasher::new();
            for found in names.iter() {
                add_name(&mut hasher, found);
                add(&mut hasher, &found.identity.1.to_le_bytes());
                add(&mut hasher, &Inode { allocated: 0, ..found.inode }.encode());
            }
            hasher.finalize().into()
        })
        .await
    }

    /// Covers every name, byte and attribute that an export sets.
    pub async fn digest(&self) -> Result<Digest> {
        let mut firsts = HashMap::new();
        let with_first = |(index, found): (usize, &Found)| {
            (index, *firsts.entry(found.identity).or_insert(index))
        };
        let indexes = self.names.iter().enumerate().map(with_first);
        let work = batches(indexes, |(index, _)| self.names[*index].inode.allocated);
        let (root, names) = (self.root.clone(), self.names.clone());
        let digests = in_parallel(work, move |batch| {
            let (mut cursor, mut block) = (root.cursor(), vec![0; BLOCK_BYTES as usize]);
            let digest = |(index, first): (usize, usize)| {
                let (found, mut hasher) = (&names[index], Hasher::new());
                add_name(&mut hasher, found);
                add(&mut hasher, &first.to_le_bytes());
                if index == first {
                    let add = |place: Place| add_inode(&mut hasher, found, place, &mut block);
                    cursor.at(&found.location, add)?;
                }
                Ok(Digest::from(hasher.finalize()))
            };
            batch.into_iter().map(digest).collect::<Result<Vec<_>>>()
        });
        Ok(blake3::hash(digests.try_concat().await?.as_flattened()).into())
    }
}

pub(super) fn add_name(hasher: &mut Hasher, found: &Found) {
    add(hasher, &found.parent.to_le_bytes());
    add(hasher, found.name().map_or(&[], |name| name));
}

fn add_inode(hasher: &mut Hasher, found: &Found, place: Place, block: &mut [u8]) -> io::Result<()> {
    let ctime = found.inode.mtime;
    add(hasher, &Inode { ctime, btime: None, allocated: 0, ..found.inode }.encode());
    add(hasher, found.target.as_deref().unwrap_or_default());
    let read = |file: &File| {
        let touched =
            found.data.iter().map(|it| it.start / BLOCK_BYTES..it.end.div_ceil(BLOCK_BYTES));
        for number in BTreeSet::from_iter(touched.flatten()) {
            let start = number * BLOCK_BYTES;
            let bytes = &mut block[..BLOCK_BYTES.min(found.inode.size - start) as usize];
            file.read_exact_at(bytes, start)?;
            if bytes.iter().any(|&byte| byte != 0) {
                hasher.update(&start.to_le_bytes()).update(blake3::hash(bytes).as_bytes());
            }
        }
        xattrs_of(file)
    };
    let xattrs = match &found.xattrs {
        Some(xattrs) if found.data.is_empty() => xattrs.clone(),
        _ => found.with_file(place, read)?,
    };
    add_xattrs(hasher, xattrs);
    Ok(())
}

pub(super) fn add_xattrs(hasher: &mut Hasher, mut xattrs: Xattrs) {
    xattrs.sort();
    for (name, value) in xattrs {
        add(hasher, &name);
        add(hasher, &value);
    }
}

pub(super) fn add(hasher: &mut Hasher, field: &[u8]) {
    hasher.update(&field.len().to_le_bytes()).update(field);
}
