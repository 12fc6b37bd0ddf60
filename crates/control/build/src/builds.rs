//! The builds that are under way on a server.
//!
//! Every build goes to the leader of the bases' shard, so tables in its memory are enough for builds
//! to share their steps. Nothing rests on that: two servers that take one step each make a right base.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_client::Client;
use forklog_core::{Error, Namespace, Result, offload};
use forklog_protocol::api::{Build, BuildProgress, DeleteBase};
use forklog_protocol::{Address, Author, Caller, Incoming, Net, Router, Servers, Transport};
use forklog_server::BuildBases;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::builder::Builder;
use crate::cache::StepTurns;
use crate::progress::Progress;
use crate::{Digest, digest_of};

/// Each holds its request, its variables and its latest output, which is 3 MiB at the very most.
const BUILDS_MAX: usize = 512;
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Builds {
    calls: Arc<Router>,
    known: Mutex<HashMap<Digest, Arc<Known>>>,
    turns: StepTurns,
}

struct Known {
    progress: Progress,
    asked: Notify,
    cancelled: CancellationToken,
    /// Set when a finished build has to make room for another.
    forgotten: CancellationToken,
}

impl Known {
    async fn deserted(&self) {
        while timeout(SILENCE_TIMEOUT, self.asked.notified()).await.is_ok() {}
    }
}

impl Builds {
    /// `calls` are the server's own.
    pub fn new(calls: Arc<Router>) -> Arc<Self> {
        Arc::new(Self { calls, known: Mutex::default(), turns: StepTurns::default() })
    }

    /// Answers `build`.
    pub async fn follow(
        self: Arc<Self>,
        bases: BuildBases,
        mut call: Build,
    ) -> Result<BuildProgress> {
        let (after, cancel) = (call.after.take(), std::mem::take(&mut call.cancel));
        let build = self.find_or_start(bases, call)?;
        if cancel {
            build.cancelled.cancel();
        }
        build.asked.notify_one();
        build.progress.read(after.as_deref()).await
    }

    fn find_or_start(self: Arc<Self>, bases: BuildBases, call: Build) -> Result<Arc<Known>> {
        let id = digest_of(&(bases.namespace, bases.author, &call));
        let known = &mut *self.known.lock();
        if let Some(build) = known.get(&id) {
            return Ok(build.clone());
        }
        if known.len() >= BUILDS_MAX {
            let finished = known.extract_if(|_, build| build.progress.is_finished()).next();
            let full = || Error::unavailable(format!("{BUILDS_MAX} builds are under way"));
            finished.ok_or_else(full)?.1.forgotten.cancel();
        }
        let build = Arc::new(Known {
            progress: Progress::new(),
            asked: Notify::new(),
            cancelled: CancellationToken::new(),
            forgotten: CancellationToken::new(),
        });
        known.insert(id, build.clone());
        tokio::spawn(offload(self.clone().run(id, build.clone(), bases, call)));
        Ok(build)
    }

    async fn run(self: Arc<Self>, id: Digest, build: Arc<Known>, bases: BuildBases, call: Build) {
        let (calls, namespace, author) = (self.calls.clone(), bases.namespace, bases.author);
        let net = Net(Arc::new(AsCaller { calls, namespace, author }));
        let client = Client::new(Servers::new(net, vec![Address("this server".into())]));
        let builder = Builder::new(id, &call, &bases, &client, &self.turns, &build.progress);
        let outcome = tokio::select! {
            biased;
            // The caller's next call starts it again, on the next leader.
            () = bases.deposed() => None,
            () = build.cancelled.cancelled() => Some(Err(Error::interrupted("the build was cancelled"))),
            () = build.deserted() => {
                builder.discard_later(call.context.iter().filter(|_| call.temporary_context));
                None
            }
            outcome = Box::pin(builder.build()) => Some(outcome),
        };
        for base in builder.clean_up(outcome.is_some()).await {
            if let Err(error) = client.call(&DeleteBase { base }).await {
                tracing::warn!(%error, "a build has left a base behind");
            }
        }
        if let Some(outcome) = outcome {
            build.progress.finish(outcome);
            tokio::select! {
                () = build.deserted() => {}
                () = build.forgotten.cancelled() => {}
                () = bases.deposed() => {}
            }
        }
        self.known.lock().retain(|_, other| !Arc::ptr_eq(other, &build));
    }
}

/// Makes a build's calls with a client's rights in its caller's namespace. Every token that may
/// build has at least those.
struct AsCaller {
    calls: Arc<Router>,
    namespace: Namespace,
    author: Author,
}

#[async_trait::async_trait]
impl Transport for AsCaller {
    async fn send(&self, _: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        let caller = match self.namespace {
            Namespace::ROOT => Caller::Client,
            // The router confines a team by the number that it is given, and not by this name.
            _ => Caller::Team { namespace: "build".parse()?, is_read_only: false },
        };
        let incoming = Incoming { caller, name, body: &body };
        self.calls.answer_in(self.namespace, self.author, incoming).await
    }
}
