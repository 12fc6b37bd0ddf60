//! `/files`, which carries a file's bytes in either direction.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_compression::tokio::bufread::GzipDecoder;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use bytes::Bytes;
use forklog_client::{CommandInput, InputFailure, fresh_key};
use forklog_protocol::api::{Base64, InputSource, Label, PIECE_BYTES_MAX};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_util::io::{ReaderStream, StreamReader};

use super::filesystem::read_entries;
use super::forms::Form;
use super::helper::{self, Helper};
use super::outages::{OutageWatch, front_stops};
use super::staging::{Pieces, stage};
use super::{Visit, access_token, across_moves};
use crate::front::Front;
use crate::http::{Json, Query, header, now_ms};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{Entered, Record, SandboxId};
use crate::secret::are_equal;

const PIECES_AHEAD: usize = 16;
const INFLATED_PIECE_BYTES: usize = 128 << 10;
/// Bounds the answer to one upload.
const FILES_MAX: usize = 10_000;
/// If the cluster takes no label in this time, it will hardly answer a question about health either.
const NOTE_TIME_MAX: Duration = Duration::from_secs(3);
const METADATA_PREFIX: &str = "x-metadata-";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Target {
    path: Option<String>,
    username: Option<String>,
    signature: Option<String>,
    signature_expiration: Option<i64>,
}

/// In place of the access token, a URL may have a signature that was made with it.
fn authorize(
    front: Arc<Front>,
    id: SandboxId,
    request: &Request,
    operation: &str,
) -> Result<(Visit, Option<String>)> {
    let Query(Target { path, username, signature, signature_expiration }) =
        Query::of(request.uri())?;
    let user = username.filter(|it| !it.is_empty());
    let Some(signature) = signature else {
        return Ok((Visit { user, ..Visit::of(front, id, request.headers())? }, path));
    };
    let [signed_path, name] = [&path, &user].map(|it| it.as_deref().unwrap_or_default());
    let until = signature_expiration.map(|it| format!(":{it}")).unwrap_or_default();
    let digest = Sha256::digest(format!(
        "{signed_path}:{operation}:{name}:{}{until}",
        access_token(&front, id)
    ));
    if !are_equal(&signature, &format!("v1_{}", BASE64_STANDARD_NO_PAD.encode(digest))) {
        return Err(Refusal::unauthorized("invalid signature"));
    } else if signature_expiration.is_some_and(|it| it < (now_ms() / 1000) as i64) {
        return Err(Refusal::unauthorized("signature is already expired"));
    }
    Ok((Visit::new(front, id, user), path))
}

pub async fn download(front: Arc<Front>, id: SandboxId, request: Request) -> Result<Response> {
    let (visit, path) = authorize(front, id, &request, "read")?;
    let path = path.unwrap_or_default();
    across_moves(|| read(&visit, &path)).await
}

async fn read(visit: &Visit, path: &str) -> Result<Response> {
    let (front, id, watch) = (visit.front.clone(), visit.id, OutageWatch::begin(visit));
    let sandbox = watch.enter().await?;
    let exec = helper::call(visit, &sandbox, "read", path, &[]);
    let ((sender, mut pieces), (tell_end, end)) = (mpsc::channel(2), oneshot::channel());
    tokio::spawn(async move {
        let pass_all = async {
            let mut helper = Helper::start(&sandbox, &exec).await?;
            loop {
                let piece = helper.next().await?;
                if helper.has_ended {
                    return Ok(piece);
                } else if !piece.is_empty() {
                    let _ = sender.send(piece).await;
                }
            }
        };
        tokio::select! {
            () = sender.closed() => {}
            last = watch.guard(pass_all) => drop(tell_end.send(last)),
        }
    });
    let last = async { end.await.unwrap_or_else(|cause| Err(Refusal::internal(cause))) };
    let body = match pieces.recv().await {
        None => Body::from(last.await?),
        // A failure from now on breaks the connection off, so no part of a file passes for the whole.
        Some(first) => {
            let middle = stream::poll_fn(move |context| pieces.poll_recv(context));
            let last = async move {
                let last = last.await;
                if last.as_ref().is_err_and(|it| it.status == StatusCode::INTERNAL_SERVER_ERROR) {
                    note_break(&front, id).await;
                }
                last
            };
            let all = stream::iter([first]).chain(middle).map(Ok).chain(stream::once(last));
            Body::from_stream(all.map_err(|refusal: Refusal| io::Error::other(refusal.message)))
        }
    };
    Ok(([("content-type", "application/octet-stream")], body).into_response())
}

/// An SDK asks any front for the sandbox's health after a broken download, and raises a kind of timeout if
/// it hears that the sandbox has ended. This label has that front answer with an error instead.
async fn note_break(front: &Front, id: SandboxId) {
    let labels = Record::break_labels();
    let label =
        Label { session: id.session, labels, remove: Vec::new(), key: fresh_key(), only_if: None };
    let _ = timeout(NOTE_TIME_MAX, front.client.call(&label)).await;
}

pub async fn upload(
    front: Arc<Front>,
    id: SandboxId,
    request: Request,
) -> Result<Json<Vec<Value>>> {
    let (visit, path) = authorize(front, id, &request, "write")?;
    let (head, body) = request.into_parts();
    let (attributes, is_gzip) = (attributes(&head.headers)?, is_gzip(&head.headers)?);
    let staged = tokio::select! {
        staged = stage(body) => staged?,
        refusal = front_stops(&visit.front) => return Err(refusal),
    };
    let watch = OutageWatch::begin(&visit);
    let write = || async {
        let mut body = if is_gzip { inflated(staged.pieces()) } else { staged.pieces() };
        let (sandbox, path) = (watch.enter().await?, path.clone());
        watch.guard(write_all(&visit, &sandbox, path, &head.headers, &attributes, &mut body)).await
    };
    across_moves(write).await.map(Json)
}

async fn write_all(
    visit: &Visit,
    sandbox: &Entered,
    path: Option<String>,
    headers: &HeaderMap,
    attributes: &[String],
    body: &mut Pieces,
) -> Result<Vec<Value>> {
    let kind = header(headers, "content-type").unwrap_or_default();
    if !kind.starts_with("multipart/") {
        let path = path.ok_or_else(|| Refusal::invalid("the upload names no path"))?;
        return Ok(vec![write(visit, sandbox, &path, attributes, body).await?]);
    }
    let bad_form = |cause| Refusal::invalid(format!("cannot read the form: {cause}"));
    let (mut form, mut written) = (Form::new(kind, body).map_err(bad_form)?, Vec::new());
    while let Some((field, file)) = form.next_part().await.map_err(bad_form)? {
        if field.as_deref() != Some("file") {
            return Err(Refusal::not_served(format!(
                "the form's field {:?}",
                field.unwrap_or_default()
            )));
        } else if written.len() == FILES_MAX || path.is_some() && !written.is_empty() {
            return Err(Refusal::invalid(format!(
                "an upload has up to {FILES_MAX} files, and one if it names a path"
            )));
        }
        let path = path
            .clone()
            .or(file)
            .ok_or_else(|| Refusal::invalid("a file of the form has no name"))?;
        let data = stream::try_unfold(&mut form, |form| async {
            Ok(form.next_piece().await?.map(|it| (it, form)))
        });
        written.push(write(visit, sandbox, &path, attributes, data).await?);
    }
    Ok(written)
}

async fn write(
    visit: &Visit,
    sandbox: &Entered,
    path: &str,
    attributes: &[String],
    data: impl Stream<Item = io::Result<Bytes>>,
) -> Result<Value> {
    let broken =
        |cause| Refusal::invalid(format!("the upload of {path:?} has broken off: {cause}"));
    let (mut data, mut start) = (pin!(data.fuse()), Vec::new());
    let mut exec = helper::call(visit, sandbox, "write", path, attributes);
    while !exec.stdin_open
        && let Some(piece) = data.try_next().await.map_err(broken)?
    {
        start.extend_from_slice(&piece);
        exec.stdin_open = start.len() > PIECE_BYTES_MAX;
    }
    exec.stdin_base64 = (!exec.stdin_open).then(|| Base64::new(&start));
    let mut helper = Helper::start(sandbox, &exec).await?;
    let send_all = async {
        let (sender, pieces) = mpsc::channel(PIECES_AHEAD);
        let read = async move {
            let mut all = stream::iter([Ok(start)]).chain(data.map_ok(Vec::from));
            while let Some(piece) = all.next().await
                && sender.send(piece).await.is_ok()
            {}
            Ok(())
        };
        let input =
            CommandInput::new(&sandbox.client, sandbox.lease, &exec.key, InputSource::default());
        tokio::try_join!(read, input.send(pieces, None, true))
    };
    let output = tokio::select! {
        output = helper.finish() => output?,
        Err(failure) = send_all, if exec.stdin_open => return Err(match failure {
            InputFailure::Remote(error) => sandbox.explain(error).await,
            InputFailure::Unreadable(cause) => broken(cause),
        }),
    };
    let entry = read_entries(&output)?
        .pop()
        .ok_or_else(|| Refusal::internal("the sandbox gave no answer"))?;
    let mut view = json!({ "name": entry.name(), "path": entry.path, "type": "file" });
    if !entry.metadata.is_empty() {
        view["metadata"] = json!(entry.metadata);
    }
    Ok(view)
}

/// Each name and then its value.
fn attributes(headers: &HeaderMap) -> Result<Vec<String>> {
    let mut words = Vec::new();
    for (name, value) in headers {
        if let Some(name) = name.as_str().strip_prefix(METADATA_PREFIX).filter(|it| !it.is_empty())
        {
            let value = value
                .to_str()
                .map_err(|_| Refusal::invalid(format!("the metadata {name:?} is not ASCII")))?;
            words.extend([name, value].map(String::from));
        }
    }
    Ok(words)
}

fn is_gzip(headers: &HeaderMap) -> Result<bool> {
    match header(headers, "content-encoding") {
        None | Some("identity") => Ok(false),
        Some("gzip") => Ok(true),
        Some(other) => Err(Refusal::not_served(format!("the encoding {other:?}"))),
    }
}

fn inflated(pieces: Pieces) -> Pieces {
    let mut decoder = GzipDecoder::new(StreamReader::new(pieces));
    decoder.multiple_members(true);
    ReaderStream::with_capacity(decoder, INFLATED_PIECE_BYTES).boxed()
}
