//! Answers calls by name, after checking that the caller may make them.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_core::{Error, Namespace, NamespaceName, Result, offload};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

use crate::api::{ClusterStatus, PULL_KEY_PREFIX};
use crate::namespaces::confine;
use crate::{
    Access, Author, Call, Caller, FamilyToken, HostAnswer, Referral, Wire, by_author, in_namespace,
    namespace,
};

/// A call that a router answers.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Served {
    pub name: &'static str,
    pub wire: Wire,
    pub access: Access,
}

/// The refusal of a valid token with the wrong scope.
pub fn not_allowed(name: &str) -> Error {
    Error::denied(format!("this token does not allow `{name}`"))
}

pub struct Incoming<'a> {
    pub caller: Caller,
    pub name: &'a str,
    pub body: &'a [u8],
}

type Answer = BoxFuture<'static, Result<Bytes>>;
type Handler = Box<dyn Fn(Caller, Namespace, &[u8]) -> Result<Answer> + Send + Sync>;
type Resolver = Box<dyn Fn(NamespaceName) -> BoxFuture<'static, Result<Namespace>> + Send + Sync>;
type Vetter = Box<dyn Fn(FamilyToken) -> BoxFuture<'static, Result<()>> + Send + Sync>;

#[derive(Default)]
pub struct Router {
    handlers: BTreeMap<&'static str, (Served, Handler)>,
    resolver: Option<Resolver>,
    vetter: Option<Vetter>,
    host_run: Option<u64>,
}

impl Router {
    pub fn on<C, F>(&mut self, handler: impl Fn(C) -> F + Send + Sync + 'static) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        self.add(move |call: C| handler(call).map(encode::<C>).boxed())
    }

    /// As [`Self::on`], for a handler that computes much and changes nothing. It runs on the threads
    /// for such work, and is dropped if its caller goes away.
    pub fn on_work<C, F>(&mut self, handler: impl Fn(C) -> F + Send + Sync + 'static) -> &mut Self
    where
        C: Call,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        self.add(move |call: C| {
            let work = handler(call).map(encode::<C>);
            async { while_wanted(offload(in_namespace(namespace().ok(), work))).await }.boxed()
        })
    }

    /// Without this, it refuses every token that names a namespace.
    pub fn resolve_namespaces<F>(
        &mut self,
        resolve: impl Fn(NamespaceName) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Namespace>> + Send + 'static,
    {
        self.resolver = Some(Box::new(move |name| resolve(name).boxed()));
    }

    /// Has `vet` pass each call that is made with a family's token.
    pub fn vet_family_tokens<F>(&mut self, vet: impl Fn(FamilyToken) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.vetter = Some(Box::new(move |token| vet(token).boxed()));
    }

    /// Makes this a host's router, which names its run in each [`HostAnswer`]. A shim is passed some
    /// calls under the same names, and answers them plainly.
    pub fn answer_as_run(&mut self, run: u64) {
        self.host_run = Some(run);
    }

    fn add<C: Call>(&mut self, handler: impl Fn(C) -> Answer + Send + Sync + 'static) -> &mut Self {
        let checked: Handler = Box::new(move |caller, namespace, body| {
            let call: C = C::WIRE.decode(body)?;
            match caller {
                Caller::Team { .. } if caller.has(C::ACCESS) => confine(&call, namespace)?,
                _ if caller.may(C::ACCESS, &call.families()) => {}
                _ => return Err(not_allowed(C::NAME)),
            }
            if caller != Caller::Admin
                && call.import_key().is_some_and(|it| it.starts_with(PULL_KEY_PREFIX))
            {
                return Err(Error::denied(format!(
                    "keys that start with {PULL_KEY_PREFIX:?} are for pulls"
                )));
            }
            Ok(handler(call))
        });
        let served = Served { name: C::NAME, wire: C::WIRE, access: C::ACCESS };
        let earlier = self.handlers.insert(C::NAME, (served, checked));
        assert!(earlier.is_none(), "two handlers for {}", C::NAME);
        self
    }

    /// Every call that it answers.
    pub fn calls(&self) -> impl Iterator<Item = Served> {
        self.handlers.values().map(|(served, _)| *served)
    }

    /// The handler runs to its end even if the caller goes away, so none is cut off halfway. It can
    /// mark the parts that may be cut off with [`while_wanted`].
    pub async fn answer(&self, incoming: Incoming<'_>) -> Result<Bytes> {
        self.answer_to(Author::of(incoming.caller, Default::default), incoming).await
    }

    /// As [`Self::answer`], where it matters which token the caller has.
    pub async fn answer_to(&self, author: Author, incoming: Incoming<'_>) -> Result<Bytes> {
        if let (Caller::Family(token), Some(vet)) = (incoming.caller, &self.vetter) {
            vet(token).await?;
        }
        let namespace = match (incoming.caller, &self.resolver) {
            // It tells nothing of any namespace, and must be answered when the store is down.
            (Caller::Team { .. }, Some(_)) if incoming.name == ClusterStatus::NAME => {
                Namespace::ROOT
            }
            (Caller::Team { namespace, .. }, Some(resolve)) => resolve(namespace).await?,
            (Caller::Team { .. }, None) => return Err(not_allowed(incoming.name)),
            _ => Namespace::ROOT,
        };
        self.answer_in(namespace, author, incoming).await
    }

    /// As [`Self::answer`], for the calls that a handler makes in its own caller's namespace.
    pub async fn answer_in(
        &self,
        namespace: Namespace,
        author: Author,
        incoming: Incoming<'_>,
    ) -> Result<Bytes> {
        let Incoming { caller, name, body } = incoming;
        let unknown = || Error::invalid(format!("this node has no call named {name:?}"));
        let (_, handler) = self.handlers.get(name).ok_or_else(unknown)?;
        let answer = in_namespace(Some(namespace), handler(caller, namespace, body)?);
        let answer = Referral::carried(by_author(Some(author), answer));
        let gone = CancellationToken::new();
        let _on_drop = gone.clone().drop_guard();
        let reply = match tokio::spawn(CALLER_GONE.scope(gone, answer)).await {
            Ok(reply) => reply,
            Err(error) if error.is_panic() => {
                Err(Error::internal(format!("`{name}` failed: {error}")))
            }
            Err(_) => return Err(Error::unavailable("the node is shutting down")),
        };
        match self.host_run.filter(|_| HostAnswer::is_used_for(name)) {
            Some(run) => Ok(HostAnswer { run, reply }.encode()),
            None => reply,
        }
    }
}

fn encode<C: Call>(reply: Result<C::Reply>) -> Result<Bytes> {
    Ok(C::WIRE.encode(&reply?))
}

tokio::task_local! {
    static CALLER_GONE: CancellationToken;
}

/// Drops `work` as soon as the caller of the current handler has gone away. It must be awaited on
/// the handler's own task. On any other task there is no caller to watch, and `work` runs to its end.
pub async fn while_wanted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let gone = CALLER_GONE.try_with(CancellationToken::clone).unwrap_or_default();
    let outcome = gone.run_until_cancelled(work).await;
    outcome.unwrap_or_else(|| Err(Error::unavailable("the caller has gone away")))
}
