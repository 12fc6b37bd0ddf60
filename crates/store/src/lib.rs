//! The way to the object store: an S3 client behind [`forklog_core::Store`], and [`StorePacks`],
//! which moves packs through any store.

mod args;
mod http;
mod keys;
mod pace;
mod packs;
mod s3;
mod thin;

pub use args::{Location, StoreArgs};
pub use keys::Keys;
pub use pace::Pace;
pub use packs::StorePacks;
pub use thin::thin_key;
