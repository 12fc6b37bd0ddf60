//! Tells whether a lease's processes can change a file without moving its ctime.
//!
//! Two kinds of change can. A store to a mapped page that is dirty enters no kernel code at all, and an
//! asynchronous write goes on after its call has let go of the file's lock. Both show among a process's
//! mappings. One that is made after this look has begun is harmless, since its first use is stamped afresh,
//! and a cut without a freeze accepts no ctime from that moment on.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;

use rustix::fs::{AtFlags, Dev, Dir, Mode, OFlags, major, minor, openat, statat};

/// The shim maps none of the overlay's files.
const SHIM: u32 = 1;
/// Looking at more would take as long as a freeze.
const LOOKS_MAX: usize = 1024;
const LISTINGS_MAX: usize = 4;
const ASYNCHRONOUS_IO: &str = "/[aio]";

/// The processes of a shim's PID namespace, which has its container's.
pub struct Processes {
    /// That namespace's `/proc`.
    pub proc: OwnedFd,
    /// The devices by which a mapping can name a file of the overlay.
    devices: [String; 2],
}

impl Processes {
    pub fn new(proc: OwnedFd, devices: [Dev; 2]) -> Self {
        Self { proc, devices: devices.map(|it| format!("{:02x}:{:02x}", major(it), minor(it))) }
    }

    /// Whether each change that they begin from now on moves a ctime. It is false if that cannot be told.
    /// Blocks.
    pub fn stamp_every_change(&self) -> bool {
        let mut seen = BTreeSet::from([SHIM]);
        // A process can leave its memory to a new one, and end before it is looked at.
        for _ in 0..LISTINGS_MAX {
            let Ok(mut unseen) = self.numbers_in(".") else { return false };
            unseen.retain(|it| seen.insert(*it));
            if unseen.is_empty() {
                return true;
            }
            let is_harmless = |process: &u32| match self.may_write_unseen(*process) {
                Ok(may_write) => !may_write,
                Err(_) => self
                    .open(&process.to_string())
                    .is_err_and(|it| it.kind() == ErrorKind::NotFound),
            };
            if seen.len() > LOOKS_MAX || !unseen.iter().all(is_harmless) {
                return false;
            }
        }
        false
    }

    /// A guess at whether they are changing files just now. Blocks.
    pub fn seem_busy(&self) -> bool {
        self.any_thread_is(&['R', 'D'])
    }

    /// Whether a thread is waiting for a page or a lock. Blocks.
    pub fn seem_held_up(&self) -> bool {
        self.any_thread_is(&['D'])
    }

    fn any_thread_is(&self, states: &[char]) -> bool {
        let processes =
            self.numbers_in(".").unwrap_or_default().into_iter().filter(|it| *it != SHIM);
        let threads = processes.flat_map(|it| self.numbers_in(&format!("{it}/task"))).flatten();
        let statuses =
            threads.take(LOOKS_MAX).flat_map(|it| self.read(&format!("{it}/task/{it}/stat")));
        { statuses }.any(|it| it.rsplit_once(") ").is_some_and(|it| it.1.starts_with(states)))
    }

    fn may_write_unseen(&self, process: u32) -> io::Result<bool> {
        let (mut thread, mut mappings) = (process, self.read(&format!("{process}/maps"))?);
        if mappings.is_empty() {
            // Its first thread has ended, and so only another can show them.
            let others = self.numbers_in(&format!("{process}/task"))?;
            let Some(other) = others.into_iter().find(|it| *it != process) else {
                return Ok(false);
            };
            (thread, mappings) = (other, self.read(&format!("{other}/maps"))?);
        }
        // The list is read in pieces, between which a mapping can move to a part that has been passed.
        if mappings.is_empty() || self.read(&format!("{thread}/maps"))? != mappings {
            return Ok(true);
        }
        for line in mappings.lines() {
            let fields = Vec::from_iter(line.split_whitespace().take(6));
            let [range, rights, _, device, _, name] = fields[..] else { continue };
            let is_shared_file =
                rights.ends_with('s') && self.devices.iter().any(|it| it == device);
            if name == ASYNCHRONOUS_IO
                || is_shared_file && self.was_opened_to_write(thread, range)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `mprotect` makes a dirty page writable again with no fault, so a mapping's own rights do not count.
    fn was_opened_to_write(&self, thread: u32, range: &str) -> io::Result<bool> {
        let ends = Vec::from_iter(range.split('-').map(|it| it.trim_start_matches('0')));
        let link = format!("{thread}/map_files/{}", ends.join("-"));
        let mode = statat(&self.proc, link, AtFlags::SYMLINK_NOFOLLOW)?.st_mode;
        Ok(Mode::from_raw_mode(mode).contains(Mode::WUSR))
    }

    fn numbers_in(&self, path: &str) -> io::Result<Vec<u32>> {
        let mut numbers = Vec::new();
        for entry in Dir::new(self.open(path)?)? {
            numbers.extend(entry?.file_name().to_str().ok().and_then(|it| it.parse::<u32>().ok()));
        }
        Ok(numbers)
    }

    /// The names of programs and of their files may be any bytes.
    fn read(&self, path: &str) -> io::Result<String> {
        let mut bytes = Vec::new();
        io::Read::read_to_end(&mut File::from(self.open(path)?), &mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    fn open(&self, path: &str) -> io::Result<OwnedFd> {
        Ok(openat(&self.proc, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)
    }
}
