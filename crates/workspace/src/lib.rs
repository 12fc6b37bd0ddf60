//! The mutable file system of one lease, and saving it.

mod api;
mod mounter;
mod types;

pub use api::Workspace;
pub use mounter::{Mounted, Mounter};
pub use types::*;
