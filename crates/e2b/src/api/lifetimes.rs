//! Kills, pauses and resumes a sandbox, and changes its deadline.

use axum::http::StatusCode;
use forklog_protocol::api::Delete;
use serde::Deserialize;
use serde_json::Value;

use super::views;
use crate::front::Caller;
use crate::http::{Json, Path, now_ms};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{Record, State};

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
    let session = front.load(&client, id.parse()?).await?.0.id.session;
    client.call(&Delete::by_id(session, true)).await?;
    front.live.remove(&session);
    front.schedule.note(session, None);
    Ok(StatusCode::NO_CONTENT)
}

pub async fn set_timeout(
    caller: Caller,
    Path(id): Path<String>,
    Json(new): Json<NewTimeout>,
) -> Result<StatusCode> {
    let record = running(&caller, &id).await?;
    set_deadline(&caller, &record, after(new.timeout)).await
}

pub async fn refresh(
    caller: Caller,
    Path(id): Path<String>,
    Json(new): Json<Refresh>,
) -> Result<StatusCode> {
    let record = running(&caller, &id).await?;
    set_deadline(
        &caller,
        &record,
        record.end.at.max(after(new.duration.unwrap_or(REFRESH_SECONDS))),
    )
    .await
}

async fn running(Caller { front, client, .. }: &Caller, id: &str) -> Result<Record> {
    let (record, state) = front.load(client, id.parse()?).await?;
    match state {
        State::Running | State::Moving => Ok(record),
        state => Err(state.refusal(record.id)),
    }
}

async fn set_deadline(
    Caller { front, client, .. }: &Caller,
    record: &Record,
    at: u64,
) -> Result<StatusCode> {
    front.set_deadline(client, record.id.session, at).await.map(|()| StatusCode::NO_CONTENT)
}

fn after(seconds: u32) -> u64 {
    now_ms() + u64::from(seconds) * 1000
}

pub async fn pause(
    caller: Caller,
    Path(id): Path<String>,
    Json(pause): Json<Pause>,
) -> Result<StatusCode> {
    let (Caller { front, client, .. }, is_full) = (&caller, pause.memory != Some(false));
    let (record, state) = front.load(client, id.parse()?).await?;
    match state {
        State::Running if is_full => front.check_nothing_lost(&record, "pause").await?,
        State::Running | State::Moving => {}
        State::Paused { .. } => {
            return Err(Refusal::conflict(format!("sandbox {id} is paused already")));
        }
        state => return Err(state.refusal(record.id)),
    }
    front.pause(client, &record, is_full, None).await.map(|()| StatusCode::NO_CONTENT)
}

/// The versions of the call differ in the `SECONDS` that a sandbox gets by default.
pub async fn connect<const SECONDS: u32>(
    caller: Caller,
    Path(id): Path<String>,
    Json(connect): Json<Connect>,
) -> Result<(StatusCode, Json<Value>)> {
    let (Caller { front, client, .. }, seconds) = (&caller, connect.timeout.unwrap_or(SECONDS));
    let (record, state) = front.load(client, id.parse()?).await?;
    let sizes = views::details(&record, Default::default(), false);
    for (name, asked) in [("cpuCount", connect.cpus), ("memoryMB", connect.memory_mb)] {
        if asked.is_some_and(|it| sizes[name] != it) {
            return Err(Refusal::not_served(format!("a change of {name}")));
        }
    }
    let reboots = connect.memory == Some(false);
    let is_paused = match state {
        State::Running | State::Moving => false,
        State::Paused { lost: None } => true,
        State::Paused { .. } | State::Evicted(_) if reboots => true,
        state => return Err(state.refusal(record.id)),
    };
    // Either way a label is written with the caller's key, so one that may only read gets no token.
    let status = match is_paused {
        true => front.wake(client, &record, seconds).await.map(|()| StatusCode::CREATED)?,
        false => set_deadline(&caller, &record, record.end.at.max(after(seconds)))
            .await
            .map(|_| StatusCode::OK)?,
    };
    Ok((status, Json(views::handle(front, record.id, &record.info))))
}
