//! Carries calls over one HTTP/2 connection to each node.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::descriptors::{self, Place, Share};
use forklog_core::flow::Progress;
use forklog_core::{Error, ErrorKind, Result, ShardId, is_loopback, membership_thread};
use forklog_protocol::same_store::Greet;
use forklog_protocol::stream::Stream;
use forklog_protocol::version::{explain_refusal, is_between_servers, version_of};
use forklog_protocol::{Address, Call, Net, Referral, Transport};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2::{self, SendRequest};
use hyper::header::{AUTHORIZATION, HOST};
use hyper::http::request;
use hyper::{Request, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;

use crate::credits::{BUSY, Credits};
use crate::listener::MEMBERSHIP_MARK;
use crate::liveness::Liveness;
use crate::placed::Placed;
use crate::routes::LEADER;
use crate::same_store::{PROCESS, Route, SameStore, needs_proof, processes_in};
use crate::streams::{self, Handshake};
use crate::{
    CONNECTION_WINDOW_BYTES, Credentials, FRAME_BYTES, Refusal, STREAM_WINDOW_BYTES, Throttle,
};

/// Pings are sent only while calls wait. [`Liveness`] judges their answers.
const PING_INTERVAL: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// The library ends a connection whose ping has waited this long, however much else has moved.
const PING_TIMEOUT: Duration = Duration::from_secs(600);
/// Clouds' networks silently forget a connection that has been idle for four to six minutes.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// A stream has no pings, so this bounds its opening. A host answers within 10 s.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

type Sender = (SendRequest<Full<Bytes>>, Liveness, Credits);
/// Shared, so that all the calls waiting for a node make one attempt to connect.
type Connection = Shared<BoxFuture<'static, Result<Sender>>>;
/// Each node's connection, and when a call last began on it.
type Pool = HashMap<Address, (Connection, Instant)>;
type Connections = Mutex<Pool>;

#[derive(Clone)]
pub(crate) struct Http {
    credentials: Credentials,
    throttle: Throttle,
    connections: Arc<Connections>,
    membership_connections: Arc<Connections>,
    /// The authorities against which those connections were checked.
    trust: Arc<Mutex<blake3::Hash>>,
    /// `None` for a client.
    same_store: Option<SameStore>,
    /// The cluster's stalls, as the latest answer listed them, or a server's silence since.
    stalls: Arc<Mutex<Vec<Range<std::time::Instant>>>>,
    /// A client's. Hosts learn the leaders from the answers to their heartbeats.
    referrals: Arc<Mutex<HashMap<ShardId, Address>>>,
}

enum Answer {
    Reply(Bytes),
    /// That process did not run the call, since it has no proof for the caller.
    Challenge(u64),
}

pub fn connect(credentials: &Credentials, throttle: &Throttle) -> Net {
    connect_as(None, credentials, throttle)
}

/// As [`connect`], for a node, whose calls only the nodes on its own store will answer.
pub fn connect_node(same_store: &SameStore, credentials: &Credentials, throttle: &Throttle) -> Net {
    connect_as(Some(same_store.clone()), credentials, throttle)
}

fn connect_as(
    same_store: Option<SameStore>,
    credentials: &Credentials,
    throttle: &Throttle,
) -> Net {
    Net(Arc::new(Http {
        credentials: credentials.clone(),
        throttle: throttle.clone(),
        connections: Arc::default(),
        membership_connections: Arc::default(),
        trust: Arc::new(Mutex::new(credentials.current().trust)),
        same_store,
        stalls: Arc::default(),
        referrals: Arc::default(),
    }))
}

#[async_trait]
impl Transport for Http {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        let mut answer = self.exchange(to, name, body.clone()).await?;
        if let (Answer::Challenge(callee), Some(same_store)) = (&answer, &self.same_store) {
            same_store.prove(self, to, *callee).await?;
            answer = self.exchange(to, name, body).await?;
        }
        match answer {
            Answer::Reply(reply) => {
                self.same_store.iter().for_each(|same_store| same_store.note_reply(name));
                Ok(reply)
            }
            Answer::Challenge(_) => Err(out_of_reach(to, "another process now answers there")),
        }
    }

    fn stalled_in(&self, last: Duration) -> Duration {
        let overlap = |it: &Range<std::time::Instant>| {
            it.start.elapsed().min(last).saturating_sub(it.end.elapsed())
        };
        self.stalls.lock().iter().map(overlap).max().unwrap_or_default()
    }

    fn last_bulk_from(&self, node: &Address) -> Option<Instant> {
        let connections = self.connections.lock();
        let (_, liveness, _) = connections.get(node)?.0.peek()?.as_ref().ok()?;
        liveness.last_bulk()
    }

    fn take_bulk_bytes_from(&self, node: &Address) -> usize {
        let connections = self.connections.lock();
        let opened = connections.get(node).and_then(|(it, _)| it.peek()?.as_ref().ok());
        opened.map_or(0, |(_, liveness, _)| liveness.take_bulk_bytes())
    }

    fn hang_up(&self, node: &Address) {
        self.connections.lock().remove(node);
    }

    fn take_referral(&self, shard: ShardId) -> Option<Address> {
        self.referrals.lock().remove(&shard)
    }

    fn is_busy(&self, node: &Address, name: &str) -> bool {
        let connections = self.connections.lock();
        let opened = connections.get(node).and_then(|(it, _)| it.peek()?.as_ref().ok());
        opened.is_some_and(|(sender, _, credits)| !sender.is_closed() && credits.is_busy(name))
    }

    async fn open(&self, to: &Address, name: &str, query: &str) -> Result<Stream> {
        let ask = || async {
            let asking = tokio::time::timeout(OPEN_TIMEOUT, self.ask_for_stream(to, name, query));
            asking.await.map_err(|_| out_of_reach(to, "it does not answer"))?
        };
        let mut answer = ask().await?;
        let challenger = match &answer {
            Handshake::Refused(head, _) => processes_in(&head.headers).next(),
            Handshake::Accepted(_) => None,
        };
        if let Some((callee, same_store)) = challenger.zip(self.same_store.as_ref()) {
            same_store.prove(self, to, callee).await?;
            answer = ask().await?;
        }
        match answer {
            Handshake::Accepted(stream) => Ok(stream),
            Handshake::Refused(head, body) => Err(match serde_json::from_slice::<Refusal>(&body) {
                Ok(refusal) => explain_refusal(to, name, refusal.error),
                Err(_) => out_of_reach(to, head.status),
            }),
        }
    }
}

impl Route for Http {
    async fn is_known_to(&self, server: &Address) -> bool {
        matches!(self.exchange(server, Greet::NAME, Bytes::new()).await, Ok(Answer::Reply(_)))
    }
}

impl Http {
    async fn ask_for_stream(&self, to: &Address, name: &str, query: &str) -> Result<Handshake> {
        let url = format!("{to}/v{}/{name}?{query}", version_of(name));
        let url: Uri = url.parse().map_err(|error| bad_url(to, error))?;
        let request = Request::get(url.path_and_query().map_or("/", |it| it.as_str()))
            .header(HOST, url.authority().map_or("", |it| it.as_str()));
        let request = self.introduce(request, name);
        // Streams last as long as their callers like, so they must not take the places of calls to hosts.
        let place = place_in(descriptors::shares().map(|it| &it.callers)).await?;
        let (stream, tls) = reach(to, &self.credentials).await?;
        streams::bound_buffers(&stream).map_err(|error| out_of_reach(to, error))?;
        let stream = Placed::new(stream, place);
        let answer = match tls {
            None => streams::handshake(stream, request).await,
            Some((tls, server)) => {
                let mut tls = ClientConfig::clone(&tls);
                tls.alpn_protocols = vec![b"http/1.1".into()];
                let stream = TlsConnector::from(Arc::new(tls)).connect(server, stream).await;
                streams::handshake(stream.map_err(|error| out_of_reach(to, error))?, request).await
            }
        };
        answer.map_err(|error| out_of_reach(to, error))
    }

    /// Adds the headers that say who is calling.
    fn introduce(&self, mut request: request::Builder, name: &str) -> request::Builder {
        if let Some(token) = self.credentials.current().token_for(name) {
            request = request.header(AUTHORIZATION, token);
        }
        if let Some(same_store) = self.same_store.as_ref().filter(|_| needs_proof(name)) {
            request = request.header(PROCESS, same_store.introduction(name));
        }
        request
    }

    async fn exchange(&self, to: &Address, name: &str, body: Bytes) -> Result<Answer> {
        let (mut sender, liveness, credits) = self.connection(to).await?;
        // A node's calls are bounded by its own admission, or by its number of leases.
        let credit = match self.same_store {
            Some(_) => None,
            None => Some(credits.take(name).await.ok_or_else(|| too_many(to, name))?),
        };
        self.throttle.sent(body.len()).await;

        let request = Request::post(format!("{to}/v{}/{name}", version_of(name)));
        let (shown, request) = (self.credentials.current(), self.introduce(request, name));
        let request = request.body(Full::new(body)).map_err(|error| bad_url(to, error))?;

        let exchange = async {
            let (head, body) = sender.send_request(request).await?.into_parts();
            let arriving = body.map_frame(|frame| {
                Progress::report();
                frame
            });
            hyper::Result::Ok((head, arriving.collect().await?.to_bytes()))
        };
        let (head, reply) = tokio::select! {
            biased;
            answer = exchange => answer.map_err(|error| out_of_reach(to, error))?,
            () = liveness.lost(PING_INTERVAL + SILENCE_MAX) => {
                if self.same_store.is_none() {
                    let now = std::time::Instant::now();
                    *self.stalls.lock() = Vec::from_iter(now.checked_sub(SILENCE_MAX).map(|it| it..now));
                }
                return Err(out_of_reach(to, "it has gone silent"));
            }
        };
        if head.headers.contains_key(BUSY) {
            credits.note_busy(name);
            credit.as_ref().inspect(|credit| credit.cut_limit());
        }
        drop(credit);
        self.throttle.received(reply.len()).await;
        if self.same_store.is_none() {
            *self.stalls.lock() = crate::stall_reports::listed_in(&head.headers);
            let referral = head.headers.get(LEADER).and_then(|it| it.to_str().ok());
            if let Some(Referral { shard, leader }) = referral.and_then(Referral::decode) {
                self.referrals.lock().insert(shard, leader);
            }
        }
        let status = head.status;
        let note = |at: &Mutex<_>| {
            if is_between_servers(name) {
                *at.lock() = Some(std::time::Instant::now());
            }
        };
        if status.is_success() {
            note(&shown.accepted);
            return Ok(Answer::Reply(reply));
        } else if let Some(callee) = processes_in(&head.headers).next() {
            return Ok(Answer::Challenge(callee));
        }
        // Anything else came from a proxy, which cannot know the outcome.
        let refusal =
            serde_json::from_slice::<Refusal>(&reply).map_err(|_| out_of_reach(to, status))?;
        if refusal.error.kind == ErrorKind::Denied {
            note(&shown.denied);
        }
        Err(explain_refusal(to, name, refusal.error))
    }

    /// A connection would otherwise go on showing this node's token to a peer that has been withdrawn.
    fn forget_connections_of_other_authorities(&self) {
        let (mut checked, now) = (self.trust.lock(), self.credentials.current().trust);
        if std::mem::replace(&mut *checked, now) != now {
            self.connections.lock().clear();
            self.membership_connections.lock().clear();
        }
    }

    fn connection(&self, to: &Address) -> Connection {
        self.forget_connections_of_other_authorities();
        let is_usable = |connection: &Connection| match connection.peek() {
            Some(opened) => opened
                .as_ref()
                .is_ok_and(|(sender, liveness, _)| !sender.is_closed() && !liveness.is_lost()),
            None => true,
        };
        let (pool, share) = match membership_thread::is_current() {
            true => (&self.membership_connections, None),
            false => (&self.connections, descriptors::shares().map(|it| &it.nodes)),
        };
        let mut connections = pool.lock();
        if let Some((connection, used)) = connections.get_mut(to)
            && is_usable(connection)
        {
            *used = Instant::now();
            return connection.clone();
        }
        // The place is taken under the lock, so that each call which finds none makes room for itself.
        let place = share.and_then(Share::try_take);
        if share.is_some() && place.is_none() {
            forget_least_used(&mut connections);
        }
        let (address, credentials) = (to.clone(), self.credentials.clone());
        let opening = async move {
            let place = if place.is_some() { place } else { place_in(share).await? };
            open(address, credentials, place).await
        };
        let connection = opening.boxed().shared();
        // It finishes even if every caller gives up, so that no later call inherits its timeout.
        tokio::spawn(connection.clone());
        if connections.insert(to.clone(), (connection.clone(), Instant::now())).is_none() {
            tokio::spawn(forget_when_idle(Arc::downgrade(pool), to.clone()));
        }
        connection
    }
}

/// A forgotten connection closes as soon as its last call has ended.
async fn forget_when_idle(connections: Weak<Connections>, to: Address) -> Option<()> {
    let mut deadline = Instant::now() + IDLE_MAX;
    loop {
        sleep_until(deadline).await;
        let connections = connections.upgrade()?;
        let mut connections = connections.lock();
        deadline = connections.get(&to)?.1 + IDLE_MAX;
        if deadline <= Instant::now() {
            return connections.remove(&to).map(drop);
        }
    }
}

/// Lets a server reach more nodes than it has descriptors for, by turns.
fn forget_least_used(connections: &mut Pool) {
    let open = connections.iter().filter_map(|(to, (connection, used))| {
        let (sender, liveness, _) = connection.peek()?.as_ref().ok()?;
        (!sender.is_closed()).then(|| (liveness.has_calls(), *used, to))
    });
    if let Some(to) = open.min().map(|(.., to)| to.clone()) {
        connections.remove(&to);
    }
}

async fn place_in(share: Option<&Share>) -> Result<Option<Place>> {
    OptionFuture::from(share.map(Share::take_soon)).await.transpose()
}

async fn open(to: Address, credentials: Credentials, place: Option<Place>) -> Result<Sender> {
    let opened = tokio::time::timeout(SILENCE_MAX, dial(&to, &credentials, place)).await;
    let opened = opened.map_err(|_| out_of_reach(&to, "it does not answer"))?;
    // A client's user can correct an address at once. A node has other addresses to try, and would
    // take any lasting error for the callee's refusal, which can end a lease.
    opened.map_err(|error| match credentials.is_of_node() {
        true => Error { kind: ErrorKind::Unavailable, ..error },
        false => error,
    })
}

/// Connects, and says how to begin TLS if the address calls for it.
async fn reach(
    to: &Address,
    credentials: &Credentials,
) -> Result<(TcpStream, Option<(Arc<ClientConfig>, ServerName<'static>)>)> {
    let url: Uri = to.0.parse().map_err(|error| bad_url(to, error))?;
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    let tls = match url.scheme_str() {
        Some("http") if is_loopback(host) => None,
        Some("https") => Some(credentials.current().client_tls.clone().ok_or_else(|| {
            Error::invalid(format!("there is no certificate to check {to} against"))
                .with_hint("set FORKLOG_CA to the cluster's ca.pem")
        })?),
        _ => return Err(bad_url(to, "it must start with https://, or http:// on loopback")),
    };
    let port = url.port_u16().unwrap_or(if tls.is_some() { 443 } else { 80 });
    let stream = TcpStream::connect((host, port)).await.map_err(|error| match error.kind() {
        std::io::ErrorKind::ConnectionRefused => Error::refused(out_of_reach(to, error).message),
        _ => out_of_reach(to, error),
    })?;
    stream.set_nodelay(true).map_err(|error| out_of_reach(to, error))?;
    let Some(tls) = tls else { return Ok((stream, None)) };
    let name = ServerName::try_from(host.to_owned()).map_err(|error| bad_url(to, error))?;
    Ok((stream, Some((tls, name))))
}

async fn dial(to: &Address, credentials: &Credentials, place: Option<Place>) -> Result<Sender> {
    let (mut stream, tls) = reach(to, credentials).await?;
    if membership_thread::is_current() {
        stream.write_u8(MEMBERSHIP_MARK).await.map_err(|error| out_of_reach(to, error))?;
    }
    let liveness = Liveness::default();
    let stream = liveness.watch(stream).map_err(|error| out_of_reach(to, error))?;
    let stream = Placed::new(stream, place);
    let Some((tls, name)) = tls else { return handshake(to, stream, liveness).await };
    let stream = TlsConnector::from(tls).connect(name, stream).await;
    handshake(to, stream.map_err(|error| out_of_reach(to, error))?, liveness).await
}

async fn handshake(
    to: &Address,
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    liveness: Liveness,
) -> Result<Sender> {
    let (sender, connection) = http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .handshake(TokioIo::new(stream))
        .await
        .map_err(|error| out_of_reach(to, error))?;
    tokio::spawn(connection);
    Ok((sender, liveness, Credits::default()))
}

fn out_of_reach(to: &Address, cause: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("cannot reach {to}: {cause}"))
}

fn too_many(to: &Address, name: &str) -> Error {
    Error::unavailable(format!("too many `{name}` calls at once for {to}"))
        .with_hint("retry later with the same key")
}

fn bad_url(to: &Address, cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("{to} is not a usable URL: {cause}"))
}
