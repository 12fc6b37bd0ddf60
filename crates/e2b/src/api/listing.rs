//! Describes and lists sandboxes.

use axum::response::Response;
use chrono::DateTime;
use forklog_client::Client;
use forklog_protocol::api::{Labels, ListSessions, SessionInfo};
use futures::{StreamExt, TryStreamExt, stream};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::Value;

use super::views;
use crate::front::{Caller, Front};
use crate::http::{Json, Path, Query, now_ms};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{KIND, Record, State};
use crate::templates::short_name;

/// E2B lists by age and the cluster by id, so a listing reads every session that matches.
const MATCHES_MAX: usize = 200_000;
const LOOKS_AT_ONCE: usize = 32;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Filter {
    metadata: Option<String>,
    state: Option<String>,
    order: Option<Order>,
    started_after: Option<String>,
    template: Option<String>,
    next_token: Option<String>,
    limit: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Order {
    Asc,
    Desc,
}

pub async fn show(
    Caller { front, client, .. }: Caller,
    Path(id): Path<String>,
) -> Result<Json<Value>> {
    let record = front.load(&client, id.parse()?).await?;
    let state = front.state(&record).await?;
    let is_paused = is_paused(&state).ok_or_else(|| state.refusal(record.id))?;
    Ok(Json(views::details(&record, is_paused)))
}

/// `None` for a state that E2B does not have.
fn is_paused(state: &State) -> Option<bool> {
    match state {
        State::Running(_) | State::Moving => Some(false),
        State::Paused { .. } | State::Evicted(_) => Some(true),
        State::Starting | State::Lost(_) => None,
    }
}

/// The first version of the call has no pages.
pub async fn list_running(caller: Caller, Query(filter): Query<Filter>) -> Result<Response> {
    find(&caller, Filter { state: Some("running".into()), ..filter }, MATCHES_MAX).await
}

pub async fn list(caller: Caller, Query(filter): Query<Filter>) -> Result<Response> {
    let size = views::page_size(filter.limit)?;
    find(&caller, filter, size).await
}

async fn find(
    Caller { front, client, .. }: &Caller,
    filter: Filter,
    size: usize,
) -> Result<Response> {
    let wanted =
        filter.state.as_deref().unwrap_or("running,paused").split(',').map(|state| match state {
            "running" | "paused" => Ok(state == "paused"),
            _ => Err(Refusal::invalid(format!("{state:?} is not a state"))),
        });
    let wanted = wanted.collect::<Result<Vec<_>>>()?;
    let since = filter.started_after.as_deref().map(DateTime::parse_from_rfc3339).transpose();
    let since =
        since.map_err(|cause| Refusal::invalid(format!("startedAfter is not a time: {cause}")))?;
    let mut labels = metadata(filter.metadata.as_deref().unwrap_or_default())?;
    labels.insert(KIND.into(), "sandbox".into());

    let (is_ascending, now) = (filter.order == Some(Order::Asc), now_ms());
    let place = |it: &Record| {
        format!("{:016x}{}", if is_ascending { it.info.started } else { !it.info.started }, it.id)
    };
    let mut records =
        Vec::from_iter(sessions(client, labels).await?.into_iter().filter_map(Record::of));
    records.retain(|it| {
        (it.info.pause.is_some() || it.deadline().is_none_or(|deadline| deadline > now))
            && since.is_none_or(|since| it.info.started as i64 >= since.timestamp_millis())
            && filter.template.as_deref().is_none_or(|name| short_name(name) == it.info.template)
            && filter.next_token.as_ref().is_none_or(|token| place(it) > *token)
            && (wanted.contains(&true) || it.deadline().is_some())
    });
    records.sort_by_cached_key(place);
    let rows = stream::iter(records).map(|it| with_state(front, it)).buffered(LOOKS_AT_ONCE);
    let rows = rows.try_filter_map(|(record, is_paused)| {
        let is_paused = is_paused.filter(|it| wanted.contains(it));
        std::future::ready(Ok(is_paused.map(|it| (place(&record), views::details(&record, it)))))
    });
    Ok(views::page(rows.take(size + 1).try_collect().await?, size))
}

async fn with_state(front: &Front, record: Record) -> Result<(Record, Option<bool>)> {
    match front.state(&record).await {
        Err(refusal) if refusal.is_not_found() => Ok((record, None)),
        state => Ok((record, is_paused(&state?))),
    }
}

/// The SDKs encode each name and value twice.
fn metadata(query: &str) -> Result<Labels> {
    let pairs: Vec<(String, String)> =
        serde_urlencoded::from_str(query).map_err(Refusal::invalid)?;
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    Ok(pairs.iter().map(|(name, value)| (decode(name), decode(value))).collect())
}

pub async fn sessions(client: &Client, labels: Labels) -> Result<Vec<SessionInfo>> {
    let (mut call, mut found) = (ListSessions { labels, ..ListSessions::default() }, Vec::new());
    while found.len() <= MATCHES_MAX {
        let page = client.call(&call).await?;
        found.extend(page.sessions);
        call.after = page.next;
        if call.after.is_none() {
            return Ok(found);
        }
    }
    Err(Refusal::invalid(format!("more than {MATCHES_MAX} match, so narrow the query")))
}
