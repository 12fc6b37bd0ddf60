//! Tells the tokens of one namespace apart, so that none has to take another's word for a base.

use forklog_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::Caller;

/// Who made a call. The server that checks the token fills it in, so no client can forge it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// A digest of the token. It is `None` for an admin, whom everyone trusts.
    pub token: Option<[u8; 16]>,
    pub archive: Archive,
}

/// What a server knows of the files of an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Archive {
    /// The client builds the tree itself, or the call is no import.
    Unseen,
    /// A server has the archive, and has not come to its end.
    Unread,
    /// A server has read the archive, and its files have this digest.
    Read([u8; 32]),
}

impl Archive {
    /// Whether two digests of imports stand for the same files. Either half shows that, since an
    /// archive's halves are made by two rules, and earlier releases knew only the first.
    pub fn are_same(one: &[u8; 32], other: &[u8; 32]) -> bool {
        one[..16] == other[..16] || one[16..] == other[16..]
    }
}

impl Author {
    /// `token` gives the digest of the caller's token.
    pub fn of(caller: Caller, token: impl FnOnce() -> [u8; 16]) -> Self {
        Self { token: (caller != Caller::Admin).then(token), archive: Archive::Unseen }
    }
}

tokio::task_local! {
    static AUTHOR: Option<Author>;
}

/// The author of the current handler's call. It fails on any other task.
pub fn author() -> Result<Author> {
    let unknown = || Error::internal("the call's author is not known on this task");
    AUTHOR.try_with(|it| *it).ok().flatten().ok_or_else(unknown)
}

/// Runs `work` for a call by `author`.
pub fn by_author<F: Future>(author: Option<Author>, work: F) -> impl Future<Output = F::Output> {
    AUTHOR.scope(author, work)
}
