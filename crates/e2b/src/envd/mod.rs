//! What E2B's daemon serves in each sandbox: its processes and its files.

mod connect;
mod entries;
mod filesystem;
mod forms;
mod helper;
mod outages;
mod processes;
mod staging;
mod transfers;
mod watches;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::Request;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use forklog_client::Client;
use forklog_core::LeaseId;
use tokio::time::{Instant, timeout};

use self::connect::{answer_streamed, answer_unary};
pub use self::helper::HELPER_NAME;
pub use self::outages::Standstills;
use crate::front::Front;
use crate::http::{Json, header};
use crate::refusal::{Refusal, Result};
use crate::routing::unknown;
use crate::sandbox::{Entered, SandboxId, State, Waits};
use crate::secret::are_equal;

/// After a broken call an SDK asks for the sandbox's health, and raises a kind of timeout if that takes 5 s.
const HEALTH_TIME_MAX: Duration = Duration::from_secs(4);
/// Each of them must fall into the moment between a request's two calls.
const MOVES_MAX: usize = 2;

pub fn access_token(front: &Front, id: SandboxId) -> String {
    front.secret.sign("access", &id.to_string())
}

/// A request's sandbox and user, once it has shown that it may use them.
#[derive(Clone)]
struct Visit {
    front: Arc<Front>,
    id: SandboxId,
    user: Option<String>,
    /// It counts the failures of this request's calls, and of no other's.
    client: Client,
    waits: Arc<Waits>,
    /// The lease that it has entered, that lease's stalls by then, and when that was.
    entry: Arc<OnceLock<(LeaseId, Duration, Instant)>>,
}

impl Visit {
    fn of(front: Arc<Front>, id: SandboxId, headers: &HeaderMap) -> Result<Self> {
        let shown = header(headers, "x-access-token").unwrap_or_default();
        if !are_equal(shown, &access_token(&front, id)) {
            return Err(Refusal::unauthorized("the sandbox's access token is missing or wrong"));
        }
        let user = header(headers, "authorization").map(|value| {
            let pair = BASE64_STANDARD.decode(value.strip_prefix("Basic ")?).ok()?;
            Some(String::from_utf8(pair).ok()?.split(':').next()?.to_owned())
        });
        let user =
            user.map(|it| it.ok_or_else(|| Refusal::unauthorized("cannot read the user's name")));
        Ok(Self::new(front, id, user.transpose()?.filter(|it| !it.is_empty())))
    }

    fn new(front: Arc<Front>, id: SandboxId, user: Option<String>) -> Self {
        Self {
            client: front.client.apart(),
            front,
            id,
            user,
            waits: Arc::default(),
            entry: Arc::default(),
        }
    }

    async fn enter(&self) -> Result<Entered> {
        let sandbox = self.front.enter(self.id, &self.client, &self.waits).await?;
        let _ = self.entry.set((sandbox.lease, sandbox.stalls.lock().seen, Instant::now()));
        Ok(sandbox)
    }

    /// For a command or a call on files, by whose result a trial may be scored.
    async fn enter_undisturbed(&self) -> Result<Entered> {
        let sandbox = self.enter().await?;
        sandbox.tell_of_stalls(&self.front.client).await.map(|()| sandbox)
    }
}

/// Enters again if another front has moved the sandbox before `work` could start anything.
async fn across_moves<T, F: Future<Output = Result<T>>>(work: impl Fn() -> F) -> Result<T> {
    for _ in 0..MOVES_MAX {
        match work().await {
            Err(refusal) if refusal.is_before_start => {}
            done => return done,
        }
    }
    work().await
}

pub async fn serve(front: Arc<Front>, id: SandboxId, request: Request) -> Response {
    let (method, path) = (request.method().clone(), request.uri().path().to_owned());
    let visit = Visit::of(front.clone(), id, request.headers());
    let (service, call) = path.rsplit_once('/').unwrap_or_default();
    match (method, service, call) {
        (Method::GET, "", "health") => health(&front, id).await.into_response(),
        (Method::GET, "", "envs") => {
            let variables =
                async { Result::<_>::Ok(Json(visit?.enter().await?.settings.env.clone())) };
            variables.await.into_response()
        }
        (Method::GET, "", "files") => transfers::download(front, id, request).await.into_response(),
        (Method::POST, "", "files") => transfers::upload(front, id, request).await.into_response(),
        (Method::POST, "/process.Process", "Start") => {
            answer_streamed(visit, request, processes::start).await
        }
        (Method::POST, "/process.Process", "Connect") => {
            answer_streamed(visit, request, processes::connect).await
        }
        (Method::POST, "/process.Process", "StreamInput") => {
            answer_streamed(visit, request, processes::stream_input).await
        }
        (Method::POST, "/filesystem.Filesystem", "WatchDir") => {
            answer_streamed(visit, request, watches::stream).await
        }
        (Method::POST, "/process.Process", _) => {
            answer_unary(visit, request, |visit, body| processes::unary(visit, call, body)).await
        }
        (Method::POST, "/filesystem.Filesystem", _) => {
            answer_unary(visit, request, |visit, body| filesystem::unary(visit, call, body)).await
        }
        _ => unknown(request).await.into_response(),
    }
}

/// It wakes no sandbox.
async fn health(front: &Front, id: SandboxId) -> Result<StatusCode> {
    let loaded = timeout(HEALTH_TIME_MAX, front.read(&front.client, id)).await;
    let loaded = loaded.map_err(|_| Refusal::internal("forklog's cluster does not answer"))?;
    match loaded.map(|it| (it.record, it.facts.state())) {
        Ok((_, State::Running | State::Moving)) => Ok(StatusCode::NO_CONTENT),
        Ok((record, state)) if record.has_just_broken_off() => {
            Err(Refusal::internal(state.refusal(id).message))
        }
        Ok((_, state)) => Err(Refusal::not_running(state.refusal(id).message)),
        Err(refusal) if refusal.is_not_found() => Err(Refusal::not_running(refusal.message)),
        Err(refusal) => Err(refusal),
    }
}

fn unknown_call(name: &str) -> Refusal {
    Refusal::new(StatusCode::NOT_IMPLEMENTED, format!("forklog does not serve the call {name:?}"))
}
