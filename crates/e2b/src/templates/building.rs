//! Builds a template.
//!
//! E2B's build is asked for, started and polled in separate calls, which may reach different fronts. So its
//! id holds all that the first call said, and the second stores its plan in a base. A front that is polled
//! about a build which it is not following reads that plan, and sends the cluster the same request again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use forklog_client::{Client, fresh_key};
use forklog_core::ErrorKind;
use forklog_protocol::api::{
    Build, BuildEvent, BuildEventKind, Cpus, DeleteBase, FilePath, Limits, Login, Memory,
    PlanBuild, ReadFile, Subject,
};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::dockerfile::{Dockerfile, Step};
use super::{DEFAULT_TAG, Extras, Template, check_name, named_from, short_name, uploads};
use crate::front::Caller;
use crate::http::{Json, Path, Query, date, now_ms};
use crate::refusal::{Refusal, Result};

const PURPOSE: &str = "build";
const PLAN_PREFIX: &str = "e2b/builds/";
const PLAN_FILE: &str = "plan";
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

/// Its JSON, in base64, is the build's id.
#[derive(Serialize, Deserialize)]
struct Order {
    key: String,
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

/// One build for each tag. The later ones find every step in the cache.
type Plan = Vec<Build>;

#[derive(Default)]
struct Progress {
    log: Vec<Value>,
    log_bytes: usize,
    outcome: Option<Result<(), String>>,
}

/// The builds that this front has followed, by their callers' tokens and their plans' names.
pub struct Followers(Cache<(String, String), Arc<Mutex<Progress>>>);

impl Default for Followers {
    fn default() -> Self {
        Self(Cache::new(FOLLOWERS_MAX))
    }
}

impl Order {
    fn read(id: &str) -> Result<Self> {
        let order = BASE64_URL_SAFE_NO_PAD
            .decode(id)
            .ok()
            .and_then(|it| serde_json::from_slice::<Self>(&it).ok());
        let order =
            order.filter(|it| now_ms().abs_diff(it.asked) < PLAN_MS && it.tags.len() <= TAGS_MAX);
        order.ok_or_else(|| Refusal::not_found("there is no such build, or it is over a day old"))
    }

    fn plan_name(&self) -> String {
        format!("{PLAN_PREFIX}{}", self.key)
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
    if tags.len() > TAGS_MAX {
        return Err(Refusal::not_served(format!("more than {TAGS_MAX} tags for a build")));
    }
    // Only this shows that the caller may build.
    caller
        .client
        .call(&PlanBuild { dockerfile: "FROM scratch".into(), ..PlanBuild::default() })
        .await?;
    let order = Order {
        key: fresh_key(),
        asked: now_ms(),
        tags,
        cpus: new.cpu_count,
        memory_mb: new.memory_mb,
    };
    let id = BASE64_URL_SAFE_NO_PAD.encode(json!(order).to_string());
    let view = json!({
        "templateID": name, "buildID": id, "public": false, "names": [name], "aliases": [name], "tags": order.tags,
    });
    Ok((StatusCode::ACCEPTED, Json(view)))
}

pub async fn start(
    caller: Caller,
    Path((name, id)): Path<(String, String)>,
    Json(recipe): Json<Recipe>,
) -> Result<StatusCode> {
    let (Caller { front, client, .. }, order) = (&caller, Order::read(&id)?);
    let plan = plan(&caller, &name, &order, recipe).await?;
    let dir = tempfile::tempdir().map_err(Refusal::internal)?;
    let written =
        tokio::fs::write(dir.path().join(PLAN_FILE), front.secret.encrypt(PURPOSE, &plan)).await;
    written.map_err(Refusal::internal)?;
    uploads::store(client, dir.path(), &order.plan_name()).await?;
    tokio::spawn(delete_old_plans(client.clone()));
    follower(&caller, &order).await.map(|_| StatusCode::ACCEPTED)
}

async fn plan(caller: &Caller, name: &str, order: &Order, recipe: Recipe) -> Result<Plan> {
    let given = |text: Option<String>| text.filter(|it| !it.is_empty());
    let (mut file, inherited, image) = match (given(recipe.from_image), given(recipe.from_template))
    {
        (Some(image), None) => (Dockerfile::from_image(&image)?, Extras::default(), image),
        (None, Some(parent)) => {
            let found = Template::find(caller, short_name(&parent)).await?;
            let Template { base, settings, extras, .. } =
                found.ok_or_else(|| Template::missing(&parent))?;
            (
                Dockerfile::from_template(&base.to_string(), settings.user, settings.workdir)?,
                extras,
                parent,
            )
        }
        _ => return Err(Refusal::invalid("a build starts from either an image or a template")),
    };
    let steps = recipe.steps.unwrap_or_default();
    steps.iter().try_for_each(|step| file.add(step))?;
    let (start, ready) = match (given(recipe.start_cmd), given(recipe.ready_cmd)) {
        (None, ready) => (inherited.start, ready.or(inherited.ready)),
        own => own,
    };
    let dockerfile = file.finish(Extras {
        workdir: None,
        start,
        ready,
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
    let build = |(index, tag)| Build {
        key: format!("e2b {} {index}", order.key),
        name: short_name(&format!("{name}:{tag}")).into(),
        dockerfile: dockerfile.clone(),
        no_cache: no_cache && index == 0,
        limits: limits.clone(),
        logins: logins.clone(),
        after: Some(String::new()),
        ..Build::default()
    };
    Ok(order.tags.iter().enumerate().map(build).collect())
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

async fn delete_old_plans(client: Client) -> Result<()> {
    for (_, plan) in named_from(&client, PLAN_PREFIX).await? {
        if plan.created as u64 * 1000 + PLAN_MS < now_ms() {
            client.call(&DeleteBase::of(plan.base)).await?;
        }
    }
    Ok(())
}

/// `None` if the build has not been started.
async fn follower(
    Caller { front, client, token }: &Caller,
    order: &Order,
) -> Result<Option<Arc<Mutex<Progress>>>> {
    let begin = async {
        let (at, path) = (Subject::Base(order.plan_name()), FilePath::new(PLAN_FILE.as_bytes()));
        let text = client
            .call(&ReadFile { at, path, offset: 0, length: None })
            .await?
            .data_base64
            .bytes()?;
        let plan = front.secret.decrypt(PURPOSE, &String::from_utf8_lossy(&text));
        let plan = plan.ok_or_else(|| {
            Refusal::internal("the build was started by a front with another secret")
        })?;
        let progress = Arc::<Mutex<Progress>>::default();
        tokio::spawn(follow(client.clone(), plan, progress.clone(), order.asked + PLAN_MS));
        Result::<_>::Ok(progress)
    };
    match front.builds.0.get_or_insert_async(&(token.clone(), order.plan_name()), begin).await {
        Err(refusal) if refusal.is_not_found() => Ok(None),
        found => found.map(Some),
    }
}

/// The cluster ends a build that nobody asks about.
async fn follow(client: Client, plan: Plan, progress: Arc<Mutex<Progress>>, until: u64) {
    let build_all = async {
        for mut build in plan {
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
                    break;
                }
            }
        }
        Ok(())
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
    let mut view = json!({ "templateID": name, "buildID": id, "status": "waiting", "logs": [], "logEntries": [] });
    if let Some(progress) = follower(&caller, &Order::read(&id)?).await? {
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
