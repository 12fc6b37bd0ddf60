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
use forklog_core::descriptors::{CALLERS_MAX, Place, Share, Shares};
use forklog_core::{Error, Result, membership_thread};
use forklog_protocol::Address;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::{Service, service_fn};
use hyper::{StatusCode, Version};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

pub(crate) use self::membership::MEMBERSHIP_MARK;
use crate::lingering::linger;
use crate::placed::Placed;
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
        Ok(Self { socket, uses_tls, credentials, address })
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
        self.serve_at_most(CALLERS_MAX.min(descriptors / 4 * 3), routes).await
    }

    async fn serve_at_most(self, connections: u64, routes: axum::Router) -> Infallible {
        let room = self.room(Share::new("callers", connections), routes);
        let accept = async {
            loop {
                let stream = self.accept().await;
                // Meanwhile, later connections wait in the kernel's backlog.
                let place = room.callers.take().await;
                tokio::spawn(room.clone().greet(stream, place));
            }
        };
        tokio::select! {
            never = accept => never,
            never = room.close_idle_connections() => never,
        }
    }

    /// As [`Self::serve`], in the background, for a server. The membership thread accepts, so that
    /// no backlog delays a peer's pings, and hands the other connections to the caller's threads.
    ///
    /// It goes on accepting when it is full, since a peer's connection could otherwise wait behind
    /// thousands in the kernel's backlog. Some callers then wait for a place, and the rest are hung up on.
    pub fn serve_with_membership(self, routes: axum::Router, shares: Shares) {
        let room = self.room(shares.callers.clone(), routes);
        let of_membership =
            Room { routes: membership::only_its_calls(room.routes.clone()), ..room.clone() };
        let door = Arc::new(Door { room, of_membership, shares, usual_threads: Handle::current() });
        let room = door.room.clone();
        tokio::spawn(async move { room.close_idle_connections().await });
        membership_thread::spawn(async move {
            let socket = self.socket.into_std().and_then(TcpListener::from_std);
            let socket = socket.expect("a starting server can watch one more socket");
            let listener = Self { socket, ..self };
            loop {
                let stream = listener.accept().await;
                let entry = match door.shares.callers.try_take() {
                    Some(place) => Entry::Admitted(place),
                    None => Entry::Arrived(door.shares.arrivals.take().await),
                };
                tokio::spawn(door.clone().sort(stream, entry));
            }
        });
    }

    fn room(&self, callers: Share, routes: axum::Router) -> Room {
        // Until a router has its state, it builds a handler's middleware anew for each request.
        let routes = routes.with_state(());
        let tls = self.uses_tls.then(|| self.credentials.clone());
        Room { routes, tls, callers, full: Arc::default() }
    }

    async fn accept(&self) -> TcpStream {
        loop {
            match self.socket.accept().await {
                Ok((stream, _)) => return stream,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// Where a server's connections are sorted, on the membership thread.
struct Door {
    room: Room,
    of_membership: Room,
    shares: Shares,
    usual_threads: Handle,
}

enum Entry {
    /// It has a place among the callers.
    Admitted(Place),
    /// It has a place only until it is sorted.
    Arrived(Place),
}

impl Door {
    async fn sort(self: Arc<Self>, mut stream: TcpStream, entry: Entry) {
        let is_for_pings = membership::is_marked(&mut stream).await;
        let place = match entry {
            Entry::Admitted(place) => place,
            Entry::Arrived(arrival) => match self.find_place(is_for_pings, arrival).await {
                Some(place) => place,
                None => return tracing::debug!("hung up on a caller for want of descriptors"),
            },
        };
        if is_for_pings {
            tokio::spawn(self.of_membership.clone().greet(stream, place));
            return;
        }
        let _entered = self.usual_threads.enter();
        match stream.into_std().and_then(TcpStream::from_std) {
            Ok(stream) => drop(tokio::spawn(self.room.clone().greet(stream, place))),
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
    }

    async fn find_place(&self, is_for_pings: bool, arrival: Place) -> Option<Place> {
        if is_for_pings && let Some(place) = self.shares.pings.try_take() {
            return Some(place);
        }
        let _queued = self.shares.queued_callers.try_take()?;
        drop(arrival);
        Some(self.shares.callers.take().await)
    }
}

/// Where connections are served.
#[derive(Clone)]
struct Room {
    routes: axum::Router,
    tls: Option<Credentials>,
    callers: Share,
    /// It tells the idle connections to close.
    full: Arc<Notify>,
}

impl Room {
    async fn close_idle_connections(&self) -> Infallible {
        loop {
            self.callers.wanted().await;
            sleep(MAKE_ROOM_INTERVAL).await;
            while self.callers.is_full() {
                let places = self.callers.size;
                tracing::warn!(places, "this node is out of connections, and closes the idle ones");
                self.full.notify_waiters();
                sleep(MAKE_ROOM_INTERVAL).await;
            }
        }
    }

    async fn greet(self, stream: TcpStream, place: Place) {
        let carrier = Some(Carrier(stream.as_raw_fd()));
        let stream = Placed::new(stream, Some(place));
        let Some(credentials) = &self.tls else { return converse(stream, carrier, self).await };
        let Some(config) = credentials.current().server_tls.clone() else {
            return tracing::warn!("refused a connection: this node's certificate is gone");
        };
        match timeout(HANDSHAKE_TIMEOUT, TlsAcceptor::from(config).accept(stream)).await {
            Ok(Ok(stream)) => converse(stream, carrier, self).await,
            Ok(Err(error)) => tracing::debug!(%error, "TLS handshake failed"),
            Err(_) => tracing::debug!("TLS handshake timed out"),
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

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    carrier: Option<Carrier>,
    Room { routes, callers, full, .. }: Room,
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
        let (call, callers) = (watchdog.begin_call(), callers.clone());
        let is_http1 = request.version() <= Version::HTTP_11;
        let reply = routes.call(linger(request.map(|body| call.watch_request(Body::new(body)))));
        async move {
            let mut reply = reply.await?;
            // A client's pool may use each of its connections now and then, so that none is ever idle.
            // Closing one with its reply gives the place to the next caller, and races no request.
            if is_http1 && reply.status() != StatusCode::SWITCHING_PROTOCOLS && callers.is_full() {
                reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(reply.map(|body| call.watch_reply(body)))
        }
    });
    let mut connection = pin!(http.serve_connection_with_upgrades(TokioIo::new(stream), service));
    let verdict = tokio::select! {
        // What has already arrived is read before the caller is judged.
        biased;
        outcome = &mut connection => {
            return outcome.unwrap_or_else(|error| tracing::debug!(%error, "connection failed"));
        }
        verdict = watchdog.verdict(&full) => verdict,
    };
    tracing::debug!(?verdict, "closing a connection");
    if verdict == Verdict::Idle {
        connection.as_mut().graceful_shutdown();
        _ = timeout(CLOSING_TIMEOUT, connection).await;
    }
}

#[cfg(test)]
mod tests;
