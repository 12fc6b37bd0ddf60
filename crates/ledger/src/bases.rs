//! Bases. Each is a family of its own, and all live in one shard so that names change atomically.

use forklog_core::{BaseId, ChunkRef, Error, FamilyId, Result, Timestamp, UploadId};
use forklog_log::Txn;
use forklog_protocol::api::{BASES_SHARD, Imported};
use serde::{Deserialize, Serialize};

use crate::history::Recipe;
use crate::keys::{self, Keyed, Scope};
use crate::layout::{BASES, Key};
use crate::pins::{self, Use};
use crate::uploads::{self, Hold, Purpose, Upload};
use crate::{Reader, Row, Writer, families, mirrors};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: BaseId,
    pub root: ChunkRef,
    pub import: Import,
    /// Seconds since the Unix epoch.
    pub created: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    pub keyed: Keyed,
    pub name: Option<String>,
    /// The base that it shares data with.
    pub from: Option<BaseId>,
}

/// The last base to have a name. It outlives the base, so that deleting by name can be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BaseName(BaseId);

/// The base that an id or a name stands for, which may have been deleted.
pub async fn identify(from: &impl Reader, text: &str) -> Result<BaseId> {
    let found = match text.parse::<BaseId>() {
        Ok(id) if id.0.shard != BASES_SHARD => None,
        Ok(id) if from.row::<families::Family>(id.0).await?.is_some() => None,
        Ok(id) => families::was_allocated(from, id.0).await?.then_some(id),
        Err(_) => from.row::<BaseName>(text.to_owned()).await?.map(|name| name.0),
    };
    found.ok_or_else(|| no_such(text))
}

pub async fn get(from: &impl Reader, text: &str) -> Result<Base> {
    // This spares a transaction the counter of families, which every `create` changes.
    let id = match text.parse::<BaseId>() {
        Ok(id) if id.0.shard == BASES_SHARD => id,
        _ => identify(from, text).await?,
    };
    from.row(id).await?.ok_or_else(|| no_such(text))
}

/// Whether the family was a base, or an import that came to nothing.
pub async fn may_be_deleted(from: &impl Reader, family: FamilyId) -> Result<bool> {
    Ok(family.shard == BASES_SHARD
        && !mirrors::is_proxy(family)
        && from.row::<Base>(BaseId(family)).await?.is_none()
        && from.row::<families::Family>(family).await?.is_none())
}

pub fn no_such(text: &str) -> Error {
    Error::not_found(format!("there is no base {text:?}"))
        .with_hint("`forklog import DIR` makes one")
}

/// Keeps a base's files for `user`, even if the base is deleted.
pub async fn pin(txn: &mut Txn, base: &Base, user: UploadId) -> Result<()> {
    pins::add(txn, base.id.0, user, Hold { point: None, recipe: Recipe::of_root(base.root) }).await
}

/// Opens an upload for a new base. `txn` is on the family of `import.from`, if there is one.
pub async fn begin_import(txn: &mut Txn, import: Import, from: Option<&Base>) -> Result<UploadId> {
    check_name_is_free(txn, &import).await?;
    let family = families::allocate(txn).await?;
    let upload = uploads::open(txn, family, Purpose::Import(Box::new(import))).await?;
    if let Some(from) = from {
        pin(txn, from, upload).await?;
    }
    Ok(upload)
}

/// Turns an upload into a base, unless another with the same key got there first. No other import
/// may finish, and no base be deleted, beside this one.
pub async fn finish_import(
    txn: &mut Txn,
    upload: UploadId,
    root: ChunkRef,
    now: Timestamp,
) -> Result<Imported> {
    let id = BaseId(upload.family);
    if txn.row::<Base>(id).await?.is_some() {
        return Ok(Imported { base: id });
    }
    let import = importing(txn, upload).await?;
    if let Some(first) = import.keyed.recall(txn).await? {
        // Left open for the collector, so that a repeat of this call finds the key too.
        return Ok(Imported { base: first });
    }
    if root.pack.upload != upload && import.from.is_none() {
        return Err(Error::invalid(format!("the root is not in a pack of upload {upload}")));
    }
    if let Some(name) = &import.name {
        check_name_is_free(txn, &import).await?;
        txn.set(name.clone(), &BaseName(id));
    }
    if let Some(from) = import.from {
        txn.set((from.0, upload), &Use::WhileFamilyLasts);
    }
    uploads::close(txn, upload).await?;
    import.keyed.remember(txn, &id);
    txn.set(id, &Base { id, root, import, created: now.seconds });
    Ok(Imported { base: id })
}

/// `Fenced` unless `upload` is an import that is still open.
pub async fn importing(from: &impl Reader, upload: UploadId) -> Result<Import> {
    match from.row(upload).await? {
        Some(Upload::Open(uploads::Open { purpose: Purpose::Import(import), .. })) => Ok(*import),
        _ => Err(Error::fenced(format!("import {upload} is over: it finished, or fell silent"))
            .with_hint("import again")),
    }
}

/// Refuses a name that is taken, unless by the base that the import follows on from.
async fn check_name_is_free(from: &impl Reader, import: &Import) -> Result<()> {
    let Some(name) = &import.name else { return Ok(()) };
    let Some(BaseName(id)) = from.row(name.clone()).await? else { return Ok(()) };
    if import.from != Some(id) && from.row::<Base>(id).await?.is_some() {
        return Err(Error::invalid(format!("base {id} already has the name {name:?}")).with_hint(
            format!("choose another name, or add `--from {name}` to move it to the new base"),
        ));
    }
    Ok(())
}

/// The name that a base was given, unless that has moved on.
pub async fn name_of(from: &impl Reader, base: &Base) -> Result<Option<String>> {
    let Some(name) = &base.import.name else { return Ok(None) };
    Ok((from.row(name.clone()).await? == Some(BaseName(base.id))).then(|| name.clone()))
}

/// Its data stays for as long as it is pinned.
pub async fn delete(txn: &mut Txn, base: &Base) -> Result<()> {
    txn.unset::<Base>(base.id);
    keys::forget(txn, Scope::Shard, base.import.keyed.key);
    families::mark_dirty(txn, base.id.0).await
}

pub async fn list(from: &impl Reader, after: Option<BaseId>, limit: usize) -> Result<Vec<Base>> {
    from.rows(Key::new(BASES).range_after(after.map(Base::key)), limit).await
}
