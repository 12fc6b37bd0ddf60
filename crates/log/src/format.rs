//! A shard's objects: their keys and their bytes.

use bytes::Bytes;
use forklog_core::{Error, Result, ShardId};
use serde::{Deserialize, Serialize};

use crate::envelope::{Envelope, OVERHEAD_BYTES};
use crate::fencing::{Nonce, Slot, Stamp};

pub const HEAD: Envelope = Envelope { noun: "shard head", magic: *b"FLhd", version: 1 };
const SLOT: Envelope = Envelope { noun: "log slot", magic: *b"FLsl", version: 1 };

/// Every fence has this size and every other slot is larger, so a listing tells them apart.
pub const FENCE_BYTES: u64 = (OVERHEAD_BYTES + size_of::<Slot>() + size_of::<Nonce>() + 1) as u64;

/// A key and its new value. `None` removes the key.
pub type Edit = (Bytes, Option<Bytes>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotBody {
    #[serde(with = "postcard::fixint::le")]
    number: u64,
    nonce: Nonce,
    /// `None` in a fence.
    pub edits: Option<Vec<Edit>>,
}

impl SlotBody {
    pub fn new(slot: Slot, nonce: Nonce, edits: Option<Vec<Edit>>) -> Self {
        Self { number: slot.0, nonce, edits }
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { nonce: self.nonce, is_fence: self.edits.is_none() }
    }

    pub fn encode(&self) -> Bytes {
        SLOT.seal(self)
    }

    pub fn decode(slot: Slot, bytes: &[u8]) -> Result<Self> {
        let body: Self = SLOT.open(bytes)?;
        if body.number != slot.0 {
            return Err(Error::corrupt(format!("slot {} holds slot {}", slot.0, body.number)));
        }
        Ok(body)
    }
}

pub fn head_key(shard: ShardId) -> String {
    format!("log/{:x}/head", shard.0)
}

/// Holds the nonce of a leader that is asked to yield.
pub fn challenge_key(shard: ShardId) -> String {
    format!("log/{:x}/challenge", shard.0)
}

pub fn slot_prefix(shard: ShardId) -> String {
    format!("log/{:x}/slots/", shard.0)
}

pub fn slot_key(shard: ShardId, slot: Slot) -> String {
    format!("{}{:016x}", slot_prefix(shard), slot.0)
}

pub fn slot_of_key(key: &str) -> Option<Slot> {
    u64::from_str_radix(key.rsplit('/').next()?, 16).ok().map(Slot)
}
