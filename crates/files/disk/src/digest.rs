//! A digest of a directory, by which a repeated import is told from one of other files.
//!
//! It leaves out times, as an archive's digest does, so that a retry may check the files out again.
//! An import works it out from the bytes that it reads anyway.

use std::collections::HashMap;
use std::path::Path;

use blake3::Hasher;
use forklog_core::{Result, Timestamp, compute};
use forklog_tree::Inode;
use futures::TryStreamExt;

use crate::draft::Draft;
use crate::import::{Part, draft_of};
use crate::root::Root;
use crate::scan::{Found, scan};
use crate::{Digest, Xattrs, batches, in_parallel};

pub(super) struct DirectoryDigest(Hasher);

impl DirectoryDigest {
    pub fn of_names(all: &[Found]) -> Self {
        let (mut hasher, mut first_names) = (Hasher::new(), HashMap::new());
        for (index, found) in all.iter().enumerate() {
            let Inode { kind, mode, uid, gid, size, rdev, .. } = found.inode;
            let timeless = Inode::new(kind, mode, Timestamp::default());
            add_name(&mut hasher, found);
            add(&mut hasher, &first_names.entry(found.identity).or_insert(index).to_le_bytes());
            add(&mut hasher, &Inode { uid, gid, size, rdev, ..timeless }.encode());
            add(&mut hasher, found.target.as_deref().unwrap_or_default());
            let xattrs = found.xattrs.clone().unwrap_or_default();
            add(&mut hasher, &xattrs.len().to_le_bytes());
            add_xattrs(&mut hasher, xattrs);
        }
        Self(hasher)
    }

    /// Call it for each part in order, with what [`of_part`] gave.
    pub fn add_part(&mut self, digest: &Digest) {
        self.0.update(digest);
    }

    pub fn finish(&self) -> Digest {
        self.0.finalize().into()
    }
}

pub(super) fn of_part(part: &Part, data: &[u8], xattrs: &Xattrs) -> Digest {
    let mut hasher = Hasher::new();
    // The data comes first, since BLAKE3 is fastest on whole chunks.
    hasher.update(data);
    add_xattrs(&mut hasher, xattrs.clone());
    hasher.update(&part.range.start.to_le_bytes()).update(&part.range.end.to_le_bytes());
    hasher.finalize().into()
}

/// What [`import`](crate::import()) would give as its `files_read`. It stores nothing.
pub async fn digest_directory(dir: &Path) -> Result<Digest> {
    let root = Root::open(dir, "import")?;
    let found = scan(&root, None).await?;
    let (mut digest, inodes) =
        compute(move || (DirectoryDigest::of_names(&found), draft_of(found).1)).await;
    let work = batches(Part::all_of(&inodes), Part::len);
    let mut digests = in_parallel(work, move |parts: Vec<Part>| {
        let (mut cursor, mut data) = (root.cursor(), Vec::new());
        let digest = |part: &Part| {
            let found = &inodes[Draft::index_of(part.ino)];
            data.resize(part.len() as usize, 0);
            let xattrs = cursor.at(&found.location, |place| part.read(found, place, &mut data))?;
            Ok(of_part(part, &data, &xattrs))
        };
        parts.iter().map(digest).collect::<Result<Vec<_>>>()
    });
    while let Some(batch) = digests.try_next().await? {
        batch.iter().for_each(|part| digest.add_part(part));
    }
    Ok(digest.finish())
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
