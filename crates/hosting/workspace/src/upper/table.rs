//! Reads ctimes straight from ext4's inode tables, in a fifteenth of the time of a `stat` of each.
//!
//! Unless it is mounted with `lazytime`, ext4 copies an inode to its table's block whenever it changes
//! it, and those blocks are the device's cached pages. So a plain read of the device is up to date with
//! no sync, and writes nothing. The layout is that of Linux's `Documentation/filesystems/ext4`.

use std::fs::{self, File};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use forklog_core::Timestamp;
use rustix::fs::{Advice, fadvise, fstat, major, minor};

use super::disk::Handle;

const SUPERBLOCK_OFFSET: u64 = 1024;
const MAGIC: u32 = 0xEF53;
const HAS_META_GROUPS: u32 = 0x10;
const HAS_64_BITS: u32 = 0x80;
/// An inode must reach this far to have nanoseconds.
const CTIME_EXTRA_END: usize = 0x88;
/// Inodes that lie closer together than this share a read.
const GAP_BYTES_MAX: usize = 4096;
const READ_BYTES_MAX: usize = 64 << 10;

pub struct Table {
    pub device: File,
    block_bytes: u64,
    inode_bytes: usize,
    inodes_per_group: u32,
    descriptors_offset: u64,
    descriptor_bytes: usize,
}

impl Table {
    /// That of the ext4 which `top` is on.
    pub fn open(top: &OwnedFd) -> io::Result<Self> {
        let number = fstat(top)?.st_dev;
        let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(number), minor(number)))?;
        let device = File::open(Path::new("/dev").join(link.file_name().unwrap_or_default()))?;
        // Reading ahead would fill the cache with a second copy of the files' data.
        fadvise(&device, 0, None, Advice::Random)?;
        let mut block = [0; 256];
        device.read_exact_at(&mut block, SUPERBLOCK_OFFSET)?;
        let (features, inode_bytes) = (word(&block, 0x60), half(&block, 0x58) as usize);
        if device.metadata()?.rdev() != number
            || half(&block, 0x38) != MAGIC
            || features & HAS_META_GROUPS != 0
            || inode_bytes < CTIME_EXTRA_END
        {
            return Err(io::Error::other("the upper is not on an ext4 of the expected kind"));
        }
        let block_bytes = 1024 << word(&block, 0x18);
        Ok(Self {
            device,
            block_bytes,
            inode_bytes,
            inodes_per_group: word(&block, 0x28),
            descriptors_offset: (u64::from(word(&block, 0x14)) + 1) * block_bytes,
            descriptor_bytes: if features & HAS_64_BITS == 0 {
                32
            } else {
                half(&block, 0xFE) as _
            },
        })
    }

    /// Calls `note` with each of the `inodes` and its ctime, which is `None` if it has no name any more.
    /// It is fastest if they come in the order of their numbers.
    pub fn look_up<T>(
        &self,
        inodes: impl Iterator<Item = (Handle, T)>,
        mut note: impl FnMut(T, Option<Timestamp>),
    ) -> io::Result<()> {
        let (mut inodes, mut run, mut bytes) = (inodes.peekable(), Vec::new(), Vec::new());
        while let Some(&(Handle { number: first, .. }, _)) = inodes.peek() {
            let (group, mut len) = (self.group_of(first), 0);
            let place = |it: &Handle| it.number.wrapping_sub(first) as usize * self.inode_bytes;
            while let Some(next) = inodes.next_if(|(it, _)| {
                self.group_of(it.number) == group
                    && place(it) < READ_BYTES_MAX.min(len + GAP_BYTES_MAX)
            }) {
                len = len.max(place(&next.0) + self.inode_bytes);
                run.push(next);
            }
            bytes.resize(len, 0);
            self.device.read_exact_at(&mut bytes, self.offset_of(first)?)?;
            for (handle, carried) in run.drain(..) {
                note(carried, ctime_in(&bytes[place(&handle)..], handle));
            }
        }
        Ok(())
    }

    fn group_of(&self, number: u32) -> u32 {
        (number - 1) / self.inodes_per_group
    }

    fn offset_of(&self, number: u32) -> io::Result<u64> {
        let (mut descriptor, len) = ([0; 64], self.descriptor_bytes);
        let at = self.descriptors_offset + u64::from(self.group_of(number)) * len as u64;
        self.device.read_exact_at(&mut descriptor[..len.min(64)], at)?;
        let block = u64::from(word(&descriptor, 0x28)) << 32 | u64::from(word(&descriptor, 0x08));
        let index = u64::from((number - 1) % self.inodes_per_group);
        Ok(block * self.block_bytes + index * self.inode_bytes as u64)
    }
}

fn ctime_in(inode: &[u8], handle: Handle) -> Option<Timestamp> {
    let (links, generation, extra) = (half(inode, 0x1A), word(inode, 0x64), word(inode, 0x84));
    // The two lowest bits of the extra word carry the seconds past 2038.
    let seconds = i64::from(word(inode, 0x0C) as i32) + (i64::from(extra & 3) << 32);
    (links > 0 && generation == handle.generation)
        .then_some(Timestamp { seconds, nanos: extra >> 2 })
}

fn word(bytes: &[u8], at: usize) -> u32 {
    half(bytes, at) | half(bytes, at + 2) << 16
}

fn half(bytes: &[u8], at: usize) -> u32 {
    u16::from_le_bytes([bytes[at], bytes[at + 1]]).into()
}
