//! Letting go of the part of an earlier base that a later one does not share.
//!
//! An import pins all of each base that it shares with, which pins the one before it. Left
//! so, a nightly import would keep every night's files for as long as the newest base lasts.
//!
//! Data in another shard is a session's, and is kept only by a base that was committed from it. No pin
//! is narrowed across shards, so a base that has such data pins the whole of committed ones that have it.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::limits::PACK_BYTES_MAX;
use forklog_core::{Error, ErrorKind, FamilyId, Reservation, Result, ShardId, UploadId};
use forklog_ledger::pins::{self, Pin, Run, Use};
use forklog_ledger::{Reader, Writer, begin};
use forklog_log::View;

use crate::marks::{Marker, Marks, uploads_from};
use crate::{Claims, Collector};

/// Keeps a pin within one row. Past it, small dead gaps are kept too.
const RUNS_MAX: usize = 1 << 15;

impl Collector {
    /// If the family is a new base, pins just the bytes that it uses, each where it is stored.
    /// The wide pins cover all of those, and go last, so no pass ever sees them unprotected.
    pub(crate) async fn narrow_pins(&self, claims: &Claims<'_>, job: &Reservation) -> Result<()> {
        let Some(base) = &claims.base else { return Ok(()) };
        let Some((_, user)) = claims.uses.keys().next() else { return Ok(()) };
        let view = self.shard.view();
        let mut wide = Sources::of(&view, base.id.0).await?.wide;
        if wide.is_empty() {
            return Ok(());
        }
        let mut marker = self.marker_of_all(job);
        marker.add_root(base.root).await?;
        let marks = marker.finish(&[]).await?;
        let far = marks.packs.iter().filter(|it| it.0.upload.family.shard != self.shard.id());
        let far = Vec::from_iter(far.flat_map(|(&pack, live)| {
            live.ranges.iter().map(move |range| Run { pack, range: range.clone() })
        }));
        let mut shared = runs_by_family(marks, base.id.0);
        if !far.is_empty() {
            let committed = committed_bases(&view, wide.clone()).await?;
            let committed = self.enough_for(far, committed, job).await?;
            wide.retain(|owner, _| !committed.contains_key(owner));
            if wide.is_empty() || committed.is_empty() {
                return Ok(());
            }
            shared.retain(|owner, _| {
                owner.shard == self.shard.id() && !committed.contains_key(owner)
            });
            for (owner, pin) in committed {
                self.copy_pin(owner, pin, *user).await?;
            }
        }
        let last =
            Vec::from_iter(wide.into_keys().map(|it| (it, shared.remove(&it).unwrap_or_default())));

        for (owner, runs) in shared.into_iter().chain(last) {
            let mut txn = begin(&self.shard, owner).await?;
            txn.set((owner, *user), &Use::WhileFamilyLasts);
            pins::narrow(&mut txn, owner, *user, runs).await?;
            txn.commit().await?;
        }
        Ok(())
    }

    fn marker_of_all<'a>(&'a self, job: &'a Reservation) -> Marker<'a> {
        let family = |shard, number| FamilyId { shard: ShardId(shard), number };
        let (first, last) = (family(0, 0), family(u16::MAX, u64::MAX));
        let all = *uploads_from(first, 0).start()..=*uploads_from(last, 0).end();
        Marker::new(&self.chunks, job, all.clone(), all, usize::MAX)
    }

    /// The newest of these bases whose trees together have every byte of `missing`. Unless that is
    /// shown of some, it is all of them.
    async fn enough_for(
        &self,
        mut missing: Vec<Run>,
        bases: BTreeMap<FamilyId, Pin>,
        job: &Reservation,
    ) -> Result<BTreeMap<FamilyId, Pin>> {
        let mut chosen = BTreeMap::new();
        for (owner, pin) in bases.iter().rev().filter(|_| bases.len() > 1) {
            let mut marker = self.marker_of_all(job);
            let rest = async {
                for hold in &pin.holds {
                    marker.add_root(hold.snapshot_ref.root).await?;
                }
                let marks = marker.finish(&[]).await?;
                Ok::<_, Error>(Vec::from_iter(missing.iter().flat_map(|run| marks.lacking(run))))
            };
            match rest.await {
                Ok(rest) if rest != missing => missing = rest,
                Err(error) if error.kind != ErrorKind::Corrupt => return Err(error),
                _ => continue,
            }
            chosen.insert(*owner, pin.clone());
            if missing.is_empty() {
                return Ok(chosen);
            }
        }
        Ok(bases)
    }

    /// Only a pin that is still wide shows that all of its base is still there.
    async fn copy_pin(&self, owner: FamilyId, pin: Pin, user: UploadId) -> Result<()> {
        let mut txn = begin(&self.shard, owner).await?;
        if txn.row::<Pin>((owner, pin.user)).await?.as_ref() != Some(&pin) {
            return Err(Error::unavailable(format!("a pin on {owner} changed during the pass")));
        }
        txn.set((owner, user), &Pin { user, ..pin });
        txn.set((owner, user), &Use::WhileFamilyLasts);
        txn.commit().await
    }
}

/// What a base has pinned.
struct Sources {
    /// Its pins on the whole of other bases.
    wide: BTreeMap<FamilyId, Pin>,
    /// Whether it pins a session's position.
    is_committed: bool,
}

impl Sources {
    async fn of(view: &View, base: FamilyId) -> Result<Self> {
        let mut found = Self { wide: BTreeMap::new(), is_committed: false };
        for (owner, user) in pins::uses(view, base).await? {
            let pin = match owner.shard == base.shard {
                true => view.row::<Pin>((owner, user)).await?,
                false => None,
            };
            match pin {
                Some(pin) if pin.holds.is_empty() => {}
                Some(pin) if pin.holds.iter().all(|it| it.point.is_none()) => {
                    _ = found.wide.insert(owner, pin)
                }
                // A pass of 0.6 stored its uses before their pins, and may have stopped there.
                None if owner.shard == base.shard => {}
                _ => found.is_committed = true,
            }
        }
        Ok(found)
    }
}

/// The committed bases that these wide pins lead to, through any number of others, each with a pin on it.
async fn committed_bases(
    view: &View,
    mut unread: BTreeMap<FamilyId, Pin>,
) -> Result<BTreeMap<FamilyId, Pin>> {
    let (mut seen, mut found) = (BTreeSet::from_iter(unread.keys().copied()), BTreeMap::new());
    while let Some((base, pin)) = unread.pop_last() {
        match Sources::of(view, base).await? {
            Sources { is_committed: true, .. } => _ = found.insert(base, pin),
            Sources { wide, .. } => unread.extend(wide.into_iter().filter(|it| seen.insert(it.0))),
        }
    }
    Ok(found)
}

fn runs_by_family(
    Marks { packs, .. }: &mut Marks,
    except: FamilyId,
) -> BTreeMap<FamilyId, Vec<Run>> {
    packs.retain(|pack, _| pack.upload.family != except);
    let mut gap = 1 << 10;
    while packs.values().map(|live| live.ranges.len()).sum::<usize>() > RUNS_MAX
        && gap <= PACK_BYTES_MAX as u32
    {
        packs.values_mut().for_each(|live| live.bridge_gaps(gap));
        gap *= 2;
    }
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for (pack, live) in std::mem::take(packs) {
        let of_pack = live.ranges.into_iter().map(|range| Run { pack, range });
        runs.entry(pack.upload.family).or_default().extend(of_pack);
    }
    runs
}
