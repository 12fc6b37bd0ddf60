//! What a container's init must see to under gVisor, where the machine's kernel cannot.

use core::ffi::CStr;

use super::confinement::{
    ALLOW, AND, IF_EQUAL, LOAD, NUMBER_AT, REFUSE, RETURN, argument, jump, step,
};
use super::sys::{self, Instruction, Result};

/// gVisor runs no program of 32 bits. On ARM there is only `mknodat`.
const IO_SETUP: u32 = if cfg!(target_arch = "x86_64") { 206 } else { 0 };
const MKNOD: u32 = if cfg!(target_arch = "x86_64") { 133 } else { u32::MAX };
const MKNODAT: u32 = if cfg!(target_arch = "x86_64") { 259 } else { 33 };
const S_IFMT: u32 = 0o170_000;
const S_IFIFO: u32 = 0o010_000;
/// With `ENOSYS`, as a kernel that was built without the call.
const LACK: u32 = 0x5_0026;
const MS_RDONLY: usize = 1;

/// From now on, the calls fail that gVisor would confirm although no save could have their effect. It
/// keeps a FIFO in its own memory, and `io_submit` drops the flag that asks for a sync, which no filter
/// can read.
pub fn refuse_unsaved_calls() -> Result {
    const FILTER: [Instruction; 12] = [
        step(LOAD, NUMBER_AT),
        jump(IF_EQUAL, IO_SETUP, 0, 1),
        step(RETURN, LACK),
        jump(IF_EQUAL, MKNOD, 0, 2),
        argument(1, 0),
        jump(IF_EQUAL, 0, 2, 2),
        jump(IF_EQUAL, MKNODAT, 0, 4),
        argument(2, 0),
        step(AND, S_IFMT),
        jump(IF_EQUAL, S_IFIFO, 0, 1),
        step(RETURN, REFUSE),
        step(RETURN, ALLOW),
    ];
    sys::add_call_filter(&FILTER, 0).map(drop)
}

/// Has gVisor allow the container this many processes and threads. The machine's cgroup cannot, since it
/// counts gVisor's own threads, of which there may be dozens for each process.
pub fn limit_processes(most: &CStr) -> Result {
    // The limit lasts only while its files are mounted, and this directory is to look empty anyway.
    const PLACE: &CStr = c"/sys/firmware";
    let write = |path, bytes| {
        let file = sys::open(sys::AT_FDCWD, path, sys::O_WRONLY)?;
        sys::write(file, bytes).and(sys::close_checked(file))
    };
    sys::mount_cgroups(c"pids", PLACE)?;
    sys::make_directory(c"/sys/firmware/container")?;
    write(c"/sys/firmware/container/pids.max", most.to_bytes())?;
    write(c"/sys/firmware/container/cgroup.procs", b"0")?;
    sys::mount(c"tmpfs", PLACE, MS_RDONLY)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_numbers_are_the_c_librarys() {
        let calls = [super::IO_SETUP, super::MKNODAT].map(i64::from);
        assert_eq!(calls, [libc::SYS_io_setup, libc::SYS_mknodat]);
    }
}
