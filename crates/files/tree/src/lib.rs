//! The stored form of files, in three layers. `docs/format.md` describes the bytes.
//!
//! - [`Chunks`] reads, and [`PackWriter`] writes, verified chunks in immutable packs.
//! - [`Map`] is an ordered copy-on-write Merkle map whose nodes are chunks. [`Layered`] adds edits
//!   that are not yet folded into it.
//! - [`Tree`] is a file system kept in such a map, under the keys of [`Key`].
//!
//! Every read completes on its first poll when what it needs is cached.

mod budgeted;
pub mod bulk;
mod chunk;
mod chunks;
mod files;
mod fixed_path;
mod image;
mod map;
pub mod pack;
mod quoted;
pub mod testing;
mod verify;
mod writer;

pub use chunks::Chunks;
pub use files::*;
pub use fixed_path::{FixedPath, WORKSPACE_INO};
pub use image::{
    Healthcheck, ImageConfig, ImageDetails, ImageExtras, ImageSettings, native_architecture,
    oci_architecture, runs_on,
};
pub use map::{Difference, KEY_BYTES_MAX, KeyRange, Layered, Map, VALUE_BYTES_MAX};
pub use quoted::Quoted;
pub use verify::{VERIFY_BYTES, read_verified, verify};
pub use writer::{PackWriter, Prepared, batches};
