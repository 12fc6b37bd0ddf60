//! A pass over a whole family: plan, compact, mark, condemn, delete.

use std::collections::BTreeSet;

use forklog_core::{ErrorKind, FamilyId, Reservation, Result, UploadId};
use forklog_ledger::pins::Use;
use forklog_ledger::scan::{Kind, Scan};
use forklog_ledger::{families, history};
use forklog_log::View;

use crate::batches::Batches;
use crate::condemn::{can_list, condemn};
use crate::marks::{Marker, Marks, uploads_from};
use crate::objects::Effort;
use crate::plan::{ALL_SESSIONS, Plan};
use crate::{Claims, Collector};

/// How often one pass may compact, or go through the parts of a large graph again. A family that
/// keeps changing would otherwise keep it from ever marking.
const REPEATS_MAX: usize = 8;

/// How much of a family's garbage a pass has dealt with, from most to least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    All,
    /// Some was in use, or changed under the pass, and needs another look in due course.
    Most,
    /// The pass had no room for all of it, and the next can go straight on.
    Part,
}

/// A pass that has freed what it could. What is left is to give up the family's ended pins.
pub struct FamilyPass<'a> {
    plan: Plan<'a>,
    /// The pass has dealt with every change that this has.
    first_view: View,
    pub progress: Progress,
}

impl Collector {
    /// Any failure stops it, with nothing live deleted.
    pub async fn sweep_family<'a>(
        &self,
        family: FamilyId,
        effort: Effort,
        job: &'a Reservation,
    ) -> Result<FamilyPass<'a>> {
        let (plan, first_view, mut progress) = self.prune(family, job).await?;
        self.narrow_pins(&plan.claims, job).await?;

        let mut first = Some(0);
        while let Some(number) = first {
            // Other families' nodes are not entered. Whatever of ours they reach, they have pinned.
            let (own, uploads) = (uploads_from(family, 0), uploads_from(family, number));
            let bytes_max = self.limits.family_mark_bytes;
            let mut marker = Marker::new(&self.chunks, job, own, uploads, bytes_max);
            let marks = match mark(&plan, &mut marker).await {
                // Deleting a damaged base is all that its owner can do. It stays whole while it is
                // pinned, and the loss of each pin brings another pass.
                Err(error) if error.kind == ErrorKind::Corrupt && plan.claims.is_deleted_base() => {
                    break;
                }
                marks => marks?,
            };
            if number == 0 {
                plan.apply().await?;
            }
            let changed = self.condemn_all(&plan, marks).await?;
            if !changed.is_empty() {
                progress = progress.max(Progress::Most);
            }
            // These marks may lack what was written after the view, so they must thin nothing.
            let is_unsettled = |it| plan.claims.open.contains_key(&it) || changed.contains(&it);
            marks.packs.retain(|pack, _| !is_unsettled(pack.upload));
            self.reclaim(&family.pack_prefix(), effort, Some(marks)).await?;
            first = marks.uploads.end().number.checked_add(1);
        }
        Ok(FamilyPass { plan, first_view, progress })
    }

    /// Compacts, and prunes all but the last part of a graph that is too large for one plan. Gives
    /// the last plan, which is still to be applied, and the view that the first part was read from.
    async fn prune<'a>(
        &self,
        family: FamilyId,
        job: &'a Reservation,
    ) -> Result<(Plan<'a>, View, Progress)> {
        let (mut first_row, mut first_view) = (None, self.shard.view());
        // A change to one part may let links go from the parts before it.
        let (mut has_changed, mut repeats) = (false, 0);
        loop {
            let plan = Plan::read(self, family, first_row, job).await?;
            if first_row.is_none() {
                (first_view, has_changed) = (plan.view.clone(), false);
            }
            // Folds remain if a fork or a record that came meanwhile has copied an old snapshot_ref.
            if !plan.folds.is_empty() && repeats < REPEATS_MAX {
                self.compact(&plan).await?;
                (has_changed, repeats) = (true, repeats + 1);
                continue;
            }
            let next_row = plan.decision.next_row;
            let is_part = first_row.is_some() || next_row.is_some();
            has_changed |=
                !plan.folds.is_empty() || is_part && !plan.decision.graph.removed.is_empty();
            if next_row.is_none() {
                if !has_changed || repeats >= REPEATS_MAX {
                    let progress = if has_changed { Progress::Part } else { Progress::All };
                    return Ok((plan, first_view, progress));
                }
                repeats += 1;
            }
            plan.apply().await?;
            first_row = next_row;
        }
    }

    /// Gives the uploads that were closed in the view, but that it left alone since they have changed.
    async fn condemn_all(&self, plan: &Plan<'_>, marks: &mut Marks) -> Result<BTreeSet<UploadId>> {
        let mut changed = BTreeSet::new();
        let mut batches = Batches::new(&plan.view, plan.claims.id);
        let mut scan = Scan::uploads(&plan.view, &marks.uploads);
        while let Some(entry) = scan.next().await? {
            let Kind::Upload(upload) = entry.kind else { continue };
            if plan.claims.open.contains_key(&upload) {
                continue;
            }
            if !can_list(upload, marks) {
                marks.packs.retain(|pack, _| pack.upload != upload);
            } else if !condemn(&mut batches.next().await?, upload, marks).await? {
                changed.insert(upload);
            }
        }
        batches.commit().await.map(|()| changed)
    }
}

async fn mark<'m>(plan: &Plan<'_>, marker: &'m mut Marker<'_>) -> Result<&'m mut Marks> {
    let Claims { id, base, pins, .. } = &plan.claims;
    let held = plan.claims.holds().map(|hold| hold.snapshot_ref.root);
    for root in BTreeSet::from_iter(held.chain(base.iter().map(|base| base.root))) {
        marker.add_root(root).await?;
    }
    let (mut scan, mut borrowed) = (Scan::sessions(&plan.view, *id, ALL_SESSIONS), 0);
    while let Some(entry) = scan.next().await? {
        if plan.keeps_row(entry.kind) {
            marker.add_row(&scan, &entry).await?;
            borrowed +=
                usize::from(matches!(entry.kind, Kind::Edits(at) if plan.borrowed.contains(&at)));
        }
    }
    if borrowed < plan.borrowed.len() {
        // This reports the first of the edits that are missing.
        for point in &plan.borrowed {
            history::edits(&plan.view, *point).await?;
        }
    }
    marker.finish(&Vec::from_iter(pins.iter().flat_map(|pin| &pin.runs))).await
}

impl FamilyPass<'_> {
    /// As they were in the pass's view.
    pub fn claims(&self) -> &Claims<'_> {
        &self.plan.claims
    }

    /// The pins that the family has committed that it will never need, each with its owner.
    pub fn ended_uses(&self) -> Vec<(FamilyId, UploadId)> {
        self.plan.ended_uses()
    }

    /// Call it once the owners of [`Self::ended_uses`] have been told. It forgets those, and the
    /// changes that the pass has dealt with.
    pub async fn finish(self) -> Result<()> {
        // The pass itself has since marked its uses as ended, which is final.
        let (family, view) = (self.plan.claims.id, self.plan.view.shard().view());
        let mut batches = Batches::new(&view, family);
        for ended in self.ended_uses() {
            batches.next().await?.unset::<Use>(ended).await?;
        }
        if self.progress != Progress::All {
            batches.next().await?.mark_dirty(family).await?;
        }
        let mut rest = families::dirty_rows(family);
        // A family with more to do keeps its count of changes, and so its claim to the next pass.
        while self.progress != Progress::Part
            && let page = self.first_view.next_page(&mut rest).await?
            && !page.is_empty()
        {
            for (key, _) in page {
                batches.next().await?.delete(key).await?;
            }
        }
        batches.commit().await
    }
}
