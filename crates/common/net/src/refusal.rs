//! An error as HTTP carries it.

use std::time::Duration;

use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::{IntoResponse, Response};
use forklog_core::{Error, ErrorCode, ErrorKind};
use serde::{Deserialize, Serialize};

/// The body is `{"error": {"kind", "message", "hint"}}`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub error: Error,
    /// For a token that is past its rate.
    #[serde(skip)]
    pub(crate) retry_after: Option<Duration>,
    /// The node had no room for the call.
    #[serde(skip)]
    pub(crate) is_busy: bool,
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self { error, retry_after: None, is_busy: false }
    }
}

impl Refusal {
    fn status(&self) -> StatusCode {
        match self.error.kind {
            ErrorKind::Internal | ErrorKind::Corrupt => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Held | ErrorKind::Fenced | ErrorKind::KeyReused | ErrorKind::Interrupted => {
                StatusCode::CONFLICT
            }
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Trimmed => StatusCode::GONE,
            ErrorKind::Denied => StatusCode::FORBIDDEN,
            // A load balancer would take 503 for a fault of the server's.
            ErrorKind::Unavailable
                if self.retry_after.is_some()
                    || self.error.queued.is_some()
                    || self.error.is(ErrorCode::OverQuota) =>
            {
                StatusCode::TOO_MANY_REQUESTS
            }
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

/// The error's kind is also left as an extension, for metrics, and so is its place in the queue.
impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let retry_after = self.retry_after.map(|wait| [(RETRY_AFTER, wait.as_secs() + 1)]);
        let kind = axum::Extension(self.error.kind);
        let queued = self.error.queued.as_deref().copied().map(axum::Extension);
        let busy = self.is_busy.then_some([(crate::credits::BUSY, "1")]);
        (self.status(), retry_after, busy, kind, queued, axum::Json(self)).into_response()
    }
}
