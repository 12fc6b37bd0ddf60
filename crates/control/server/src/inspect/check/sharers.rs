//! Finds every position that shares some damage. A page of needs names only one for each.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::{Edits, FamilyId, Position, Result, offload};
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

/// Retained positions in a row that are harmed.
#[derive(Serialize, Deserialize)]
pub struct Sharer {
    pub first: Point,
    pub last: Position,
    /// The index of the need that harms them.
    pub need: usize,
}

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
    let (mut found, mut verdicts) = (Vec::<Sharer>::new(), BTreeMap::new());
    let (mut session, mut sessions_found) = (None::<Session>, 0);
    while sessions_found <= PROBLEMS_MAX
        && let Some(entry) = scan.next().await?
    {
        if let Kind::Session(_) = entry.kind {
            session = Some(scan.read(&entry).await?);
        }
        let Kind::Record(at) = entry.kind else { continue };
        if !session.as_ref().is_some_and(|it| it.id == at.session && it.oldest <= at.position) {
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
        let Some(need) = harm else { continue };
        let is_full = found.len() - sessions_found > PROBLEMS_MAX;
        match found.last_mut().filter(|it| it.first.session == at.session) {
            Some(run) if run.last.0 + 1 == at.position.0 && run.need == need => {
                run.last = at.position
            }
            // The list of problems is cut by now, and only a session's first is still of use.
            Some(_) if is_full => session = None,
            earlier => {
                sessions_found += usize::from(earlier.is_none());
                found.push(Sharer { first: at, last: at.position, need });
            }
        }
    }
    Ok(found)
}
