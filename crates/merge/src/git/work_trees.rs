//! What git would say of the paths of a stored tree.
//!
//! A path belongs to the nearest directory above it that has a `.git`. Each directory is looked at
//! once, and its index, ignore rules and attributes are read only when a question needs them. Git's
//! settings outside the workspace, such as `core.excludesFile`, play no part.

use std::collections::HashMap;
use std::iter::successors;
use std::sync::Arc;

use forklog_core::Result;
use forklog_tree::{Ino, Kind, Tree};
use gix_attributes::StateRef;
use gix_attributes::search::{Attributes, MetadataCollection, Outcome};
use gix_glob::pattern::Case;
use gix_glob::search::pattern::List;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::index::Index;
use super::layout::HEAD;
use super::read_file;
use crate::globs::Globs;
use crate::path::{Path, join, parents, relative, split};

/// Rules past this point of one file are not read.
const RULES_BYTES_MAX: u64 = 1 << 20;
const POINTER_BYTES_MAX: u64 = 4 << 10;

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
    tree: Tree,
    dirs: Mutex<HashMap<Path, Arc<Dir>>>,
}

struct Dir {
    path: Path,
    /// `None` if the tree has no such directory.
    ino: Option<Ino>,
    /// `None` at the top of a work tree, and at the root.
    parent: Option<Arc<Dir>>,
    checkout: Option<Arc<Checkout>>,
    ignores: OnceCell<Globs>,
    is_ignored: OnceCell<bool>,
}

struct Checkout {
    top: Path,
    git_dir: Path,
    /// A linked work tree shares the `info` directory of the main one.
    common_dir: Path,
    index: OnceCell<Option<Index>>,
}

impl WorkTrees {
    /// Reads nothing yet.
    pub fn new(tree: Tree) -> Self {
        Self { tree, dirs: Mutex::default() }
    }

    /// The path need not exist.
    pub async fn status(&self, path: &[u8], is_dir: bool) -> Result<Status> {
        if path.split(|&byte| byte == b'/').any(|name| name == b".git") {
            return Ok(Status::Internal);
        }
        let Some((dir, _)) = split(path) else { return Ok(Status::Outside) };
        let dir = self.dir(dir).await?;
        if let Some(Checkout { top, git_dir, index, .. }) = dir.checkout.as_deref() {
            let index = index.get_or_try_init(|| Index::read(&self.tree, git_dir)).await?;
            if index.as_ref().is_none_or(|index| index.tracks(relative(top, path), is_dir)) {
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

    /// Whether its attributes let git merge it as text: it is not marked `binary` or `-merge`, and
    /// names no merge driver that could do otherwise.
    pub async fn merges_as_text(&self, path: &[u8]) -> Result<bool> {
        let Some((dir, _)) = split(path) else { return Ok(false) };
        let dir = self.dir(dir).await?;
        // Each file comes with the directory that its patterns start from, the strongest first.
        let own = dir.checkout.iter().map(|it| (&it.top, join(&it.common_dir, b"info/attributes")));
        let files = dir.upwards().map(|dir| (&dir.path, join(&dir.path, b".gitattributes")));
        let mut texts = Vec::new();
        for (base, file) in Vec::from_iter(own.chain(files)) {
            let text = read_file(&self.tree, &file, RULES_BYTES_MAX).await?;
            if text.len() as u64 == RULES_BYTES_MAX {
                return Ok(false);
            }
            texts.push((base, text));
        }

        let top = &dir.upwards().last().unwrap_or(&dir).path;
        let mut names = MetadataCollection::default();
        let no_files: [&str; 0] = [];
        let mut search = gix_attributes::Search::new_globals(no_files, &mut Vec::new(), &mut names)
            .expect("it reads no file");
        for (base, text) in texts.into_iter().rev() {
            let mut list = List::from_bytes(&text, "".into(), None, Attributes).expect("no root");
            list.base = (!base.is_empty()).then(|| join(base, b"").into());
            search.add_pattern_list(list, &mut names, base == top);
        }
        let mut found = Outcome::default();
        found.initialize_with_selection(&names, ["merge"]);
        search.pattern_matching_relative_path(
            path.into(),
            Case::Sensitive,
            Some(false),
            &mut found,
        );
        Ok(found.iter_selected().all(|it| match it.assignment.state {
            StateRef::Set | StateRef::Unspecified => true,
            StateRef::Value(driver) => ["text", "union"].iter().any(|it| driver.as_bstr() == it),
            StateRef::Unset => false,
        }))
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
            let dir = Arc::new(self.read_dir(path, known).await?);
            known = Some(self.dirs.lock().entry(path.to_vec()).or_insert(dir).clone());
        }
        Ok(known.expect("the path is known by now"))
    }

    async fn read_dir(&self, path: &[u8], parent: Option<Arc<Dir>>) -> Result<Dir> {
        let ino = match (split(path), parent.as_ref().and_then(|parent| parent.ino)) {
            (None, _) => Some(Ino::ROOT),
            (Some((_, name)), Some(parent)) => {
                let entry = self.tree.lookup(parent, name).await?;
                entry.filter(|entry| entry.kind == Kind::Directory).map(|entry| entry.ino)
            }
            (Some(_), None) => None,
        };
        let own = match ino {
            Some(ino) if self.tree.lookup(ino, b".git").await?.is_some() => {
                self.read_checkout(path).await?.map(Arc::new)
            }
            _ => None,
        };
        let parent = parent.filter(|_| own.is_none());
        let checkout = own.or_else(|| parent.as_ref()?.checkout.clone());
        let (ignores, is_ignored) = (OnceCell::new(), OnceCell::new());
        Ok(Dir { path: path.to_vec(), ino, parent, checkout, ignores, is_ignored })
    }

    async fn read_checkout(&self, top: &[u8]) -> Result<Option<Checkout>> {
        let dot_git = join(top, b".git");
        let pointer = read_file(&self.tree, &dot_git, POINTER_BYTES_MAX).await?;
        let pointer = pointer.strip_prefix(b"gitdir: ").unwrap_or(b".git");
        let Some(git_dir) = self.follow(top, pointer).await? else { return Ok(None) };
        let common =
            read_file(&self.tree, &join(&git_dir, b"commondir"), POINTER_BYTES_MAX).await?;
        let common_dir = self.follow(&git_dir, &common).await?.unwrap_or_else(|| git_dir.clone());
        Ok(Some(Checkout { top: top.to_vec(), git_dir, common_dir, index: OnceCell::new() }))
    }

    /// The git directory that a path in a file of `dir` leads to. Where the workspace was mounted
    /// is not known, so an absolute path stands for the longest end of it that is one.
    async fn follow(&self, dir: &[u8], pointer: &[u8]) -> Result<Option<Path>> {
        let is_absolute = pointer.starts_with(b"/");
        let whole = join(if is_absolute { b"" } else { dir }, pointer.trim_ascii_end());
        let mut names = Vec::new();
        for name in whole.split(|&byte| byte == b'/') {
            match name {
                b"" | b"." => {}
                b".." if names.pop().is_none() => return Ok(None),
                b".." => {}
                _ => names.push(name),
            }
        }
        for skipped in 0..if is_absolute { names.len() } else { 1 } {
            let path = names[skipped..].join(&b'/');
            if self.tree.resolve(&join(&path, HEAD)).await?.is_some() {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    async fn is_ignored(&self, dir: &Dir) -> Result<bool> {
        let unknown = Vec::from_iter(dir.upwards().take_while(|it| !it.is_ignored.initialized()));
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
        let mut next = Some(dir);
        while let Some(dir) = next {
            let ignores = dir.ignores.get_or_try_init(|| self.read_ignores(dir)).await?;
            if let Some(is_ignored) = ignores.last_match(relative(&dir.path, path), is_dir) {
                return Ok(is_ignored);
            }
            next = dir.parent.as_deref();
        }
        Ok(false)
    }

    async fn read_ignores(&self, dir: &Dir) -> Result<Globs> {
        let mut texts = Vec::new();
        if let Some(checkout) = dir.checkout.as_ref().filter(|_| dir.parent.is_none()) {
            let path = join(&checkout.common_dir, b"info/exclude");
            texts.push(read_file(&self.tree, &path, RULES_BYTES_MAX).await?);
        }
        if let Some(ino) = dir.ino
            && self.tree.lookup(ino, b".gitignore").await?.is_some()
        {
            let path = join(&dir.path, b".gitignore");
            texts.push(read_file(&self.tree, &path, RULES_BYTES_MAX).await?);
        }
        Ok(texts.iter().flat_map(|text| gix_ignore::parse(text, false)).map(|it| it.0).collect())
    }
}

impl Dir {
    /// It and those above it, as far as the top of its work tree.
    fn upwards(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |dir| dir.parent.as_deref())
    }
}
