//! Gives out tokens, and says what was touched since one.
//!
//! Two habits of git's make it say more than that.
//!
//! When git is told that everything changed, it distrusts its cache of untracked files only for the
//! length of that command. One that lists no directory, such as `git commit`, then stores the stale
//! cache beside the new token. So that token is *provisional*, and the answer to it names every
//! directory, which git does remember.
//!
//! Before 2.37, git trusts the hook about a submodule, and takes one for clean when `git add` has
//! passed over it. So every answer names each repository inside the work tree.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::journal::{Head, Item, STANDING};
use forklog_tree::{Ino, Key, Kind, Tree};

use super::{GIT_DIR, JOURNAL_BYTES_MAX, is_inside_git_dir, join, way_to};
use crate::save::Touches;
use crate::view::Step;
use crate::{FsResult, Workspace};

/// Room for about 100,000 directories. The journal's bound does not cover those, or a file's names.
const ANSWER_BYTES_MAX: usize = 4 << 20;
const REPOSITORIES_MAX: usize = 4096;
const LISTING_PAGE: usize = 4096;
/// Git lists a directory again only if it hears of a name in it. Any name will do.
const ANY_NAME: &[u8] = b"-";

/// Stands for one mark in the journal, and is good for one work tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Token {
    generation: u64,
    nonce: u64,
    work_tree: Ino,
    is_provisional: bool,
}

impl Token {
    pub fn parse(text: &[u8]) -> Option<Self> {
        let fields = str::from_utf8(text).ok()?.strip_prefix("forklog.")?.split('.');
        let numbers: Option<Vec<_>> = fields.map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let [generation, nonce, work_tree, provisional] = numbers?.try_into().ok()?;
        Some(Self {
            generation,
            nonce,
            work_tree: Ino(work_tree),
            is_provisional: provisional != 0,
        })
    }

    /// The form of it to give with the answer that everything changed.
    #[must_use]
    pub fn provisional(self) -> Self {
        Self { is_provisional: true, ..self }
    }

    async fn is_good_in(&self, tree: &Tree) -> Result<bool> {
        let mark = Item::Mark { nonce: self.nonce };
        Ok(tree.journal_head().await?.is_some() && tree.journal_has(self.generation, &mark).await?)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, nonce, work_tree: Ino(work_tree), is_provisional } = *self;
        write!(f, "forklog.{generation:x}.{nonce:x}.{work_tree:x}.{}", u8::from(is_provisional))
    }
}

impl Workspace {
    /// A token for this moment. If nothing was touched since the last one, it changes nothing.
    /// `held` is the token that the caller has, and is the last to be dropped for room.
    pub async fn issue_token(&self, work_tree: u64, held: Option<Token>) -> FsResult<Token> {
        self.take_in_stores().await?;
        let token = |Head { generation, nonce, .. }| Token {
            generation,
            nonce,
            work_tree: Ino(work_tree),
            is_provisional: false,
        };
        let head = self.query(|view| async move { Ok(view.live.tree.journal_head().await?) });
        if let Some(head) = head.await?.filter(|head| !head.is_touched) {
            return Ok(token(head));
        }
        let nonce = self.random()?;
        self.change(Touches::Metadata, |mut txn| async move {
            let (head, dropped) = next_generation(&txn.view.live.tree, held, nonce).await?;
            for key in dropped {
                txn.push(Step::Set(key, None));
            }
            txn.push(Step::Set(Item::Mark { nonce }.key(head.generation), Some(Bytes::new())));
            txn.push(Step::Set(Head::key(), Some(head.encode())));
            txn.done(token(head))
        })
        .await
    }

    /// Every path that was touched since `token` was issued, and perhaps others, relative to
    /// `work_tree`. `None` if anything may have been.
    pub async fn touched_since(
        &self,
        work_tree: u64,
        token: Token,
    ) -> FsResult<Option<BTreeSet<Vec<u8>>>> {
        let answer = self.query(|view| async move {
            let (tree, top) = (&view.live.tree, Ino(work_tree));
            let mut answer = Answer { tree: tree.clone(), top, found: Found::default() };
            let is_whole = token.work_tree == top
                && token.is_good_in(tree).await?
                && answer.add_touched(token.generation).await?
                && (!token.is_provisional || answer.add_every_directory().await?);
            Ok(is_whole.then_some(answer.found))
        });
        let Some(Found { paths, repositories, .. }) = answer.await? else { return Ok(None) };
        if !repositories.is_empty() {
            self.note_repositories(&repositories).await?;
        }
        Ok(Some(paths))
    }

    async fn note_repositories(&self, dirs: &[Ino]) -> FsResult<()> {
        self.change(Touches::Metadata, |mut txn| async move {
            let Some(mut head) = txn.view.live.tree.journal_head().await? else {
                return txn.done(());
            };
            for item in dirs.iter().copied().map(Item::File) {
                if !txn.view.live.tree.journal_has(STANDING, &item).await? {
                    head.bytes += item.key(STANDING).encode().len();
                    txn.push(Step::Set(item.key(STANDING), Some(Bytes::new())));
                    txn.push(Step::Set(Head::key(), Some(head.encode())));
                }
            }
            txn.done(())
        })
        .await
    }
}

/// The head once a mark with `nonce` is added, and the keys that must go to leave room.
async fn next_generation(tree: &Tree, held: Option<Token>, nonce: u64) -> Result<(Head, Vec<Key>)> {
    let old = tree.journal_head().await?;
    let generation = old.map_or(0, |head| head.generation + 1);
    let mut bytes = old.map_or(0, |head| head.bytes);
    let mut dropped = Vec::new();
    if old.is_none() || bytes > JOURNAL_BYTES_MAX / 2 {
        let first_kept = match held {
            Some(held) if held.is_good_in(tree).await? => Some(held.generation),
            _ => None,
        };
        let items = tree.journal_items(0).await?.into_iter();
        let older = items.filter(|(generation, _)| first_kept.is_none_or(|it| *generation < it));
        dropped.extend(older.map(|(generation, item)| item.key(generation)));
        bytes = bytes.saturating_sub(dropped.iter().map(|key| key.encode().len()).sum());
    }
    bytes += Item::Mark { nonce }.key(generation).encode().len();
    Ok((Head { generation, nonce, is_touched: false, bytes }, dropped))
}

/// Each of its steps returns whether it could list all that it should.
struct Answer {
    tree: Tree,
    top: Ino,
    found: Found,
}

#[derive(Default)]
struct Found {
    paths: BTreeSet<Vec<u8>>,
    bytes: usize,
    /// Those that the journal may not know of.
    repositories: Vec<Ino>,
}

impl Answer {
    async fn add_touched(&mut self, first: u64) -> Result<bool> {
        let tree = self.tree.clone();
        let top = match tree.links(self.top).await?.first() {
            Some(link) => tree.path_of(link).await?,
            None if self.top == Ino::ROOT => Vec::new(),
            None => return Ok(false),
        };
        let prefix = join(&top, b"");
        // Nothing is recorded inside a `.git`, and nothing keeps a work tree from lying there.
        if is_inside_git_dir(&prefix) {
            return Ok(false);
        }
        let items = tree.journal_items(first).await?.into_iter().map(|(_, item)| item);
        for item in BTreeSet::from_iter(items) {
            let (mut path, mut links) = match item {
                Item::Mark { .. } => continue,
                // The work tree itself may have been elsewhere, or closed.
                Item::Path(path) if path.is_empty() || way_to(&top).any(|it| it == path) => {
                    return Ok(false);
                }
                Item::Path(path) => (Some(path.to_vec()), Vec::new()),
                Item::File(ino) => (None, tree.links(ino).await?),
            };
            while let Some(whole) = match links.pop() {
                Some(link) => Some(tree.path_of(&link).await?),
                None => path.take(),
            } {
                let Some(inside) = whole.strip_prefix(&prefix[..]) else { continue };
                if inside == GIT_DIR || is_inside_git_dir(inside) {
                    continue;
                }
                // Git may remember an earlier directory of the same name.
                if tree.resolve(&whole).await?.is_some_and(|it| it.kind == Kind::Directory) {
                    self.add(join(inside, ANY_NAME));
                }
                if !self.add(inside.to_vec()) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    async fn add_every_directory(&mut self) -> Result<bool> {
        self.tree.prefetch().await?;
        let mut left = vec![(Vec::new(), self.top)];
        while let Some((path, dir)) = left.pop() {
            let mut after = None;
            while let page = self.tree.entries(dir, after.as_deref(), LISTING_PAGE).await?
                && let Some(last) = page.last()
            {
                after = Some(last.name.clone());
                for named in page {
                    if named.name == GIT_DIR && dir != self.top {
                        self.found.repositories.push(dir);
                        self.add(path.clone());
                    } else if named.name != GIT_DIR && named.entry.kind == Kind::Directory {
                        let below = join(&path, &named.name);
                        if !self.add(join(&below, ANY_NAME)) {
                            return Ok(false);
                        }
                        left.push((below, named.entry.ino));
                    }
                }
            }
            // Cached reads never wait, and this must not hold up the thread's other work.
            tokio::task::coop::consume_budget().await;
        }
        Ok(self.add(ANY_NAME.to_vec()) && self.found.repositories.len() <= REPOSITORIES_MAX)
    }

    fn add(&mut self, path: Vec<u8>) -> bool {
        self.found.bytes += path.len();
        self.found.paths.insert(path);
        self.found.bytes <= ANSWER_BYTES_MAX
    }
}
