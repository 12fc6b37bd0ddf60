//! `put` and `get`: files in and out of a mounted workspace, from any machine.

use std::fmt::Display;
use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use forklog_client::Client;
use forklog_core::{Error, ErrorCode, ErrorKind, LeaseId, Result};
use forklog_protocol::api::{
    Base64, FilePath, GOES_ON, Get, LAST_CALL, Owner, PIECE_BYTES_MAX, Put, PutFile, PutKind,
    TOP_PART,
};
use serde_json::json;
use tempfile::spooled_tempfile;

use super::destination::write_whole;
use super::flags::{Key, owner};
use crate::context::Context;
use crate::report::Report;

/// Of JSON. A full piece of a file fits, and so does the whole in a request.
const BATCH_BYTES_MAX: usize = 900 << 10;
/// A larger file waits for its last piece in the temporary directory.
const SPOOL_MEMORY_BYTES: usize = 64 << 20;
const PERMISSION_BITS: u32 = 0o1777;
const OWNERS_BITS: u32 = 0o700;
/// What a directory gets if `put` gives no mode.
const DIRECTORY_MODE: u32 = 0o755;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a file or a directory into a mounted workspace, from any machine
    Put {
        /// The lease
        lease: LeaseId,
        /// What to copy. Its modes are kept, and so are links inside a directory
        file: PathBuf,
        /// Its name in the workspace. What has that name is replaced, as by `tar`
        path: PathBuf,
        /// The owner of what it makes [default: that of the file replaced, or of the workspace's root]
        #[arg(long, value_name = "UID:GID", value_parser = owner)]
        owner: Option<Owner>,
        #[command(flatten)]
        key: Key,
    },
    /// Copy one version of a file out of a mounted workspace, from any machine
    Get {
        /// The lease
        lease: LeaseId,
        /// Its name in the workspace. Links resolve inside the workspace
        path: PathBuf,
        /// Where to write it
        file: PathBuf,
    },
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        let bytes = match self {
            Self::Put { lease, file, path, owner, key } => {
                let put = async |key| {
                    let call = Put { lease, key, owner, files: Vec::new() };
                    Upload { client, call, batches: 0, batch_bytes: 0, bytes: 0 }
                        .run(file, path)
                        .await
                };
                key.with(put).await?
            }
            Self::Get { lease, path, file } => download(&client, lease, &path, &file).await?,
        };
        Ok(Report::new(&json!({ "bytes": bytes }), ""))
    }
}

/// Gathers small files into few calls.
struct Upload {
    client: Client,
    /// With the caller's key, from which each batch gets its own.
    call: Put,
    batches: u64,
    batch_bytes: usize,
    bytes: u64,
}

impl Upload {
    async fn run(mut self, source: PathBuf, destination: PathBuf) -> Result<u64> {
        let top = source.metadata().map_err(unusable(&source))?;
        let (found, mut last) = (walk(source, destination.clone(), top.clone())?, Vec::new());
        if top.is_dir() && top.mode() & PERMISSION_BITS != DIRECTORY_MODE {
            last.extend(self.make_top(&destination, top.mode() & PERMISSION_BITS).await?);
        }
        let mut dirs = Vec::new();
        for (source, destination, status) in found {
            let mode = Some(status.mode() & PERMISSION_BITS);
            if status.is_symlink() {
                let target = fs::read_link(&source).map_err(unusable(&source))?;
                self.add(entry(&destination, PutKind::Symlink, target.as_os_str().as_bytes()))
                    .await?;
            } else if status.is_dir() {
                // The top may be the workspace's root or its `/tmp`, whose mode should stay.
                let mode = mode.filter(|_| !dirs.is_empty());
                let dir = entry(&destination, PutKind::Directory, &[]);
                // It goes before its files, so that they do not follow a link that has its name,
                // and so that no user sees them who may not.
                self.add(PutFile { mode: mode.map(|it| it | OWNERS_BITS), ..dir.clone() }).await?;
                dirs.push(PutFile { mode, ..dir });
            } else {
                self.add_file(&source, &destination, mode.filter(|_| status.is_file())).await?;
            }
        }
        let forbids_writes = |dir: &PutFile| dir.mode.is_some_and(|it| it | OWNERS_BITS != it);
        for dir in dirs.into_iter().rev().filter(forbids_writes) {
            self.add(dir).await?;
        }
        self.send(LAST_CALL).await?;
        if !last.is_empty() {
            self.send_part("top-mode", last).await?;
        }
        Ok(self.bytes)
    }

    /// Makes the top directory with its own mode, unless the workspace has it. Returns what sets a mode
    /// that would forbid the writes.
    async fn make_top(&self, destination: &Path, mode: u32) -> Result<Option<PutFile>> {
        let dir =
            |mode| PutFile { mode: Some(mode), ..entry(destination, PutKind::Directory, &[]) };
        let look = Get { lease: self.call.lease, path: dir(mode).path, offset: 0, version: None };
        let is_new = match self.client.call_long(&look).await {
            // A directory is no file to get.
            Err(error) if error.kind == ErrorKind::Invalid => {
                error.is(ErrorCode::LinkOrSpecialFile)
            }
            Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
            _ => true,
        };
        let writable = mode | OWNERS_BITS;
        let was_new =
            match self.send_part(TOP_PART, Vec::from_iter(is_new.then(|| dir(writable)))).await {
                // This is a repeat, and the first call made it if this one has found it.
                Err(error) if error.kind == ErrorKind::KeyReused => !is_new,
                sent => sent.map(|()| is_new)?,
            };
        Ok((was_new && writable != mode).then(|| dir(mode)))
    }

    async fn send_part(&self, part: impl Display, files: Vec<PutFile>) -> Result<()> {
        let key = format!("{}/{part}", self.call.key);
        self.client.call_long(&Put { key, files, ..self.call }).await.map(drop)
    }

    async fn add_file(
        &mut self,
        source: &Path,
        destination: &Path,
        mode: Option<u32>,
    ) -> Result<()> {
        let (file, mut offset) = (File::open(source).map_err(unusable(source))?, 0);
        loop {
            let mut data = Vec::new();
            (&file)
                .take(PIECE_BYTES_MAX as u64)
                .read_to_end(&mut data)
                .map_err(unusable(source))?;
            let is_last = data.len() < PIECE_BYTES_MAX;
            let mode = mode.filter(|_| is_last);
            self.add(PutFile { offset, mode, ..entry(destination, PutKind::File, &data) }).await?;
            offset += data.len() as u64;
            if is_last {
                self.bytes += offset;
                return Ok(());
            }
        }
    }

    async fn add(&mut self, file: PutFile) -> Result<()> {
        let bytes = json!(file).to_string().len() + 1;
        if self.batch_bytes + bytes > BATCH_BYTES_MAX {
            self.send(if file.offset > 0 { GOES_ON } else { "" }).await?;
        }
        self.batch_bytes += bytes;
        self.call.files.push(file);
        Ok(())
    }

    async fn send(&mut self, mark: &str) -> Result<()> {
        let (number, files) = (self.batches, std::mem::take(&mut self.call.files));
        (self.batches, self.batch_bytes) = (number + 1, 0);
        self.send_part(format!("{number}{mark}"), files).await
    }
}

/// Lists all before any is sent, so that a special file leaves nothing half done. The order is fixed, so
/// that the same key sends the same batches.
fn walk(
    source: PathBuf,
    destination: PathBuf,
    top: Metadata,
) -> Result<Vec<(PathBuf, PathBuf, Metadata)>> {
    let (mut pending, mut found) = (vec![(source, destination, top)], Vec::new());
    while let Some((source, destination, status)) = pending.pop() {
        if status.is_dir() {
            for name in names_in(&source).map_err(unusable(&source))? {
                let child = source.join(&name);
                let status = child.symlink_metadata().map_err(unusable(&child))?;
                pending.push((child, destination.join(name), status));
            }
        } else if !(status.is_file() || status.is_symlink() || found.is_empty()) {
            return Err(Error::invalid(format!("{} is a special file", source.display())));
        }
        found.push((source, destination, status));
    }
    Ok(found)
}

/// Only the last piece shows that they are all of one version, so `file` gets none before then.
async fn download(client: &Client, lease: LeaseId, path: &Path, file: &Path) -> Result<u64> {
    let path = FilePath::new(path.as_os_str().as_bytes());
    let mut call = Get { lease, path, offset: 0, version: None };
    let (mut spool, spool_dir) = (spooled_tempfile(SPOOL_MEMORY_BYTES), std::env::temp_dir());
    let mut got = client.call_long(&call).await?;
    let size = got.size;
    loop {
        let data = got.data_base64.bytes()?;
        spool.write_all(&data).map_err(unusable(&spool_dir))?;
        (call.offset, call.version) = (call.offset + data.len() as u64, got.version);
        if call.offset >= size {
            let copy = spool.rewind().and_then(|()| write_whole(file, &mut spool));
            return copy.map_err(unusable(file));
        } else if data.is_empty() {
            return Err(Error::invalid(format!("{} shrank while it was read", call.path)));
        }
        got = client.call_long(&call).await?;
    }
}

fn entry(path: &Path, kind: PutKind, data: &[u8]) -> PutFile {
    let path = FilePath::new(path.as_os_str().as_bytes());
    PutFile { path, kind, mode: None, offset: 0, data_base64: Base64::new(data) }
}

fn names_in(dir: &Path) -> io::Result<Vec<std::ffi::OsString>> {
    let mut names =
        fs::read_dir(dir)?.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    names.sort();
    Ok(names)
}

fn unusable(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::invalid(format!("cannot use {}: {cause}", path.display()))
}
