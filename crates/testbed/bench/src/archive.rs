//! The baseline's way of saving a directory: `tar | zstd`, in parts that are packed, moved and
//! unpacked in parallel.

use std::fs;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use forklog_core::retry::retry;
use forklog_core::{Condition, Result, Store, compute};
use futures::future::try_join_all;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::system::Context;

/// Enough to keep every core and a 10 Gbit/s link busy.
const PARTS_MAX: u64 = 64;
const PART_BYTES_MIN: u64 = 4 << 20;
/// What a file costs beside its bytes, so that a part of many small files is not the slowest.
const FILE_WEIGHT: u64 = 16 << 10;
/// Each connection to the store is slow, so a large part moves as several objects.
const PIECE_BYTES: usize = 8 << 20;
/// Enough to fill a 10 Gbit/s link, and few enough that early parts unpack while later ones arrive.
const FETCHES_MAX: usize = 24;
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Serialize, Deserialize)]
pub struct Archive {
    pub name: String,
    /// The keys of each part's pieces.
    parts: Vec<Vec<String>>,
}

impl Archive {
    pub async fn save(store: &Arc<dyn Store>, dir: &Path, name: String) -> Result<Self> {
        Self::save_changes(store, dir, UNIX_EPOCH, name).await
    }

    /// Leaves out whatever has not changed since then.
    pub async fn save_changes(
        store: &Arc<dyn Store>,
        dir: &Path,
        since: SystemTime,
        name: String,
    ) -> Result<Self> {
        let root = dir.to_owned();
        let parts = compute(move || split(&root, since)).await.doing(dir.display())?;
        let uploads = parts.into_iter().enumerate().map(async |(part, files)| {
            let root = dir.to_owned();
            let packed = compute(move || pack(&root, &files)).await.doing(dir.display())?;
            upload(store, &format!("{name}/{part}"), packed).await
        });
        Ok(Self { parts: try_join_all(uploads).await?, name })
    }

    /// Saves one file as it is, for `fetch_file`.
    pub async fn save_file(store: &Arc<dyn Store>, file: &Path, name: String) -> Result<Self> {
        let bytes = tokio::fs::read(file).await.doing(file.display())?;
        Ok(Self { parts: vec![upload(store, &name, bytes.into()).await?], name })
    }

    pub async fn unpack(&self, store: &Arc<dyn Store>, dir: &Path) -> Result<()> {
        fs::create_dir_all(dir).doing(dir.display())?;
        let fetches = Semaphore::new(FETCHES_MAX);
        let parts = self.parts.iter().map(async |keys| {
            let pieces = try_join_all(keys.iter().map(|key| fetch(store, key, &fetches))).await?;
            let root = dir.to_owned();
            compute(move || unpack(&pieces.concat(), &root)).await.doing(dir.display())
        });
        try_join_all(parts).await.map(drop)
    }

    pub async fn fetch_file(&self, store: &Arc<dyn Store>, to: &Path) -> Result<()> {
        let file = Arc::new(fs::File::create(to).doing(to.display())?);
        let fetches = Semaphore::new(FETCHES_MAX);
        let pieces = self.parts[0].iter().zip((0..).step_by(PIECE_BYTES)).map(async |(key, at)| {
            let (file, piece) = (file.clone(), fetch(store, key, &fetches).await?);
            compute(move || file.write_all_at(&piece, at)).await.doing(to.display())
        });
        try_join_all(pieces).await.map(drop)
    }

    pub fn keys(&self) -> Vec<String> {
        self.parts.concat()
    }
}

/// Returns the keys of the pieces.
async fn upload(store: &Arc<dyn Store>, name: &str, bytes: Bytes) -> Result<Vec<String>> {
    try_join_all(bytes.chunks(PIECE_BYTES).enumerate().map(async |(number, piece)| {
        let key = format!("baseline/{name}/{number}");
        retry(TIMEOUT, || store.put(&key, bytes.slice_ref(piece), Condition::Always)).await?;
        Ok(key)
    }))
    .await
}

async fn fetch(store: &Arc<dyn Store>, key: &str, fetches: &Semaphore) -> Result<Bytes> {
    let _permit = fetches.acquire().await;
    Ok(retry(TIMEOUT, || store.get(key)).await?.ok_or("it is missing").doing(key)?.bytes)
}

/// Runs of neighbouring paths, of about equal weight.
fn split(root: &Path, since: SystemTime) -> std::io::Result<Vec<Vec<PathBuf>>> {
    let (mut files, mut dirs) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(dir) = dirs.pop() {
        for entry in fs::read_dir(root.join(&dir))? {
            let entry = entry?;
            let (path, metadata) = (dir.join(entry.file_name()), entry.metadata()?);
            dirs.extend(metadata.is_dir().then(|| path.clone()));
            let changed = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
            if UNIX_EPOCH + changed >= since {
                files.push((path, metadata.len() + FILE_WEIGHT));
            }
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
        } else if metadata.file_type().is_char_device() {
            // This is an overlay's whiteout, which the library can neither name nor make.
            let mut header = tar::Header::new_gnu();
            header.set_metadata(&metadata);
            tar.append_data(&mut header, path, std::io::empty())?;
        } else {
            tar.append_path_with_name(source, path)?;
        }
    }
    Ok(tar.into_inner()?.finish()?.into())
}

fn unpack(packed: &[u8], root: &Path) -> std::io::Result<()> {
    let mut made = PathBuf::new();
    let mut archive = tar::Archive::new(zstd::Decoder::with_buffer(packed)?);
    archive.set_preserve_permissions(true);
    archive.set_preserve_ownerships(rustix::process::geteuid().is_root());
    for entry in archive.entries()? {
        // The archive is our own, so it is spared the checks that `Archive::unpack` makes per file.
        let mut entry = entry?;
        let path = root.join(entry.path()?);
        if let Some(parent) = path.parent().filter(|parent| *parent != made) {
            fs::create_dir_all(parent)?;
            made = parent.to_owned();
        }
        match entry.header().entry_type() {
            tar::EntryType::Char => {
                mknodat(CWD, &path, FileType::CharacterDevice, Mode::empty(), 0)?
            }
            _ => drop(entry.unpack(&path)?),
        }
    }
    Ok(())
}
