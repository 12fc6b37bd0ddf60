//! Accepts HTTP/1 and HTTP/2 connections, in the clear only on loopback.
//!
//! The nodes' own listener would not do. It drops a caller that leaves a reply unread for 30 s, and an SDK
//! does just that with a command in the background.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use forklog_core::{Error, Result, text};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::FrontArgs;

/// Later ones wait in the kernel's backlog.
const CONNECTIONS_MAX: usize = 100_000;
const REQUESTS_PER_CONNECTION_MAX: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// The SDKs keep an idle connection for 300 s, so they never race its closing.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Frees the connections of machines that vanished without closing them.
const PING_INTERVAL: Duration = Duration::from_secs(60);
/// Keeps a process that is out of descriptors from spinning.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const HTTP1_BUFFER_BYTES: usize = 128 << 10;
/// Dozens of uploads can wait for their sandboxes before they stop the other requests of a connection.
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

pub struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Listener {
    pub fn bind(FrontArgs { listen, tls_cert, tls_key, .. }: &FrontArgs) -> Result<Self> {
        let tls = tls_cert.as_deref().zip(tls_key.as_deref()).map(acceptor).transpose()?;
        if tls.is_none() && !listen.ip().is_loopback() {
            return Err(Error::invalid(format!("listening on {listen} needs a certificate"))
                .with_hint("give --tls-cert and --tls-key"));
        }
        let cannot = |cause| Error::invalid(format!("cannot listen on {listen}: {cause}"));
        Ok(Self { socket: forklog_net::listen_on(*listen).map_err(cannot)?, tls })
    }

    pub fn url(&self) -> String {
        let address = self.socket.local_addr().map(|it| it.to_string()).unwrap_or_default();
        format!("{}://{address}", if self.tls.is_some() { "https" } else { "http" })
    }

    pub async fn serve(self, routes: Router) -> Infallible {
        let room = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        loop {
            let place = room.clone().acquire_owned().await;
            match self.socket.accept().await {
                Ok((stream, _)) => {
                    let (tls, routes) = (self.tls.clone(), routes.clone());
                    tokio::spawn(async move {
                        greet(stream, tls, routes).await;
                        drop(place);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

fn acceptor((certificate, key): (&Path, &Path)) -> Result<TlsAcceptor> {
    let read = |file: &Path| {
        text::read_text(file)
            .map_err(|it| Error::invalid(format!("cannot read {}: {it}", file.display())))
    };
    forklog_net::server_tls(&format!("{}\n{}", read(certificate)?, read(key)?))
        .map(TlsAcceptor::from)
        .map_err(|cause| Error::invalid(format!("cannot use the certificate and its key: {cause}")))
}

async fn greet(stream: TcpStream, tls: Option<TlsAcceptor>, routes: Router) {
    match tls {
        Some(tls) => match timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
            Ok(Ok(stream)) => converse(stream, routes).await,
            _ => tracing::debug!("a TLS handshake has failed"),
        },
        None if timeout(IDLE_TIMEOUT, stream.readable()).await.is_ok() => {
            converse(stream, routes).await
        }
        None => {}
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, routes: Router) {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HTTP1_BUFFER_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        // A client in Node.js answers no ping while its one thread is busy.
        .keep_alive_timeout(IDLE_TIMEOUT)
        .max_concurrent_streams(REQUESTS_PER_CONNECTION_MAX)
        .max_pending_accept_reset_streams(REQUESTS_PER_CONNECTION_MAX as usize)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let service = TowerToHyperService::new(routes);
    if let Err(error) = http.serve_connection_with_upgrades(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "a connection has failed");
    }
}
