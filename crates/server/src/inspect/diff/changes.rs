//! Finds the paths at which two trees differ, at a cost that follows the number of changes.
//!
//! The difference between the two maps says which inodes changed. Following their links upwards
//! marks, in each directory that both trees have, the names that lead to a change. One walk from the
//! root then visits only those names, and lists in full any directory that differs between the
//! trees as a whole: one that was made, removed or moved. No step holds a whole path for each name.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result};
use forklog_tree::{Difference, Entry, Ino, Key, Kind, Quoted, Tree};
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};

use super::compare::same_inode;
use super::git::GitView;

/// Twice what a system call takes. Without a limit, an answer grows as the square of the depth.
const PATH_BYTES_MAX: usize = 8 << 10;
/// About a million changes. A list must fit in the cache, or each page would compute it again.
pub const LIST_BYTES_MAX: u64 = 112 << 20;
/// What a name costs besides its own bytes, in the finished list and while that is being made.
const LISTED_NAME_BYTES: u64 = 96;
const NAME_COST_BYTES: u64 = 200;
const READS_AT_ONCE: usize = 32;

/// What one name stands for in the old tree and in the new.
pub type Entries = [Option<Entry>; 2];

/// The changes in the order of their paths' bytes.
#[derive(Default)]
pub struct ChangeList {
    /// Each directory on the way to a change: the index of the one above it, and its name.
    dirs: Vec<(Option<usize>, Bytes)>,
    pub changes: Vec<Change>,
    pub memory_bytes: u64,
}

pub struct Change {
    dir: Option<usize>,
    name: Bytes,
    pub entries: Entries,
    /// Whether a patch was asked for, and git would have this path in it.
    pub is_in_patch: bool,
}

impl ChangeList {
    /// `only` has the paths to look at and under. The empty path is the root.
    pub async fn find(
        trees: [&Tree; 2],
        only: &BTreeSet<Vec<u8>>,
        git: Option<&GitView>,
        job: &Reservation,
    ) -> Result<Self> {
        let marked = mark(trees, job).await?;
        let (list, steps, path) = (Self::default(), Vec::new(), Vec::new());
        let mut walk = Walk { trees, only, git, job, marked, list, steps, path };
        let root = Change { dir: None, name: Bytes::new(), entries: ROOTS, is_in_patch: false };
        let (is_wanted, is_in_patch) = (only.contains(&b""[..]), git.is_some());
        if is_wanted {
            walk.list.changes.push(root);
        }
        walk.enter(Dir { index: None, path_len: 0, is_wanted, is_in_patch }, ROOTS).await?;
        while let Some(step) = walk.steps.pop() {
            walk.take(step).await?;
        }
        let mut list = walk.list;
        list.drop_unchanged(trees).await?;
        Ok(list)
    }

    pub fn path_of(&self, change: &Change) -> Vec<u8> {
        let (mut names, mut dir) = (vec![&change.name[..]], change.dir);
        while let Some((above, name)) = dir.map(|index| &self.dirs[index]) {
            names.push(name);
            dir = *above;
        }
        names.reverse();
        names.join(&b'/')
    }

    /// Compares each pair of inodes once, however many names it has.
    async fn drop_unchanged(&mut self, trees: [&Tree; 2]) -> Result<()> {
        let pair = |change: &Change| Some([change.entries[0]?.ino, change.entries[1]?.ino]);
        let pairs = BTreeSet::from_iter(self.changes.iter().filter_map(pair));
        let compare = |inos| async move { Ok(same_inode(trees, inos).await?.then_some(inos)) };
        let compared = stream::iter(pairs).map(compare).buffered(READS_AT_ONCE);
        let same: BTreeSet<_> = compared.try_filter_map(async |it| Ok(it)).try_collect().await?;
        self.changes.retain(|change| pair(change).is_none_or(|inos| !same.contains(&inos)));
        self.changes.shrink_to_fit();
        self.dirs.shrink_to_fit();
        Ok(())
    }
}

const ROOTS: Entries = [Some(Entry::ROOT); 2];

/// For each directory that both trees have, the names in it that lead to a change.
type Marked = BTreeMap<(Ino, Bytes), Entries>;

async fn mark([old, new]: [&Tree; 2], job: &Reservation) -> Result<Marked> {
    let (mut marked, mut changed) = (Marked::new(), BTreeSet::new());
    let (mut differences, mut in_one_tree) = (old.raw().differences(new.raw()), None);
    while let Some(batch) = differences.try_next().await? {
        let mut cost = 0;
        for Difference { key, old, new } in batch {
            let key = Key::decode(&key)?;
            // An inode's own key comes first. One that was made or removed is found by its names.
            if matches!(key, Key::Inode(_)) && (old.is_none() || new.is_none()) {
                in_one_tree = Some(key.ino());
            }
            if in_one_tree == Some(key.ino()) || matches!(key, Key::Link { .. }) {
                continue;
            }
            cost += NAME_COST_BYTES * u64::from(changed.insert(key.ino()));
            if let Key::Entry { dir, name } = key {
                let entry = |value: Option<Bytes>| value.as_deref().map(Entry::decode).transpose();
                cost += NAME_COST_BYTES + name.len() as u64;
                marked.insert((dir, Bytes::copy_from_slice(&name)), [entry(old)?, entry(new)?]);
            }
        }
        job.charge(cost).await?;
        tokio::task::yield_now().await;
    }

    let mut level = Vec::from_iter(changed.iter().copied());
    while !level.is_empty() {
        let read = |ino| async move { Ok((ino, try_join(new.inode(ino), new.links(ino)).await?)) };
        let mut read = stream::iter(std::mem::take(&mut level)).map(read).buffered(READS_AT_ONCE);
        while let Some::<(Ino, _)>((ino, (inode, links))) = read.try_next().await? {
            let Some(entry) = inode.map(|inode| Entry { ino, kind: inode.kind }) else { continue };
            for link in links {
                job.charge(NAME_COST_BYTES + link.name.len() as u64).await?;
                let name = Bytes::copy_from_slice(&link.name);
                marked.entry((link.parent, name)).or_insert([Some(entry); 2]);
                level.extend(changed.insert(link.parent).then_some(link.parent));
            }
            tokio::task::coop::consume_budget().await;
        }
    }
    Ok(marked)
}

struct Walk<'a> {
    trees: [&'a Tree; 2],
    only: &'a BTreeSet<Vec<u8>>,
    git: Option<&'a GitView>,
    job: &'a Reservation,
    marked: Marked,
    list: ChangeList,
    /// The last is taken first.
    steps: Vec<Step>,
    /// That of the current step. It starts with the path of every directory that has steps left.
    path: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Dir {
    /// Its place in [`ChangeList::dirs`]. The root has none.
    index: Option<usize>,
    /// With the slash that follows it.
    path_len: usize,
    /// Whether the caller asked for all of it.
    is_wanted: bool,
    is_in_patch: bool,
}

/// A name, or what lies below it. These are apart because `a b` sorts between `a` and `a/b`.
struct Step {
    dir: Dir,
    name: Bytes,
    is_below: bool,
    entries: Entries,
}

impl Step {
    fn order(&self) -> impl Iterator<Item = &u8> {
        self.name.iter().chain(self.is_below.then_some(&b'/'))
    }
}

impl Walk<'_> {
    /// Adds the steps for a directory, which one of the trees may lack.
    async fn enter(&mut self, dir: Dir, entries: Entries) -> Result<()> {
        let mut names: BTreeMap<Bytes, Entries> = BTreeMap::new();
        match entries {
            [Some(old), Some(new)] if old == new => {
                let own = self.marked.range((old.ino, Bytes::new())..);
                let own = own.take_while(|((dir, _), _)| *dir == old.ino);
                names.extend(own.map(|((_, name), entries)| (name.clone(), *entries)));
            }
            _ => {
                for side in [0, 1] {
                    let Some(Entry { ino, .. }) = entries[side] else { continue };
                    let tree = self.trees[side];
                    for it in tree.entries_within(ino, self.job, NAME_COST_BYTES).await? {
                        names.entry(it.name).or_default()[side] = Some(it.entry);
                    }
                }
            }
        }
        let start = self.steps.len();
        for (name, entries) in names {
            let dirs = entries.map(|entry| entry.filter(|entry| entry.kind == Kind::Directory));
            if dirs != [None; 2] {
                self.steps.push(Step { dir, name: name.clone(), is_below: true, entries: dirs });
            }
            self.steps.push(Step { dir, name, is_below: false, entries });
        }
        self.steps[start..].sort_by(|a, b| b.order().cmp(a.order()));
        Ok(())
    }

    async fn take(&mut self, Step { dir, name, is_below, entries }: Step) -> Result<()> {
        tokio::task::coop::consume_budget().await;
        self.path.truncate(dir.path_len);
        self.path.extend(&name);
        let is_wanted = dir.is_wanted || self.only.contains(&self.path);
        if !(is_wanted || is_below && self.leads_to_wanted()) {
            return Ok(());
        }
        let is_in_patch = match self.git {
            Some(git) if dir.is_in_patch => git.would_patch(&self.path, entries).await?,
            _ => false,
        };
        self.list.memory_bytes += LISTED_NAME_BYTES + name.len() as u64;
        self.check_limits()?;
        if !is_below {
            self.list.changes.push(Change { dir: dir.index, name, entries, is_in_patch });
            return Ok(());
        }
        self.list.dirs.push((dir.index, name));
        self.path.push(b'/');
        let (index, path_len) = (Some(self.list.dirs.len() - 1), self.path.len());
        self.enter(Dir { index, path_len, is_wanted, is_in_patch }, entries).await
    }

    fn leads_to_wanted(&self) -> bool {
        let below = [&self.path[..], b"/"].concat();
        self.only.range(below.clone()..).next().is_some_and(|path| path.starts_with(&below))
    }

    fn check_limits(&self) -> Result<()> {
        let cause = if self.path.len() > PATH_BYTES_MAX {
            format!("the path {} is longer than {PATH_BYTES_MAX} bytes", Quoted(&self.path))
        } else if self.list.memory_bytes > LIST_BYTES_MAX {
            format!("the names that differ take more than {} MiB", LIST_BYTES_MAX >> 20)
        } else {
            return Ok(());
        };
        Err(Error::invalid(cause).with_hint("name the paths to compare"))
    }
}
