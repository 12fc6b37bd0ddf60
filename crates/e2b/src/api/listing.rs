//! Describes and lists sandboxes.

use std::collections::BTreeMap;

use axum::response::Response;
use chrono::DateTime;
use forklog_client::Client;
use forklog_protocol::api::{Labels, ListSessions, SessionInfo};
use futures::{StreamExt, TryStreamExt, stream};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde_json::Value;

use super::views;
use crate::front::Caller;
use crate::http::{Json, Path, Query};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{KIND, MORE, Phase, Record, Request, Sandbox, State};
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
    let Sandbox { record, facts } = front.ask(&client, id.parse()?, Request::Look).await?;
    let state = facts.state();
    let is_paused = is_paused(&state).ok_or_else(|| state.refusal(record.id))?;
    Ok(Json(views::details(&record, record.metadata(&front).await?, is_paused)))
}

/// `None` for a state that E2B does not have.
fn is_paused(state: &State) -> Option<bool> {
    match state {
        State::Running | State::Moving => Some(false),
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

async fn find(caller: &Caller, filter: Filter, size: usize) -> Result<Response> {
    let wanted =
        filter.state.as_deref().unwrap_or("running,paused").split(',').map(|state| match state {
            "running" | "paused" => Ok(state == "paused"),
            _ => Err(Refusal::invalid(format!("{state:?} is not a state"))),
        });
    let wanted = wanted.collect::<Result<Vec<_>>>()?;
    let since = filter.started_after.as_deref().map(DateTime::parse_from_rfc3339).transpose();
    let since =
        since.map_err(|cause| Refusal::invalid(format!("startedAfter is not a time: {cause}")))?;
    let metadata = metadata(filter.metadata.as_deref().unwrap_or_default())?;

    let is_ascending = filter.order == Some(Order::Asc);
    let place = |it: &Record| {
        format!("{:016x}{}", if is_ascending { it.info.started } else { !it.info.started }, it.id)
    };
    let mut records = candidates(&caller.client, &metadata).await?;
    records.retain(|it| {
        since.is_none_or(|since| it.info.started as i64 >= since.timestamp_millis())
            && filter.template.as_deref().is_none_or(|name| short_name(name) == it.info.template)
            && filter.next_token.as_ref().is_none_or(|token| place(it) > *token)
            && (wanted.contains(&true) || !it.phase().is_at_rest())
    });
    records.sort_by_cached_key(place);
    let rows = stream::iter(records).map(|it| with_state(caller, it)).buffered(LOOKS_AT_ONCE);
    let describe = async |found: Option<(Record, bool)>| {
        let Some((record, is_paused)) = found.filter(|it| wanted.contains(&it.1)) else {
            return Ok(None);
        };
        let own = record.metadata(&caller.front).await?;
        let matches = metadata.iter().all(|(name, value)| own.get(name) == Some(value));
        Ok(matches.then(|| (place(&record), views::details(&record, own, is_paused))))
    };
    let rows = rows.try_filter_map(&describe);
    Ok(views::page(rows.take(size + 1).try_collect().await?, size))
}

/// The sandboxes that may have all of `metadata`, as far as their labels tell.
async fn candidates(client: &Client, metadata: &Labels) -> Result<Vec<Record>> {
    let with_more = Labels::from([(KIND.into(), "sandbox".into()), (MORE.into(), "true".into())]);
    let mut found = BTreeMap::new();
    for labels in
        Record::query(metadata).into_iter().chain((!metadata.is_empty()).then_some(with_more))
    {
        found.extend(sessions(client, labels).await?.into_iter().map(|it| (it.session, it)));
    }
    let may_match = |it: &SessionInfo| {
        let is_own = |name: &str| name == KIND || name.starts_with("e2b.");
        metadata
            .iter()
            .all(|(name, value)| is_own(name) || it.labels.get(name).is_none_or(|it| it == value))
    };
    Ok(found.into_values().filter(may_match).filter_map(Record::of).collect())
}

/// Gives the sandbox with whether it is paused, unless it is in neither state.
async fn with_state(
    Caller { front, client, .. }: &Caller,
    record: Record,
) -> Result<Option<(Record, bool)>> {
    let is_held = record.session.holder.as_ref().is_some_and(|it| it.live);
    if is_held && record.phase() == Phase::Running && !record.has_more_metadata() {
        return Ok(Some((record, false)));
    }
    match front.ask(client, record.id, Request::Look).await {
        Err(refusal) if refusal.is_not_found() => Ok(None),
        loaded => loaded.map(|it| Some((it.record, is_paused(&it.facts.state())?))),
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
