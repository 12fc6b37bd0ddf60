//! What a cut saw inside a directory or a file.
//!
//! A host keeps this for every inode of every upper, and needs it only when that inode changes. So it is
//! kept encoded, in which form a name takes a third of the memory.

use std::ffi::CString;

use forklog_tree::Kind;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Id;

/// An encoded list of a directory's names or of a file's blocks. An empty list has no bytes.
#[derive(Default, Serialize, Deserialize)]
pub struct Content(Box<[u8]>);

#[derive(Serialize, Deserialize)]
pub struct Name {
    pub name: CString,
    /// `None` is a whiteout.
    pub child: Option<Child>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub id: Id,
    pub kind: Kind,
}

impl Content {
    pub fn of(list: &[impl Serialize]) -> Self {
        match list {
            [] => Self::default(),
            _ => Self(postcard::to_stdvec(list).expect("a vector has room").into()),
        }
    }

    /// How many entries the list has.
    pub fn count(&self) -> u64 {
        self.decode()
    }

    /// Those of a directory, in order.
    pub fn names(&self) -> Vec<Name> {
        self.decode()
    }

    /// The offset and hash of each of a file's blocks of data, in order.
    pub fn blocks(&self) -> Vec<(u64, u128)> {
        self.decode()
    }

    fn decode<T: DeserializeOwned + Default>(&self) -> T {
        match &*self.0 {
            [] => T::default(),
            bytes => postcard::from_bytes(bytes).expect("this module has encoded it"),
        }
    }
}
