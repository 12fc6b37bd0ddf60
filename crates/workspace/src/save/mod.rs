//! Turning a workspace's changes into records of its session's log.
//!
//! The [`Saver`] decides when, `uploader` sends file data ahead, `record` says what a cut changed,
//! `rewrites` keeps that small, and `log` appends it and keeps the tail short.

mod log;
mod matching;
mod record;
mod rewrites;
mod saver;
mod uploader;

pub use saver::{Purpose, Saver, Touches};
