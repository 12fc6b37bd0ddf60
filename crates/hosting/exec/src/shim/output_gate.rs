//! The one way by which a host tells anybody what a lease's container has done.
//!
//! A sealed lease answers sync calls before their saves. So whatever its container does afterwards
//! must stay on the host until those saves are committed: a call's answer, the bytes of a
//! stream, and the frames of its network. Each of them goes through [`OutputGate::pass`]. An open
//! lease has no early answers, and its gate never shuts.

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, LeaseId, Result};
use forklog_host::Host;
use forklog_protocol::stream::{Receiver, Sender, Stream};
use forklog_workspace::{Output, Workspace};

#[derive(Clone)]
pub struct OutputGate(Workspace);

impl OutputGate {
    pub async fn of(host: &Host, lease: LeaseId) -> Result<Self> {
        host.live_workspace(lease).await.map(Self)
    }

    /// Call it once `output` has been taken from the container, and send on only what it returns.
    /// An error is an output too. It fails with `Fenced` if the save that it needs can never be made.
    pub async fn pass<T>(&self, kind: Output, output: Result<T>) -> Result<T> {
        // The history checker plants this fault to show that it can catch an open gate.
        #[cfg(debug_assertions)]
        if std::env::var_os("FORKLOG_PLANT_OPEN_GATE").is_some() {
            return output;
        }
        self.0.release(kind).await.and(output)
    }

    /// Gates a stream to a port, a file or a command. A refusal, an end, a reset and room for more input
    /// all tell something, as bytes do.
    pub async fn pass_stream(&self, kind: Output, connected: Result<Stream>) -> Result<Stream> {
        let Stream { sender, receiver } = self.pass(kind, connected).await?;
        let sender = Box::new(Gated { inner: sender, gate: self.clone(), kind });
        let receiver = Box::new(Gated { inner: receiver, gate: self.clone(), kind });
        Ok(Stream { sender, receiver })
    }
}

struct Gated<T> {
    inner: T,
    gate: OutputGate,
    kind: Output,
}

#[async_trait]
impl Sender for Gated<Box<dyn Sender>> {
    async fn send(&mut self, data: Bytes) -> Result<()> {
        let sent = self.inner.send(data).await;
        self.gate.pass(self.kind, sent).await
    }

    async fn finish(&mut self) -> Result<()> {
        let finished = self.inner.finish().await;
        self.gate.pass(self.kind, finished).await
    }

    async fn close(&mut self, outcome: &Result<()>) {
        self.inner.close(outcome).await;
    }
}

#[async_trait]
impl Receiver for Gated<Box<dyn Receiver>> {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        let received = self.inner.receive().await;
        self.gate.pass(self.kind, received).await
    }

    async fn failure(&mut self) -> Error {
        let failure = self.inner.failure().await;
        self.gate.pass(self.kind, Ok(failure)).await.unwrap_or_else(|cause| cause)
    }

    async fn linger(&mut self) {
        self.inner.linger().await;
    }
}
