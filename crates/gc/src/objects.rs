//! What the store has, and what to do with each pack given what the ledger says of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_core::retry::retry;
use forklog_core::{FamilyId, Listed, PackId, Result, thin_key};
use forklog_ledger::Reader;
use forklog_ledger::uploads::{Closed, Upload};
use forklog_log::is_checkpoint;

use crate::Collector;

/// Rides out a burst of errors. A shard's listing is retried whole, and may have many pages.
const LIST_PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Rewrites a pack only if the space saved soon pays for the requests.
    Routine,
    Thorough,
}

/// The sizes of a pack's objects: the pack as it was written, and its live part alone.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Stored {
    pub whole: Option<u64>,
    pub thin: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Keep,
    Thin,
    Delete,
}

impl Stored {
    pub fn bytes(self) -> u64 {
        self.whole.unwrap_or(0) + self.thin.unwrap_or(0)
    }

    pub fn keys(self, pack: PackId) -> impl Iterator<Item = String> {
        self.whole.map(|_| pack.key()).into_iter().chain(self.thin.map(|_| thin_key(pack)))
    }

    /// Thinning what is a quarter dead keeps stored bytes within 4/3 of live ones.
    pub fn verdict(self, live: Option<u64>, effort: Effort) -> Verdict {
        let Some(live) = live else { return Verdict::Delete };
        let worthwhile = match effort {
            Effort::Routine => 256 << 10,
            Effort::Thorough => 1 << 10,
        };
        let dead = self.bytes().saturating_sub(live);
        if dead >= worthwhile && dead * 4 > self.bytes() { Verdict::Thin } else { Verdict::Keep }
    }
}

/// A shard's packs, held against the ledger.
#[derive(Debug, Default)]
pub struct Survey {
    /// The families with a pack to delete or to thin. Only a survey finds a pack that landed after
    /// its family was swept.
    pub untidy: BTreeSet<FamilyId>,
    pub bytes_stored: u64,
    /// As of each family's last sweep. The packs of an upload that is not yet swept count in full.
    pub bytes_live: u64,
}

impl Collector {
    /// Lists every pack of the shard. It reads no tree and deletes nothing.
    pub async fn survey(&self, effort: Effort) -> Result<Survey> {
        let mut survey = Survey::default();
        let listed = self.list(&format!("packs/{:x}/", self.shard.id().0)).await?;
        // The log collects its own checkpoints.
        for (pack, stored) in listed.into_iter().filter(|(pack, _)| !is_checkpoint(*pack)) {
            let live = match self.shard.row(pack.upload).await? {
                Some(Upload::Closed(Closed { spared: Some(spared), .. })) => {
                    spared.get(&pack.index).copied()
                }
                Some(_) => Some(stored.bytes()),
                None => None,
            };
            if stored.verdict(live, effort) != Verdict::Keep {
                survey.untidy.insert(pack.upload.family);
            }
            survey.bytes_stored += stored.bytes();
            survey.bytes_live += live.unwrap_or(0).min(stored.bytes());
        }
        Ok(survey)
    }

    /// Objects whose names are not those of packs are left alone.
    pub(crate) async fn list(&self, prefix: &str) -> Result<BTreeMap<PackId, Stored>> {
        let mut packs = BTreeMap::<_, Stored>::new();
        for Listed { key, size } in retry(LIST_PATIENCE, || self.store.list(prefix)).await? {
            let name = key.rsplit('/').next().and_then(|file| file.split('.').next());
            let Some(pack) = name.and_then(|name| name.parse::<PackId>().ok()) else { continue };
            if key == pack.key() {
                packs.entry(pack).or_default().whole = Some(size);
            } else if key == thin_key(pack) {
                packs.entry(pack).or_default().thin = Some(size);
            }
        }
        Ok(packs)
    }
}
