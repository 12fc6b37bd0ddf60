//! The one way by which a host tells anybody what a lease's container has done.
//!
//! A sealed lease answers sync calls before their saves. So whatever its container does afterwards
//! must stay on the host until those saves are committed: a call's answer, the bytes of a
//! stream, and the frames of its network. Each of them goes through [`OutputGate::pass`]. An open
//! lease has no early answers, and its gate never shuts.
//!
//! A connection to a shim takes a [`BehindGate`], which only [`Ungated::read`] gives. So all that a
//! host learns from a shim is [`Ungated`], and new code cannot send it on by mistake.

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, LeaseId, Result};
use forklog_host::Host;
use forklog_protocol::stream::{Receiver, Sender, Stream};
use forklog_workspace::{Output, Workspace};

/// Shows that the result of the work which holds it will be [`Ungated`].
#[derive(Clone, Copy)]
pub struct BehindGate(());

/// What a host has learnt from a shim, and may not yet tell.
#[must_use]
pub struct Ungated<T>(Result<T>);

impl<T> Ungated<T> {
    pub async fn read<F: Future<Output = Result<T>>>(work: impl FnOnce(BehindGate) -> F) -> Self {
        Self(work(BehindGate(())).await)
    }

    /// What the host has to say in its place, or in answer to a shim.
    pub fn of(output: Result<T>) -> Self {
        Self(output)
    }

    /// How much memory it takes while it waits.
    pub fn bytes(&self, of: impl FnOnce(&T) -> usize) -> usize {
        self.0.as_ref().map_or(0, of)
    }

    /// Goes round the gate. Each caller says why no sync can be told of that way.
    pub(super) fn exempt(self) -> Result<T> {
        self.0
    }
}

#[derive(Clone)]
pub struct OutputGate(Workspace);

impl OutputGate {
    pub async fn of(host: &Host, lease: LeaseId) -> Result<Self> {
        host.live_workspace(lease).await.map(Self)
    }

    /// Says that a container's frames will pass it.
    pub fn note_network(&self) {
        self.0.note_network();
    }

    /// Call it once `output` has been taken from the container, and send on only what it returns.
    /// An error is an output too. It fails with `Fenced` if the save that it needs can never be made.
    pub async fn pass<T>(&self, kind: Output, Ungated(output): Ungated<T>) -> Result<T> {
        // The history checker plants this fault to show that it can catch an open gate.
        #[cfg(debug_assertions)]
        if std::env::var_os("FORKLOG_PLANT_OPEN_GATE").is_some() {
            return output;
        }
        self.0.release(kind).await.and(output)
    }

    /// Gates a stream to a port, a file or a command. A refusal, an end, a reset and room for more input
    /// all tell something, as bytes do.
    pub async fn pass_stream(&self, kind: Output, connected: Ungated<Stream>) -> Result<Stream> {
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
        self.gate.pass(self.kind, Ungated(sent)).await
    }

    async fn finish(&mut self) -> Result<()> {
        let finished = self.inner.finish().await;
        self.gate.pass(self.kind, Ungated(finished)).await
    }

    async fn close(&mut self, outcome: &Result<()>) {
        self.inner.close(outcome).await;
    }
}

#[async_trait]
impl Receiver for Gated<Box<dyn Receiver>> {
    async fn receive(&mut self) -> Result<Option<Bytes>> {
        let received = self.inner.receive().await;
        self.gate.pass(self.kind, Ungated(received)).await
    }

    async fn failure(&mut self) -> Error {
        let failure = self.inner.failure().await;
        self.gate.pass(self.kind, Ungated(Ok(failure))).await.unwrap_or_else(|cause| cause)
    }

    async fn linger(&mut self) {
        self.inner.linger().await;
    }
}
