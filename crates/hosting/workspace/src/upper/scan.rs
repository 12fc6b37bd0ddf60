//! Writes down how an upper differs from the last cut.
//!
//! Only the inodes whose ctimes have moved are read again. A new inode is found by its name, since the
//! directory that has got the name is one of those.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use forklog_tree::{Ino, Kind};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::clock::Reading;
use super::content::{Child, Content, Name};
use super::disk::{self, Stat};
use super::spool::{Attributes, Change, Spool};
use super::{Changes, Id, Known, Look, Upper, blocks};

/// A smaller copy of an inherited file is spooled whole, and compared with the tree when it is applied.
const LARGE_COPY_BYTES: u64 = 16 << 20;

/// What programs may be doing during a read.
#[derive(Clone, Copy)]
pub enum Way<'a> {
    Idle,
    /// They may have the mappings that this look has found.
    After(&'a Look),
    /// They may be in calls, and any change from this time on spoils the read.
    Unfrozen(Reading),
}

struct Scan<'a> {
    upper: &'a Upper,
    changes: Changes,
    /// Those that have been read but for their names.
    directories: Vec<u32>,
    has_new_copies: bool,
    way: Way<'a>,
}

pub fn read(upper: &Upper, spool: Spool, way: Way<'_>) -> io::Result<Changes> {
    let (state, began) = (&upper.state, upper.clock.now());
    let (mut moved, mut gone, mut names) = (Vec::new(), BTreeSet::new(), state.names);
    let doubts = upper.doubts.lock().clone();
    upper.table.look_up(state.known.values().map(|it| (it.handle, it)), |known, ctime| {
        let is_sure =
            !state.read_at.may_recur(known.ctime, &began) && !doubts.contains(&known.handle.number);
        match ctime {
            Some(ctime) if ctime == known.ctime && is_sure => return,
            Some(_) => moved.push(known),
            None => drop(gone.insert(known.handle.number)),
        }
        names -= if known.kind == Kind::Directory { known.content.count() } else { 0 };
    })?;
    let changes = Changes {
        spool,
        seen: BTreeMap::new(),
        gone,
        doubts: BTreeSet::new(),
        wanted_layouts: Vec::new(),
        began,
        ended: began,
        serial: 0,
        made: state.made,
        names,
    };
    let mut scan = Scan { upper, changes, directories: Vec::new(), has_new_copies: false, way };
    for known in moved {
        // It has a name, so closing it on a frozen disk cannot be what deletes it.
        let inode = upper.disk.open(known.handle, known.kind)?;
        scan.read_inode(inode, Some(known))?;
    }
    while let Some(number) = scan.directories.pop() {
        scan.read_names(number)?;
    }
    scan.check_copies()?;
    Ok(Changes { ended: upper.clock.now(), ..scan.changes })
}

impl<'a> Scan<'a> {
    /// What the last cut saw of the inode that has this number now.
    fn earlier(&self, number: u32) -> Option<&'a Known> {
        self.upper.state.known.get(&number).filter(|_| !self.changes.gone.contains(&number))
    }

    /// What a name stands for. An inode that no cut has seen is read.
    fn child(&mut self, dir: &OwnedFd, found: &disk::Found) -> io::Result<Option<Child>> {
        let disk::Found { ref name, number, kind } = *found;
        if let Some(known) = self.changes.seen.get(&number).or_else(|| self.earlier(number)) {
            return Ok(Some(Child { id: known.id, kind: known.kind }));
        }
        if kind == Kind::CharDevice && disk::stat(dir, name)?.is_whiteout() {
            return Ok(None);
        }
        self.read_inode(disk::open(dir, name, kind)?, None).map(Some)
    }

    /// Reads all of it but a directory's names.
    fn read_inode(&mut self, inode: OwnedFd, earlier: Option<&Known>) -> io::Result<Child> {
        if let Way::Unfrozen(_) = self.way {
            disk::outwait_calls(&inode);
        }
        let stat = disk::stat(&inode, c"")?;
        match self.way {
            Way::Unfrozen(began) if !began.is_after(stat.ctime) => {
                return Err(io::Error::other("an inode changed during the read"));
            }
            Way::After(look) if stat.kind == Kind::File && look.doubts(&stat) => {
                self.changes.doubts.insert(stat.number);
            }
            _ => {}
        }
        let (kind, xattrs) = (stat.kind, disk::xattrs_of(&inode, stat.kind)?);
        let (handle, id) = match earlier {
            Some(earlier) => (earlier.handle, earlier.id),
            None => (disk::handle_of(&inode)?, self.identify(xattrs.origin, stat)?),
        };
        let target = (kind == Kind::Symlink)
            .then(|| rustix::fs::readlinkat(&inode, c"", []).map(|it| it.into_bytes().into()))
            .transpose()?;
        let attributes = Box::new(Attributes { stat, xattrs: xattrs.carried, target });
        let hash = self.hash(&postcard::to_stdvec(&attributes).expect("a vector has room")) as u64;
        let (mut content, mut differs) =
            (Content::default(), earlier.is_none_or(|it| it.attributes != hash));
        if kind == Kind::File {
            let is_unsound = self.upper.unsound.contains_key(&handle.number);
            let old = earlier.map(|it| if is_unsound { Vec::new() } else { it.content.blocks() });
            let blocks = self.read_data(id, inode, stat.size, old.as_deref())?;
            differs |= old.as_ref() != Some(&blocks);
            content = Content::of(&blocks);
        }
        if differs && id != Id::Index {
            self.changes.spool.push(Change::Attributes { id, attributes })?;
        }
        let known = Known { handle, id, kind, ctime: stat.ctime, attributes: hash, content };
        if self.changes.seen.insert(handle.number, known).is_some() {
            return Err(io::Error::other("a name moved while it was read"));
        }
        self.directories.extend((kind == Kind::Directory).then_some(handle.number));
        Ok(Child { id, kind })
    }

    fn identify(&mut self, origin: Option<u64>, stat: Stat) -> io::Result<Id> {
        if let Some(ino) = origin.and_then(|node| (self.upper.origins)(node)) {
            self.has_new_copies = true;
            return Ok(Id::Inherited(ino));
        }
        let id = Id::Made(self.changes.made);
        self.changes.made += 1;
        self.changes.spool.push(Change::Made { id, stat: Box::new(stat) }).map(|()| id)
    }

    /// Copies the blocks whose hashes are not among the `old` ones, and returns the new hashes.
    fn read_data(
        &mut self,
        id: Id,
        file: OwnedFd,
        size: u64,
        old: Option<&[(u64, u128)]>,
    ) -> io::Result<Vec<(u64, u128)>> {
        let fresh_copy = if let (Id::Inherited(ino), None) = (id, old) { Some(ino) } else { None };
        self.want_layout(fresh_copy, size);
        if !self.changes.wanted_layouts.is_empty() {
            return Ok(Vec::new());
        }
        // Reading ahead turns reserved space into data, so the runs are all found before any is read.
        let (runs, file) = (disk::data_runs(&file, size)?, File::from(file));
        let layout =
            self.upper.layouts.as_ref().zip(fresh_copy).and_then(|(all, ino)| all.get(&ino));
        let inherited = layout.map(|it| blocks::stretches_like(&file, size, it)).transpose()?;
        let (blocks, seed) = (blocks::blocks_in(&runs), self.upper.state.seed);
        let is_saved = |block: &Range<u64>, hash| match (old, &inherited) {
            (Some(old), _) => old.binary_search(&(block.start, hash)).is_ok(),
            (None, inherited) => inherited.as_ref().is_some_and(|it| blocks::covers(it, block)),
        };
        // Most of a large file that is not new is likely to be saved, and need only be hashed.
        let mut first_look = Vec::new();
        if blocks.len() > blocks::BLOCKS_PER_THREAD_MIN && (old.is_some() || inherited.is_some()) {
            let hash = |_: &_, bytes: &_| xxh3_128_with_seed(bytes, seed);
            first_look = blocks::digest_all(&file, &blocks, Clone::clone, hash)?;
        }
        let mut hashes = Vec::with_capacity(blocks.len());
        for (index, block) in blocks.iter().enumerate() {
            if let Some(&hash) = first_look.get(index).filter(|hash| is_saved(block, **hash)) {
                hashes.push((block.start, hash));
                continue;
            }
            let mut bytes = vec![0; (block.end - block.start) as usize];
            file.read_exact_at(&mut bytes, block.start)?;
            let (offset, hash) = (block.start, self.hash(&bytes));
            if !is_saved(block, hash) {
                self.changes.spool.push(Change::Data { id, offset, bytes: bytes.into() })?;
            }
            hashes.push((offset, hash));
        }
        // The hashes say where the data lies too, so with the same ones no data has become a hole.
        if fresh_copy.is_some() || old.is_some_and(|old| old != hashes) {
            for range in blocks::holes_among(&runs, size) {
                self.changes.spool.push(Change::Hole { id, range })?;
            }
        }
        Ok(hashes)
    }

    /// The hashes of the tree's chunks show what a large copy has kept. A read cannot wait for them, so
    /// it asks for them and is done again. The second read makes do with those that it has.
    fn want_layout(&mut self, fresh_copy: Option<Ino>, size: u64) {
        if size >= LARGE_COPY_BYTES && self.upper.layouts.is_none() {
            self.changes.wanted_layouts.extend(fresh_copy);
        }
    }

    fn read_names(&mut self, number: u32) -> io::Result<()> {
        let Known { handle, id, .. } = self.changes.seen[&number];
        let dir = self.upper.disk.open(handle, Kind::Directory)?;
        let room = self.upper.state.names_max.saturating_sub(self.changes.names);
        let mut new = Vec::new();
        for found in disk::list(&dir, room)? {
            // A hard link's copy may have no name but that in the index, while lower names still show it.
            // The index also holds overlayfs's scratch files, whose names start with `#`.
            if id != Id::Index || !found.name.to_bytes().starts_with(b"#") {
                new.push(Name { child: self.child(&dir, &found)?, name: found.name });
            }
        }
        self.changes.names += new.len() as u64;
        if id != Id::Index {
            self.compare_names(
                id,
                &self.earlier(number).map(|it| it.content.names()).unwrap_or_default(),
                &new,
            )?;
        }
        self.changes.seen.entry(number).and_modify(|it| it.content = Content::of(&new));
        Ok(())
    }

    fn compare_names(&mut self, dir: Id, old: &[Name], new: &[Name]) -> io::Result<()> {
        let find = |names: &[Name], name: &CStr| {
            names.binary_search_by(|it| it.name.as_c_str().cmp(name)).ok().map(|at| names[at].child)
        };
        // Overlayfs leaves a whiteout wherever a lower name would show again, so a name that has left
        // the upper is gone.
        let gone = old.iter().filter(|it| find(new, &it.name).is_none()).map(|it| (&it.name, None));
        let set = new.iter().filter(|it| find(old, &it.name) != Some(it.child));
        for (name, child) in gone.chain(set.map(|it| (&it.name, it.child))) {
            let name = Bytes::copy_from_slice(name.to_bytes());
            self.changes.spool.push(Change::Name { dir, name, child })?;
        }
        Ok(())
    }

    /// Overlayfs would make two copies of one inode if it lost its index. One would hide the other.
    fn check_copies(&self) -> io::Result<()> {
        let mut ids = self.changes.all_known(&self.upper.state).map(|it| it.id);
        let mut copied = HashSet::new();
        if self.has_new_copies && !ids.all(|id| matches!(id, Id::Made(_)) || copied.insert(id)) {
            return Err(io::Error::other("the upper has two copies of one inode"));
        }
        Ok(())
    }

    fn hash(&self, bytes: &[u8]) -> u128 {
        xxh3_128_with_seed(bytes, self.upper.state.seed)
    }
}
