//! The cluster's description: one object in the store, changed by compare-and-swap.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forklog_core::limits::SHARDS_MAX;
use forklog_core::{Error, Result, ShardId};
use forklog_log::envelope::Envelope;
use forklog_protocol::Address;
use serde::{Deserialize, Serialize};

pub const KEY: &str = "cluster/roster";
/// Every server reads this first, so its version stands for the format of the whole store.
pub(super) const ENVELOPE: Envelope = Envelope { noun: "cluster", magic: *b"FLcl", version: 7 };
/// A starting server raises the roster to this version before it writes to any shard.
pub const VERSION: u8 = ENVELOPE.version;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub revision: u64,
    /// Keys and names hash over this many shards, however many are added.
    pub initial_shards: u16,
    pub members: BTreeMap<String, Member>,
    /// The name of the member that should lead each shard.
    leaders: Vec<Option<String>>,
    pub doubt: Option<Suspicion>,
    /// The bucket that holds the log, if it is not the roster's own.
    pub log_bucket: Option<String>,
    /// The shards that have stored a head. A shard answers no call before it is listed here.
    pub started: BTreeSet<ShardId>,
    /// Of the store's format. The envelope holds it.
    #[serde(skip)]
    pub version: u8,
}

/// One run of a server process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: Address,
    pub run: u64,
}

/// An outsider reaches no member, and will replace them all unless one shows that it is alive by
/// clearing this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// Zero if the outsider reaches nobody. Otherwise one, plus the hosts that it has counted.
    pub reach: u32,
}

impl Roster {
    pub fn new(shards: u16) -> Result<Self> {
        check_shard_count(shards)?;
        let leaders = vec![None; shards.into()];
        Ok(Self {
            revision: 0,
            initial_shards: shards,
            members: BTreeMap::new(),
            leaders,
            doubt: None,
            log_bucket: None,
            started: BTreeSet::new(),
            version: VERSION,
        })
    }

    pub fn encode(&self) -> Bytes {
        Envelope { version: self.version, ..ENVELOPE }.seal(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut roster: Self = match ENVELOPE.version_of(bytes) {
            Some(1) => Self::decode_version_1(bytes)?,
            version => Self { version: version.unwrap_or_default(), ..ENVELOPE.open(bytes)? },
        };
        let (initial, total) = (usize::from(roster.initial_shards), roster.leaders.len());
        if initial == 0 || initial > total || total > SHARDS_MAX.into() {
            return Err(Error::corrupt(format!("the cluster has {initial}, then {total} shards")));
        }
        if roster.version < VERSION {
            // Its members cannot follow the cluster into this version. The server that stores it
            // again is therefore given every shard, and fences them all.
            roster.members.clear();
            roster.leaders.fill(None);
            roster.doubt = None;
        }
        Ok(roster)
    }

    fn decode_version_1(bytes: &[u8]) -> Result<Self> {
        type Members = BTreeMap<String, Member>;
        let (revision, initial_shards, _, leaders, _): (
            _,
            _,
            Members,
            Vec<Option<String>>,
            Option<Suspicion>,
        ) = ENVELOPE.open(bytes)?;
        let leaders = vec![None; leaders.len()];
        Ok(Self { revision, initial_shards, leaders, version: 1, ..Self::new(1)? })
    }

    /// A server that looked for the log elsewhere would find none, or another cluster's.
    pub fn require_log_bucket(&self, given: Option<&str>) -> Result<()> {
        let (place, hint) = match self.log_bucket.as_deref() {
            recorded if recorded == given => return Ok(()),
            Some(name) => (name, "give every server that bucket with --log-store"),
            None => ("its main bucket", "leave out --log-store, which only a new cluster can take"),
        };
        Err(Error::invalid(format!("this cluster's log is in {place}")).with_hint(hint))
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.leaders.len() as u16).map(ShardId)
    }

    pub fn has(&self, shard: ShardId) -> bool {
        usize::from(shard.0) < self.leaders.len()
    }

    pub fn leader_name(&self, shard: ShardId) -> Option<&String> {
        self.leaders.get(usize::from(shard.0))?.as_ref()
    }

    pub fn leader_of(&self, shard: ShardId) -> Option<&Member> {
        self.members.get(self.leader_name(shard)?)
    }

    pub fn shards_of(&self, name: &str) -> impl Iterator<Item = ShardId> {
        self.shards().filter(move |shard| self.leader_name(*shard).is_some_and(|it| it == name))
    }

    /// The move lasts until the shards are next shared out.
    pub fn move_shard(&mut self, shard: ShardId, member: String) {
        self.leaders[usize::from(shard.0)] = Some(member);
    }

    /// Whether the shards need sharing out, now that `earlier` has become this.
    pub fn is_out_of_balance(&self, earlier: &Self) -> bool {
        self.members != earlier.members || self.shards().any(|it| self.leader_of(it).is_none())
    }

    pub fn grow_to(&mut self, shards: u16) {
        self.leaders.resize(self.leaders.len().max(shards.into()), None);
    }

    /// Gives every shard to a member so that loads differ by at most one, moving as few as can be.
    pub fn share_out(&mut self) {
        let mut loads: BTreeMap<&String, Vec<usize>> =
            self.members.keys().map(|name| (name, Vec::new())).collect();
        let mut spare = Vec::new();
        for (shard, leader) in self.leaders.iter().enumerate() {
            leader.as_ref().and_then(|name| loads.get_mut(name)).unwrap_or(&mut spare).push(shard);
        }
        let mut loads = Vec::from_iter(loads);
        // The most loaded keep the odd shards.
        loads.sort_by_key(|(_, shards)| std::cmp::Reverse(shards.len()));
        let (total, members) = (self.leaders.len(), loads.len());
        let quota = |rank: usize| total / members + usize::from(rank < total % members);
        for (rank, (_, shards)) in loads.iter_mut().enumerate() {
            spare.extend(shards.drain(quota(rank).min(shards.len())..));
        }
        self.leaders.fill(None);
        for (rank, (name, mut shards)) in loads.into_iter().enumerate() {
            shards.extend(spare.drain(..quota(rank) - shards.len()));
            shards.into_iter().for_each(|shard| self.leaders[shard] = Some(name.clone()));
        }
    }
}

pub fn check_shard_count(shards: u16) -> Result<()> {
    if !(1..=SHARDS_MAX).contains(&shards) {
        return Err(Error::invalid(format!(
            "a cluster has 1 to {SHARDS_MAX} shards, not {shards}"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use forklog_core::ErrorKind;
    use proptest::prelude::*;

    use super::*;

    fn member(name: &str) -> (String, Member) {
        (name.to_owned(), Member { address: Address("u".into()), run: 7 })
    }

    #[test]
    fn version_7_is_frozen_and_a_newer_one_refused() {
        let mut roster = Roster::new(2).unwrap();
        roster.members.extend([member("a")]);
        roster.share_out();
        roster.started.insert(ShardId(1));
        let frozen = b"FLcl\x07\x00\x02\x01\x01a\x01u\x07\x02\x01\x01a\x01\x01a\x00\x00\x01\x01";
        assert_eq!(roster.encode()[..frozen.len()], *frozen);
        assert_eq!(Roster::decode(&roster.encode()).as_ref(), Ok(&roster));

        let error = Roster::decode(&Envelope { version: 8, ..ENVELOPE }.seal(&roster)).unwrap_err();
        assert_eq!(
            error.message,
            "the stored cluster has format version 8, but this forklog reads up to 7"
        );
    }

    #[test]
    fn versions_2_to_6_keep_their_shards_and_lose_their_members() {
        let body = *b"\x00\x02\x01\x01a\x01u\x07\x02\x01\x01a\x01\x01a\x00\x00\x01\x01";
        for version in [2, 3, 4, 5, 6] {
            let started = BTreeSet::from([ShardId(1)]);
            let expected = Roster { version, started, ..Roster::new(2).unwrap() };
            assert_eq!(Roster::decode(&Envelope { version, ..ENVELOPE }.seal(&body)), Ok(expected));
        }
    }

    #[test]
    fn version_1_keeps_its_shards_and_loses_its_members() {
        let body = *b"\x05\x01\x01\x01a\x01u\x07\x02\x01\x01a\x01\x01a\x00";
        let mut expected = Roster { revision: 5, version: 1, ..Roster::new(1).unwrap() };
        expected.grow_to(2);
        assert_eq!(Roster::decode(&Envelope { version: 1, ..ENVELOPE }.seal(&body)), Ok(expected));
    }

    proptest! {
        #[test]
        fn shards_are_shared_evenly_with_the_fewest_moves(
            shards in 1..40u16,
            changes in prop::collection::vec("[a-f]", 1..20),
        ) {
            let mut roster = Roster::new(shards).unwrap();
            for name in changes {
                let before = roster.clone();
                if roster.members.remove(&name).is_none() {
                    roster.members.extend([member(&name)]);
                }
                roster.share_out();
                let load = |name| roster.leaders.iter().flatten().filter(|it| *it == name).count();
                let loads = Vec::from_iter(roster.members.keys().map(load));
                if let (Some(least), Some(most)) = (loads.iter().min(), loads.iter().max()) {
                    assert!(most - least <= 1 && loads.iter().sum::<usize>() == usize::from(shards));
                }
                // Only shards of the server that came or went change hands.
                for (old, new) in before.leaders.iter().zip(&roster.leaders) {
                    assert!(old == new || [old, new].contains(&&Some(name.clone())));
                }
            }
        }

        #[test]
        fn no_body_makes_a_roster_that_cannot_be_used(body in prop::array::uniform16(0..4u8)) {
            match Roster::decode(&ENVELOPE.seal(&body)) {
                Ok(mut roster) => roster.share_out(),
                Err(error) => assert_eq!(error.kind, ErrorKind::Corrupt),
            }
        }
    }
}
