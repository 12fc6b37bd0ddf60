//! Reads the files of a git directory from bytes, and does no I/O.
//!
//! An agent may have written any of them, so nothing here panics or recurses on bad input, and
//! memory grows only with the input or with a bound that the caller gives.

mod config;
mod hash;
mod hook;
pub mod index;
mod layout;

pub use config::{Config, Setting};
pub use hash::{Hash, Hasher};
pub use hook::{HOOK_FILE, could_override_hook, with_hook};
pub use layout::{GitDirNames, gitdir_target, without_line_end};
