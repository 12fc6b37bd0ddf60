//! Hears of every request that a loop device has failed.
//!
//! A failed read or direct write is told only to its program, and the kernel keeps no record of it. But
//! each passes the tracepoint `block_rq_error` before its program is told. So a host has a BPF program
//! there, which sets a byte for the device in memory that the host has mapped. It goes with the process.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Mutex, OnceLock};

use rustix::fs::{Mode, OFlags, openat};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use crate::bpf::{self, Instruction, step};

const LOOP_MAJOR: u32 = 7;
/// The kernel's own form of a device's number has the minor in its low bits.
const MINOR_BITS: u32 = 20;
const MINORS: u32 = 1 << MINOR_BITS;

/// The failures of one loop device, from when this was made.
pub struct DeviceFailures {
    tracer: &'static Tracer,
    has_failed: &'static AtomicU8,
    missed_before: u64,
}

impl DeviceFailures {
    /// Nothing may be using the device yet. Blocks.
    pub fn watch(device: &File) -> io::Result<Self> {
        let tracer = Tracer::shared().map_err(|cause| {
            io::Error::other(format!("cannot trace the kernel's block_rq_error: {cause}"))
        })?;
        let minor = rustix::fs::minor(rustix::fs::fstat(device)?.st_rdev);
        let has_failed = &tracer.has_failed[minor as usize];
        has_failed.store(0, Ordering::SeqCst);
        Ok(Self { tracer, has_failed, missed_before: tracer.missed()? })
    }

    pub fn check(&self) -> io::Result<()> {
        if self.has_failed.load(Ordering::SeqCst) != 0 {
            Err(io::Error::other("the host's disk has failed a read or a write"))
        } else if self.tracer.missed()? != self.missed_before {
            Err(io::Error::other("one of the host's disks has failed, and it is not known which"))
        } else {
            Ok(())
        }
    }
}

struct Tracer {
    /// By the device's minor number.
    has_failed: &'static [AtomicU8],
    program: OwnedFd,
    _attachment: OwnedFd,
}

impl Tracer {
    fn shared() -> io::Result<&'static Self> {
        static TRACER: OnceLock<Tracer> = OnceLock::new();
        static STARTING: Mutex<()> = Mutex::new(());
        let _turn = STARTING.lock();
        match TRACER.get() {
            Some(tracer) => Ok(tracer),
            None => Self::start().map(|tracer| TRACER.get_or_init(|| tracer)),
        }
    }

    fn start() -> io::Result<Self> {
        const MAP_CREATE: u32 = 0;
        const MAP_TYPE_ARRAY: u32 = 2;
        const MAPPABLE: u32 = 1 << 10;
        const PROG_TYPE_TRACEPOINT: u32 = 5;
        let tracepoint = Tracepoint::find()?;
        let (key_bytes, entries) = (4, 1);
        // SAFETY: the call takes only numbers.
        let map = unsafe {
            bpf::open(MAP_CREATE, &[MAP_TYPE_ARRAY, key_bytes, MINORS, entries, MAPPABLE])
        }?;
        let program = bpf::load(PROG_TYPE_TRACEPOINT, &program(&tracepoint, &map))?;
        let attachment = tracepoint.attach(&program)?;
        let (len, access) = (MINORS as usize, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new and never unmapped, and the kernel only stores single bytes in it.
        let has_failed = unsafe {
            let start = mmap(std::ptr::null_mut(), len, access, MapFlags::SHARED, &map, 0)?;
            std::slice::from_raw_parts(start.cast(), len)
        };
        Ok(Self { has_failed, program, _attachment: attachment })
    }

    /// How often the kernel has skipped the program, as it does on a core that is in other BPF work.
    fn missed(&self) -> io::Result<u64> {
        const GET_INFO: u32 = 15;
        /// The place of `recursion_misses` among the words of a `bpf_prog_info`.
        const MISSES_AT: usize = 26;
        let mut info = [0u64; MISSES_AT + 1];
        let fd_and_len = self.program.as_raw_fd() as u64 | (size_of_val(&info) as u64) << 32;
        let mut fields = [fd_and_len, info.as_mut_ptr() as u64];
        // SAFETY: the kernel writes that many bytes to `info`, whose zeroes ask for no further tables.
        unsafe { bpf::call(GET_INFO, &raw mut fields) }?;
        Ok(info[MISSES_AT])
    }
}

/// Its number, and the offsets of two fields of its records.
struct Tracepoint {
    id: u64,
    device_at: i16,
    error_at: i16,
}

impl Tracepoint {
    /// The machine need not have tracefs mounted, so this reads it through a mount that is attached nowhere.
    fn find() -> io::Result<Self> {
        let settings = fsopen("tracefs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&settings)?;
        let top =
            fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_RDONLY)?;
        let path = "events/block/block_rq_error/format";
        let format =
            io::read_to_string(File::from(openat(top, path, OFlags::CLOEXEC, Mode::empty())?))?;
        Self::parse(&format).ok_or_else(|| io::Error::other("its records have an unknown form"))
    }

    fn parse(format: &str) -> Option<Self> {
        let after = |label: &str| format.split_once(label)?.1.split([';', '\n']).next();
        Some(Self {
            id: after("ID: ")?.parse().ok()?,
            device_at: after("dev_t dev;\toffset:")?.parse().ok()?,
            error_at: after("int error;\toffset:")?.parse().ok()?,
        })
    }

    /// The event is for one core, but its program runs on all of them.
    fn attach(&self, program: &OwnedFd) -> io::Result<OwnedFd> {
        const TYPE_TRACEPOINT: u64 = 2;
        const CLOSE_ON_EXEC: libc::c_ulong = 8;
        const SET_BPF: libc::Ioctl = 0x4004_2408;
        // These are the words of the first version of `perf_event_attr`.
        let mut attributes = [0u64; 8];
        attributes[0] = TYPE_TRACEPOINT | (size_of_val(&attributes) as u64) << 32;
        attributes[1] = self.id;
        let (any_process, core, no_group) = (-1, rustix::thread::sched_getcpu(), -1);
        // SAFETY: the first call reads `attributes` and makes a descriptor, and the second takes numbers.
        unsafe {
            let (open, attributes) = (libc::SYS_perf_event_open, &raw const attributes);
            let event =
                match libc::syscall(open, attributes, any_process, core, no_group, CLOSE_ON_EXEC) {
                    -1 => return Err(io::Error::last_os_error()),
                    fd => OwnedFd::from_raw_fd(fd as i32),
                };
            match libc::ioctl(event.as_raw_fd(), SET_BPF, program.as_raw_fd()) {
                -1 => Err(io::Error::last_os_error()),
                _ => Ok(event),
            }
        }
    }
}

fn program(tracepoint: &Tracepoint, map: &OwnedFd) -> Vec<Instruction> {
    const ADD_REGISTER: u8 = 0x0f;
    const SKIP_UNLESS: u8 = 0x56;
    const SKIP_IF_BELOW: u8 = 0xa5;
    const SUBTRACT: u8 = 0x17;
    const LOAD_WORD: u8 = 0x61;
    const LOAD_WIDE: u8 = 0x18;
    const STORE_BYTE: u8 = 0x72;
    const EXIT: u8 = 0x95;
    const SET: u8 = 0xb7;
    const VALUE_OF_MAP: u8 = 2;
    /// It leaves the event to the machine's other tracers.
    const PASS_ON: u32 = 1;
    let [verdict, record, error, minor, byte] = [0, 1, 2, 3, 4];
    let exit = || step(EXIT, 0, 0, 0, 0);
    vec![
        step(SET, verdict, 0, 0, PASS_ON),
        // A host's file system that cannot zero or discard a range says so, and ext4 then does without.
        step(LOAD_WORD, error, record, tracepoint.error_at, 0),
        step(SKIP_UNLESS, error, 0, 1, -libc::EOPNOTSUPP as u32),
        exit(),
        step(LOAD_WORD, minor, record, tracepoint.device_at, 0),
        step(SUBTRACT, minor, 0, 0, LOOP_MAJOR << MINOR_BITS),
        step(SKIP_IF_BELOW, minor, 0, 1, MINORS),
        exit(),
        step(LOAD_WIDE, byte, VALUE_OF_MAP, 0, map.as_raw_fd() as u32),
        step(0, 0, 0, 0, 0),
        step(ADD_REGISTER, byte, minor, 0, 0),
        step(STORE_BYTE, byte, 0, 0, 1),
        exit(),
    ]
}
