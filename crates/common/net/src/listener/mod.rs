//! Accepts HTTP/1 and HTTP/2 connections, in the clear only on loopback.

mod membership;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use forklog_core::{Error, Result, membership_thread};
use forklog_protocol::Address;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

pub(crate) use self::membership::MEMBERSHIP_MARK;
use crate::lingering::linger;
use crate::streams::Carrier;
use crate::watchdog::{Verdict, Watchdog};
use crate::{
    CONNECTION_WINDOW_BYTES, Credentials, FRAME_BYTES, STREAM_WINDOW_BYTES, UNREAD_BYTES_MAX,
};

/// Every host connects at once when a server starts.
const BACKLOG: u32 = 8192;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Frees the connections of machines that vanished without closing them.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(60);
const CALLS_PER_CONNECTION_MAX: u32 = 16_384;
/// A connection keeps its buffer for as long as it is open, and no budget counts that. The library's
/// 408 KiB would be most of a server's memory with a few thousand. It also bounds a request's head.
const HTTP1_BUFFER_BYTES: usize = 32 << 10;
/// Room for every host of the largest cluster, and for its clients.
const CONNECTIONS_MAX: u64 = 100_000;
/// How often a node that is out of connections closes the idle ones.
const MAKE_ROOM_INTERVAL: Duration = Duration::from_millis(500);
/// How long a call that raced the closing of an idle connection gets. After that it is retried.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct ListenArgs {
    /// The address to listen on. Anything but loopback needs a certificate
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The URL that other nodes reach this one by [default: from --listen]
    #[arg(long, value_name = "URL")]
    pub advertise: Option<String>,
    /// The node's tokens and certificate, from `forklog certs`
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
}

impl ListenArgs {
    /// Loads the credentials, and refuses what cannot work with them.
    pub fn check(&self) -> Result<Credentials> {
        let Self { listen, advertise, credentials } = self;
        let credentials = Credentials::of_node(credentials)?;
        if !credentials.has_certificate() && !listen.ip().is_loopback() {
            return Err(Error::invalid(format!("listening on {listen} needs a certificate"))
                .with_hint("give `forklog certs` the names that this node is reached by"));
        }
        let scheme = scheme_of(&credentials);
        match advertise {
            None if listen.ip().is_unspecified() => {
                Err(Error::invalid(format!("other nodes cannot connect to {listen}"))
                    .with_hint("add --advertise https://NAME:PORT"))
            }
            Some(url) if !url.starts_with(scheme) => {
                Err(Error::invalid(format!("--advertise {url} must start with {scheme}")))
            }
            _ => Ok(credentials),
        }
    }
}

fn scheme_of(credentials: &Credentials) -> &'static str {
    if credentials.has_certificate() { "https://" } else { "http://" }
}

pub struct Listener {
    socket: TcpListener,
    credentials: Credentials,
    uses_tls: bool,
    address: Address,
    /// Where to serve all but membership's connections, if they are accepted on its thread.
    usual_threads: Option<Handle>,
}

impl Listener {
    /// Uses TLS if the credentials include a certificate.
    pub fn bind(args: &ListenArgs) -> Result<Self> {
        Self::adopt(args, None)
    }

    /// As [`Self::bind`], but takes over the socket of an earlier program, if there is one.
    pub fn adopt(args: &ListenArgs, socket: Option<OwnedFd>) -> Result<Self> {
        let (credentials, listen) = (args.check()?, args.listen);
        let cannot = |error| Error::invalid(format!("cannot listen on {listen}: {error}"));
        let adopt = |socket: OwnedFd| TcpListener::from_std(socket.into());
        let socket = socket.map_or_else(|| listen_on(listen), adopt).map_err(cannot)?;
        let own_url =
            format!("{}{}", scheme_of(&credentials), socket.local_addr().map_err(cannot)?);
        let address =
            Address(args.advertise.as_ref().unwrap_or(&own_url).trim_end_matches('/').into());
        let uses_tls = credentials.has_certificate();
        Ok(Self { socket, uses_tls, credentials, address, usual_threads: None })
    }

    pub fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    pub fn address(&self) -> &Address {
        &self.address
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Accepts connections until it is dropped. They may take three quarters of the process's
    /// descriptors, which leaves the rest for the store, for peers and for mounts.
    pub async fn serve(self, routes: axum::Router) -> Infallible {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        self.serve_at_most(CONNECTIONS_MAX.min(descriptors / 4 * 3) as usize, routes).await
    }

    /// As [`Self::serve`], in the background, for a server. The membership thread accepts, so that
    /// no backlog delays a peer's pings, and hands the other connections to the caller's threads.
    pub fn serve_with_membership(self, routes: axum::Router) {
        let usual_threads = Some(Handle::current());
        membership_thread::spawn(async move {
            let socket = self.socket.into_std().and_then(TcpListener::from_std);
            let socket = socket.expect("a starting server can watch one more socket");
            Self { socket, usual_threads, ..self }.serve(routes).await
        });
    }

    async fn serve_at_most(self, connections: usize, routes: axum::Router) -> Infallible {
        // Until a router has its state, it builds a handler's middleware anew for each request.
        let routes = routes.with_state(());
        let of_membership = membership::only_its_calls(routes.clone());
        let (room, full) = (Arc::new(Semaphore::new(connections)), Arc::new(Notify::new()));
        loop {
            match self.socket.accept().await {
                Ok((mut stream, _)) => {
                    let tls = self.uses_tls.then(|| self.credentials.clone());
                    let (place, full) = (make_room(&room, &full).await, full.clone());
                    let serve = async move |stream, routes| {
                        greet(stream, tls, routes, full).await;
                        drop(place);
                    };
                    let Some(usual_threads) = self.usual_threads.clone() else {
                        tokio::spawn(serve(stream, routes.clone()));
                        continue;
                    };
                    let (routes, of_membership) = (routes.clone(), of_membership.clone());
                    tokio::spawn(async move {
                        if membership::is_marked(&mut stream).await {
                            tokio::spawn(serve(stream, of_membership));
                            return;
                        }
                        let _entered = usual_threads.enter();
                        match stream.into_std().and_then(TcpStream::from_std) {
                            Ok(stream) => drop(tokio::spawn(serve(stream, routes))),
                            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

/// Meanwhile, later connections wait in the kernel's backlog.
async fn make_room(room: &Arc<Semaphore>, full: &Notify) -> OwnedSemaphorePermit {
    loop {
        match timeout(MAKE_ROOM_INTERVAL, room.clone().acquire_owned()).await {
            Ok(place) => return place.expect("it is never closed"),
            Err(_) => {
                tracing::warn!("this node is out of connections, and closes the idle ones");
                full.notify_waiters();
            }
        }
    }
}

/// A socket that takes bursts of connections and sends small replies at once.
pub fn listen_on(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted connections inherit these. HTTP/1 has no pings to notice a machine that vanished.
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn greet(
    stream: TcpStream,
    tls: Option<Credentials>,
    routes: axum::Router,
    full: Arc<Notify>,
) {
    let carrier = Some(Carrier(stream.as_raw_fd()));
    let Some(credentials) = tls else { return converse(stream, carrier, routes, &full).await };
    let Some(config) = credentials.current().server_tls.clone() else {
        return tracing::warn!("refused a connection: this node's certificate is gone");
    };
    match timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(config).accept(stream)).await {
        Ok(Ok(stream)) => converse(stream, carrier, routes, &full).await,
        Ok(Err(error)) => tracing::debug!(%error, "TLS handshake failed"),
        Err(_) => tracing::debug!("TLS handshake timed out"),
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    carrier: Option<Carrier>,
    routes: axum::Router,
    full: &Notify,
) {
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().max_buf_size(HTTP1_BUFFER_BYTES);
    http.http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_PING_INTERVAL)
        .max_concurrent_streams(CALLS_PER_CONNECTION_MAX)
        // A hedged call cancels its slower copies, which must not look like a flood of resets.
        .max_pending_accept_reset_streams(CALLS_PER_CONNECTION_MAX as usize)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES + UNREAD_BYTES_MAX)
        .max_frame_size(FRAME_BYTES);
    let (routes, watchdog) = (TowerToHyperService::new(routes), Watchdog::default());
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        if let Some(carrier) = carrier {
            request.extensions_mut().insert(carrier);
        }
        let call = watchdog.begin_call();
        let reply = routes.call(linger(request.map(|body| call.watch_request(Body::new(body)))));
        async move { reply.await.map(|reply| reply.map(|body| call.watch_reply(body))) }
    });
    let mut connection = pin!(http.serve_connection_with_upgrades(TokioIo::new(stream), service));
    let verdict = tokio::select! {
        // What has already arrived is read before the caller is judged.
        biased;
        outcome = &mut connection => {
            return outcome.unwrap_or_else(|error| tracing::debug!(%error, "connection failed"));
        }
        verdict = watchdog.verdict(full) => verdict,
    };
    tracing::debug!(?verdict, "closing a connection");
    if verdict == Verdict::Idle {
        connection.as_mut().graceful_shutdown();
        _ = timeout(CLOSING_TIMEOUT, connection).await;
    }
}

#[cfg(test)]
mod tests;
