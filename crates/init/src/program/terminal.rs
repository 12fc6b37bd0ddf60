//! A pseudo-terminal between a command and its pipes.
//!
//! It has to be one of the container's own, for `/dev/tty` and job control to work, and gVisor lets
//! no descriptor out. So a process inside copies between its master and the pipes. That process
//! holds the output pipe until the terminal closes, which ends the output as for any command.

use core::ffi::CStr;
use core::sync::atomic::AtomicI32;

use super::sys::{self, AT_FDCWD, EAGAIN, Fd, O_NONBLOCK, O_RDWR_NOCTTY, Polled, Result};
use super::wire::Size;

const INPUT: Fd = 0;
const OUTPUT: Fd = 1;
/// Ctrl-D. It first ends a line that is unfinished, and then the input.
const END_OF_INPUT: u8 = 4;
/// Once the command has exited, a terminal that is still open but quiet for this long is hung up.
const QUIET_MS: u32 = 500;

#[derive(Clone, Copy)]
pub struct Terminal {
    master: Fd,
}

impl Terminal {
    /// Replaces this process's standard streams with a new terminal that leads to them.
    pub fn open(size: Size, owner: u32, caller: Fd) -> Result<Self> {
        let master = sys::open(AT_FDCWD, c"/dev/pts/ptmx", O_RDWR_NOCTTY | O_NONBLOCK)?;
        let (terminal, path) = (Self { master }, replica_path(sys::unlock_terminal(master)?));
        terminal.resize(size);
        let path = CStr::from_bytes_until_nul(&path).unwrap_or_default();
        let replica = sys::open(AT_FDCWD, path, O_RDWR_NOCTTY)?;
        sys::set_owner(replica, owner);
        let [lifeline, held] = sys::pipe()?;
        if sys::fork(&AtomicI32::new(0))? == 0 {
            [replica, caller, held].into_iter().for_each(sys::close);
            terminal.relay(lifeline);
        }
        (0..3).try_for_each(|stream| sys::dup_to(replica, stream))?;
        sys::close(replica);
        Ok(terminal)
    }

    pub fn resize(self, Size { rows, columns }: Size) {
        sys::resize_terminal(self.master, rows, columns);
    }

    /// The supervisor's exit closes `lifeline`.
    fn relay(self, mut lifeline: Fd) -> ! {
        [INPUT, OUTPUT].into_iter().for_each(sys::stop_blocking);
        let (mut typed, mut shown) =
            (Flow::new(INPUT, self.master), Flow::new(self.master, OUTPUT));
        loop {
            let mut polled = [typed.awaited(), shown.awaited(), Polled::readable(lifeline)];
            let may_hang_up = lifeline < 0 && shown.unwritten.is_empty();
            sys::poll(&mut polled, may_hang_up.then_some(QUIET_MS));
            if !polled.into_iter().any(Polled::is_ready) {
                sys::exit(0);
            }
            if polled[2].is_ready() {
                lifeline = -1;
            }
            if polled[0].is_ready() && !typed.advance() {
                typed.end_input();
            }
            if polled[1].is_ready() && !shown.advance() {
                sys::exit(0);
            }
        }
    }
}

fn replica_path(number: u32) -> [u8; 20] {
    let mut path = *b"/dev/pts/\0\0\0\0\0\0\0\0\0\0\0";
    let digits = number.max(1).ilog10();
    for (slot, place) in path[9..].iter_mut().zip((0..=digits).rev()) {
        *slot = b'0' + (number / 10u32.pow(place) % 10) as u8;
    }
    path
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_named_by_its_number() {
        for number in [0, 9, 10, 407, u32::MAX] {
            let path = replica_path(number);
            let path = CStr::from_bytes_until_nul(&path).unwrap();
            assert_eq!(path.to_str().unwrap(), format!("/dev/pts/{number}"));
        }
    }
}
