//! The disk that holds a lease's upper layer: an ext4 of its own, with no journal, on a loop device.
//!
//! A file system of its own can be frozen alone, is its own quota, and has a device whose count of
//! written sectors tells of most sync calls.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use forklog_workspace::Upper;
use rustix::fs::{AtFlags, FlockOperation, Mode, OFlags, fgetxattr, flock, openat, statat};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen,
};

use super::calls::Calls;
use super::failures::DeviceFailures;
use super::reserve;
use super::short_writes::check_whole_writes;
use super::trims::Trims;
use crate::attach::{BLOCK_BYTES, DISK_FILE_PREFIX, DiskImage, LoopDevice};

/// Without it, a file whose attributes fill more than a block could not be copied up.
pub const FORMAT_OPTIONS: &str = "-O ea_inode";
/// Nothing on the disk is needed after a crash, so these leave out all work that only serves that. The
/// last one would also make a `rename` write, and so pass for a sync call.
const MOUNT_FLAGS: [&str; 4] =
    ["nobarrier", "noinit_itable", "no_prefetch_block_bitmaps", "noauto_da_alloc"];
const FREEZE: libc::Ioctl = 0xC004_5877;
const THAW: libc::Ioctl = 0xC004_5878;
const SHUT_DOWN: libc::Ioctl = 0x8004_587D;
const WITHOUT_FLUSHING: u32 = 2;
/// A thaw writes the superblock, and nothing else.
pub const THAW_SECTORS: u64 = BLOCK_BYTES / 512;
/// The place of the written sectors among the numbers of a device's `stat`.
const WRITTEN_FIELD: usize = 6;

pub struct Disk {
    pub top: OwnedFd,
    pub failures: DeviceFailures,
    /// Those of the containers that work on it.
    pub calls: Calls,
    device: LoopDevice,
    trims: Trims,
    statistics: File,
    /// It has the numbers of the reads and the writes that are under way.
    in_flight: File,
    /// Another opening of the top directory, whose lock tells other hosts that this one is alive. No cut
    /// has it, so it goes with the host even if a cut's thread is stuck.
    _claim: OwnedFd,
    is_abandoned: AtomicBool,
}

impl Disk {
    /// Blocks.
    pub fn new(image: &DiskImage, dir: &Path, tag: &str) -> io::Result<Self> {
        let file = image.copy_to(dir, tag)?;
        let device = LoopDevice::claim_uncached(file.as_fd())?;
        let (failures, calls) = (DeviceFailures::watch(&device.open)?, Calls::new()?);
        let about = |name| File::open(device.path.replace("/dev/", "/sys/block/") + name);
        let (statistics, in_flight) = (about("/stat")?, about("/inflight")?);
        check_whole_writes(dir, device.is_uncached()?)?;
        let (before, settings) =
            (number_in(&statistics, WRITTEN_FIELD)?, device.path.replace("/dev/", "/sys/fs/ext4/"));
        // A starting host mounts the disks that it suspects of being left behind.
        let was_mounted = fs::exists(&settings)?;
        let mounted = mount(&device.path)?;
        let (top, claim) = (open_top(&mounted)?, open_top(&mounted)?);
        flock(&claim, FlockOperation::NonBlockingLockExclusive)?;
        // Ext4 would otherwise build the bitmaps of 64 groups for each top directory, to hide the seeks of
        // a real disk. That takes more time and memory than all the rest of a new disk.
        let _ = fs::write(settings + "/mb_prefetch", "1");
        reserve::take(top.as_fd())?;
        let disk = Self {
            top,
            failures,
            calls,
            device,
            trims: Trims::new(file),
            statistics,
            in_flight,
            _claim: claim,
            is_abandoned: false.into(),
        };
        // Mounting writes the superblock.
        if !was_mounted && disk.written_sectors()? == before {
            return Err(io::Error::other("the kernel keeps no statistics for loop devices"));
        }
        Ok(disk)
    }

    /// A new mount of it, which is not yet attached anywhere. Blocks.
    pub fn mount(&self) -> io::Result<OwnedFd> {
        mount(&self.device.path)
    }

    pub fn descriptors(&self) -> [BorrowedFd<'_>; 4] {
        [self.top.as_fd(), self.statistics.as_fd(), self.in_flight.as_fd(), self.calls.descriptor()]
    }

    pub fn may_be_reading(&self) -> bool {
        !number_in(&self.in_flight, 0).is_ok_and(|reads| reads == 0)
    }

    /// It only saves room, so a host's file system that cannot punch holes does without. Blocks.
    pub fn trim_if_due(&self) {
        let _ = self.trims.trim_if_due(self.top.as_fd());
    }

    pub fn used_inodes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.top).map_or(0, |it| it.f_files.saturating_sub(it.f_ffree))
    }

    /// The count moves before the call that caused the write returns.
    pub fn written_sectors(&self) -> io::Result<u64> {
        number_in(&self.statistics, WRITTEN_FIELD)
    }

    /// Fails if ext4 has not been able to write some of its own records. It starts no write, and
    /// waits for none, since the range lies past the device's end.
    pub fn check_metadata(&self) -> io::Result<()> {
        let (fd, flags) = (self.device.open.as_raw_fd(), libc::SYNC_FILE_RANGE_WAIT_BEFORE);
        // SAFETY: the call takes only numbers.
        checked(unsafe { libc::sync_file_range(fd, 1 << 60, 1, flags) })
    }

    /// Fails if anybody else has shut it down. Programs then get errors with no request having failed.
    pub fn check_running(&self) -> io::Result<()> {
        match fgetxattr(&self.top, "user.absent", &mut [0; 0]) {
            Err(Errno::IO) if !self.is_abandoned.load(SeqCst) => {
                Err(io::Error::other("it has been shut down"))
            }
            _ => Ok(()),
        }
    }

    /// See [`abandon_disk`]. Blocks.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, SeqCst);
        abandon_disk(self.top.as_fd());
    }

    /// Ends the calls that are changing it, holds back all later ones, and write-protects mapped pages.
    /// Blocks.
    pub fn freeze(&self) -> io::Result<()> {
        control(self.top.as_fd(), FREEZE, 0)
    }

    pub fn thaw(&self) -> io::Result<()> {
        control(self.top.as_fd(), THAW, 0)
    }
}

/// Lets go of the programs that wait for the disk with this `top` directory, and fails all their later
/// calls. What is still dirty is then dropped, and not written. Blocks.
///
/// A disk that is unmounted while it is frozen would keep its loop device for ever.
pub fn abandon_disk(top: BorrowedFd<'_>) {
    let _ = control(top, THAW, 0);
    let _ = control(top, SHUT_DOWN, WITHOUT_FLUSHING);
}

/// Abandons each disk whose tag `is_left`, unless a live host has it. A host and a shim that are killed
/// together leave nobody to do that. Blocks.
pub fn abandon_disks(is_left: impl Fn(&str) -> bool) {
    for entry in fs::read_dir("/sys/block").into_iter().flatten().flatten() {
        let is_wanted = || {
            let name = fs::read_to_string(entry.path().join("loop/backing_file"));
            name.is_ok_and(|it| it.rsplit_once(DISK_FILE_PREFIX).is_some_and(|it| is_left(it.1)))
        };
        let path = format!("/dev/{}", entry.file_name().display());
        // While the device is open, nobody else can be given it.
        if is_wanted()
            && let Ok(_open) = File::open(&path)
            && is_wanted()
            && let Ok(top) = mount(&path).and_then(|it| open_top(&it))
            // A host locks a disk before it makes this directory, and until then nothing can freeze it.
            && statat(&top, Upper::UPPER_DIR, AtFlags::empty()).is_ok()
            && flock(&top, FlockOperation::NonBlockingLockExclusive).is_ok()
        {
            abandon_disk(top.as_fd());
        }
    }
}

/// If the device is mounted already, this gives another mount of the same superblock.
fn mount(device: &str) -> io::Result<OwnedFd> {
    let settings = fsopen("ext4", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_set_string(&settings, "source", device)?;
    MOUNT_FLAGS.into_iter().try_for_each(|flag| fsconfig_set_flag(&settings, flag))?;
    // Ext4 would otherwise store equal attributes once, where a session stores each against its quota.
    fsconfig_set_flag(&settings, "nombcache")?;
    fsconfig_create(&settings)?;
    let attributes = MountAttrFlags::MOUNT_ATTR_NOATIME | MountAttrFlags::MOUNT_ATTR_NODEV;
    Ok(fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?)
}

fn open_top(mount: &OwnedFd) -> io::Result<OwnedFd> {
    Ok(openat(mount, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

fn number_in(statistics: &File, field: usize) -> io::Result<u64> {
    let mut text = [0; 512];
    let len = statistics.read_at(&mut text, 0)?;
    let parse = || str::from_utf8(&text[..len]).ok()?.split_whitespace().nth(field);
    parse().and_then(|it| it.parse().ok()).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

fn control(fd: BorrowedFd<'_>, request: libc::Ioctl, argument: u32) -> io::Result<()> {
    // SAFETY: these requests read one number at most.
    checked(unsafe { libc::ioctl(fd.as_raw_fd(), request, &raw const argument) })
}

fn checked(status: i32) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
