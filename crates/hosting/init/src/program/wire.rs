//! What passes between a supervisor and its caller. Both are on one machine, so a request has its
//! numbers in that machine's byte order.
//!
//! A container's init sends [`VERSION`] on its standard input once it is ready. Each message that it
//! then gets there has four descriptors: a socket to a caller, and a command's standard streams. Its
//! text is `"Tty"` if the command is to have a terminal, `"Null"` if its input is `/dev/null`, and `"Help"`
//! if it only kills another's processes. The text `null`, with no descriptors, has it discard a pending
//! SIGTERM. It sends one byte whenever such a signal becomes pending. `"Count"` comes with an `eventfd`, to
//! which it adds one whenever a later command attaches a tracer.
//!
//! Two more texts are for gVisor. After `"Nest"` the next command is process 1. `"List"` comes with one
//! descriptor, which gets the `stat` of each process that is not forklog's own, and a NUL after each.

use super::sys::{self, Change, Errno, Fd};

/// A container outlives an upgrade together with its shim, so today only equal versions meet. Both
/// sides check, so that a mistake about that is a refusal.
pub const VERSION: u32 = 4;
/// Under gVisor, a container's init exits with this once the command that was process 1 has ended.
pub const FIRST_HAS_ENDED: u8 = 3;

/// The start of a request. The groups follow, and then C strings: the working directory, the paths
/// to try, the arguments and the variables.
#[repr(C)]
#[derive(Default)]
pub struct Header {
    /// See [`mark_as`](super::process_tree::mark_as).
    pub mark: u64,
    pub version: u32,
    /// How many words follow.
    pub words: u32,
    /// [`KEEP_IDS`], or the user to become.
    pub uid: u32,
    pub gid: u32,
    pub groups: u32,
    pub paths: u32,
    pub arguments: u32,
    pub variables: u32,
    /// With no rows it has no terminal.
    pub rows: u16,
    pub columns: u16,
    /// A [`Rank`].
    pub rank: u16,
    /// Whether a missing working directory is made.
    pub makes_directory: u16,
}

/// Where a command stands among a container's processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rank {
    #[default]
    Ordinary,
    /// It is process 1 to those that it starts, which end with it.
    FirstOfItsOwn,
    /// While it lives it is that to later commands too.
    FirstOfAll,
}

/// Of a terminal, in characters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    pub rows: u16,
    pub columns: u16,
}

pub const KEEP_IDS: u32 = u32::MAX;

impl Header {
    pub fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: it has no padding, and any bytes make one.
        unsafe { core::slice::from_raw_parts_mut((&raw mut *self).cast(), size_of::<Self>()) }
    }
}

/// What a caller may send after its request. Ending its side kills every process of the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// For the command alone.
    Signal(u8),
    Resize(Size),
    /// For a command that leads a process group.
    SignalGroup(u8),
}

impl Order {
    pub fn encode(self) -> [u8; 5] {
        match self {
            Self::Signal(signal) => [0, signal, 0, 0, 0],
            Self::Resize(Size { rows, columns }) => {
                let ([a, b], [c, d]) = (rows.to_le_bytes(), columns.to_le_bytes());
                [1, a, b, c, d]
            }
            Self::SignalGroup(signal) => [2, signal, 0, 0, 0],
        }
    }

    /// `None` if the caller has ended its side.
    pub(super) fn receive(caller: Fd) -> Option<Self> {
        let mut bytes = [0; 5];
        sys::read_exact(caller, &mut bytes).ok()?;
        let [kind, a, b, c, d] = bytes;
        let size = Size { rows: u16::from_le_bytes([a, b]), columns: u16::from_le_bytes([c, d]) };
        Some(match kind {
            0 => Self::Signal(a),
            1 => Self::Resize(size),
            _ => Self::SignalGroup(a),
        })
    }
}

/// A step of starting a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Finding it a process, memory and descriptors.
    Fork,
    User,
    Directory,
    Exec,
}

/// How a command ended. The first report counts, apart from `Entered`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Report {
    /// It has its user and its directory, and so can no longer be refused.
    Entered {
        pid: u32,
    },
    Exited {
        status: u8,
        cpu_microseconds: u64,
    },
    Signalled {
        signal: u8,
        cpu_microseconds: u64,
    },
    /// Its caller had it killed, and none of its processes can run again.
    Killed {
        cpu_microseconds: u64,
    },
    NotStarted {
        step: Step,
        errno: Errno,
    },
}

impl Report {
    pub const BYTES: usize = 16;

    /// `None` if the change is no end.
    pub(super) fn of(change: Change, cpu_microseconds: u64) -> Option<Self> {
        match change {
            Change::Exited(status) => Some(Self::Exited { status, cpu_microseconds }),
            Change::Signalled(signal) => Some(Self::Signalled { signal, cpu_microseconds }),
            Change::Stopped(_) => None,
        }
    }

    pub fn send(self, caller: Fd) {
        sys::send(caller, &self.encode());
    }

    fn encode(self) -> [u8; Self::BYTES] {
        let (kind, small, large) = match self {
            Self::Entered { pid } => (4, 0, pid.into()),
            Self::Exited { status, cpu_microseconds } => (0u8, status, cpu_microseconds),
            Self::Signalled { signal, cpu_microseconds } => (1, signal, cpu_microseconds),
            Self::Killed { cpu_microseconds } => (2, 0, cpu_microseconds),
            Self::NotStarted { step, errno } => (3, step as u8, errno as u64),
        };
        (u128::from(large) << 64 | u128::from(small) << 8 | u128::from(kind)).to_le_bytes()
    }

    pub fn decode(bytes: [u8; Self::BYTES]) -> Option<Self> {
        let ([kind, small, ..], large) = (bytes, (u128::from_le_bytes(bytes) >> 64) as u64);
        let steps = [Step::Fork, Step::User, Step::Directory, Step::Exec];
        Some(match kind {
            0 => Self::Exited { status: small, cpu_microseconds: large },
            1 => Self::Signalled { signal: small, cpu_microseconds: large },
            2 => Self::Killed { cpu_microseconds: large },
            3 => Self::NotStarted { step: *steps.get(usize::from(small))?, errno: large as Errno },
            4 => Self::Entered { pid: large as u32 },
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_report_reads_back() {
        let cpu_microseconds = u64::MAX - 1;
        let failures = [Step::Fork, Step::User, Step::Directory, Step::Exec]
            .map(|step| Report::NotStarted { step, errno: 40 });
        let ends = [
            Report::Entered { pid: 1 << 22 },
            Report::Exited { status: 255, cpu_microseconds },
            Report::Signalled { signal: 9, cpu_microseconds },
            Report::Killed { cpu_microseconds },
        ];
        for report in ends.into_iter().chain(failures) {
            assert_eq!(Report::decode(report.encode()), Some(report));
        }
    }
}
