//! A family: a session made from a base, and all its forks.

use std::ops::Range;

use bytes::Bytes;
use forklog_core::{BaseId, ChunkRef, Error, FamilyId, Namespace, Result};
use forklog_log::{Txn, WHOLE_GROUP};
use forklog_protocol::api::Limits;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::keys::Digest;
use crate::layout::{CHANGE_COUNTER, DIRTY, FAMILY, FAMILY_COUNTER, Key};
use crate::stored::{AddedLimits, Stored};
use crate::{Reader, Row, Writer, mirrors, table};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Family {
    pub base: BaseId,
    pub base_root: ChunkRef,
    /// The number of its newest session.
    pub sessions_made: u64,
    pub sessions_left: u64,
    /// The key of the `create` that made it.
    pub key: Digest,
    /// The cluster's default [limits](crate::limits). `None` if no session of the family has any.
    #[serde(skip)]
    pub defaults: Option<Limits>,
    /// When the server that made it had started, in milliseconds since 1970. The rows of early
    /// releases lack it.
    #[serde(skip)]
    pub era_ms: Option<u64>,
}

/// The version of a family's row in which releases up to 0.7 wrote its `defaults`.
const VERSION_WITH_LIMITS: u8 = 2;
/// The version that has taken the place of that one, whose end had no room for further limits.
const VERSION_WITH_ADDED_LIMITS: u8 = 3;

/// A field at the end of a row, which rows of earlier releases lack.
pub(crate) struct Trailing<T>(pub Option<T>);

impl<T: Serialize> Serialize for Trailing<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(value) => value.serialize(to),
            None => to.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Trailing<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(from).ok()))
    }
}

impl Row for Family {
    type Id = FamilyId;

    fn key(family: FamilyId) -> Key {
        Key::of_family(family).tag(FAMILY)
    }

    fn encode(&self) -> Bytes {
        let Some(defaults) = &self.defaults else {
            return table::encode(&(self, Trailing(self.era_ms)));
        };
        let limits = (defaults.store(), defaults.processes, AddedLimits::of(defaults));
        table::encode_as(VERSION_WITH_ADDED_LIMITS, &(self, self.era_ms, limits))
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes.first() {
            Some(&VERSION_WITH_LIMITS) => Self::decode_version_2(bytes),
            Some(VERSION_WITH_ADDED_LIMITS..) => {
                let (family, era_ms, (defaults, processes, added)) =
                    table::decode_as(VERSION_WITH_ADDED_LIMITS, bytes)?;
                let defaults = Limits { processes, ..Limits::load(defaults) };
                Ok(Self { defaults: Some(AddedLimits::add_to(added, defaults)), era_ms, ..family })
            }
            _ => {
                let (family, Trailing(era_ms)) = table::decode(bytes)?;
                Ok(Self { era_ms, ..family })
            }
        }
    }
}

impl Family {
    /// In that version, an era of 0 only keeps its place before the limit on processes.
    fn decode_version_2(bytes: &[u8]) -> Result<Self> {
        let (family, defaults, Trailing(era_ms), Trailing(processes)) =
            table::decode_as(VERSION_WITH_LIMITS, bytes)?;
        let defaults = Some(Limits { processes, ..Limits::load(defaults) });
        Ok(Self { defaults, era_ms: era_ms.filter(|it| *it != 0), ..family })
    }
}

/// Says that a family may have garbage that only a pass over all of it can find. There is one for
/// each such change, so that their number tells whether a pass is worth its cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dirty {
    pub family: FamilyId,
    pub change: u64,
}

/// The most shards that a leader of this one has known of when it placed a new family.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCount(pub u16);

/// A family that nobody else knows of yet, so that any lock will do for its first rows.
pub async fn allocate(txn: &mut Txn, namespace: Namespace) -> Result<FamilyId> {
    let (shard, count) = (txn.shard().id(), txn.next(FAMILY_COUNTER).await?);
    let spent = || Error::invalid(format!("shard {shard} has made all the families that it can"));
    Ok(FamilyId { shard, number: namespace.family_number(count).ok_or_else(spent)? })
}

/// Whether the shard has ever given out this number, in this namespace or another.
pub async fn was_allocated(from: &impl Reader, family: FamilyId) -> Result<bool> {
    let count = family.number - family.namespace().first_number();
    Ok(!mirrors::is_proxy(family) && (1..=from.counter(FAMILY_COUNTER).await?).contains(&count))
}

/// The family of a session that is known to exist.
pub async fn get(from: &impl Reader, family: FamilyId) -> Result<Family> {
    from.row(family).await?.ok_or_else(|| Error::corrupt(format!("family {family} is missing")))
}

/// Records the [era](Family::era_ms) of a family that `txn` has just made.
pub async fn set_era(txn: &mut Txn, id: FamilyId, era_ms: u64) -> Result<()> {
    let family = Family { era_ms: Some(era_ms), ..get(txn, id).await? };
    txn.set(id, &family);
    Ok(())
}

/// Adds the family's lock to `txn`, to change the counts in its row. The row is first read into
/// the cache, so that no other fork or delete waits for the store behind this one.
pub(crate) async fn lock(txn: &mut Txn, family: FamilyId) -> Result<Family> {
    txn.shard().row::<Family>(family).await?;
    txn.lock(WHOLE_GROUP).await?;
    get(txn, family).await
}

/// The family's base and its root. They never change, so no fork can conflict with this read.
pub async fn base(txn: &Txn, family: FamilyId) -> Result<(BaseId, ChunkRef)> {
    get(txn.shard(), family).await.map(|family| (family.base, family.base_root))
}

pub async fn mark_dirty(txn: &mut Txn, family: FamilyId) -> Result<()> {
    let dirty = Dirty { family, change: txn.next(CHANGE_COUNTER).await? };
    txn.set(dirty, &dirty);
    Ok(())
}

/// The first family after `after` that may have garbage.
pub async fn next_dirty(from: &impl Reader, after: Option<FamilyId>) -> Result<Option<FamilyId>> {
    let all = Key::new(DIRTY).range();
    let start = after.map_or(all.start, |after| dirty_rows(after).end);
    Ok(from.rows::<Dirty>(start..all.end, 1).await?.first().map(|dirty| dirty.family))
}

/// The keys of a family's [`Dirty`] rows. Version 1 had only one, whose key lacks its change.
pub fn dirty_rows(family: FamilyId) -> Range<Bytes> {
    Key::of_dirty(family).range()
}
