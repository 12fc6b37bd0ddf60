//! The stored form of the journal of touched paths, which lets git skip files that did not change.
//!
//! It is kept in the tree's own map, and so is saved by the same record as the changes that it
//! lists. A fork inherits it, and a crash loses exactly the part that it loses of the files.
//!
//! The journal is a run of *generations*. Each starts with a mark, for which git holds a token, and
//! lists once whatever was touched until the next mark. Whoever edits a tree without adding to the
//! journal must remove its head, which voids every token.

use bytes::Bytes;
use forklog_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{Ino, Key, KeyRange, Tree, WORKSPACE_INO};

/// The items of this generation are in every answer. They are the directories of repositories.
pub const STANDING: u64 = u64::MAX;

const HEAD: &[u8] = b"journal";
const ITEMS: u8 = b't';
const MARK: u8 = 0;
const FILE: u8 = 1;
const PATH: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The generation that takes new items, and the nonce of its mark.
    pub generation: u64,
    pub nonce: u64,
    /// Whether that generation has anything but its mark.
    pub is_touched: bool,
    /// The length of the keys of all items.
    pub bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Item {
    /// The nonce is random, so no other history has the same mark.
    Mark { nonce: u64 },
    /// A file whose bytes or attributes changed. It stands for whatever names it has when asked.
    File(Ino),
    /// A name that came or went, as its path was at the time.
    Path(Bytes),
}

impl Head {
    pub fn key() -> Key {
        attribute(HEAD.to_vec())
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, Vec::new()).expect("a vector has room").into()
    }
}

impl Item {
    pub fn key(&self, generation: u64) -> Key {
        let start = start_of(generation);
        attribute(match self {
            Self::Mark { nonce } => [&start[..], &[MARK], &nonce.to_be_bytes()].concat(),
            Self::File(ino) => [&start[..], &[FILE], &ino.0.to_be_bytes()].concat(),
            Self::Path(path) => [&start[..], &[PATH], path].concat(),
        })
    }

    fn parse(key: &Key) -> Option<(u64, Self)> {
        let Key::Xattr { name, .. } = key else { return None };
        let (generation, rest) = name.strip_prefix(&[ITEMS])?.split_first_chunk()?;
        let number = |bytes: &[u8]| bytes.try_into().ok().map(u64::from_be_bytes);
        let item = match rest.split_first()? {
            (&MARK, nonce) => Self::Mark { nonce: number(nonce)? },
            (&FILE, ino) => Self::File(Ino(number(ino)?)),
            (&PATH, path) => Self::Path(name.slice_ref(path)),
            _ => return None,
        };
        Some((u64::from_be_bytes(*generation), item))
    }
}

impl Tree {
    /// `None` if no token is good, and so nothing needs to be listed.
    pub async fn journal_head(&self) -> Result<Option<Head>> {
        let stored = self.raw().get(&Head::key().encode()).await?;
        stored.map(|bytes| postcard::from_bytes(&bytes).map_err(|_| malformed())).transpose()
    }

    pub async fn journal_has(&self, generation: u64, item: &Item) -> Result<bool> {
        Ok(self.raw().get(&item.key(generation).encode()).await?.is_some())
    }

    /// The items from generation `first` on, each with its generation.
    pub async fn journal_items(&self, first: u64) -> Result<Vec<(u64, Item)>> {
        let all = KeyRange::prefix(attribute(vec![ITEMS]).encode());
        let range = KeyRange { start: attribute(start_of(first)).encode(), ..all };
        let stored = self.raw().scan(&range, usize::MAX).await?;
        stored
            .iter()
            .map(|(key, _)| Item::parse(&Key::decode(key)?).ok_or_else(malformed))
            .collect()
    }
}

fn start_of(generation: u64) -> Vec<u8> {
    [&[ITEMS][..], &generation.to_be_bytes()].concat()
}

fn attribute(name: Vec<u8>) -> Key {
    Key::Xattr { ino: WORKSPACE_INO, name: name.into() }
}

fn malformed() -> Error {
    Error::corrupt("a stored journal of touched paths is malformed")
}
