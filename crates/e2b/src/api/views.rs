//! Sandboxes and pages as E2B's answers have them.

use axum::response::{IntoResponse, Response};
use forklog_protocol::api::{Labels, Network};
use serde_json::{Value, json};

use crate::front::Front;
use crate::http::{Json, date};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{Info, Phase, Record, SandboxId};
use crate::{envd, ports};

/// The SDKs use every feature that this release of E2B's daemon has.
const ENVD_VERSION: &str = "0.6.4";
/// A paused sandbox is kept until it is killed, and this is the longest time that E2B's API can say.
const RETENTION_SECONDS: u64 = 3_153_600_000;
const PAGE_MAX: usize = 100;

fn identity(id: SandboxId, info: &Info) -> Value {
    json!({
        "sandboxID": id.to_string(),
        "templateID": info.template,
        "alias": info.template,
        "clientID": "forklog",
        "envdVersion": ENVD_VERSION,
    })
}

/// It has the sandbox's tokens, so it is only for a caller whose key has just changed the session.
pub fn handle(front: &Front, id: SandboxId, info: &Info) -> Value {
    let mut view = identity(id, info);
    view["envdAccessToken"] = envd::access_token(front, id).into();
    if info.private {
        view["trafficAccessToken"] = ports::access_token(front, id).into();
    }
    view
}

pub fn details(record: &Record, metadata: Labels, is_paused: bool) -> Value {
    let (Record { id, info, end, session, .. }, mut view) =
        (record, identity(record.id, &record.info));
    let limits = &session.limits;
    let more = json!({
        "startedAt": date(info.started),
        "endAt": date(end.at),
        "expiresAt": date(end.at + RETENTION_SECONDS * 1000),
        "pausedRetentionSeconds": RETENTION_SECONDS,
        "cpuCount": limits.cpus.map_or(0, |it| it.thousandths.div_ceil(1000)),
        "memoryMB": limits.memory.map_or(0, |it| it.bytes >> 20),
        "diskSizeMB": 0,
        "allowInternetAccess": limits.network != Some(Network::None),
        "metadata": metadata,
        "state": if is_paused { "paused" } else { "running" },
        "lifecycle": { "autoResume": info.wakes, "onTimeout": if info.pause.is_some() { "pause" } else { "kill" } },
        "forklogSession": id.session,
    });
    view.as_object_mut()
        .zip(more.as_object())
        .into_iter()
        .for_each(|(view, more)| view.extend(more.clone()));
    if is_paused {
        let is_full = matches!(record.phase(), Phase::Paused { full: true, .. });
        view["pauseMode"] = if is_full { "full" } else { "filesystem" }.into();
    }
    view
}

pub fn page_size(asked: Option<usize>) -> Result<usize> {
    match asked.unwrap_or(PAGE_MAX) {
        size @ 1..=PAGE_MAX => Ok(size),
        _ => Err(Refusal::invalid(format!("limit is from 1 to {PAGE_MAX}"))),
    }
}

/// Each row comes with the token for the page that follows it. One more than `size` shows that there is one.
pub fn page(mut rows: Vec<(String, Value)>, size: usize) -> Response {
    let next = (rows.len() > size).then(|| [("x-next-token", rows[size - 1].0.clone())]);
    rows.truncate(size);
    (next, Json(Vec::from_iter(rows.into_iter().map(|it| it.1)))).into_response()
}
