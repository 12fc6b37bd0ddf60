//! The system calls on an upper's ext4, and what overlayfs keeps there.

use std::ffi::{CStr, CString};
use std::io;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use bytes::Bytes;
use forklog_core::Timestamp;
use forklog_tree::Kind;
use rustix::fs::{
    self, AtFlags, Gid, Mode, OFlags, RawDir, SeekFrom, StatxFlags, StatxTimestamp, Timespec,
    Timestamps, Uid, XattrFlags,
};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::Upper;
use crate::Attr;
use crate::ops::kind_of;

/// Overlayfs's index is in its work directory. It has the copy of each file that had several names.
const INDEX_DIR: &str = "work/index";
const ORIGIN_XATTR: &[u8] = b"trusted.overlay.origin";
/// It is in no namespace that any file system has.
const BARRIER_XATTR: &str = "forklog.barrier";
/// Overlayfs's header takes this much of an origin. A FUSE file handle of 12 bytes follows.
const ORIGIN_HEADER_BYTES: usize = 21;
/// Linux allows no longer value or list of names.
const XATTR_BYTES_MAX: usize = 64 << 10;
/// The kind of file handle that ext4 gives, which the kernel calls `FILEID_INO32_GEN`.
const HANDLE_TYPE: u32 = 1;

/// The top directory of the ext4.
pub struct Disk(pub OwnedFd);

/// Names an inode for as long as it lives. Its number may then go to another.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handle {
    pub number: u32,
    pub generation: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stat {
    pub number: u32,
    pub kind: Kind,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub size: u64,
    pub rdev: u32,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
    pub btime: Timestamp,
}

impl Stat {
    /// Overlayfs lets no program make such a device.
    pub fn is_whiteout(&self) -> bool {
        self.kind == Kind::CharDevice && self.rdev == 0
    }
}

impl Disk {
    /// The overlay's root shows only the upper directory's attributes, so that gets those of `root`.
    /// Returns its handle and the index's.
    pub fn make_directories(
        &self,
        root: &Attr,
        xattrs: &[(Bytes, Bytes)],
    ) -> io::Result<[Handle; 2]> {
        let make = |name| {
            fs::mkdirat(&self.0, name, Mode::RWXU)?;
            fs::openat(&self.0, name, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
        };
        let (upper, _, index) = (make(Upper::UPPER_DIR)?, make(Upper::WORK_DIR)?, make(INDEX_DIR)?);
        fs::fchown(&upper, Some(Uid::from_raw(root.uid)), Some(Gid::from_raw(root.gid)))?;
        for (name, value) in xattrs {
            fs::fsetxattr(&upper, &name[..], value, XattrFlags::empty())?;
        }
        fs::fchmod(&upper, Mode::from_raw_mode(root.mode))?;
        let time = |it: Timestamp| Timespec { tv_sec: it.seconds, tv_nsec: it.nanos.into() };
        let (last_access, last_modification) = (time(root.atime), time(root.mtime));
        fs::futimens(&upper, &Timestamps { last_access, last_modification })?;
        Ok([handle_of(&upper)?, handle_of(&index)?])
    }

    /// Opening by handle needs no long path and no stack of descriptors, however deep it lies.
    pub fn open(&self, handle: Handle, kind: Kind) -> io::Result<OwnedFd> {
        let raw = [8, HANDLE_TYPE, handle.number, handle.generation];
        let flags = flags_for(kind).bits();
        // SAFETY: the call reads one handle, which is as long as its first word says.
        let fd = unsafe {
            libc::syscall(libc::SYS_open_by_handle_at, self.0.as_raw_fd(), &raw const raw, flags)
        };
        if fd < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: nothing else has the new descriptor.
        Ok(unsafe { OwnedFd::from_raw_fd(fd as i32) })
    }
}

/// An empty `name` stands for `at` itself.
pub fn stat(at: &OwnedFd, name: &CStr) -> io::Result<Stat> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH;
    let raw = fs::statx(at, name, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)?;
    let time = |it: StatxTimestamp| Timestamp { seconds: it.tv_sec, nanos: it.tv_nsec };
    let kind = kind_of(raw.stx_mode.into())?;
    Ok(Stat {
        number: raw.stx_ino as u32,
        kind,
        mode: raw.stx_mode & 0o7777,
        uid: raw.stx_uid,
        gid: raw.stx_gid,
        size: if matches!(kind, Kind::File | Kind::Symlink) { raw.stx_size } else { 0 },
        rdev: fs::makedev(raw.stx_rdev_major, raw.stx_rdev_minor) as u32,
        atime: time(raw.stx_atime),
        mtime: time(raw.stx_mtime),
        ctime: time(raw.stx_ctime),
        btime: time(raw.stx_btime),
    })
}

pub fn open(dir: &OwnedFd, name: &CStr, kind: Kind) -> io::Result<OwnedFd> {
    Ok(fs::openat(dir, name, flags_for(kind) | OFlags::NOFOLLOW, Mode::empty())?)
}

/// Only files and directories are opened for reading, since opening anything else has effects.
fn flags_for(kind: Kind) -> OFlags {
    OFlags::CLOEXEC
        | match kind {
            Kind::File => OFlags::NOATIME | OFlags::NONBLOCK | OFlags::NOCTTY,
            Kind::Directory => OFlags::NOATIME | OFlags::DIRECTORY,
            _ => OFlags::PATH,
        }
}

/// Returns once the calls that are changing `inode` have ended. It would wait for ever on a frozen disk.
pub fn outwait_calls(inode: &OwnedFd) {
    // Linux takes the inode's exclusive lock before it finds that no such attribute can exist.
    if fs::fremovexattr(inode, BARRIER_XATTR) == Err(Errno::BADF) {
        let _ = fs::removexattr(path_of(inode), BARRIER_XATTR);
    }
}

/// The calls for extended attributes refuse a descriptor that only names its inode, but take this.
fn path_of(inode: &OwnedFd) -> String {
    format!("/proc/thread-self/fd/{}", inode.as_raw_fd())
}

pub fn handle_of(inode: &OwnedFd) -> io::Result<Handle> {
    let (mut raw, mut mount) = ([8_u32, 0, 0, 0], 0_i32);
    let (fd, flags) = (inode.as_raw_fd(), libc::AT_EMPTY_PATH);
    // SAFETY: the call writes one handle, no longer than its first word says, and one number.
    let status = unsafe {
        let name = c"".as_ptr();
        libc::syscall(libc::SYS_name_to_handle_at, fd, name, &raw mut raw, &raw mut mount, flags)
    };
    match raw {
        _ if status < 0 => Err(io::Error::last_os_error()),
        [8, HANDLE_TYPE, number, generation] => Ok(Handle { number, generation }),
        _ => Err(io::Error::other("the upper is not on ext4")),
    }
}

/// An entry of a directory.
pub struct Found {
    pub name: CString,
    pub number: u32,
    pub kind: Kind,
}

/// The entries of a directory that has just been opened, in the order of their names. It fails past
/// `count_max` of them.
pub fn list(dir: &OwnedFd, count_max: u64) -> io::Result<Vec<Found>> {
    let (mut buffer, mut all) = ([MaybeUninit::uninit(); 32 << 10], Vec::new());
    let mut listing = RawDir::new(dir, &mut buffer);
    while let Some(entry) = listing.next().transpose()? {
        if !matches!(entry.file_name().to_bytes(), b"." | b"..") {
            let (name, number) = (entry.file_name().to_owned(), entry.ino() as u32);
            all.push(Found { name, number, kind: kind_of(entry.file_type().as_raw_mode())? });
        }
        if all.len() as u64 > count_max {
            let why = "it has far more names than its quota of inodes";
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, why));
        }
    }
    all.sort_unstable_by(|one, other| one.name.cmp(&other.name));
    Ok(all)
}

/// The stretches of a file that are not holes.
pub fn data_runs(file: &OwnedFd, size: u64) -> io::Result<Vec<Range<u64>>> {
    let (mut runs, mut at) = (Vec::new(), 0);
    while at < size {
        // Most files have no hole, and one call shows that.
        let end = fs::seek(file, SeekFrom::Hole(at))?.min(size);
        runs.extend((at < end).then_some(at..end));
        at = match (end < size).then(|| fs::seek(file, SeekFrom::Data(end))) {
            None | Some(Err(Errno::NXIO)) => break,
            Some(next) => next?,
        };
    }
    Ok(runs)
}

/// Whether the upper's inodes say what the tree's should have under this name. The others are never
/// stored, and the tree keeps what it has of them: overlayfs's own, the labels that a host's SELinux
/// gives every inode, and those in namespaces that no mount shows.
pub fn is_carried(name: &[u8]) -> bool {
    crate::ops::is_shown_xattr(name)
        && !name.starts_with(b"trusted.overlay.")
        && name != b"security.selinux"
}

/// An inode's extended attributes.
#[derive(Default)]
pub struct Xattrs {
    /// The node of the lower layer that it is a copy of.
    pub origin: Option<u64>,
    /// In the order of their names.
    pub carried: Vec<(Bytes, Bytes)>,
}

pub fn xattrs_of(inode: &OwnedFd, kind: Kind) -> io::Result<Xattrs> {
    let (mut names, mut value) =
        ([MaybeUninit::uninit(); XATTR_BYTES_MAX], [MaybeUninit::uninit(); XATTR_BYTES_MAX]);
    let path = (!matches!(kind, Kind::File | Kind::Directory)).then(|| path_of(inode));
    let mut list = |names: &mut [MaybeUninit<u8>]| match &path {
        Some(path) => fs::listxattr(path, names).map(|(names, _)| names.to_vec()),
        None => fs::flistxattr(inode, names).map(|(names, _)| names.to_vec()),
    };
    let (names, mut xattrs) = (with_room(&mut names, &mut list)?, Xattrs::default());
    for name in names.split(|byte| *byte == 0).filter(|it| *it == ORIGIN_XATTR || is_carried(it)) {
        let mut get = |value: &mut [MaybeUninit<u8>]| match &path {
            Some(path) => fs::getxattr(path, name, value).map(|(value, _)| value.to_vec()),
            None => fs::fgetxattr(inode, name, value).map(|(value, _)| value.to_vec()),
        };
        let value = with_room(&mut value, &mut get)?;
        if name == ORIGIN_XATTR {
            xattrs.origin = Some(node_in(&value)?);
        } else {
            xattrs.carried.push((Bytes::copy_from_slice(name), value.into()));
        }
    }
    xattrs.carried.sort_unstable();
    Ok(xattrs)
}

/// The kernel allocates as much as a call offers, so the first try offers little.
fn with_room(
    buffer: &mut [MaybeUninit<u8>],
    call: &mut impl FnMut(&mut [MaybeUninit<u8>]) -> Result<Vec<u8>, Errno>,
) -> Result<Vec<u8>, Errno> {
    match call(&mut buffer[..256]) {
        Err(Errno::RANGE) => call(buffer),
        answer => answer,
    }
}

/// A FUSE file handle has the high half of its node, the low half, and a generation.
fn node_in(origin: &[u8]) -> io::Result<u64> {
    match origin.get(ORIGIN_HEADER_BYTES..).unwrap_or_default().as_chunks() {
        ([high, low, _], []) => {
            Ok(u64::from(u32::from_ne_bytes(*high)) << 32 | u64::from(u32::from_ne_bytes(*low)))
        }
        _ => Err(io::Error::other(format!("a copy has the unknown origin {origin:02x?}"))),
    }
}
