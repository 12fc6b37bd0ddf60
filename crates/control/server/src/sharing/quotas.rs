//! `quota` and `set-quota`, and the copy of all quotas that each server keeps.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Namespace, NamespaceName, Result};
use forklog_ledger::keys::Scope;
use forklog_ledger::quotas::{self, Quota, Quotas};
use forklog_ledger::{Reader, finish, namespaces};
use forklog_protocol::api::{self, BASES_SHARD, SetQuota, ShowQuota};
use forklog_protocol::{Attempt, call, namespace};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{overview, reports};
use crate::handlers::NO_FAMILY_LOCK;
use crate::{Node, Routes, ShardLeader};

const WEIGHT_MAX: u32 = 10_000;
/// A server that missed the news of a change learns of it within this time.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const NEWS_TIMEOUT: Duration = Duration::from_millis(700);

/// Answers with the quotas, unless they still have this revision.
#[derive(Serialize, Deserialize)]
struct FetchQuotas(u64);
call!(FetchQuotas => Option<Quotas>, "server/fetch-quotas", Binary, Admin);

#[derive(Serialize, Deserialize)]
struct NewQuotas(Quotas);
call!(NewQuotas => (), "server/new-quotas", Binary, Admin);

/// Unlike a token, a question about a name gives it no number.
#[derive(Serialize, Deserialize)]
struct LookUpQuota(NamespaceName);
call!(LookUpQuota => Option<(Namespace, Quota)>, "server/look-up-quota", Binary, Admin);

pub fn register(routes: &mut Routes) {
    routes.on_any(show).on_attempt(|_: &SetQuota| Scope::Shard, set).on_any(receive);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), fetch);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), look_up);
}

/// Only a server's first call for any team can wait for another server.
pub async fn of(node: &Node, namespace: Namespace) -> Result<Quota> {
    if namespace == Namespace::ROOT {
        return Ok(Quota::default());
    }
    if node.sharing.view.lock().quotas.is_none() {
        Box::pin(refresh(node)).await?;
    }
    Ok(node.sharing.view.lock().quota_of(namespace))
}

pub async fn keep_fresh(node: &Node) {
    let has_teams = || {
        let view = node.sharing.view.lock();
        view.quotas.is_some() || view.counts(node).keys().any(|it| *it != Namespace::ROOT)
    };
    loop {
        sleep(REFRESH_INTERVAL).await;
        if has_teams() {
            let _ = timeout(REFRESH_INTERVAL, refresh(node)).await;
        }
    }
}

pub async fn refresh(node: &Node) -> Result<()> {
    let revision = |quotas: &Option<Quotas>| quotas.as_ref().map(|it| it.revision);
    let known = revision(&node.sharing.view.lock().quotas);
    let fetched = node.call(BASES_SHARD, &FetchQuotas(known.unwrap_or(0))).await?;
    learn(node, fetched.unwrap_or_default());
    Ok(())
}

fn learn(node: &Node, quotas: Quotas) {
    let mut view = node.sharing.view.lock();
    if view.quotas.as_ref().is_none_or(|known| known.revision < quotas.revision) {
        view.set_quotas(quotas);
    }
}

async fn receive(node: Arc<Node>, NewQuotas(quotas): NewQuotas) -> Result<()> {
    learn(&node, quotas);
    Ok(())
}

/// That nothing has changed is not confirmed, so an idle cluster makes no request to its store.
async fn fetch(
    leader: Arc<ShardLeader>,
    FetchQuotas(known): FetchQuotas,
) -> Result<Option<Quotas>> {
    let view = leader.shard.view();
    match quotas::revision(&view).await? == known {
        true => Ok(None),
        false => leader.confirmed(quotas::all(&view).await).await.map(Some),
    }
}

async fn look_up(
    leader: Arc<ShardLeader>,
    call: LookUpQuota,
) -> Result<Option<(Namespace, Quota)>> {
    let view = leader.shard.view();
    let read = async {
        let Some(team) = view.row::<Namespace>(call.0).await? else { return Ok(None) };
        Ok(Some((team, view.row::<quotas::QuotaRow>(team).await?.unwrap_or_default().quota)))
    };
    leader.confirmed(read.await).await
}

async fn show(node: Arc<Node>, ShowQuota { namespace: name }: ShowQuota) -> Result<api::Quota> {
    let (caller, found) = (namespace()?, node.call(BASES_SHARD, &LookUpQuota(name)).await?);
    // No family has the number `END`, so a name that was never used shows no leases.
    let (team, quota) = found.unwrap_or((Namespace::END, Quota::default()));
    if caller != Namespace::ROOT && caller != team {
        return Err(Error::denied(format!("{name} is not this token's namespace")));
    }
    let used = reports::fresh_counts(&node).await?.get(&team).map_or(0, |count| count.leases());
    Ok(api::Quota { used, ..overview::of_team(&node, team, name, quota) })
}

async fn set(leader: Arc<ShardLeader>, call: SetQuota, attempt: Attempt) -> Result<api::Quota> {
    if call.weight.is_some_and(|weight| !(1..=WEIGHT_MAX).contains(&weight)) {
        return Err(Error::invalid(format!("a weight is from 1 to {WEIGHT_MAX}")));
    } else if call.unlimited && call.leases.is_some() {
        return Err(Error::invalid("a quota cannot have both `leases` and `unlimited`"));
    }
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    let outcome = async {
        let team = namespaces::find_or_add(&mut txn, call.namespace).await?;
        let change = |quota: &mut Quota| {
            quota.leases = call.leases.or(quota.leases).filter(|_| !call.unlimited);
            quota.weight = call.weight.unwrap_or(quota.weight);
        };
        let now = leader.node.env.now();
        quotas::change(&mut txn, team, attempt.series, now, change).await.map(|()| team)
    }
    .await;
    let (team, node) = (finish(txn, outcome).await?, &leader.node);
    let news = NewQuotas(leader.confirmed(quotas::all(&leader.shard.view()).await).await?);
    let (peers, quota) = (node.peers(), news.0.of(team));
    learn(node, news.0.clone());
    join_all(peers.iter().map(|peer| timeout(NEWS_TIMEOUT, node.net.call(peer, &news)))).await;
    Ok(overview::of_team(node, team, call.namespace, quota))
}
