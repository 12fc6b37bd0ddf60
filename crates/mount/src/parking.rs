//! Requests that have been read from the kernel, and are put off until a hand-over is past.

use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::abi::{Args, InHeader, opcode};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Parks {
    #[default]
    Nothing,
    /// The watch on a new hole would not outlast an `exec`.
    Holes,
    /// An inherited workspace cannot flush or watch its mount until it is attached to it.
    Everything,
}

/// A request as the kernel sent it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parked(pub Vec<u8>);

#[derive(Default)]
pub struct Parking {
    pub parks: Parks,
    pub parked: Vec<Parked>,
}

impl Parking {
    /// Whether it has taken the request.
    pub fn take(&mut self, header: InHeader, args: Args<'_>) -> bool {
        let takes = match self.parks {
            Parks::Nothing => false,
            Parks::Holes => header.opcode == opcode::FALLOCATE,
            Parks::Everything => true,
        };
        if takes {
            self.parked.push(Parked([header.as_bytes(), args.0].concat()));
        }
        takes
    }
}
