//! The limits that a session was given, as `enter` and `run` find them without asking a server.
//!
//! A sandbox stays in its caller's cgroup and has no packet filter, so the only such limits that it can
//! keep are no network and the way out. The cluster's defaults are only for containers.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::path::Path;

use forklog_core::{Error, Result};
use forklog_protocol::api::{Limits, Network};

use crate::LeaseMount;

/// It is a link to their JSON, since a link is made whole in one step, and is never opened.
const NAME: &str = "limits";

/// Notes them in a lease's directory of the registry. A runtime and an architecture only choose a host.
pub fn record(dir: &Path, given: &Limits) -> io::Result<()> {
    let given = Limits { runtime: None, architecture: None, processes: None, ..given.clone() };
    if given.is_empty() || dir.join(NAME).is_symlink() {
        return Ok(());
    }
    fs::create_dir_all(dir)?;
    symlink(serde_json::to_string(&given)?, dir.join(NAME))
}

/// The answer to `enter` and `run`, whose commands write to their caller's streams, past any gate.
pub fn refusal_of_sealed() -> Error {
    Error::invalid("the session is sealed, so only its container can reach its files")
        .with_hint("use `forklog exec`, or fork it with --no-sealed")
}

impl LeaseMount {
    /// As [`check_live`](Self::check_live), and also refuses limits that a command outside a container
    /// would not keep to. Returns the network that the session was given.
    pub fn check_limits(&self, has_own_network: bool) -> Result<Option<Network>> {
        let read = match fs::read_link(self.registration().join(NAME)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Limits::default()),
            link => {
                link.and_then(|it| Ok(serde_json::from_slice(it.as_os_str().as_encoded_bytes())?))
            }
        };
        // The note goes with the lease, so its absence counts only if the lease is live afterwards.
        self.check_live()?;
        let mut unkept = read.map_err(|cause| {
            Error::unavailable(format!("cannot read the session's limits: {cause}"))
        })?;
        if unkept.is_sealed() {
            return Err(refusal_of_sealed());
        }
        let needs_filter =
            |it: &Network| matches!(it, Network::Only(list) if !list.contains(&Default::default()));
        let network = unkept.network.take_if(|it| has_own_network && !needs_filter(it));
        if !unkept.is_empty() {
            return Err(Error::invalid(format!(
                "the session was given {unkept}, which this command would not keep to"
            ))
            .with_hint("run it in the lease's container, with `forklog exec`"));
        }
        Ok(network)
    }
}
