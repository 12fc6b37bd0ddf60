//! Builds a template.
//!
//! E2B's build is asked for, started and polled in separate calls, which may reach different fronts. So the
//! first stores its order in a base, and the second its plan. A front that is polled about a build which it is
//! not following reads that plan, and sends the cluster the same request again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use forklog_client::{Client, fresh_key};
use forklog_core::ErrorKind;
use forklog_protocol::api::{
    Build, BuildEvent, BuildEventKind, Cpus, DeleteBase, FilePath, Limits, Login, Memory, ReadFile,
    ShowBase, Subject,
};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::dockerfile::{Dockerfile, Step};
use super::{
    DEFAULT_TAG, Extras, Template, build_id, check_name, is_build_id, named_from, short_name,
    store_text,
};
use crate::front::Caller;
use crate::http::{Json, Path, Query, date, now_ms};
use crate::refusal::{Refusal, Result};

const RECORDS_PREFIX: &str = "e2b/builds/";
const ORDER: &str = "order";
const PLAN: &str = "plan";
/// The cluster forgets a failure after a day, and would then take the same request for a new build.
const PLAN_MS: u64 = 23 * 3_600_000;
const FOLLOWERS_MAX: usize = 1024;
const LOG_BYTES_MAX: usize = 1 << 20;
const PAGE_MAX: usize = 100;
const TAGS_MAX: usize = 8;
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct NewBuild {
    #[serde(alias = "alias")]
    name: String,
    tags: Option<Vec<String>>,
    cpu_count: Option<u16>,
    #[serde(rename = "memoryMB")]
    memory_mb: Option<u32>,
    /// A workspace has no fixed size.
    #[serde(rename = "minFreeDiskMb")]
    _free_disk: Option<u64>,
}

/// What the first call says.
#[derive(Serialize, Deserialize)]
struct Order {
    id: String,
    name: String,
    asked: u64,
    tags: Vec<String>,
    cpus: Option<u16>,
    memory_mb: Option<u32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Recipe {
    from_image: Option<String>,
    from_template: Option<String>,
    from_image_registry: Option<Value>,
    force: Option<bool>,
    steps: Option<Vec<Step>>,
    start_cmd: Option<String>,
    ready_cmd: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct LogPage {
    logs_offset: Option<usize>,
    limit: Option<usize>,
}

#[derive(Default)]
struct Progress {
    log: Vec<Value>,
    log_bytes: usize,
    outcome: Option<Result<(), String>>,
}

/// The builds that this front has followed, by their callers' tokens and their ids.
pub struct Followers(Cache<(String, String), Arc<Mutex<Progress>>>);

impl Default for Followers {
    fn default() -> Self {
        Self(Cache::new(FOLLOWERS_MAX))
    }
}

/// Keeps one `part` of what is known of a build. It is encrypted, since a plan may have a password.
async fn store(caller: &Caller, id: &str, part: &str, value: &impl Serialize) -> Result<()> {
    let text = caller.front.secret.encrypt(&purpose(caller, id, part).await?, &fresh_key(), value);
    store_text(&caller.client, &record_name(id, part), part, &text).await
}

async fn fetch<T: DeserializeOwned>(caller: &Caller, id: &str, part: &str) -> Result<T> {
    let (at, path) = (Subject::Base(record_name(id, part)), FilePath::new(part.as_bytes()));
    let read = caller.client.call(&ReadFile { at, path, offset: 0, length: None }).await?;
    let text = String::from_utf8_lossy(&read.data_base64.bytes()?).into_owned();
    let value = caller.front.secret.decrypt(&purpose(caller, id, part).await?, &text);
    value.ok_or_else(|| {
        Refusal::internal("the build was begun by a front of another release or secret")
    })
}

fn record_name(id: &str, part: &str) -> String {
    format!("{RECORDS_PREFIX}{id}/{part}")
}

/// A plan is bound to the base that holds its order, so a copy in another namespace cannot use its login.
async fn purpose(caller: &Caller, id: &str, part: &str) -> Result<String> {
    if part == ORDER {
        return Ok(part.into());
    }
    let order = caller.client.call(&ShowBase { base: record_name(id, ORDER) }).await?;
    Ok(format!("{part} {}", order.base))
}

async fn fetch_order(caller: &Caller, id: &str) -> Result<Order> {
    match fetch::<Order>(caller, id, ORDER).await {
        Ok(order) if order.asked + PLAN_MS > now_ms() => Ok(order),
        Err(refusal) if !refusal.is_not_found() => Err(refusal),
        _ => Err(Refusal::not_found(format!("build {id} not found, or over a day old"))),
    }
}

pub async fn request(
    caller: Caller,
    Json(new): Json<NewBuild>,
) -> Result<(StatusCode, Json<Value>)> {
    let (name, tag) =
        new.name.split_once(':').map_or((&*new.name, None), |(name, tag)| (name, Some(tag)));
    let mut tags =
        Vec::from_iter(tag.map(String::from).into_iter().chain(new.tags.unwrap_or_default()));
    tags.extend(tags.is_empty().then(|| DEFAULT_TAG.into()));
    check_name(name)?;
    tags.iter().try_for_each(|tag| check_name(&format!("{name}:{tag}")))?;
    if tags.iter().any(|it| is_build_id(it)) {
        return Err(Refusal::invalid("a tag must not look like a build's id"));
    } else if tags.len() > TAGS_MAX {
        return Err(Refusal::not_served(format!("more than {TAGS_MAX} tags for a build")));
    }
    let id = build_id(&rand::random::<[u8; 16]>());
    let order = Order {
        id: id.clone(),
        name: name.into(),
        asked: now_ms(),
        tags,
        cpus: new.cpu_count,
        memory_mb: new.memory_mb,
    };
    store(&caller, &id, ORDER, &order).await?;
    let view = json!({
        "templateID": name, "buildID": id, "public": false, "names": [name], "aliases": [name], "tags": order.tags,
    });
    Ok((StatusCode::ACCEPTED, Json(view)))
}

pub async fn start(
    caller: Caller,
    Path((_, id)): Path<(String, String)>,
    Json(recipe): Json<Recipe>,
) -> Result<StatusCode> {
    let plan = plan(&caller, &fetch_order(&caller, &id).await?, recipe).await?;
    store(&caller, &id, PLAN, &plan).await?;
    // Of two builds of a name, the cluster prefers the one that it heard of later. So it must hear of this one now.
    if let Err(error) = caller.client.call_long(&plan).await
        && matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Denied)
    {
        return Err(error.into());
    }
    tokio::spawn(delete_old_records(caller.client.clone()));
    follower(&caller, &id).await.map(|_| StatusCode::ACCEPTED)
}

async fn plan(caller: &Caller, order: &Order, recipe: Recipe) -> Result<Build> {
    let given = |text: Option<String>| text.filter(|it| !it.is_empty());
    let (mut file, inherited, image) = match (given(recipe.from_image), given(recipe.from_template))
    {
        (Some(image), None) => (Dockerfile::from_image(&image)?, Extras::default(), image),
        (None, Some(parent)) => {
            let found = Template::find(caller, short_name(&parent)).await?;
            let Template { base, settings, extras, origin, .. } =
                found.ok_or_else(|| Template::missing(&parent))?;
            (
                Dockerfile::from_template(&base.to_string(), settings.user, settings.workdir)?,
                Extras { origin: Some(origin), ..extras },
                parent,
            )
        }
        _ => return Err(Refusal::invalid("a build starts from either an image or a template")),
    };
    let steps = recipe.steps.unwrap_or_default();
    steps.iter().try_for_each(|step| file.add(step))?;
    let (start, ready, origin) = match (given(recipe.start_cmd), given(recipe.ready_cmd)) {
        (None, ready)
            if inherited.start.is_some() || ready.is_none() && inherited.ready.is_some() =>
        {
            (inherited.start, ready.or(inherited.ready), inherited.origin)
        }
        (start, ready) => (start, ready, None),
    };
    let dockerfile = file.finish(Extras {
        build: Some(order.id.clone()),
        workdir: None,
        start,
        ready,
        origin,
        cpus: order.cpus,
        memory_mb: order.memory_mb,
    });
    let logins = BTreeMap::from_iter(
        recipe.from_image_registry.map(login).transpose()?.map(|it| (image, it)),
    );
    let limits = Limits {
        cpus: order.cpus.map(|it| Cpus::whole(it.into())),
        memory: order.memory_mb.map(Memory::mebibytes),
        ..Limits::default()
    };
    let no_cache = recipe.force == Some(true) || steps.iter().any(|it| it.force == Some(true));
    let name = |tag| short_name(&format!("{}:{tag}", order.name)).to_owned();
    Ok(Build {
        key: format!("e2b {}", order.id),
        // `NAME:ID` stands for this very build, wherever its tags have moved since.
        name: name(&order.id),
        more_names: order.tags.iter().map(name).collect(),
        dockerfile,
        no_cache,
        limits,
        logins,
        after: Some(String::new()),
        ..Build::default()
    })
}

fn login(registry: Value) -> Result<Login> {
    match ["type", "username", "password"].map(|name| registry[name].as_str()) {
        [Some("registry"), Some(name), Some(password)] => {
            Ok(Login { username: name.into(), password: password.into() })
        }
        [kind, ..] => Err(Refusal::not_served(format!(
            "a registry's login of the type {:?}",
            kind.unwrap_or_default()
        ))),
    }
}

async fn delete_old_records(client: Client) -> Result<()> {
    for (_, record) in named_from(&client, RECORDS_PREFIX).await? {
        if record.created as u64 * 1000 + PLAN_MS < now_ms() {
            client.call(&DeleteBase::of(record.base)).await?;
        }
    }
    Ok(())
}

/// `None` if the build has not been started.
async fn follower(caller: &Caller, id: &str) -> Result<Option<Arc<Mutex<Progress>>>> {
    // Whatever it gives as an error is not cached.
    let begin = async {
        let until = fetch_order(caller, id).await.map_err(Some)?.asked + PLAN_MS;
        let plan =
            fetch(caller, id, PLAN).await.map_err(|it| Some(it).filter(|it| !it.is_not_found()))?;
        let progress = Arc::<Mutex<Progress>>::default();
        tokio::spawn(follow(caller.client.clone(), plan, progress.clone(), until));
        Ok(progress)
    };
    match caller
        .front
        .builds
        .0
        .get_or_insert_async(&(caller.token.clone(), id.to_owned()), begin)
        .await
    {
        Ok(progress) => Ok(Some(progress)),
        Err(None) => Ok(None),
        Err(Some(refusal)) => Err(refusal),
    }
}

/// The cluster ends a build that nobody asks about.
async fn follow(client: Client, mut build: Build, progress: Arc<Mutex<Progress>>, until: u64) {
    let build_all = async {
        loop {
            let answer = match client.call_long(&build).await {
                Err(error) if error.kind == ErrorKind::Unavailable && now_ms() < until => {
                    sleep(OUTAGE_PAUSE).await;
                    continue;
                }
                answer => answer.map_err(|error| Refusal::from(error).message)?,
            };
            answer.events.into_iter().for_each(|event| progress.lock().note(event));
            build.after = Some(answer.next);
            if answer.built.is_some() {
                return Ok(());
            }
        }
    };
    let outcome = build_all.await;
    progress.lock().outcome = Some(outcome);
}

impl Progress {
    fn note(&mut self, BuildEvent { step, steps, kind, text }: BuildEvent) {
        let message = match kind {
            BuildEventKind::Started => format!("[{step}/{steps}] {text}"),
            BuildEventKind::Output | BuildEventKind::Note => text.trim_end().into(),
            BuildEventKind::Cached => "CACHED".into(),
            BuildEventKind::Done => return,
        };
        // Each entry takes some memory, however short its message.
        let (before, cost) = (self.log_bytes, message.len() + 128);
        self.log_bytes += cost;
        let message = if self.log_bytes > LOG_BYTES_MAX {
            "The rest of the log is left out".into()
        } else {
            message
        };
        if before <= LOG_BYTES_MAX {
            self.log
                .push(json!({ "timestamp": date(now_ms()), "level": "info", "message": message }));
        }
    }
}

pub async fn status(
    caller: Caller,
    Path((name, id)): Path<(String, String)>,
    Query(page): Query<LogPage>,
) -> Result<Json<Value>> {
    // What this front remembers of a build is no proof that the caller's token is still good.
    fetch_order(&caller, &id).await?;
    let mut view = json!({ "templateID": name, "buildID": id, "status": "waiting", "logs": [], "logEntries": [] });
    if let Some(progress) = follower(&caller, &id).await? {
        let Progress { log, outcome, .. } = &*progress.lock();
        let entries =
            log.iter().skip(page.logs_offset.unwrap_or(0)).take(page.limit.unwrap_or(PAGE_MAX));
        view["logEntries"] = entries.cloned().collect();
        view["status"] = outcome
            .as_ref()
            .map_or("building", |it| if it.is_ok() { "ready" } else { "error" })
            .into();
        if let Some(Err(message)) = outcome {
            view["reason"] = json!({ "message": message });
        }
    }
    Ok(Json(view))
}
