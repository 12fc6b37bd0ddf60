//! What a draining host asks a lease's shim, just before it ends the lease's processes.

use std::io::ErrorKind::NotFound;

use forklog_core::Error;
use forklog_protocol::api::{LeftBehind, ProcessList};
use forklog_protocol::{Call, call};
use serde::{Deserialize, Serialize};

use super::relay::ask_running_shim;
use crate::{LeaseMount, Ungated};

/// As `processes`, but no command starts afterwards, not even one that is already on its way.
#[derive(Serialize, Deserialize)]
pub struct LastSurvey {}
call!(LastSurvey => ProcessList, "last-survey", Json, Admin);

pub async fn ask(mount: &LeaseMount) -> Option<LeftBehind> {
    let survey = |behind| async move {
        match ask_running_shim(behind, mount, LastSurvey::NAME, b"{}").await {
            Ok(reply) => Ok(LastSurvey::WIRE.decode::<ProcessList>(&reply?)?.left_behind),
            // A lease that has never had a shim has run nothing in a container.
            Err(cause) if cause.kind() == NotFound => Ok(LeftBehind::default()),
            Err(cause) => Err(Error::unavailable(cause.to_string())),
        }
    };
    // It leaves the host only in the lease's release, which needs the last save.
    Ungated::read(survey).await.exempt().ok()
}
