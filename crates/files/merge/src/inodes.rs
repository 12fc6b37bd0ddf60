//! Gathers the paths of a result into inodes, so that hard links survive and no others appear.
//!
//! Paths that name the same inode on each side and end with the same bytes form a [`Group`], and
//! then each side's new links join groups. What a path holds is decided before this, and stays.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use forklog_tree::Ino;

use crate::file::File;
use crate::path::Path;
use crate::row::{Outcome, Row, Rows, Side};

/// What the merge itself creates has this number, which no tree uses, until it gets its own.
pub const UNNUMBERED: Ino = Ino(0);

/// One inode of the result.
pub struct Placed {
    pub file: Arc<File>,
    /// `None` if it needs a new number.
    pub ino: Option<Ino>,
    pub paths: Vec<Path>,
    /// Whether one of its paths holds other than it does in the target.
    pub is_changed: bool,
}

type Named<'a> = (&'a Path, &'a Row);

/// Paths that will be one inode. The first decides what it holds.
#[derive(Default)]
struct Group<'a> {
    named: Vec<Named<'a>>,
    /// The inodes that they named in the ancestors. Two groups that share one were once linked,
    /// and a side has broken that link.
    origins: BTreeSet<Ino>,
}

pub fn place(rows: &Rows) -> Vec<Placed> {
    let (alone, linkable): (Vec<Named>, Vec<Named>) = rows
        .iter()
        .filter(|(_, row)| row.result().is_some())
        .partition(|(_, row)| row.result().is_some_and(|it| it.is_dir() || it.ino == UNNUMBERED));
    let mut groups = group(linkable);
    join_new_links(&mut groups);
    groups.extend(alone.into_iter().map(|it| Group { named: vec![it], ..Group::default() }));
    groups.retain(|group| !group.named.is_empty());
    number(groups)
}

/// Those that are one inode on both sides come first, so that they keep its number.
fn group(mut named: Vec<Named>) -> Vec<Group> {
    named.sort_by_key(|(_, row)| shared_ino(row).is_none());
    let mut groups: Vec<Group> = Vec::new();
    let mut by_inodes: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for (path, row) in named {
        let alike = by_inodes.entry(Side::BOTH.map(|side| ino_in(row, side))).or_default();
        let ends_alike = |other: &Row| !row.differs || row.outcome == other.outcome;
        let index =
            alike.iter().copied().find(|&it| ends_alike(groups[it].row())).unwrap_or_else(|| {
                alike.push(groups.len());
                groups.push(Group::default());
                groups.len() - 1
            });
        groups[index].named.push((path, row));
        groups[index].origins.extend(row.ancestor_inos.iter().filter(|_| owner(row).is_none()));
    }
    groups
}

/// Joins the groups that hold one side's version of one inode, unless that would mend a broken
/// link. A group that joins another is left empty.
fn join_new_links(groups: &mut [Group]) {
    let rows = Vec::from_iter(groups.iter().map(Group::row));
    let mut joined_to = Vec::from_iter(0..groups.len());
    for side in Side::BOTH {
        let mut firsts = BTreeMap::new();
        for (index, row) in rows.iter().enumerate().filter(|(_, row)| row.ends_as(side)) {
            let Some(ino) = ino_in(row, side) else { continue };
            let first = *firsts.entry(ino).or_insert(index);
            let [a, b] = [first, index].map(|it| find_root(&mut joined_to, it));
            let (into, from) = (a.min(b), a.max(b));
            if into != from && groups[into].origins.is_disjoint(&groups[from].origins) {
                let Group { named, origins } = mem::take(&mut groups[from]);
                groups[into].named.extend(named);
                groups[into].origins.extend(origins);
                joined_to[from] = into;
            }
        }
    }
}

fn find_root(joined_to: &mut [usize], mut index: usize) -> usize {
    while joined_to[index] != index {
        joined_to[index] = joined_to[joined_to[index]];
        index = joined_to[index];
    }
    index
}

/// Where several want one number, it stays with the one that has it at the same path in the target.
fn number(mut groups: Vec<Group>) -> Vec<Placed> {
    groups.sort_by_cached_key(|group| {
        let wanted = group.wanted_numbers()[0];
        !group.named.iter().any(|(_, row)| row.target.as_ref().map(|it| it.ino) == wanted)
    });
    let mut placed = Vec::from_iter(groups.iter().map(Group::placed));
    let mut taken = BTreeSet::from([UNNUMBERED]);
    for choice in 0..2 {
        for (group, it) in groups.iter().zip(&mut placed).filter(|(_, it)| it.ino.is_none()) {
            it.ino = group.wanted_numbers()[choice].filter(|ino| taken.insert(*ino));
        }
    }
    placed
}

impl<'a> Group<'a> {
    fn row(&self) -> &'a Row {
        self.named[0].1
    }

    /// What does not change keeps the target's times and chunks.
    fn file(&self) -> &'a Arc<File> {
        let row = self.row();
        let kept = row.target.as_ref().filter(|_| !row.changes_target());
        kept.or(row.result()).expect("only paths with a result are grouped")
    }

    /// Best first.
    fn wanted_numbers(&self) -> [Option<Ino>; 2] {
        let (row, file) = (self.row(), self.file());
        match row.target.as_ref().filter(|old| old.is_dir() && file.is_dir()) {
            // A directory that stays keeps its number, so that what is in it need not move.
            Some(dir) => [Some(dir.ino), None],
            None => [Some(file.ino), ino_in(row, Side::Source).filter(|_| !row.differs)],
        }
    }

    fn placed(&self) -> Placed {
        Placed {
            file: self.file().clone(),
            ino: None,
            paths: self.named.iter().map(|(path, _)| (*path).clone()).collect(),
            is_changed: self.named.iter().any(|(_, row)| row.changes_target()),
        }
    }
}

/// The side whose bytes the policy chose for a path. Only that side's links count for it.
fn owner(row: &Row) -> Option<Side> {
    match row.outcome {
        // Two names that the source has linked would otherwise end with one time between them.
        Outcome::Take(Side::Target) if row.bound_to == Some(Side::Target) => Some(Side::Target),
        Outcome::Take(side) if row.differs && (row.is_excluded || row.rule.is_some()) => Some(side),
        _ => None,
    }
}

fn ino_in(row: &Row, side: Side) -> Option<Ino> {
    let counts = owner(row).is_none_or(|owner| owner == side);
    row.version(side).as_ref().filter(|_| counts).map(|file| file.ino)
}

fn shared_ino(row: &Row) -> Option<Ino> {
    ino_in(row, Side::Source).filter(|ino| Some(*ino) == ino_in(row, Side::Target))
}
