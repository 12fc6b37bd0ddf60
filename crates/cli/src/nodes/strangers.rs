//! What a node does about others that use another store, beyond refusing their calls.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use forklog_core::{Error, ErrorKind, Result};
use forklog_net::{Refusal, SameStore, Shallow};
use forklog_protocol::same_store::Greet;
use forklog_protocol::version::API_VERSION;
use forklog_protocol::{Address, Net};
use forklog_server::Node;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);

/// A server that is started on a copy, or on another cluster's prefix, looks right to clients.
/// It can tell: the hosts that name it work with another server, and it has no host of its own.
#[derive(Clone)]
pub struct Standing {
    pub same_store: SameStore,
    pub node: Arc<Node>,
}

impl Standing {
    pub fn is_astray(&self) -> bool {
        self.same_store.is_disowned() && !self.node.hears_a_host()
    }

    /// Sends clients on to their next server while this one is astray.
    pub fn guard(&self, routes: axum::Router) -> axum::Router {
        routes.route_layer((from_fn_with_state(self.clone(), refuse_while_astray), Shallow))
    }
}

async fn refuse_while_astray(
    State(standing): State<Standing>,
    request: Request,
    next: Next,
) -> Response {
    if standing.is_astray() && request.uri().path().starts_with(&format!("/v{API_VERSION}/")) {
        let message = "this server uses another store than the hosts that name it";
        return Refusal::from(SameStore::failure(message.into())).into_response();
    }
    next.run(request).await
}

/// The most that any server said of a host's store.
#[derive(PartialEq, Eq)]
pub enum Verdict {
    Unanswered,
    ProvedBy(Address),
}

/// Refuses a host's settings if they fail the proof, and pass it with no server.
pub async fn check_store(
    same_store: &SameStore,
    net: &Net,
    servers: &[Address],
    patience: Duration,
) -> Result<Verdict> {
    // The running host gives the whole trial its patience.
    let patience = GREETING_TIMEOUT.min(patience / 3);
    let outcome = greet_any(net, servers, patience).await;
    let _ = timeout(patience, same_store.tidy()).await;
    outcome
}

async fn greet_any(net: &Net, servers: &[Address], patience: Duration) -> Result<Verdict> {
    let greet = |to| async move { (to, timeout(patience, net.call(to, &Greet {})).await) };
    let (mut answers, mut outcome) =
        (FuturesUnordered::from_iter(servers.iter().map(greet)), Ok(Verdict::Unanswered));
    while let Some((server, answer)) = answers.next().await {
        match answer {
            Ok(Ok(())) => return Ok(Verdict::ProvedBy(Address::clone(server))),
            Ok(Err(failure)) if SameStore::is_failure(&failure) => {
                outcome = Err(Error { kind: ErrorKind::Invalid, ..failure });
            }
            _ => {}
        }
    }
    outcome
}
