//! A pseudo-terminal between a command and its pipes.
//!
//! It has to be one of the container's own, for `/dev/tty` and job control to work, and gVisor lets
//! no descriptor out. So the init, which no command can kill, copies between its master and the pipes.
//! It holds the output pipe until the terminal closes, which ends the output as for any command.
//! The shim decides for how long that may be after the command, and then closes its end, which hangs up.

use core::ffi::CStr;

use super::sys::{self, EAGAIN, Fd, O_NONBLOCK, O_RDWR_NOCTTY, Polled, Result};
use super::wire::Size;

/// Ctrl-D. It first ends a line that is unfinished, and then the input.
const END_OF_INPUT: u8 = 4;
/// A shell that still has lines to run changes the terminal's mode again sooner than this.
pub const SETTLED_MS: u32 = 100;
/// gVisor does not tell a master that its last replica has closed. So there a terminal whose command has
/// exited is hung up once it has been quiet for this long.
const QUIET_MS: u64 = 500;

#[derive(Clone, Copy)]
pub struct Terminal {
    pub master: Fd,
    pub replica: Fd,
}

impl Terminal {
    /// `dir` is `/dev/pts`. A path to that would lead through the workspace, and so could wait.
    pub fn open(dir: Fd) -> Result<Self> {
        let master = sys::open(dir, c"ptmx", O_RDWR_NOCTTY | O_NONBLOCK)?;
        let open_replica = |number| {
            let name = replica_name(number);
            sys::open(dir, CStr::from_bytes_until_nul(&name).unwrap_or_default(), O_RDWR_NOCTTY)
        };
        let replica = sys::unlock_terminal(master).and_then(open_replica);
        replica.map(|replica| Self { master, replica }).inspect_err(|_| sys::close(master))
    }

    pub fn prepare(self, size: Size, owner: u32) {
        self.resize(size);
        sys::set_owner(self.replica, owner);
    }

    pub fn resize(self, Size { rows, columns }: Size) {
        sys::resize_terminal(self.master, rows, columns);
    }
}

/// Zeroes are one that is not in use.
pub struct Relay {
    is_open: bool,
    /// Whether the command is running. The replica stays open so long, even if the command closes it.
    is_held: bool,
    /// Whether the kernel has edited lines since the input's end was typed. A program that then edits them
    /// itself, as shells do, gets a NUL in its place.
    may_lose_end: bool,
    is_under_gvisor: bool,
    pub terminal: Terminal,
    pipes: [Fd; 2],
    typed: Flow,
    shown: Flow,
    last_active: u64,
}

impl Relay {
    /// Takes over the terminal's descriptors, and the pipes.
    pub fn start(&mut self, terminal: Terminal, pipes: [Fd; 2], is_under_gvisor: bool) {
        let [input, output] = pipes;
        pipes.into_iter().for_each(sys::stop_blocking);
        let (typed, shown) =
            (Flow::new(input, terminal.master), Flow::new(terminal.master, output));
        *self = Self {
            is_open: true,
            is_held: true,
            may_lose_end: false,
            is_under_gvisor,
            terminal,
            pipes,
            typed,
            shown,
            last_active: 0,
        };
    }

    pub fn is_free(&self) -> bool {
        !self.is_open && !self.is_held
    }

    /// The descriptors that it has.
    pub fn descriptors(&self) -> impl Iterator<Item = Fd> {
        let pipes = self.is_open.then_some(self.pipes).into_iter().flatten();
        let master = (!self.is_free()).then_some(self.terminal.master);
        pipes.chain(master).chain(self.is_held.then_some(self.terminal.replica))
    }

    /// The command has ended.
    pub fn release(&mut self) {
        sys::close(self.terminal.replica);
        (self.is_held, self.last_active) = (false, sys::milliseconds());
        if !self.is_open {
            sys::close(self.terminal.master);
        }
    }

    pub fn awaited(&self) -> Option<[Polled; 2]> {
        // The end that writes to a pipe is never readable, so it is ready only once the other has closed.
        let first =
            if self.is_held { self.typed.awaited() } else { Polled::readable(self.pipes[1]) };
        self.is_open.then(|| [first, self.shown.awaited()])
    }

    /// Whether it must [`advance`](Self::advance) before long, even if nothing is ready.
    pub fn is_timed(&self) -> bool {
        self.may_hang_up() || self.is_open && self.is_held && self.typed.has_ended()
    }

    fn may_hang_up(&self) -> bool {
        self.is_under_gvisor && self.is_open && !self.is_held && self.shown.unwritten.is_empty()
    }

    /// Acts on what has become of the [`awaited`](Self::awaited).
    pub fn advance(&mut self, [typed, shown]: [Polled; 2]) {
        if !self.is_open {
            return;
        }
        let is_unheard = !self.is_held && typed.is_ready();
        if self.is_held && typed.is_ready() && !self.typed.advance() {
            self.typed.end_input();
        }
        let now = sys::milliseconds();
        if typed.is_ready() || shown.is_ready() {
            self.last_active = now;
        }
        if self.is_held && self.typed.has_ended() {
            if sys::edits_lines(self.terminal.replica) {
                self.may_lose_end = true;
            } else if self.may_lose_end && now - self.last_active >= SETTLED_MS.into() {
                self.typed.repeat_end();
                self.may_lose_end = false;
            }
        }
        let has_closed = shown.is_ready() && !self.shown.advance();
        let is_quiet = self.may_hang_up() && now - self.last_active >= QUIET_MS;
        if has_closed || is_unheard || is_quiet {
            self.is_open = false;
            self.pipes.into_iter().for_each(sys::close);
            if !self.is_held {
                sys::close(self.terminal.master);
            }
        }
    }
}

fn replica_name(number: u32) -> [u8; 11] {
    let mut name = [0; 11];
    let digits = number.max(1).ilog10();
    for (slot, place) in name.iter_mut().zip((0..=digits).rev()) {
        *slot = b'0' + (number / 10u32.pow(place) % 10) as u8;
    }
    name
}

/// Bytes on their way in one direction. Neither direction may wait for the other.
struct Flow {
    /// It is -1 once it has ended.
    from: Fd,
    to: Fd,
    buffer: [u8; 4096],
    unwritten: core::ops::Range<usize>,
}

impl Flow {
    fn new(from: Fd, to: Fd) -> Self {
        Self { from, to, buffer: [0; 4096], unwritten: 0..0 }
    }

    fn awaited(&self) -> Polled {
        match self.unwritten.is_empty() {
            true => Polled::readable(self.from),
            false => Polled::writable(self.to),
        }
    }

    /// Returns false if either end has closed.
    fn advance(&mut self) -> bool {
        let moved = match self.unwritten.is_empty() {
            true => sys::read(self.from, &mut self.buffer).inspect(|len| {
                self.unwritten = if *len > 0 { 0..*len } else { self.unwritten.clone() };
            }),
            false => sys::write(self.to, &self.buffer[self.unwritten.clone()])
                .inspect(|len| self.unwritten.start += len),
        };
        matches!(moved, Ok(1..) | Err(EAGAIN))
    }

    fn end_input(&mut self) {
        let is_in_a_line = self.buffer[..self.unwritten.end].last().is_some_and(|it| *it != b'\n');
        let count = if self.from < 0 { 0 } else { 1 + usize::from(is_in_a_line) };
        (self.from, self.unwritten) = (-1, 0..count);
        self.buffer[..count].fill(END_OF_INPUT);
    }

    fn has_ended(&self) -> bool {
        self.from < 0 && self.unwritten.is_empty()
    }

    fn repeat_end(&mut self) {
        (self.buffer[0], self.unwritten) = (END_OF_INPUT, 0..1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_named_by_its_number() {
        for number in [0, 9, 10, 407, u32::MAX] {
            let name = replica_name(number);
            let name = CStr::from_bytes_until_nul(&name).unwrap();
            assert_eq!(name.to_str().unwrap(), number.to_string());
        }
    }
}
