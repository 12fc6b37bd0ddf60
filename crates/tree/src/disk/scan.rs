//! Finds everything under a directory, short of the bytes of its files.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Result, Timestamp, compute};
use futures::TryStreamExt;
use rustix::fs::{self, AtFlags, FileType, OFlags, SeekFrom, Stat};
use rustix::io::Errno;

use super::root::{Cursor, Place, Root};
use super::{in_parallel, join, split};
use crate::{Inode, Kind};

const NAMES_PER_BATCH: usize = 256;

pub(super) type Xattrs = Vec<(Bytes, Bytes)>;

/// One name on disk, and what it stood for when it was scanned.
pub(super) struct Found {
    /// From the top directory, whose own path is empty.
    pub path: Bytes,
    pub stat: Stat,
    pub kind: Kind,
    /// `None` if they are left for whoever reads the file.
    pub xattrs: Option<Xattrs>,
    pub target: Option<Bytes>,
    /// The parts of a file that are not holes.
    pub data: Vec<Range<u64>>,
    /// The names in a directory.
    names: Vec<Bytes>,
}

/// The top directory, and then the contents of each directory together, in depth-first order.
pub(super) async fn scan(root: &Arc<Root>) -> Result<Vec<Found>> {
    let mut all = Vec::new();
    let mut level = vec![Bytes::new()];
    while !level.is_empty() {
        let root = root.clone();
        let describe_all = move |paths: Vec<Bytes>| {
            let mut cursor = root.cursor();
            let describe =
                |path: &Bytes| describe(&mut cursor, path).map_err(|cause| root.error(path, cause));
            paths.iter().map(describe).collect::<Result<Vec<_>>>()
        };
        let batches = level.chunks(NAMES_PER_BATCH).map(<[_]>::to_vec).collect();
        let mut described = in_parallel(batches, describe_all);
        level.clear();
        while let Some(batch) = described.try_next().await? {
            for mut found in batch {
                level.extend(found.names.drain(..).map(|name| join(&found.path, &name)));
                all.push(found);
            }
        }
    }
    Ok(compute(move || {
        // With `/` as the lowest byte, a directory's descendants follow it.
        let lower = |&byte: &u8| if byte == b'/' { 0 } else { byte };
        all.sort_by_cached_key(|found| split(&found.path).0.iter().map(lower).collect::<Vec<_>>());
        all
    })
    .await)
}

fn describe(cursor: &mut Cursor, path: &Bytes) -> io::Result<Found> {
    let place = cursor.place(path)?;
    let stat = fs::statat(place.dir, place.name, AtFlags::SYMLINK_NOFOLLOW)?;
    let kind = match FileType::from_raw_mode(stat.st_mode) {
        FileType::RegularFile => Kind::File,
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        FileType::Fifo => Kind::Fifo,
        FileType::Socket => Kind::Socket,
        FileType::CharacterDevice => Kind::CharDevice,
        FileType::BlockDevice => Kind::BlockDevice,
        FileType::Unknown => return Err(io::Error::other("it is of an unknown kind")),
    };
    let (path, data, names) = (path.clone(), Vec::new(), Vec::new());
    let mut found = Found { path, stat, kind, xattrs: None, target: None, data, names };
    // Threads that do little but open files queue for their process's table of descriptors. So a
    // file with blocks enough for its size is taken to have no holes, as `cp` and `tar` do.
    if kind == Kind::File && (1..=stat.st_blocks as i64 * 512).contains(&stat.st_size) {
        found.data.push(0..stat.st_size as u64);
        return Ok(found);
    }
    if !matches!(kind, Kind::File | Kind::Directory) {
        let path = place.proc_path();
        let list = |buffer: &mut [u8]| fs::llistxattr(&path[..], buffer);
        let get = |name: &[u8], buffer: &mut [u8]| fs::lgetxattr(&path[..], name, buffer);
        found.xattrs = Some(read_xattrs(list, get)?);
        if kind == Kind::Symlink {
            let target = fs::readlinkat(place.dir, place.name, Vec::new())?;
            found.target = Some(target.into_bytes().into());
        }
        return Ok(found);
    }
    let file = place.open(OFlags::RDONLY)?;
    found.xattrs = Some(xattrs_of(&file)?);
    match kind {
        Kind::File => found.data = data_ranges(&file, stat.st_size as u64)?,
        _ => found.names = names_in(&file)?,
    }
    found.check_unchanged(&file)?;
    Ok(found)
}

fn names_in(dir: &File) -> io::Result<Vec<Bytes>> {
    let mut names = Vec::new();
    for entry in fs::Dir::new(dir.try_clone()?)? {
        match entry?.file_name().to_bytes() {
            b"." | b".." => {}
            name => names.push(Bytes::copy_from_slice(name)),
        }
    }
    names.sort();
    Ok(names)
}

fn data_ranges(file: &File, size: u64) -> io::Result<Vec<Range<u64>>> {
    let mut ranges = Vec::new();
    let mut end = 0;
    while end < size {
        let start = match fs::seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        end = fs::seek(file, SeekFrom::Hole(start))?;
        ranges.push(start..end);
    }
    Ok(ranges)
}

pub(super) fn xattrs_of(file: &File) -> io::Result<Xattrs> {
    let list = |buffer: &mut [u8]| fs::flistxattr(file, buffer);
    read_xattrs(list, |name, buffer| fs::fgetxattr(file, name, buffer))
}

fn read_xattrs(
    list: impl Fn(&mut [u8]) -> Result<usize, Errno>,
    get: impl Fn(&[u8], &mut [u8]) -> Result<usize, Errno>,
) -> io::Result<Xattrs> {
    /// Tries a usual size, and then the most that Linux allows.
    fn sized(call: impl Fn(&mut [u8]) -> Result<usize, Errno>) -> Result<Bytes, Errno> {
        let fill =
            |buffer: &mut [u8]| call(buffer).map(|len| Bytes::copy_from_slice(&buffer[..len]));
        match fill(&mut [0; 256]) {
            Err(Errno::RANGE) => fill(&mut vec![0; 64 << 10]),
            filled => filled,
        }
    }
    let names = match sized(list) {
        Err(Errno::NOTSUP) => return Ok(Vec::new()),
        names => names?,
    };
    let xattr = |name| Ok((names.slice_ref(name), sized(|buffer| get(name, buffer))?));
    names.split(|&byte| byte == 0).filter(|name| !name.is_empty()).map(xattr).collect()
}

impl Found {
    /// As if it had one name. Reading a file changes its atime, so that is not kept.
    pub fn inode(&self) -> Inode {
        let stat = &self.stat;
        let mtime = Timestamp { seconds: stat.st_mtime, nanos: stat.st_mtime_nsec as u32 };
        Inode {
            size: match self.kind {
                Kind::File => stat.st_size as u64,
                _ => self.target.as_ref().map_or(0, |target| target.len() as u64),
            },
            allocated: self.data.iter().map(|range| range.end - range.start).sum(),
            rdev: stat.st_rdev as u32,
            ctime: Timestamp { seconds: stat.st_ctime, nanos: stat.st_ctime_nsec as u32 },
            ..Inode::new(self.kind, (stat.st_mode & 0o7777) as u16, mtime)
        }
    }

    /// Part of a file, as it was when it was scanned.
    pub fn read(&self, place: Place, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.with_file(place, |file| file.read_exact_at(&mut bytes, range.start))?;
        Ok(bytes.into())
    }

    /// Fails unless all that `read` saw was the file as it was scanned.
    pub fn with_file<T>(
        &self,
        place: Place,
        read: impl FnOnce(&File) -> io::Result<T>,
    ) -> io::Result<T> {
        let file = place.open(OFlags::RDONLY)?;
        let outcome = read(&file);
        self.check_unchanged(&file)?;
        outcome
    }

    fn check_unchanged(&self, file: &File) -> io::Result<()> {
        let stamp = |stat: &Stat| {
            let times = (stat.st_mtime, stat.st_mtime_nsec, stat.st_ctime, stat.st_ctime_nsec);
            (stat.st_dev, stat.st_ino, stat.st_size, times)
        };
        match stamp(&fs::fstat(file)?) == stamp(&self.stat) {
            true => Ok(()),
            false => Err(io::Error::other("it changed during the import")),
        }
    }
}
