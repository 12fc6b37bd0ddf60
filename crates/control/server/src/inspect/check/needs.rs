//! What a family's rows need of the store, as its leader lists it a page at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{ChunkRef, FamilyId, Reservation, Result, UploadId, offload};
use forklog_gc::Claims;
use forklog_ledger::history::{self, Record, SnapshotRef};
use forklog_ledger::mirrors;
use forklog_ledger::pins::Use;
use forklog_ledger::scan::{Kind, Scan};
use forklog_log::View;
use forklog_protocol::api::Point;
use forklog_protocol::{call, while_wanted};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::ShardLeader;

/// A page ends with the session that brings it to the smaller of these.
const PAGE_BYTES_MAX: u64 = 4 << 20;
const PAGES_PER_JOB: u64 = 128;
const ROW_BYTES: u64 = 128;
const EDITS_AT_ONCE: usize = 64;

/// The needs of some sessions, by their numbers. The page that starts at 0 also has the family's own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ListNeeds {
    pub family: FamilyId,
    pub first: u64,
    /// By default, as many as fill a page.
    pub last: Option<u64>,
}
call!(ListNeeds => Needs, "server/list-needs", Binary, Admin, |c| [c.family]);

#[derive(Serialize, Deserialize)]
pub struct Needs {
    /// Each comes with the base or the first position that has it.
    pub needs: BTreeMap<Need, String>,
    /// The last number that the page covers.
    pub last: u64,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    Tree(ChunkRef),
    /// The data that one record's edits name.
    Data(Vec<ChunkRef>),
    /// A record that is in a tail, but not in the ledger.
    LostRecord(Point),
    /// The pin by which another family keeps data that this one uses. That family is checked too if
    /// it has merge ancestors of this one, or is the proxy that pins its base.
    Pin {
        owner: FamilyId,
        user: UploadId,
        is_followed: bool,
    },
}

pub async fn list(leader: Arc<ShardLeader>, call: ListNeeds) -> Result<Needs> {
    while_wanted(offload(async move {
        let page_bytes = leader.node.work.job_bytes_max() / PAGES_PER_JOB;
        let page_bytes = page_bytes.min(PAGE_BYTES_MAX);
        let job = leader.node.work.reserve(2 * page_bytes).await?;
        leader.confirmed(page(&leader.shard.view(), call, page_bytes, &job).await).await
    }))
    .await
}

async fn page(view: &View, call: ListNeeds, page_bytes: u64, job: &Reservation) -> Result<Needs> {
    let (id, mut last) = (call.family, call.last.unwrap_or(u64::MAX));
    let (mut needs, mut in_tails, mut stored) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    let mut add_recipe = |needs: &mut BTreeMap<_, _>,
                          snapshot_ref: &SnapshotRef,
                          at: Option<Point>| {
        let name = || at.map_or(id.to_string(), |at| at.to_string());
        needs.entry(Need::Tree(snapshot_ref.root)).or_insert_with(name);
        snapshot_ref.points(id).for_each(|point| _ = in_tails.entry(point).or_insert_with(name));
    };
    let (mut scan, mut unread) = (Scan::sessions(view, id, call.first..=last), Vec::new());
    let mut session = call.first;
    loop {
        let mut entry = scan.next().await?;
        if let Some(Kind::Record(at) | Kind::Edits(at)) = entry.as_ref().map(|entry| &entry.kind) {
            let is_full = call.last.is_none() && job.used() >= page_bytes;
            if is_full && at.session.number > session {
                (last, entry) = (session, None);
            } else {
                session = at.session.number;
            }
        }
        if entry.is_none() || unread.len() == EDITS_AT_ONCE {
            let reads = unread.iter().map(|(_, entry)| scan.read(entry));
            for (edits, (at, _)) in try_join_all(reads).await?.iter().zip(unread.drain(..)) {
                let data = history::chunks_named(edits)?;
                job.charge(ROW_BYTES + size_of_val(&data[..]) as u64).await?;
                needs.entry(Need::Data(data)).or_insert_with(|| Point::to_string(&at));
                stored.insert(at);
            }
        }
        let Some(entry) = entry else { break };
        match entry.kind {
            Kind::Record(at) => {
                job.charge(ROW_BYTES).await?;
                add_recipe(&mut needs, &scan.read::<Record>(&entry).await?.snapshot_ref, Some(at));
            }
            Kind::Edits(at) => unread.push((at, entry)),
            _ => {}
        }
    }
    if call.first == 0 {
        let claims = Claims::read(view, id, job).await?;
        needs.extend(claims.base.iter().map(|base| (Need::Tree(base.root), base.id.to_string())));
        // A proxy holds only the base of its families, which they list under names that people know.
        if !mirrors::is_proxy(id) {
            claims.holds().for_each(|hold| add_recipe(&mut needs, &hold.snapshot_ref, None));
        }
        for (&(owner, user), kind) in claims.uses.iter().filter(|(_, kind)| **kind != Use::Ended) {
            let is_followed = *kind == Use::WhileLinked || mirrors::is_proxy(owner);
            needs.insert(Need::Pin { owner, user, is_followed }, id.to_string());
        }
    }
    // A tail may start in an ancestor that is on another page.
    for (point, at) in in_tails.into_iter().filter(|(point, _)| !stored.contains(point)) {
        let [_, mut edits] = Scan::history(view, point);
        if !edits.next().await?.is_some_and(|it| matches!(it.kind, Kind::Edits(at) if at == point))
        {
            needs.insert(Need::LostRecord(point), at);
        }
    }
    Ok(Needs { needs, last })
}
