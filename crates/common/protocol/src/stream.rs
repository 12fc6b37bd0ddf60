//! Bytes in both directions, for what is too long or too lively to travel as calls.
//!
//! Each direction of a [`Stream`] ends by itself, and only when its sender says so. Anything else, such
//! as a node's death or a drop, is a failure, so no receiver takes a part for the whole. A stream buffers
//! a few pieces at most, and then its sender waits.

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, Result};
use tokio::sync::SetOnce;

/// The most that one message of a stream carries.
pub const STREAM_PIECE_BYTES_MAX: usize = 64 << 10;

pub struct Stream {
    pub sender: Box<dyn Sender>,
    pub receiver: Box<dyn Receiver>,
}

#[async_trait]
pub trait Sender: Send {
    async fn send(&mut self, data: Bytes) -> Result<()>;

    /// Ends this direction.
    async fn finish(&mut self) -> Result<()>;

    /// Tells the other end how the whole stream went, as far as that is possible.
    async fn close(&mut self, outcome: &Result<()>);
}

#[async_trait]
pub trait Receiver: Send {
    /// `None` at the end of this direction.
    async fn receive(&mut self) -> Result<Option<Bytes>>;

    /// After that end, it returns if the other end is found to have gone.
    async fn failure(&mut self) -> Error {
        std::future::pending().await
    }

    /// Waits for a while for the other end to take all that was sent to it.
    async fn linger(&mut self) {}
}

impl Stream {
    /// Passes the bytes of each stream to the other, until both directions have ended or one fails.
    pub async fn splice(self, other: Self) -> Result<()> {
        self.splice_unless(other, std::future::pending()).await
    }

    /// As [`Self::splice`], but `failure` breaks both streams, whatever they are waiting for.
    pub async fn splice_unless(
        mut self,
        mut other: Self,
        failure: impl Future<Output = Error>,
    ) -> Result<()> {
        let (there, back) = (SetOnce::new(), SetOnce::new());
        let pumps = futures::future::try_join(
            pump(&mut *self.receiver, &mut *other.sender, &there, &back),
            pump(&mut *other.receiver, &mut *self.sender, &back, &there),
        );
        let outcome = tokio::select! {
            biased;
            failure = failure => Err(failure),
            pumped = pumps => pumped.map(drop),
        };
        tokio::join!(self.close(&outcome), other.close(&outcome));
        outcome
    }

    /// Call it once both directions have ended, or with the error for the other end to get.
    pub async fn close(mut self, outcome: &Result<()>) {
        tokio::join!(self.sender.close(outcome), self.receiver.linger());
    }
}

async fn pump(
    from: &mut dyn Receiver,
    to: &mut dyn Sender,
    done: &SetOnce<()>,
    opposite_done: &SetOnce<()>,
) -> Result<()> {
    while let Some(data) = from.receive().await? {
        to.send(data).await?;
    }
    to.finish().await?;
    let _ = done.set(());
    // A peer that dies after its half-close would otherwise hold an idle stream open for ever.
    tokio::select! {
        biased;
        _ = opposite_done.wait() => Ok(()),
        failure = from.failure() => Err(failure),
    }
}
