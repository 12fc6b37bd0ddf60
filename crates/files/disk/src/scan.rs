//! Finds everything under a directory, short of the bytes of its files.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Result, Timestamp, compute};
use futures::TryStreamExt;
use rustix::fs::{self, AtFlags, FileType, OFlags, SeekFrom, Statx, StatxFlags, StatxTimestamp};
use rustix::io::Errno;

use super::location::Location;
use super::root::{Place, Root};
use super::{PathFilter, Xattrs, in_parallel};
use forklog_tree::{Inode, Kind};

const NAMES_PER_BATCH: usize = 256;
/// A batch starts by opening every directory above its first name. Below this depth it makes up
/// for that by going on downwards, and does not leave the next level to another batch.
const DEEP: usize = 32;

/// One name on disk, and what it stood for when it was scanned.
pub(super) struct Found {
    pub location: Location,
    /// The index of its directory among all that was found.
    pub parent: usize,
    /// The device and inode numbers on disk.
    pub identity: (u64, u64),
    /// With the owner and the count of links that it has on disk.
    pub inode: Inode,
    /// `None` if they are left for whoever reads the file.
    pub xattrs: Option<Xattrs>,
    pub target: Option<Bytes>,
    /// The parts of a file that are not holes.
    pub data: Vec<Range<u64>>,
}

/// The top directory, and then the contents of each directory together, in depth-first order.
pub(super) async fn scan(root: &Arc<Root>, filter: Option<PathFilter>) -> Result<Vec<Found>> {
    let all = walk(root, filter).await?;
    require_same_names(root, &all).await?;
    Ok(compute(move || in_order(all)).await)
}

/// A file that moved from a directory that was yet to be listed to one that had been is in neither
/// listing. If no directory has changed since its own, they all held at one moment. A file with no data
/// is looked at here too, since nothing will read it.
pub(super) async fn require_same_names(root: &Arc<Root>, all: &[Found]) -> Result<()> {
    let is_unread =
        |it: &&Found| matches!(it.inode.kind, Kind::Directory | Kind::File) && it.data.is_empty();
    let unread =
        all.iter().filter(is_unread).map(|it| (it.location.clone(), it.identity, it.inode));
    let unread = Vec::from_iter(unread);
    let (root, batches) =
        (root.clone(), unread.chunks(NAMES_PER_BATCH).map(<[_]>::to_vec).collect());
    let check = move |batch: Vec<(Location, _, Inode)>| {
        let mut cursor = root.cursor();
        batch.iter().try_for_each(|(location, identity, inode)| {
            cursor.at(location, |place| {
                let now = fs::statat(place.dir, place.name, AtFlags::SYMLINK_NOFOLLOW)?;
                require_unchanged(&now, *identity, inode)
            })
        })
    };
    in_parallel(batches, check).try_collect().await
}

async fn walk(root: &Arc<Root>, filter: Option<PathFilter>) -> Result<Vec<Found>> {
    let mut all = Vec::new();
    let mut pending = vec![Location::default()];
    while !pending.is_empty() {
        let (root, filter) = (root.clone(), filter.clone());
        let batches = pending.chunks(NAMES_PER_BATCH).map(<[_]>::to_vec).collect();
        let mut described =
            in_parallel(batches, move |batch| describe_batch(&root, filter.as_ref(), batch));
        pending.clear();
        while let Some((found, left)) = described.try_next().await? {
            all.extend(found);
            pending.extend(left);
        }
    }
    Ok(all)
}

/// Also returns the names that it came upon and left for later.
fn describe_batch(
    root: &Root,
    filter: Option<&PathFilter>,
    mut stack: Vec<Location>,
) -> Result<(Vec<Found>, Vec<Location>)> {
    let (mut cursor, mut all, mut left) = (root.cursor(), Vec::new(), Vec::new());
    let limit = stack.len() + stack.iter().map(Location::depth).max().unwrap_or(0);
    stack.reverse();
    while let Some(location) = stack.pop_if(|_| all.len() < limit) {
        if let Some(filter) = filter.filter(|_| location.depth() > 0) {
            let stat =
                |place: Place| Ok(fs::statat(place.dir, place.name, AtFlags::SYMLINK_NOFOLLOW)?);
            let kind = FileType::from_raw_mode(cursor.at(&location, stat)?.st_mode);
            if !filter(&location.path(), kind == FileType::Directory) {
                continue;
            }
        }
        let (found, names) = cursor.at(&location, |place| describe(place, &location))?;
        let below = names.into_iter().map(|name| location.join(name));
        if location.depth() < DEEP {
            left.extend(below);
        } else {
            stack.extend(below.rev());
        }
        all.push(found);
    }
    left.extend(stack.into_iter().rev());
    Ok((all, left))
}

fn in_order(all: Vec<Found>) -> Vec<Found> {
    let mut sorted = Vec::with_capacity(all.len());
    let mut contents: HashMap<usize, Vec<Found>> = HashMap::new();
    for found in all {
        match found.location.split() {
            Some((dir, _)) => contents.entry(dir.id()).or_default().push(found),
            None => sorted.push(found),
        }
    }
    let mut dirs = vec![0];
    while let Some(parent) = dirs.pop() {
        let mut names = contents.remove(&sorted[parent].location.id()).unwrap_or_default();
        names.sort_by(|a, b| a.name().cmp(&b.name()));
        let start = sorted.len();
        sorted.extend(names.into_iter().map(|found| Found { parent, ..found }));
        let added = (start..sorted.len()).rev();
        dirs.extend(added.filter(|&index| sorted[index].inode.kind == Kind::Directory));
    }
    sorted
}

/// Also returns the names in a directory.
fn describe(place: Place, location: &Location) -> io::Result<(Found, Vec<Bytes>)> {
    let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
    let stat = fs::statx(place.dir, place.name, AtFlags::SYMLINK_NOFOLLOW, wanted)?;
    let identity = (fs::makedev(stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino);
    let inode = inode_of(&stat)?;
    let (location, data, mut names) = (location.clone(), Vec::new(), Vec::new());
    let mut found =
        Found { location, parent: 0, identity, inode, xattrs: None, target: None, data };
    match inode.kind {
        // Threads that do little but open files queue for their process's table of descriptors. So
        // a file with blocks enough for its size is taken to have no holes, as `cp` and `tar` do.
        Kind::File if (1..=stat.stx_blocks * 512).contains(&inode.size) => {
            found.data.push(0..inode.size);
        }
        Kind::File | Kind::Directory => {
            let file = place.open(OFlags::RDONLY)?;
            found.xattrs = Some(xattrs_of(&file)?);
            match inode.kind {
                Kind::File => found.data = data_ranges(&file, inode.size)?,
                _ => names = names_in(&file)?,
            }
            found.check_unchanged(&file)?;
        }
        _ => {
            let path = place.proc_path();
            let list = |buffer: &mut [u8]| fs::llistxattr(&path[..], buffer);
            let get = |name: &[u8], buffer: &mut [u8]| fs::lgetxattr(&path[..], name, buffer);
            found.xattrs = Some(read_xattrs(list, get)?);
        }
    }
    if inode.kind == Kind::Symlink {
        let target = fs::readlinkat(place.dir, place.name, Vec::new())?.into_bytes();
        (found.inode.size, found.target) = (target.len() as u64, Some(target.into()));
    }
    found.inode.allocated = found.data.iter().map(|range| range.end - range.start).sum();
    Ok((found, names))
}

/// Reading a file changes its atime, so that is not kept.
fn inode_of(stat: &Statx) -> io::Result<Inode> {
    let kind = match FileType::from_raw_mode(stat.stx_mode.into()) {
        FileType::RegularFile => Kind::File,
        FileType::Directory => Kind::Directory,
        FileType::Symlink => Kind::Symlink,
        FileType::Fifo => Kind::Fifo,
        FileType::Socket => Kind::Socket,
        FileType::CharacterDevice => Kind::CharDevice,
        FileType::BlockDevice => Kind::BlockDevice,
        FileType::Unknown => return Err(io::Error::other("it is of an unknown kind")),
    };
    let time = |at: StatxTimestamp| Timestamp { seconds: at.tv_sec, nanos: at.tv_nsec };
    let has_btime = stat.stx_mask & StatxFlags::BTIME.bits() != 0;
    Ok(Inode {
        uid: Some(stat.stx_uid),
        gid: Some(stat.stx_gid),
        nlink: stat.stx_nlink,
        size: if kind == Kind::File { stat.stx_size } else { 0 },
        rdev: fs::makedev(stat.stx_rdev_major, stat.stx_rdev_minor) as u32,
        ctime: time(stat.stx_ctime),
        btime: has_btime.then(|| time(stat.stx_btime)),
        ..Inode::new(kind, stat.stx_mode & 0o7777, time(stat.stx_mtime))
    })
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
    /// The top directory has none.
    pub fn name(&self) -> Option<&Bytes> {
        self.location.split().map(|(_, name)| name)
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
        require_unchanged(&fs::fstat(file)?, self.identity, &self.inode)
    }
}

fn require_unchanged(now: &fs::Stat, identity: (u64, u64), inode: &Inode) -> io::Result<()> {
    let Inode { size, mtime, ctime, kind, .. } = *inode;
    let time = |seconds, nanos| Timestamp { seconds, nanos: nanos as u32 };
    let times = [time(now.st_mtime, now.st_mtime_nsec), time(now.st_ctime, now.st_ctime_nsec)];
    let has_size = kind != Kind::File || now.st_size as u64 == size;
    match has_size && (now.st_dev, now.st_ino) == identity && times == [mtime, ctime] {
        true => Ok(()),
        false => Err(changed()),
    }
}

pub(super) fn changed() -> io::Error {
    io::Error::other("it changed during the import")
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[tokio::test]
    async fn a_name_that_arrives_after_its_directory_was_listed_fails_the_scan() {
        let top = tempfile::tempdir().unwrap();
        let done = top.path().join("done");
        std::fs::create_dir(&done).unwrap();
        // The change must show however coarse the file system's clock is.
        File::open(&done).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let root = Root::open(top.path(), "import").unwrap();
        let all = walk(&root, None).await.unwrap();
        require_same_names(&root, &all).await.unwrap();

        File::create(done.join("moved")).unwrap();
        let error = require_same_names(&root, &all).await.unwrap_err();
        assert!(error.message.ends_with("done\": it changed during the import"), "{error}");
    }
}
