//! Carries an HTTP request, or a WebSocket, to a port of a sandbox.

use std::io;
use std::sync::{Arc, OnceLock};

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{CONNECTION, COOKIE, HOST, UPGRADE};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Version};
use axum::response::Response;
use forklog_core::{Error, ErrorCode, ErrorKind};
use forklog_protocol::Call;
use forklog_protocol::api::ForwardPort;
use forklog_protocol::stream::{CLOSING_TIMEOUT, STREAM_PIECE_BYTES_MAX, Stream};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::io::{ReaderStream, StreamReader};

use crate::front::Front;
use crate::http::{authority, header};
use crate::refusal::{Refusal, Result};
use crate::sandbox::{SandboxId, Waits};
use crate::secret::are_equal;

const TOKEN_HEADER: &str = "e2b-traffic-access-token";
/// They are about one connection, and not about the message.
const HOP_HEADERS: [&str; 5] = ["connection", "keep-alive", "proxy-connection", "te", "upgrade"];

/// A sandbox whose traffic is not public needs it.
pub fn access_token(front: &Front, id: SandboxId) -> String {
    front.secret.sign("traffic", &id.to_string())
}

pub async fn carry(
    front: Arc<Front>,
    id: SandboxId,
    port: u16,
    mut request: Request,
) -> Result<Response> {
    let shown = header(request.headers(), TOKEN_HEADER).unwrap_or_default();
    let has_token = are_equal(shown, &access_token(&front, id));
    // A stranger must not wake a private sandbox, so this comes before entering it.
    let is_private = match front.live.get(&id.session).filter(|it| it.id == id) {
        Some(live) => live.info.private,
        None => {
            !has_token
                && front
                    .read(&front.client, id)
                    .await
                    .map_err(Refusal::of_sandbox)?
                    .record
                    .info
                    .private
        }
    };
    if is_private && !has_token {
        let message = format!("the sandbox's ports need its token in the header {TOKEN_HEADER}");
        return Err(Refusal::new(StatusCode::FORBIDDEN, message));
    }
    let sandbox = Arc::new(front.enter(id, &front.client, &Waits::default()).await?);
    let closed = |cause: &dyn std::fmt::Display| {
        Refusal::new(
            StatusCode::BAD_GATEWAY,
            format!("The sandbox is running but port is not open: {port}: {cause}"),
        )
    };
    let query = ForwardPort { lease: sandbox.lease, port }.query();
    let stream = match sandbox.client.open_stream(ForwardPort::NAME, &query).await {
        Ok(stream) => stream,
        Err(error) if error.kind == ErrorKind::NotFound || error.is(ErrorCode::NotAccepting) => {
            return Err(closed(&error));
        }
        Err(error) => return Err(sandbox.explain(error).await),
    };
    let (failure, callers_side) = (Arc::new(OnceLock::new()), hyper::upgrade::on(&mut request));
    let request = as_http1(request)?;
    let exchange = async {
        let socket = TokioIo::new(socket(stream, failure.clone()));
        let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await?;
        let sandbox = sandbox.clone();
        tokio::spawn(async move {
            let _ = connection.with_upgrades().await;
            drop(sandbox);
        });
        sender.send_request(request).await
    };
    let mut response = match (exchange.await, failure.get()) {
        (Ok(response), _) => response,
        (Err(_), Some(error)) => return Err(sandbox.explain(error.clone()).await),
        (Err(cause), None) => return Err(closed(&cause)),
    };
    // From now on a failure can only break the connection, as a service's crash does, so the next call is told.
    // The end of the lease is told to that anyway.
    let note_break = move || {
        if failure.get().is_some_and(|it| it.kind != ErrorKind::Fenced) {
            sandbox.note_untold_failure(&front.client);
        }
    };
    let note_break_of_body = note_break.clone();
    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
        let services_side = hyper::upgrade::on(&mut response);
        tokio::spawn(async move {
            if let Ok((one, other)) = tokio::try_join!(callers_side, services_side) {
                let (mut one, mut other) = (TokioIo::new(one), TokioIo::new(other));
                if tokio::io::copy_bidirectional(&mut one, &mut other).await.is_err() {
                    note_break();
                }
            }
        });
    } else {
        remove_hop_headers(response.headers_mut());
    }
    *response.version_mut() = Version::HTTP_11;
    let on_failure = move |error| {
        note_break_of_body();
        error
    };
    Ok(response.map(|body| Body::new(BodyExt::map_err(body, on_failure))))
}

fn as_http1(request: Request) -> Result<Request> {
    let (mut head, body) = request.into_parts();
    let host =
        HeaderValue::from_str(authority(&head.uri, &head.headers)).map_err(Refusal::invalid)?;
    head.headers.insert(HOST, host);
    head.uri = head
        .uri
        .path_and_query()
        .map_or("/", |it| it.as_str())
        .parse()
        .map_err(Refusal::invalid)?;
    head.version = Version::HTTP_11;
    // HTTP/2 may send each cookie apart, and HTTP/1 allows one such header.
    let cookies = Vec::from_iter(head.headers.get_all(COOKIE).iter().map(HeaderValue::as_bytes));
    if cookies.len() > 1 {
        let joined =
            HeaderValue::from_bytes(&cookies.join(&b"; "[..])).map_err(Refusal::invalid)?;
        head.headers.insert(COOKIE, joined);
    }
    let upgrade = head.headers.get(UPGRADE).cloned();
    remove_hop_headers(&mut head.headers);
    head.headers.remove(TOKEN_HEADER);
    if let Some(protocol) = upgrade {
        head.headers
            .extend([(UPGRADE, protocol), (CONNECTION, HeaderValue::from_static("upgrade"))]);
    }
    Ok(Request::from_parts(head, body))
}

fn remove_hop_headers(headers: &mut HeaderMap) {
    for name in HOP_HEADERS {
        headers.remove(name);
    }
}

/// A stream that fails gives an error, and never what looks like the end of an answer. If that is not the
/// service's doing, `failure` gets the cause.
fn socket(
    Stream { mut sender, receiver }: Stream,
    failure: Arc<OnceLock<Error>>,
) -> impl AsyncRead + AsyncWrite + Unpin + Send {
    let (writer, written) = tokio::io::duplex(STREAM_PIECE_BYTES_MAX);
    let (receiving, has_received) = oneshot::channel::<()>();
    let (unasked, has_asked) = oneshot::channel::<()>();
    tokio::spawn(async move {
        let mut unasked = Some(unasked);
        let mut pieces = ReaderStream::with_capacity(written, STREAM_PIECE_BYTES_MAX);
        while let Some(Ok(piece)) = pieces.next().await {
            drop(unasked.take());
            if sender.send(piece).await.is_err() {
                // Only what arrives says who has broken the stream, so the writer hears of it no sooner.
                return drop(timeout(CLOSING_TIMEOUT, has_received).await);
            }
        }
        let _ = sender.finish().await;
    });
    let pieces = stream::try_unfold((receiver, receiving), |mut state| async {
        state.0.receive().await.map(|piece| piece.map(|it| (it, state)))
    });
    // A service may answer before it reads, and the library refuses an answer that precedes its request.
    let pieces = has_asked.map(|_| pieces).flatten_stream();
    let pieces = pieces.map_err(move |error| {
        // This kind means that the service has reset the connection.
        if error.kind != ErrorKind::Interrupted {
            let _ = failure.set(error.clone());
        }
        io::Error::other(error)
    });
    tokio::io::join(StreamReader::new(pieces.boxed()), writer)
}
