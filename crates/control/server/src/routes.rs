//! Takes each call to the leader of its shard, in at most one hop.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, ErrorKind, Namespace, NamespaceName, Result, ShardId};
use forklog_protocol::{Address, Call, FamilyToken, Referral, Router, while_wanted};
use forklog_protocol::{author, by_author, in_namespace, namespace};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use tokio::time::sleep;

use crate::forwarding::Forward;
use crate::{Node, ShardLeader};

/// When a leader cannot be reached, waiting for its successor beats the caller's backing off.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(1200);

pub type LeaderHandler =
    Box<dyn Fn(Arc<ShardLeader>, &[u8]) -> Result<BoxFuture<'static, Result<Bytes>>> + Send + Sync>;

/// Where handlers are registered.
pub struct Routes {
    node: Arc<Node>,
    router: Router,
    leader_handlers: BTreeMap<&'static str, LeaderHandler>,
}

impl Routes {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        Self { node, router: Router::default(), leader_handlers: BTreeMap::new() }
    }

    /// Answers on whichever server gets the call.
    pub fn on_any<C, F>(
        &mut self,
        handler: impl Fn(Arc<Node>, C) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let node = self.node.clone();
        self.router.on(move |call| handler(node.clone(), call).map_err(Error::on_a_server));
        self
    }

    /// As [`Self::on_any`], for work on trees that only reads. See [`Router::on_work`].
    pub fn on_work<C, F>(
        &mut self,
        handler: impl Fn(Arc<Node>, C) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let node = self.node.clone();
        self.router.on_work(move |call| handler(node.clone(), call).map_err(Error::on_a_server));
        self
    }

    /// Answers on the leader of [`Call::shard`].
    pub fn on_leader<C, F>(
        &mut self,
        handler: impl Fn(Arc<ShardLeader>, C) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let unroutable = || Error::invalid(format!("`{}` names no shard", C::NAME));
        self.on_leader_of(move |_, call: &C| call.shard().ok_or_else(unroutable), handler)
    }

    /// Answers on the leader of the shard that `choose` gives.
    pub fn on_leader_of<C, F>(
        &mut self,
        choose: impl Fn(&Node, &C) -> Result<ShardId> + Send + Sync + 'static,
        handler: impl Fn(Arc<ShardLeader>, C) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        self.on_leader_marking(choose, |_, _, _| {}, handler)
    }

    /// As [`Self::on_leader_of`], but `mark` may change the call each time that it is passed on.
    pub(crate) fn on_leader_marking<C, F>(
        &mut self,
        choose: impl Fn(&Node, &C) -> Result<ShardId> + Send + Sync + 'static,
        mark: fn(&Node, &mut C, is_resent: bool),
        handler: impl Fn(Arc<ShardLeader>, C) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let handler = Arc::new(move |leader: Arc<ShardLeader>, call| {
            // Unboxed, it would take three times its size, even in a call that is only passed on. Tens of
            // thousands of calls wait in an outage.
            let (shard, reply) = (leader.shard.clone(), Box::pin(handler(leader, call)));
            async move { shard.unless_deposed(reply).await }
        });
        let typed = handler.clone();
        let untyped: LeaderHandler = Box::new(move |leader, body| {
            // The server that sent it could read it.
            let too_old =
                |cause| Error::too_old(format!("the leader cannot read the call: {cause}"));
            let reply = typed(leader, C::WIRE.decode(body).map_err(too_old)?);
            Ok(reply.map(|reply| Ok(C::WIRE.encode(&reply?))).boxed())
        });
        self.leader_handlers.insert(C::NAME, untyped);
        self.on_any(move |node, mut call| {
            let (shard, handler) = (choose(&node, &call), handler.clone());
            async move {
                let mut is_resent = false;
                let body = || {
                    mark(&node, &mut call, std::mem::replace(&mut is_resent, true));
                    C::WIRE.encode(&call)
                };
                // Hanging up in turn tells the leader that the caller has gone.
                let shard = shard?;
                match while_wanted(reach_leader::<C>(&node, shard, body)).await? {
                    Reached::Here(leader) => {
                        mark(&node, &mut call, is_resent);
                        handler(leader, call).await
                    }
                    Reached::Answered(reply, leader) => {
                        Referral { shard, leader }.give();
                        Ok(reply)
                    }
                }
            }
        })
    }

    pub(crate) fn resolve_namespaces<F>(
        &mut self,
        resolve: impl Fn(Arc<Node>, NamespaceName) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Namespace>> + Send + 'static,
    {
        let node = self.node.clone();
        self.router.resolve_namespaces(move |name| resolve(node.clone(), name));
    }

    pub(crate) fn vet_family_tokens<F>(
        &mut self,
        vet: impl Fn(Arc<Node>, FamilyToken) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let node = self.node.clone();
        self.router.vet_family_tokens(move |token| vet(node.clone(), token));
    }

    pub(crate) fn finish(mut self) -> Router {
        self.on_any(answer_forward);
        let first = self.node.leader_handlers.set(self.leader_handlers).is_ok();
        assert!(first, "a node has one set of routes");
        self.router
    }
}

async fn answer_forward(node: Arc<Node>, call: Forward) -> Result<Result<Bytes>> {
    let Forward { shard, revision, namespace, author, name, body } = call;
    node.cluster.catch_up(revision).await;
    let moving = || Error::unavailable(format!("shard {shard} is moving to another server"));
    let leader = term_for(&node, shard, &name).await?.ok_or_else(moving)?;
    Ok(in_namespace(namespace, by_author(author, answer_here(&node, leader, &name, &body))).await)
}

pub async fn call_leader<C: Call>(node: &Node, shard: ShardId, call: &C) -> Result<C::Reply> {
    match reach_leader::<C>(node, shard, || C::WIRE.encode(call)).await? {
        Reached::Here(leader) => {
            // On a task of its own, like any handler, so that it is never cut off halfway.
            let answer = answer_here(node, leader, C::NAME, &C::WIRE.encode(call));
            let answer = in_namespace(namespace().ok(), answer);
            let failed = |error| Error::internal(format!("`{}` failed: {error}", C::NAME));
            C::WIRE.decode(&tokio::spawn(answer).await.map_err(failed)??)
        }
        Reached::Answered(reply, _) => Ok(reply),
    }
}

fn answer_here(
    node: &Node,
    leader: Arc<ShardLeader>,
    name: &str,
    body: &[u8],
) -> BoxFuture<'static, Result<Bytes>> {
    let unknown = || Error::too_old(format!("the leader answers no call named {name:?}"));
    let handler = node.leader_handlers.get().and_then(|handlers| handlers.get(name));
    let answer = handler.ok_or_else(unknown).and_then(|handler| handler(leader, body));
    answer.unwrap_or_else(|error| std::future::ready(Err(error)).boxed())
}

/// A shard that does not open may do so at the next try, or once it is repaired. A host would take
/// any other answer than `Unavailable` for the end of its lease, and drop its unsaved writes. A client
/// would take the store's refusal for that of its call, of which an earlier copy may have applied.
async fn term_for(node: &Node, shard: ShardId, call: &str) -> Result<Option<Arc<ShardLeader>>> {
    node.cluster.term_of(shard).await.map_err(|error| match error.kind {
        ErrorKind::Corrupt | ErrorKind::NotFound if !call.starts_with("host/") => error,
        _ => Error { kind: ErrorKind::Unavailable, ..error },
    })
}

enum Reached<R> {
    Here(Arc<ShardLeader>),
    Answered(R, Address),
}

async fn reach_leader<C: Call>(
    node: &Node,
    shard: ShardId,
    mut body: impl FnMut() -> Bytes,
) -> Result<Reached<C::Reply>> {
    let cluster = &node.cluster;
    loop {
        if let Some(leader) = term_for(node, shard, C::NAME).await? {
            return Ok(Reached::Here(leader));
        }
        cluster.check_is_not_left_behind()?;
        let roster = cluster.roster();
        let (leader_name, leader) = roster
            .leader_name(shard)
            .zip(roster.leader_of(shard))
            .ok_or_else(|| Error::unavailable(format!("shard {shard} has no leader")))?;
        let (namespace, name, body) = (namespace().ok(), C::NAME.to_owned(), body());
        let (revision, author) = (roster.revision, author().ok());
        let forward = Forward { shard, revision, namespace, author, name, body };
        let send = async {
            let reply = node.forward(leader, forward).await;
            if reply.as_ref().is_err_and(Error::is_retryable) {
                sleep(SUCCESSOR_TIMEOUT).await;
            }
            reply?
        };
        tokio::select! {
            biased;
            reply = send => {
                return Ok(Reached::Answered(C::WIRE.decode(&reply?)?, leader.address.clone()));
            }
            // A failed leader never answers, so the call follows the shard.
            () = cluster.until(|now| now.leader_of(shard) != Some(leader)) => {}
            error = cluster.parting_from(leader_name) => return Err(error),
        }
    }
}
