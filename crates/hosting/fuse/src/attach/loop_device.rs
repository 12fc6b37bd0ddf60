//! A loop device, for a mount of type `fuseblk` to stand on.
//!
//! It holds no files. Recent kernels pass `syncfs` on only to mounts that have one, and older ones
//! can be heard through it, as the `doorbell` module explains.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::Path;

use rustix::fs::{CWD, FileType, MemfdFlags, Mode, makedev, memfd_create, mknodat};
use rustix::io::Errno;
use zerocopy::{FromZeros, IntoBytes};

/// The udev rule in `packaging/` knows our devices by this name of their backing file.
const BACKING_NAME: &str = "forklog";
const MAJOR: u32 = 7;
const ADD: libc::Ioctl = 0x4C80;
const GET_FREE: libc::Ioctl = 0x4C82;
const CONFIGURE: libc::Ioctl = 0x4C0A;
/// The device is free again once nothing has it open or mounted, even after a crash.
const AUTOCLEAR: u32 = 4;
const DIRECT_IO: u32 = 16;
const SECTOR_BYTES: u32 = 512;
/// Everyone who asks at once is offered the same device, and all but one lose it.
const ATTEMPTS: usize = 1000;
/// The losers wait until the winner has it, which takes milliseconds, so a machine would set up only one
/// device at a time. They therefore go on to one of the next so many, at random.
const SPREAD: u64 = 32;

/// The kernel's `loop_config`.
#[derive(FromZeros, IntoBytes)]
#[repr(C)]
struct Config {
    backing_file: u32,
    block_bytes: u32,
    before_flags: [u32; 13],
    flags: u32,
    after_flags: [u32; 60],
}
const _: () = assert!(size_of::<Config>() == 304);

pub struct LoopDevice {
    pub path: String,
    pub open: File,
}

impl LoopDevice {
    pub fn empty() -> io::Result<Self> {
        Self::claim(memfd_create(BACKING_NAME, MemfdFlags::CLOEXEC)?.as_fd())
    }

    pub fn claim(backing_file: BorrowedFd<'_>) -> io::Result<Self> {
        Self::configure(backing_file, AUTOCLEAR, 0)
    }

    /// Its writes bypass the file's cache. They would otherwise dirty a second page for each that they
    /// clean, and a container that is short of memory would be killed for writing.
    ///
    /// Programs' direct I/O must be in whole sectors, so it has the usual ones, unless the file's own disk
    /// has larger ones. The kernel would then fall back to the cache.
    pub fn claim_uncached(backing_file: BorrowedFd<'_>) -> io::Result<Self> {
        let usual = Self::configure(backing_file, AUTOCLEAR | DIRECT_IO, SECTOR_BYTES)?;
        if usual.is_uncached()? {
            return Ok(usual);
        }
        Self::configure(backing_file, AUTOCLEAR | DIRECT_IO, super::BLOCK_BYTES as u32)
    }

    pub fn is_uncached(&self) -> io::Result<bool> {
        Ok(fs::read(self.path.replace("/dev/", "/sys/block/") + "/loop/dio")?.starts_with(b"1"))
    }

    fn configure(backing_file: BorrowedFd<'_>, flags: u32, block_bytes: u32) -> io::Result<Self> {
        let open = |path: &str| File::options().read(true).write(true).open(path);
        let control = open("/dev/loop-control")?;
        let backing_file = backing_file.as_raw_fd() as u32;
        let config = Config { backing_file, block_bytes, flags, ..Config::new_zeroed() };
        for attempt in 0..ATTEMPTS {
            // SAFETY: this request takes no argument.
            let first = checked(unsafe { libc::ioctl(control.as_raw_fd(), GET_FREE) })?;
            let number = if attempt == 0 { first } else { free_from(first, &control) };
            let path = format!("/dev/loop{number}");
            let configured =
                make_node(&path, number as u32).and_then(|()| open(&path)).and_then(|device| {
                    // SAFETY: this request reads one `loop_config`.
                    checked(unsafe {
                        libc::ioctl(device.as_raw_fd(), CONFIGURE, &raw const config)
                    })?;
                    Ok(device)
                });
            match configured {
                Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {}
                configured => return Ok(Self { path, open: configured? }),
            }
        }
        Err(io::Error::other("others took every free loop device"))
    }
}

/// A device from `first` on that was free a moment ago. It is added if need be.
fn free_from(first: i32, control: &File) -> i32 {
    let is_free = |number: &i32| !Path::new(&format!("/sys/block/loop{number}/loop")).exists();
    let skipped = RandomState::new().hash_one(()) % SPREAD;
    let number = (first..).filter(is_free).nth(skipped as usize).unwrap_or(first);
    // SAFETY: this request takes a number.
    match checked(unsafe { libc::ioctl(control.as_raw_fd(), ADD, number as libc::c_ulong) }) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => first,
        _ => number,
    }
}

/// A container's `/dev` is a copy made at its start, and lacks the devices that came later.
fn make_node(path: &str, number: u32) -> io::Result<()> {
    if fs::exists(path)? {
        return Ok(());
    }
    // The numbers are spread out on a machine whose loop devices have room for partitions.
    let numbers = fs::read_to_string(format!("/sys/block/loop{number}/dev")).unwrap_or_default();
    let minor = numbers.trim().split_once(':').and_then(|(_, minor)| minor.parse().ok());
    let device = makedev(MAJOR, minor.unwrap_or(number));
    match mknodat(CWD, path, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, device) {
        Ok(()) | Err(Errno::EXIST) => Ok(()),
        Err(errno) => Err(io::Error::other(format!("cannot make {path}: {errno}"))),
    }
}

fn checked(status: i32) -> io::Result<i32> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(status) }
}
