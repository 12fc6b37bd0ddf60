//! What a draining host asks a lease's shim, before it ends the lease's processes.

use std::io::ErrorKind::NotFound;

use forklog_core::Error;
use forklog_host::Survey;
use forklog_protocol::api::{LeftBehind, ProcessList};
use forklog_protocol::{Call, call};
use serde::{Deserialize, Serialize};

use super::relay::ask_running_shim;
use crate::{LeaseMount, Ungated};

/// As `processes`, but no command starts afterwards, not even one that is already on its way.
#[derive(Serialize, Deserialize)]
pub struct LastSurvey {}
call!(LastSurvey => ProcessList, "last-survey", Json, Admin);

/// The host holds new calls back meanwhile, and lets them go on if the lease is to stay.
#[derive(Serialize, Deserialize)]
pub struct SurveyForMove {}
call!(SurveyForMove => Survey, "survey-for-move", Json, Admin);

pub async fn ask(mount: &LeaseMount) -> Option<LeftBehind> {
    survey::<LastSurvey>(mount).await.map(|it| it.left_behind)
}

pub async fn ask_for_move(mount: &LeaseMount) -> Option<Survey> {
    survey::<SurveyForMove>(mount).await
}

async fn survey<C: Call<Reply: Default>>(mount: &LeaseMount) -> Option<C::Reply> {
    let survey = |behind| async move {
        match ask_running_shim(behind, mount, C::NAME, b"{}").await {
            Ok(reply) => C::WIRE.decode(&reply?),
            // A lease that has never had a shim has run nothing in a container.
            Err(cause) if cause.kind() == NotFound => Ok(Default::default()),
            Err(cause) => Err(Error::unavailable(cause.to_string())),
        }
    };
    // It leaves the host only in the lease's release, which needs the last save, or in the refusal of a
    // move, which the host takes through the gate.
    Ungated::read(survey).await.exempt().ok()
}
