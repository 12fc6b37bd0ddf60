//! Finds the files that a lease's processes can change without moving their ctimes.
//!
//! A store to a mapped page that is dirty enters no kernel code at all, and a direct read fills the mapped
//! pages that it has pinned even after a freeze. A mapping that is made after this look has begun does no
//! harm, since its first use is stamped afresh, and a cut trusts no ctime from that moment on.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;

use forklog_core::Timestamp;
use forklog_workspace::Mapped;
use rustix::fs::{
    AtFlags, Dev, Dir, Mode, OFlags, StatxFlags, major, minor, openat, statat, statx,
};

use super::calls::{Calls, Kind};

/// The shim maps none of the overlay's files.
const SHIM: u32 = 1;
/// Looking at more would take as long as a freeze.
const LOOKS_MAX: usize = 1024;
const LISTINGS_MAX: usize = 4;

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

    /// The files that they have mapped for stores. It is `None` if that cannot be told. Blocks.
    pub fn mapped(&self, calls: &Calls) -> Option<Mapped> {
        let (mut seen, mut mapped) = (BTreeSet::from([SHIM]), Mapped::default());
        // A list is read in pieces, between which a mapping can move to a part that has been passed.
        let moves = calls.count(Kind::Move).ok()?;
        // A process can leave its memory to a new one, and end before it is looked at.
        for _ in 0..LISTINGS_MAX {
            let mut unseen = self.numbers_in(".").ok()?;
            unseen.retain(|it| seen.insert(*it));
            if unseen.is_empty() {
                return (calls.count(Kind::Move).ok()? == moves).then_some(mapped);
            }
            let is_read = |process: &u32| {
                self.note_mappings(*process, &mut mapped).is_ok()
                    || self
                        .open(&process.to_string())
                        .is_err_and(|it| it.kind() == ErrorKind::NotFound)
            };
            if seen.len() > LOOKS_MAX || !unseen.iter().all(is_read) {
                return None;
            }
        }
        None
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
        threads.take(LOOKS_MAX).any(|it| self.is_in(it, states))
    }

    fn is_in(&self, thread: u32, states: &[char]) -> bool {
        let status = self.read(&format!("{thread}/task/{thread}/stat")).unwrap_or_default();
        status.rsplit_once(") ").is_some_and(|it| it.1.starts_with(states))
    }

    fn note_mappings(&self, process: u32, mapped: &mut Mapped) -> io::Result<()> {
        let mut thread = process;
        if self.is_in(process, &['Z']) {
            // Its first thread has ended, and so only another can show them.
            let others = self.numbers_in(&format!("{process}/task"))?;
            let Some(other) = others.into_iter().find(|it| *it != process) else { return Ok(()) };
            thread = other;
        }
        let mappings = self.read(&format!("{thread}/maps"))?;
        if mappings.is_empty() {
            // Linux stops showing them before it waits for the requests that may be using them.
            return Err(io::Error::other("the process is ending"));
        }
        for line in mappings.lines() {
            let fields = Vec::from_iter(line.split_whitespace().take(4));
            let [range, rights, _, device] = fields[..] else { continue };
            if rights.ends_with('s') && self.devices.iter().any(|it| it == device) {
                mapped.extend(self.birth_if_opened_to_write(thread, range)?);
            }
        }
        Ok(())
    }

    /// `mprotect` makes a dirty page writable again with no fault, so a mapping's own rights do not count.
    fn birth_if_opened_to_write(&self, thread: u32, range: &str) -> io::Result<Option<Timestamp>> {
        let ends = Vec::from_iter(range.split('-').map(|it| it.trim_start_matches('0')));
        let link = format!("{thread}/map_files/{}", ends.join("-"));
        let mode = statat(&self.proc, &link, AtFlags::SYMLINK_NOFOLLOW)?.st_mode;
        if !Mode::from_raw_mode(mode).contains(Mode::WUSR) {
            return Ok(None);
        }
        let birth =
            statx(&self.proc, &link, AtFlags::STATX_DONT_SYNC, StatxFlags::BTIME)?.stx_btime;
        Ok(Some(Timestamp { seconds: birth.tv_sec, nanos: birth.tv_nsec }))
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
