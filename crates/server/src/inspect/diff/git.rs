//! Which changes belong in a patch: those that `git add -A` would record.

use std::sync::Arc;

use forklog_core::{Reservation, Result};
use forklog_merge::{Status, WorkTrees};
use forklog_tree::{Kind, Tree};
use gix_validate::path::component::{Mode, Options};

use super::changes::Entries;

const CONFIG_BYTES_MAX: usize = 256 << 10;

pub struct GitView {
    old: Tree,
    sides: [WorkTrees; 2],
}

impl GitView {
    pub fn new(trees: [&Tree; 2], job: &Arc<Reservation>) -> Self {
        Self {
            old: trees[0].clone(),
            sides: trees.map(|tree| WorkTrees::new(tree.clone(), job.clone())),
        }
    }

    /// For a directory, whether anything below it could be. So a repository that lies in an ignored
    /// directory, such as an installed package's, stays out.
    pub async fn would_patch(&self, path: &[u8], entries: Entries) -> Result<bool> {
        let has = |kind| entries.iter().flatten().any(|entry| entry.kind == kind);
        // `git apply` refuses a whole patch for one name that could pass for `.git`.
        let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or(path);
        let on_linux = Options { protect_windows: false, protect_hfs: false, protect_ntfs: true };
        let mode = has(Kind::Symlink).then_some(Mode::Symlink);
        let is_refused = |part: &[u8]| {
            let verdict = gix_validate::path::component(part.into(), mode, on_linux);
            verdict.is_err() && !matches!(part, b"" | b"." | b"..")
        };
        if name.split(|&byte| byte == b'\\').any(is_refused) {
            return Ok(false);
        }
        for (side, (git, entry)) in self.sides.iter().zip(entries).enumerate() {
            let is_dir = entry.map_or(has(Kind::Directory), |entry| entry.kind == Kind::Directory);
            let is_recorded = match git.status(path, is_dir).await? {
                Status::Tracked => true,
                _ if entry.is_none() => false,
                Status::Untracked | Status::Outside => true,
                // With no repository to say what is tracked, all that the old tree has may be.
                Status::Ignored => side == 0 && git.top(path).await?.is_none(),
                Status::Internal => false,
            };
            if is_recorded {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The hash that names objects where the patch will be applied: in the outermost repository.
    pub async fn object_hash(&self, path: &[u8]) -> Result<gix_hash::Kind> {
        let mut outermost = None;
        while let Some(top) = self.sides[0].top(outermost.as_deref().unwrap_or(path)).await? {
            if outermost.insert(top).is_empty() {
                break;
            }
        }
        let Some(top) = outermost else { return Ok(gix_hash::Kind::Sha1) };
        let text = match self.old.resolve(&[&top[..], b"/.git/config"].concat()).await? {
            Some(config) => self.old.read(config.ino, 0, CONFIG_BYTES_MAX).await?,
            None => Default::default(),
        };
        Ok(match forklog_git::Config::parse(&text).map(|config| config.object_hash()) {
            Some(forklog_git::Hash::Sha256) => gix_hash::Kind::Sha256,
            _ => gix_hash::Kind::Sha1,
        })
    }
}
