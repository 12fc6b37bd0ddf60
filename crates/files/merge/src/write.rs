//! Turns a merged table into edits of the target's map.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Edits, Error, Result, Snapshot, Timestamp, compute};
use forklog_tree::{Entry, Ino, Inode, Key, Kind, LINKS_MAX, Numbering, Tree};

use crate::dates::{Date, Dates};
use crate::file::File;
use crate::files::Files;
use crate::inodes::{Placed, UNNUMBERED, place};
use crate::path::split;
use crate::read_set::ReadSet;
use crate::row::Rows;

/// A merge with no conflict, which lacks only its time.
pub struct Rewrite {
    rows: Rows,
    placed: Vec<Placed>,
    dates: Dates,
    /// The target's, which numbers the inodes that are new to it.
    numbering: Numbering,
    target: Tree,
    reads: ReadSet,
    ancestor: Snapshot,
}

/// Each side may have given a file names up to the limit. One that was imported with more may keep them.
fn check_links(Placed { file, paths, .. }: &Placed) -> Result<()> {
    if paths.len() <= LINKS_MAX.max(file.inode.nlink) as usize {
        return Ok(());
    }
    let (first, count) = (paths[0].escape_ascii(), paths.len());
    Err(Error::invalid(format!("{first} would have {count} hard links, of at most {LINKS_MAX}"))
        .with_hint("leave some of the source's names out with --exclude"))
}

/// Keys with their values, as one tree has them.
type Items = Vec<(Bytes, Bytes)>;
type Edit = (Bytes, Option<Bytes>);

impl Rewrite {
    pub(crate) async fn new(
        target: &Files,
        rows: Rows,
        dates: Dates,
        ancestor: Snapshot,
    ) -> Result<Self> {
        let (mut placed, rows) = compute(move || (place(&rows), rows)).await;
        placed.iter().try_for_each(check_links)?;
        // A file's names may have parted into many inodes, and each gets its own keys.
        let written = placed.iter().filter(|it| it.is_changed || it.ino != Some(it.file.ino));
        target.job().charge(written.map(|it| 2 * it.file.weight()).sum()).await?;
        let (reads, target) = target.finish();
        let numbering = give_ids(&mut placed, &target).await?;
        Ok(Self { rows, placed, dates, numbering, target, reads, ancestor })
    }

    /// One of the common ancestors. The stamp must follow what each side has written since.
    pub fn ancestor(&self) -> &Snapshot {
        &self.ancestor
    }

    pub(crate) fn has_read_everything(&self) -> bool {
        self.reads.is_everything()
    }

    /// The same merge into the target after these later records, unless they change what it read.
    pub(crate) async fn after(mut self, records: &[Edits]) -> Result<Option<Self>> {
        let Some(directories) = self.reads.directories_changed_by(records)? else {
            return Ok(None);
        };
        for dir in self.rows.values_mut().filter_map(|row| row.target.as_mut()) {
            let Some(&inode) = directories.get(&dir.ino) else { continue };
            let facts = |it: &Inode| (it.kind, it.mode, it.uid, it.gid, it.size, it.rdev);
            if facts(&inode) != facts(&dir.inode) {
                return Ok(None);
            }
            Arc::make_mut(dir).inode = inode;
            self.dates.unchanged.entry(dir.ino).and_modify(|(old, _)| *old = inode);
        }
        self.placed = place(&self.rows);
        // This runs in the merge's turn. Unless it must find unused ids, it needs only one key.
        let (needs_ids, next) =
            (self.placed.iter().any(|it| it.ino.is_none()), Key::NextNumber.encode());
        let edits = records.iter().flat_map(|edits| edits.0.iter());
        self.target.raw_mut().extend(edits.filter(|(key, _)| needs_ids || *key == next).cloned());
        self.numbering = give_ids(&mut self.placed, &self.target).await?;
        Ok(Some(self))
    }

    /// The whole seconds in which files were written that this replaces by others of their size.
    pub fn seconds_to_avoid(&self) -> BTreeSet<i64> {
        let mut seconds = self.dates.seconds_to_avoid.clone();
        for placed in self.placed.iter().filter(|it| it.is_changed && !it.file.is_dir()) {
            let replaced = placed.paths.iter().filter_map(|path| self.rows[path].target.as_ref());
            let same_sized = replaced.filter(|old| old.inode.size == placed.file.inode.size);
            seconds.extend(same_sized.map(|old| old.inode.mtime.seconds));
        }
        seconds
    }

    /// The edits in key order.
    pub fn edits(self, stamp: Timestamp) -> Result<Edits> {
        let Self { rows, placed, dates, mut numbering, .. } = self;
        let mut edits = Vec::new();
        let directories = Directories::write(&rows, &placed, &mut edits)?;
        let targets = rows.into_values().filter_map(|row| row.target);
        let mut old_files: HashMap<Ino, Arc<File>> = targets.map(|it| (it.ino, it)).collect();

        let (times, unused) = (dates.times(stamp), numbering);
        let stamp = times.stamp;
        let renewed =
            |ino| dates.unchanged.get(&ino).map(|(inode, date)| times.of(*date, inode.mtime));
        for (ino, (inode, _)) in &dates.unchanged {
            if let Some(mtime) = renewed(*ino).filter(|_| !old_files.contains_key(ino)) {
                let inode = Inode { mtime, ctime: stamp, ..*inode };
                edits.push((Key::Inode(*ino).encode(), Some(inode.encode())));
            }
        }
        for Placed { file, ino, paths, is_changed } in placed {
            let ino = ino.expect("every inode was given an id");
            let before = old_files.remove(&ino);
            let (before, mut inode) = (before.as_deref(), file.inode);
            (inode.number, inode.btime) = match before {
                Some(before) => (before.inode.number, before.inode.btime),
                None if file.ino == UNNUMBERED => (Some(numbering.take()), Some(stamp)),
                None => (Some(numbering.take()), inode.btime),
            };
            inode.nlink = match file.is_dir() {
                true => directories.link_count(ino, before),
                false => paths.len() as u32,
            };
            if is_changed || directories.edited.contains(&ino) {
                let own = before.map_or(inode.mtime, |before| before.inode.mtime);
                (inode.mtime, inode.ctime) = (times.of(dates.of(&paths), own), stamp);
            } else if let Some(mtime) = match dates.of(&paths) {
                // One of the target's ignored files may part into several, each with its own time.
                Date::At(time) => Some(time).filter(|time| *time != inode.mtime),
                _ => renewed(file.ino),
            } {
                (inode.mtime, inode.ctime) = (mtime, stamp);
            } else if before.is_none_or(|before| before.inode != inode) {
                inode.ctime = stamp;
            }
            let old = before.map(|it| items_of(ino, &it.inode, it)).unwrap_or_default();
            subtract(old, items_of(ino, &inode, &file), &mut edits);
        }
        for (ino, removed) in old_files {
            subtract(items_of(ino, &removed.inode, &removed), Items::new(), &mut edits);
        }
        if numbering != unused {
            edits.push((Key::NextNumber.encode(), Some(numbering.encode())));
        }
        edits.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        Ok(edits.into_iter().collect())
    }
}

/// Gives new ids to the few inodes that cannot keep the one that they had.
async fn give_ids(placed: &mut [Placed], target: &Tree) -> Result<Numbering> {
    let mut numbering = Numbering::of(target).await?;
    if placed.iter().all(|it| it.ino.is_some()) {
        return Ok(numbering);
    }
    let kept: HashSet<Ino> = placed.iter().filter_map(|it| it.ino).collect();
    // Two merges can then choose the same id only for the same path.
    let mut paths = DefaultHasher::new();
    placed.iter().filter(|it| it.ino.is_none()).for_each(|it| it.paths.hash(&mut paths));
    let writer = paths.finish();
    for it in placed.iter_mut().filter(|it| it.ino.is_none()) {
        it.ino = Some(numbering.take_with_id(target, writer, |ino| kept.contains(&ino)).await?.1);
    }
    Ok(numbering)
}

/// What happens to directories because of what is in them.
#[derive(Default)]
struct Directories {
    edited: HashSet<Ino>,
    subdirectories_gained: HashMap<Ino, i32>,
}

/// One name in one directory, and what it stands for.
type Name<'a> = (Ino, &'a [u8], Ino, Kind);

impl Directories {
    /// Writes the entries and back-links that only one of the target and the result has.
    fn write(rows: &Rows, placed: &[Placed], edits: &mut Vec<Edit>) -> Result<Self> {
        let old = rows.iter().filter_map(|(path, row)| {
            let file = row.target.as_ref()?;
            Some((&path[..], file.ino, file.inode.kind))
        });
        let new = placed.iter().flat_map(|it| {
            let ino = it.ino.expect("every inode was given an id");
            it.paths.iter().map(move |path| (&path[..], ino, it.file.inode.kind))
        });
        let (old, new) = (names(old)?, names(new)?);

        let mut directories = Self::default();
        let mut items_only_in = |own: &[Name], other: &[Name], sign| {
            let mut items = Items::new();
            for &(parent, name, ino, kind) in
                own.iter().filter(|it| other.binary_search(it).is_err())
            {
                let name = Bytes::copy_from_slice(name);
                items.push((Key::Link { ino, parent, name: name.clone() }.encode(), Bytes::new()));
                items.push((
                    Key::Entry { dir: parent, name }.encode(),
                    Entry { ino, kind }.encode(),
                ));
                directories.edited.insert(parent);
                if kind == Kind::Directory {
                    *directories.subdirectories_gained.entry(parent).or_default() += sign;
                }
            }
            items
        };
        subtract(items_only_in(&old, &new, -1), items_only_in(&new, &old, 1), edits);
        Ok(directories)
    }

    fn link_count(&self, dir: Ino, before: Option<&File>) -> u32 {
        let gained = self.subdirectories_gained.get(&dir).copied().unwrap_or(0);
        before.map_or(2, |before| before.inode.nlink).saturating_add_signed(gained)
    }
}

/// The names, in order, of paths that come with all the directories above them.
fn names<'a>(paths: impl Iterator<Item = (&'a [u8], Ino, Kind)> + Clone) -> Result<Vec<Name<'a>>> {
    let dirs = paths.clone().filter(|(_, _, kind)| *kind == Kind::Directory);
    let dirs: HashMap<&[u8], Ino> = dirs.map(|(path, ino, _)| (path, ino)).collect();
    let mut names = Vec::new();
    for (path, ino, kind) in paths {
        let Some((dir, name)) = split(path) else { continue };
        let parent = dirs.get(dir).ok_or_else(|| Error::internal("a merge lost a directory"))?;
        names.push((*parent, name, ino, kind));
    }
    names.sort_unstable();
    Ok(names)
}

fn items_of(ino: Ino, inode: &Inode, file: &File) -> Items {
    let mut items = vec![(Key::Inode(ino).encode(), inode.encode())];
    for (name, value) in &file.xattrs {
        items.push((Key::Xattr { ino, name: name.clone() }.encode(), value.clone()));
    }
    items.extend(file.link_target.iter().map(|it| (Key::Target(ino).encode(), it.clone())));
    for (offset, extent) in &file.extents {
        items.push((Key::Extent { ino, offset: *offset }.encode(), extent.encode()));
    }
    items
}

/// Adds the edits that turn `old` into `new`, in no order.
fn subtract(old: Items, new: Items, edits: &mut Vec<Edit>) {
    let mut old: HashMap<Bytes, Bytes> = old.into_iter().collect();
    for (key, value) in new {
        if old.is_empty() || old.remove(&key).as_ref() != Some(&value) {
            edits.push((key, Some(value)));
        }
    }
    edits.extend(old.into_keys().map(|key| (key, None)));
}
