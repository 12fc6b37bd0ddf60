//! The kernel's FUSE protocol: its messages, and the device that carries them.

pub mod abi;
mod attributes;
mod device;
mod listing;
mod nodes;

pub use attributes::{
    FOREVER_SECONDS, absent, attributes, change, entry_out, extended_attributes, is_kernel_before,
    slow_entry_out,
};
pub use device::{Answer, Device, REQUEST_BYTES_MAX, RequestBuffer, answer_with};
pub use listing::Listing;
pub use nodes::{ino_of, node_of};
