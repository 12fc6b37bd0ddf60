//! Reads requests, and refuses bad ones in E2B's form, which the library's own extractors would not.

use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use chrono::{DateTime, SecondsFormat};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::refusal::{Refusal, Result};

const JSON_BYTES_MAX: usize = 1 << 20;
/// For how long a caller may take over a body that is read whole.
const BODY_TIMEOUT: Duration = Duration::from_secs(300);

pub fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// HTTP/2 has it in the URI, and HTTP/1 in a header.
pub fn authority<'a>(uri: &'a Uri, headers: &'a HeaderMap) -> &'a str {
    uri.authority().map(|it| it.as_str()).or_else(|| header(headers, "host")).unwrap_or_default()
}

pub async fn read_whole(body: Body, bytes_max: usize) -> Result<Bytes> {
    let read = timeout(BODY_TIMEOUT, axum::body::to_bytes(body, bytes_max)).await;
    read.map_err(|_| Refusal::invalid("the body has not arrived in time"))?.map_err(|cause| {
        Refusal::invalid(format!("cannot read a body of up to {bytes_max} bytes: {cause}"))
    })
}

/// No bytes stand for an empty object.
pub fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    serde_json::from_slice(if json.trim_ascii().is_empty() { b"{}" } else { json })
        .map_err(|cause| Refusal::invalid(format!("forklog cannot serve this request: {cause}")))
}

pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        parse(&read_whole(request.into_body(), JSON_BYTES_MAX).await?).map(Self)
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned> Query<T> {
    /// The values of a name that is repeated are joined with commas, which is the other way to send a list.
    pub fn of(uri: &Uri) -> Result<Self> {
        let bad = |cause| Refusal::invalid(format!("forklog cannot serve this query: {cause}"));
        let mut joined = std::collections::BTreeMap::<String, String>::new();
        let pairs: Vec<(String, String)> =
            serde_urlencoded::from_str(uri.query().unwrap_or_default()).map_err(bad)?;
        for (name, value) in pairs {
            joined.entry(name).and_modify(|it| *it += &format!(",{value}")).or_insert(value);
        }
        let query = serde_urlencoded::to_string(joined).expect("all of it is text");
        serde_urlencoded::from_str(&query).map(Self).map_err(bad)
    }
}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Self::of(&parts.uri)
    }
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|it| Self(it.0)).map_err(Refusal::invalid)
    }
}

/// Milliseconds since 1970.
pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub fn date(ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Millis, true)
}
