//! Calls to hosts, by whichever route works.
//!
//! A call can wait for many seconds on a healthy host, so its own silence shows nothing. Instead,
//! when a call fails or a host has answered nothing for a while, one [check](check) is made for all
//! who wait. It asks the host directly, and through other servers. If only another server gets an
//! answer, every call to that host is sent again through it, which is safe since any call may be
//! repeated. Every answer names its host's run, and is reported to the failure detector.

mod check;
mod cuts;
mod patience;
mod replies;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use check::Finding;
use check::Link;
use forklog_core::{Error, Result};
use forklog_protocol::{Address, Call, HostAnswer, Net, call, while_wanted};
use parking_lot::Mutex;
use patience::Patience;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::host_liveness::HostLiveness;
use crate::{Node, Routes};

/// A call that waits causes a check once its host has been quiet for this long.
const QUIET_BEFORE_CHECK: Duration = Duration::from_millis(800);
const PATIENCE_IN_STORM: Duration = Duration::from_millis(1500);
/// How often a detour that is in use is checked, so that it ends soon after its partition.
const DETOUR_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Longer than the time from one check of a silent host to the next.
const ANSWER_LASTS: Duration = Duration::from_secs(3);
const ROUTES_PER_CALL_MAX: usize = 4;
const WITNESSES_MAX: usize = 2;
/// A link that nothing has used for this long is forgotten.
const IDLE_MAX: Duration = Duration::from_secs(60);

/// A call for a host that its sender cannot reach. It is never passed on again, so it cannot loop.
#[derive(Serialize, Deserialize)]
struct ToHost {
    host: Address,
    name: String,
    body: Bytes,
}
call!(ToHost => Bytes, "server/to-host", Binary, Admin);

pub fn register(routes: &mut Routes) {
    routes.on_any(|node, ToHost { host, name, body }| async move {
        if !HostAnswer::is_used_for(&name) || !node.hosts.has_address(&host) {
            return Err(Error::unavailable(format!("{} knows no host at {host}", node.name())));
        }
        while_wanted(node.net.0.send(&host, &name, body)).await
    });
}

/// What this server knows of its way to each host that it has called lately.
#[derive(Default)]
pub struct HostLinks {
    links: Mutex<BTreeMap<Address, Arc<Link>>>,
    tidied: Mutex<Option<Instant>>,
    patience: Arc<Patience>,
    pub replies: replies::Replies,
}

impl HostLinks {
    fn to(&self, host: &Address) -> Arc<Link> {
        let (mut links, mut tidied) = (self.links.lock(), self.tidied.lock());
        if tidied.is_none_or(|at| at.elapsed() > IDLE_MAX) {
            *tidied = Some(Instant::now());
            links.retain(|_, link| Arc::strong_count(link) > 1 || link.has_news_within(IDLE_MAX));
        }
        let new = || Link::new(host.clone(), self.patience.clone());
        links.entry(host.clone()).or_insert_with(new).clone()
    }
}

impl Node {
    /// Makes one attempt at a call to a host, through another server if this one cannot reach it.
    pub(crate) async fn call_host<C: Call>(&self, host: &Address, call: &C) -> Result<C::Reply> {
        let (link, body) = (self.host_links.to(host), C::WIRE.encode(call));
        let (mut route, dialer) = (link.route(), self.dialer());
        for _ in 0..ROUTES_PER_CALL_MAX {
            let via = route.borrow_and_update().clone();
            if via.is_some() && !link.was_checked_within(DETOUR_CHECK_INTERVAL) {
                link.start_check(&dialer, || self.witnesses(via.as_ref()));
            }
            let reply = tokio::select! {
                biased;
                reply = dialer.send(via.as_ref(), host, C::NAME, body.clone()) => reply,
                _ = route.changed() => continue,
                never = self.check_while_quiet(&link) => never,
            };
            if !reply.as_ref().is_err_and(Error::is_retryable) {
                link.note_answer(&dialer);
                return C::WIRE.decode(&reply?);
            }
            self.check(&link, Duration::ZERO).await;
            if *route.borrow() == via {
                return C::WIRE.decode(&reply?);
            }
        }
        Err(Error::unavailable(format!("no route to {host} lasts")))
    }

    /// Asks a host for its heartbeat by every route, unless a check has ended within `age`.
    pub(crate) async fn check_host(&self, host: &Address, age: Duration) -> Finding {
        self.check(&self.host_links.to(host), age).await
    }

    /// Whether the host has lately answered any call, however long that took.
    pub(crate) fn is_answering(&self, host: &Address) -> bool {
        self.host_links.to(host).has_answered_within(ANSWER_LASTS)
    }

    async fn check_while_quiet<T>(&self, link: &Arc<Link>) -> T {
        let began = Instant::now();
        loop {
            // A storm is known before its slow answers are.
            let patience = self.host_links.patience.get();
            let patience =
                if self.mounts.is_heavy() { patience.max(PATIENCE_IN_STORM) } else { patience };
            // A probe would wait behind a large answer, and a detour would fetch that one again.
            let news = link.last_news().max(self.net.0.last_bulk_from(&link.host));
            let quiet = news.map(|news| news + QUIET_BEFORE_CHECK.max(patience));
            match quiet.unwrap_or(began).max(began + patience) {
                due if due > Instant::now() => sleep_until(due).await,
                _ => drop(self.check(link, Duration::ZERO).await),
            }
        }
    }

    async fn check(&self, link: &Arc<Link>, age: Duration) -> Finding {
        let via = link.route().borrow().clone();
        link.check(age, &self.dialer(), || self.witnesses(via.as_ref())).await
    }

    fn dialer(&self) -> Dialer {
        Dialer { net: self.net.clone(), liveness: self.liveness.clone() }
    }

    /// A few other servers: the one in use, and then from a random one on, which spreads the detours.
    fn witnesses(&self, in_use: Option<&Address>) -> Vec<Address> {
        let mut others = self.servers();
        others.retain(|server| server != self.address());
        let start = self.env.random() as usize % others.len().max(1);
        others.rotate_left(start);
        others.sort_by_key(|server| Some(server) != in_use);
        others.truncate(WITNESSES_MAX);
        others
    }
}

/// Sends calls to hosts, and tells the failure detector which run has answered each.
#[derive(Clone)]
struct Dialer {
    net: Net,
    liveness: Arc<HostLiveness>,
}

impl Dialer {
    async fn send(
        &self,
        via: Option<&Address>,
        host: &Address,
        name: &str,
        body: Bytes,
    ) -> Result<Bytes> {
        let asked = Instant::now();
        let answer = match via {
            None => self.net.0.send(host, name, body).await?,
            Some(server) => {
                self.net
                    .call(server, &ToHost { host: host.clone(), name: name.into(), body })
                    .await?
            }
        };
        let HostAnswer { run, reply } = HostAnswer::decode(&answer)?;
        self.liveness.with(|detector, now| detector.on_answer(now, host, run, asked));
        reply
    }
}
