//! Templates. Each is the base that has its name, and what an image cannot say is in its image's labels.

mod building;
mod dockerfile;
mod uploads;

use std::sync::Arc;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::{delete, get, post, put};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use forklog_client::Client;
use forklog_core::{BaseId, ErrorKind};
use forklog_protocol::api::{
    BaseInfo, Cpus, Delete, DeleteBase, FilePath, ListBases, Memory, ReadFile, Service, ShowBase,
    Startup, Subject,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub use self::building::Followers;
pub use self::uploads::store_text;
use crate::api::snapshots;
use crate::front::{Caller, Front};
use crate::http::{Json, Path, date};
use crate::refusal::{Refusal, Result};
use crate::sandbox::Settings;

/// The image's label that holds the [`Extras`].
const EXTRAS: &str = "forklog.e2b";
const DEFAULT_TAG: &str = "default";
/// E2B's templates have this user, and run commands as it.
const USUAL_USER: &str = "user";
const NAME_BYTES_MAX: usize = 128;

pub fn routes() -> Router<Arc<Front>> {
    Router::new()
        .route("/v3/templates", post(building::request))
        .route("/v2/templates/{template}/builds/{build}", post(building::start))
        .route("/templates/{template}/builds/{build}/status", get(building::status))
        .route("/templates/{template}/files/{hash}", get(uploads::link))
        .route("/uploads/{ticket}", put(uploads::receive))
        .route("/templates/aliases/{alias}", get(exists))
        .route("/templates/{template}/tags", get(tags))
        .route("/templates/{template}", delete(remove))
}

/// What a build of E2B's says, beyond its image.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Extras {
    /// The id of the build.
    build: Option<String>,
    workdir: Option<String>,
    start: Option<String>,
    ready: Option<String>,
    /// Where those two run, if they come from another template.
    origin: Option<Origin>,
    cpus: Option<u16>,
    memory_mb: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Origin {
    user: String,
    workdir: Option<String>,
    /// As an image has them.
    env: Vec<String>,
}

pub struct Template {
    pub base: BaseId,
    pub settings: Settings,
    pub startup: Startup,
    pub cpus: Option<Cpus>,
    pub memory: Option<Memory>,
    extras: Extras,
    origin: Origin,
}

impl Template {
    pub async fn find(caller: &Caller, name: &str) -> Result<Option<Self>> {
        let Some(BaseInfo { base, image, .. }) = show_base(&caller.client, name).await? else {
            return Ok(None);
        };
        let image =
            image.ok_or_else(|| Refusal::invalid(format!("the base {name:?} is not an image")))?;
        let recorded = image.labels.get(EXTRAS).and_then(|it| BASE64_STANDARD.decode(it).ok());
        let extras =
            recorded.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_else(|| Extras {
                workdir: Some(image.working_dir).filter(|it| !it.is_empty()),
                ..Extras::default()
            });
        let user = if image.user.is_empty() {
            default_user(caller, base).await?.into()
        } else {
            image.user
        };
        let own = Origin { user: user.clone(), workdir: extras.workdir.clone(), env: image.env };
        let origin = extras.origin.clone().unwrap_or_else(|| own.clone());
        let replaced = origin.env.iter().filter(|it| !own.env.contains(it));
        let restore = dockerfile::exports(replaced.filter_map(|it| it.split_once('=')));
        let service = extras.start.as_deref().map(|script| Service {
            command: dockerfile::in_shell(
                &format!("{restore}{script}"),
                &origin.user,
                origin.workdir.is_none(),
            )
            .into(),
            workdir: origin.workdir.clone(),
            ..Service::default()
        });
        // A check that always passes still has each new lease start the service at once.
        let ready = extras
            .ready
            .as_deref()
            .or(service.as_ref().map(|_| "true"))
            .map(|it| format!("{restore}{it}"));
        Ok(Some(Self {
            base,
            startup: Startup {
                user: Some(origin.user.clone()),
                services: service.map(|it| ("start".into(), it)).into_iter().collect(),
                ..Startup::default()
            },
            settings: Settings {
                env: Default::default(),
                metadata: Default::default(),
                user,
                workdir: extras.workdir.clone(),
                ready,
                ready_as: extras.origin.clone().map(|it| (it.user, it.workdir)),
            },
            cpus: extras.cpus.map(|it| Cpus::whole(it.into())),
            memory: extras.memory_mb.map(Memory::mebibytes),
            extras,
            origin,
        }))
    }

    pub fn missing(name: &str) -> Refusal {
        Refusal::not_found(format!(
            "template '{name}' not found: build it, or give an image that name in forklog"
        ))
    }
}

pub async fn show_base(client: &Client, name: &str) -> Result<Option<BaseInfo>> {
    match client.call(&ShowBase { base: name.into() }).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        shown => Ok(Some(shown?)),
    }
}

/// For an image that names no user.
async fn default_user(Caller { front, client, .. }: &Caller, base: BaseId) -> Result<&'static str> {
    let look = async {
        let (at, path) = (Subject::Base(base.to_string()), FilePath::new(b"etc/passwd"));
        let table = match client.call(&ReadFile { at, path, offset: 0, length: None }).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Invalid) => {
                Vec::new()
            }
            read => read?.data_base64.bytes()?,
        };
        let has_user = String::from_utf8_lossy(&table)
            .lines()
            .any(|it| it.split(':').next() == Some(USUAL_USER));
        Ok(if has_user { USUAL_USER } else { "root" })
    };
    front.default_users.get_or_insert_async(&base, look).await
}

/// The default tag is the one that a name leaves out.
pub fn short_name(name: &str) -> &str {
    name.strip_suffix(DEFAULT_TAG).and_then(|it| it.strip_suffix(':')).unwrap_or(name)
}

pub fn check_name(name: &str) -> Result<()> {
    let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_./:".contains(&it));
    if is_plain && (1..=NAME_BYTES_MAX).contains(&name.len()) {
        return Ok(());
    }
    Err(Refusal::invalid(format!(
        "{name:?} is not a name of up to {NAME_BYTES_MAX} letters, digits and `-_./:`"
    )))
}

/// Each base of the caller's own namespace whose name starts with `prefix`, with the rest of that name.
async fn named_from(client: &Client, prefix: &str) -> Result<Vec<(String, BaseInfo)>> {
    let (mut call, mut found) = (ListBases::default(), Vec::new());
    loop {
        let page = client.call(&call).await?;
        let own = page.bases.into_iter().filter(|it| it.namespace.is_none());
        found.extend(
            own.filter_map(|it| Some((it.name.as_ref()?.strip_prefix(prefix)?.to_owned(), it))),
        );
        call.after = page.next;
        if call.after.is_none() {
            return Ok(found);
        }
    }
}

/// Each of a template's tags, with its base.
async fn tagged(client: &Client, name: &str) -> Result<Vec<(String, BaseInfo)>> {
    let tag_of = |rest: &str| {
        Some(if rest.is_empty() { DEFAULT_TAG } else { rest.strip_prefix(':')? }.to_owned())
    };
    let all = named_from(client, short_name(name)).await?;
    Ok(all.into_iter().filter_map(|(rest, base)| Some((tag_of(&rest)?, base))).collect())
}

async fn exists(Caller { client, .. }: Caller, Path(alias): Path<String>) -> Result<Json<Value>> {
    let name = short_name(&alias);
    let exists = show_base(&client, name).await?.is_some()
        || !snapshots::named(&client, name).await?.is_empty()
        || !tagged(&client, name).await?.is_empty();
    exists
        .then(|| Json(json!({ "templateID": name, "public": false })))
        .ok_or_else(|| Template::missing(name))
}

/// A UUID, which is what the SDKs take for one.
fn build_id(seed: &[u8]) -> String {
    let hex = blake3::hash(seed).to_hex();
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|part| &hex[part]).join("-")
}

fn is_build_id(text: &str) -> bool {
    text.split('-').map(str::len).eq([8, 4, 4, 4, 12])
        && text.bytes().all(|it| it == b'-' || it.is_ascii_hexdigit())
}

async fn tags(caller: Caller, Path(name): Path<String>) -> Result<Json<Vec<Value>>> {
    let mut views = Vec::new();
    for (tag, BaseInfo { base, created, .. }) in tagged(&caller.client, &name).await? {
        if !is_build_id(&tag)
            && let Some(template) = Template::find(&caller, &base.to_string()).await?
        {
            let id = template.extras.build.unwrap_or_else(|| build_id(base.to_string().as_bytes()));
            views.push(
                json!({ "tag": tag, "buildID": id, "createdAt": date(created as u64 * 1000) }),
            );
        }
    }
    if views.is_empty() { Err(Template::missing(&name)) } else { Ok(Json(views)) }
}

/// Deletes a snapshot, one tag of a template, or all its tags and builds, unless a sandbox uses any of them.
async fn remove(Caller { client, .. }: Caller, Path(name): Path<String>) -> Result<StatusCode> {
    let snapshots = snapshots::named(&client, short_name(&name)).await?;
    let bases = match (snapshots.is_empty(), name.contains(':')) {
        (false, _) => Vec::new(),
        (true, true) => Vec::from_iter(show_base(&client, short_name(&name)).await?),
        (true, false) => tagged(&client, &name).await?.into_iter().map(|(_, base)| base).collect(),
    };
    if snapshots.is_empty() && bases.is_empty() {
        return Err(Template::missing(&name));
    }
    for snapshot in snapshots {
        client.call(&Delete::by_id(snapshot.session, false)).await?;
    }
    for BaseInfo { base, .. } in &bases {
        client.call(&DeleteBase { prepare: true, ..DeleteBase::of(base) }).await?;
    }
    for (count, BaseInfo { base, .. }) in bases.iter().enumerate() {
        // A sandbox may have been made since, and its caller must not take this for a refusal.
        client.call(&DeleteBase::of(base)).await.map_err(|error| match count {
            0 => error.into(),
            _ => Refusal::internal(format!(
                "only {count} of the template's {} tags and builds were deleted: {error}",
                bases.len()
            )),
        })?;
    }
    Ok(StatusCode::NO_CONTENT)
}
