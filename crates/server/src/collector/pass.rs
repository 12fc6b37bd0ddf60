//! One pass over one family, with the calls to other shards that it takes.

use std::collections::BTreeMap;

use forklog_core::{FamilyId, Result, UploadId};
use forklog_gc::{Compaction, Effort, Plan};
use forklog_ledger::families::{self, Dirty};
use forklog_ledger::inventory::Inventory;
use forklog_ledger::pins::{self, Pin, Standing, Use};
use forklog_ledger::uploads::{self, Purpose, Upload};
use forklog_ledger::{Reader, Writer};
use futures::{StreamExt, TryStreamExt, stream};

use super::PAGE_ROWS;
use crate::Led;
use crate::handlers::pins::{AskPin, Unpin};

const PIN_CALLS_AT_ONCE: usize = 64;

/// Says whether it loosened a pin, which may leave garbage in another family.
pub async fn collect(led: &Led, family: FamilyId, effort: Effort) -> Result<bool> {
    let _alone = led.passes.acquire(family.number).await?;
    let read = || async { Plan::new(Inventory::read(&led.shard.view(), family).await?) };
    let mut plan = read().await?;

    let closed_any = close_abandoned(led, &plan.inventory).await?;
    let standings = drop_unwanted_pins(led, &plan.inventory).await?;
    if closed_any || standings.values().any(|standing| *standing == Standing::Unwanted) {
        plan = read().await?;
    }
    if let Some(compaction) = Compaction::of(&plan) {
        let mut txn = led.begin(family).await?;
        let work = led.open_work(&mut txn, family).await?;
        txn.commit().await?;
        compaction.run(&led.collector, work.id).await?;
        plan = read().await?;
    }
    // A fork or a record that came during the compaction has copied an old recipe.
    let is_whole = led.collector.sweep(&plan, effort).await? && Compaction::of(&plan).is_none();

    let ended = plan.ended_uses();
    let unpins = stream::iter(ended.clone()).map(Ok);
    let unpinned = unpins.try_for_each_concurrent(PIN_CALLS_AT_ONCE, |(owner, user)| async move {
        led.node.call(owner.shard, &Unpin { owner, user }).await
    });
    unpinned.await?;

    let mut txn = led.begin(family).await?;
    ended.iter().for_each(|id| txn.unset::<Use>(*id));
    let Inventory { base, pins, uploads, dirty, .. } = &plan.inventory;
    let is_work = |it: &Upload| matches!(it, Upload::Open(it) if it.purpose != Purpose::Lease);
    let is_undecided = |pin: &Pin| standings.get(&pin.user) != Some(&Standing::Used);
    let is_pending =
        uploads.values().any(is_work) || base.is_none() && pins.iter().any(is_undecided);
    if is_whole && !is_pending && txn.row::<Dirty>(family).await? == *dirty {
        txn.unset::<Dirty>(family);
    }
    txn.commit().await?;
    Ok(!ended.is_empty() || base.as_ref().is_some_and(|base| base.import.from.is_some()))
}

/// Every family of the shard that may have garbage.
pub async fn dirty_families(led: &Led) -> Result<Vec<FamilyId>> {
    let (view, mut all) = (led.shard.view(), Vec::new());
    loop {
        let page = families::dirty(&view, all.last().copied(), PAGE_ROWS).await?;
        all.extend(page.iter().map(|dirty| dirty.family));
        if page.len() < PAGE_ROWS {
            return Ok(all);
        }
    }
}

/// Closing an upload is always safe: at worst its worker is told to start again.
async fn close_abandoned(led: &Led, inventory: &Inventory) -> Result<bool> {
    let is_abandoned = |(id, upload): (&_, &Upload)| match upload {
        Upload::Open(open) if led.workers.is_abandoned(*id, &open.purpose) => Some(*id),
        _ => None,
    };
    let abandoned: Vec<_> = inventory.uploads.iter().filter_map(is_abandoned).collect();
    if !abandoned.is_empty() {
        let mut txn = led.begin(inventory.id).await?;
        for upload in &abandoned {
            led.workers.forget(*upload);
            uploads::close(&mut txn, *upload).await?;
        }
        txn.commit().await?;
    }
    Ok(!abandoned.is_empty())
}

/// Finds pins whose user's work came to nothing. A base that exists keeps its data anyway, so its
/// many pins are left until it is deleted.
async fn drop_unwanted_pins(
    led: &Led,
    inventory: &Inventory,
) -> Result<BTreeMap<UploadId, Standing>> {
    let owner = inventory.id;
    let pins = inventory.pins.iter().filter(|_| inventory.base.is_none());
    let asks = stream::iter(Vec::from_iter(pins.map(|pin| pin.user))).map(|user| async move {
        let report = led.node.call(user.family.shard, &AskPin { owner, user }).await?;
        if report.standing == Standing::Unwanted {
            let mut txn = led.begin(owner).await?;
            pins::remove(&mut txn, owner, user).await?;
            txn.commit().await?;
        }
        Ok((user, report.standing))
    });
    asks.buffer_unordered(PIN_CALLS_AT_ONCE).try_collect().await
}
