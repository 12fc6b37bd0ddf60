//! Is git's `core.fsmonitor` for a workspace, so that git need not look at every file.
//!
//! Git meets the hook twice. First it reads its settings, from a file that `.git/config` includes
//! and that the mount makes up for each caller. Whatever is not known to be safe gets one for
//! plain git. Then it runs the command in those settings, which prints the answer.
//!
//! The answer does not depend on what git or the hook has seen before. It comes from comparing the
//! index that git has read with the tree as it is now, and names every entry that is not clean by
//! its stat data alone, and every directory in git's cache that has something untracked.
//!
//! Where the hook cannot tell which index git has read, it answers "everything", and a hook that
//! fails has the same effect. Git would then still trust its cache of untracked files by the times
//! of directories, in whole seconds. So those times are wiped from each index before it takes its
//! place, and the cache counts only when the hook has just checked it.

mod check;
mod command;
mod earlier;
mod edited;
mod git_dir;
mod mend;
mod reference;
mod repository;
mod shared;
mod summary;
mod upper;
mod user;

use std::collections::VecDeque;
use std::sync::OnceLock;

use bytes::Bytes;
use forklog_core::Position;
use forklog_tree::Ino;
use forklog_workspace::{FsResult, LiveFiles, Workspace};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::check::Check;
pub use crate::command::{Command, NO_GIT_HOOK_VARIABLE};
use crate::earlier::{Basis, Entries, Version};
use crate::git_dir::read_config;
pub use crate::git_dir::{had_old_hook, work_tree};
use crate::mend::Repairs;
use crate::repository::LastKey;
pub use crate::repository::Repository;
use crate::summary::{IndexFile, Summary};
pub use crate::upper::Upper;
use crate::user::Viewer;
pub use crate::user::{IdMap, User};

/// A git whose record is pushed out by this many others looks at everything.
const GITS_KEPT: usize = 64;

/// Every token starts with this, as those of earlier releases did.
const TOKEN_START: &str = "forklog.";
pub const NO_PROGRAMS: &str = "no-programs";

/// What git is told to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settings {
    Plain,
    /// Git uses the cache of untracked files that it has, and writes no index for its sake.
    Hook,
    /// Git starts such a cache if need be, and saves what it adds.
    HookSavingCache,
    /// As [`Self::Hook`], and the question carries git's version.
    HookWithVersion,
    /// As [`Self::Hook`], and the question carries [`NO_PROGRAMS`] if git will run none of the
    /// user's before it looks at the files again.
    HookUnlessPrograms,
    /// As [`Self::Hook`], and git starts no threads for the few files that it will look at.
    HookWithoutThreads,
    /// As [`Self::Plain`], and a search starts no threads. Where no core is idle, they would only
    /// wake each other.
    PlainWithoutThreads,
}

impl Settings {
    pub fn has_hook(self) -> bool {
        !matches!(self, Self::Plain | Self::PlainWithoutThreads)
    }
}

/// A git that is reading its settings.
pub struct Git {
    pub pid: u32,
    /// It is `None` if it may not use the hook.
    pub command: Option<Command>,
    pub working_directory: Vec<u8>,
    /// Whether its machine has more threads that want to run than it has cores.
    pub is_crowded: bool,
}

/// What the hook's command asks for a git.
pub struct Question<'a> {
    /// The git's process, if the hook's command runs at the top of the work tree and sees only this
    /// workspace below that.
    pub pid: Option<u32>,
    pub user: User,
    /// The token in the index that git has read.
    pub token: &'a str,
    /// What the command was told to find out besides.
    pub detail: &'a str,
}

/// The program that has written an index.
#[derive(Clone, Copy)]
pub enum Writer {
    Git { pid: u32 },
    Other,
}

/// The hook of one mount. Its caller makes one call at a time, which bounds what a mount can cost.
#[derive(Default)]
pub struct Hook {
    /// The latest gits to be given the hook.
    gits: Mutex<VecDeque<Started>>,
    last_key: LastKey,
    /// The index whose findings the latest answer used.
    basis: Mutex<Option<Version>>,
    /// The position at which git first ran here.
    first_position: OnceLock<Position>,
}

/// The gits that are running, for the host's next program to carry on with.
#[derive(Default, Serialize, Deserialize)]
pub struct HookState {
    gits: VecDeque<Started>,
    first_position: Option<Position>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Started {
    pid: u32,
    git_dir: Ino,
    command: Command,
    /// The index from before git read one. If that is still there, git has read no later one. It is
    /// taken by the first question, since a second can be about an index that git itself wrote.
    index: Option<IndexFile>,
    saving: Saving,
}

/// Whether a git has reason to write the index.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Saving {
    Maybe,
    /// It is a `status` in a mount that has changed nothing, and the index has a cache.
    OnlyToRefresh,
    /// Besides, there turned out to be nothing to refresh.
    No,
}

impl Started {
    fn is(&self, pid: u32, git_dir: Ino) -> bool {
        (self.pid, self.git_dir) == (pid, git_dir)
    }
}

impl Hook {
    /// No call may be under way.
    pub fn hand_over(&self) -> HookState {
        let first_position = self.first_position.get().copied();
        HookState { gits: self.gits.lock().clone(), first_position }
    }

    pub fn inherit(&self, HookState { gits, first_position }: HookState) {
        *self.gits.lock() = gits;
        if let Some(position) = first_position {
            self.first_position.get_or_init(|| position);
        }
    }

    /// The settings for a git that is reading those of `repository`. Also returns the index if it had
    /// to be mended, so that the kernel's copy can be dropped.
    pub async fn settings(
        &self,
        repository: &Repository<'_>,
        git: &Git,
    ) -> FsResult<(Settings, Option<Ino>)> {
        let Repository { workspace, git_dir, .. } = *repository;
        let is_overlay = repository.above.is_some();
        self.gits.lock().retain(|it| !it.is(git.pid, git_dir));
        let look = |files| async move {
            let config = repository.config(&files).await?;
            if is_overlay && !config.as_ref().is_some_and(|it| it.includes_hook()) {
                return Ok(None);
            }
            let command = git.command.filter(|_| config.is_some_and(|it| it.suits_hook()));
            let Some((index, summary)) = repository.index(&files, &self.last_key).await? else {
                return Ok(None);
            };
            let has_newer_rules = repository.has_newer_rules(files.tree(), &index.inode).await?;
            Ok(Some((command, index, summary, has_newer_rules)))
        };
        // A mount with no lease can save nothing, so it could not keep an index safe.
        let may_mend = is_overlay || workspace.lease().is_some();
        let found = if may_mend { workspace.inspect(look).await? } else { None };
        let Some((command, index, summary, has_newer_rules)) = found else {
            return Ok((Settings::Plain, None));
        };
        if summary.needs_mending {
            // In an overlay it is in the lower or a program has it open, and plain git will replace it.
            let is_mended = !is_overlay && mend::mend(workspace, index, mend::repairs).await?;
            return Ok((Settings::Plain, is_mended.then_some(index.ino)));
        }
        let Some(command) = command.filter(|_| summary.tracked.is_some()) else {
            return Ok((Settings::Plain, None));
        };
        let cache = summary.cache.as_ref().filter(|it| !it.directories.is_empty());
        let has_cache = cache.is_some_and(|it| it.location == git.working_directory);
        let position = workspace.position();
        let is_untouched = repository.is_all_below().unwrap_or_else(|| {
            *self.first_position.get_or_init(|| position) == position
                && workspace.unsaved_bytes() == 0
        });
        let (settings, saving) = match command {
            Command::Searches if git.is_crowded => {
                return Ok((Settings::PlainWithoutThreads, None));
            }
            Command::Searches => return Ok((Settings::Plain, None)),
            Command::Status if has_cache && is_untouched => {
                (Settings::HookWithoutThreads, Saving::OnlyToRefresh)
            }
            // Git starts over if the cache was made at another path, which is no reason to save.
            Command::Status if cache.is_some() && is_untouched => {
                (Settings::HookSavingCache, Saving::OnlyToRefresh)
            }
            Command::Status if !has_cache || has_newer_rules => {
                (Settings::HookSavingCache, Saving::Maybe)
            }
            Command::Status => (Settings::HookWithoutThreads, Saving::Maybe),
            // It would warn of a cache that was made at another path.
            Command::Commit if !has_cache && summary.cache.is_some() => {
                return Ok((Settings::Plain, None));
            }
            Command::Commit => (Settings::HookUnlessPrograms, Saving::Maybe),
            Command::ReadsCommit => (Settings::HookWithVersion, Saving::Maybe),
            _ => (Settings::Hook, Saving::Maybe),
        };
        let gits = &mut *self.gits.lock();
        gits.truncate(GITS_KEPT - 1);
        gits.push_front(Started { pid: git.pid, git_dir, command, index: Some(index), saving });
        Ok((settings, None))
    }

    /// A new token and then paths, each ended by a NUL. The path `/` stands for everything.
    pub async fn answer(
        &self,
        repository: &Repository<'_>,
        question: &Question<'_>,
    ) -> FsResult<Bytes> {
        let Repository { workspace, git_dir, .. } = *repository;
        // A store moves its file's times only once its page is here, whoever then looks at them.
        workspace.take_in_mmap_writes().await?;
        let everything = Bytes::from(format!("{TOKEN_START}unchecked\0/\0"));
        let started = self.with_git(question.pid, git_dir, |git| (git.command, git.index.take()));
        let Some((command, Some(seen))) = started else {
            return Ok(everything);
        };
        let is_safe = match command {
            Command::Status | Command::ReadsIndex => true,
            Command::EditsFiles | Command::Searches => false,
            Command::Commit => question.detail == NO_PROGRAMS,
            Command::ReadsCommit => command::reads_commits_rightly(question.detail),
        };
        if !is_safe {
            return Ok(everything);
        }
        let viewer = Viewer { user: &question.user, owner: workspace.owner() };
        let check = |files: LiveFiles| async move {
            let (tree, found) = (files.tree(), repository.index(&files, &self.last_key).await?);
            let Some((index, summary)) = found.filter(|(index, _)| *index == seen) else {
                return Ok(None);
            };
            let (Some(tracked), Some(top)) = (&summary.tracked, work_tree(tree, git_dir).await?)
            else {
                return Ok(None);
            };
            // For an index with no token, git makes one up from the time.
            let is_read = match &summary.token {
                Some(token) => token == question.token.as_bytes(),
                None => question.token.parse::<u64>().is_ok(),
            };
            if !is_read || !viewer.may(tree, index.ino, &index.inode, 0o4).await? {
                return Ok(None);
            }
            let Some(covers) = repository.covers(&summary, viewer.user).await else {
                return Ok(None);
            };
            let version = Version { key: summary.key, written: index.inode.mtime.seconds as u32 };
            let earlier = self.basis.lock().and_then(|it| Some((it, Summary::cached(it.key)?)));
            let earlier = earlier.as_ref().and_then(|(version, summary)| {
                Some(Entries { version: *version, tracked: summary.tracked.as_ref()? })
            });
            let basis = Basis::choose(Entries { version, tracked }, earlier);
            *self.basis.lock() = Some(basis.entries.version);
            let check =
                Check { tree, top, viewer, summary: &summary, tracked, version, basis, covers };
            Ok(check.doubts().await?.map(|doubts| (summary.key, doubts)))
        };
        let Some((key, doubts)) = workspace.inspect(check).await? else { return Ok(everything) };
        self.with_git(question.pid, git_dir, |git| {
            if git.saving == Saving::OnlyToRefresh && !doubts.may_refresh {
                git.saving = Saving::No;
            }
        });
        let token = format!("{TOKEN_START}{:.16}\0", blake3::Hash::from(key).to_hex());
        Ok([token.as_bytes(), &doubts.paths].concat().into())
    }

    /// Whether this git should be told that the index is locked. `git status` then does without
    /// writing it, so a session that only looks saves nothing.
    pub fn has_nothing_to_save(&self, pid: u32, git_dir: Ino) -> bool {
        let gits = &mut *self.gits.lock();
        let at = gits.iter().position(|it| it.is(pid, git_dir) && it.saving == Saving::No);
        at.and_then(|at| gits.remove(at)).is_some()
    }

    /// Mends the file `name` of `git_dir`, which `writer` is about to make the index, and returns it
    /// if that changed it. No other program is reading it yet, and no crash can come in between.
    pub async fn mend_new_index(
        &self,
        workspace: &Workspace,
        (git_dir, name): (Ino, &[u8]),
        writer: Writer,
    ) -> FsResult<Option<Ino>> {
        let repairs: Repairs = match writer {
            Writer::Other => mend::repairs,
            Writer::Git { pid } => match self.gits.lock().iter().find(|it| it.is(pid, git_dir)) {
                // An included file gave it another hook, which must not rely on our cache.
                Some(git) if git.index.is_some() => mend::removals,
                Some(_) => mend::reset,
                // Plain git drops both extensions, and to see that in the file would take a while.
                None => return Ok(None),
            },
        };
        mend_if(workspace, (git_dir, name), true, repairs).await
    }

    /// An earlier release gave git a hook with no lines in `config`, and left caches of untracked
    /// files that plain git would trust too far. This removes one, and returns the index if it did.
    pub async fn mend_old_index(workspace: &Workspace, git_dir: Ino) -> FsResult<Option<Ino>> {
        mend_if(workspace, (git_dir, b"index"), false, mend::removals).await
    }

    fn with_git<T>(
        &self,
        pid: Option<u32>,
        git_dir: Ino,
        then: impl FnOnce(&mut Started) -> T,
    ) -> Option<T> {
        let pid = pid?;
        self.gits.lock().iter_mut().find(|it| it.is(pid, git_dir)).map(then)
    }
}

/// Mends an index if its repository's `config` has the hook's lines, or else if it lacks them.
async fn mend_if(
    workspace: &Workspace,
    (git_dir, name): (Ino, &[u8]),
    includes_hook: bool,
    repairs: Repairs,
) -> FsResult<Option<Ino>> {
    let find = |files| async move {
        let config = read_config(&files, git_dir).await?;
        match config.is_some_and(|it| it.includes_hook()) == includes_hook {
            true => IndexFile::find(&files, git_dir, name).await,
            false => Ok(None),
        }
    };
    let Some(index) = workspace.inspect(find).await? else { return Ok(None) };
    Ok(mend::mend(workspace, index, repairs).await?.then_some(index.ino))
}
