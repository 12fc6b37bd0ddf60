//! A snapshot is a fork that nobody holds. Unlike a base, that keeps the sandbox's settings, and can be
//! deleted while sandboxes that were made of it run on.

use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use forklog_client::{Client, fresh_key};
use forklog_protocol::api::{Delete, Fork, Label, Labels, SessionInfo, Show};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{listing, views};
use crate::front::Caller;
use crate::http::{Json, Path, Query, header, now_ms};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{END, INFO, KIND, Request, SEED, SandboxId, Waits};
use crate::templates::{Template, check_name, short_name};

// A sandbox has labels of the same names, so one that is made of a snapshot inherits none of these.
const NAME: &str = SEED;
const SOURCE: &str = INFO;
const TAKEN: &str = END;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewSnapshot {
    name: Option<String>,
    memory: Option<bool>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Filter {
    #[serde(rename = "sandboxID")]
    sandbox: Option<String>,
    name: Option<String>,
    next_token: Option<String>,
    limit: Option<usize>,
}

pub async fn take(
    caller: Caller,
    Path(id): Path<String>,
    headers: HeaderMap,
    Json(new): Json<NewSnapshot>,
) -> Result<(StatusCode, Json<Value>)> {
    let Caller { front, client, .. } = &caller;
    let sandbox = front.read(client, id.parse()?).await?;
    if sandbox.record.session.namespace.is_some() {
        let message = "a snapshot's name belongs to its sandbox's namespace, so use a key of that";
        return Err(Refusal::invalid(message));
    }
    let given = new.name.as_deref().map(short_name);
    if let Some(name) = given {
        check_name(name)?;
        if Template::find(&caller, name).await?.is_some() {
            return Err(Refusal::conflict(format!("a template has the name {name:?}")));
        }
    }
    let request = Request::Copy { full: new.memory != Some(false) };
    let record = front.carry_out(client, sandbox, request, &Waits::default()).await?.record;
    front.tell_before_copy(client, &record).await?;
    let key = header(&headers, "idempotency-key")
        .map_or_else(fresh_key, |it| format!("e2b snapshot {it}"));
    let name = given.map_or_else(
        || front.secret.sign("snapshot", &format!("{id} {key}"))[..20].into(),
        String::from,
    );
    let (from, labels) = (record.files(), kind());
    let (settings, namespace) =
        (front.settings_of(&record.session).await?, record.id.session.family.namespace());
    let fork = Fork {
        from,
        count: 1,
        labels,
        limits: Default::default(),
        startup: front.startup_with(&settings, namespace, &name),
        key,
    };
    let session = client.call_saving(&fork, record.id.session).await?.children[0];

    // A fork cannot drop labels, and the snapshot's sandboxes must not inherit this one's metadata.
    let own = [(NAME, name.clone()), (SOURCE, id), (TAKEN, format!("{:016x}", now_ms()))];
    let labels = Labels::from(own.map(|(name, value)| (name.into(), value)));
    let remove =
        record.session.labels.into_keys().filter(|it| it != KIND && !labels.contains_key(it));
    client
        .call(&Label { session, remove: remove.collect(), labels, key: fresh_key(), only_if: None })
        .await?;
    if given.is_some() {
        for replaced in named(client, &name).await?.iter().skip(1) {
            client.call(&Delete::by_id(replaced.session, false)).await?;
        }
    }
    Ok((StatusCode::CREATED, Json(view(&name))))
}

pub async fn list(Caller { client, .. }: Caller, Query(filter): Query<Filter>) -> Result<Response> {
    let size = views::page_size(filter.limit)?;
    let wanted =
        [(SOURCE, filter.sandbox.as_deref()), (NAME, filter.name.as_deref().map(short_name))];
    let wanted = wanted.into_iter().filter_map(|(name, value)| Some((name.into(), value?.into())));
    let found = find(&client, wanted.collect()).await?;
    let rows = found.iter().map(|it| (place(it), view(&it.labels[NAME])));
    let rows =
        rows.filter(|(place, _)| filter.next_token.as_ref().is_none_or(|token| place < token));
    Ok(views::page(rows.take(size + 1).collect(), size))
}

/// It has its settings, which a listing leaves out.
pub async fn newest(client: &Client, name: &str) -> Result<SessionInfo> {
    let session = named(client, name)
        .await?
        .first()
        .map(|it| it.session)
        .ok_or_else(|| Template::missing(name))?;
    Ok(client.call(&Show { session }).await?)
}

/// Newest first. There are several only for a moment, while one replaces another.
pub async fn named(client: &Client, name: &str) -> Result<Vec<SessionInfo>> {
    find(client, Labels::from([(NAME.into(), name.into())])).await
}

async fn find(client: &Client, mut labels: Labels) -> Result<Vec<SessionInfo>> {
    labels.extend(kind());
    let mut found = listing::sessions(client, labels).await?;
    // A key with no namespace lists every team's too, but a name belongs to one.
    found.retain(|it| it.namespace.is_none());
    // A fork that `forklog fork` makes of a snapshot inherits the labels, but has another parent.
    found.retain(|it| {
        let source = it.labels.get(SOURCE).and_then(|id| id.parse::<SandboxId>().ok());
        let is_own =
            source.is_some_and(|id| it.parent.is_some_and(|parent| parent.session == id.session));
        is_own && it.labels.contains_key(NAME) && it.labels.contains_key(TAKEN)
    });
    found.sort_by_cached_key(|it| std::cmp::Reverse(place(it)));
    Ok(found)
}

fn kind() -> Labels {
    Labels::from([(KIND.into(), "snapshot".into())])
}

fn place(snapshot: &SessionInfo) -> String {
    format!("{}{}", snapshot.labels[TAKEN], snapshot.session)
}

fn view(name: &str) -> Value {
    let name = if name.contains(':') { name.into() } else { format!("{name}:default") };
    json!({ "snapshotID": name, "names": [name] })
}
