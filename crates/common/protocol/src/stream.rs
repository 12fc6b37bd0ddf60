//! Bytes in both directions, for what is too long or too lively to travel as calls.
//!
//! Each direction of a [`Stream`] ends by itself, and only when its sender says so. Anything else, such
//! as a node's death or a drop, is a failure, so no receiver takes a part for the whole. A stream buffers
//! a few pieces at most, and then its sender waits.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, Result};
use futures::future::BoxFuture;
use tokio::sync::SetOnce;
use tokio::time::timeout;

/// The most that one message of a stream carries.
pub const STREAM_PIECE_BYTES_MAX: usize = 64 << 10;
/// For how long a slow reader may hold a stream that is over.
pub const CLOSING_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Stream {
    pub sender: Box<dyn Sender>,
    pub receiver: Box<dyn Receiver>,
}

#[async_trait]
pub trait Sender: Send {
    async fn send(&mut self, data: Bytes) -> Result<()>;

    /// Ends this direction.
    async fn finish(&mut self) -> Result<()>;

    /// Returns if the other end is found to have gone while there is nothing to send to it.
    async fn gone(&mut self) -> Error {
        std::future::pending().await
    }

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
    /// The end of what it receives is a failure, unless `check` succeeds after it.
    pub fn ending_only_if(self, check: impl Future<Output = Result<()>> + Send + 'static) -> Self {
        Self { receiver: Box::new(Checked(self.receiver, Some(Box::pin(check)))), ..self }
    }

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
            pumped = pumps => match pumped {
                Ok(_) => Ok(()),
                Err(Stop::Failed(failure)) => Err(failure),
                // To close the other stream would wait for as long as its own end reads nothing.
                Err(Stop::Deserted(failure)) => return Err(failure),
            },
        };
        tokio::join!(self.close(&outcome), other.close(&outcome));
        outcome
    }

    /// Call it once both directions have ended, or with the error for the other end to get.
    pub async fn close(mut self, outcome: &Result<()>) {
        tokio::join!(self.sender.close(outcome), self.receiver.linger());
    }
}

struct Checked(Box<dyn Receiver>, Option<BoxFuture<'static, Result<()>>>);

#[async_trait]
impl Receiver for Checked {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        let data = self.0.receive().await?;
        if let Some(check) = self.1.take_if(|_| data.is_none()) {
            check.await?;
        }
        Ok(data)
    }

    async fn failure(&mut self) -> Error {
        self.0.failure().await
    }

    async fn linger(&mut self) {
        self.0.linger().await;
    }
}

enum Stop {
    Failed(Error),
    /// One end has gone, and what it had sent is still waiting to be read.
    Deserted(Error),
}

async fn pump(
    from: &mut dyn Receiver,
    to: &mut dyn Sender,
    done: &SetOnce<()>,
    opposite_done: &SetOnce<()>,
) -> Result<(), Stop> {
    let sent = loop {
        // The opposite pump cannot find that end gone for as long as it waits to pass its bytes on.
        let received = tokio::select! {
            biased;
            received = from.receive() => received.map_err(Stop::Failed)?,
            failure = to.gone() => return Err(Stop::Deserted(failure)),
        };
        let Some(data) = received else { break to.finish().await };
        if let Err(failure) = to.send(data).await {
            break Err(failure);
        }
    };
    let _ = done.set(());
    if sent.is_err() {
        // A peer that takes no more may have answered first. Its caller may read only once it has sent all.
        let discard = async {
            while from.receive().await?.is_some() {}
            Result::<()>::Err(from.failure().await)
        };
        tokio::select! {
            biased;
            _ = opposite_done.wait() => {}
            _ = timeout(CLOSING_TIMEOUT, discard) => {}
        }
        return sent.map_err(Stop::Failed);
    }
    // A peer that dies after its half-close would otherwise hold an idle stream open for ever.
    tokio::select! {
        biased;
        _ = opposite_done.wait() => Ok(()),
        failure = from.failure() => Err(Stop::Failed(failure)),
    }
}
