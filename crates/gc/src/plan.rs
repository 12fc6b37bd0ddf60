//! Which of a family's rows to keep.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{ChunkRef, Edits, Error, FamilyId, Result, UploadId};
use forklog_ledger::Writer;
use forklog_ledger::families::Family;
use forklog_ledger::history::{Links, Recipe, Record};
use forklog_ledger::inventory::Inventory;
use forklog_ledger::pins::Use;
use forklog_ledger::uploads::Upload;
use forklog_log::Shard;
use forklog_protocol::api::Point;

use crate::ancestry::{self, Pruned};
use crate::batches::Batches;

pub struct Plan {
    pub inventory: Inventory,
    graph: Pruned,
    /// The points whose files must stay readable.
    kept: BTreeSet<Point>,
}

impl Plan {
    pub fn new(inventory: Inventory) -> Result<Self> {
        let retained = inventory.retained().into_iter().map(|point| {
            let record = inventory.records.get(&point).ok_or_else(|| missing("record", point))?;
            Ok((point, record.depth))
        });
        let retained = retained.collect::<Result<BTreeMap<_, _>>>()?;
        let graph = ancestry::prune(inventory.id, &inventory.links, &retained);
        let kept = retained.into_keys().chain(graph.ancestors.iter().copied()).collect();
        Ok(Self { inventory, graph, kept })
    }

    pub(crate) fn kept_records(&self) -> impl Iterator<Item = (Point, &Record)> {
        // An ancestor is judged cautiously, and may be one that an earlier pass knew better of.
        self.kept.iter().filter_map(|point| Some((*point, self.inventory.records.get(point)?)))
    }

    pub(crate) fn recipes(&self) -> impl Iterator<Item = &Recipe> {
        let held = self.inventory.holds().map(|hold| &hold.recipe);
        self.kept_records().map(|(_, record)| &record.recipe).chain(held)
    }

    /// The trees that must stay readable.
    pub fn roots(&self) -> BTreeSet<ChunkRef> {
        let of_base = self.inventory.base.iter().map(|base| base.root);
        self.recipes().map(|recipe| recipe.root).chain(of_base).collect()
    }

    /// The edits that must stay, along with the chunks that they name.
    pub fn edits(&self) -> Result<BTreeMap<Point, &Edits>> {
        let points = self.recipes().flat_map(|recipe| recipe.points(self.inventory.id));
        let found = |point| self.inventory.edits.get(&point).ok_or_else(|| missing("edits", point));
        points.map(|point| Ok((point, found(point)?))).collect()
    }

    /// The pins on other families that nothing here needs any longer, or ever will.
    pub fn ended_uses(&self) -> Vec<(FamilyId, UploadId)> {
        let removed: BTreeSet<_> = self.graph.removed.iter().collect();
        let rows = self.inventory.links.iter().filter(|(at, _)| !removed.contains(at));
        let links = rows.flat_map(|(at, row)| &self.graph.rewritten.get(at).unwrap_or(row).0);
        let linked: BTreeSet<_> = links.filter_map(|link| link.pin).collect();
        let has_ended = |user, kind: &Use| match kind {
            Use::WhileFamilyLasts => self.is_extinct(),
            Use::WhileLinked => !linked.contains(user),
            Use::Ended => true,
        };
        let uses = self.inventory.uses.iter();
        uses.filter(|((_, user), kind)| has_ended(user, kind)).map(|(id, _)| *id).collect()
    }

    /// No tree of the family can be read, or added, ever again.
    fn is_extinct(&self) -> bool {
        let Inventory { base, uploads, .. } = &self.inventory;
        let is_open = |upload: &Upload| matches!(upload, Upload::Open(_));
        self.recipes().next().is_none() && base.is_none() && !uploads.values().any(is_open)
    }

    /// Removes the rows that are not kept. It takes several commits, in an order that leaves
    /// nothing dangling between them.
    pub(crate) async fn apply(&self, shard: &Shard) -> Result<()> {
        let Inventory { id, records, edits, leftovers, family, .. } = &self.inventory;
        let needed_edits = self.edits()?;
        let mut batches = Batches::new(shard, *id);
        for (at, links) in &self.graph.rewritten {
            match links.0.is_empty() {
                true => batches.next().await?.unset::<Links>(*at),
                false => batches.next().await?.set(*at, links),
            }
        }
        for at in &self.graph.removed {
            batches.next().await?.unset::<Links>(*at);
        }
        for point in records.keys().filter(|point| !self.kept.contains(point)) {
            batches.next().await?.unset::<Record>(*point);
        }
        for point in edits.keys().filter(|point| !needed_edits.contains_key(point)) {
            batches.next().await?.unset::<Edits>(*point);
        }
        for key in leftovers {
            batches.next().await?.delete(key.clone());
        }
        for ended in self.ended_uses() {
            batches.next().await?.set(ended, &Use::Ended);
        }
        if family.is_some() && self.is_extinct() {
            batches.next().await?.unset::<Family>(*id);
        }
        batches.finish().await
    }
}

fn missing(what: &str, point: Point) -> Error {
    Error::corrupt(format!("the ledger has lost the {what} of {point}"))
}
