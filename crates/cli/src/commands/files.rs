//! `ls`, `cat` and `diff`, which read files with no mount or lease.

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;

use forklog_client::Client;
use forklog_core::{Error, Result};
use forklog_protocol::api::*;
use serde_json::json;

use crate::context::Context;
use crate::report::{Report, date, table, word};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a directory of a session or a base
    Ls {
        #[arg(value_name = "S[@P]|BASE")]
        at: Subject,
        /// From the workspace's root
        #[arg(default_value = ".")]
        path: OsString,
        /// Show kinds, modes, sizes and times
        #[arg(short, long)]
        long: bool,
    },
    /// Print a file of a session or a base
    Cat {
        #[arg(value_name = "S[@P]|BASE")]
        at: Subject,
        /// From the workspace's root
        path: OsString,
        /// Start at this byte
        #[arg(long, value_name = "N", default_value_t = 0)]
        offset: u64,
        /// Stop after this many bytes
        #[arg(long, value_name = "N")]
        length: Option<u64>,
    },
    /// List the paths that differ, or print a patch
    Diff {
        /// Alone, a session to compare with how it was created or forked
        #[arg(value_name = "S[@P]|BASE")]
        first: Subject,
        /// What the first is to turn into
        #[arg(value_name = "S[@P]|BASE")]
        second: Option<Subject>,
        /// Print a patch in git's format
        #[arg(short, long)]
        patch: bool,
        /// Only these paths and what is under them
        #[arg(last = true)]
        paths: Vec<OsString>,
    },
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = &cx.client()?;
        let file = |path: &OsString| FilePath::new(path.as_bytes());
        match self {
            Self::Ls { at, path, long } => {
                ls(client, ListFiles { at, path: file(&path), after: None, limit: None }, long)
                    .await
            }
            Self::Cat { at, path, offset, length } => {
                cat(client, ReadFile { at, path: file(&path), offset, length }, cx.json).await
            }
            Self::Diff { first, second, patch, paths } => {
                let (from, to) = match second {
                    Some(second) => (Some(client.settle(first).await?), second),
                    None => (None, first),
                };
                let to = client.settle(to).await?;
                let paths = paths.iter().map(file).collect();
                let call = DiffFiles { from, to, paths, patch, after: None, limit: None };
                diff(client, call, cx.json).await
            }
        }
    }
}

async fn ls(client: &Client, mut call: ListFiles, long: bool) -> Result<Report> {
    call.at = client.settle(call.at).await?;
    let mut files = Vec::new();
    loop {
        let page = client.call_long(&call).await?;
        files.extend(page.files);
        (call.at, call.after) = (page.at, page.next);
        if call.after.is_none() {
            break;
        }
    }
    files.sort_by(|a, b| a.path.cmp(&b.path));
    let json = json!({ "at": call.at, "files": files });
    if !long {
        return Ok(Report::lines(&json, files.iter().map(|file| &file.path)));
    }
    let row = |file: &FileInfo| {
        let target = file.target.as_ref().map(|target| format!(" -> {target}"));
        let name = format!("{}{}", file.path, target.unwrap_or_default());
        let mode = format!("{:04o}", file.mode);
        [word(&file.kind), mode, file.size.to_string(), date(file.mtime.seconds), name]
    };
    Ok(Report::new(
        &json,
        table(["KIND", "MODE", "SIZE", "MODIFIED", "PATH"], files.iter().map(row)),
    ))
}

async fn cat(client: &Client, mut call: ReadFile, as_json: bool) -> Result<Report> {
    // One JSON object cannot be streamed, and a sparse file may be of any size.
    const JSON_BYTES_MAX: u64 = 256 << 20;
    call.at = client.settle(call.at).await?;
    let (start, mut gathered) = (call.offset, Vec::new());
    let wanted_end = start.saturating_add(call.length.unwrap_or(u64::MAX));
    loop {
        call.length = Some(READ_BYTES_MAX.min(wanted_end - call.offset));
        let part = client.call_long(&call).await?;
        let (data, end) = (part.data_base64.bytes()?, wanted_end.min(part.size));
        (call.at, call.offset) = (part.at.clone(), call.offset + data.len() as u64);
        if as_json && end.saturating_sub(start) > JSON_BYTES_MAX {
            return Err(Error::invalid(format!("--json takes at most {JSON_BYTES_MAX} bytes"))
                .with_hint("read it in parts, with --offset and --length"));
        } else if as_json {
            gathered.extend(data);
        } else if !print_bytes(&data)? {
            return Ok(Report::done());
        }
        if call.offset >= end {
            return Ok(Report::new(&FileData { data_base64: Base64::new(&gathered), ..part }, ""));
        }
    }
}

async fn diff(client: &Client, mut call: DiffFiles, as_json: bool) -> Result<Report> {
    let mut changes = Vec::new();
    loop {
        let page = client.call_long(&call).await?;
        (call.from, call.to, call.after) = (Some(page.from), page.to, page.next);
        for change in page.changes {
            if as_json {
                changes.push(change);
            } else if !print_bytes(&plain_change(change)?)? {
                return Ok(Report::done());
            }
        }
        if call.after.is_none() {
            let json = json!({ "from": call.from, "to": call.to, "changes": changes });
            return Ok(Report::new(&json, ""));
        }
    }
}

fn plain_change(
    FileChange { path, change, patch, patch_base64, .. }: FileChange,
) -> Result<Vec<u8>> {
    let letter = match change {
        ChangeKind::Added => 'A',
        ChangeKind::Deleted => 'D',
        ChangeKind::Modified => 'M',
    };
    match patch_base64 {
        Some(exact) => exact.bytes(),
        None => Ok(patch.unwrap_or_else(|| format!("{letter} {path}\n")).into_bytes()),
    }
}

/// Returns false once a reader such as `head` has seen enough.
fn print_bytes(bytes: &[u8]) -> Result<bool> {
    let mut out = io::stdout().lock();
    match out.write_all(bytes).and_then(|()| out.flush()) {
        Ok(()) => Ok(true),
        Err(cause) if cause.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        Err(cause) => Err(Error::internal(format!("cannot print the result: {cause}"))),
    }
}
