//! Requests to a registry, of which no reply is trusted to be small or well formed.
//!
//! They do not go through the OCI library, which reads bodies whole and panics on some tokens.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use forklog_core::retry::{asked_wait, retry_while};
use forklog_core::{Error, ErrorKind, Result};
use reqwest::header::RETRY_AFTER;
use reqwest::{Client, RequestBuilder, Response, StatusCode};
use tokio::time::{Instant, sleep, timeout};

/// For how long requests that make no progress are repeated. The caller then repeats the whole pull.
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// A body that is read whole is small, so one that takes this long is only trickling.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_CONNECTIONS_MAX: usize = 8;
const ERROR_BYTES_MAX: u64 = 64 << 10;

pub fn client() -> Result<Client> {
    let builder = Client::builder().connect_timeout(SILENCE_TIMEOUT).read_timeout(SILENCE_TIMEOUT);
    // HTTP/2 would put every pull's layers in one connection, and registries cap the speed of each.
    let builder = builder.http1_only().pool_max_idle_per_host(IDLE_CONNECTIONS_MAX);
    let built = builder.user_agent(concat!("forklog/", env!("CARGO_PKG_VERSION"))).build();
    built.map_err(|cause| Error::internal(format!("cannot make a registry's client: {cause}")))
}

/// A status that may pass is an error, whatever its body says. It comes only after the wait that the
/// registry asks for, so that nobody repeats the request sooner.
pub async fn send(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await.map_err(unreachable)?;
    match response.status().as_u16() {
        408 | 429 | 500.. => {
            let wait = response.headers().get(RETRY_AFTER).and_then(|it| asked_wait(it.as_bytes()));
            let error = refusal(ErrorKind::Unavailable, response).await;
            sleep(wait.unwrap_or_default()).await;
            Err(error)
        }
        _ => Ok(response),
    }
}

pub async fn successful(response: Response) -> Result<Response> {
    let kind = match response.status() {
        status if status.is_success() => return Ok(response),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => ErrorKind::Denied,
        StatusCode::NOT_FOUND => ErrorKind::NotFound,
        _ => ErrorKind::Invalid,
    };
    Err(refusal(kind, response).await)
}

/// Only a body in the registries' own form is quoted. That of a redirect's target may hold a signed URL.
async fn refusal(kind: ErrorKind, response: Response) -> Error {
    let status = response.status();
    let body = read(response, ERROR_BYTES_MAX).await.unwrap_or_default();
    let json: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
    let why = json["errors"][0]["message"].as_str().map(|why| format!(": {why}"));
    Error::new(kind, format!("it says {status}{}", why.unwrap_or_default()))
}

pub async fn read(mut response: Response, bytes_max: u64) -> Result<Bytes> {
    let whole = async {
        let mut body = BytesMut::new();
        while let Some(part) = response.chunk().await.map_err(unreachable)? {
            if (body.len() + part.len()) as u64 > bytes_max {
                return Err(Error::invalid(format!("its answer is over {bytes_max} bytes")));
            }
            body.extend_from_slice(&part);
        }
        Ok(body.freeze())
    };
    timeout(BODY_TIMEOUT, whole).await.map_err(|_| Error::unavailable("its answer is too slow"))?
}

pub async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl FnMut() -> F) -> Result<T> {
    let mut first_failure = None;
    let should_repeat = |error: &Error| {
        error.is_retryable()
            && first_failure.get_or_insert_with(Instant::now).elapsed() < RETRY_TIMEOUT
    };
    retry_while(attempt, should_repeat).await
}

/// The last cause in the chain is the one that says what happened to a connection. The URL is left
/// out, since a redirect's is signed.
pub fn unreachable(failure: reqwest::Error) -> Error {
    let kind = if failure.is_builder() { ErrorKind::Invalid } else { ErrorKind::Unavailable };
    let failure: &dyn std::error::Error = &failure.without_url();
    let last = std::iter::successors(failure.source(), |it| it.source()).last();
    Error::new(kind, last.unwrap_or(failure).to_string())
}
