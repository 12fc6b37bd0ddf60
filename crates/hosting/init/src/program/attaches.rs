//! Tells the shim each time that a process of the container is about to trace another.
//!
//! A tracer can have the kernel kill process 1, which then looks as if the machine had killed it, and the
//! kernel keeps no record of the tracer. So each call that attaches one is held until it has been counted.
//! It then goes on unchanged.

use super::confinement::hold_attaches;
use super::sys::{self, Fd, Polled, Result};

pub struct Attaches {
    held_calls: Fd,
    /// An `eventfd` that the shim reads.
    counter: Fd,
}

impl Attaches {
    /// It covers every process that this one starts from now on.
    pub fn count_in(counter: Fd) -> Result<Self> {
        Ok(Self { held_calls: hold_attaches()?, counter })
    }

    pub fn awaited(&self) -> Polled {
        Polled::readable(self.held_calls)
    }

    /// Call it only once a call is held, since it would wait for one.
    pub fn let_one_pass(&self) {
        if let Ok(held) = sys::take_held_call(self.held_calls) {
            let _ = sys::write(self.counter, &1_u64.to_ne_bytes());
            sys::release_held_call(self.held_calls, &held, 0);
        }
    }
}
