//! The Connect protocol in JSON, which is what the SDKs speak.
//!
//! A unary call is a plain `POST`. A stream is a series of envelopes, each a byte of flags, four of length
//! and a message. The last has a flag of its own, and holds the error if there is one.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures::{FutureExt, StreamExt, stream};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::outages::OutageWatch;
use super::{Visit, across_moves};
use crate::http::{Json, header, parse, read_whole};
use crate::refusal::{Refusal, Result};

const STREAM_TYPE: &str = "application/connect+json";
const END_OF_STREAM: u8 = 2;
const HEAD_BYTES: usize = 5;
const MESSAGE_BYTES_MAX: usize = 32 << 20;
/// With the size of a piece of output, this bounds what a slow reader holds.
const MESSAGES_AHEAD: usize = 4;
/// The SDKs ask for a sign of life every 50 s, for the sake of proxies.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// The protocol allows ten digits.
const TIMEOUT_MS_MAX: u64 = 9_999_999_999;

/// What a streaming call works with.
pub struct Streams {
    pub requests: Requests,
    pub replies: Replies,
    /// The caller's time limit for the whole call.
    pub limit: Option<Duration>,
}

pub struct Requests {
    body: BodyDataStream,
    buffer: BytesMut,
}

impl Requests {
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        loop {
            if let Some(&[flags, ref len @ ..]) = self.buffer.first_chunk::<HEAD_BYTES>() {
                let len = u32::from_be_bytes(*len) as usize;
                if flags != 0 || len > MESSAGE_BYTES_MAX {
                    let what = format!(
                        "a message that is compressed, or has over {MESSAGE_BYTES_MAX} bytes"
                    );
                    return Err(Refusal::not_served(what));
                } else if self.buffer.len() >= HEAD_BYTES + len {
                    self.buffer.advance(HEAD_BYTES);
                    return parse(&self.buffer.split_to(len)).map(Some);
                }
            }
            match self.body.next().await {
                Some(Ok(more)) => self.buffer.extend_from_slice(&more),
                None if self.buffer.is_empty() => return Ok(None),
                _ => return Err(Refusal::invalid("the request has broken off")),
            }
        }
    }

    /// For a call that takes one message. It reads on to the end, or the connection could not be used again.
    pub async fn only<T: DeserializeOwned>(&mut self) -> Result<T> {
        match (self.next().await?, self.next::<Value>().await?) {
            (Some(message), None) => Ok(message),
            _ => Err(Refusal::invalid("the call takes one message")),
        }
    }
}

pub struct Replies(mpsc::Sender<Bytes>);

impl Replies {
    /// It does nothing once the caller has gone.
    pub async fn send(&self, message: Value) {
        let _ = self.0.send(envelope(0, &message)).await;
    }

    /// Returns once the caller has gone, or its time is up.
    pub async fn closed(&self) {
        self.0.closed().await;
    }
}

fn envelope(flags: u8, message: &Value) -> Bytes {
    let mut bytes = vec![flags; HEAD_BYTES];
    serde_json::to_writer(&mut bytes, message).expect("a vector takes everything");
    let len = (bytes.len() - HEAD_BYTES) as u32;
    bytes[1..HEAD_BYTES].copy_from_slice(&len.to_be_bytes());
    bytes.into()
}

fn ending(outcome: Result<()>) -> Bytes {
    let message =
        outcome.map_or_else(|refusal| json!({ "error": refusal.for_connect() }), |()| json!({}));
    envelope(END_OF_STREAM, &message)
}

/// Returns the call's time limit.
fn check(headers: &HeaderMap, kind: &str) -> Result<Option<Duration>> {
    let is_compressed = ["content-encoding", "connect-content-encoding"]
        .iter()
        .any(|name| header(headers, name).is_some_and(|it| it != "identity"));
    if is_compressed || !header(headers, "content-type").is_some_and(|it| it.starts_with(kind)) {
        let message = format!("forklog serves this call only as uncompressed {kind}");
        return Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message));
    }
    match header(headers, "connect-timeout-ms").map(str::parse) {
        None | Some(Ok(0)) => Ok(None),
        Some(Ok(ms @ ..=TIMEOUT_MS_MAX)) => Ok(Some(Duration::from_millis(ms))),
        Some(_) => Err(Refusal::invalid("Connect-Timeout-Ms is not a number of up to ten digits")),
    }
}

pub async fn answer_unary<F: Future<Output = Result<Value>>>(
    visit: Result<Visit>,
    request: Request,
    work: impl Fn(Visit, Bytes) -> F,
) -> Response {
    let answer = async {
        let (visit, limit) = (visit?, check(request.headers(), "application/json")?);
        let watch = OutageWatch::begin(&visit);
        let body = read_whole(request.into_body(), MESSAGE_BYTES_MAX).await?;
        let work = across_moves(|| work(visit.clone(), body.clone()));
        if limit.is_none() {
            // The SDK for JavaScript has a timeout, but does not send it.
            return watch.guard_closely(work).await;
        }
        tokio::select! {
            answer = work => answer,
            refusal = watch.deadline(limit) => Err(refusal),
        }
    };
    match answer.await {
        Ok(reply) => Json(reply).into_response(),
        Err(refusal) => (refusal.status, Json(refusal.for_connect())).into_response(),
    }
}

/// The `work` runs on after its caller has gone, and must look out for that itself.
pub async fn answer_streamed<F: Future<Output = Result<()>> + Send + 'static>(
    visit: Result<Visit>,
    request: Request,
    work: impl FnOnce(Visit, Streams) -> F,
) -> Response {
    let respond = |body: Body| ([("content-type", STREAM_TYPE)], body).into_response();
    let (visit, limit) = match visit.and_then(|it| Ok((it, check(request.headers(), STREAM_TYPE)?)))
    {
        Ok(checked) => checked,
        Err(refusal) => return respond(ending(Err(refusal)).into()),
    };
    let keepalive = match request.uri().path().rsplit('/').next() {
        Some("Start" | "Connect") => Some(json!({ "event": { "keepalive": {} } })),
        Some("WatchDir") => Some(json!({ "keepalive": {} })),
        _ => None,
    };
    let keepalive = keepalive.map(|it| envelope(0, &it));
    let (sender, receiver) = mpsc::channel(MESSAGES_AHEAD);
    let requests =
        Requests { body: request.into_body().into_data_stream(), buffer: BytesMut::new() };
    let deadline = OutageWatch::begin(&visit).deadline(limit).boxed();
    let work = work(visit, Streams { requests, replies: Replies(sender.clone()), limit });
    tokio::spawn(async move { sender.send(ending(work.await)).await });

    // The SDKs take whatever comes first for the start, so no sign of life comes before that.
    let messages = stream::unfold(Some((receiver, deadline, None)), move |state| {
        let keepalive = keepalive.clone();
        async move {
            let (mut receiver, mut deadline, filler): (_, _, Option<Bytes>) = state?;
            let patience = if filler.is_some() { KEEPALIVE_INTERVAL } else { Duration::MAX };
            let message = tokio::select! {
                biased;
                received = timeout(patience, receiver.recv()) => received.unwrap_or(filler)?,
                refusal = &mut deadline => ending(Err(refusal)),
            };
            let goes_on = message[0] != END_OF_STREAM;
            Some((Ok::<_, Infallible>(message), goes_on.then_some((receiver, deadline, keepalive))))
        }
    });
    // The SDK for Python may stop sending its input, with no error, once it has the head of the answer.
    let (first, rest) = messages.boxed().into_future().await;
    respond(Body::from_stream(stream::iter(first).chain(rest)))
}
