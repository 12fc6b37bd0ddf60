//! The baseline's way of saving a directory: `tar | zstd`, in parts that are packed, moved and
//! unpacked in parallel.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::retry::retry;
use forklog_core::{Condition, Result, Store, compute};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::system::Context;

/// Enough to keep every core and a 10 Gbit/s link busy.
const PARTS_MAX: u64 = 64;
const PART_BYTES_MIN: u64 = 4 << 20;
/// What a file costs beside its bytes, so that a part of many small files is not the slowest.
const FILE_WEIGHT: u64 = 16 << 10;
/// Each connection to the store is slow, so a large part moves as several objects.
const PIECE_BYTES: usize = 8 << 20;
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Serialize, Deserialize)]
pub struct Archive {
    pub name: String,
    /// The keys of each part's pieces.
    parts: Vec<Vec<String>>,
}

impl Archive {
    pub async fn save(store: &Arc<dyn Store>, dir: &Path, name: String) -> Result<Self> {
        let root = dir.to_owned();
        let parts = compute(move || split(&root)).await.doing(dir.display())?;
        let uploads = parts.into_iter().enumerate().map(async |(part, files)| {
            let root = dir.to_owned();
            let packed = compute(move || pack(&root, &files)).await.doing(dir.display())?;
            try_join_all(packed.chunks(PIECE_BYTES).enumerate().map(async |(piece, bytes)| {
                let key = format!("baseline/{name}/{part}/{piece}");
                retry(PATIENCE, || store.put(&key, packed.slice_ref(bytes), Condition::Always))
                    .await?;
                Result::<_>::Ok(key)
            }))
            .await
        });
        Ok(Self { parts: try_join_all(uploads).await?, name })
    }

    pub async fn unpack(&self, store: &Arc<dyn Store>, dir: &Path) -> Result<()> {
        fs::create_dir_all(dir).doing(dir.display())?;
        let parts = self.parts.iter().map(async |keys| {
            let pieces = try_join_all(keys.iter().map(async |key| {
                retry(PATIENCE, || store.get(key)).await?.ok_or("it is missing").doing(key)
            }));
            let pieces = Vec::from_iter(pieces.await?.into_iter().map(|piece| piece.bytes));
            let root = dir.to_owned();
            compute(move || unpack(&pieces.concat(), &root)).await.doing(dir.display())
        });
        try_join_all(parts).await.map(drop)
    }

    pub fn keys(&self) -> Vec<String> {
        self.parts.concat()
    }
}

/// Runs of neighbouring paths, of about equal weight.
fn split(root: &Path) -> std::io::Result<Vec<Vec<PathBuf>>> {
    let (mut files, mut dirs) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(dir) = dirs.pop() {
        for entry in fs::read_dir(root.join(&dir))? {
            let entry = entry?;
            let (path, metadata) = (dir.join(entry.file_name()), entry.metadata()?);
            dirs.extend(metadata.is_dir().then(|| path.clone()));
            files.push((path, metadata.len() + FILE_WEIGHT));
        }
    }
    let total: u64 = files.iter().map(|(_, weight)| weight).sum();
    let (mut parts, mut weight_so_far) = (vec![Vec::new()], 0);
    for (path, weight) in files {
        if weight_so_far >= PART_BYTES_MIN.max(total / PARTS_MAX) {
            parts.push(Vec::new());
            weight_so_far = 0;
        }
        parts.last_mut().expect("there is a first part").push(path);
        weight_so_far += weight;
    }
    Ok(parts)
}

fn pack(root: &Path, files: &[PathBuf]) -> std::io::Result<Bytes> {
    let mut tar = tar::Builder::new(zstd::Encoder::new(Vec::new(), 1)?);
    for path in files {
        let source = root.join(path);
        let metadata = source.symlink_metadata()?;
        if metadata.is_symlink() {
            // The library would tidy a target such as `.././x`, which git then sees as an edit.
            let mut header = tar::Header::new_gnu();
            header.set_metadata(&metadata);
            header.set_link_name_literal(fs::read_link(source)?.as_os_str().as_encoded_bytes())?;
            tar.append_data(&mut header, path, std::io::empty())?;
        } else {
            tar.append_path_with_name(source, path)?;
        }
    }
    Ok(tar.into_inner()?.finish()?.into())
}

fn unpack(packed: &[u8], root: &Path) -> std::io::Result<()> {
    let mut made = PathBuf::new();
    for entry in tar::Archive::new(zstd::Decoder::with_buffer(packed)?).entries()? {
        // The archive is our own, so it is spared the checks that `Archive::unpack` makes per file.
        let mut entry = entry?;
        let path = root.join(entry.path()?);
        if let Some(parent) = path.parent().filter(|parent| *parent != made) {
            fs::create_dir_all(parent)?;
            made = parent.to_owned();
        }
        entry.unpack(&path)?;
    }
    Ok(())
}
