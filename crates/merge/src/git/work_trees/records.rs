//! What `git add -A` would record for each path of a stored tree.
//!
//! Mostly that is the file in the work tree, unless it is ignored. But git keeps what the index has
//! for a path that a sparse checkout hides or that is assumed unchanged, and of a repository inside
//! the work tree it records only the commit. So the outermost repository decides, unless the caller
//! names one inside it.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result};
use forklog_git::index::{Entry as IndexEntry, Flags};
use forklog_git::{Config, Conversion, GITLINK_MODE, Hash};
use forklog_tree::{Entry, Kind, Quoted, Tree};
use gix_attributes::State;

use super::super::config;
use super::super::refs::Refs;
use super::{Checkout, RULES_BYTES_MAX, Status, WorkTrees};
use crate::files::{ITEM_BYTES, Memo};
use crate::globs::Globs;
use crate::path::{Path, below, join, parents, relative, split};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Nothing,
    /// The file or symlink in the work tree. With `core.fileMode` off, a file has the mode given.
    WorkTree {
        entry: Entry,
        mode: Option<u32>,
    },
    /// A blob that the work tree need not have, or the commit of a repository.
    Object {
        id: Vec<u8>,
        mode: u32,
    },
    /// Whatever is at this path in the tree object that a sparse index has for the directory `dir`.
    InTree {
        dir: Path,
        id: Vec<u8>,
    },
}

pub struct Records {
    trees: WorkTrees,
    settings: Memo<Path, Arc<Settings>>,
    tree_ids: Memo<Path, Option<Vec<u8>>>,
}

#[derive(Default)]
struct Settings {
    config: Config,
    /// The paths that a sparse checkout shows.
    sparse: Option<Globs>,
    excludes: Bytes,
}

impl Records {
    /// A repository at or above one of the paths `named` counts as one of its own.
    pub fn new(tree: Tree, job: Arc<Reservation>, named: &BTreeSet<Path>) -> Self {
        let tops = named.iter().flat_map(|path| parents(path).chain([&path[..]]));
        let tops = Some(tops.map(Vec::from).collect());
        let trees = WorkTrees { tops, ..WorkTrees::new(tree, job) };
        Self { trees, settings: Memo::default(), tree_ids: Memo::default() }
    }

    /// Whether `path` lies in a work tree.
    pub async fn has_repository(&self, path: &[u8]) -> Result<bool> {
        Ok(self.checkout_of(path).await?.is_some())
    }

    /// Whether git looks below `dir`, given whether it looks in the directory above. The directory
    /// need not exist. With `is_tracked`, no ignore rule applies.
    pub async fn enters(&self, dir: &[u8], is_reached: bool, is_tracked: bool) -> Result<bool> {
        if self.is_named_top(dir).await? {
            return Ok(true);
        }
        Ok(is_reached
            && match self.trees.status(dir, true).await? {
                Status::Internal => false,
                Status::Ignored => is_tracked,
                Status::Outside => true,
                Status::Tracked => self.staged(dir).await?.is_none_or(|it| it.1 != GITLINK_MODE),
                Status::Untracked => self.commit_in(dir).await?.is_none(),
            })
    }

    /// For a path in a directory that git [enters](Self::enters). `entry` is what the tree has there.
    pub async fn at(&self, path: &[u8], entry: Option<Entry>, is_tracked: bool) -> Result<Record> {
        let (kind, checkout) = (entry.map(|it| it.kind), self.checkout_of(path).await?);
        let status = self.trees.status(path, kind == Some(Kind::Directory)).await?;
        if status == Status::Internal || status == Status::Ignored && !is_tracked {
            return Ok(Record::Nothing);
        }
        let (mut mode, blob) =
            (None, entry.filter(|it| matches!(it.kind, Kind::File | Kind::Symlink)));
        if let Some(checkout) = checkout {
            let (settings, staged) = (self.settings(&checkout).await?, self.staged(path).await?);
            if let Some(hidden) = self.sparse_directory(&checkout, path).await? {
                return Ok(hidden);
            }
            let is_new_directory = kind == Some(Kind::Directory) && staged.is_none();
            let is_frozen = settings.hides(relative(&checkout.top, path), is_new_directory)
                || staged.as_ref().is_some_and(|(.., flags)| settings.skips(*flags, entry));
            let staged = staged.map(|(id, mode, _)| (id, mode));
            if is_frozen {
                return Ok(staged.map_or(Record::Nothing, |(id, mode)| Record::Object { id, mode }));
            } else if kind == Some(Kind::Directory) && !self.is_named_top(path).await? {
                let known = staged.filter(|it| it.1 == GITLINK_MODE).map(|it| it.0);
                let is_gitlink = known.is_some() || !self.enters(path, true, false).await?;
                let id = if is_gitlink { self.commit_in(path).await?.or(known) } else { None };
                return Ok(
                    id.map_or(Record::Nothing, |id| Record::Object { id, mode: GITLINK_MODE })
                );
            } else if settings.config.boolean("core.filemode") == Some(false) {
                mode =
                    Some(staged.map(|it| it.1).filter(|&it| it == 0o100_755).unwrap_or(0o100_644));
            }
        }
        Ok(blob.map_or(Record::Nothing, |entry| Record::WorkTree { entry, mode }))
    }

    /// What this index has at `path`, if what it has below `dir` makes the tree object `id`.
    pub async fn in_tree(&self, path: &[u8], dir: &[u8], id: &[u8]) -> Result<Option<Record>> {
        let Some(checkout) = self.checkout_of(dir).await? else { return Ok(None) };
        let Some(index) = self.trees.index(&checkout).await? else { return Ok(None) };
        let hash = async || Ok(index.entries().tree_id(relative(&checkout.top, dir)));
        if self.tree_ids.get(dir.to_vec(), hash).await?.as_deref() != Some(id) {
            return Ok(None);
        }
        let staged = self.staged(path).await?;
        Ok(Some(staged.map_or(Record::Nothing, |(id, mode, _)| Record::Object { id, mode })))
    }

    /// The id of the object that the index has at `path`.
    pub async fn staged_id(&self, path: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.staged(path).await?.map(|it| it.0))
    }

    pub async fn conversion(&self, path: &[u8]) -> Result<Conversion> {
        let Some(states) = self.trees.attributes_of(path, Conversion::ATTRIBUTES).await? else {
            let cause = format!("the attributes of {} are too many to read", Quoted(path));
            return Err(Error::invalid(cause));
        };
        Ok(Conversion::new(
            states.each_ref().map(State::as_ref),
            &self.settings_of(path).await?.config,
        ))
    }

    /// The hash that names the object of `path`, if it is in a work tree.
    pub async fn hash(&self, path: &[u8]) -> Result<Option<Hash>> {
        let Some(checkout) = self.checkout_of(path).await? else { return Ok(None) };
        Ok(Some(self.settings(&checkout).await?.config.object_hash()))
    }

    /// For a work tree at `top`, the paths whose records may differ in `new` although their files do
    /// not. It is `None` if any may, and is empty for another directory.
    pub async fn restaged_in(
        &self,
        new: &Self,
        top: &[u8],
        with_gitlinks: bool,
    ) -> Result<Option<BTreeSet<Path>>> {
        let (before, after) = match (self.checkout_at(top).await?, new.checkout_at(top).await?) {
            (None, None) => return Ok(Some(BTreeSet::new())),
            (Some(before), Some(after)) => (before, after),
            _ => return Ok(None),
        };
        let indexes = self.trees.index(&before).await?.zip(new.trees.index(&after).await?);
        let Some((old_index, new_index)) = indexes else { return Ok(None) };
        let is_gitlink = |it: &IndexEntry| with_gitlinks && it.stat.mode == GITLINK_MODE;
        let gitlinks = new_index.entries().iter().filter(is_gitlink).map(|it| it.path);
        let mut paths = BTreeSet::new();
        for path in Vec::from_iter(old_index.paths_that_differ_in(new_index).chain(gitlinks)) {
            self.trees.files.job().charge(ITEM_BYTES + (top.len() + path.len()) as u64).await?;
            paths.insert(join(top, path));
        }
        Ok(Some(paths))
    }

    /// Whether a work tree at `top` has the same rules for what is recorded in `new`, apart from its
    /// `.gitignore` files.
    pub async fn has_rules_of(&self, new: &Self, top: &[u8]) -> Result<bool> {
        let (Some(old), Some(other)) = (self.checkout_at(top).await?, new.checkout_at(top).await?)
        else {
            return Ok(true);
        };
        let (old, new) = (self.settings(&old).await?, new.settings(&other).await?);
        let file_mode = |it: &Settings| it.config.boolean("core.filemode");
        Ok((&old.sparse, &old.excludes, file_mode(&old))
            == (&new.sparse, &new.excludes, file_mode(&new)))
    }

    async fn checkout_of(&self, path: &[u8]) -> Result<Option<Arc<Checkout>>> {
        Ok(self.trees.dir(split(path).map_or(path, |(dir, _)| dir)).await?.checkout.clone())
    }

    async fn checkout_at(&self, top: &[u8]) -> Result<Option<Arc<Checkout>>> {
        Ok(self.trees.dir(top).await?.checkout.clone().filter(|it| it.top == top))
    }

    async fn is_named_top(&self, dir: &[u8]) -> Result<bool> {
        let is_named = self.trees.tops.as_ref().is_some_and(|tops| tops.contains(dir));
        Ok(is_named && self.checkout_at(dir).await?.is_some())
    }

    /// The id, the mode and the flags of the entry at `path`. Of a conflict's, it takes the first.
    async fn staged(&self, path: &[u8]) -> Result<Option<(Vec<u8>, u32, Flags)>> {
        let Some(checkout) = self.checkout_of(path).await? else { return Ok(None) };
        let Some(index) = self.trees.index(&checkout).await? else { return Ok(None) };
        let entry = index.entries().at(relative(&checkout.top, path)).next();
        Ok(entry.map(|it| (it.id.to_vec(), it.stat.mode, it.flags)))
    }

    async fn sparse_directory(&self, checkout: &Checkout, path: &[u8]) -> Result<Option<Record>> {
        let index = self.trees.index(checkout).await?.filter(|index| index.is_sparse());
        let entry_for = |dir: &[u8]| {
            let name = join(dir, b"");
            let id = index?.entries().at(&name).next()?.id.to_vec();
            Some(Record::InTree { dir: join(&checkout.top, dir), id })
        };
        let own = relative(&checkout.top, path);
        Ok(index.and_then(|_| [own].into_iter().chain(parents(own)).find_map(entry_for)))
    }

    /// What the repository at `dir` has checked out. Git cannot add one that has no commit, so its
    /// files then count as any others, and are not dropped in silence.
    async fn commit_in(&self, dir: &[u8]) -> Result<Option<Vec<u8>>> {
        let files = &self.trees.files;
        if files.resolve(&join(dir, b".git")).await?.is_none() {
            return Ok(None);
        }
        let Some(inner) = self.trees.read_checkout(dir).await? else { return Ok(None) };
        let refs = Refs::read(files, &inner.common_dir).await?;
        let Some(refs) = refs.filter(|refs| refs.reftables.is_empty()) else {
            let cause = format!("the refs of the repository in {} cannot be read", Quoted(dir));
            return Err(Error::invalid(cause).with_hint("name the paths to compare"));
        };
        let commit = refs.commit(below(&inner.common_dir, &inner.git_dir).unwrap_or_default());
        Ok(commit.and_then(|hex| forklog_git::from_hex(hex)))
    }

    async fn settings_of(&self, path: &[u8]) -> Result<Arc<Settings>> {
        match self.checkout_of(path).await? {
            Some(checkout) => self.settings(&checkout).await,
            None => Ok(Arc::default()),
        }
    }

    async fn settings(&self, checkout: &Checkout) -> Result<Arc<Settings>> {
        let (files, Checkout { git_dir, common_dir, .. }) = (&self.trees.files, checkout);
        let read = async || {
            let shared = files.read(&join(common_dir, config::FILE), config::BYTES_MAX).await?;
            let own = files.read(&join(git_dir, b"config.worktree"), config::BYTES_MAX).await?;
            let shown =
                files.read(&join(git_dir, b"info/sparse-checkout"), RULES_BYTES_MAX).await?;
            files
                .job()
                .charge(ITEM_BYTES * (shared.len() + own.len() + shown.len()) as u64)
                .await?;
            let mut config = Config::parse(&shared).unwrap_or_default();
            if config.boolean("extensions.worktreeconfig") == Some(true) {
                config = Config::parse(&[&shared[..], b"\n", &own].concat()).unwrap_or(config);
            }
            let is_sparse =
                config.boolean("core.sparsecheckout") == Some(true) && !shown.is_empty();
            let sparse =
                is_sparse.then(|| gix_ignore::parse(&shown, false).map(|it| it.0).collect());
            let excludes = files.read(&join(common_dir, b"info/exclude"), RULES_BYTES_MAX).await?;
            Ok(Arc::new(Settings { config, sparse, excludes }))
        };
        self.settings.get(checkout.top.clone(), read).await
    }
}

impl Settings {
    /// The nearest of the path and its directories that a pattern names decides.
    fn hides(&self, path: &[u8], is_dir: bool) -> bool {
        self.sparse.as_ref().is_some_and(|shown| {
            let dirs = parents(path).filter(|dir| !dir.is_empty()).map(|dir| (dir, true));
            let mut way = [(path, is_dir)].into_iter().chain(dirs);
            way.find_map(|(path, is_dir)| shown.last_match(path, is_dir)) != Some(true)
        })
    }

    /// In a sparse checkout, git takes a file that is there after all for one that is shown.
    fn skips(&self, flags: Flags, entry: Option<Entry>) -> bool {
        flags.intersects(Flags::ASSUME_VALID)
            || flags.intersects(Flags::SKIP_WORKTREE) && (self.sparse.is_none() || entry.is_none())
    }
}
