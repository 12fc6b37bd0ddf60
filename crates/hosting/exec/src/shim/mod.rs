//! Commands and files for callers on other machines.
//!
//! A host passes each such call to the lease's *shim*, a process that it starts at the first one.
//! The shim drives the OCI runtime, holds the commands' pipes and keys, and reads and writes the
//! mount. The host could not: an upgrade would close those pipes and forget those keys, and a host
//! that is killed inside a call to its own mount waits for itself.
//!
//! A shim registers as an init does, and so ends with its lease or its host in the same way.

mod activity;
mod background;
mod channels;
mod command_streams;
pub(crate) mod commands;
pub(crate) mod files;
mod history;
pub(crate) mod last_survey;
mod long_saves;
pub(crate) mod metrics;
pub(crate) mod output_gate;
mod pipes;
mod ports;
pub(crate) mod process;
pub(crate) mod record;
pub(crate) mod refusals;
pub(crate) mod relay;
pub(crate) mod running;
mod services;
mod spares;
pub(crate) mod streams;
pub(crate) mod zygote;

use std::time::Duration;

use forklog_core::{Error, Result};

/// The longest that a call waits for something to tell. Proxies and clients expect an answer.
const WAIT_MAX: Duration = Duration::from_secs(10);

/// A supervisor may signal each of a host's processes in turn, and a command before the host.
const SIGNAL_SPREAD: Duration = Duration::from_millis(500);

/// Does all of `work`, even if its caller gives up.
async fn to_the_end<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    tokio::spawn(work).await.map_err(|panic| Error::internal(panic.to_string()))?
}
