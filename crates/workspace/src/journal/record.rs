//! Adds what a change touches to the journal.

use std::collections::BTreeSet;

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::journal::{Head, Item, STANDING};
use forklog_tree::{ACCESS_ACL, Ino, Inode, KEY_BYTES_MAX, Key, Kind, Link, Tree, WORKSPACE_INO};

use super::{GIT_DIR, JOURNAL_BYTES_MAX, is_inside_git_dir, join};
use crate::fault::Outcome;
use crate::txn::Plan;
use crate::view::{Step, View};

/// More entries than this cannot fit in the journal.
const LISTING_MAX: usize = JOURNAL_BYTES_MAX / 8;

/// The same plan, which was made against `view`, with the steps that put it in the journal.
pub async fn journaled<'a, T>(view: &View, mut plan: Plan<'a, T>) -> Outcome<Plan<'a, T>> {
    let tree = &view.live.tree;
    let Some(head) = tree.journal_head().await? else { return Ok(plan) };
    let mut touched = Touched { tree, head, items: BTreeSet::new(), overflows: false };
    Box::pin(touched.add_steps(view, &plan.steps)).await?;

    let Touched { head, items, overflows, .. } = touched;
    if overflows {
        plan.steps.push(Step::Set(Head::key(), None));
    } else if !items.is_empty() {
        let add =
            |(generation, item): &(u64, Item)| Step::Set(item.key(*generation), Some(Bytes::new()));
        plan.steps.extend(items.iter().map(add));
        plan.steps.push(Step::Set(Head::key(), Some(Head { is_touched: true, ..head }.encode())));
    }
    Ok(plan)
}

/// The items that the journal lacks, each with its generation.
struct Touched<'a> {
    /// As it was before the change.
    tree: &'a Tree,
    head: Head,
    items: BTreeSet<(u64, Item)>,
    overflows: bool,
}

impl Touched<'_> {
    async fn add_steps(&mut self, view: &View, steps: &[Step<'_>]) -> Result<()> {
        let changes_names = steps.iter().any(|it| matches!(it, Step::Set(Key::Link { .. }, _)));
        for step in steps {
            match step {
                Step::Set(Key::Link { ino, parent, name }, _) => {
                    let link = Link { parent: *parent, name: name.clone() };
                    self.add_tree(self.tree.path_of(&link).await?, *ino).await?;
                    if name == GIT_DIR {
                        self.add_in(STANDING, Item::File(*parent)).await?;
                    }
                }
                Step::Set(key, _) if key.ino() == WORKSPACE_INO || view.is_orphan(key.ino()) => {}
                Step::Set(Key::Inode(ino), Some(inode)) => match Inode::decode(inode)? {
                    inode if inode.kind != Kind::Directory => self.add(Item::File(*ino)).await?,
                    _ if changes_names => {}
                    new => {
                        let access = |it: Inode| (it.mode, it.uid, it.gid);
                        if self.tree.inode(*ino).await?.map(access) != Some(access(new)) {
                            self.add_access_to(*ino).await?;
                        }
                    }
                },
                Step::Set(Key::Xattr { ino, name }, _) if name == ACCESS_ACL && !changes_names => {
                    self.add_access_to(*ino).await?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Who may enter a directory decides what git finds below it.
    async fn add_access_to(&mut self, ino: Ino) -> Result<()> {
        match self.tree.links(ino).await?.first() {
            Some(link) => self.add_tree(self.tree.path_of(link).await?, ino).await,
            None => self.add(Item::Path(Bytes::new())).await,
        }
    }

    /// Adds `path`, and the path that everything in `ino` would have if `ino` were there.
    async fn add_tree(&mut self, path: Vec<u8>, ino: Ino) -> Result<()> {
        let mut left = Vec::from_iter((!is_inside_git_dir(&path)).then_some((path, Some(ino))));
        while let Some((path, dir)) = left.pop().filter(|_| !self.overflows) {
            if let Some(dir) = dir.filter(|_| !is_inside_git_dir(&join(&path, b""))) {
                for it in self.tree.entries_in(&Key::entries_of(dir), LISTING_MAX).await? {
                    if it.name == GIT_DIR {
                        // It may have been outside the work tree when that was last searched.
                        self.add_in(STANDING, Item::File(dir)).await?;
                    }
                    let dir = (it.entry.kind == Kind::Directory).then_some(it.entry.ino);
                    left.push((join(&path, &it.name), dir));
                }
                self.overflows |= left.len() >= LISTING_MAX;
            }
            self.add(Item::Path(path.into())).await?;
        }
        Ok(())
    }

    async fn add(&mut self, item: Item) -> Result<()> {
        self.add_in(self.head.generation, item).await
    }

    async fn add_in(&mut self, generation: u64, item: Item) -> Result<()> {
        if !self.tree.journal_has(generation, &item).await? {
            let bytes = item.key(generation).encode().len();
            if self.items.insert((generation, item)) {
                self.head.bytes += bytes;
            }
            self.overflows |= bytes > KEY_BYTES_MAX || self.head.bytes > JOURNAL_BYTES_MAX;
        }
        Ok(())
    }
}
