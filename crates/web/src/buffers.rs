//! Bounds the files' bytes that wait in a server for the network or for the store.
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
    DiffFiles, Exec, Get, ListFiles, ReadChunks, ReadFile, ReadOutput, ReadPack, WritePack,
};
use futures::stream;

use crate::turns::Turns;

const REPLY_BYTES_MAX: usize = 256 << 20;
/// What two imports have in flight when the store is slower than they are.
const PACK_BYTES_MAX: usize = 512 << 20;
/// Low, since one export or import has dozens of these in flight on one link.
const BYTES_PER_SECOND_MIN: u32 = 32 << 10;
/// A reply is copied out in parts of this size, and one that is no larger is not counted.
const PART_BYTES: usize = 64 << 10;

const READS: [&str; 8] = [
    ListFiles::NAME,
    ReadFile::NAME,
    DiffFiles::NAME,
    ReadChunks::NAME,
    ReadPack::NAME,
    Exec::NAME,
    ReadOutput::NAME,
    Get::NAME,
];

/// There is one turn for each byte.
#[derive(Clone)]
struct Buffers {
    replies: Turns,
    packs: Turns,
}

/// `calls` are the routes of a server's calls.
pub fn bound_buffers(calls: axum::Router) -> axum::Router {
    let turns = |bytes| Turns::new(bytes, BYTES_PER_SECOND_MIN);
    let buffers = Buffers { replies: turns(REPLY_BYTES_MAX), packs: turns(PACK_BYTES_MAX) };
    calls.layer(from_fn_with_state(buffers, count))
}

async fn count(
    State(buffers): State<Buffers>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let name = request.uri().path().strip_prefix("/v1/").unwrap_or_default();
    if READS.contains(&name) {
        return Ok(hold_reply(&buffers.replies, next.run(request).await).await?);
    }
    // A request that says that it is too large is refused unread.
    if name != WritePack::NAME || request.body().size_hint().lower() > MESSAGE_BYTES_MAX as u64 {
        return Ok(next.run(request).await);
    }
    let turn = buffers.packs.take(bytes_of(request.body()))?;
    let request = request.map(|body| Body::from_stream(turn.clone().receive(body)));
    // The pack is written even if its caller goes away, so the turn must last as long.
    let written = tokio::spawn(async move { (next.run(request).await, turn).0 });
    Ok(written.await.map_err(|cause| Error::internal(cause.to_string()))?)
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
    use std::time::Duration;

    use super::*;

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
