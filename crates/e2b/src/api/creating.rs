//! Makes sandboxes: of a template, of a snapshot, or of another sandbox.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode};
use forklog_client::{Client, fresh_key, plain_spawn};
use forklog_core::{ErrorKind, Namespace, SessionId};
use forklog_protocol::api::{
    Cpus, Create, Delete, Labels, Limits, Memory, Resume, Resumed, SessionInfo, Spawn, Startup,
};
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};

use super::network::{Rules, is_empty};
use super::{listing, snapshots, views};
use crate::front::Caller;
use crate::http::{Json, Path, header, parse};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{
    AutoPause, End, Info, Live, Phase, Record, Request, SEED, SandboxId, Settings,
};
use crate::templates::{Template, short_name};

const FORK_SECONDS: u32 = 15;
const FORKS_MAX: u32 = 100;
/// A start that takes longer than this is not charged to the sandbox's timeout.
const QUICK_START: Duration = Duration::from_millis(400);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct NewSandbox {
    #[serde(rename = "templateID")]
    template: String,
    timeout: Option<u32>,
    cpu_count: Option<u16>,
    #[serde(rename = "memoryMB")]
    memory_mb: Option<u32>,
    auto_pause: Option<bool>,
    auto_pause_memory: Option<bool>,
    auto_resume: Option<AutoResume>,
    #[serde(rename = "allow_internet_access")]
    allows_internet: Option<bool>,
    network: Option<Rules>,
    metadata: Option<Labels>,
    env_vars: Option<BTreeMap<String, String>>,
    /// Every sandbox needs its token, whatever this says.
    #[serde(rename = "secure")]
    _secure: Option<bool>,
    /// The SDK itself starts the gateway, which the template must have.
    #[serde(rename = "mcp")]
    _mcp: Option<Value>,
    #[serde(flatten)]
    others: serde_json::Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AutoResume {
    enabled: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewForks {
    timeout: Option<u32>,
    count: Option<u32>,
}

/// One request's new sandboxes, before they have sessions.
struct Batch {
    /// Under an idempotency key, a repeat of the request has the same.
    seed: String,
    key: String,
    info: Info,
    phase: Phase,
    end: End,
    settings: Settings,
    namespace: Namespace,
    began: Instant,
}

impl Batch {
    /// Returns the key for the cluster, and the seed.
    fn identify(caller: &Caller, headers: &HeaderMap, request: &Value) -> (String, String) {
        let key =
            header(headers, "idempotency-key").map_or_else(fresh_key, |it| format!("e2b {it}"));
        let seed = caller.front.secret.sign("seed", &format!("{} {key} {request}", caller.token));
        (key, seed[..32].to_owned())
    }

    fn new(
        (key, seed): (String, String),
        info: Info,
        settings: Settings,
        namespace: Namespace,
    ) -> Self {
        let (phase, end) = match settings.ready {
            Some(_) => {
                (Phase::Starting, End::until_ready(&Phase::Starting, info.started, info.seconds))
            }
            None => (Phase::Running, End::after(info.started, info.seconds)),
        };
        let end = End { floats: info.parent.is_some(), ..end };
        Self { seed, key, phase, end, info, settings, namespace, began: Instant::now() }
    }

    fn labels(&self) -> Labels {
        Record::labels(&self.seed, &self.info, &self.phase, &self.end)
    }

    fn startup(&self, caller: &Caller) -> Startup {
        caller.front.startup_with(&self.settings, self.namespace, &self.seed)
    }

    /// Takes in a sandbox that has just been given its first lease. A quick start needs no further call.
    async fn welcome(&self, caller: &Caller, mount: Resumed, was_quick: bool) -> Result<Value> {
        let (front, id) = (&caller.front, SandboxId::new(mount.session, &self.seed));
        if self.phase != Phase::Running || !was_quick {
            return self.await_start(caller, id).await;
        }
        front.admit(Live::new(
            id,
            mount.lease,
            mount.host,
            self.settings.clone(),
            self.info.clone(),
        ));
        Ok(views::handle(front, id, &self.info))
    }

    /// Waits until the sandbox is ready, and then gives it all its time.
    async fn await_start(
        &self,
        Caller { front, client, .. }: &Caller,
        id: SandboxId,
    ) -> Result<Value> {
        let request = Request::Connect { seconds: self.info.seconds, reboots: false };
        let record = front.ask(client, id, request).await?.record;
        Ok(views::handle(front, id, &record.info))
    }

    /// For the repeat of a request, whose first copy may still be waiting.
    async fn welcome_again(&self, caller: &Caller, record: &Record) -> Result<Value> {
        match record.phase() {
            Phase::Starting => self.await_start(caller, record.id).await,
            _ => Ok(views::handle(&caller.front, record.id, &record.info)),
        }
    }

    async fn create(&self, caller: &Caller, create: Create) -> Result<Value> {
        let Caller { front, client, .. } = caller;
        let session = match client.call(&create).await {
            Err(error) if error.kind == ErrorKind::KeyReused => {
                let first = self.made_before(caller).await?.swap_remove(0);
                if first.session.epoch.0 > 0 {
                    return self.welcome_again(caller, &first).await;
                }
                first.id.session
            }
            created => created?.session,
        };
        front.schedule.note_deadline(session, self.end.at);
        let key = format!("e2b start {session}");
        let resume = Resume { key, ..Client::resume_call(session, Some("any")) };
        let start = async {
            let queued = client.resume_in_turn(&resume, |_| true);
            let mount = front.postponing(client, session, QUICK_START, true, queued).await?;
            self.welcome(caller, mount, self.began.elapsed() < QUICK_START).await
        };
        or_delete(client, session, start).await
    }

    async fn spawn(&self, caller: &Caller, spawn: Spawn) -> Result<Vec<Result<Value>>> {
        let Caller { front, client, .. } = caller;
        let children = match client.spawn_in_turn(&spawn, |_| true).await {
            Err(error) if error.kind == ErrorKind::KeyReused => {
                let made = self.made_before(caller).await?;
                return Ok(join_all(made.iter().map(|it| self.welcome_again(caller, it))).await);
            }
            spawned => spawned?.children,
        };
        let start = async |child: Resumed| {
            let session = child.session;
            front.schedule.note_deadline(session, self.end.at);
            // Its deadline floats, so the wait has not been charged to it.
            or_delete(client, session, self.welcome(caller, child, true)).await
        };
        Ok(join_all(children.into_iter().map(start)).await)
    }

    /// Each try has its own times, so the cluster takes every repeat for another request.
    async fn made_before(&self, caller: &Caller) -> Result<Vec<Record>> {
        let found =
            listing::sessions(&caller.client, Labels::from([(SEED.into(), self.seed.clone())]))
                .await?;
        // A key with no namespace lists them all, and anybody may copy a label.
        let own = found.into_iter().filter(|it| it.session.family.namespace() == self.namespace);
        let made = Vec::from_iter(own.filter_map(Record::of));
        let message = "the idempotency key was used for another request, or its sandboxes are gone";
        if made.is_empty() {
            Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, message))
        } else {
            Ok(made)
        }
    }
}

async fn or_delete<T>(
    client: &Client,
    session: SessionId,
    start: impl Future<Output = Result<T>>,
) -> Result<T> {
    let started = start.await;
    // An outage would hold this up too, and the sandbox's deadline sees to it anyway.
    if started.as_ref().is_err_and(|it| !it.is_unavailable()) {
        let _ = client.call(&Delete::by_id(session, true)).await;
    }
    started
}

enum Source {
    Template(Template),
    Snapshot(SessionInfo),
}

/// The two versions of the call differ in the `SECONDS` that a sandbox gets by default.
pub async fn create<const SECONDS: u32>(
    caller: Caller,
    headers: HeaderMap,
    Json(request): Json<Value>,
) -> Result<(StatusCode, Json<Value>)> {
    let (front, new) = (&caller.front, parse::<NewSandbox>(request.to_string().as_bytes())?);
    if let Some((name, _)) = new.others.iter().find(|(_, value)| !is_empty(value)) {
        return Err(Refusal::not_served(name));
    }
    let (rules, metadata) = (new.network.unwrap_or_default(), new.metadata.unwrap_or_default());
    let mut limits = Limits {
        cpus: new.cpu_count.map(|it| Cpus::whole(it.into())),
        memory: new.memory_mb.map(Memory::mebibytes),
        network: rules.network(new.allows_internet)?,
        sealed: Some(true),
        ..Limits::default()
    };
    let env = new.env_vars.unwrap_or_default();
    Startup { env: env.clone(), ..Startup::default() }.check()?;
    let named = front.args.template_key.as_ref().and_then(|key| metadata.get(key));
    let name = short_name(named.unwrap_or(&new.template));
    let source = match Template::find(&caller, name).await? {
        Some(template) => Source::Template(template),
        None => Source::Snapshot(snapshots::newest(&caller.client, name).await?),
    };
    let (mut settings, parent, family) = match &source {
        Source::Template(template) => (template.settings.clone(), None, template.base.0),
        Source::Snapshot(session) => {
            (front.settings_of(session).await?, Some(session.session), session.session.family)
        }
    };
    let (mut labels, more_metadata) = Record::split_metadata(metadata.clone())?;
    settings.env.extend(env);
    settings.metadata = more_metadata;
    let mode =
        if new.auto_pause_memory == Some(false) { AutoPause::Files } else { AutoPause::Full };
    let info = Info {
        template: name.into(),
        started: front.clock.latest(&front.client).await?,
        seconds: new.timeout.unwrap_or(SECONDS),
        parent,
        pause: new.auto_pause.unwrap_or(false).then_some(mode),
        wakes: new.auto_resume.is_some_and(|it| it.enabled),
        private: rules.is_private(),
    };
    let identity = Batch::identify(&caller, &headers, &request);
    let batch = Batch::new(identity, info, settings, family.namespace());
    labels.extend(batch.labels());
    let (key, startup) = (batch.key.clone(), batch.startup(&caller));
    let handle = match source {
        Source::Template(template) => {
            (limits.cpus, limits.memory) =
                (limits.cpus.or(template.cpus), limits.memory.or(template.memory));
            let startup = Startup { env: startup.env, ..template.startup };
            batch
                .create(
                    &caller,
                    Create { base: template.base.to_string(), labels, limits, startup, key },
                )
                .await
        }
        Source::Snapshot(session) => {
            // A fork would otherwise get the network that was asked for the snapshot's source.
            limits.network = limits.network.or(session.default_network);
            let spawn = Spawn { labels, limits, startup, key, ..plain_spawn(session.session, 1) };
            batch.spawn(&caller, spawn).await?.swap_remove(0)
        }
    };
    Ok((StatusCode::CREATED, Json(handle?)))
}

pub async fn fork(
    caller: Caller,
    Path(id): Path<String>,
    headers: HeaderMap,
    Json(request): Json<Value>,
) -> Result<(StatusCode, Json<Vec<Value>>)> {
    let (front, NewForks { timeout, count }) =
        (&caller.front, parse(request.to_string().as_bytes())?);
    let count = count.unwrap_or(1);
    if !(1..=FORKS_MAX).contains(&count) {
        return Err(Refusal::invalid(format!("count is from 1 to {FORKS_MAX}")));
    }
    let parent = front.ask(&caller.client, id.parse()?, Request::Copy { full: true }).await?.record;
    front.tell_before_copy(&caller.client, &parent).await?;
    let (started, seconds) =
        (front.clock.latest(&front.client).await?, timeout.unwrap_or(FORK_SECONDS));
    let info = Info { started, seconds, parent: Some(parent.id.session), ..parent.info.clone() };
    let identity = Batch::identify(&caller, &headers, &json!([id, request]));
    let settings = front.settings_of(&parent.session).await?;
    let batch = Batch::new(identity, info, settings, parent.id.session.family.namespace());
    let spawn = Spawn {
        from: parent.files(),
        labels: batch.labels(),
        startup: batch.startup(&caller),
        key: batch.key.clone(),
        ..plain_spawn(parent.id.session, count)
    };
    let results = batch.spawn(&caller, spawn).await?.into_iter().map(|child| match child {
        Ok(handle) => json!({ "sandbox": handle }),
        Err(refusal) => json!({ "error": refusal.for_rest() }),
    });
    Ok((StatusCode::CREATED, Json(results.collect())))
}
