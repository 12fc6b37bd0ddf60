//! Passes a caller's stream on to a lease's host: to a port of its container, a file or a command.
//!
//! The server that gets the stream carries it straight to the host. The lease's leader only answers a
//! check, which this server makes with the caller's token: before the first byte, every 2 s, and after the
//! host's last. So a host that has not heard of its lease's end cannot go on serving.
//!
//! The store confirms each check of a port. Any other stream follows a call that it has confirmed, so only
//! the check of its outcome waits for the store.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::extract::{Query, Request};
use axum::http::HeaderMap;
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use forklog_core::descriptors::{self, CALLERS_MAX};
use forklog_core::retry::retry_through_saves;
use forklog_core::{Error, ErrorCode, LeaseId, Namespace, Result};
use forklog_net::{Credentials, Refusal, StreamRequest, authorize};
use forklog_protocol::api::{Channel, ChannelQuery, Done, ForwardPort};
use forklog_protocol::node::{
    CheckReadingStream, CheckStream, CheckWritingStream, FindHolder, OpenChannel,
};
use forklog_protocol::stream::{Receiver, Sender, Stream};
use forklog_protocol::{Access, Call, Caller, Incoming, Net, Router};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

/// Each takes two descriptors. If it is backed up it takes half a mebibyte, and its sockets' fixed buffers.
const CONNECTIONS_MAX: usize = 2048;
const CONNECTIONS_PER_LEASE_MAX: usize = 64;
/// An outage of the leader or the store that lasts longer breaks the connection.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(30);

struct Streams {
    calls: Arc<Router>,
    net: Net,
    credentials: Credentials,
    open: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    /// A quarter as many come on top, for namespaces that have fewer than one lease may, so that none
    /// shuts out another.
    max: usize,
    all: usize,
    by_namespace: HashMap<Namespace, usize>,
    by_lease: HashMap<LeaseId, usize>,
}

impl Counts {
    /// A stream gives no place back while it is idle. So the ports' and the channels', with those on top,
    /// may each take three eighths of the `places` of callers, which leaves a quarter for calls.
    fn within(places: usize) -> Self {
        let streams = places * 3 / 8 / 2;
        Self { max: CONNECTIONS_MAX.min(streams * 4 / 5), ..Self::default() }
    }

    /// Returns false if there is no room.
    fn add(&mut self, lease: LeaseId) -> bool {
        let namespace = lease.session.family.namespace();
        let is_few = |count: Option<&usize>| count < Some(&CONNECTIONS_PER_LEASE_MAX);
        let kept = if is_few(self.by_namespace.get(&namespace)) { self.max / 4 } else { 0 };
        let has_room = self.all < self.max + kept && is_few(self.by_lease.get(&lease));
        if has_room {
            self.all += 1;
            *self.by_namespace.entry(namespace).or_default() += 1;
            *self.by_lease.entry(lease).or_default() += 1;
        }
        has_room
    }

    fn remove(&mut self, lease: LeaseId) {
        fn lower<K: Eq + std::hash::Hash>(counts: &mut HashMap<K, usize>, key: K) {
            if let Some(count @ 2..) = counts.remove(&key) {
                counts.insert(key, count - 1);
            }
        }
        self.all -= 1;
        lower(&mut self.by_namespace, lease.session.family.namespace());
        lower(&mut self.by_lease, lease);
    }
}

/// `calls` are the server's own, and `net` reaches its hosts.
pub fn stream_routes(calls: Arc<Router>, net: Net, credentials: &Credentials) -> axum::Router {
    let places = descriptors::shares().map_or(CALLERS_MAX as usize, |it| it.callers.size);
    // Ports are counted apart, so that idle connections to them shut out no transfer.
    let streams = || {
        let (calls, net, credentials) = (calls.clone(), net.clone(), credentials.clone());
        Arc::new(Streams { calls, net, credentials, open: Mutex::new(Counts::within(places)) })
    };
    let (ports, channels) = (streams(), streams());
    let forward = async move |request: Request| {
        ports.authorize(request.headers(), ForwardPort::ACCESS, ForwardPort::NAME)?;
        carry(ports, Target::Port(query_of(&request)?), request).await
    };
    let mut routes = axum::Router::new().route("/v1/forward", get(forward));
    for channel in Channel::ALL {
        let streams = channels.clone();
        let open = async move |request: Request| {
            streams.authorize(request.headers(), access_to(channel), channel.name())?;
            let ChannelQuery { lease, key } = query_of(&request)?;
            carry(streams, Target::Channel(OpenChannel { lease, channel, key }), request).await
        };
        routes = routes.route(&format!("/v1/{}", channel.name()), get(open));
    }
    routes
}

pub(crate) fn access_to(channel: Channel) -> Access {
    if channel == Channel::Get { CheckReadingStream::ACCESS } else { CheckWritingStream::ACCESS }
}

fn query_of<T: DeserializeOwned>(request: &Request) -> Result<T> {
    let query = Query::try_from_uri(request.uri());
    query.map(|Query(it)| it).map_err(|cause| Error::invalid(format!("malformed query: {cause}")))
}

enum Target {
    Port(ForwardPort),
    Channel(OpenChannel),
}

impl Target {
    fn lease(&self) -> LeaseId {
        match self {
            Self::Port(it) => it.lease,
            Self::Channel(it) => it.lease,
        }
    }
}

async fn carry(
    streams: Arc<Streams>,
    target: Target,
    mut request: Request,
) -> Result<Response, Refusal> {
    let headers = request.headers().clone();
    streams.check(&target, &headers, false).await?;
    let asked = StreamRequest::of(&mut request)?;
    let (name, query) = match &target {
        Target::Port(it) => (ForwardPort::TO_HOST, it.query()),
        Target::Channel(it) => (Channel::TO_HOST, it.query()),
    };
    let holder = FindHolder { lease: target.lease() };
    let connection = Arc::new(Connection::count(streams.clone(), target, headers)?);
    let host = streams.call(Caller::Admin, &holder).await?;
    let to_host = streams.net.0.open(&host, name, &query).await?;
    Ok(asked.accept(async move |to_caller| {
        let (tell, standing) = watch::channel(Standing::Confirmed);
        let _confirming = AbortOnDropHandle::new(tokio::spawn(connection.clone().watch(tell)));
        let mut guard = Guard { connection, standing };
        let to_host = Stream {
            sender: Box::new(Guarded(to_host.sender, guard.clone())),
            receiver: Box::new(Guarded(to_host.receiver, guard.clone())),
        };
        let _ = to_caller.splice_unless(to_host, guard.over()).await;
    }))
}

impl Streams {
    fn authorize(
        &self,
        headers: &HeaderMap,
        access: Access,
        name: &str,
    ) -> Result<Caller, Refusal> {
        authorize(&self.credentials, headers, access, name)
    }

    /// The token is checked each time too, since it may have expired or been retired.
    async fn check(&self, target: &Target, headers: &HeaderMap, is_last: bool) -> Result<Done> {
        let caller = |access, name| self.authorize(headers, access, name).map_err(|no| no.error);
        match *target {
            Target::Port(ref call) => {
                self.call(caller(ForwardPort::ACCESS, ForwardPort::NAME)?, call).await
            }
            Target::Channel(OpenChannel { lease, channel, .. }) => {
                let caller = caller(access_to(channel), channel.name())?;
                let check = CheckStream { lease, is_last: is_last && channel.ends_with_outcome() };
                loop {
                    let answer = match access_to(channel) {
                        Access::Read => self.call(caller, &CheckReadingStream(check)).await,
                        _ => self.call(caller, &CheckWritingStream(check)).await,
                    };
                    match answer {
                        // The lease is current, and the host's gate holds the stream's own bytes.
                        Err(error) if error.is(ErrorCode::Saving) && check.is_last => {}
                        Err(error) if error.is(ErrorCode::Saving) => return Ok(Done {}),
                        answer => return answer,
                    }
                }
            }
        }
    }

    async fn call<C: Call>(&self, caller: Caller, call: &C) -> Result<C::Reply> {
        let body = &C::WIRE.encode(call);
        C::WIRE.decode(&self.calls.answer(Incoming { caller, name: C::NAME, body }).await?)
    }
}

/// It counts against the server's limits until it is dropped.
struct Connection {
    streams: Arc<Streams>,
    target: Target,
    headers: HeaderMap,
}

#[derive(Clone)]
enum Standing {
    Confirmed,
    /// A confirmation is overdue, so no bytes may pass.
    InDoubt,
    Over(Error),
}

impl Connection {
    fn count(streams: Arc<Streams>, target: Target, headers: HeaderMap) -> Result<Self> {
        if !streams.open.lock().add(target.lease()) {
            let max = streams.open.lock().max;
            return Err(Error::unavailable(format!(
                "this server forwards at most {max} connections, \
                 and {CONNECTIONS_PER_LEASE_MAX} to one lease"
            )));
        }
        Ok(Self { streams, target, headers })
    }

    async fn confirm(&self, is_last: bool) -> Result<()> {
        let attempt = || self.streams.check(&self.target, &self.headers, is_last);
        retry_through_saves(CONFIRM_TIMEOUT, attempt).await.map(drop)
    }

    async fn watch(self: Arc<Self>, standing: watch::Sender<Standing>) {
        let error = loop {
            sleep(ForwardPort::CONFIRM_INTERVAL).await;
            let mut confirming = std::pin::pin!(self.confirm(false));
            let answer = match timeout(ForwardPort::CONFIRM_INTERVAL, &mut confirming).await {
                Ok(answer) => answer,
                Err(_) => {
                    standing.send_replace(Standing::InDoubt);
                    confirming.await
                }
            };
            match answer {
                Ok(()) => standing.send_replace(Standing::Confirmed),
                Err(error) => break error,
            };
        };
        standing.send_replace(Standing::Over(error));
        // The connection counts until the task that carries it has ended too.
        std::future::pending().await
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.streams.open.lock().remove(self.target.lease());
    }
}

#[derive(Clone)]
struct Guard {
    connection: Arc<Connection>,
    standing: watch::Receiver<Standing>,
}

impl Guard {
    /// Waits for as long as the lease is in doubt.
    async fn pass(&mut self) -> Result<()> {
        match self.standing.wait_for(|it| !matches!(it, Standing::InDoubt)).await.as_deref() {
            Ok(Standing::Over(error)) => Err(error.clone()),
            Ok(_) => Ok(()),
            Err(_) => Err(Error::unavailable("the server is shutting down")),
        }
    }

    async fn over(&mut self) -> Error {
        loop {
            if let Err(error) = self.pass().await {
                return error;
            }
            let _ = self.standing.changed().await;
        }
    }
}

/// One direction of the stream to the host.
struct Guarded<T>(T, Guard);

#[async_trait]
impl Sender for Guarded<Box<dyn Sender>> {
    async fn send(&mut self, data: Bytes) -> Result<()> {
        let Self(to_host, guard) = self;
        guard.pass().await?;
        to_host.send(data).await
    }

    async fn finish(&mut self) -> Result<()> {
        self.0.finish().await
    }

    async fn close(&mut self, outcome: &Result<()>) {
        self.0.close(outcome).await;
    }
}

#[async_trait]
impl Receiver for Guarded<Box<dyn Receiver>> {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        let Self(from_host, guard) = self;
        let received = from_host.receive().await;
        guard.pass().await?;
        // The end of a lease can make a program close its connections in any way at all.
        if !matches!(received, Ok(Some(_))) {
            guard.connection.confirm(true).await?;
        }
        received
    }

    async fn failure(&mut self) -> Error {
        self.0.failure().await
    }

    async fn linger(&mut self) {
        self.0.linger().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_namespace_cannot_take_every_place() {
        let lease = |namespace: u64, number: usize| -> LeaseId {
            format!("l-0-{:x}-{number}-1", namespace << 48).parse().unwrap()
        };
        let mut counts = Counts::within(CALLERS_MAX as usize);
        let mut fill =
            |namespace| (0..9999).filter(|it| counts.add(lease(namespace, it % 99))).count();
        assert_eq!([fill(1), fill(2)], [CONNECTIONS_MAX, CONNECTIONS_PER_LEASE_MAX]);
        counts.remove(lease(2, 0));
        assert!(!counts.add(lease(1, 0)) && counts.add(lease(2, 0)));
    }
}
