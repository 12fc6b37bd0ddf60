//! `cluster/overview`: how full the cluster is, who uses it and who waits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Namespace, NamespaceName, Result};
use forklog_ledger::quotas::Quota;
use forklog_protocol::api::{self, Backlog, Overview, ShowOverview};
use forklog_protocol::namespace;
use futures::future::{join, join_all};
use tokio::time::timeout;

use super::admission::now_ms;
use super::line::Length;
use super::places::Counts;
use super::{endings, policy, quotas};
use crate::Node;
use crate::handlers::namespaces::name_of;

const TEAMS_MAX: usize = 100;
/// The overview matters most in an outage, so it goes on without what needs the store.
const STORE_TIMEOUT: Duration = Duration::from_millis(400);

struct Usage {
    counts: Counts,
    lengths: BTreeMap<Namespace, Length>,
    now_ms: u64,
}

impl Node {
    /// How many calls wait for room at this server.
    pub fn waiting_calls(&self) -> usize {
        self.sharing.view.lock().line.calls()
    }
}

impl Usage {
    fn of(node: &Node) -> Self {
        let mut view = node.sharing.view.lock();
        view.refresh(node);
        Self {
            lengths: view.plan(node).lengths.clone(),
            counts: view.counts(node),
            now_ms: now_ms(node),
        }
    }

    fn backlog<'a>(&self, lengths: impl IntoIterator<Item = &'a Length>) -> Backlog {
        lengths.into_iter().fold(Backlog::default(), |sum, more| {
            let waited = self.now_ms.saturating_sub(more.since_ms) as f64 / 1e3;
            Backlog {
                calls: sum.calls + more.calls,
                leases: sum.leases + more.leases,
                longest_seconds: sum.longest_seconds.max(waited),
            }
        })
    }

    fn of_team(&self, team: Namespace, Quota { leases, weight }: Quota) -> api::Quota {
        let used = self.counts.get(&team).map_or(0, |count| count.leases());
        let waiting = self.backlog(self.lengths.get(&team));
        api::Quota { namespace: None, leases, weight, used, waiting }
    }
}

pub fn of_team(node: &Node, team: Namespace, name: NamespaceName, quota: Quota) -> api::Quota {
    api::Quota { namespace: Some(name.to_string()), ..Usage::of(node).of_team(team, quota) }
}

/// The names of `teams`. One that cannot be found out in time is given as its number.
pub async fn names_of(
    node: &Node,
    teams: impl Iterator<Item = Namespace>,
) -> BTreeMap<Namespace, String> {
    let teams = BTreeSet::from_iter(teams.filter(|team| *team != Namespace::ROOT));
    let name = async |team: Namespace| {
        let name = timeout(STORE_TIMEOUT, name_of(node, team)).await;
        (team, name.ok().and_then(Result::ok).unwrap_or_else(|| format!("#{}", team.0)))
    };
    join_all(teams.into_iter().map(name)).await.into_iter().collect()
}

pub async fn show(node: Arc<Node>, ShowOverview {}: ShowOverview) -> Result<Overview> {
    let caller = namespace()?;
    let refresh = timeout(STORE_TIMEOUT, quotas::refresh(&node));
    let (endings::Latest { mut endings, since }, _) =
        join(endings::of_cluster(&node, caller), refresh).await;
    let usage = Usage::of(&node);
    let quotas = node.sharing.view.lock().quotas.clone().unwrap_or_default();

    let known = usage.counts.keys().chain(usage.lengths.keys()).chain(quotas.by_namespace.keys());
    let visible = match caller {
        Namespace::ROOT => BTreeSet::from_iter(known.copied()),
        team => [team].into(),
    };
    let mut teams =
        Vec::from_iter(visible.into_iter().map(|it| (it, usage.of_team(it, quotas.of(it)))));
    teams.sort_by_key(|(_, team)| Reverse(team.used + team.waiting.leases));
    teams.truncate(TEAMS_MAX);

    let mut named = Vec::from_iter(teams.iter().map(|(team, _)| *team));
    named.extend(endings.iter().map(|it| it.lease.session.family.namespace()));
    let names = names_of(&node, named.into_iter()).await;
    for ending in endings.iter_mut().filter(|_| caller == Namespace::ROOT) {
        ending.namespace = names.get(&ending.lease.session.family.namespace()).cloned();
    }
    let named = |(team, quota)| api::Quota { namespace: names.get(&team).cloned(), ..quota };
    let capacity = node.hosts.capacity();
    Ok(Overview {
        capacity,
        used: usage.counts.values().map(|count| count.placed).sum(),
        kept: policy::kept(capacity),
        waiting: usage.backlog(usage.lengths.values()),
        hosts: node.hosts.summary(),
        teams: teams.into_iter().map(named).collect(),
        endings,
        endings_since: since,
    })
}
