//! `put` and `get`: files in and out of a mounted workspace, from any machine.

use std::io::{self, Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use forklog_client::{Client, Packed};
use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::api::{FilePath, Get, Owner, PutFile, PutKind};
use futures::TryStreamExt;
use serde_json::json;
use tempfile::spooled_tempfile;

use super::destination::write_whole;
use super::flags::{Key, owner};
use crate::context::Context;
use crate::report::Report;

/// A larger file waits for its last piece in the temporary directory.
const SPOOL_MEMORY_BYTES: usize = 64 << 20;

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
        /// FILE is an uncompressed tar archive, to be unpacked at PATH with its times and hard links
        #[arg(long)]
        tar: bool,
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
        /// PATH is a directory, to be written as a tar archive of how it was at one moment
        #[arg(long)]
        tar: bool,
    },
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        let bytes = match self {
            Self::Put { lease, file, path, owner, tar, key } => {
                key.with(async |key| upload(&client, (lease, key), owner, &file, &path, tar).await)
                    .await?
            }
            Self::Get { lease, path, file, tar } => {
                let call = Get { lease, path: exact(&path), offset: 0, archive: tar };
                download(&client, &call, &file).await?
            }
        };
        Ok(Report::new(&json!({ "bytes": bytes }), ""))
    }
}

async fn upload(
    client: &Client,
    names: (LeaseId, String),
    owner: Option<Owner>,
    source: &Path,
    path: &Path,
    is_archive: bool,
) -> Result<u64> {
    let packed = Packed::of(source)?;
    let (bytes_within, mut bytes) = (packed.bytes_within, 0);
    let (mut file, pieces) = packed.at(exact(path));
    if is_archive && bytes_within.is_some() {
        return Err(Error::invalid(format!("{} is a directory", source.display()))
            .with_hint("leave out --tar"));
    } else if is_archive {
        file = PutFile { kind: PutKind::Archive, mode: None, keeps_times: true, ..file };
    }
    let pieces = pieces.inspect_ok(|piece: &Bytes| bytes += piece.len() as u64);
    client.put(names, owner, file, pieces).await?;
    Ok(bytes_within.unwrap_or(bytes))
}

/// Only the end shows that the pieces are all of one version, so `file` gets none before then.
async fn download(client: &Client, call: &Get, file: &Path) -> Result<u64> {
    let (mut spool, spool_dir) = (spooled_tempfile(SPOOL_MEMORY_BYTES), std::env::temp_dir());
    let mut download = client.get(call).await?;
    while let Some(piece) = download.next().await? {
        spool.write_all(&piece).map_err(unusable(&spool_dir))?;
    }
    spool.rewind().and_then(|()| write_whole(file, &mut spool)).map_err(unusable(file))
}

fn exact(path: &Path) -> FilePath {
    FilePath::new(path.as_os_str().as_bytes())
}

fn unusable(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::invalid(format!("cannot use {}: {cause}", path.display()))
}
