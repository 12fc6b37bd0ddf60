//! Random operations on a directory. Many fail, which is as good a case as any.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, lchown, symlink};
use std::path::{Path, PathBuf};

use forklog_core::Timestamp;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rustix::fs::{
    AtFlags, CWD, FallocateFlags, FileType, Mode, OFlags, RenameFlags, XattrFlags, fallocate,
};

use super::rig::set_mtime;

/// The last two look like what overlayfs and Docker use for their own ends.
const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "#1", ".wh.a"];
const SIZES: [u64; 7] = [0, 1, 100, 4096, 65_536, 70_000, 200_000];

pub struct Random<'a> {
    pub root: &'a Path,
    pub rng: &'a mut SmallRng,
}

impl Random<'_> {
    pub fn operate(&mut self) -> io::Result<()> {
        let (any, xattr) =
            (|_: &Metadata| true, ["trusted.a", "trusted.b"].choose(self.rng).unwrap());
        match self.rng.random_range(0..64) {
            0..10 => self.open(None)?.write_all_at(&self.bytes(), 0)?,
            10..14 => self.file()?.write_all_at(&self.bytes(), self.size())?,
            14..17 => {
                let path = self.existing(Metadata::is_file)?;
                let old = fs::metadata(&path)?;
                let at = self.rng.random_range(0..old.len().max(1));
                self.open(Some(path.clone()))?.write_all_at(&[self.rng.random()], at)?;
                set_mtime(
                    &path,
                    Timestamp { seconds: old.mtime(), nanos: old.mtime_nsec() as u32 },
                )?;
            }
            17..20 => self.file()?.set_len(self.size())?,
            20..23 => {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                let modes = [FallocateFlags::empty(), punch, FallocateFlags::ZERO_RANGE];
                let mode = *modes.choose(self.rng).unwrap();
                fallocate(self.file()?, mode, self.size() / 2, self.size() + 1)?;
            }
            23..30 => fs::hard_link(self.existing(|it| !it.is_dir())?, self.name()?)?,
            30..32 => symlink("nowhere".repeat(self.rng.random_range(1..20)), self.name()?)?,
            32 => rustix::fs::mknodat(CWD, self.name()?, FileType::Fifo, Mode::RUSR, 0)?,
            33..42 => fs::create_dir(self.name()?)?,
            42..46 => fs::rename(self.existing(any)?, self.name()?)?,
            46..49 => fs::rename(self.existing(Metadata::is_dir)?, self.name()?)?,
            49..51 => {
                let (one, other) = (self.existing(any)?, self.existing(any)?);
                rustix::fs::renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?;
            }
            51..55 => fs::remove_file(self.existing(any)?)?,
            55 if self.rng.random_ratio(1, 3) => fs::remove_dir_all(self.existing(any)?)?,
            55 | 56 => fs::remove_dir(self.existing(Metadata::is_dir)?)?,
            57 => {
                let mode = Mode::from_raw_mode(self.rng.random_range(0..0o10_000));
                rustix::fs::chmod(self.existing(|it| !it.is_symlink())?, mode)?;
            }
            58 => {
                let id = [0, 1, 1000].choose(self.rng).copied();
                lchown(self.existing(any)?, id, id)?;
            }
            59 => {
                let seconds = self.rng.random_range(-1 << 30..1 << 33);
                set_mtime(&self.existing(any)?, Timestamp { seconds, nanos: 7 })?;
            }
            60 | 61 => {
                let value = vec![self.rng.random(); *[0, 9, 300, 9000].choose(self.rng).unwrap()];
                rustix::fs::lsetxattr(self.existing(any)?, *xattr, &value, XattrFlags::empty())?;
            }
            62 => rustix::fs::lremovexattr(self.existing(any)?, *xattr)?,
            _ => {
                let flags = OFlags::TMPFILE | OFlags::RDWR;
                let file = File::from(rustix::fs::open(self.root, flags, Mode::RUSR)?);
                file.write_all_at(&self.bytes(), 0)?;
                let path = format!("/proc/self/fd/{}", file.as_raw_fd());
                rustix::fs::linkat(CWD, path, CWD, self.name()?, AtFlags::SYMLINK_FOLLOW)?;
            }
        }
        Ok(())
    }

    fn size(&mut self) -> u64 {
        SIZES.choose(self.rng).unwrap() + self.rng.random_range(0..3)
    }

    fn bytes(&mut self) -> Vec<u8> {
        let mut bytes = vec![0; self.size() as usize];
        if self.rng.random_ratio(7, 8) {
            self.rng.fill_bytes(&mut bytes);
        }
        bytes
    }

    /// With no `path` it makes or empties a file.
    fn open(&mut self, path: Option<PathBuf>) -> io::Result<File> {
        let (is_new, flags) = (path.is_none(), (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32);
        let path = path.map_or_else(|| self.name(), Ok)?;
        File::options().write(true).create(is_new).truncate(is_new).custom_flags(flags).open(path)
    }

    fn file(&mut self) -> io::Result<File> {
        let path = self.existing(Metadata::is_file)?;
        self.open(Some(path))
    }

    /// A name in a directory that exists.
    fn name(&mut self) -> io::Result<PathBuf> {
        let dir = self.existing(Metadata::is_dir).ok().filter(|_| self.rng.random_ratio(5, 6));
        Ok(dir.as_deref().unwrap_or(self.root).join(NAMES.choose(self.rng).unwrap()))
    }

    fn existing(&mut self, is_wanted: fn(&Metadata) -> bool) -> io::Result<PathBuf> {
        let mut dir = self.root.to_owned();
        for _ in 0..12 {
            let path = dir.join(NAMES.choose(self.rng).unwrap());
            let Ok(found) = fs::symlink_metadata(&path) else { continue };
            if is_wanted(&found) && (!found.is_dir() || self.rng.random()) {
                return Ok(path);
            }
            if found.is_dir() {
                dir = path;
            }
        }
        Err(io::ErrorKind::NotFound.into())
    }
}
