//! Where a base and its name came from, so that no token chooses the files that another is given.

use forklog_core::{BaseId, Error, ErrorKind, Namespace, Result};
use forklog_log::Txn;
use forklog_protocol::{Archive, Author};
use serde::{Deserialize, Serialize};

use crate::bases::{qualified, shortest};
use crate::{Reader, Writer};

/// Who imported a base. A committed base has no such row, and nor has one from before format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// It is `None` for an admin.
    token: Option<[u8; 16]>,
    /// The digest of the archive's files, if a server read them.
    archive: Option<[u8; 32]>,
}

/// A client's digest of the directory or image that it made a base of. Only clients compare it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalFiles(pub [u8; 32]);

pub fn record_local_files(txn: &mut Txn, base: BaseId, digest: [u8; 32]) {
    txn.set(base, &LocalFiles(digest));
}

/// The digest of what a base was imported from. One from before format 4 has none.
pub async fn digest_of(from: &impl Reader, base: BaseId) -> Result<Option<[u8; 32]>> {
    Ok(match from.row::<LocalFiles>(base).await? {
        Some(LocalFiles(digest)) => Some(digest),
        None => from.row::<Origin>(base).await?.and_then(|origin| origin.archive),
    })
}

pub fn record(txn: &mut Txn, base: BaseId, author: Author) {
    let archive = match author.archive {
        Archive::Read(digest) => Some(digest),
        Archive::Unseen | Archive::Unread => None,
    };
    txn.set(base, &Origin { token: author.token, archive });
}

/// `KeyReused` unless `author`'s import is a repeat of the one that made `base` under the same key.
/// Two archives are compared by their files. Otherwise there is only the first importer's word.
pub async fn check_repeat(from: &impl Reader, base: BaseId, author: Author) -> Result<()> {
    let Some(first) = from.row::<Origin>(base).await? else { return Ok(()) };
    match (first.archive, author.archive) {
        // The server that has the archive asks again once it has read it.
        (Some(_), Archive::Unread) => Ok(()),
        (Some(first), Archive::Read(now)) if first == now => Ok(()),
        (Some(_), Archive::Read(_)) => Err(other_files()),
        _ if first.token.is_none() || first.token == author.token => Ok(()),
        _ => Err(Error { message: "another token has used this key".into(), ..other_files() }),
    }
}

pub fn other_files() -> Error {
    Error::new(ErrorKind::KeyReused, "this key was first used to import other files")
        .with_hint("give each import a key of its own")
}

/// Whether `author`'s import may take the lists of layers in `base` on trust. A server that reads an
/// archive takes no client's word, since every token trusts the lists that it makes.
pub async fn vouches_for_layers(from: &impl Reader, base: BaseId, author: Author) -> Result<bool> {
    Ok(from.row::<Origin>(base).await?.is_some_and(|Origin { token, archive }| {
        let is_own = token == author.token && author.archive == Archive::Unseen;
        is_own || token.is_none() || archive.is_some()
    }))
}

/// The image that a pull last gave a name to. It outlives the base, or a delete would free the name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PulledName {
    pulled: String,
    /// The token that pulled it, unless an admin or another token has too.
    only_puller: Option<[u8; 16]>,
}

/// `Denied` if a pull has had the name, unless `author` pulls the same `reference`, is an admin, or
/// is the only one who has pulled it.
pub async fn check_name(
    from: &impl Reader,
    (namespace, name): (Namespace, &str),
    reference: Option<&str>,
    author: Author,
) -> Result<()> {
    if author.token.is_none() {
        return Ok(());
    }
    let (name, reference) = (shortest(name), reference.map(shortest));
    match from.row(qualified(namespace, name)).await? {
        // An image may always take its own name, whatever was pulled under that before.
        Some(PulledName { pulled, only_puller })
            if only_puller != author.token
                && reference.is_none_or(|it| it != pulled && it != name) =>
        {
            Err(Error::denied(format!("the name {name:?} is kept for pulls of {pulled}"))
                .with_hint("choose another name, or have an admin move it"))
        }
        _ => Ok(()),
    }
}

/// Keeps a name for pulls of `reference`.
pub async fn keep_name(
    txn: &mut Txn,
    (namespace, name): (Namespace, &str),
    reference: &str,
    author: Author,
) -> Result<()> {
    let (key, pulled) = (qualified(namespace, shortest(name)), shortest(reference).to_owned());
    let old = txn.row::<PulledName>(key.clone()).await?.filter(|it| it.pulled == pulled);
    let is_alone = old.as_ref().is_none_or(|it| it.only_puller == author.token);
    let row = PulledName { pulled, only_puller: author.token.filter(|_| is_alone) };
    if old.as_ref() != Some(&row) {
        txn.set(key, &row);
    }
    Ok(())
}
