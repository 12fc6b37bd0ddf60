//! What a leader tells a check about its shard, beyond the needs of its families.

use std::sync::Arc;

use forklog_core::{Error, ErrorKind, FamilyId, Result, ShardId, UploadId, offload};
use forklog_ledger::Reader;
use forklog_ledger::mirrors::{self, Mirror};
use forklog_ledger::pins::Pin;
use forklog_log::require_recorded_end;
use forklog_protocol::api::{BASES_SHARD, Problem};
use forklog_protocol::{call, while_wanted};
use forklog_tree::Chunks;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::cluster::later_packs::require_no_later_packs;
use crate::{Node, ShardLeader};

/// The part of a job's limit that an audit takes, half for its cache and half for the log's tail.
const AUDIT_SHARE: u64 = 16;
const LOGS_AT_ONCE: usize = 8;
const MIRRORS_AT_ONCE: usize = 256;

/// Asks what would keep a server that starts cold from opening the shard as it is now.
#[derive(Serialize, Deserialize)]
pub struct AuditLog {
    pub shard: ShardId,
    /// That takes a listing of the whole shard.
    pub with_packs: bool,
}
call!(AuditLog => Option<Error>, "server/audit-log", Binary, Admin);

#[derive(Serialize, Deserialize)]
pub struct HasPin {
    pub owner: FamilyId,
    pub user: UploadId,
}
call!(HasPin => bool, "server/has-pin", Binary, Admin, |c| [c.owner]);

/// Gives those of these mirrors that the bases' shard would not revoke.
#[derive(Serialize, Deserialize)]
pub struct FindUnlisted(Vec<Mirror>);
call!(FindUnlisted => Vec<Mirror>, "server/find-unlisted-mirrors", Binary, Admin);

/// What would keep a server from starting, or from opening these shards.
pub async fn problems(node: &Node, shards: Vec<ShardId>, with_packs: bool) -> Result<Vec<Problem>> {
    let problem = |at: String, Error { message, .. }| Problem { at, file: None, message };
    let opens = async {
        node.cluster.require_roster().await?;
        node.cluster.require_paired_buckets().await?;
        node.cluster.require_recorded(node.store_address.as_ref()).await
    };
    let mut problems = match opens.await {
        Err(refusal) if matches!(refusal.kind, ErrorKind::Corrupt | ErrorKind::Invalid) => {
            let remedy = refusal.hint.iter().map(|hint| format!("; {hint}"));
            let message = String::from_iter([refusal.message].into_iter().chain(remedy));
            vec![Problem { at: "cluster".into(), file: None, message }]
        }
        opens => opens.map(|()| Vec::new())?,
    };
    let audit = |shard| async move {
        match node.call(shard, &AuditLog { shard, with_packs }).await {
            // This is the answer of a shard that damage keeps closed.
            Err(damage) if damage.kind == ErrorKind::Corrupt => Ok((shard, Some(damage))),
            answer => answer.map(|damage| (shard, damage)),
        }
    };
    let mut audits = stream::iter(shards).map(audit).buffered(LOGS_AT_ONCE);
    while let Some((shard, damage)) = audits.try_next().await? {
        problems.extend(damage.map(|damage| problem(format!("shard {shard}"), damage)));
    }
    Ok(problems)
}

pub async fn audit_log(leader: Arc<ShardLeader>, call: AuditLog) -> Result<Option<Error>> {
    let audit = offload(async move {
        let node = &leader.node;
        let bytes = node.work.job_bytes_max() / AUDIT_SHARE;
        let _job = node.work.reserve(bytes).await?;
        leader.shard.audit(Chunks::new(node.packs.clone(), bytes / 2)).await?;
        require_recorded_end(node.store.clone(), call.shard).await?;
        if call.with_packs {
            leader.shard.unless_deposed(require_no_later_packs(node, call.shard)).await?;
            require_listed_mirrors(&leader).await?;
        }
        Ok(())
    });
    match while_wanted(audit).await {
        Err(damage) if damage.kind == ErrorKind::Corrupt => Ok(Some(damage)),
        audited => audited.map(|()| None),
    }
}

/// A mirror that has no session is in no family's needs. Yet if the bases' shard is of another moment
/// and does not list it, it outlasts its base's name and its base.
async fn require_listed_mirrors(leader: &ShardLeader) -> Result<()> {
    let mut after = None;
    loop {
        let page;
        (page, after) = mirrors::page(&leader.shard, after, MIRRORS_AT_ONCE).await?;
        if !page.is_empty() {
            // A mirror is closed before it is taken off the list, so this order meets no race.
            for mirror in leader.node.call(BASES_SHARD, &FindUnlisted(page)).await? {
                if mirrors::is_open(&leader.shard, &mirror).await? {
                    let base = mirror.base;
                    let message =
                        format!("it makes sessions from base {base}, which does not know of that");
                    return leader.confirmed(Err(Error::corrupt(message))).await;
                }
            }
        }
        if after.is_none() {
            return Ok(());
        }
    }
}

pub async fn find_unlisted(leader: Arc<ShardLeader>, call: FindUnlisted) -> Result<Vec<Mirror>> {
    let lists = call.0.iter().map(|mirror| mirrors::proxies_of(&leader.shard, mirror.base));
    let lists = leader.confirmed(try_join_all(lists).await).await?;
    let is_unlisted = |(mirror, list): &(Mirror, Vec<UploadId>)| {
        !list.iter().any(|proxy| proxy.family == mirror.proxy)
    };
    Ok(call.0.into_iter().zip(lists).filter(is_unlisted).map(|(mirror, _)| mirror).collect())
}

pub async fn has_pin(leader: Arc<ShardLeader>, HasPin { owner, user }: HasPin) -> Result<bool> {
    match leader.shard.row::<Pin>((owner, user)).await? {
        Some(_) => Ok(true),
        None => leader.confirmed(Ok(false)).await,
    }
}
