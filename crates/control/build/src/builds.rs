//! The builds that are under way on a server.
//!
//! Every build goes to the leader of the bases' shard, so tables in its memory are enough for builds
//! to share their steps. Nothing rests on that: two servers that take one step each make a right base,
//! and a build's outcome is in the ledger before anyone hears it or anything is deleted for it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_client::Client;
use forklog_core::{Error, Namespace, Result, offload};
use forklog_protocol::api::{Build, BuildProgress};
use forklog_protocol::{Address, Author, Call, Caller, Incoming, Net, Router, Servers, Transport};
use forklog_server::{BuildBases, OpenBuild};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::builder::Builder;
use crate::cache::StepTurns;
use crate::progress::Progress;
use crate::{Digest, digest_of};

const BUILDS_MAX: usize = 512;
/// The bytes of their requests. Once it has been read, a request may take many times its size.
const REQUEST_BYTES_MAX: usize = 32 << 20;
/// A namespace may have this part of each limit, however much the others have.
const SURE_SHARE: usize = 64;
/// A caller has gone after this many silences in a row.
const SILENCES_MAX: u32 = 6;
const SILENCE: Duration = Duration::from_secs(10);

pub struct Builds {
    calls: Arc<Router>,
    known: Mutex<HashMap<Digest, Arc<Known>>>,
    turns: StepTurns,
}

struct Known {
    namespace: Namespace,
    /// It is the same for the builds that a caller has started with each of its successive tokens.
    request: Digest,
    request_bytes: usize,
    progress: Progress,
    asked: Notify,
    cancelled: CancellationToken,
    /// Set when a build whose outcome has been told has to make room for another.
    forgotten: CancellationToken,
}

impl Known {
    fn new(namespace: Namespace, request: Digest, request_bytes: usize) -> Arc<Self> {
        let (asked, cancelled, forgotten) = Default::default();
        Arc::new(Self {
            namespace,
            request,
            request_bytes,
            progress: Progress::new(),
            asked,
            cancelled,
            forgotten,
        })
    }

    /// A stall of this server or of its store, however long, counts as one silence at the most.
    async fn deserted(&self, bases: &BuildBases) {
        let mut silences = 0;
        while silences < SILENCES_MAX {
            let is_silent = timeout(SILENCE, self.asked.notified()).await.is_err();
            silences = if is_silent && bases.confirm().await.is_ok() { silences + 1 } else { 0 };
        }
    }

    fn fits_among(&self, others: &HashMap<Digest, Arc<Self>>) -> bool {
        let fits = |part: usize, counts: &dyn Fn(&Self) -> bool| {
            let sizes = others.values().filter(|it| counts(it)).map(|it| it.request_bytes);
            sizes.clone().count() < BUILDS_MAX / part
                && sizes.sum::<usize>() + self.request_bytes <= REQUEST_BYTES_MAX / part
        };
        fits(1, &|_| true) || fits(SURE_SHARE, &|it| it.namespace == self.namespace)
    }
}

impl forklog_server::Builder for Builds {
    fn follow(
        self: Arc<Self>,
        bases: BuildBases,
        mut call: Build,
    ) -> BoxFuture<'static, Result<BuildProgress>> {
        Box::pin(async move {
            let (after, cancel) = (call.after.take(), std::mem::take(&mut call.cancel));
            let request = digest_of(&(bases.namespace, &call));
            let build = match cancel.then(|| self.cancel_all(request)).flatten() {
                Some(build) => build,
                None => self.find_or_start(bases, request, call)?,
            };
            if cancel {
                build.cancelled.cancel();
            }
            build.asked.notify_one();
            build.progress.read(after.as_deref()).await
        })
    }

    fn end_if_unknown(
        self: Arc<Self>,
        bases: BuildBases,
        open: OpenBuild,
    ) -> BoxFuture<'static, ()> {
        // A caller that comes just now finds this, and so starts nothing under the cleaning.
        let build = match self.known.lock().entry(open.id.1) {
            Entry::Occupied(_) => return async {}.boxed(),
            Entry::Vacant(free) => free.insert(Known::new(bases.namespace, open.id.1, 0)).clone(),
        };
        let call = Build { temporary_context: open.owns_context, ..Build::default() };
        // As a task of its own, it takes the build off the table even if the term ends.
        tokio::spawn(self.run(open.id.1, build, bases, call, Task::End)).map(drop).boxed()
    }
}

enum Task {
    SeeThrough,
    /// Of the request, only whether it owns its context is known.
    End,
}

impl Builds {
    /// `calls` are the server's own.
    pub fn new(calls: Arc<Router>) -> Arc<Self> {
        Arc::new(Self { calls, known: Mutex::default(), turns: StepTurns::default() })
    }

    /// Gives one of those that it has cancelled, which all have the same outcome.
    fn cancel_all(&self, request: Digest) -> Option<Arc<Known>> {
        let known = self.known.lock();
        let alike = Vec::from_iter(known.values().filter(|it| it.request == request));
        alike.iter().for_each(|build| build.cancelled.cancel());
        alike.into_iter().next().cloned()
    }

    fn find_or_start(
        self: Arc<Self>,
        bases: BuildBases,
        request: Digest,
        call: Build,
    ) -> Result<Arc<Known>> {
        let id = digest_of(&(bases.namespace, bases.author, &call));
        let request_bytes = Build::WIRE.encode(&call).len();
        let known = &mut *self.known.lock();
        if let Some(build) = known.get(&id) {
            return Ok(build.clone());
        }
        let build = Known::new(bases.namespace, request, request_bytes);
        while !build.fits_among(known) {
            let told = known.extract_if(|_, build| build.progress.is_told()).next();
            let full = || Error::unavailable(format!("{} builds are under way", known.len()));
            told.ok_or_else(full)?.1.forgotten.cancel();
        }
        known.insert(id, build.clone());
        tokio::spawn(offload(self.clone().run(id, build.clone(), bases, call, Task::SeeThrough)));
        Ok(build)
    }

    async fn run(
        self: Arc<Self>,
        id: Digest,
        build: Arc<Known>,
        bases: BuildBases,
        call: Build,
        task: Task,
    ) {
        let (calls, namespace, author) = (self.calls.clone(), bases.namespace, bases.author);
        let net = Net(Arc::new(AsCaller { calls, namespace, author }));
        let client = Client::new(Servers::new(net, vec![Address("this server".into())]));
        let builder = Builder::new(id, &call, &bases, &client, &self.turns, &build.progress);
        let work = match task {
            Task::SeeThrough => see_through(&build, &builder).boxed(),
            Task::End => end_deserted(&builder).boxed(),
        };
        tokio::select! {
            biased;
            // The caller's next call starts it again, on the next leader.
            () = bases.deposed() => {}
            () = work => {}
        }
        self.known.lock().retain(|_, other| !Arc::ptr_eq(other, &build));
        builder.sessions.finish_deleting().await;
    }
}

async fn see_through(build: &Known, builder: &Builder<'_>) {
    let (bases, call) = (builder.bases, builder.call);
    let (outcome, has_caller) = tokio::select! {
        biased;
        () = build.cancelled.cancelled() => (Err(Error::interrupted("the build was cancelled")), true),
        () = build.deserted(bases) => {
            (Err(desertion()), false)
        }
        outcome = Box::pin(builder.build()) => (outcome, true),
    };
    let owns_context = call.temporary_context && call.context.is_some();
    if !has_caller && !owns_context {
        // It loses nothing that it needs, so a caller that does come back may carry on.
        return builder.clean_up().await;
    }
    let outcome = match outcome {
        Err(failure) => builder.fail(failure).await,
        built => built,
    };
    builder.clean_up().await;
    build.progress.finish(outcome);
    if has_caller {
        build.forgotten.run_until_cancelled(build.deserted(bases)).await;
    }
    if owns_context && !build.progress.is_told() {
        builder.delete_context().await;
    }
}

/// A build that has an outcome may have told it, and its context is then its caller's to delete.
async fn end_deserted(builder: &Builder<'_>) {
    if builder.call.temporary_context && builder.cut_short(&desertion()).await {
        builder.delete_context().await;
    }
    builder.sessions.sweep(builder).await;
    builder.clean_up().await;
}

fn desertion() -> Error {
    Error::interrupted("nobody asked about the build for a minute")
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
