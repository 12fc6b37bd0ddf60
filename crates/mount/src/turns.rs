//! Limits how many threads of a machine make or free the kernel's inodes in bulk.
//!
//! Each inode takes one lock that the whole kernel shares. Past a few contenders they mostly spin,
//! and together get less done. The hosts of a machine therefore take turns, which are locks on bytes
//! of the FUSE device: they all may open it, and the kernel frees the turns of one that dies.

use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::attach::open_device;

/// Of each urgency. A host takes at most all but one, in case it freezes with them.
pub const TURNS: usize = 9;
pub const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A frozen host keeps its turns, so a host that gets none for this long goes ahead without.
const DROUGHT_MAX: Duration = Duration::from_secs(10);

/// A long queue that is moving is no reason to jump it.
static LAST_GRANTED: Mutex<Option<Instant>> = Mutex::new(None);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A program is waiting.
    Now,
    /// It starts only while nothing is more urgent.
    WhenIdle,
}

impl Urgency {
    fn bytes(self) -> Range<usize> {
        match self {
            Self::Now => 0..TURNS,
            Self::WhenIdle => TURNS..2 * TURNS,
        }
    }
}

/// A wish for a turn, and once granted the turn itself.
pub struct Turn {
    urgency: Urgency,
    device: Option<OwnedFd>,
    asked: Instant,
}

impl Turn {
    pub fn ask(urgency: Urgency) -> Self {
        Self { urgency, device: open_device().ok(), asked: Instant::now() }
    }

    /// Whether the work may start.
    pub fn try_take(&self) -> bool {
        let Some(device) = &self.device else { return true };
        let may_start = self.urgency == Urgency::Now
            || lock(device, libc::F_OFD_GETLK, Urgency::Now.bytes()) == Some(libc::F_UNLCK);
        let take = |byte| lock(device, libc::F_OFD_SETLK, byte..byte + 1).is_some();
        if may_start && self.urgency.bytes().any(take) {
            *LAST_GRANTED.lock() = Some(Instant::now());
            return true;
        }
        LAST_GRANTED.lock().map_or(self.asked, |last| last.max(self.asked)).elapsed() > DROUGHT_MAX
    }
}

/// Takes or tests a write lock, and returns the kind of lock that the kernel reports.
fn lock(device: &OwnedFd, command: i32, bytes: Range<usize>) -> Option<i32> {
    let mut lock = libc::flock {
        l_type: libc::F_WRLCK as _,
        l_whence: libc::SEEK_SET as _,
        l_start: bytes.start as _,
        l_len: bytes.len() as _,
        l_pid: 0,
    };
    // SAFETY: both commands take a pointer to one `flock`.
    let status = unsafe { libc::fcntl(device.as_raw_fd(), command, &mut lock) };
    (status == 0).then_some(lock.l_type.into())
}
