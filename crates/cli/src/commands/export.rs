//! `export`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use forklog_core::{Error, ErrorKind, Result};
use forklog_disk::{ExportOptions, export};
use forklog_protocol::api::{FilePath, Subject};
use forklog_tree::{Kind, Tree};
use serde_json::json;

use crate::context::Context;
use crate::progress::{progress_bar, show_progress};
use crate::report::{Report, note};

/// How often an export starts again because its files were moved in the store.
const COMPACTIONS_MAX: usize = 8;

#[derive(clap::Args)]
pub struct ExportArgs {
    #[arg(value_name = "S[@P]|BASE")]
    at: Subject,
    dir: PathBuf,
    /// Export only this directory of the workspace
    #[arg(long, default_value = ".")]
    path: OsString,
    /// Also keep setuid and setgid bits, devices and security xattrs
    #[arg(long)]
    privileged: bool,
}

impl ExportArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let Self { at, dir, path, privileged } = self;
        let path = path.as_bytes();
        let (at, mut tree) = cx.client()?.open_files(at).await?;
        let bar = progress_bar("exporting {wide_bar} {bytes}/{total_bytes} {msg}");
        let attempt = async |tree: &Tree| {
            let top = tree.resolve(path).await?.filter(|entry| entry.kind == Kind::Directory);
            let missing =
                || Error::not_found(format!("{at} has no directory {}", FilePath::new(path)));
            let options = ExportOptions { privileged, progress: show_progress(&bar) };
            export(tree, top.ok_or_else(missing)?.ino, &dir, options).await
        };
        let mut exported = attempt(&tree).await;
        // Nothing holds the files, so the collector may store the same position anew meanwhile.
        for _ in 0..COMPACTIONS_MAX {
            if exported.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable)
                && let Ok((_, now)) = cx.client()?.open_files(at.clone()).await
                && now.raw().map().root() != tree.raw().map().root()
            {
                tree = now;
                exported = attempt(&tree).await;
            } else {
                break;
            }
        }
        bar.finish_and_clear();
        let exported = exported?;

        let restricted: Vec<_> =
            exported.restricted.iter().map(|path| FilePath::new(path)).collect();
        if let Some(first) = restricted.first() {
            note(format_args!(
                "note: left out setuid bits, devices, security xattrs or owners at {} paths, such as \
                 {first}; --privileged keeps them, if you are root",
                restricted.len()
            ));
        }
        let path = FilePath::new(dir.as_os_str().as_bytes());
        let (entries, bytes) = (exported.entries, exported.bytes);
        let mut json = json!({ "at": at, "path": path.path, "entries": entries, "bytes": bytes, "restricted": restricted });
        if let Some(exact) = &path.path_base64 {
            json["path_base64"] = json!(exact);
        }
        Ok(Report::new(&json, path))
    }
}
