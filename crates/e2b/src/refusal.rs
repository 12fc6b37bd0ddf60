//! Errors in E2B's forms.

use std::fmt::Display;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use forklog_core::{EndCause, Error, ErrorKind};
use serde_json::{Value, json};

pub type Result<T, E = Refusal> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub struct Refusal {
    pub status: StatusCode,
    pub message: String,
    /// Whether the sandbox left its lease before any command of this request had begun there.
    pub is_before_start: bool,
}

impl Refusal {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string(), is_before_start: false }
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// For an option of E2B's that would otherwise be ignored.
    pub fn not_served(what: impl Display) -> Self {
        Self::invalid(format!("forklog does not serve {what}"))
    }

    pub fn unauthorized(message: impl Display) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub fn conflict(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, message)
    }

    pub fn internal(message: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, message)
    }

    /// For a call into a sandbox that its owner has killed, paused or let expire. The SDKs look for these
    /// words, and raise a kind of timeout, so no failure of forklog's may be told in this way.
    pub fn not_running(why: impl Display) -> Self {
        Self::new(StatusCode::BAD_GATEWAY, format!("The sandbox was not found: {why}"))
    }

    /// Rewords a refusal about a sandbox for a call into it, where it must not say that a file is missing or
    /// that a command is malformed.
    pub fn of_sandbox(self) -> Self {
        if self.is_not_found() {
            Self::not_running(self.message)
        } else {
            Self::internal(self.message)
        }
    }

    pub fn is_not_found(&self) -> bool {
        self.status == StatusCode::NOT_FOUND
    }

    pub fn is_unavailable(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }

    /// As the Connect protocol has it. A cluster that is out of reach is `internal`, since the SDKs
    /// report `unavailable` as a timeout.
    pub fn for_connect(&self) -> Value {
        let code = match self.status.as_u16() {
            400 => "invalid_argument",
            401 => "unauthenticated",
            404 => "not_found",
            409 => "already_exists",
            415 | 501 => "unimplemented",
            502 => "unavailable",
            504 => "deadline_exceeded",
            _ => "internal",
        };
        json!({ "code": code, "message": self.message })
    }

    pub fn for_rest(&self) -> Value {
        json!({ "code": self.status.as_u16(), "message": self.message })
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let status = match error.kind {
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Denied => StatusCode::UNAUTHORIZED,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Held => StatusCode::CONFLICT,
            ErrorKind::KeyReused => StatusCode::UNPROCESSABLE_ENTITY,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        match &error.hint {
            _ if error.cause == Some(EndCause::HostLost) => {
                Self::new(status, format!("{error}. Do not score it"))
            }
            Some(hint) => Self::new(status, format!("{error} ({hint})")),
            None => Self::new(status, error),
        }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.status, axum::Json(self.for_rest())).into_response()
    }
}
