//! The rule by which a lease lapses.
//!
//! A lease lapses when a new run of its host answers, when its live host has not claimed it, or when
//! the host has given no sign of life, by any route, for the lease's whole host timeout. That time
//! counts from when the next heartbeat or sign was due, and only while the server could have heard
//! one. A reset, a refusal and a slow store prove nothing.
//!
//! A host follows a [`SignSchedule`], and each server runs a [`HostFailureDetector`]. Neither does any I/O
//! or reads a clock: they are told what has happened and when, and they say what to do next.

mod detector;
mod schedule;
mod store_checks;

pub use detector::{
    Assessment, HostFailureDetector, Lapse, Lease, ProbeOutcome, Probes, Status, StoreCheck,
};
pub use schedule::{SIGN_PAUSE_MAX, SignSchedule};
pub use store_checks::STORE_CHECK_INTERVAL;
