//! Where a base and its name came from, so that no token chooses the files that another is given.

use forklog_core::{BaseId, Error, ErrorKind, Namespace, Result};
use forklog_log::Txn;
use forklog_protocol::{Archive, Author};
use serde::{Deserialize, Serialize};

use crate::bases::{self, Base, Spelling, qualified, shortest};
use crate::builds::Built;
use crate::families::Family;
use crate::{Reader, Writer, pins};

const MOVE_HINT: &str = "choose another name, or have an admin move it";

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
        (Some(first), Archive::Read(now)) if Archive::are_same(&first, &now) => Ok(()),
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

/// Whether no row tells the base from one that a pull made before format 4.
pub async fn may_be_old_pull(from: &impl Reader, base: &Base) -> Result<bool> {
    let id = base.id;
    if base.import.from.is_some()
        || from.row::<Origin>(id).await?.is_some()
        || from.row::<Built>(id).await?.is_some()
    {
        return Ok(false);
    }
    // A committed base uses the data of a session.
    for owner in pins::owners(from, id.0).await? {
        if owner.shard != id.0.shard || from.row::<Family>(owner).await?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// No name is stored under this, since only a namespace's number goes before a space.
fn all_names_of(base: BaseId) -> String {
    format!("base {base}")
}

fn old_name(namespace: Namespace, name: &str) -> String {
    format!("old {}", qualified(namespace, shortest(name)))
}

/// Keeps every name that such a base has. One that is `moving` stays kept wherever it goes.
pub fn keep_old_names(txn: &mut Txn, base: BaseId, moving: Option<&str>) {
    let own = moving.map(|name| old_name(base.0.namespace(), name));
    for key in own.into_iter().chain([all_names_of(base)]) {
        txn.set(key, &PulledName { pulled: String::new(), only_puller: None });
    }
}

/// The last base of a name that is kept so.
async fn base_of_old_name(
    from: &impl Reader,
    (namespace, name): (Namespace, &str),
) -> Result<Option<BaseId>> {
    let base = match bases::identify(from, &Spelling::new(namespace, name)?).await {
        Err(error) if error.kind == ErrorKind::NotFound => return Ok(None),
        base => base?,
    };
    let is_kept = from.row::<PulledName>(all_names_of(base)).await?.is_some()
        || from.row::<PulledName>(old_name(namespace, name)).await?.is_some();
    Ok(is_kept.then_some(base))
}

/// The base for which `name` is kept from `author` by [`keep_old_names`]. Nothing says which image
/// that was pulled as, so only the image of that very name may take it.
pub async fn old_keeper(
    from: &impl Reader,
    (namespace, name): (Namespace, &str),
    reference: Option<&str>,
    author: Author,
) -> Result<Option<BaseId>> {
    if author.token.is_none()
        || reference.map(shortest) == Some(shortest(name))
        || from.row::<PulledName>(qualified(namespace, shortest(name))).await?.is_some()
    {
        return Ok(None);
    }
    base_of_old_name(from, (namespace, name)).await
}

pub fn kept_since_upgrade(name: &str) -> Error {
    Error::denied(format!("the name {name:?} is kept, since it may have been pulled before 0.6"))
        .with_hint(MOVE_HINT)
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
    // A pull may find the very base that has the name, and so asks only once it knows.
    if reference.is_none() && old_keeper(from, (namespace, name), None, author).await?.is_some() {
        return Err(kept_since_upgrade(name));
    }
    let (name, reference) = (shortest(name), reference.map(shortest));
    match from.row(qualified(namespace, name)).await? {
        // An image may always take its own name, whatever was pulled under that before.
        Some(PulledName { pulled, only_puller })
            if only_puller != author.token
                && reference.is_none_or(|it| it != pulled && it != name) =>
        {
            Err(Error::denied(format!("the name {name:?} is kept for pulls of {pulled}"))
                .with_hint(MOVE_HINT))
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
    let is_alone = old.as_ref().is_none_or(|it| it.only_puller == author.token)
        && base_of_old_name(&*txn, (namespace, name)).await?.is_none();
    let row = PulledName { pulled, only_puller: author.token.filter(|_| is_alone) };
    if old.as_ref() != Some(&row) {
        txn.set(key, &row);
    }
    Ok(())
}
