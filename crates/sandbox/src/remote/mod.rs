//! Commands and files for callers on other machines.
//!
//! A host passes each such call to the lease's *shim*, a process that it starts at the first one.
//! The shim drives the OCI runtime, holds the commands' pipes and keys, and reads and writes the
//! mount. The host could not: an upgrade would close those pipes and forget those keys, and a host
//! that is killed inside a call to its own mount waits for itself.
//!
//! A shim registers as an init does, and so ends with its lease or its host in the same way.

mod accounts;
mod bundle;
mod cells;
mod cgroups;
mod children;
mod commands;
mod container;
mod counters;
mod files;
mod images;
mod limits;
mod metrics;
mod refusals;
mod relay;
mod rooted;
mod running;
mod runtime;
mod seccomp;
mod shim;
mod spec;
mod spent_keys;
mod streams;
mod tenancy;
mod termination;

use std::time::Duration;

pub use cgroups::CgroupSweeper;
pub use metrics::ContainerMetrics;
pub use relay::Relay;
pub use runtime::{Runtime, RuntimeArgs};
pub use shim::serve_if_shim;

/// The longest that a call waits for something to tell. Proxies and clients expect an answer.
const WAIT_MAX: Duration = Duration::from_secs(10);
