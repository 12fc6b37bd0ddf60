//! A BPF program at a tracepoint, with a table that it shares with this process. Both go with the process.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU8, AtomicU32};

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, openat};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use crate::bpf::{self, Instruction, step};

/// The codes of the instructions that the programs use.
pub mod code {
    pub const ADD: u8 = 0x07;
    pub const ADD_REGISTER: u8 = 0x0f;
    pub const ADD_TO_WORD: u8 = 0xc3;
    pub const AND: u8 = 0x57;
    pub const CALL: u8 = 0x85;
    pub const COPY: u8 = 0xbf;
    pub const EXIT: u8 = 0x95;
    pub const LOAD_LONG: u8 = 0x79;
    pub const LOAD_WORD: u8 = 0x61;
    pub const MULTIPLY: u8 = 0x27;
    pub const SET: u8 = 0xb7;
    pub const SKIP: u8 = 0x05;
    pub const SKIP_IF: u8 = 0x15;
    pub const SKIP_IF_BELOW: u8 = 0xa5;
    /// It compares only the low 32 bits.
    pub const SKIP_UNLESS: u8 = 0x56;
    pub const STORE_BYTE: u8 = 0x72;
    pub const SUBTRACT: u8 = 0x17;
}

/// The verdict that leaves an event to the machine's other tracers.
pub const PASS_ON: u32 = 1;

/// An element of a table.
///
/// # Safety
///
/// Any bytes must be a valid value, which the kernel may change at any time.
pub unsafe trait Cell: Sync + 'static {}
// SAFETY: it is an atomic integer.
unsafe impl Cell for AtomicU8 {}
// SAFETY: these are atomic integers.
unsafe impl<const N: usize> Cell for [AtomicU32; N] {}

/// Where a tracer listens, and the function that writes its program for a table.
#[derive(Clone, Copy)]
pub enum Hook {
    /// A directory among the kernel's events. The function gives `None` if its records lack a field.
    ///
    /// The kernel skips every program of this kind on a core that is running another. So this is only for
    /// events that are rare.
    Ordinary(&'static str, fn(&Tracepoint, &OwnedFd) -> Option<Vec<Instruction>>),
    /// A tracepoint's name. The program gets its bare arguments, and hides no event from others.
    Raw(&'static CStr, fn(&OwnedFd) -> Vec<Instruction>),
}

/// A tracer that is started when it is first needed.
pub struct LazyTracer<T: Cell> {
    hook: Hook,
    len: usize,
    started: Mutex<Option<&'static Tracer<T>>>,
}

impl<T: Cell> LazyTracer<T> {
    pub const fn new(hook: Hook, len: usize) -> Self {
        Self { hook, len, started: Mutex::new(None) }
    }

    /// Blocks.
    pub fn get(&self) -> io::Result<&'static Tracer<T>> {
        let started = &mut *self.started.lock();
        if let Some(tracer) = started {
            return Ok(tracer);
        }
        let tracer = self.start().map_err(|cause| self.failure(&cause))?;
        Ok(started.insert(Box::leak(Box::new(tracer))))
    }

    /// Does all that starting it would, but for attaching it, which slows the whole machine. Blocks.
    pub fn try_out(&self) -> io::Result<()> {
        const TYPE_SOFTWARE: u64 = 1;
        const DUMMY: u64 = 9;
        let tried = self.load().and_then(|_| open_event(TYPE_SOFTWARE, DUMMY));
        tried.map(drop).map_err(|cause| self.failure(&cause))
    }

    fn failure(&self, cause: &io::Error) -> io::Error {
        let event = match self.hook {
            Hook::Ordinary(event, _) => event.into(),
            Hook::Raw(name, _) => name.to_string_lossy(),
        };
        io::Error::other(format!("cannot trace the kernel's {event}: {cause}"))
    }

    /// Gives its table and its program.
    fn load(&self) -> io::Result<(OwnedFd, OwnedFd)> {
        const MAP_CREATE: u32 = 0;
        const MAP_TYPE_ARRAY: u32 = 2;
        const MAPPABLE: u32 = 1 << 10;
        const PROG_TYPE_TRACEPOINT: u32 = 5;
        const PROG_TYPE_RAW_TRACEPOINT: u32 = 17;
        let (key_bytes, bytes, entries) = (4, self.len * size_of::<T>(), 1);
        // SAFETY: the call takes only numbers.
        let map = unsafe {
            bpf::open(MAP_CREATE, &[MAP_TYPE_ARRAY, key_bytes, bytes as u32, entries, MAPPABLE])
        }?;
        let program = match self.hook {
            Hook::Ordinary(event, assemble) => {
                let program = assemble(&Tracepoint::find(event)?, &map).ok_or_else(unknown_form)?;
                bpf::load(PROG_TYPE_TRACEPOINT, &program)?
            }
            Hook::Raw(_, assemble) => bpf::load(PROG_TYPE_RAW_TRACEPOINT, &assemble(&map))?,
        };
        Ok((map, program))
    }

    fn start(&self) -> io::Result<Tracer<T>> {
        const RAW_TRACEPOINT_OPEN: u32 = 17;
        let ((map, program), bytes) = (self.load()?, self.len * size_of::<T>());
        let attachment = match self.hook {
            Hook::Ordinary(event, _) => Tracepoint::find(event)?.attach(&program)?,
            Hook::Raw(name, _) => {
                let fields = [name.as_ptr() as u64, program.as_raw_fd() as u64];
                // SAFETY: the pointer is to a C string, which outlives the call.
                unsafe { bpf::open(RAW_TRACEPOINT_OPEN, &fields) }?
            }
        };
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new and never unmapped, and cells may be changed by the kernel.
        let table = unsafe {
            let start = mmap(std::ptr::null_mut(), bytes, access, MapFlags::SHARED, &map, 0)?;
            std::slice::from_raw_parts(start.cast(), self.len)
        };
        Ok(Tracer { table, program, _attachment: attachment })
    }
}

pub struct Tracer<T: Cell> {
    pub table: &'static [T],
    pub program: OwnedFd,
    _attachment: OwnedFd,
}

impl<T: Cell> Tracer<T> {
    /// How often the kernel has skipped the program, as it does on a core that is in other BPF work.
    pub fn missed(&self) -> io::Result<u64> {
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

/// The two steps that put the address of `table` in a register.
pub fn load_address(register: u8, table: &OwnedFd) -> [Instruction; 2] {
    const LOAD_WIDE: u8 = 0x18;
    const VALUE_OF_MAP: u8 = 2;
    [step(LOAD_WIDE, register, VALUE_OF_MAP, 0, table.as_raw_fd() as u32), step(0, 0, 0, 0, 0)]
}

pub struct Tracepoint {
    /// The kernel's description of it and of its records.
    format: String,
}

impl Tracepoint {
    /// The machine need not have tracefs mounted, so this reads it through a mount that is attached nowhere.
    fn find(event: &str) -> io::Result<Self> {
        let settings = fsopen("tracefs", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&settings)?;
        let top =
            fsmount(&settings, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_RDONLY)?;
        let file = openat(top, format!("events/{event}/format"), OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { format: io::read_to_string(File::from(file))? })
    }

    /// Where its records have the field with this declaration.
    pub fn offset_of(&self, field: &str) -> Option<i16> {
        self.after(&format!("field:{field};\toffset:"))?.parse().ok()
    }

    fn after(&self, label: &str) -> Option<&str> {
        self.format.split_once(label)?.1.split([';', '\n']).next()
    }

    /// The event is for one core, but its program runs on all of them.
    fn attach(&self, program: &OwnedFd) -> io::Result<OwnedFd> {
        const TYPE_TRACEPOINT: u64 = 2;
        const SET_BPF: libc::Ioctl = 0x4004_2408;
        let id = self.after("ID: ").and_then(|it| it.parse().ok()).ok_or_else(unknown_form)?;
        let event = open_event(TYPE_TRACEPOINT, id)?;
        // SAFETY: the request takes a number.
        match unsafe { libc::ioctl(event.as_raw_fd(), SET_BPF, program.as_raw_fd()) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(event),
        }
    }
}

fn open_event(kind: u64, id: u64) -> io::Result<OwnedFd> {
    const CLOSE_ON_EXEC: libc::c_ulong = 8;
    // These are the words of the first version of `perf_event_attr`.
    let mut attributes = [0u64; 8];
    attributes[0] = kind | (size_of_val(&attributes) as u64) << 32;
    attributes[1] = id;
    let (any_process, core, no_group) = (-1, rustix::thread::sched_getcpu(), -1);
    // SAFETY: the call reads `attributes`, and makes a descriptor that nothing else has.
    unsafe {
        let (open, attributes) = (libc::SYS_perf_event_open, &raw const attributes);
        match libc::syscall(open, attributes, any_process, core, no_group, CLOSE_ON_EXEC) {
            -1 => Err(io::Error::last_os_error()),
            fd => Ok(OwnedFd::from_raw_fd(fd as i32)),
        }
    }
}

fn unknown_form() -> io::Error {
    io::Error::other("its records have an unknown form")
}
