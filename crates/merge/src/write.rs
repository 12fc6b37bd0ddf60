//! Turns a merged table into edits of the target's map.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use forklog_core::{Edits, Error, Result, Timestamp};
use forklog_tree::{Entry, Ino, Inode, Key, Kind, Numbering, Tree};

use crate::dates::{Date, Dates};
use crate::file::File;
use crate::inodes::{Placed, UNNUMBERED, place};
use crate::path::split;
use crate::row::Rows;

/// A merge with no conflict, which lacks only its time.
pub struct Rewrite {
    rows: Rows,
    placed: Vec<Placed>,
    dates: Dates,
    /// The target's, which numbers the inodes that are new to it.
    numbering: Numbering,
}

/// The keys that the rows stand for in one tree.
type Items = BTreeMap<Bytes, Bytes>;
/// What each path with a row names in one tree.
type Names<'a> = BTreeMap<&'a [u8], Entry>;

impl Rewrite {
    pub(crate) async fn new(target: &Tree, rows: Rows, dates: Dates) -> Result<Self> {
        let mut placed = place(&rows);
        let numbering = give_ids(&mut placed, target).await?;
        Ok(Self { rows, placed, dates, numbering })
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

    /// Of several names, the one that is most likely an input decides.
    fn date_of(&self, placed: &Placed) -> Date {
        let date = |path| self.dates.changed.get(path).copied().unwrap_or(Date::Stamp);
        placed.paths.iter().map(date).max().unwrap_or(Date::Stamp)
    }

    /// In key order.
    pub fn edits(&self, stamp: Timestamp) -> Result<Edits> {
        let targets =
            || self.rows.iter().filter_map(|(path, row)| Some((path, row.target.as_ref()?)));
        let old_files: BTreeMap<Ino, &File> = targets().map(|(_, it)| (it.ino, &**it)).collect();
        let old_names: Names = targets().map(|(path, it)| (&path[..], entry(it.ino, it))).collect();

        let mut new_names = Names::new();
        for placed in &self.placed {
            let ino = placed.ino.expect("every inode was given an id");
            new_names.extend(placed.paths.iter().map(|it| (&it[..], entry(ino, &placed.file))));
        }

        let (mut old, mut new) = (Items::new(), Items::new());
        let directories = Directories::write(&old_names, &new_names, &mut old, &mut new)?;
        for file in old_files.values() {
            write_file(&mut old, file.ino, &file.inode, file);
        }
        let (mut numbering, time_of) = (self.numbering, self.dates.times(stamp));
        let stamp = time_of(Date::Stamp);
        for (ino, (inode, date)) in &self.dates.unchanged {
            if !old_files.contains_key(ino) {
                let inode = Inode { mtime: time_of(*date), ctime: stamp, ..*inode };
                new.insert(Key::Inode(*ino).encode(), inode.encode());
            }
        }
        for placed in &self.placed {
            let ino = new_names[&placed.paths[0][..]].ino;
            let before = old_files.get(&ino).copied();
            let file = &placed.file;
            let mut inode = file.inode;
            (inode.number, inode.btime) = match before {
                Some(before) => (before.inode.number, before.inode.btime),
                None if file.ino == UNNUMBERED => (Some(numbering.take()), Some(stamp)),
                None => (Some(numbering.take()), inode.btime),
            };
            inode.nlink = match file.is_dir() {
                true => directories.link_count(ino, before),
                false => placed.paths.len() as u32,
            };
            if placed.is_changed || directories.edited.contains(&ino) {
                (inode.mtime, inode.ctime) = (time_of(self.date_of(placed)), stamp);
            } else if let Some((_, date)) = self.dates.unchanged.get(&file.ino) {
                (inode.mtime, inode.ctime) = (time_of(*date), stamp);
            } else if before.is_none_or(|before| before.inode != inode) {
                inode.ctime = stamp;
            }
            write_file(&mut new, ino, &inode, file);
        }
        if numbering != self.numbering {
            new.insert(Key::NextNumber.encode(), numbering.encode());
        }

        let removed =
            old.keys().filter(|key| !new.contains_key(*key)).map(|key| (key.clone(), None));
        let written = new.iter().filter(|(key, value)| old.get(*key) != Some(value));
        let written = written.map(|(key, value)| (key.clone(), Some(value.clone())));
        Ok(BTreeMap::from_iter(removed.chain(written)).into_iter().collect())
    }
}

/// Gives new ids to the few inodes that cannot keep the one that they had.
async fn give_ids(placed: &mut [Placed], target: &Tree) -> Result<Numbering> {
    let kept = BTreeSet::from_iter(placed.iter().filter_map(|it| it.ino));
    let mut numbering = Numbering::of(target).await?;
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
    edited: BTreeSet<Ino>,
    subdirectories_gained: BTreeMap<Ino, i32>,
}

impl Directories {
    /// Writes the entries and back-links of both trees.
    fn write(
        old_names: &Names,
        new_names: &Names,
        old: &mut Items,
        new: &mut Items,
    ) -> Result<Self> {
        let mut directories = Self::default();
        let mut entries = BTreeSet::new();
        for (names, items, sign) in [(old_names, old, -1), (new_names, new, 1)] {
            for (path, entry) in names {
                let Some((dir, name)) = split(path) else { continue };
                let parent = names.get(dir).filter(|it| it.kind == Kind::Directory);
                let parent = parent.ok_or_else(|| Error::internal("a merge lost a directory"))?.ino;
                let (ino, bytes) = (entry.ino, Bytes::copy_from_slice(name));
                items.insert(Key::Link { ino, parent, name: bytes.clone() }.encode(), Bytes::new());
                items.insert(Key::Entry { dir: parent, name: bytes }.encode(), entry.encode());
                if entry.kind == Kind::Directory {
                    *directories.subdirectories_gained.entry(parent).or_default() += sign;
                }
                // Only the entries that one tree lacks are left.
                if !entries.remove(&(parent, name, ino)) {
                    entries.insert((parent, name, ino));
                }
            }
        }
        directories.edited.extend(entries.into_iter().map(|(parent, _, _)| parent));
        Ok(directories)
    }

    fn link_count(&self, dir: Ino, before: Option<&File>) -> u32 {
        let gained = self.subdirectories_gained.get(&dir).copied().unwrap_or(0);
        before.map_or(2, |before| before.inode.nlink).saturating_add_signed(gained)
    }
}

fn entry(ino: Ino, file: &File) -> Entry {
    Entry { ino, kind: file.inode.kind }
}

fn write_file(items: &mut Items, ino: Ino, inode: &Inode, file: &File) {
    let mut put = |key: Key, value| items.insert(key.encode(), value);
    put(Key::Inode(ino), inode.encode());
    for (name, value) in &file.xattrs {
        put(Key::Xattr { ino, name: name.clone() }, value.clone());
    }
    if let Some(target) = &file.link_target {
        put(Key::Target(ino), target.clone());
    }
    for (offset, extent) in &file.extents {
        put(Key::Extent { ino, offset: *offset }, extent.encode());
    }
}
