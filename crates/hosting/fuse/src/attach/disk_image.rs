//! An empty ext4 file system, from which disks are copied.
//!
//! A disk is a sparse file with no name, as large as its quota. The kernel therefore enforces the quota,
//! on any file system of the host's, and frees the space when the disk is unmounted, even after a crash.
//! `mkfs.ext4` runs once, and each disk starts as a copy of the few blocks that it wrote.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;
use std::process::Command;

use forklog_workspace::Space;
use rustix::fs::{MemfdFlags, SeekFrom, memfd_create, seek};

/// The udev rule in `packaging/` knows the disks' devices by this.
pub const DISK_FILE_PREFIX: &str = "forklog-layers-";
pub const BLOCK_BYTES: u64 = 4096;
const INODE_BYTES: u64 = 256;
/// A journal and the first directories need room, and mounting takes longer the larger the disk is.
const BYTES_RANGE: (u64, u64) = (8 << 20, 256 << 30);
const INODES_MIN: u64 = 1024;
/// Nothing on a disk is needed after a crash, so it has no spare superblocks.
const FORMAT: &str = "-q -F -F -m 0 -G 64 \
    -E num_backup_sb=0,lazy_itable_init=1,lazy_journal_init=1,nodiscard \
    -O none,extent,filetype,dir_index,dir_nlink,ext_attr,extra_isize,large_file,huge_file \
    -O flex_bg,uninit_bg,sparse_super,sparse_super2";

pub struct DiskImage {
    bytes: u64,
    /// The blocks that are not all zeroes, by their offsets.
    blocks: Vec<(u64, Vec<u8>)>,
}

impl DiskImage {
    /// The nearest quota that a disk can have.
    pub fn feasible(quota: Space) -> Space {
        let bytes = quota.bytes.clamp(BYTES_RANGE.0, BYTES_RANGE.1);
        Space { bytes, inodes: quota.inodes.clamp(INODES_MIN, bytes / BLOCK_BYTES) }
    }

    /// `options` are further arguments for `mkfs.ext4`, and `extra_bytes` the room that they take. Blocks.
    pub fn format(quota: Space, options: &str, extra_bytes: u64) -> io::Result<Self> {
        let Space { bytes, inodes } = Self::feasible(quota);
        let image = File::from(memfd_create("image", MemfdFlags::CLOEXEC)?);
        let bytes = (extra_bytes + bytes + inodes * INODE_BYTES).next_multiple_of(BLOCK_BYTES);
        image.set_len(bytes)?;
        let words = format!("{FORMAT} -b {BLOCK_BYTES} -I {INODE_BYTES} -N {inodes} {options}");
        let mut mkfs = Command::new("mkfs.ext4");
        mkfs.env("PATH", "/usr/local/sbin:/usr/sbin:/sbin:/usr/bin:/bin");
        // To learn whether its file is mounted it would look at every mount point of the machine,
        // and wait for any frozen one. This gives it an answer, which `-F -F` overrides.
        mkfs.env("EXT2FS_PRETEND_RO_MOUNT", "1");
        mkfs.args(words.split_whitespace()).arg("/proc/self/fd/0");
        let failed = |why: &dyn std::fmt::Display| io::Error::other(format!("mkfs.ext4: {why}"));
        let made = mkfs.stdin(image.try_clone()?).output().map_err(|cause| failed(&cause))?;
        if !made.status.success() {
            return Err(failed(&String::from_utf8_lossy(&made.stderr).trim()));
        }
        let (mut blocks, mut next) = (Vec::new(), 0);
        while let Ok(offset) = seek(&image, SeekFrom::Data(next)) {
            let mut block = vec![0; BLOCK_BYTES as usize];
            image.read_exact_at(&mut block, offset)?;
            blocks.extend(block.iter().any(|byte| *byte != 0).then_some((offset, block)));
            next = offset + BLOCK_BYTES;
        }
        Ok(Self { bytes, blocks })
    }

    /// A new disk's file. `tag` becomes part of the name that its loop device shows. Blocks.
    pub fn copy_to(&self, dir: &Path, tag: &str) -> io::Result<File> {
        let file = unnamed_file(dir, &format!("{DISK_FILE_PREFIX}{tag}"))?;
        file.set_len(self.bytes)?;
        self.blocks.iter().try_for_each(|(offset, block)| file.write_all_at(block, *offset))?;
        Ok(file)
    }
}

/// A file whose name began with `prefix`. `dir` is made if need be, since it is the cache's, which may be
/// deleted at any time. Blocks.
pub fn unnamed_file(dir: &Path, prefix: &str) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    Ok(tempfile::Builder::new().prefix(prefix).tempfile_in(dir)?.into_file())
}
