//! Bounds the files' bytes that wait in a server for the network, the store or a host.
//!
//! The work budget covers a reply while it is made. One that a caller is slow to take must not
//! keep its reservation, or slow readers would hold up merges, so it is counted here from then on.
//! Past the limit a call is refused, since what it would wait with is the memory in question.

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use bytes::Bytes;
use forklog_core::limits::MESSAGE_BYTES_MAX;
use forklog_core::{Error, Result};
use forklog_net::Refusal;
use forklog_protocol::Call;
use forklog_protocol::api::{
    Build, DiffFiles, Exec, Get, Graph, ListBackground, ListBases, ListBuildCache, ListFiles,
    ListProcesses, ListSessions, Log, PlanBuild, Put, ReadChunks, ReadFile, ReadOutput, ReadPack,
    RenewMany, StartServices, WriteInput, WritePack,
};
use forklog_protocol::node::ToShim;
use futures::{StreamExt, stream};

use crate::turns::{Turn, Turns};

const REPLY_BYTES_MAX: usize = 256 << 20;
/// On a host, for files and commands' output that servers have yet to take.
const SHIMS_REPLY_BYTES_MAX: usize = 64 << 20;
/// What two imports have in flight when the store is slower than they are.
const PACK_BYTES_MAX: usize = 512 << 20;
/// A server holds some four copies of a request that it passes to a host. This is about a hundred
/// whole pieces of files.
const FOR_HOSTS_BYTES_MAX: usize = 64 << 20;
/// For the requests of all other calls that clients make.
const REQUEST_BYTES_MAX: usize = 128 << 20;
/// Renewals have room of their own, for those of over a million leases.
const RENEWAL_BYTES_MAX: usize = 32 << 20;
/// No JSON request is larger.
const JSON_BYTES_MAX: u32 = 1 << 20;
/// A request that is no larger is bounded by the number of calls, so commands start beside any `put`.
const SMALL_REQUEST_BYTES: u32 = 4 << 10;
/// Low, since one export or import has dozens of these in flight on one link.
const BYTES_PER_SECOND_MIN: u32 = 32 << 10;
/// A reply is copied out in parts of this size, and one that is no larger is not counted.
const PART_BYTES: usize = 64 << 10;

const READS: [&str; 18] = [
    Build::NAME,
    PlanBuild::NAME,
    ListBuildCache::NAME,
    StartServices::NAME,
    ListProcesses::NAME,
    ListBackground::NAME,
    ListSessions::NAME,
    ListBases::NAME,
    Log::NAME,
    Graph::NAME,
    ListFiles::NAME,
    ReadFile::NAME,
    DiffFiles::NAME,
    ReadChunks::NAME,
    ReadPack::NAME,
    Exec::NAME,
    ReadOutput::NAME,
    Get::NAME,
];

const FOR_HOSTS: [&str; 4] = [StartServices::NAME, Put::NAME, Exec::NAME, WriteInput::NAME];

/// Only nodes make these calls. Saves and heartbeats are among them, and must always have room.
const OF_NODES: [&str; 4] = ["host/", "server/", "cluster/", "cache/"];
/// Of the other calls, only these can be larger than JSON may be.
const BINARY: [&str; 3] = ["import/", "pack/", "files/"];

/// There is one turn for each byte.
#[derive(Clone)]
struct Buffers {
    replies: Turns,
    packs: Turns,
    for_hosts: Turns,
    renewals: Turns,
    requests: Turns,
}

/// `calls` are the routes of a server's calls.
pub fn bound_buffers(calls: axum::Router) -> axum::Router {
    let turns = |bytes| Turns::new(bytes, BYTES_PER_SECOND_MIN);
    let buffers = Buffers {
        replies: turns(REPLY_BYTES_MAX),
        packs: turns(PACK_BYTES_MAX),
        for_hosts: turns(FOR_HOSTS_BYTES_MAX),
        renewals: turns(RENEWAL_BYTES_MAX),
        requests: turns(REQUEST_BYTES_MAX),
    };
    calls.layer(from_fn_with_state(buffers, count))
}

/// `calls` are the routes of a host's calls.
pub fn bound_replies_of_shims(calls: axum::Router) -> axum::Router {
    let count = async |State(replies): State<Turns>, request: Request, next: Next| {
        let is_for_shim = name_of(&request) == ToShim::NAME;
        let reply = next.run(request).await;
        Ok::<_, Refusal>(if is_for_shim { hold_reply(&replies, reply).await? } else { reply })
    };
    calls.layer(from_fn_with_state(Turns::new(SHIMS_REPLY_BYTES_MAX, BYTES_PER_SECOND_MIN), count))
}

fn name_of(request: &Request) -> &str {
    let versioned = request.uri().path().strip_prefix("/v").and_then(|it| it.split_once('/'));
    versioned.map_or("", |(_, name)| name)
}

async fn count(
    State(buffers): State<Buffers>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let name = name_of(&request);
    let is_among = |starts: &[&str]| starts.iter().any(|start| name.starts_with(start));
    let [is_read, is_pack] = [READS.contains(&name), name == WritePack::NAME];
    let limit = if is_among(&BINARY) { MESSAGE_BYTES_MAX as u32 } else { JSON_BYTES_MAX };
    let turns = match name {
        _ if is_pack || is_among(&OF_NODES) => None,
        _ if FOR_HOSTS.contains(&name) => Some(&buffers.for_hosts),
        RenewMany::NAME => Some(&buffers.renewals),
        _ => Some(&buffers.requests),
    };
    let (request, _turn) = match turns {
        Some(turns) => hold_request(turns, request, limit).await?,
        None => (request, None),
    };
    if is_read {
        return Ok(hold_reply(&buffers.replies, next.run(request).await).await?);
    }
    // A request that says that it is too large is refused unread.
    if !is_pack || request.body().size_hint().lower() > MESSAGE_BYTES_MAX as u64 {
        return Ok(next.run(request).await);
    }
    let turn = buffers.packs.take(bytes_of(request.body()))?;
    let request = request.map(|body| Body::from_stream(turn.clone().receive(body)));
    // The pack is written even if its caller goes away, so the turn must last as long.
    let written = tokio::spawn(async move { (next.run(request).await, turn).0 });
    Ok(written.await.map_err(|cause| Error::internal(cause.to_string()))?)
}

async fn hold_request(
    turns: &Turns,
    request: Request,
    limit: u32,
) -> Result<(Request, Option<Turn>)> {
    let len = bytes_of(request.body()).min(limit);
    if len <= SMALL_REQUEST_BYTES || request.body().size_hint().lower() > limit.into() {
        return Ok((request, None));
    }
    match turns.take(len) {
        Ok(turn) => {
            Ok((request.map(|body| Body::from_stream(turn.clone().receive(body))), Some(turn)))
        }
        Err(refusal) => {
            // A caller that is still sending would see its connection break, and not the refusal.
            let (mut parts, mut dropped) = (request.into_body().into_data_stream(), 0);
            while dropped <= len as usize
                && let Some(Ok(part)) = parts.next().await
            {
                dropped += part.len();
            }
            Err(refusal)
        }
    }
}

async fn hold_reply(replies: &Turns, reply: Response) -> Result<Response> {
    let len = bytes_of(reply.body());
    if len as usize <= PART_BYTES {
        return Ok(reply);
    }
    let (turn, (mut head, body)) = (replies.take(len)?, reply.into_parts());
    let whole = axum::body::to_bytes(body, usize::MAX).await;
    let whole = whole.map_err(|cause| Error::internal(cause.to_string()))?;
    head.headers.insert(CONTENT_LENGTH, whole.len().into());
    // A slice that waits in the connection would keep the whole reply in memory.
    let starts = (0..whole.len()).step_by(PART_BYTES);
    let part =
        move |start| Ok(Bytes::copy_from_slice(&whole[start..whole.len().min(start + PART_BYTES)]));
    Ok(Response::from_parts(head, turn.send(stream::iter(starts.map(part)))))
}

fn bytes_of(body: &Body) -> u32 {
    body.size_hint().upper().unwrap_or(u64::MAX).min(MESSAGE_BYTES_MAX as u64) as u32
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use futures::future::maybe_done;
    use tokio::sync::Semaphore;
    use tower::ServiceExt;

    use super::*;

    /// Sends `calls` to a server that answers none until all are sent, and gives how many bytes it
    /// had read by then.
    async fn bytes_let_in(calls: impl Iterator<Item = (&'static str, usize)>) -> usize {
        let (arrived, gate) = (Arc::new(AtomicUsize::new(0)), Arc::new(Semaphore::new(0)));
        let pass_on = {
            let (arrived, gate) = (arrived.clone(), gate.clone());
            move |body: Bytes| async move {
                arrived.fetch_add(body.len(), Relaxed);
                drop(gate.acquire().await);
            }
        };
        let (server, zeros) =
            (bound_buffers(axum::Router::new().fallback(pass_on)), Bytes::from(vec![0; 2 << 20]));
        let send = |(name, len): (&str, usize)| {
            let request = Request::post(format!("/v1/{name}")).body(Body::from(zeros.slice(..len)));
            Box::pin(maybe_done(server.clone().oneshot(request.unwrap())))
        };
        let calls = Vec::from_iter(calls);
        let mut sent = Vec::from_iter(calls.iter().copied().map(send));
        for call in &mut sent {
            _ = futures::poll!(tokio::task::coop::unconstrained(call));
        }
        let let_in = arrived.load(Relaxed);

        gate.close();
        futures::future::join_all(sent).await;
        let before = arrived.load(Relaxed);
        send(calls[0]).await;
        assert_eq!(arrived.load(Relaxed), before + calls[0].1, "the room did not come back");
        let_in
    }

    #[tokio::test]
    async fn the_requests_that_wait_for_hosts_are_bounded() {
        let calls = (0..300).map(|n| (FOR_HOSTS[n % 3], 512 << 10)).chain([(Exec::NAME, 100)]);
        assert_eq!(bytes_let_in(calls).await, FOR_HOSTS_BYTES_MAX + 100);
    }

    #[tokio::test]
    async fn large_requests_are_bounded_and_leave_room_for_saves_and_renewals() {
        let flood = (0..300).map(|n| [(ReadPack::NAME, 2 << 20), ("fork", 1 << 20)][n / 250]);
        let spared = [("host/append", 1 << 20), (RenewMany::NAME, 1 << 20)];
        assert_eq!(bytes_let_in(flood.chain(spared)).await, REQUEST_BYTES_MAX + (2 << 20));
    }

    #[tokio::test(start_paused = true)]
    async fn unread_replies_are_bounded_and_give_way_to_new_ones() {
        const LEN: usize = 1 << 20;
        let replies = Turns::new(2 * LEN, BYTES_PER_SECOND_MIN);
        let reply = async || hold_reply(&replies, Response::new(vec![7; LEN].into())).await;
        let read = async |reply: Response| axum::body::to_bytes(reply.into_body(), LEN).await;
        let [unread, _also_unread] = [reply().await.unwrap(), reply().await.unwrap()];
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(reply().await.unwrap_err().is_retryable());

        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(read(reply().await.unwrap()).await.unwrap(), vec![7; LEN]);
        assert!(read(unread).await.is_err());
    }
}
