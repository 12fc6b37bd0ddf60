//! Tells whether a lease's processes are *at rest*: whether any change that they make from now on must
//! move a ctime.
//!
//! Two kinds of change do not. A call that is in flight has set its file's times already, and a store
//! to a mapped page that is dirty enters no kernel code at all. So a process is at rest if all its
//! threads are asleep outside a write, and it has no file of the overlay mapped for stores. It may wake
//! at any moment afterwards, since whatever it begins then is stamped afresh.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{AtFlags, Dev, Dir, Mode, OFlags, major, minor, openat, statat};

/// The shim maps no file and makes no direct write, and reading a file outwaits any other kind.
const SHIM: u32 = 1;
/// Looking at more would take as long as a freeze.
const THREADS_MAX: usize = 1024;
/// A write sleeps as an idle thread does while it waits for its buffer to be read from the lower layer.
const WRITES: [libc::c_long; 5] =
    [libc::SYS_write, libc::SYS_writev, libc::SYS_pwrite64, libc::SYS_pwritev, libc::SYS_pwritev2];
/// A process with this mapping can have writes in flight while it sleeps.
const ASYNCHRONOUS_IO: &str = "/[aio]";

/// `processes` is the `/proc` of the shim's PID namespace, and `devices` are those by which a mapping
/// can name a file of the overlay. Whatever cannot be told counts as not at rest. Blocks.
pub fn are_at_rest(processes: BorrowedFd<'_>, devices: [Dev; 2]) -> bool {
    let mut threads_left = THREADS_MAX;
    let mut rests = |process: u32| match is_at_rest(processes, process, devices, &mut threads_left)
    {
        Ok(is_at_rest) => is_at_rest,
        // One that has gone has finished all its calls, and its children inherit no dirty page.
        Err(_) => open(processes, &process.to_string())
            .is_err_and(|cause| cause.kind() == ErrorKind::NotFound),
    };
    numbers_in(processes, ".").is_ok_and(|all| all.into_iter().all(|it| it == SHIM || rests(it)))
}

fn is_at_rest(
    processes: BorrowedFd<'_>,
    process: u32,
    devices: [Dev; 2],
    threads_left: &mut usize,
) -> io::Result<bool> {
    let list = || numbers_in(processes, &format!("{process}/task"));
    let threads = list()?;
    let Some(left) = threads_left.checked_sub(threads.len()) else { return Ok(false) };
    *threads_left = left;
    let mut sleepers = Vec::new();
    for thread in &threads {
        let status = Status::of(processes, *thread)?;
        match status.state {
            'Z' | 'X' => {}
            'S' | 'T' => sleepers.push((*thread, status)),
            _ => return Ok(false),
        }
    }
    if let Some((thread, _)) = sleepers.first()
        && may_store(processes, *thread, devices)?
    {
        return Ok(false);
    }
    // The list of mappings is whole only if no thread has run while it was read. The kernel names a
    // thread's call only if it is off its core, and counts each time that it leaves one.
    for (thread, before) in sleepers {
        let call = read(processes, &format!("{thread}/syscall"))?;
        let number = call.split_whitespace().next().and_then(|it| it.parse().ok());
        if number.is_none_or(|it| WRITES.contains(&it)) || Status::of(processes, thread)? != before
        {
            return Ok(false);
        }
    }
    Ok(list()? == threads)
}

#[derive(PartialEq, Eq)]
struct Status {
    state: char,
    switches: u64,
}

impl Status {
    fn of(processes: BorrowedFd<'_>, thread: u32) -> io::Result<Self> {
        let text = read(processes, &format!("{thread}/status"))?;
        let field = |name: &str| text.lines().find_map(|it| Some(it.strip_prefix(name)?.trim()));
        let count = |name| field(name)?.parse::<u64>().ok();
        let parse = || {
            let switches =
                count("voluntary_ctxt_switches:")? + count("nonvoluntary_ctxt_switches:")?;
            Some(Self { state: field("State:")?.chars().next()?, switches })
        };
        parse().ok_or_else(|| ErrorKind::InvalidData.into())
    }
}

fn may_store(processes: BorrowedFd<'_>, thread: u32, devices: [Dev; 2]) -> io::Result<bool> {
    let devices = devices.map(|it| format!("{:02x}:{:02x}", major(it), minor(it)));
    for line in read(processes, &format!("{thread}/maps"))?.lines() {
        let fields = Vec::from_iter(line.split_whitespace().take(6));
        let [range, rights, _, device, _, name] = fields[..] else { continue };
        if name == ASYNCHRONOUS_IO {
            return Ok(true);
        }
        if rights.ends_with('s') && devices.iter().any(|it| it == device) {
            // `mprotect` makes a dirty page writable again with no fault, so what counts is how the file
            // was opened. The mode of this link shows that. Its name has no leading zeroes.
            let ends = Vec::from_iter(range.split('-').map(|it| it.trim_start_matches('0')));
            let link = format!("{thread}/map_files/{}", ends.join("-"));
            let mode = statat(processes, link, AtFlags::SYMLINK_NOFOLLOW)?.st_mode;
            if Mode::from_raw_mode(mode).contains(Mode::WUSR) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn numbers_in(processes: BorrowedFd<'_>, path: &str) -> io::Result<Vec<u32>> {
    let mut numbers = Vec::new();
    for entry in Dir::new(open(processes, path)?)? {
        numbers.extend(entry?.file_name().to_str().ok().and_then(|it| it.parse::<u32>().ok()));
    }
    Ok(numbers)
}

/// The names of programs and of their files may be any bytes.
fn read(processes: BorrowedFd<'_>, path: &str) -> io::Result<String> {
    let mut bytes = Vec::new();
    io::Read::read_to_end(&mut File::from(open(processes, path)?), &mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn open(dir: impl AsFd, path: &str) -> io::Result<OwnedFd> {
    Ok(openat(dir, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)
}
