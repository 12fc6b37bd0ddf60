//! Finds where a container has changed the files in its memory, which no save keeps.
//!
//! The init looks from inside, since under gVisor the machine sees none of them.
//!
//! Any change to a file moves its ctime, so that is what is compared. Its mode and owners are too, because
//! an old kernel gives one time to all that happens in a tick. A directory's ctime also moves for a
//! temporary file that is gone again, so its extended attributes, such as an ACL, are compared instead.

use core::ffi::CStr;

use super::process_tree::each_name;
use super::sys::{self, Fd, Status, Time};

const TERMINALS: &CStr = c"/dev/pts";
const DIRECTORIES: [&CStr; 4] = [c"/dev", c"/dev/shm", c"/dev/mqueue", TERMINALS];
const IPC_TABLES: [&CStr; 3] = [c"/proc/sysvipc/shm", c"/proc/sysvipc/sem", c"/proc/sysvipc/msg"];
/// No place starts with so many files, so past this their names show the change.
const FILES_MAX: usize = 64;

/// One for each place. It changes with any file there, and when an object of System V is made or removed.
pub struct Fingerprints([u64; DIRECTORIES.len() + IPC_TABLES.len()]);

impl Fingerprints {
    pub fn take() -> Self {
        let mut sums = [0u64; DIRECTORIES.len() + IPC_TABLES.len()];
        for (index, path) in places().enumerate() {
            // A command may have put a FIFO in its place.
            let Ok(file) = sys::open(sys::AT_FDCWD, path, sys::O_NONBLOCK) else { continue };
            // This has room for a table's heading and the start of its first entry.
            let mut start = [0; 512];
            if index < DIRECTORIES.len() {
                sums[index] = of_directory(file, path);
            } else if let Ok(len) = sys::read(file, &mut start) {
                sums[index] = hash(0, &start[..len]);
            }
            sys::close(file);
        }
        Self(sums)
    }

    /// Writes each place that has changed since, and a NUL after it. An empty name ends the list.
    pub fn report_changes(&self, output: Fd) {
        for ((path, first), now) in places().zip(self.0).zip(Self::take().0) {
            if first != now {
                let _ = sys::write(output, path.to_bytes_with_nul());
            }
        }
        let _ = sys::write(output, &[0]);
    }
}

fn places() -> impl Iterator<Item = &'static CStr> {
    DIRECTORIES.into_iter().chain(IPC_TABLES)
}

fn of_directory(dir: Fd, own_path: &CStr) -> u64 {
    let Ok(own) = sys::cached_status(dir, c".") else { return 0 };
    let (mut attributes, mut files) = ([0; 256], 0);
    let listed = sys::list_attributes(own_path, &mut attributes);
    let mut sum = hash(listed.unwrap_or_else(|errno| errno as usize) as u64, &attributes);
    sum = hash_words(sum, &rights(&own));
    each_name(dir, |name| {
        // A terminal is its command's, and may be closed a moment after that has ended.
        if name == b"." || name == b".." || own_path == TERMINALS && name != b"ptmx" {
            return;
        }
        files += 1;
        let (mut part, mut path) = (hash(0, name), [0; 256]);
        path.iter_mut().zip(name).for_each(|(place, byte)| *place = *byte);
        let path = CStr::from_bytes_until_nul(&path).ok().filter(|_| files <= FILES_MAX);
        // What is mounted here is either read-only or a place of its own.
        if let Some(file) = path.and_then(|it| sys::cached_status(dir, it).ok())
            && file.device == own.device
        {
            let Time { seconds, nanoseconds } = file.changed;
            part = hash_words(part, &[file.inode, seconds as u64, nanoseconds.into()]);
            part = hash_words(part, &rights(&file));
        }
        sum = sum.wrapping_add(part);
    });
    sum
}

fn rights(file: &Status) -> [u64; 3] {
    [file.mode.into(), file.uid.into(), file.gid.into()]
}

fn hash_words(seed: u64, words: &[u64]) -> u64 {
    words.iter().fold(seed, |sum, word| hash(sum, &word.to_ne_bytes()))
}

/// FNV-1a.
fn hash(seed: u64, bytes: &[u8]) -> u64 {
    let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325 ^ seed, step)
}
