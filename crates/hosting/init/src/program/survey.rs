//! Finds where a container has names in its memory, which no save keeps.
//!
//! The init looks from inside, since under gVisor the machine sees none of them.

use core::ffi::CStr;

use super::process_tree::each_name;
use super::sys::{self, Fd};

const DIRECTORIES: [&CStr; 3] = [c"/dev", c"/dev/shm", c"/dev/mqueue"];
const IPC_TABLES: [&CStr; 3] = [c"/proc/sysvipc/shm", c"/proc/sysvipc/sem", c"/proc/sysvipc/msg"];

/// One for each place. It changes when a name there, or an object of System V, is made or removed.
pub struct Fingerprints([u64; DIRECTORIES.len() + IPC_TABLES.len()]);

impl Fingerprints {
    pub fn take() -> Self {
        let mut sums = [0u64; DIRECTORIES.len() + IPC_TABLES.len()];
        for (index, path) in places().enumerate() {
            // A command may have put a FIFO in its place.
            let Ok(file) = sys::open(sys::AT_FDCWD, path, sys::O_NONBLOCK) else { continue };
            let mut add = |bytes: &[u8]| sums[index] = sums[index].wrapping_add(hash(bytes));
            // This has room for a table's heading and the start of its first entry.
            let mut start = [0; 512];
            if index < DIRECTORIES.len() {
                each_name(file, add);
            } else if let Ok(len) = sys::read(file, &mut start) {
                add(&start[..len]);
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

/// FNV-1a.
fn hash(bytes: &[u8]) -> u64 {
    let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, step)
}
