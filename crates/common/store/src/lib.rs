//! The way to the object store: an S3 client behind [`forklog_core::Store`].

mod args;
mod complaints;
mod descriptors;
mod digests;
mod http;
mod identity;
mod keys;
mod put_off;
mod s3;

pub use args::{Location, StoreArgs};
pub use keys::Keys;
