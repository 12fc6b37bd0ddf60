//! Finds a repository's `config` and index: in a workspace, or in the upper layer that is above one.

use std::sync::Arc;

use forklog_core::Result;
use forklog_git::Config;
use forklog_tree::{Ino, Inode, Tree};
use forklog_workspace::{LiveFiles, Workspace};
use parking_lot::Mutex;

use crate::git_dir::{has_newer_rules, read_config};
use crate::shared::Key;
use crate::summary::{IndexFile, Summary};
use crate::upper::{Covers, Found, Glimpse, Upper, WorkTree};
use crate::user::User;

/// A repository as it is for one call to the hook.
pub struct Repository<'a> {
    pub(crate) workspace: &'a Workspace,
    pub git_dir: Ino,
    pub(crate) above: Option<Above<'a>>,
}

pub struct Above<'a> {
    upper: &'a Arc<Upper>,
    work_tree: WorkTree,
    glimpse: Glimpse,
}

/// The key of the latest index in a tree, which takes milliseconds to work out for an unsaved one.
pub type LastKey = Mutex<Option<(IndexFile, Key)>>;

impl<'a> Repository<'a> {
    pub fn new(workspace: &'a Workspace, git_dir: Ino) -> Self {
        Self { workspace, git_dir, above: None }
    }

    /// The one in an overlay of `upper` on `lower`, which has its work tree at the path `work_tree`. It is
    /// `None` if the overlay has another there.
    pub async fn in_overlay(
        upper: &'a Arc<Upper>,
        lower: &'a Workspace,
        git_dir: Ino,
        work_tree: &[u8],
    ) -> Option<Self> {
        let work_tree = WorkTree::from(work_tree);
        let above = Some(Above { upper, glimpse: upper.glimpse(&work_tree).await?, work_tree });
        Some(Self { workspace: lower, git_dir, above })
    }

    pub(crate) async fn config(&self, files: &LiveFiles) -> Result<Option<Config>> {
        match self.above.as_ref().map(|it| &it.glimpse.config) {
            Some(Found::Here(config)) => Ok(config.clone()),
            Some(Found::Other) => Ok(None),
            _ if self.may_differ(files.tree(), b"config").await? => Ok(None),
            _ => read_config(files, self.git_dir).await,
        }
    }

    /// Call it only if the `config` includes the hook, since it mends an index that is in an upper.
    pub(crate) async fn index(
        &self,
        files: &LiveFiles,
        last_key: &LastKey,
    ) -> Result<Option<(IndexFile, Arc<Summary>)>> {
        if let Some(Above { upper, work_tree, glimpse }) = &self.above {
            upper.watch(work_tree);
            match glimpse.index {
                Found::Here(inode) => return Ok(upper.index(work_tree, inode).await),
                Found::Below if !self.may_differ(files.tree(), b"index").await? => {}
                _ => return Ok(None),
            }
        }
        let found = IndexFile::find(files, self.git_dir, b"index").await?;
        let Some(index) = found else { return Ok(None) };
        let known = last_key.lock().filter(|(last, _)| *last == index);
        let key = match known {
            Some((_, key)) => key,
            None => index.key(files).await?,
        };
        *last_key.lock() = Some((index, key));
        Ok(index.summary(files, key).await?.map(|summary| (index, summary)))
    }

    /// Whether the upper has nothing of the work tree. It is `None` outside an overlay.
    pub(crate) fn is_all_below(&self) -> Option<bool> {
        self.above.as_ref().map(|it| it.glimpse.is_all_below)
    }

    pub(crate) async fn has_newer_rules(&self, tree: &Tree, index: &Inode) -> Result<bool> {
        let changed = self.above.as_ref().and_then(|it| it.glimpse.rules_changed);
        Ok(changed > Some(index.mtime) || has_newer_rules(tree, self.git_dir, index).await?)
    }

    /// The outer `None` means that the upper cannot be read, and the inner one that there is none.
    pub(crate) async fn covers(
        &self,
        summary: &Arc<Summary>,
        user: &User,
    ) -> Option<Option<Covers>> {
        match &self.above {
            Some(it) => it.upper.covers(&it.work_tree, summary, user).await.map(Some),
            None => Some(None),
        }
    }

    /// Whether an overlay may show other contents than the tree's under a name that its upper lacks. It
    /// does if the file was changed through another link.
    async fn may_differ(&self, tree: &Tree, name: &[u8]) -> Result<bool> {
        if self.above.is_some()
            && let Some(entry) = tree.lookup(self.git_dir, name).await?
        {
            return Ok(tree.named_inode(entry.ino).await?.nlink > 1);
        }
        Ok(false)
    }
}
