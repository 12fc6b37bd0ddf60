//! Mark, condemn, delete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_core::retry::retry;
use forklog_core::{PackId, Result, UploadId};
use forklog_ledger::uploads::{Closed, Upload};
use forklog_ledger::{Reader, Writer};
use futures::{StreamExt, TryStreamExt, stream};

use crate::batches::Batches;
use crate::marks::{Live, Marks};
use crate::objects::{Effort, Stored, Verdict};
use crate::{Collector, Plan};

const DELETE_PATIENCE: Duration = Duration::from_secs(30);
/// The most that S3 takes in one request, at two keys a pack.
const PACKS_PER_DELETE: usize = 500;
const THINS_AT_ONCE: usize = 4;

/// Uploads whose unmarked chunks a commit has condemned. Only [`Collector::condemn`] makes one.
struct Condemned {
    uploads: BTreeSet<UploadId>,
    /// False if some upload changed under the pass and was left for the next.
    is_whole: bool,
}

impl Collector {
    /// Carries out a plan made from one view of the shard. Any failure stops it, with nothing live
    /// deleted. False if something was left for another pass.
    pub async fn sweep(&self, plan: &Plan, effort: Effort) -> Result<bool> {
        let listed = self.list(&plan.inventory.id.pack_prefix()).await?;
        let marks = Marks::of_family(&self.chunks, plan).await?;
        self.narrow_pins(plan).await?;
        plan.apply(&self.shard).await?;
        let condemned = self.condemn(plan, &listed, &marks).await?;
        self.delete(&condemned, listed, &marks, effort).await?;
        Ok(condemned.is_whole)
    }

    /// Condemns only under an upload that was not open in the plan's view and is unchanged since.
    /// Its commits also show that the view was durable, and that this server still leads.
    async fn condemn(
        &self,
        plan: &Plan,
        listed: &BTreeMap<PackId, Stored>,
        marks: &Marks,
    ) -> Result<Condemned> {
        let seen = &plan.inventory.uploads;
        let uploads: BTreeSet<_> = listed.keys().map(|it| &it.upload).chain(seen.keys()).collect();
        let mut condemned = Condemned { uploads: BTreeSet::new(), is_whole: true };
        let mut batches = Batches::new(&self.shard, plan.inventory.id);
        batches.next().await?;
        for &upload in uploads {
            let closed = match seen.get(&upload) {
                Some(Upload::Open(_)) => continue,
                Some(Upload::Closed(closed)) => Some(closed),
                None => None,
            };
            let txn = batches.next().await?;
            if txn.row::<Upload>(upload).await?.as_ref() != seen.get(&upload) {
                condemned.is_whole &= closed.is_none();
                continue;
            }
            let spared = marks.of_upload(upload);
            match closed {
                Some(_) if spared.is_empty() => txn.unset::<Upload>(upload),
                Some(closed) if closed.spared.as_ref() != Some(&spared) => {
                    txn.set(upload, &Upload::Closed(Closed { spared: Some(spared), ..*closed }));
                }
                _ => {}
            }
            condemned.uploads.insert(upload);
        }
        batches.finish().await?;
        Ok(condemned)
    }

    async fn delete(
        &self,
        condemned: &Condemned,
        mut listed: BTreeMap<PackId, Stored>,
        marks: &Marks,
        effort: Effort,
    ) -> Result<()> {
        listed.retain(|pack, _| condemned.uploads.contains(&pack.upload));
        let judged = |verdict| {
            let live = |pack| marks.0.get(pack).map(Live::bytes);
            let chosen =
                listed.iter().filter(|(pack, it)| it.verdict(live(pack), effort) == verdict);
            chosen.map(|(pack, stored)| (*pack, *stored)).collect::<Vec<_>>()
        };
        for dead in judged(Verdict::Delete).chunks(PACKS_PER_DELETE) {
            let keys: Vec<_> = dead.iter().flat_map(|(pack, stored)| stored.keys(*pack)).collect();
            self.delete_keys(&keys, dead.iter().map(|(_, stored)| stored.bytes()).sum()).await?;
            self.chunks.forget(dead.iter().map(|(pack, _)| *pack));
        }
        let sparse = stream::iter(judged(Verdict::Thin)).map(Ok);
        let thinned = sparse.try_for_each_concurrent(THINS_AT_ONCE, |(pack, stored)| async move {
            let left = self.packs.thin(pack, &marks.0[&pack].ranges).await?;
            self.chunks.forget([pack]);
            self.delete_keys(&[pack.key()], stored.bytes().saturating_sub(left)).await
        });
        thinned.await
    }

    async fn delete_keys(&self, keys: &[String], bytes: u64) -> Result<()> {
        retry(DELETE_PATIENCE, || self.store.delete(keys)).await?;
        self.bytes_freed.fetch_add(bytes, Ordering::Relaxed);
        Ok(())
    }
}
