//! Kills, pauses and resumes a sandbox, and changes its deadline.

use axum::http::StatusCode;
use forklog_protocol::api::Delete;
use serde::Deserialize;
use serde_json::Value;

use super::views;
use crate::front::Caller;
use crate::http::{Json, Path};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{Request, SandboxId, State, Waits};

const REFRESH_SECONDS: u32 = 15;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewTimeout {
    timeout: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Refresh {
    duration: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pause {
    memory: Option<bool>,
    /// A pause always needs the sandbox's host to answer.
    #[serde(rename = "requireHealthyGuest")]
    _strict: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Connect {
    timeout: Option<u32>,
    memory: Option<bool>,
    #[serde(rename = "cpuCount")]
    cpus: Option<u64>,
    #[serde(rename = "memoryMB")]
    memory_mb: Option<u64>,
}

pub async fn kill(
    Caller { front, client, .. }: Caller,
    Path(id): Path<String>,
) -> Result<StatusCode> {
    let id: SandboxId = id.parse()?;
    front.show(&client, id.session).await?.filter(|it| it.id == id).ok_or_else(|| id.missing())?;
    client.call(&Delete::by_id(id.session, true)).await?;
    front.forget(id.session);
    Ok(StatusCode::NO_CONTENT)
}

pub async fn set_timeout(
    Caller { front, client, .. }: Caller,
    Path(id): Path<String>,
    Json(NewTimeout { timeout: seconds }): Json<NewTimeout>,
) -> Result<StatusCode> {
    let sandbox = front.ask(&client, id.parse()?, Request::SetTimeout { seconds }).await?;
    // The caller's next request must find that a timeout of nothing has passed.
    if sandbox.facts.end.seconds == Some(0) {
        let request = Request::Expire(sandbox.facts.end);
        match front.carry_out(&client, sandbox, request, &Waits::default()).await {
            Err(refusal) if !refusal.is_not_found() => return Err(refusal),
            _ => {}
        }
    }
    Ok(StatusCode::NO_CONTENT)
}

pub async fn refresh(
    Caller { front, client, .. }: Caller,
    Path(id): Path<String>,
    Json(new): Json<Refresh>,
) -> Result<StatusCode> {
    let request = Request::Refresh { seconds: new.duration.unwrap_or(REFRESH_SECONDS) };
    front.ask(&client, id.parse()?, request).await.map(|_| StatusCode::NO_CONTENT)
}

pub async fn pause(
    Caller { front, client, .. }: Caller,
    Path(id): Path<String>,
    Json(pause): Json<Pause>,
) -> Result<StatusCode> {
    let request = Request::Pause { full: pause.memory != Some(false) };
    front.ask(&client, id.parse()?, request).await.map(|_| StatusCode::NO_CONTENT)
}

/// The versions of the call differ in the `SECONDS` that a sandbox gets by default.
pub async fn connect<const SECONDS: u32>(
    caller: Caller,
    Path(id): Path<String>,
    Json(connect): Json<Connect>,
) -> Result<(StatusCode, Json<Value>)> {
    let (Caller { front, client, .. }, seconds) = (&caller, connect.timeout.unwrap_or(SECONDS));
    let sandbox = front.read(client, id.parse()?).await?;
    let sizes = views::details(&sandbox.record, Default::default(), false);
    for (name, asked) in [("cpuCount", connect.cpus), ("memoryMB", connect.memory_mb)] {
        if asked.is_some_and(|it| sizes[name] != it) {
            return Err(Refusal::not_served(format!("a change of {name}")));
        }
    }
    let is_running = matches!(sandbox.facts.state(), State::Running | State::Moving);
    // This succeeds only after a write with the caller's key, so one that may only read gets no token.
    let request = Request::Connect { seconds, reboots: connect.memory == Some(false) };
    let record = front.carry_out(client, sandbox, request, &Waits::default()).await?.record;
    let status = if is_running { StatusCode::OK } else { StatusCode::CREATED };
    Ok((status, Json(views::handle(front, record.id, &record.info))))
}
