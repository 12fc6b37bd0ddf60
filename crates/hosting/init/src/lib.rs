//! The first process of every container and sandbox, and the parent of every command.
//!
//! An image may have any C library or none, so [`PROGRAM`] needs nothing but the kernel. It is a
//! few pages long, which also makes it quick to start and to fork.
//!
//! ```text
//! shim ══ channel ══ init ─ supervisor ─ command       in a container
//! enter ─ joiner ────────── supervisor ─ command       in a sandbox, beside its init
//! ```
//!
//! Either way the caller has a socket to the command's *supervisor*, over which it sends a
//! [`Request`], then [`Order`]s, and gets a [`Report`].

// The library needs only the protocol. Having the rest here gets it linted and tested.
#[allow(dead_code)]
mod program;
mod request;

// The build script compiles it. Naming it here has `cargo fmt` find it.
#[cfg(any())]
mod main_static;

pub use program::process_tree::{Found, Killer};
pub use program::sandbox::{COMMON_MOUNTS, GREETING_BYTES_MAX, NAME as SANDBOX_INIT_NAME};
pub use program::wire::{FIRST_HAS_ENDED, Order, Rank, Report, Size, Step, VERSION};
pub use program::{egress, first_process, helper};
pub use request::{Ids, Request};

/// A static executable for this architecture.
pub const PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/init"));
