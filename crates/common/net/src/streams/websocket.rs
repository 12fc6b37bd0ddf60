//! A WebSocket as a stream. Binary messages carry the bytes, and an empty one ends its direction. A text
//! message is an error, as in a call's refusal.
//!
//! The kernel keeps a frozen process's connections open, so the accepting end sends heartbeats. Nothing
//! may follow the end of a direction, since it would reset a closed socket that still has bytes to
//! deliver. So heartbeats stop there, and are pongs, which get no answer.

use std::fmt::Display;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_protocol::stream::{CLOSING_TIMEOUT, Receiver, STREAM_PIECE_BYTES_MAX, Sender, Stream};
use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use hyper::header::{
    CONNECTION, SEC_WEBSOCKET_ACCEPT, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE,
};
use hyper::http::{request, response};
use hyper::upgrade::{OnUpgrade, Upgraded};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

use crate::Refusal;

/// Every open stream has this much, and a busy one grows it to a whole piece.
const READ_BUFFER_BYTES: usize = 16 << 10;
/// The kernel doubles it. Left alone, it would give a stream whose reader has stopped several mebibytes.
const SOCKET_BUFFER_BYTES: usize = 96 << 10;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// They are counted one by one, so that a reader which has itself stood still misses only one.
const MISSED_HEARTBEATS_MAX: u32 = 6;
const VERSION: &str = "13";

type Socket = WebSocketStream<TokioIo<Upgraded>>;

/// The socket on which a request came.
#[derive(Clone, Copy)]
pub struct Carrier(pub RawFd);

pub fn bound_buffers(socket: impl AsFd) -> io::Result<()> {
    let socket = socket2::SockRef::from(&socket);
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)
}

/// A request that asks for a stream.
pub struct StreamRequest {
    upgrade: OnUpgrade,
    accept_key: String,
    carrier: Option<Carrier>,
}

impl StreamRequest {
    pub fn of(request: &mut Request<Body>) -> Result<Self> {
        let (upgrade, headers) = (request.extensions_mut().remove(), request.headers());
        let carrier = request.extensions().get().copied();
        let is_known = headers.get(SEC_WEBSOCKET_VERSION).is_some_and(|it| it == VERSION);
        match upgrade.zip(headers.get(SEC_WEBSOCKET_KEY)).filter(|_| is_known) {
            Some((upgrade, key)) => {
                Ok(Self { upgrade, accept_key: derive_accept_key(key.as_bytes()), carrier })
            }
            None => Err(Error::invalid("this path takes a WebSocket, over HTTP/1.1")),
        }
    }

    /// Gives the stream to `serve`, on a task of its own, once the response has been sent.
    pub fn accept<F>(self, serve: impl FnOnce(Stream) -> F + Send + 'static) -> Response
    where
        F: Future<Output = ()> + Send,
    {
        tokio::spawn(async move {
            if let Ok(connection) = self.upgrade.await {
                if let Some(Carrier(socket)) = self.carrier {
                    // SAFETY: the upgraded connection owns that socket.
                    let _ = bound_buffers(unsafe { BorrowedFd::borrow_raw(socket) });
                }
                serve(stream_of(connection, Role::Server).await).await;
            }
        });
        let headers = [
            (CONNECTION, "upgrade"),
            (UPGRADE, "websocket"),
            (SEC_WEBSOCKET_ACCEPT, &*self.accept_key),
        ];
        (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
    }
}

pub enum Handshake {
    Accepted(Stream),
    Refused(response::Parts, Bytes),
}

/// Asks for a stream on a new connection.
pub async fn handshake(
    connection: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request: request::Builder,
) -> Result<Handshake, axum::BoxError> {
    let request = request
        .header(CONNECTION, "upgrade")
        .header(UPGRADE, "websocket")
        .header(SEC_WEBSOCKET_VERSION, VERSION)
        .header(SEC_WEBSOCKET_KEY, generate_key())
        .body(Body::empty())?;
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(connection)).await?;
    tokio::spawn(connection.with_upgrades());
    let response = sender.send_request(request).await?;
    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
        let connection = hyper::upgrade::on(response).await?;
        return Ok(Handshake::Accepted(stream_of(connection, Role::Client).await));
    }
    let (head, body) = response.into_parts();
    let body = axum::body::to_bytes(Body::new(body), STREAM_PIECE_BYTES_MAX).await?;
    Ok(Handshake::Refused(head, body))
}

async fn stream_of(connection: Upgraded, role: Role) -> Stream {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(0)
        .max_write_buffer_size(2 * STREAM_PIECE_BYTES_MAX)
        .max_message_size(Some(STREAM_PIECE_BYTES_MAX))
        .max_frame_size(Some(STREAM_PIECE_BYTES_MAX));
    let socket = Socket::from_raw_socket(TokioIo::new(connection), role, Some(config)).await;
    let (sink, messages) = socket.split();
    let (sink, mut heartbeats) = (Arc::new(Mutex::new(sink)), JoinSet::new());
    if role == Role::Server {
        let sink = sink.clone();
        let beat = async move || sink.lock().await.send(Message::Pong(Bytes::new())).await.is_ok();
        // The first comes before any bytes, and tells the other end to expect more.
        let mut is_open = beat().await;
        heartbeats.spawn(async move {
            while is_open {
                sleep(HEARTBEAT_INTERVAL).await;
                is_open = beat().await;
            }
        });
    }
    let receiver = Box::new(Arriving { messages, role, expects_heartbeats: false });
    Stream { sender: Box::new(Outgoing { sink, heartbeats }), receiver }
}

struct Outgoing {
    sink: Arc<Mutex<SplitSink<Socket, Message>>>,
    heartbeats: JoinSet<()>,
}

#[async_trait]
impl Sender for Outgoing {
    async fn send(&mut self, mut data: Bytes) -> Result<()> {
        while !data.is_empty() {
            let piece = data.split_to(data.len().min(STREAM_PIECE_BYTES_MAX));
            self.sink.lock().await.send(Message::Binary(piece)).await.map_err(cut_off)?;
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        self.heartbeats.shutdown().await;
        self.sink.lock().await.send(Message::Binary(Bytes::new())).await.map_err(cut_off)
    }

    /// Heartbeats end by themselves only when one cannot be sent.
    async fn gone(&mut self) -> Error {
        match self.heartbeats.join_next().await {
            Some(_) => cut_off("its other end has gone"),
            None => std::future::pending().await,
        }
    }

    async fn close(&mut self, outcome: &Result<()>) {
        self.heartbeats.shutdown().await;
        let close = async {
            if let Err(error) = outcome {
                let text = serde_json::json!({ "error": error }).to_string();
                self.sink.lock().await.send(Message::text(text)).await?;
            }
            self.sink.lock().await.close().await
        };
        let _ = timeout(CLOSING_TIMEOUT, close).await;
    }
}

struct Arriving {
    messages: SplitStream<Socket>,
    role: Role,
    expects_heartbeats: bool,
}

impl Arriving {
    async fn next_message(&mut self) -> Result<Option<Message>> {
        let mut missed = 0;
        while missed < MISSED_HEARTBEATS_MAX {
            match timeout(HEARTBEAT_INTERVAL, self.messages.next()).await {
                Ok(message) => return message.transpose().map_err(cut_off),
                Err(_) => missed += u32::from(self.expects_heartbeats),
            }
        }
        Err(cut_off("its other end is silent"))
    }
}

#[async_trait]
impl Receiver for Arriving {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.next_message().await? {
                Some(Message::Binary(data)) => {
                    self.expects_heartbeats &= !data.is_empty();
                    return Ok(Some(data).filter(|it| !it.is_empty()));
                }
                Some(Message::Text(text)) => {
                    let misuse = |_| Error::invalid("a stream's bytes go in binary messages");
                    return Err(serde_json::from_str::<Refusal>(&text).map_err(misuse)?.error);
                }
                Some(Message::Close(_)) | None => return Err(cut_off("its other end has gone")),
                Some(Message::Pong(_)) => self.expects_heartbeats = true,
                Some(_) => {}
            }
        }
    }

    async fn failure(&mut self) -> Error {
        let misuse = || Error::invalid("the stream went on after its end");
        self.receive().await.err().unwrap_or_else(misuse)
    }

    /// Whatever reaches a closed socket resets it, and the kernel then drops what it has yet to send.
    /// An end that still sends heartbeats has not read as far as the close.
    async fn linger(&mut self) {
        let mut deadline = Instant::now() + CLOSING_TIMEOUT;
        while let Ok(Some(Ok(message))) = timeout_at(deadline, self.messages.next()).await
            && Instant::now() < deadline
        {
            if message.is_pong() && self.role == Role::Client {
                deadline = Instant::now() + CLOSING_TIMEOUT;
            }
        }
    }
}

fn cut_off(cause: impl Display) -> Error {
    Error::unavailable(format!("the stream was cut off: {cause}"))
}
