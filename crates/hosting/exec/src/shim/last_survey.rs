//! What a draining host asks a lease's shim, just before it ends the lease's processes.

use std::io::ErrorKind::NotFound;

use forklog_protocol::api::{LeftBehind, ProcessList};
use forklog_protocol::{Call, call};
use serde::{Deserialize, Serialize};

use super::relay::ask_running_shim;
use crate::LeaseMount;

/// As `processes`, but no command starts afterwards, not even one that is already on its way.
#[derive(Serialize, Deserialize)]
pub struct LastSurvey {}
call!(LastSurvey => ProcessList, "last-survey", Json, Admin);

pub async fn ask(mount: &LeaseMount) -> Option<LeftBehind> {
    match ask_running_shim(mount, LastSurvey::NAME, b"{}").await {
        Ok(reply) => {
            LastSurvey::WIRE.decode::<ProcessList>(&reply.ok()?).ok().map(|it| it.left_behind)
        }
        // A lease that has never had a shim has run nothing in a container.
        Err(cause) => (cause.kind() == NotFound).then(LeftBehind::default),
    }
}
