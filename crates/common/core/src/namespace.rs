//! Namespaces, which keep teams apart.
//!
//! A family's number begins with that of its namespace. So whose a session, a base or a pack is
//! follows from its id alone, even after it is gone, and a namespace's rows are adjacent.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, FamilyId, Result};

/// A shard's count of families takes the low bits of their numbers.
const COUNT_BITS: u32 = 36;
const NAME_BYTES_MAX: usize = 63;

/// The number that the cluster gave to a [`NamespaceName`] when it first met it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Namespace(pub u64);

impl Namespace {
    /// That of a token which names none. It has keys and names of its own, and admits every id.
    pub const ROOT: Self = Self(0);
    /// The family numbers from here on are the cluster's own.
    pub const END: Self = Self(1 << 19);

    pub const fn first_number(self) -> u64 {
        self.0 << COUNT_BITS
    }

    /// The number of a shard's `count`th family, if that is in this namespace.
    pub fn family_number(self, count: u64) -> Option<u64> {
        (count >> COUNT_BITS == 0).then(|| self.first_number() + count)
    }

    /// The numbers of the families that it admits.
    pub fn numbers(self) -> Range<u64> {
        let end = if self == Self::ROOT { u64::MAX } else { Self(self.0 + 1).first_number() };
        self.first_number()..end
    }

    pub fn admits(self, family: FamilyId) -> bool {
        self == Self::ROOT || family.namespace() == self
    }

    pub fn check(self, family: FamilyId) -> Result<()> {
        match self.admits(family) {
            true => Ok(()),
            false => Err(Error::denied(format!("{family} is outside this token's namespace"))),
        }
    }
}

impl FamilyId {
    pub fn namespace(self) -> Namespace {
        Namespace(self.number >> COUNT_BITS)
    }
}

/// A namespace as a token names it. It is kept inline so that a caller can be copied.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NamespaceName([u8; NAME_BYTES_MAX]);

impl FromStr for NamespaceName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_plain = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
        if !(1..=NAME_BYTES_MAX).contains(&text.len()) || !text.bytes().all(is_plain) {
            return Err(Error::invalid(format!(
                "a namespace has 1 to {NAME_BYTES_MAX} lowercase letters, digits, `-`, `_` and `.`"
            )));
        }
        let mut bytes = [0; NAME_BYTES_MAX];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
    }
}

impl fmt::Display for NamespaceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(String::from_utf8_lossy(&self.0).trim_end_matches('\0'))
    }
}

impl fmt::Debug for NamespaceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl TryFrom<String> for NamespaceName {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<NamespaceName> for String {
    fn from(name: NamespaceName) -> Self {
        name.to_string()
    }
}
