//! What git would say of the paths of a stored tree.
//!
//! A path belongs to the nearest directory above it that has a `.git`. Each directory is looked at
//! once, and its index, ignore rules and attributes are read only when a question needs them. Git's
//! settings outside the workspace, such as `core.excludesFile`, play no part.

mod records;

use std::collections::{BTreeSet, HashMap};
use std::iter::successors;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Reservation, Result};
use forklog_git::index::Stat;
use forklog_git::{Attributes, gitdir_target, without_line_end};
use forklog_tree::{Ino, Kind, Tree};
use futures::future::{try_join, try_join_all};
use gix_attributes::StateRef;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

pub use self::records::{Record, Records, Staged};
use super::index::Index;
use super::layout::HEAD;
use super::{config, git_dir_names, lines};
use crate::File;
use crate::files::{Files, ITEM_BYTES};
use crate::globs::Globs;
use crate::path::{Path, join, last_name, parents, relative, split};

/// Rules past this point of one file are not read.
const RULES_BYTES_MAX: u64 = 1 << 20;
const POINTER_BYTES_MAX: u64 = 4 << 10;
const HASHED_BYTES_MAX: u64 = 256 << 10;
/// A whole batch of files is hashed side by side.
const HASHED_AT_ONCE: usize = 16 << 10;

/// The earlier that one comes, the more git claims of the path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    /// It is a `.git`, or lies in one.
    Internal,
    /// The index has it, or cannot be read. No ignore rule then applies.
    Tracked,
    /// An ignore rule matches it or a directory above it. This needs no repository.
    Ignored,
    Untracked,
    /// It lies in no repository.
    Outside,
}

/// Answers for every repository in one tree. Questions that are asked at once share their reads.
pub struct WorkTrees {
    files: Files,
    dirs: Mutex<HashMap<Arc<[u8]>, Arc<Dir>>>,
    /// For each directory that was asked about, the length of the git directory that holds its entries.
    git_dirs: Mutex<HashMap<Path, Option<usize>>>,
    /// If it is set, only these directories can start a work tree inside another.
    tops: Option<BTreeSet<Path>>,
}

struct Dir {
    path: Arc<[u8]>,
    /// `None` if the tree has no such directory.
    ino: Option<Ino>,
    /// `None` at the top of a work tree, and at the root.
    parent: Option<Arc<Dir>>,
    checkout: Option<Arc<Checkout>>,
    /// Those of the nearest directory, this one included, that has any or is such a top.
    rules: Arc<Rules>,
    /// Whether a rule ignores it or a directory above it.
    is_ignored: OnceCell<bool>,
}

/// The `.gitignore` and `.gitattributes` of one directory.
struct Rules {
    dir: Arc<[u8]>,
    above: Option<Arc<Rules>>,
    /// At the top of a work tree, the repository's own file of each kind comes first.
    ignore_files: [Option<Ino>; 2],
    attribute_files: [Option<Ino>; 2],
    ignores: OnceCell<Globs>,
    attributes: OnceCell<[Bytes; 2]>,
}

struct Checkout {
    top: Path,
    git_dir: Path,
    /// A linked work tree shares the `info` directory of the main one.
    common_dir: Path,
    index: OnceCell<Option<Index>>,
    forbids_text_merges: OnceCell<bool>,
}

impl WorkTrees {
    /// Reads nothing yet. The caller answers for the memory that its questions take.
    pub fn new(tree: Tree, job: Arc<Reservation>) -> Self {
        Self::of(Files::new(tree, job))
    }

    pub(crate) fn of(files: Files) -> Self {
        Self { files, dirs: Mutex::default(), git_dirs: Mutex::default(), tops: None }
    }

    /// The path need not exist.
    pub async fn status(&self, path: &[u8], is_dir: bool) -> Result<Status> {
        let Some((dir, _)) = split(path) else { return Ok(Status::Outside) };
        let dir = self.dir(dir).await?;
        let own = dir.checkout.as_ref().map_or(path, |checkout| relative(&checkout.top, path));
        if own.split(|&byte| byte == b'/').any(|name| name == b".git") {
            return Ok(Status::Internal);
        }
        if let Some(checkout) = dir.checkout.as_deref() {
            let index = self.index(checkout).await?;
            if index.is_none_or(|index| index.tracks(relative(&checkout.top, path), is_dir)) {
                return Ok(Status::Tracked);
            }
        }
        Ok(if self.is_ignored(&dir).await? || self.matches(&dir, path, is_dir).await? {
            Status::Ignored
        } else if dir.checkout.is_some() {
            Status::Untracked
        } else {
            Status::Outside
        })
    }

    /// The top of the work tree that holds `path`, if one does.
    pub async fn top(&self, path: &[u8]) -> Result<Option<Path>> {
        let dir = self.dir(split(path).map_or(path, |(dir, _)| dir)).await?;
        Ok(dir.checkout.as_ref().map(|checkout| checkout.top.clone()))
    }

    /// The top of the innermost work tree or git directory that is or holds `path`.
    pub(crate) async fn repository_at(&self, path: &[u8], is_dir: bool) -> Result<Option<Path>> {
        let entry = if is_dir { join(path, HEAD) } else { path.to_vec() };
        Ok(self.top(&entry).await?.max(self.git_dir_of(&entry).await?))
    }

    pub(crate) async fn has_dir(&self, path: &[u8]) -> Result<bool> {
        Ok(self.files.resolve(path).await?.is_some_and(|it| it.kind == Kind::Directory))
    }

    /// It is `None` unless the path is a regular file.
    pub(crate) async fn file_size(&self, path: &[u8]) -> Result<Option<u64>> {
        let inode = self.files.inode_at(path).await?;
        Ok(inode.filter(|(_, it)| it.kind == Kind::File).map(|(_, it)| it.size))
    }

    /// The outermost git directory that holds `path` as one of git's own files. A `.git` holds
    /// itself, but a bare repository is a directory like any other to what lies around it.
    pub(crate) async fn git_dir_of(&self, path: &[u8]) -> Result<Option<Path>> {
        let Some((dir, name)) = split(path) else { return Ok(None) };
        let (mut len, mut unknown) = (None, Vec::new());
        for dir in [dir].into_iter().chain(parents(dir)) {
            if let Some(known) = self.git_dirs.lock().get(dir) {
                len = *known;
                break;
            }
            unknown.push(dir);
        }
        for dir in unknown.into_iter().rev() {
            len = match len {
                Some(_) if self.files.resolve(&join(dir, b".git")).await?.is_some() => None,
                None if Box::pin(self.is_git_dir(dir)).await? => Some(dir.len()),
                len => len,
            };
            self.files.job().charge(ITEM_BYTES + dir.len() as u64).await?;
            self.git_dirs.lock().insert(dir.to_vec(), len);
        }
        Ok(len.or((name == b".git").then_some(path.len())).map(|len| path[..len].to_vec()))
    }

    /// One that another repository tracks is test data.
    async fn is_git_dir(&self, path: &[u8]) -> Result<bool> {
        if split(path).is_some_and(|(_, name)| name == b".git") {
            return Ok(true);
        }
        let Some(entry) = self.files.resolve(path).await? else { return Ok(false) };
        Ok(git_dir_names(&self.files, entry.ino).await?.is_git_dir()
            && self.status(&join(path, HEAD), false).await? != Status::Tracked)
    }

    /// As [`top`](Self::top). In no repository, the outermost directory that has a `.gitignore`
    /// stands in for it.
    pub(super) async fn project(&self, path: &[u8]) -> Result<Option<Path>> {
        let dir = self.dir(split(path).map_or(path, |(dir, _)| dir)).await?;
        let outermost = dir.rules.upwards().filter(|it| it.ignore_files[1].is_some()).last();
        let top = dir.checkout.as_ref().map(|checkout| checkout.top.clone());
        Ok(top.or(outermost.map(|rules| rules.dir.to_vec())))
    }

    /// Whether its attributes let git merge it as text: it is not marked `binary` or `-merge`, and
    /// names no merge driver that could do otherwise.
    pub async fn merges_as_text(&self, path: &[u8]) -> Result<bool> {
        let Some((dir, _)) = split(path) else { return Ok(false) };
        let dir = self.dir(dir).await?;
        let is_text_by_default = match &dir.checkout {
            Some(checkout) => !self.forbids_text_merges(checkout).await?,
            None => true,
        };
        let Some(attributes) = self.attributes_of(path).await? else { return Ok(false) };
        let [merge] = attributes.of(path, ["merge"]);
        Ok(match merge.as_ref() {
            StateRef::Set => true,
            StateRef::Unspecified => is_text_by_default,
            StateRef::Value(driver) => ["text", "union"].iter().any(|it| driver.as_bstr() == it),
            StateRef::Unset => false,
        })
    }

    /// It is `None` if a file of attributes is too large to read whole.
    async fn attributes_of(&self, path: &[u8]) -> Result<Option<Attributes>> {
        let files = self.attribute_files(path).await?;
        let is_whole = files.iter().all(|(_, text)| (text.len() as u64) < RULES_BYTES_MAX);
        let texts = files.iter().map(|(dir, text)| (&dir[..], &text[..]));
        Ok(is_whole.then(|| Attributes::new(&files[0].0, texts)))
    }

    /// Each with its directory. The top's comes first, and the repository's own, the strongest, last.
    async fn attribute_files(&self, path: &[u8]) -> Result<Vec<(Arc<[u8]>, Bytes)>> {
        let dir = self.dir(split(path).map_or(path, |(dir, _)| dir)).await?;
        let mut chain = Vec::from_iter(dir.rules.upwards());
        chain.reverse();
        let texts =
            try_join_all(Vec::from_iter(chain.iter().map(|it| self.attributes(it)))).await?;
        let in_dirs =
            chain.iter().zip(&texts).map(|(it, texts)| (it.dir.clone(), texts[1].clone()));
        Ok(in_dirs.chain([(chain[0].dir.clone(), texts[0][0].clone())]).collect())
    }

    async fn forbids_text_merges(&self, checkout: &Checkout) -> Result<bool> {
        let read = async {
            let text = self
                .files
                .read(&join(&checkout.common_dir, config::FILE), config::BYTES_MAX)
                .await?;
            Ok(config::may_forbid_text_merges(&text))
        };
        checkout.forbids_text_merges.get_or_try_init(|| read).await.copied()
    }

    /// Whether the index tells git not to look at this file.
    pub(super) async fn is_assumed_unchanged(&self, path: &[u8]) -> Result<bool> {
        let Some((dir, _)) = split(path) else { return Ok(false) };
        let Some(checkout) = self.dir(dir).await?.checkout.clone() else { return Ok(false) };
        let index = self.index(&checkout).await?;
        Ok(index.is_some_and(|it| it.assumes_unchanged(relative(&checkout.top, path))))
    }

    pub(super) async fn tracks_only_hidden_files(&self, dir: &[u8]) -> Result<bool> {
        let Some(checkout) = self.dir(dir).await?.checkout.clone() else { return Ok(true) };
        let Some(index) = self.index(&checkout).await? else { return Ok(false) };
        let start = relative(&checkout.top, &join(dir, b"")).to_vec();
        Ok(index.entries().starting_with(&start).all(|it| last_name(it.path).starts_with(b".")))
    }

    /// A large file is not read, so it counts only if the index has its size and time.
    pub(super) async fn is_staged(&self, path: &[u8], file: &File) -> Result<bool> {
        let Some((dir, _)) = split(path) else { return Ok(false) };
        let Some(checkout) = self.dir(dir).await?.checkout.clone() else { return Ok(false) };
        let Some(index) = self.index(&checkout).await? else { return Ok(false) };
        let Some(entry) = index.entries().at(relative(&checkout.top, path)).next() else {
            return Ok(false);
        };
        let (size, seen) = (file.inode.size, entry.stat);
        if size > HASHED_BYTES_MAX {
            let now = Stat::new(file.inode.ctime, file.inode.mtime, size, 0);
            return Ok(
                (seen.size, seen.mtime, seen.mtime_nanos) == (now.size, now.mtime, now.mtime_nanos)
            );
        }
        let link = file.link_target.as_deref();
        let mut hasher =
            index.entries().hash().blob_hasher(link.map_or(size, |it| it.len() as u64));
        hasher.update(link.unwrap_or_default());
        for start in (0..if file.is_regular() { size } else { 0 }).step_by(HASHED_AT_ONCE) {
            let range = start..size.min(start + HASHED_AT_ONCE as u64);
            hasher.update(&self.files.chunks().read_extents(&file.extents, range).await?);
        }
        Ok(hasher.finish() == entry.id)
    }

    async fn index<'a>(&self, checkout: &'a Checkout) -> Result<Option<&'a Index>> {
        let read = || Box::pin(Index::read(&self.files, &checkout.git_dir));
        Ok(checkout.index.get_or_try_init(read).await?.as_ref())
    }

    async fn dir(&self, path: &[u8]) -> Result<Arc<Dir>> {
        let (mut known, mut unknown) = (None, Vec::new());
        for path in [path].into_iter().chain(parents(path)) {
            known = self.dirs.lock().get(path).cloned();
            if known.is_some() {
                break;
            }
            unknown.push(path);
        }
        for path in unknown.into_iter().rev() {
            let dir = Arc::new(Box::pin(self.read_dir(path, known)).await?);
            known = Some(self.dirs.lock().entry(dir.path.clone()).or_insert(dir).clone());
        }
        Ok(known.expect("the path is known by now"))
    }

    async fn read_dir(&self, path: &[u8], parent: Option<Arc<Dir>>) -> Result<Dir> {
        let ino = match (split(path), parent.as_ref().and_then(|parent| parent.ino)) {
            (None, _) => Some(Ino::ROOT),
            (Some((_, name)), Some(parent)) => {
                let entry = self.files.lookup(parent, name).await?;
                entry.filter(|entry| entry.kind == Kind::Directory).map(|entry| entry.ino)
            }
            (Some(_), None) => None,
        };
        let is_inside = parent.as_ref().is_some_and(|parent| parent.checkout.is_some());
        let own = match ino {
            _ if is_inside && self.tops.as_ref().is_some_and(|tops| !tops.contains(path)) => None,
            Some(ino) if self.files.lookup(ino, b".git").await?.is_some() => {
                self.read_checkout(path).await?.map(Arc::new)
            }
            _ => None,
        };
        let parent = parent.filter(|_| own.is_none());
        let checkout = own.or_else(|| parent.as_ref()?.checkout.clone());
        let path = Arc::from(path);
        let rules = self.find_rules(&path, ino, parent.as_deref(), checkout.as_deref()).await?;
        self.files.job().charge(4 * ITEM_BYTES + path.len() as u64).await?;
        Ok(Dir { path, ino, parent, checkout, rules, is_ignored: OnceCell::new() })
    }

    async fn find_rules(
        &self,
        dir: &Arc<[u8]>,
        ino: Option<Ino>,
        parent: Option<&Dir>,
        checkout: Option<&Checkout>,
    ) -> Result<Arc<Rules>> {
        let (ignores, attributes) =
            (self.file_in(ino, b".gitignore").await?, self.file_in(ino, b".gitattributes").await?);
        let above = parent.map(|parent| parent.rules.clone());
        let info = match (&above, checkout) {
            (Some(above), _) if ignores.or(attributes).is_none() => return Ok(above.clone()),
            (None, Some(it)) => {
                self.files.resolve(&join(&it.common_dir, b"info")).await?.map(|it| it.ino)
            }
            _ => None,
        };
        Ok(Arc::new(Rules {
            dir: dir.clone(),
            above,
            ignore_files: [self.file_in(info, b"exclude").await?, ignores],
            attribute_files: [self.file_in(info, b"attributes").await?, attributes],
            ignores: OnceCell::new(),
            attributes: OnceCell::new(),
        }))
    }

    async fn file_in(&self, dir: Option<Ino>, name: &[u8]) -> Result<Option<Ino>> {
        let Some(dir) = dir else { return Ok(None) };
        let entry = self.files.lookup(dir, name).await?;
        Ok(entry.filter(|entry| entry.kind == Kind::File).map(|entry| entry.ino))
    }

    async fn read_checkout(&self, top: &[u8]) -> Result<Option<Checkout>> {
        let dot_git = join(top, b".git");
        let link = self.files.at(&dot_git).await?.and_then(|it| it.link_target.clone());
        let text = self.files.read(&dot_git, POINTER_BYTES_MAX).await?;
        let pointer = link.as_deref().or(gitdir_target(&text)).unwrap_or(b".git");
        let Some(git_dir) = self.follow(top, pointer).await? else { return Ok(None) };
        let common = self.files.read(&join(&git_dir, b"commondir"), POINTER_BYTES_MAX).await?;
        let common_dir = self.follow(&git_dir, &common).await?.unwrap_or_else(|| git_dir.clone());
        let (index, forbids_text_merges) = (OnceCell::new(), OnceCell::new());
        Ok(Some(Checkout { top: top.to_vec(), git_dir, common_dir, index, forbids_text_merges }))
    }

    /// The git directory that a path in a file of `dir` leads to. Where the workspace was mounted
    /// is not known, so an absolute path stands for the longest end of it that is one.
    async fn follow(&self, dir: &[u8], pointer: &[u8]) -> Result<Option<Path>> {
        let is_absolute = pointer.starts_with(b"/");
        let whole = join(if is_absolute { b"" } else { dir }, without_line_end(pointer));
        let Some(names) = names_of(&whole) else { return Ok(None) };
        for skipped in 0..if is_absolute { names.len() } else { 1 } {
            let path = names[skipped..].join(&b'/');
            if let Some(entry) = self.files.resolve(&path).await?
                && git_dir_names(&self.files, entry.ino).await?.is_git_dir()
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    async fn is_ignored(&self, dir: &Dir) -> Result<bool> {
        let unknown = Vec::from_iter(dir.upwards().take_while(|it| !it.is_ignored.initialized()));
        // The rules on the way are read at once, and not one level after another.
        if !unknown.is_empty() {
            let unread = dir.rules.upwards().take_while(|it| !it.ignores.initialized());
            try_join_all(Vec::from_iter(unread.map(|it| self.ignores(it)))).await?;
        }
        for dir in unknown.into_iter().rev() {
            let is_ignored = match dir.parent.as_deref() {
                Some(parent) if parent.is_ignored.get() == Some(&true) => true,
                Some(parent) => self.matches(parent, &dir.path, true).await?,
                None => false,
            };
            dir.is_ignored.get_or_init(async || is_ignored).await;
        }
        Ok(dir.is_ignored.get() == Some(&true))
    }

    /// Whether the nearest rule that names this entry of `dir` ignores it.
    async fn matches(&self, dir: &Dir, path: &[u8], is_dir: bool) -> Result<bool> {
        for rules in Vec::from_iter(dir.rules.upwards()) {
            let ignores = self.ignores(rules).await?;
            if let Some(is_ignored) = ignores.last_match(relative(&rules.dir, path), is_dir) {
                return Ok(is_ignored);
            }
        }
        Ok(false)
    }

    async fn ignores<'a>(&self, rules: &'a Rules) -> Result<&'a Globs> {
        let read = || async {
            let texts = self.read_rules(rules.ignore_files).await?;
            let count: usize = texts.iter().map(|text| lines(text).count()).sum();
            self.files.job().charge(2 * ITEM_BYTES * count as u64).await?;
            Ok(texts
                .iter()
                .flat_map(|text| gix_ignore::parse(text, false))
                .map(|it| it.0)
                .collect())
        };
        rules.ignores.get_or_try_init(|| Box::pin(read())).await
    }

    async fn attributes<'a>(&self, rules: &'a Rules) -> Result<&'a [Bytes; 2]> {
        rules.attributes.get_or_try_init(|| self.read_rules(rules.attribute_files)).await
    }

    async fn read_rules(&self, [first, second]: [Option<Ino>; 2]) -> Result<[Bytes; 2]> {
        let read = |file| async move {
            match file {
                Some(file) => self.files.read_inode(file, RULES_BYTES_MAX).await,
                None => Ok(Bytes::new()),
            }
        };
        try_join(read(first), read(second)).await.map(<[Bytes; 2]>::from)
    }
}

/// The names that are left of a path without its dots. It is `None` if those lead out of the tree.
fn names_of(path: &[u8]) -> Option<Vec<&[u8]>> {
    let mut names = Vec::new();
    for name in path.split(|&byte| byte == b'/') {
        match name {
            b"" | b"." => {}
            b".." => _ = names.pop()?,
            _ => names.push(name),
        }
    }
    Some(names)
}

impl Rules {
    fn upwards(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |rules| rules.above.as_deref())
    }
}

impl Dir {
    /// It and those above it, as far as the top of its work tree.
    fn upwards(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |dir| dir.parent.as_deref())
    }
}
