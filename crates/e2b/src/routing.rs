//! Tells which of the three services a request is for.

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tower::Service;

use crate::front::Front;
use crate::http::{authority, header};
use crate::refusal::Refusal;
use crate::sandbox::SandboxId;
use crate::{api, envd, ports, templates};

/// E2B's daemon listens on it.
const ENVD_PORT: u16 = 49983;

pub fn router(front: Arc<Front>) -> Router {
    let api = api::routes()
        .merge(templates::routes())
        .route("/readyz", get(StatusCode::OK))
        .route("/files", get(nameless_url).post(nameless_url))
        .fallback(unknown)
        .method_not_allowed_fallback(unknown)
        .with_state(front.clone());
    Router::new().fallback(move |request| route(front.clone(), api.clone(), request))
}

async fn route(front: Arc<Front>, mut api: Router, request: Request) -> Response {
    let Some((port, id)) = target(&request) else { return api.call(request).await.into_response() };
    match (port.parse(), id.parse::<SandboxId>()) {
        (Err(_) | Ok(0), _) => Refusal::invalid(format!("{port:?} is not a port")).into_response(),
        (_, Err(refusal)) => Refusal::not_running(refusal.message).into_response(),
        (Ok(ENVD_PORT), Ok(id)) => envd::serve(front, id, request).await,
        (Ok(port), Ok(id)) => ports::carry(front, id, port, request).await.into_response(),
    }
}

/// The port and the sandbox, from a host's name such as `PORT-ID.DOMAIN`, or else from headers.
fn target(request: &Request) -> Option<(&str, &str)> {
    let headers = request.headers();
    let label = authority(request.uri(), headers).split(['.', ':']).next()?;
    let by_name = label.split_once('-').filter(|(_, id)| id.parse::<SandboxId>().is_ok());
    by_name.or_else(|| {
        Some((
            header(headers, "e2b-sandbox-port").unwrap_or("49983"),
            header(headers, "e2b-sandbox-id")?,
        ))
    })
}

pub async fn unknown(request: Request) -> Refusal {
    let message = format!("forklog does not serve {} {}", request.method(), request.uri().path());
    Refusal::new(StatusCode::NOT_IMPLEMENTED, message)
}

async fn nameless_url() -> Refusal {
    Refusal::invalid(
        "this URL names no sandbox: signed URLs need E2B_DOMAIN, and not E2B_SANDBOX_URL",
    )
}
