//! `du`: what the stored bytes belong to.
//!
//! Forks share nearly everything, so bytes count for whoever wrote them. A session is given its
//! records' edits, and the uploads that it is the first to name. What deleted sessions left goes to
//! the oldest of their family. It reads each shard's rows and lists its packs, and reads no tree.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::{BaseId, FamilyId, Namespace, Reservation, Result, ShardId, UploadId, offload};
use forklog_ledger::Reader;
use forklog_ledger::families::Family;
use forklog_ledger::history::Record;
use forklog_ledger::scan::{Kind, Scan};
use forklog_ledger::sessions::{self, Session};
use forklog_log::View;
use forklog_protocol::api::{BASES_SHARD, DiskUsage, Labels, Usage, UsageGroup};
use forklog_protocol::{call, namespace, while_wanted};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::handlers::namespaces::name_of;
use crate::{Node, Routes, ShardLeader};

const GROUPS_MAX: usize = 1000;
/// A group may span shards, so each reports more than are listed in the end.
const GROUPS_PER_SHARD_MAX: usize = 16 * GROUPS_MAX;
/// The work that one starts on its shards takes memory even while it waits for the budget.
const CALLS_AT_ONCE: usize = 8;
const SHARDS_AT_ONCE: usize = 8;
const PAGE_SESSIONS: usize = 1024;
const FIRST_RESERVATION_BYTES: u64 = 8 << 20;
/// What a group takes in memory, besides its name.
const GROUP_BYTES: usize = 128;

#[derive(Clone, Serialize, Deserialize)]
enum By {
    Base,
    Family,
    Namespace,
    Label(String),
}

#[derive(Serialize, Deserialize)]
struct ShardUsage(ShardId, Namespace, By);
call!(ShardUsage => Usage, "server/usage", Binary, Admin);

pub fn register(routes: &mut Routes) {
    let turns = Arc::new(Semaphore::new(CALLS_AT_ONCE));
    routes.on_any(move |node, call| usage(node, turns.clone(), call));
    routes.on_leader_of(|_, call: &ShardUsage| Ok(call.0), shard_usage);
}

async fn usage(
    node: Arc<Node>,
    turns: Arc<Semaphore>,
    DiskUsage { by }: DiskUsage,
) -> Result<Usage> {
    let _turn =
        while_wanted(async { Ok(turns.acquire().await.expect("it is never closed")) }).await?;
    let by = match by.as_deref() {
        None | Some("base") => By::Base,
        Some("family") => By::Family,
        Some("namespace") => By::Namespace,
        Some(label) => By::Label(label.strip_prefix("label=").unwrap_or(label).to_owned()),
    };
    let (namespace, node, mut tally) = (namespace()?, &node, Tally::default());
    let calls =
        node.all_shards().await?.into_iter().map(|it| ShardUsage(it, namespace, by.clone()));
    let asks = stream::iter(Vec::from_iter(calls));
    let mut answers =
        asks.map(|call| async move { node.call(call.0, &call).await }).buffered(SHARDS_AT_ONCE);
    let mut bytes = 0;
    while let Some(usage) = while_wanted(answers.try_next()).await? {
        bytes += usage.bytes;
        usage.groups.into_iter().for_each(|group| _ = tally.add(group));
    }
    let mut groups = tally.largest(GROUPS_MAX).groups;
    // The shards know only the numbers of namespaces.
    for name in groups.iter_mut().filter_map(|group| group.name.as_mut()) {
        if let (By::Namespace, Ok(number)) = (&by, name.parse()) {
            *name = name_of(node, Namespace(number)).await?;
        }
    }
    Ok(Usage { bytes, groups })
}

async fn shard_usage(
    leader: Arc<ShardLeader>,
    ShardUsage(_, namespace, by): ShardUsage,
) -> Result<Usage> {
    while_wanted(offload(async move {
        let job = leader.node.work.reserve(FIRST_RESERVATION_BYTES).await?;
        let unclaimed = leader.collector.bytes_by_upload(namespace, &job).await?;
        let (view, tally) = (leader.shard.view(), Tally::default());
        leader.confirmed(Count { view, by, job, unclaimed, tally }.run(namespace).await).await
    }))
    .await
}

/// The bytes and the sessions of each group.
#[derive(Default)]
struct Tally(BTreeMap<Option<String>, (u64, u64)>);

impl Tally {
    /// Says whether the group is new.
    fn add(&mut self, UsageGroup { name, bytes, sessions }: UsageGroup) -> bool {
        let before = self.0.len();
        let sums = self.0.entry(name).or_default();
        *sums = (sums.0 + bytes, sums.1 + sessions);
        self.0.len() > before
    }

    fn largest(self, limit: usize) -> Usage {
        let group = |(name, (bytes, sessions))| UsageGroup { name, bytes, sessions };
        let mut groups = Vec::from_iter(self.0.into_iter().map(group));
        let bytes = groups.iter().map(|group| group.bytes).sum();
        groups.sort_by_key(|group| Reverse(group.bytes));
        groups.truncate(limit);
        Usage { groups, bytes }
    }
}

struct Count {
    view: View,
    by: By,
    job: Reservation,
    unclaimed: BTreeMap<UploadId, u64>,
    tally: Tally,
}

impl Count {
    async fn run(mut self, namespace: Namespace) -> Result<Usage> {
        let mut after = None;
        loop {
            let (page, next) =
                sessions::list(&self.view, namespace, &Labels::new(), after, PAGE_SESSIONS).await?;
            for session in page {
                let bytes = self.claim(&session).await?;
                self.add(session.id.family, Some(&session), bytes, 1).await?;
            }
            after = next;
            if after.is_none() {
                break;
            }
        }
        while let Some((UploadId { family, .. }, bytes)) = self.unclaimed.pop_first() {
            let oldest = sessions::of_family(&self.view, family, None, 1).await?;
            self.add(family, oldest.first(), bytes, 0).await?;
        }
        Ok(self.tally.largest(GROUPS_PER_SHARD_MAX))
    }

    /// Takes the session's share of its family's uploads, and gives all its bytes.
    async fn claim(&mut self, Session { id, .. }: &Session) -> Result<u64> {
        let (mut scan, mut bytes) =
            (Scan::sessions(&self.view, id.family, id.number..=id.number), 0);
        while let Some(entry) = scan.next().await? {
            let named = match entry.kind {
                Kind::Record(_) => vec![scan.read::<Record>(&entry).await?.snapshot_ref.root],
                Kind::Edits(_) => {
                    bytes += entry.bytes();
                    scan.chunks_named(&entry).await?
                }
                _ => continue,
            };
            let own = named.iter().map(|it| it.pack.upload).filter(|it| it.family == id.family);
            bytes += own.filter_map(|upload| self.unclaimed.remove(&upload)).sum::<u64>();
        }
        Ok(bytes)
    }

    async fn add(
        &mut self,
        family: FamilyId,
        session: Option<&Session>,
        bytes: u64,
        sessions: u64,
    ) -> Result<()> {
        let base = self.view.row::<Family>(family).await?.map(|family| family.base);
        let is_base = base.is_none() && family.shard == BASES_SHARD;
        let name = match &self.by {
            By::Label(label) => session.and_then(|session| session.labels.get(label).cloned()),
            By::Namespace => Some(family.namespace())
                .filter(|it| *it != Namespace::ROOT)
                .map(|it| it.0.to_string()),
            _ if is_base => Some(BaseId(family).to_string()),
            By::Base => base.map(|base| base.to_string()),
            By::Family => Some(family.to_string()),
        };
        let memory = (GROUP_BYTES + name.as_ref().map_or(0, String::len)) as u64;
        match self.tally.add(UsageGroup { name, bytes, sessions }) {
            true => self.job.charge(memory).await,
            false => Ok(()),
        }
    }
}
