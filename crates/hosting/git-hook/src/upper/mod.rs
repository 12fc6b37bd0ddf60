//! Lets the hook answer in an overlay, where the host hears of no change until the next cut.
//!
//! It does not wait for one. An overlay shows the tree that its lease started from, except where the upper
//! layer has a name. So the hook checks the index against that tree, as siblings do too, and also names
//! every tracked path that the upper [covers](covers). That is never too few: a change that ended before
//! git asked is in the upper, and a name that hides one of the tree's never leaves it. Nothing has to
//! stand still meanwhile.
//!
//! The host does not see an index being renamed into place either. It mends one when the next git starts,
//! and before each cut, so that a fork finds it mended.

mod covers;
mod dirs;
mod index;

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use forklog_core::{Timestamp, compute};
use forklog_git::Config;
use forklog_tree::Inode;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

pub use self::covers::{Cover, Covers};
pub use self::dirs::Found;
use self::dirs::{Dir, read_all};
use crate::git_dir::CONFIG_BYTES_MAX;
use crate::shared::Key;
use crate::summary::{INDEX_BYTES_MAX, IndexFile, Summary, room_for};
use crate::user::User;

/// The index of a repository that is pushed out by this many others is not mended before a cut.
const REPOSITORIES_KEPT: usize = 16;

/// Runs work that may wait for a lock of the upper's, and needs no other descriptor of the host's than
/// this one. A program can hold such a lock while it waits for the host.
pub type Apart = fn(BorrowedFd<'_>, &mut (dyn FnMut() + Send)) -> io::Result<()>;

/// The upper layer of one overlay.
pub struct Upper {
    dir: OwnedFd,
    apart: Apart,
    /// Held while an index is being mended, and during a cut, which must not save half of that.
    mending: Arc<tokio::sync::Mutex<()>>,
    /// The latest work trees to use the hook, each with its index if that is known to be mended.
    repositories: Mutex<VecDeque<(WorkTree, Option<Mended>)>>,
}

type Mended = (IndexFile, Key);

/// The path of a work tree in the overlay.
pub type WorkTree = Arc<[u8]>;

/// What the upper has of the files that decide whether git gets the hook.
pub struct Glimpse {
    pub config: Found<Option<Config>>,
    pub index: Found<Inode>,
    /// When it last changed the ignore rules for the whole work tree.
    pub rules_changed: Option<Timestamp>,
    /// Whether it has nothing of the work tree.
    pub is_all_below: bool,
}

impl Upper {
    pub fn new(dir: OwnedFd, apart: Apart) -> Arc<Self> {
        Arc::new(Self { dir, apart, mending: Arc::default(), repositories: Mutex::default() })
    }

    /// Mends the indexes that gits have written. No other is mended while the guard is held.
    pub async fn mend_indexes(self: &Arc<Self>) -> OwnedMutexGuard<()> {
        let all = Vec::from_iter(self.repositories.lock().iter().map(|it| it.0.clone()));
        for work_tree in all {
            if let Some(Glimpse { index: Found::Here(inode), .. }) = self.glimpse(&work_tree).await
                && self.known(&work_tree, &inode).is_none()
            {
                self.load(&work_tree, inode, |_, _| ()).await;
            }
        }
        self.mending.clone().lock_owned().await
    }

    /// It is `None` unless the work tree and its `.git` are those that the lower has at that path.
    pub(crate) async fn glimpse(self: &Arc<Self>, work_tree: &WorkTree) -> Option<Glimpse> {
        self.within(work_tree, |top| {
            let git = top.merged(b".git")?;
            let config = git
                .file(b"config", CONFIG_BYTES_MAX)
                .ok()?
                .try_map(|(file, inode)| Some(Config::parse(&read_all(&file, inode.size).ok()?)))?;
            let index = git.file(b"index", INDEX_BYTES_MAX).ok()?.try_map(|it| Some(it.1))?;
            let exclude = git.merged(b"info").and_then(|info| info.mtime_of(b"exclude"));
            let rules_changed = top.mtime_of(b".gitignore").max(exclude);
            Some(Glimpse { config, index, rules_changed, is_all_below: top.0.is_none() })
        })
        .await
    }

    /// Notes that a git here may write an index that needs mending.
    pub(crate) fn watch(&self, work_tree: &WorkTree) {
        let repositories = &mut *self.repositories.lock();
        let at = repositories.iter().position(|it| it.0 == *work_tree);
        let known = at.and_then(|at| repositories.remove(at)).and_then(|it| it.1);
        repositories.truncate(REPOSITORIES_KEPT - 1);
        repositories.push_front((work_tree.clone(), known));
    }

    /// The index that had this `inode` a moment ago, which is mended first if it can be.
    pub(crate) async fn index(
        self: &Arc<Self>,
        work_tree: &WorkTree,
        inode: Inode,
    ) -> Option<(IndexFile, Arc<Summary>)> {
        if let Some((index, key)) = self.known(work_tree, &inode)
            && let Some(summary) = Summary::cached(key)
        {
            return Some((index, summary));
        }
        let (index, summary) = self.load(work_tree, inode, Summary::shared).await?;
        Some((index, summary?))
    }

    pub(crate) async fn covers(
        self: &Arc<Self>,
        work_tree: &WorkTree,
        summary: &Arc<Summary>,
        user: &User,
    ) -> Option<Covers> {
        let (summary, uid) = (summary.clone(), user.uid);
        self.within(work_tree, move |top| Covers::of(top, summary.tracked.as_ref()?, uid).ok())
            .await
    }

    fn known(&self, work_tree: &WorkTree, inode: &Inode) -> Option<Mended> {
        let repositories = self.repositories.lock();
        let (_, known) = repositories.iter().find(|it| it.0 == *work_tree)?;
        known.filter(|(index, _)| index.inode == *inode)
    }

    /// Mends and reads an index, and gives its key and bytes to `digest`.
    async fn load<T: Send + 'static>(
        self: &Arc<Self>,
        work_tree: &WorkTree,
        seen: Inode,
        digest: fn(Key, bytes::Bytes) -> T,
    ) -> Option<(IndexFile, T)> {
        let room = room_for(seen.size).await;
        let mending = Arc::new(self.mending.clone().lock_owned().await);
        // The work goes on if this is dropped, so it has a share of the guard.
        let held = mending.clone();
        let load = move |top: &Dir| {
            let _held = &held;
            index::load(&top.merged(b".git")?, seen.size).ok()?
        };
        let index::Loaded { file, key, bytes, is_settled } = self.within(work_tree, load).await?;
        drop(mending);
        for (_, known) in self.repositories.lock().iter_mut().filter(|it| it.0 == *work_tree) {
            *known = is_settled.then_some((file, key));
        }
        Some((file, compute(move || (digest(key, bytes), room).0).await))
    }

    /// Calls `work` with the upper's part of a work tree. Any error gives plain git, which is always right.
    async fn within<T: Send + 'static>(
        self: &Arc<Self>,
        work_tree: &WorkTree,
        work: impl Fn(&Dir) -> Option<T> + Send + Sync + 'static,
    ) -> Option<T> {
        let (this, work_tree) = (self.clone(), work_tree.clone());
        let call = move || {
            let (upper, mut outcome) = (this.dir.as_fd(), None);
            let mut work = || outcome = Dir::at(upper, &work_tree).and_then(|top| work(&top));
            (this.apart)(upper, &mut work).ok().and(outcome)
        };
        tokio::task::spawn_blocking(call).await.ok()?
    }
}
