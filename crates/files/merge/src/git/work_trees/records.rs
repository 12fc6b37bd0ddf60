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
use forklog_git::index::{Entry as IndexEntry, Flags, Stat};
use forklog_git::{Config, Conversion, GITLINK_MODE, Hash};
use forklog_tree::{Entry, Kind, Quoted, Tree};

use super::super::blobs::Blobs;
use super::super::config;
use super::super::layout::INDEX;
use super::super::refs::Refs;
use super::{Checkout, RULES_BYTES_MAX, Status, WorkTrees, names_of};
use crate::files::{ITEM_BYTES, Memo};
use crate::globs::Globs;
use crate::path::{Path, below, join, parents, relative, split};

/// Git follows includes ten deep.
const CONFIG_FILES_MAX: usize = 32;
const SYMLINK_MODE: u32 = 0o120_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Nothing,
    /// The file or symlink in the work tree. With `core.fileMode` or `core.symlinks` off, a file has
    /// the mode given.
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

/// The blob that the index has for a file of the work tree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Staged {
    pub id: Vec<u8>,
    /// Whether the stat data vouches for the file, so that git keeps the blob without a look.
    pub is_trusted: bool,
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
    attributes: Bytes,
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
            && match self.status(dir, true).await? {
                Status::Internal => false,
                Status::Ignored => is_tracked,
                Status::Outside => true,
                Status::Tracked => match self.staged(dir).await? {
                    None => true,
                    Some((_, mode, _)) => {
                        mode != GITLINK_MODE && self.commit_in(dir).await?.is_none()
                    }
                },
                Status::Untracked => self.commit_in(dir).await?.is_none(),
            })
    }

    /// For a path in a directory that git [enters](Self::enters). `entry` is what the tree has there.
    pub async fn at(&self, path: &[u8], entry: Option<Entry>, is_tracked: bool) -> Result<Record> {
        let (kind, checkout) = (entry.map(|it| it.kind), self.checkout_of(path).await?);
        let status = self.status(path, kind == Some(Kind::Directory)).await?;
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
            let is_hidden = settings.hides(relative(&checkout.top, path), is_new_directory);
            let is_marked =
                staged.as_ref().is_some_and(|(.., flags)| settings.skips(*flags, entry));
            let staged = staged.map(|(id, mode, _)| (id, mode));
            let staged_mode = staged.as_ref().map(|it| it.1);
            // Git drops such an entry if it adds anything in its way, which only a walk could tell.
            if is_marked
                && !is_hidden
                && staged_mode != Some(GITLINK_MODE)
                && self.is_displaced(path, kind).await?
            {
                let cause = format!(
                    "no patch can be given for {}: other files are in the way of one that only its index has",
                    Quoted(path)
                );
                return Err(Error::invalid(cause)
                    .with_hint("name other paths to compare, or take git's mark off it"));
            } else if is_hidden || is_marked {
                return Ok(staged.map_or(Record::Nothing, |(id, mode)| Record::Object { id, mode }));
            } else if kind == Some(Kind::Directory) && !self.is_named_top(path).await? {
                let known = staged.filter(|it| it.1 == GITLINK_MODE).map(|it| it.0);
                let is_gitlink = known.is_some() || !self.enters(path, true, false).await?;
                let id = if is_gitlink { self.commit_in(path).await?.or(known) } else { None };
                return Ok(
                    id.map_or(Record::Nothing, |id| Record::Object { id, mode: GITLINK_MODE })
                );
            } else if staged_mode == Some(SYMLINK_MODE)
                && settings.config.boolean("core.symlinks") == Some(false)
            {
                mode = staged_mode;
            } else if settings.config.boolean("core.filemode") == Some(false) {
                mode = Some(staged_mode.filter(|&it| it == 0o100_755).unwrap_or(0o100_644));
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

    /// Of a conflict's entries it takes our side's, as git does to decide on line ends.
    pub async fn staged_blob(&self, path: &[u8]) -> Result<Option<Staged>> {
        let (files, checkout) = (&self.trees.files, self.checkout_of(path).await?);
        let Some(checkout) = checkout else { return Ok(None) };
        let Some(index) = self.trees.index(&checkout).await? else { return Ok(None) };
        let is_ours = |it: &IndexEntry| matches!(it.flags.stage(), 0 | 2);
        let Some(entry) = index.entries().at(relative(&checkout.top, path)).find(is_ours) else {
            return Ok(None);
        };
        let written = files.inode_at(&join(&checkout.git_dir, INDEX)).await?;
        let is_trusted =
            files.inode_at(path).await?.zip(written).is_some_and(|((ino, file), index)| {
                let actual = Stat::new(file.ctime, file.mtime, file.size, file.shown_number(ino));
                // Each mount chooses the owner.
                Stat { dev: 0, mode: 0, uid: 0, gid: 0, ..entry.stat } == actual
                    && file.mtime.seconds < index.1.mtime.seconds
            });
        Ok(Some(Staged { id: entry.id.to_vec(), is_trusted }))
    }

    /// A blob of the repository that holds `path`, if it has at most `limit` bytes. The caller answers
    /// for four times that much memory.
    pub async fn stored_blob(&self, path: &[u8], id: &[u8], limit: u64) -> Result<Option<Bytes>> {
        let Some(checkout) = self.checkout_of(path).await? else { return Ok(None) };
        Box::pin(Blobs::new(&self.trees.files, limit).read(&checkout.common_dir, id)).await
    }

    pub async fn conversion(&self, path: &[u8]) -> Result<Conversion> {
        let settings = self.settings_of(path).await?;
        let Some(attributes) = self.trees.attributes_of(path).await? else {
            let cause = format!("the attributes of {} are too many to read", Quoted(path));
            return Err(Error::invalid(cause));
        };
        Ok(Conversion::of(path, &attributes, &settings.config))
    }

    /// Whether git may make another blob of the file at `path` in `new`, though its bytes are the same.
    pub async fn may_convert_otherwise(&self, new: &Self, path: &[u8]) -> Result<bool> {
        let (before, after) = (self.staged_blob(path).await?, new.staged_blob(path).await?);
        let is_staged_alike = match (&before, &after) {
            (None, _) => true,
            (Some(_), None) => false,
            (Some(old), Some(new)) if old.id != new.id || old.is_trusted && !new.is_trusted => {
                false
            }
            (Some(old), Some(_)) if old.is_trusted => return Ok(false),
            (Some(_), Some(_)) => true,
        };
        let (own, other) = (self.settings_of(path).await?, new.settings_of(path).await?);
        if is_staged_alike
            && own.config.settings() == other.config.settings()
            && self.trees.attribute_files(path).await? == new.trees.attribute_files(path).await?
        {
            return Ok(false);
        }
        let (own, other) = (self.conversion(path).await?, new.conversion(path).await?);
        // One filter makes one blob of one file.
        Ok(own != other || !is_staged_alike && own.foreign.is_none())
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
    /// `.gitignore` and `.gitattributes` files.
    pub async fn has_rules_of(&self, new: &Self, top: &[u8]) -> Result<bool> {
        let (Some(old), Some(other)) = (self.checkout_at(top).await?, new.checkout_at(top).await?)
        else {
            return Ok(true);
        };
        let (old, new) = (self.settings(&old).await?, new.settings(&other).await?);
        let is_kept = |key| {
            old.config.get(key).map(|it| &it.value) == new.config.get(key).map(|it| &it.value)
        };
        Ok((&old.sparse, &old.excludes, &old.attributes)
            == (&new.sparse, &new.excludes, &new.attributes)
            && ["core.filemode", "core.symlinks", "core.autocrlf"].into_iter().all(is_kept))
    }

    /// A merge may take every path for tracked if the index cannot be read, but a patch would then
    /// have the ignored files. Git records nothing with such an index.
    async fn status(&self, path: &[u8], is_dir: bool) -> Result<Status> {
        let status = self.trees.status(path, is_dir).await?;
        if status == Status::Tracked
            && let Some(checkout) = self.checkout_of(path).await?
            && self.trees.index(&checkout).await?.is_none()
        {
            let index = join(&checkout.git_dir, INDEX);
            let cause =
                format!("no patch can be given: {} is damaged or too large", Quoted(&index));
            return Err(Error::invalid(cause)
                .with_hint("remove a damaged index, and run `git reset` to make a new one"));
        }
        Ok(status)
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
            let shown =
                files.read(&join(git_dir, b"info/sparse-checkout"), RULES_BYTES_MAX).await?;
            files.job().charge(ITEM_BYTES * shown.len() as u64).await?;
            let mut config = self.read_config(join(common_dir, config::FILE)).await?;
            if config.boolean("extensions.worktreeconfig") == Some(true) {
                let own = self.read_config(join(git_dir, b"config.worktree")).await?;
                config = config.settings().iter().chain(own.settings()).cloned().collect();
            }
            let is_sparse =
                config.boolean("core.sparsecheckout") == Some(true) && !shown.is_empty();
            let sparse =
                is_sparse.then(|| gix_ignore::parse(&shown, false).map(|it| it.0).collect());
            let excludes = files.read(&join(common_dir, b"info/exclude"), RULES_BYTES_MAX).await?;
            let attributes =
                files.read(&join(common_dir, b"info/attributes"), RULES_BYTES_MAX).await?;
            Ok(Arc::new(Settings { config, sparse, excludes, attributes }))
        };
        self.settings.get(checkout.top.clone(), read).await
    }

    /// With the files that it always includes by a relative path, each in its place.
    async fn read_config(&self, path: Path) -> Result<Config> {
        let (files, mut settings) = (&self.trees.files, Vec::new());
        let (mut next, mut unread, mut reads) = (Some(path), Vec::new(), 0);
        loop {
            if let Some(path) = next.take() {
                reads += 1;
                if reads > CONFIG_FILES_MAX {
                    let cause =
                        format!("git's settings include too many files, up to {}", Quoted(&path));
                    return Err(Error::invalid(cause));
                }
                let text = files.read(&path, config::BYTES_MAX).await?;
                files.job().charge(ITEM_BYTES * text.len() as u64).await?;
                let dir = Arc::<[u8]>::from(split(&path).map_or(&b""[..], |(dir, _)| dir));
                let config = Config::parse(&text).unwrap_or_default();
                unread.extend(config.settings().iter().rev().map(|it| (dir.clone(), it.clone())));
            }
            let Some((dir, setting)) = unread.pop() else { return Ok(Config::from_iter(settings)) };
            let is_relative = |path: &&Vec<u8>| !path.starts_with(b"/") && !path.starts_with(b"~");
            let included = setting.value.as_ref().filter(|_| setting.key == b"include.path");
            next = included
                .filter(is_relative)
                .and_then(|it| Some(names_of(&join(&dir, it))?.join(&b'/')));
            settings.push(setting);
        }
    }

    /// Whether the tree has a directory where the index has the file `path`, or no directory where
    /// it has one above it.
    async fn is_displaced(&self, path: &[u8], kind: Option<Kind>) -> Result<bool> {
        for dir in parents(path).filter(|_| kind.is_none()) {
            if let Some(entry) = self.trees.files.resolve(dir).await? {
                return Ok(entry.kind != Kind::Directory);
            }
        }
        Ok(kind == Some(Kind::Directory))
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
