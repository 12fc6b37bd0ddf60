//! Walks an upper, and writes down how it differs from the last cut.

use std::collections::{HashMap, HashSet};
use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use forklog_tree::Kind;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::clock::Reading;
use super::disk::{self, Stat};
use super::spool::{Attributes, Change, Spool};
use super::{Changes, Child, Content, Id, Known, Name, Upper};

/// A file's data is hashed, and copied if the hash is new, in blocks of this size.
const BLOCK_BYTES: u64 = 64 << 10;

struct Scan<'a> {
    upper: &'a Upper,
    began: Reading,
    spool: Spool,
    seen: HashMap<u32, Known>,
    /// Every inode that has a name.
    reached: HashSet<u32>,
    /// Those whose names are yet to be visited.
    directories: Vec<u32>,
    made: u64,
    has_new_copies: bool,
    names: u64,
    buffer: Vec<u8>,
}

pub fn read(upper: &Upper, spool: Spool) -> io::Result<Changes> {
    let state = &upper.state;
    let mut scan = Scan {
        upper,
        began: upper.clock.now(),
        spool,
        seen: HashMap::new(),
        reached: HashSet::with_capacity(state.known.len()),
        directories: Vec::new(),
        made: 0,
        has_new_copies: false,
        names: 0,
        buffer: Vec::new(),
    };
    // A hard link's copy may have no name but that in the index, while lower names still show it.
    for top in state.tops {
        scan.visit(&upper.disk.open_directory(state.known[&top].handle)?, c".")?;
    }
    while let Some(number) = scan.directories.pop() {
        scan.visit_names(number)?;
    }
    scan.check_copies()?;
    let Scan { began, spool, seen, reached, made, .. } = scan;
    let gone = state.known.keys().copied().filter(|it| !reached.contains(it)).collect();
    Ok(Changes { spool, seen, gone, began, ended: upper.clock.now(), serial: 0, made })
}

impl<'a> Scan<'a> {
    /// What is known by now of an inode that has been reached.
    fn current(&self, number: u32) -> &Known {
        self.seen.get(&number).unwrap_or_else(|| &self.upper.state.known[&number])
    }

    /// What the last cut saw of the same inode, and not of an earlier one with its number.
    fn earlier(&self, handle: disk::Handle) -> Option<&'a Known> {
        self.upper.state.known.get(&handle.number).filter(|it| it.handle == handle)
    }

    /// Reads the inode that `name` stands for, unless it is unchanged or has been reached already.
    fn visit(&mut self, dir: &OwnedFd, name: &CStr) -> io::Result<Option<Child>> {
        let stat = disk::stat(dir, name)?;
        if stat.is_whiteout() {
            return Ok(None);
        }
        let (Stat { number, kind, ctime, .. }, state) = (stat, &self.upper.state);
        if self.reached.insert(number) {
            let is_unchanged = state.known.get(&number).is_some_and(|it| it.ctime == ctime)
                && !state.read_at.may_recur(ctime, &self.began);
            if !is_unchanged {
                let known = self.read_inode(disk::open(dir, name, kind)?, stat)?;
                self.seen.insert(number, known);
            }
            self.directories.extend((kind == Kind::Directory).then_some(number));
        }
        Ok(Some(Child { number, id: self.current(number).id, kind }))
    }

    /// Reads all of it but a directory's names.
    fn read_inode(&mut self, inode: OwnedFd, stat: Stat) -> io::Result<Known> {
        let handle = disk::handle_of(&inode)?;
        if handle.number != stat.number {
            return Err(io::Error::other("a name moved while it was read"));
        }
        let (xattrs, earlier) = (disk::xattrs_of(&inode, stat.kind)?, self.earlier(handle));
        let id = match earlier {
            Some(earlier) => earlier.id,
            None => self.identify(xattrs.origin, stat)?,
        };
        let target = (stat.kind == Kind::Symlink)
            .then(|| rustix::fs::readlinkat(&inode, c"", []).map(|it| it.into_bytes().into()))
            .transpose()?;
        let attributes = Box::new(Attributes { stat, xattrs: xattrs.carried, target });
        let hash = self.hash(&postcard::to_stdvec(&attributes).expect("a vector has room"));
        let (mut content, mut differs) =
            (Content::None, earlier.is_none_or(|it| it.attributes != hash));
        if stat.kind == Kind::File {
            let old = earlier.map(|it| it.content.blocks());
            let blocks = self.read_data(id, inode, stat.size, old)?;
            differs |= old != Some(&blocks);
            content = Content::Blocks(blocks.into());
        }
        if differs && id != Id::Index {
            self.spool.push(Change::Attributes { id, attributes })?;
        }
        Ok(Known { handle, id, ctime: stat.ctime, attributes: hash, content })
    }

    fn identify(&mut self, origin: Option<u64>, stat: Stat) -> io::Result<Id> {
        if let Some(ino) = origin.and_then(|node| (self.upper.origins)(node)) {
            self.has_new_copies = true;
            return Ok(Id::Inherited(ino));
        }
        let id = Id::Made(self.upper.state.made + self.made);
        self.made += 1;
        self.spool.push(Change::Made { id, stat: Box::new(stat) }).map(|()| id)
    }

    /// Copies the blocks whose hashes are not among the `old` ones, and returns the new hashes.
    fn read_data(
        &mut self,
        id: Id,
        file: OwnedFd,
        size: u64,
        old: Option<&[(u64, u128)]>,
    ) -> io::Result<Vec<(u64, u128)>> {
        // Reading ahead turns reserved space into data, so the runs are all found before any is read.
        let (runs, file) = (disk::data_runs(&file, size)?, File::from(file));
        let mut hashes = Vec::new();
        self.buffer.resize(BLOCK_BYTES as usize, 0);
        for Range { start, end } in runs.iter().cloned().flat_map(blocks_in) {
            let len = (end - start) as usize;
            file.read_exact_at(&mut self.buffer[..len], start)?;
            let block = (start, self.hash(&self.buffer[..len]));
            if old.is_none_or(|old| old.binary_search(&block).is_err()) {
                let bytes = Bytes::copy_from_slice(&self.buffer[..len]);
                self.spool.push(Change::Data { id, offset: start, bytes })?;
            }
            hashes.push(block);
        }
        // The hashes say where the data lies too, so with the same ones no data has become a hole.
        if old.map_or(matches!(id, Id::Inherited(_)), |old| old != hashes) {
            let starts = [0].into_iter().chain(runs.iter().map(|run| run.end));
            let ends = runs.iter().map(|run| run.start).chain([size]);
            for (start, end) in starts.zip(ends).filter(|(start, end)| start < end) {
                self.spool.push(Change::Hole { id, start, end })?;
            }
        }
        Ok(hashes)
    }

    fn visit_names(&mut self, number: u32) -> io::Result<()> {
        let Known { handle, id, .. } = *self.current(number);
        let dir = self.upper.disk.open_directory(handle)?;
        let old = self.earlier(handle).map_or(&[][..], |it| it.content.names());
        let room = self.upper.state.names_max.checked_sub(self.names);
        let room = room.ok_or_else(disk::too_many_names)?;
        if !self.seen.contains_key(&number) {
            self.names += old.len() as u64;
            for Name { name, .. } in old.iter().filter(|it| it.child.is_some()) {
                self.visit(&dir, name)?;
            }
            return Ok(());
        }
        let mut new = Vec::new();
        for name in disk::list(&dir, room)? {
            // The index also holds overlayfs's scratch files, whose names start with `#`.
            if id != Id::Index || !name.to_bytes().starts_with(b"#") {
                new.push(Name { child: self.visit(&dir, &name)?, name });
            }
        }
        self.names += new.len() as u64;
        if id != Id::Index {
            self.compare_names(id, old, &new)?;
        }
        self.seen.entry(number).and_modify(|it| it.content = Content::Names(new.into()));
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
            self.spool.push(Change::Name { dir, name, child })?;
        }
        Ok(())
    }

    /// Overlayfs would make two copies of one inode if it lost its index. One would hide the other.
    fn check_copies(&self) -> io::Result<()> {
        let mut ids = self.reached.iter().map(|number| self.current(*number).id);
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

/// Cuts a run at each multiple of the size of a block.
fn blocks_in(run: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (run.start / BLOCK_BYTES..run.end.div_ceil(BLOCK_BYTES))
        .map(move |at| run.start.max(at * BLOCK_BYTES)..run.end.min((at + 1) * BLOCK_BYTES))
}
