//! Lets two nodes work together only once they have proved that they use the same store.
//!
//! Nothing that is already stored can prove it, since a copy of the bucket has that too. So each call
//! of a node names the calling process, and a node that has no proof for it answers with a challenge.
//! The caller then writes an object with a new random name, which the callee must find in its own
//! store. That stands for both directions, and for as long as both processes live, so no later outage
//! of the store can undo it.
//!
//! Two nodes that have each passed with one server use the same store too. So a call between a host
//! and a server also names the servers that its caller has passed with, and a host proves itself once,
//! however many servers there are. Servers prove themselves to each other directly, since they may have
//! a second bucket, of which a host knows nothing.
//!
//! A host's first proof also shows that it may write signs of life. So no host gets a lease that it
//! could not keep in a split, even if the store was down as it started.
//!
//! A fleet's start must not overload the store with all this. [`trials`] paces a host's writes, and a
//! host goes on with one object until some server has given a verdict on it.

#[cfg(test)]
mod tests;
mod trials;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use forklog_core::flow::Budget;
use forklog_core::retry::hedge_within;
use forklog_core::{Error, ErrorCode, Result, Store, membership_thread, overdue_after};
use forklog_protocol::node::{Heartbeat, Probe, SignOfLife};
use forklog_protocol::same_store::{ConfirmStranger, Greet, ListStrangers, Partner, ProveStore};
use forklog_protocol::{Address, Call, Net, Router, Transport};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join, try_join_all};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::trials::{Evidence, TrialObject, Trials, silence};
use crate::{Refusal, Shallow};

/// Names the caller and then its servers in a request, and the callee in a challenge.
pub(crate) const PROCESS: HeaderName = HeaderName::from_static("forklog-process");
const HINT: &str = "give every node the same --store, and keys that may read and write there";
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// One that is forgotten only has to prove itself again.
const PARTNERS_MAX: usize = 1 << 16;
const SERVERS_NAMED_MAX: usize = 32;
/// How long a server that is slow to look for a host's object keeps the host from asking another.
const TURN_LASTS: Duration = Duration::from_secs(2);
/// Each takes a connection to the store, and every host asks at once when all servers have restarted.
const EXAMINATIONS_AT_ONCE: usize = 64;
const FREE_HEDGES_PER_SECOND: u32 = 10;
const STRANGERS_MAX: usize = 16;
const TITLE_CHARS_MAX: usize = 300;
/// How long a verdict answers further challenges, which bounds what a stranger writes.
const VERDICT_LASTS: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Long enough to span a stranger's next attempt.
const STRANGER_LASTS: Duration = Duration::from_secs(10);
/// Two heartbeats. A host whose servers have stopped says nothing of which store is the cluster's.
const HEARD_LASTS: Duration = Duration::from_secs(4);
/// How long a host keeps the object of a proof that has had no verdict.
const PROOF_LASTS: Duration = Duration::from_secs(120);

type Attempt = Shared<BoxFuture<'static, Result<()>>>;

/// The way from a node to those that challenge it.
pub(crate) trait Route: Transport + Clone {
    /// Whether the server takes this node's calls with no further proof.
    fn is_known_to(&self, server: &Address) -> impl Future<Output = bool> + Send;
}

/// An object in each of a node's stores, under one name.
struct Proof {
    nonce: u128,
    /// The processes whose challenges came before it was written. It proves nothing to another, whose
    /// store may be a copy that was taken since.
    challengers: Vec<u64>,
    objects: Vec<TrialObject>,
}

#[derive(Clone)]
pub struct SameStore(Arc<Inner>);

struct Inner {
    process: u64,
    title: String,
    is_host: bool,
    store: Arc<dyn Store>,
    log_store: Option<Arc<dyn Store>>,
    /// The processes that have passed.
    partners: Cache<u64, ()>,
    /// The servers among them, the latest first.
    servers: Mutex<VecDeque<u64>>,
    /// By the process that sent the challenge, and whether the membership thread met it.
    attempts: Mutex<HashMap<(u64, bool), Attempt>>,
    /// A host makes one attempt at a time, since one that passes makes the others needless.
    turn: tokio::sync::Mutex<()>,
    examinations: Semaphore,
    hedges: Budget,
    /// When each last failed.
    strangers: Mutex<BTreeMap<String, Instant>>,
    /// When a host of another server last failed.
    disowned_at: Mutex<Option<Instant>>,
    /// When a server last answered this host's heartbeat.
    heard_at: Mutex<Option<Instant>>,
    trials: Arc<Trials>,
    /// A host has this until it has shown that it may write signs of life.
    trial_sign: Mutex<Option<Arc<TrialObject>>>,
    /// A host's latest proof, until a server has given a verdict on it.
    unjudged: Mutex<Option<Arc<Proof>>>,
}

impl SameStore {
    pub fn of_host(name: &str, store: Arc<dyn Store>) -> Self {
        Self::new(format!("host {name}"), true, store, None)
    }

    pub fn of_server(name: &str, store: Arc<dyn Store>, log_store: Option<Arc<dyn Store>>) -> Self {
        Self::new(format!("server {name}"), false, store, log_store)
    }

    fn new(
        title: String,
        is_host: bool,
        store: Arc<dyn Store>,
        log_store: Option<Arc<dyn Store>>,
    ) -> Self {
        let (process, trials) = (rand::random(), Trials::new(is_host));
        let trial_sign = is_host.then(|| trials.object(&store, SignOfLife::trial_key(process)));
        Self(Arc::new(Inner {
            process,
            title,
            is_host,
            store,
            log_store,
            partners: Cache::new(PARTNERS_MAX),
            servers: Mutex::default(),
            attempts: Mutex::default(),
            turn: Default::default(),
            examinations: Semaphore::new(EXAMINATIONS_AT_ONCE),
            hedges: Budget::new(FREE_HEDGES_PER_SECOND),
            strangers: Mutex::default(),
            disowned_at: Mutex::default(),
            heard_at: Mutex::default(),
            trials,
            trial_sign: trial_sign.map(Arc::new).into(),
            unjudged: Mutex::default(),
        }))
    }

    /// Adds the calls of the proof.
    pub fn register(&self, router: &mut Router) {
        let this = self.clone();
        router.on(move |call: ProveStore| this.clone().examine(call));
        let this = self.clone();
        router.on(move |call: ConfirmStranger| {
            if call.is_host_of_another {
                *this.0.disowned_at.lock() = Some(Instant::now());
            }
            this.note_stranger(call.title.chars().take(TITLE_CHARS_MAX).collect());
            ready(Ok(()))
        });
        router.on(|Greet {}| ready(Ok(())));
        if !self.0.is_host {
            let this = self.clone();
            router.on(move |ListStrangers {}| ready(Ok(this.strangers())));
        }
    }

    /// Challenges the calls of nodes that have not passed.
    pub fn guard(&self, routes: axum::Router) -> axum::Router {
        routes.route_layer((from_fn_with_state(self.clone(), challenge_strangers), Shallow))
    }

    /// Whether a host that works with another server has lately called this one, and failed.
    pub fn is_disowned(&self) -> bool {
        self.0.disowned_at.lock().is_some_and(|at| at.elapsed() < STRANGER_LASTS)
    }

    /// The error for a proof that no repeat can pass until a setting is changed. It is `Unavailable`,
    /// so that whatever waits to be saved goes on waiting.
    pub fn failure(message: String) -> Error {
        Error::unavailable(message).with_hint(HINT).with_code(ErrorCode::OtherStore)
    }

    pub fn is_failure(error: &Error) -> bool {
        error.is(ErrorCode::OtherStore)
    }

    /// Waits until the objects of its proofs are deleted, for a process that is about to exit.
    pub async fn tidy(&self) {
        self.0.unjudged.lock().take();
        self.0.trials.tidy().await;
    }

    /// Fails unless this node can write to its store.
    pub async fn try_store(&self, patience: Duration) -> Result<()> {
        let object = self.0.trials.object(&self.0.store, key_of(rand::random()));
        let deadline = Instant::now() + patience;
        // A save needs an answer too, so a write that the store merely carries out is not enough.
        timeout_at(deadline, object.write(Evidence::Answer, deadline))
            .await
            .map_err(|_| silence())?
    }

    pub(crate) fn note_reply(&self, name: &str) {
        if name == Heartbeat::NAME {
            *self.0.heard_at.lock() = Some(Instant::now());
        }
    }

    /// What a call of this name says of its caller.
    pub(crate) fn introduction(&self, name: &str) -> String {
        let mut processes = self.0.process.to_string();
        if self.0.is_host || name.starts_with("mount/") {
            processes.extend(self.0.servers.lock().iter().map(|server| format!(",{server}")));
        }
        processes
    }

    /// Meets the challenge of the process `callee`. The calls that it has challenged share one attempt.
    pub(crate) fn prove(&self, route: &impl Route, to: &Address, callee: u64) -> Attempt {
        let callee = (callee, membership_thread::is_current());
        let start = || {
            let attempt =
                self.clone().attempt(route.clone(), to.clone(), callee.0).boxed().shared();
            let (this, running) = (self.clone(), attempt.clone());
            // It finishes even if every caller gives up, so that short timeouts cannot starve it.
            tokio::spawn(async move {
                let has_verdict = running.await.err().is_none_or(|error| Self::is_failure(&error));
                sleep(if has_verdict { VERDICT_LASTS } else { PAUSE_AFTER_FAILURE }).await;
                this.0.attempts.lock().remove(&callee);
            });
            attempt
        };
        self.0.attempts.lock().entry(callee).or_insert_with(start).clone()
    }

    async fn attempt(self, route: impl Route, to: Address, callee: u64) -> Result<()> {
        let Inner { process, title, is_host, log_store, heard_at, .. } = &*self.0;
        let mut turn = if *is_host { Some(self.0.turn.lock().await) } else { None };
        if *is_host && keeping_briefly(&mut turn, route.is_known_to(&to)).await {
            return Ok(());
        }
        let proof = self.write_proof(callee).await.map_err(|cause| match cause.is_retryable() {
            true => cause,
            false => Self::failure(format!("{title} cannot use its store: {cause}")),
        })?;
        let net = Net(Arc::new(route));
        let call = ProveStore {
            nonce: proof.nonce,
            has_log_store: log_store.is_some(),
            caller: *process,
            title: title.clone(),
            is_server: !is_host,
        };
        let verdict = keeping_briefly(&mut turn, net.call(&to, &call)).await?;
        if let Some(partner) = verdict {
            self.note_partner(partner);
        }
        self.forget_proof(proof.nonce);
        drop((turn, proof));
        if verdict.is_none() {
            self.note_stranger(to.to_string());
            let is_host_of_another =
                *is_host && heard_at.lock().is_some_and(|at| at.elapsed() < HEARD_LASTS);
            let _ =
                net.call(&to, &ConfirmStranger { title: title.clone(), is_host_of_another }).await;
            return Err(Self::failure(format!("{to} uses another store than {title}")));
        }
        Ok(())
    }

    async fn write_proof(&self, challenger: u64) -> Result<Arc<Proof>> {
        self.try_sign().await?;
        let (proof, deadline) = (self.proof_for(challenger), Instant::now() + STORE_TIMEOUT);
        try_join_all(proof.objects.iter().map(|it| it.write(Evidence::AnswerOrObject, deadline)))
            .await?;
        Ok(proof)
    }

    fn proof_for(&self, challenger: u64) -> Arc<Proof> {
        let Inner { is_host, trials, attempts, unjudged, .. } = &*self.0;
        let kept = unjudged.lock().clone();
        if let Some(kept) = kept.as_ref().filter(|it| it.challengers.contains(&challenger)) {
            return kept.clone();
        }
        let mut challengers = Vec::from_iter(attempts.lock().keys().map(|(process, _)| *process));
        challengers.extend(kept.iter().flat_map(|it| &it.challengers).take(SERVERS_NAMED_MAX));
        let nonce = rand::random();
        let objects = self.stores(true).map(|store| trials.object(store, key_of(nonce))).collect();
        let proof = Arc::new(Proof { nonce, challengers, objects });
        if *is_host {
            *unjudged.lock() = Some(proof.clone());
            let this = self.clone();
            tokio::spawn(sleep(PROOF_LASTS).map(move |()| this.forget_proof(nonce)));
        }
        proof
    }

    fn forget_proof(&self, nonce: u128) {
        self.0.unjudged.lock().take_if(|proof| proof.nonce == nonce);
    }

    async fn try_sign(&self) -> Result<()> {
        let Some(sign) = self.0.trial_sign.lock().clone() else { return Ok(()) };
        let written = sign.write(Evidence::AnswerOrObject, Instant::now() + STORE_TIMEOUT).await;
        written.map_err(SignOfLife::explain_refusal)?;
        self.0.trial_sign.lock().take();
        Ok(())
    }

    async fn examine(self, call: ProveStore) -> Result<Option<Partner>> {
        let key = &key_of(call.nonce);
        // Another server's pings may be waiting for this.
        let _turn = match call.is_server {
            true => None,
            false => {
                Some(timeout(STORE_TIMEOUT, self.0.examinations.acquire()).await.map_err(|_| {
                    Error::unavailable(format!("{} has too many proofs to check", self.0.title))
                })?)
            }
        };
        let reads = self.stores(call.has_log_store).map(|store| {
            let get = move || store.get_confirmed(key);
            hedge_within(Some(&self.0.hedges), STORE_TIMEOUT, overdue_after(0), get)
        });
        let (found, ()) =
            try_join(try_join_all(reads), self.try_sign()).await.map_err(|cause| {
                Error::unavailable(format!("{} cannot use its store: {cause}", self.0.title))
            })?;
        if found.iter().all(Option::is_some) {
            self.note_partner(Partner { process: call.caller, is_server: call.is_server });
            self.0.strangers.lock().remove(&call.title);
            return Ok(Some(Partner { process: self.0.process, is_server: !self.0.is_host }));
        }
        Ok(None)
    }

    fn note_partner(&self, Partner { process, is_server }: Partner) {
        self.0.partners.insert(process, ());
        if is_server {
            let mut servers = self.0.servers.lock();
            servers.retain(|server| *server != process);
            servers.push_front(process);
            servers.truncate(SERVERS_NAMED_MAX);
        }
    }

    fn stores(&self, with_log_store: bool) -> impl Iterator<Item = &Arc<dyn Store>> {
        let log_store = self.0.log_store.as_ref().filter(|_| with_log_store);
        [&self.0.store].into_iter().chain(log_store)
    }

    fn note_stranger(&self, node: String) {
        let mut strangers = self.0.strangers.lock();
        strangers.retain(|_, at| at.elapsed() < STRANGER_LASTS);
        if (strangers.len() < STRANGERS_MAX || strangers.contains_key(&node))
            && strangers.insert(node.clone(), Instant::now()).is_none()
        {
            tracing::error!(node, hint = HINT, "refusing to work with a node on another store");
        }
    }

    fn strangers(&self) -> Vec<String> {
        let strangers = self.0.strangers.lock();
        let recent = strangers.iter().filter(|(_, at)| at.elapsed() < STRANGER_LASTS);
        recent.map(|(node, _)| node.clone()).collect()
    }
}

/// Gives up the turn if `call` takes long.
async fn keeping_briefly<T>(turn: &mut Option<impl Sized>, call: impl Future<Output = T>) -> T {
    let mut call = pin!(call);
    if let Ok(answer) = timeout(TURN_LASTS, &mut call).await {
        return answer;
    }
    *turn = None;
    call.await
}

/// Hosts learn of each other only from servers that have passed, and check each block that they
/// share against its hash. A proof for every pair of them would cost the square of their number.
///
/// A probe changes nothing on its host, and a sign of life concerns only the leases that its run already
/// has. They are how a host that cannot reach the store, and so can prove nothing, keeps its leases under
/// a server that it has not met.
pub(crate) fn needs_proof(name: &str) -> bool {
    ![ProveStore::NAME, ConfirmStranger::NAME, Probe::NAME, SignOfLife::NAME].contains(&name)
        && !name.starts_with("cache/")
}

pub(crate) fn processes_in(headers: &HeaderMap) -> impl Iterator<Item = u64> {
    let list = headers.get(PROCESS).and_then(|list| list.to_str().ok()).unwrap_or_default();
    list.split(',').take(1 + SERVERS_NAMED_MAX).filter_map(|process| process.parse().ok())
}

fn key_of(nonce: u128) -> String {
    format!("cluster/proofs/{nonce:032x}")
}

async fn challenge_strangers(
    State(this): State<SameStore>,
    request: Request,
    next: Next,
) -> Response {
    let has_passed = |process| process == this.0.process || this.0.partners.get(&process).is_some();
    if !request.headers().contains_key(PROCESS) || processes_in(request.headers()).any(has_passed) {
        return next.run(request).await;
    }
    let refusal = Error::unavailable("the caller has not proved that it uses the same store");
    ([(PROCESS, this.0.process.to_string())], Refusal::from(refusal)).into_response()
}
