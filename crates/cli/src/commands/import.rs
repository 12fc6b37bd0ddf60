//! `import`.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use forklog_client::Import;
use forklog_core::{ErrorKind, Result};
use forklog_disk::{GitOwner, Platform, Selection};
use forklog_protocol::api::{Imported, Owner};
use forklog_tree::FixedPath;

use super::flags::{Key, own_user, owner};
use crate::context::Context;
use crate::progress::{progress_bar, show_progress};
use crate::report::{Report, note};

/// An index this large lists some thousands of files, which take git a noticeable time to reread.
const LARGE_INDEX_BYTES: u64 = 200_000;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The directory, which is only read
    #[arg(required_unless_present = "oci", conflicts_with = "oci")]
    dir: Option<PathBuf>,
    /// Import a container image: an OCI layout, as a directory or a tar, or `docker save` output
    #[arg(long, value_name = "PATH[:TAG]", conflicts_with = "owner")]
    oci: Option<PathBuf>,
    /// Which of the image's platforms to take, such as linux/arm64 [default: this machine's]
    #[arg(long, value_name = "P", conflicts_with = "dir")]
    platform: Option<Platform>,
    /// A name to use in place of the base's id
    #[arg(long, value_name = "N")]
    name: Option<String>,
    /// Share unchanged data with this base, besides those that are found by their contents
    #[arg(long, value_name = "BASE")]
    from: Option<String>,
    /// Store every byte afresh, so that the base depends on no other, which may be damaged
    #[arg(long)]
    no_share: bool,
    /// Where `enter` and `run` show the workspace. A virtual environment needs the path that it
    /// was made at [default: /workspace]
    #[arg(long, value_name = "PATH")]
    at: Option<FixedPath>,
    /// Update .git/index in the base (not in DIR), so that git need not reread every file
    #[arg(long)]
    refresh_git_index: bool,
    /// The owner that mounts of the base will show, which git's index records [default: you]
    #[arg(long, value_name = "UID:GID", value_parser = owner, requires = "refresh_git_index")]
    owner: Option<Owner>,
    #[command(flatten)]
    key: Key,
}

impl ImportArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        let bar = progress_bar(match self.oci {
            Some(_) => "importing the layers {spinner} {msg}",
            None => "importing {wide_bar} {bytes}/{total_bytes} {msg}",
        });
        let Owner { uid, gid } = self.owner.unwrap_or_else(own_user);
        let import = Import {
            name: self.name,
            from: self.from,
            no_share: self.no_share,
            at: self.at,
            refresh_git_index: self.refresh_git_index.then_some(GitOwner { uid, gid }),
            progress: show_progress(&bar),
            verbatim: None,
            key: None,
        };
        let dir = self.dir.unwrap_or_default();
        let import = async |key| {
            let import = Import { key: Some(key), ..import };
            let Some(oci) = &self.oci else { return client.import(&dir, import).await };
            let attempt = async |(path, tag): (&Path, Option<&str>)| {
                let (tag, platform) = (tag.map(str::to_owned), self.platform.clone());
                client.import_image(path, &Selection { tag, platform }, import.clone()).await
            };
            if let Some(reading) = readings(oci).find(|(path, _)| path.exists()) {
                return attempt(reading).await;
            }
            // The image is gone, so only the key's first use can tell where its path ended.
            let mut outcome = attempt((oci, None)).await;
            for reading in Vec::from_iter(readings(oci).skip(1)) {
                if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::KeyReused) {
                    outcome = attempt(reading).await;
                }
            }
            outcome
        };
        let base = self.key.with(import).await;
        bar.finish_and_clear();
        let base = base?;

        let index = dir.join(".git/index").symlink_metadata();
        if self.oci.is_none()
            && !self.refresh_git_index
            && index.is_ok_and(|index| index.len() > LARGE_INDEX_BYTES)
        {
            note(
                "hint: git will reread every file in each new session; --refresh-git-index avoids that",
            );
        }
        Ok(Report::new(&Imported { base }, base))
    }
}

/// Each way to take it for a path and a tag, the longest path first. Both may have colons.
fn readings(text: &Path) -> impl Iterator<Item = (&Path, Option<&str>)> {
    let bytes = text.as_os_str().as_bytes();
    let split = |at: usize| {
        let tag = str::from_utf8(&bytes[at + 1..]).ok()?;
        Some((Path::new(OsStr::from_bytes(&bytes[..at])), Some(tag)))
    };
    let colons = (0..bytes.len()).rev().filter(|&at| bytes[at] == b':');
    [(text, None)].into_iter().chain(colons.filter_map(split))
}
