//! Fetches images from container registries.
//!
//! A [`Connection`] can only be had through an [`Allowed`] entry that covers its reference, so no name
//! is looked up and no packet is sent for any other registry.

mod connection;
mod http;
mod logins;
mod names;
mod pool;
mod tokens;

pub use connection::Connection;
pub use logins::docker_login;
pub use names::{Allowed, Reference};
pub use pool::Pool;
