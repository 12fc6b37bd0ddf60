//! Finds every session that shares some damage. A page of needs names only one for each.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::{Edits, FamilyId, Result, offload};
use forklog_ledger::Reader;
use forklog_ledger::history::{self, Record};
use forklog_ledger::scan::{Kind, Scan};
use forklog_ledger::sessions::Session;
use forklog_log::View;
use forklog_protocol::api::Point;
use forklog_protocol::{call, while_wanted};
use serde::{Deserialize, Serialize};

use super::needs::Need;
use super::problems::PROBLEMS_MAX;
use crate::ShardLeader;

/// Forks share the start of their tails, so this many records' verdicts are remembered.
const REMEMBERED_MAX: usize = 16 << 10;
const JOB_BYTES: u64 = 4 << 20;

#[derive(Serialize, Deserialize)]
pub struct ListSharers {
    pub family: FamilyId,
    /// In order.
    pub damaged: Vec<Need>,
}
call!(ListSharers => Vec<Sharer>, "server/list-sharers", Binary, Admin, |c| [c.family]);

/// A session's first retained position that is harmed, and the index of the need that harms it.
pub type Sharer = (Point, usize);

pub async fn list(leader: Arc<ShardLeader>, call: ListSharers) -> Result<Vec<Sharer>> {
    while_wanted(offload(async move {
        let _job = leader.node.work.reserve(JOB_BYTES).await?;
        leader.confirmed(find(&leader.shard.view(), &call).await).await
    }))
    .await
}

async fn find(view: &View, ListSharers { family, damaged }: &ListSharers) -> Result<Vec<Sharer>> {
    let index_of = |need: Need| damaged.binary_search(&need).ok();
    let mut scan = Scan::sessions(view, *family, 0..=u64::MAX);
    let (mut found, mut verdicts, mut unnamed) = (Vec::new(), BTreeMap::new(), None::<Session>);
    while found.len() <= PROBLEMS_MAX
        && let Some(entry) = scan.next().await?
    {
        if let Kind::Session(_) = entry.kind {
            unnamed = Some(scan.read(&entry).await?);
        }
        let Kind::Record(at) = entry.kind else { continue };
        if !unnamed.as_ref().is_some_and(|it| it.id == at.session && it.oldest <= at.position) {
            continue;
        }
        if verdicts.len() > REMEMBERED_MAX {
            verdicts.clear();
        }
        let Record { snapshot_ref, .. } = scan.read(&entry).await?;
        let mut harm = index_of(Need::Tree(snapshot_ref.root));
        for point in Vec::from_iter(snapshot_ref.points(*family)) {
            let verdict = match verdicts.get(&point) {
                Some(known) => *known,
                None => index_of(match view.row::<Edits>(point).await? {
                    Some(edits) => Need::Data(history::chunks_named(&edits)?),
                    None => Need::LostRecord(point),
                }),
            };
            verdicts.insert(point, verdict);
            harm = harm.or(verdict);
        }
        if let Some(index) = harm {
            found.push((at, index));
            unnamed = None;
        }
    }
    Ok(found)
}
