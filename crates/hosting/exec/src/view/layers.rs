//! The one file system that holds all of a sandbox's layers, and the overlays that write to it.
//!
//! It has no name on the machine, so it ends with the sandbox, however that ends.

use std::fs::{self, DirEntry, File, Metadata};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, StatVfsMountFlags, XattrFlags, mkdirat, openat, setxattr, statvfs,
    unlinkat,
};
use rustix::mount::MountAttrFlags;

use super::credentials::Blank;
use super::layer_disks::DiskRequest;
use crate::file_systems::{
    Access, Depth, FileSystem, MEMORY_MAX, attach, clone_mount, give_owner, make_dir_like,
};

/// Where a sandbox keeps the layers of homes that its first command did not know of.
pub const LATER_LAYERS: &str = "/run/.layers";
/// Where the layers are attached under the old root, which takes them away when it goes.
const STAGE: &str = "/tmp";
/// One directory holds the rest, since ext4 sets up a block group for each one in its root.
const TOP: &str = "layers";
/// Making a sandbox copies no more than this of files that nobody named.
const COPIED_BYTES_MAX: u64 = 8 << 20;
const COPIED_FILE_BYTES_MAX: u64 = 1 << 20;

pub struct Layers {
    root: OwnedFd,
    names: u32,
    copied_bytes: u64,
}

impl Layers {
    /// On the host's disk, or in memory if the host is one that cannot make disks.
    pub fn new(request: DiskRequest) -> io::Result<Self> {
        let root = match request.receive() {
            Ok(disk) => disk,
            Err(quota) => {
                let quota = quota.map(|it| (it.bytes_in_memory(), it.inodes.to_string()));
                let options = match &quota {
                    Some((bytes, inodes)) => vec![("size", &**bytes), ("nr_inodes", &**inodes)],
                    None => vec![("size", MEMORY_MAX)],
                };
                FileSystem::new("tmpfs", &options)?.mount
            }
        };
        mkdirat(&root, TOP, Mode::RWXU)?;
        Ok(Self { root, names: 0, copied_bytes: 0 })
    }

    /// Every path that these methods take or return is relative to it.
    pub fn root(&self) -> &OwnedFd {
        &self.root
    }

    pub fn make_dir(&mut self) -> io::Result<PathBuf> {
        let dir = self.fresh_name();
        Ok(mkdirat(&self.root, &dir, Mode::RWXU).map(|()| dir)?)
    }

    pub fn make_dir_like(&mut self, like: &Metadata) -> io::Result<PathBuf> {
        let dir = self.fresh_name();
        make_dir_like(&self.root, &dir, like).map(|()| dir)
    }

    pub fn copy_file(&mut self, file: &Path, like: &Metadata) -> io::Result<PathBuf> {
        let copy = self.fresh_name();
        self.copy(file, like, &copy).map(|()| copy)
    }

    /// Makes a file with the owner and the mode of `like`.
    pub fn make_file(&mut self, content: &[u8], like: &Metadata) -> io::Result<PathBuf> {
        let file = self.fresh_name();
        self.write(content, like, &file).map(|_| file)
    }

    /// Returns whether `dir` now has a copy of `entry`.
    pub fn copy_small_file(&mut self, entry: &DirEntry, dir: &Path) -> bool {
        let room = COPIED_FILE_BYTES_MAX.min(COPIED_BYTES_MAX - self.copied_bytes);
        let is_file = entry.file_type().is_ok_and(|it| it.is_file());
        let like = is_file.then(|| entry.metadata().ok()).flatten();
        like.filter(|it| it.is_file() && it.len() <= room).is_some_and(|like| {
            self.copied_bytes += like.len();
            self.copy(&entry.path(), &like, &dir.join(entry.file_name())).is_ok()
        })
    }

    fn copy(&self, file: &Path, like: &Metadata, to: &Path) -> io::Result<()> {
        self.write(File::open(file)?, like, to)?.set_modified(like.modified()?)
    }

    fn write(&self, mut content: impl io::Read, like: &Metadata, to: &Path) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC;
        let mut file = File::from(openat(&self.root, to, flags, Mode::RUSR)?);
        give_owner(&self.root, to, like);
        io::copy(&mut content, &mut file)
            .and_then(|_| file.set_permissions(like.permissions()))
            .inspect_err(|_| _ = unlinkat(&self.root, to, AtFlags::empty()))?;
        Ok(file)
    }

    fn fresh_name(&mut self) -> PathBuf {
        self.names += 1;
        Path::new(TOP).join(self.names.to_string())
    }

    /// An overlay takes only directories that are attached in its maker's mount namespace. The
    /// process must be in one of its own, and have no more use for the old root.
    pub fn stage(self) -> io::Result<Staged> {
        fs::create_dir_all(STAGE)?;
        attach(&self.root, Path::new(STAGE)).map(|()| Staged(()))
    }
}

pub struct Staged(());

impl Staged {
    pub fn part(&self, path: &Path) -> io::Result<OwnedFd> {
        Ok(clone_mount(&Path::new(STAGE).join(path), Depth::Alone, Access::Unchanged)?)
    }

    /// Gives the stand-in `dir` these `blanks`, and returns whether it has them all.
    pub fn blank_out(&self, dir: &Path, blanks: &[Blank]) -> bool {
        blanks.iter().all(|it| it.make(&Path::new(STAGE).join(dir), None).is_ok())
    }

    /// `lower` with a layer on it, or else read-only. Also returns whether it has all the `blanks`.
    pub fn overlay(
        &self,
        lower: &OwnedFd,
        dir: &Path,
        blanks: &[Blank],
    ) -> io::Result<(OwnedFd, bool)> {
        let dir = Path::new(STAGE).join(dir);
        let place = dir.join("lower");
        if fs::create_dir(&place).and_then(|()| attach(lower, &place)).is_err() {
            return Ok((lower.try_clone()?, false));
        }
        overlay(&place, &dir, blanks)
            .or_else(|_| Ok((clone_mount(&place, Depth::Alone, Access::ReadOnly)?, false)))
    }
}

/// A mount of `lower` whose changes go to `dir`, and whether it has all the `blanks`. It leaves the
/// process in another directory.
pub fn overlay(lower: &Path, dir: &Path, blanks: &[Blank]) -> io::Result<(OwnedFd, bool)> {
    let (upper, work) = (dir.join("upper"), dir.join("work"));
    make_dir_like(CWD, &upper, &lower.metadata()?)?;
    fs::create_dir(&work)?;
    // Only the machine's root has trusted attributes, and a directory of `lower` can be renamed only
    // with them.
    let (attributes, opaque) = match setxattr(&work, "trusted.forklog", b"", XattrFlags::empty()) {
        Ok(()) => (("redirect_dir", "on"), "trusted.overlay.opaque"),
        Err(_) => (("userxattr", ""), "user.overlay.opaque"),
    };
    let has_blanks = blanks.iter().all(|it| it.make(&upper, Some(opaque)).is_ok());
    let (lowers, mut flags) = (statvfs(lower)?.f_flag, MountAttrFlags::MOUNT_ATTR_NODEV);
    flags.set(MountAttrFlags::MOUNT_ATTR_NOSUID, lowers.contains(StatVfsMountFlags::NOSUID));
    flags.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, lowers.contains(StatVfsMountFlags::NOEXEC));
    // The option gives a meaning to colons and backslashes, which any other name may have.
    std::env::set_current_dir(lower)?;
    let options = [
        ("lowerdir", "."),
        ("upperdir", &*upper.to_string_lossy()),
        ("workdir", &*work.to_string_lossy()),
        attributes,
        ("index", "off"),
        ("xino", "auto"),
        // Nothing here outlives the lease, so `fsync` has nothing to wait for.
        ("volatile", ""),
    ];
    Ok((FileSystem::of("overlay", "forklog-layer", &options, flags)?.mount, has_blanks))
}
