//! `import`.

use std::path::PathBuf;

use forklog_client::Import;
use forklog_core::Result;
use forklog_disk::GitOwner;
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
    dir: PathBuf,
    /// A name to use in place of the base's id
    #[arg(long, value_name = "N")]
    name: Option<String>,
    /// Share unchanged data with an earlier base
    #[arg(long, value_name = "BASE")]
    from: Option<String>,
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
        let bar = progress_bar("importing {wide_bar} {bytes}/{total_bytes} {msg}");
        let Owner { uid, gid } = self.owner.unwrap_or_else(own_user);
        let import = Import {
            name: self.name,
            from: self.from,
            at: self.at,
            refresh_git_index: self.refresh_git_index.then_some(GitOwner { uid, gid }),
            progress: show_progress(&bar),
            key: None,
        };
        let import =
            async |key| client.import(&self.dir, Import { key: Some(key), ..import }).await;
        let base = self.key.with(import).await;
        bar.finish_and_clear();
        let base = base?;

        let index = self.dir.join(".git/index").symlink_metadata();
        if !self.refresh_git_index && index.is_ok_and(|index| index.len() > LARGE_INDEX_BYTES) {
            note(
                "hint: git will reread every file in each new session; --refresh-git-index avoids that",
            );
        }
        Ok(Report::new(&Imported { base }, base))
    }
}
