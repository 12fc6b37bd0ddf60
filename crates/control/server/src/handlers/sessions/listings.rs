//! Looking at sessions, bases and history.

use std::sync::Arc;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{ErrorKind, Position, Result, SessionId, ShardId};
use forklog_ledger::history::{self, Cause, Record};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::{endings, families, leases, stalls};
use forklog_log::View;
use forklog_protocol::api::*;
use forklog_protocol::{call, namespace};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::handlers::leases::activity::commands_of;
use crate::handlers::limits;
use crate::handlers::namespaces::name_to_show;
use crate::{Node, Routes, ShardLeader};

/// Most shards of a small cluster are nearly empty, so several are asked at once.
const SHARDS_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
struct ListShard {
    shard: ShardId,
    labels: Labels,
    after: Option<SessionId>,
    limit: usize,
}
call!(ListShard => SessionPage, "server/list", Binary, Admin);

pub fn register(routes: &mut Routes) {
    routes.on_any(list).on_leader_of(|_, call: &ListShard| Ok(call.shard), list_shard);
    routes.on_leader(show).on_leader(show_lease).on_leader(log).on_leader(graph);
}

pub async fn list(node: Arc<Node>, call: ListSessions) -> Result<SessionPage> {
    limits::check_labels(&call.labels)?;
    let limit = limits::page_size(call.limit)?;
    let mut shards = node.all_shards().await?;
    shards.retain(|shard| call.after.is_none_or(|after| *shard >= after.shard()));
    let (_turn, mut sessions) = (node.pages.list().await?, Vec::new());
    for shards in shards.chunks(SHARDS_AT_ONCE) {
        let ask = |&shard| {
            let after = call.after.filter(|after| after.shard() == shard);
            let (node, labels) = (&node, call.labels.clone());
            async move { node.call(shard, &ListShard { shard, labels, after, limit }).await }
        };
        for page in try_join_all(shards.iter().map(ask)).await? {
            sessions.extend(page.sessions);
            if sessions.len() > limit {
                sessions.truncate(limit);
                return Ok(SessionPage { next: Some(sessions[limit - 1].session), sessions });
            } else if page.next.is_some() {
                return Ok(SessionPage { sessions, next: page.next });
            }
        }
    }
    Ok(SessionPage { sessions, next: None })
}

/// A page of one shard's sessions, for a caller that goes on past a shard that fails.
pub async fn list_in(node: &Node, shard: ShardId, after: Option<SessionId>) -> Result<SessionPage> {
    let call = ListShard { shard, labels: Labels::new(), after, limit: limits::page_size(None)? };
    node.call(shard, &call).await
}

async fn list_shard(leader: Arc<ShardLeader>, call: ListShard) -> Result<SessionPage> {
    let read = async {
        let view = leader.shard.view();
        let (found, next) =
            sessions::list(&view, namespace()?, &call.labels, call.after, call.limit).await?;
        Ok(SessionPage { sessions: describe_all(&leader, &view, found).await?, next })
    };
    leader.page(call.limit, read, |page| page.sessions.len()).await
}

async fn show(leader: Arc<ShardLeader>, call: Show) -> Result<SessionInfo> {
    let view = leader.shard.view();
    let read = async {
        let info = describe(&leader, &view, sessions::get(&view, call.session).await?).await?;
        let startup = forklog_ledger::startup::of(&view, call.session).await?;
        let default_network =
            forklog_ledger::limits::of(&view, info.session).await?.defaults.network;
        Ok(SessionInfo {
            default_network,
            startup: Some(startup).filter(|it| !it.is_empty()),
            ..info
        })
    };
    leader.confirmed(read.await).await
}

async fn show_lease(leader: Arc<ShardLeader>, ShowLease { lease }: ShowLease) -> Result<LeaseInfo> {
    let view = leader.shard.view();
    let read = async {
        let (mut commands, mut live, mut silent, mut draining) = (None, false, false, false);
        let mut left_behind = None;
        let (host, position, ended) = match leases::current(&view, lease).await {
            Ok((session, holder)) => {
                commands = commands_of(&leader.node, lease, &holder.host.address).await;
                live = leader.shows_live(&session).await?;
                silent = leader.is_silent(lease, &holder.host).await;
                draining = leader.node.hosts.is_draining(&holder.host);
                (Some(holder.host.name), Some(session.head), None)
            }
            Err(error) if error.kind == ErrorKind::Fenced => {
                let (cause, host) = endings::of(&view, lease).await?;
                left_behind = endings::left_behind(&view, lease).await?;
                (host, leases::last_saved(&view, lease).await?, Some(LeaseEnd { cause }))
            }
            Err(error) => return Err(error),
        };
        let session = lease.session;
        Ok(LeaseInfo {
            lease,
            session,
            host,
            position,
            live,
            silent,
            draining,
            ended,
            left_behind,
            commands,
        })
    };
    leader.confirmed(read.await).await
}

async fn log(leader: Arc<ShardLeader>, call: Log) -> Result<LogPage> {
    let limit = limits::page_size(call.limit)? as u64;
    let read = async {
        let view = leader.shard.view();
        let session = sessions::get(&view, call.session).await?;
        let last = session.resolve(call.from.map_or(When::Saved, When::Exactly))?.position;
        let first = Position(last.0.saturating_sub(limit - 1)).max(session.oldest);
        let records = history::records(&view, session.id, first, last).await?;
        let records = records.into_iter().rev().map(|it| describe_record(&session, it)).collect();
        let next = (first > session.oldest).then(|| Position(first.0 - 1));
        Ok(LogPage { session: session.id, records, next })
    };
    leader.page(limit as usize, read, |page| page.records.len()).await
}

async fn graph(leader: Arc<ShardLeader>, call: Graph) -> Result<GraphPage> {
    let limit = limits::page_size(call.limit)?;
    let read = async {
        let view = leader.shard.view();
        let family = sessions::get(&view, call.session).await?.id.family;
        let found = sessions::of_family(&view, family, call.after, limit).await?;
        let next = found.get(limit - 1).map(|last| last.id);
        let mut edges = Vec::new();
        for session in &found {
            let start = session.parent.map(|parent| parent.position);
            edges.extend(history::links(&view, session.id).await?.into_iter().map(|link| Edge {
                from: link.to,
                to: Point { session: session.id, position: link.at },
                kind: if Some(link.at) == start { RecordKind::Fork } else { RecordKind::Merge },
            }));
        }
        Ok(GraphPage { sessions: describe_all(&leader, &view, found).await?, edges, next })
    };
    leader.page(limit, read, |page| page.sessions.len().max(page.edges.len())).await
}

async fn describe_all(
    leader: &ShardLeader,
    view: &View,
    found: Vec<Session>,
) -> Result<Vec<SessionInfo>> {
    try_join_all(found.into_iter().map(|session| describe(leader, view, session))).await
}

async fn describe(leader: &ShardLeader, view: &View, session: Session) -> Result<SessionInfo> {
    let lease = session.lease();
    let live = leader.shows_live(&session).await?;
    // A lease's id lets a program enter its mount, which may yet move with no regard for its writes.
    let holder = session.holder.filter(|_| leader.holders.try_to_name(lease));
    // An earlier leader may have granted a lease that it never delivered.
    let is_unclaimed = !live && leader.holders.last_sign(lease).is_none();
    let is_heard =
        |host| leader.node.hosts.last_heard(host).is_some_and(|at| at.elapsed() < LEASE_TERM);
    let is_undelivered = holder
        .as_ref()
        .is_some_and(|it| is_unclaimed && it.acquired == session.head && is_heard(&it.host));
    let holder = holder.filter(|_| !is_undelivered);
    Ok(SessionInfo {
        session: session.id,
        base: families::get(view, session.id.family).await?.base,
        namespace: name_to_show(&leader.node, session.id.family).await?,
        parent: session.parent,
        position: session.head,
        oldest: session.oldest,
        epoch: session.epoch,
        holder: holder.map(|holder| HolderInfo { host: holder.host.name, lease, live }),
        labels: session.labels,
        limits: forklog_ledger::limits::of(view, session.id).await?.in_force(),
        default_network: None,
        startup: None,
        created: session.created,
        touched: session.touched,
        past_outage_seconds: stalls::total(view, session.id).await?.as_secs_f64(),
    })
}

fn describe_record(session: &Session, Record { position, cause, time, .. }: Record) -> RecordInfo {
    let plain = |kind| RecordInfo { position, kind, time, from: None, epoch: None, policy: None };
    match cause {
        Cause::Created => plain(RecordKind::Create),
        Cause::Forked => RecordInfo { from: session.parent, ..plain(RecordKind::Fork) },
        Cause::Saved(epoch) => RecordInfo { epoch: Some(epoch), ..plain(RecordKind::Sync) },
        Cause::Merged { source, policy } => {
            RecordInfo { from: Some(source), policy: Some(*policy), ..plain(RecordKind::Merge) }
        }
        Cause::RolledBack(position) => {
            let from = Some(Point { session: session.id, position });
            RecordInfo { from, ..plain(RecordKind::RollBack) }
        }
    }
}
