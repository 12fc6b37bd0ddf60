//! Bases. Each is a family of its own, and all live in one shard so that names change atomically.
//!
//! A name is read as a reference to an image, so `x`, `x:latest` and `docker.io/library/x` are one name.
//! Its row is under the shortest spelling, but earlier releases stored names as they were typed.
//!
//! No lock covers the names. A transaction reads each name and key that it depends on, and staging
//! refuses it if one has changed, so of two that race for a name only one commits.

use forklog_core::{BaseId, ChunkRef, Error, FamilyId, Namespace, Result, Timestamp, UploadId};
use forklog_log::Txn;
use forklog_protocol::api::{BASES_SHARD, Imported};
use serde::{Deserialize, Serialize};

use crate::builds::Built;
use crate::history::SnapshotRef;
use crate::keys::{self, IdempotencyKey, Outcome, Scope};
use crate::layout::{BASES, Key};
use crate::origins::{LocalFiles, Origin};
use crate::pins::{self, Use};
use crate::uploads::{self, Hold, Purpose, Upload};
use crate::{Reader, Row, Writer, families, mirrors};

const DEFAULT_TAG: &str = ":latest";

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
    pub call_key: IdempotencyKey,
    pub name: Option<String>,
    /// The base that it shares data with.
    pub from: Option<BaseId>,
}

/// The last base to have a name. It outlives the base, so that deleting by name can be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BaseName(BaseId);

/// A base's id or name, as a caller in some namespace typed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Spelling {
    namespace: Namespace,
    text: String,
}

impl Spelling {
    /// `Denied` for the id of another namespace's base.
    pub fn new(namespace: Namespace, text: &str) -> Result<Self> {
        if let Ok(BaseId(family)) = text.parse() {
            namespace.check(family)?;
        }
        Ok(Self { namespace, text: text.to_owned() })
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub(crate) fn qualified(&self) -> String {
        qualified(self.namespace, &self.text)
    }

    fn no_such(&self) -> Error {
        Error::not_found(format!("there is no base {:?}", self.text))
            .with_hint("`forklog import DIR` makes one")
    }
}

/// A name as it is stored. No name has a space, so no two namespaces share one.
pub(crate) fn qualified(namespace: Namespace, name: &str) -> String {
    if namespace == Namespace::ROOT { name.to_owned() } else { format!("{} {name}", namespace.0) }
}

/// The row of a name.
struct Named {
    key: String,
    base: BaseId,
    is_live: bool,
}

/// The rows that a name has, beginning with that of the way in which it was typed.
async fn rows_of(from: &impl Reader, namespace: Namespace, name: &str) -> Result<Vec<Named>> {
    let (short, mut rows) = (shortest(name), Vec::new());
    let mut spellings = vec![name.to_owned(), short.to_owned(), format!("{short}{DEFAULT_TAG}")];
    spellings.dedup();
    for key in spellings.iter().map(|it| qualified(namespace, it)) {
        if let Some(BaseName(base)) = from.row(key.clone()).await? {
            rows.push(Named { key, base, is_live: from.row::<Base>(base).await?.is_some() });
        }
    }
    Ok(rows)
}

/// The first row decides even if its base is deleted. An earlier release may have given another
/// spelling to another base, which the repeat of a `delete` must not reach.
async fn find_name(from: &impl Reader, namespace: Namespace, name: &str) -> Result<Option<Named>> {
    Ok(rows_of(from, namespace, name).await?.into_iter().next())
}

/// Leaves out the registry, the path and the tag that Docker would fill in.
pub fn shortest(name: &str) -> &str {
    let starts_with_host = |rest: &&str| {
        rest.split_once('/').is_some_and(|(it, _)| it.contains(['.', ':']) || it == "localhost")
    };
    let on_hub = name.strip_prefix("docker.io/").or(name.strip_prefix("index.docker.io/"));
    let name = on_hub.filter(|it| !starts_with_host(it)).unwrap_or(name);
    let name = name.strip_prefix("library/").filter(|it| !it.contains('/')).unwrap_or(name);
    name.strip_suffix(DEFAULT_TAG).unwrap_or(name)
}

/// The base that has a name, unless that has been deleted.
pub async fn holder_of(
    from: &impl Reader,
    namespace: Namespace,
    name: &str,
) -> Result<Option<BaseId>> {
    Ok(find_name(from, namespace, name).await?.filter(|it| it.is_live).map(|it| it.base))
}

/// Gives a base one more name. The mirrors of a base that has it now must have been revoked.
pub async fn give_name(txn: &mut Txn, id: BaseId, name: &str) -> Result<()> {
    let mut base = just_made(txn, id).await?;
    // Listings show one name for each base.
    if name_of(txn, &base).await?.is_none() {
        base.import.name = Some(name.to_owned());
        txn.set(id, &base);
    }
    set_name(txn, name, id).await
}

/// Makes a base the outcome of `call_key`, in place of its own key and of any base that had that one.
pub async fn take_key(txn: &mut Txn, id: BaseId, call_key: IdempotencyKey) -> Result<()> {
    let mut base = just_made(txn, id).await?;
    keys::forget(txn, Scope::Shard, std::mem::replace(&mut base.import.call_key, call_key).key);
    call_key.record(txn, &id);
    txn.set(id, &base);
    Ok(())
}

async fn just_made(txn: &Txn, id: BaseId) -> Result<Base> {
    let deleted = || Error::unavailable(format!("base {id} was deleted before it could be named"));
    txn.row(id).await?.ok_or_else(deleted)
}

async fn set_name(txn: &mut Txn, name: &str, id: BaseId) -> Result<()> {
    let namespace = id.0.namespace();
    let rows = rows_of(txn, namespace, name).await?;
    for deleted in rows.iter().filter(|it| !it.is_live) {
        txn.unset::<BaseName>(deleted.key.clone());
    }
    // The shortest spelling may belong to another base, which keeps it.
    let key = match rows.iter().any(|it| it.is_live) {
        true => rows[0].key.clone(),
        false => qualified(namespace, shortest(name)),
    };
    txn.set(key, &BaseName(id));
    Ok(())
}

/// The base that an id or a name stands for, which may have been deleted.
pub async fn identify(from: &impl Reader, base: &Spelling) -> Result<BaseId> {
    let found = match base.text.parse::<BaseId>() {
        Ok(id) if id.0.shard != BASES_SHARD => None,
        Ok(id) if from.row::<families::Family>(id.0).await?.is_some() => None,
        Ok(id) => families::was_allocated(from, id.0).await?.then_some(id),
        Err(_) => find_name(from, base.namespace, &base.text).await?.map(|it| it.base),
    };
    found.ok_or_else(|| base.no_such())
}

pub async fn get(from: &impl Reader, base: &Spelling) -> Result<Base> {
    // This spares a transaction the counter of families, which every `create` changes.
    let id = match base.text.parse::<BaseId>() {
        Ok(id) if id.0.shard == BASES_SHARD => id,
        _ => identify(from, base).await?,
    };
    from.row(id).await?.ok_or_else(|| base.no_such())
}

/// Whether the family was a base, or an import that came to nothing.
pub async fn may_be_deleted(from: &impl Reader, family: FamilyId) -> Result<bool> {
    Ok(family.shard == BASES_SHARD
        && !mirrors::is_proxy(family)
        && from.row::<Base>(BaseId(family)).await?.is_none()
        && from.row::<families::Family>(family).await?.is_none())
}

/// Keeps a base's files for `user`, even if the base is deleted.
pub async fn pin(txn: &mut Txn, base: &Base, user: UploadId) -> Result<()> {
    pins::add(
        txn,
        base.id.0,
        user,
        Hold { point: None, snapshot_ref: SnapshotRef::of_root(base.root) },
    )
    .await
}

/// A family for a new base, unless its name is taken.
pub async fn allocate(txn: &mut Txn, namespace: Namespace, import: &Import) -> Result<FamilyId> {
    check_name_is_free(txn, namespace, import).await?;
    families::allocate(txn, namespace).await
}

/// Opens an upload for a new base. `txn` is on the family of `import.from`, if there is one.
pub async fn begin_import(
    txn: &mut Txn,
    namespace: Namespace,
    import: Import,
    from: Option<&Base>,
) -> Result<UploadId> {
    let family = allocate(txn, namespace, &import).await?;
    let upload = uploads::open(txn, family, Purpose::Import(Box::new(import))).await?;
    if let Some(from) = from {
        pin(txn, from, upload).await?;
    }
    Ok(upload)
}

/// Turns an upload into a base, unless another with the same key got there first.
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
    if let Some(first) = import.call_key.lookup(txn).await? {
        // Left open for the collector, so that a repeat of this call finds the key too.
        return Ok(Imported { base: first });
    }
    if let Some(from) = import.from {
        txn.set((from.0, upload), &Use::WhileFamilyLasts);
    }
    publish(txn, upload, import, root, now).await
}

/// Makes a base of `root`, which the family `owner` has pinned for `upload`.
pub async fn commit(
    txn: &mut Txn,
    upload: UploadId,
    import: Import,
    (owner, root): (FamilyId, ChunkRef),
    now: Timestamp,
) -> Result<Imported> {
    if let Some(first) = import.call_key.lookup(txn).await? {
        return Ok(Imported { base: first });
    }
    uploads::opened(txn, upload).await?;
    txn.set((owner, upload), &Use::WhileFamilyLasts);
    publish(txn, upload, import, root, now).await
}

pub(crate) async fn publish(
    txn: &mut Txn,
    upload: UploadId,
    import: Import,
    root: ChunkRef,
    now: Timestamp,
) -> Result<Imported> {
    let (id, namespace) = (BaseId(upload.family), upload.family.namespace());
    if let Some(name) = &import.name {
        check_name_is_free(txn, namespace, &import).await?;
        set_name(txn, name, id).await?;
    }
    uploads::close(txn, upload).await?;
    import.call_key.record(txn, &id);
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
async fn check_name_is_free(
    from: &impl Reader,
    namespace: Namespace,
    import: &Import,
) -> Result<()> {
    let Some(name) = &import.name else { return Ok(()) };
    if let Some(id) = holder_of(from, namespace, name).await?.filter(|it| import.from != Some(*it))
    {
        return Err(Error::invalid(format!("base {id} already has the name {name:?}"))
            .with_hint(format!("choose another name, or move it with `import --from {name}`")));
    }
    Ok(())
}

/// The name that a base was given, unless that has moved on.
pub async fn name_of(from: &impl Reader, base: &Base) -> Result<Option<String>> {
    let Some(name) = &base.import.name else { return Ok(None) };
    let holder = holder_of(from, base.id.0.namespace(), name).await?;
    Ok((holder == Some(base.id)).then(|| name.clone()))
}

/// Its data stays for as long as it is pinned.
pub async fn delete(txn: &mut Txn, base: &Base) -> Result<()> {
    txn.unset::<Base>(base.id);
    txn.unset::<Origin>(base.id);
    txn.unset::<Built>(base.id);
    txn.unset::<LocalFiles>(base.id);
    crate::contents::remove(txn, base.id).await?;
    // Another base may have taken the key over.
    let IdempotencyKey { scope, key, request } = base.import.call_key;
    if let Some(outcome) = txn.row::<Outcome>((scope, key)).await?
        && outcome.outcome_of(request)? == Some(base.id)
    {
        keys::forget(txn, scope, key);
    }
    families::mark_dirty(txn, base.id.0).await
}

pub async fn list(
    from: &impl Reader,
    namespace: Namespace,
    after: Option<BaseId>,
    limit: usize,
) -> Result<Vec<Base>> {
    from.rows(Key::new(BASES).range_within(namespace, after.map(Base::key)), limit).await
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ops::Range;

    use bytes::Bytes;
    use forklog_core::{ChunkHash, PackId};

    use super::*;

    struct Rows(BTreeMap<Vec<u8>, Bytes>);

    impl Reader for Rows {
        async fn get_bytes(&self, key: &[u8]) -> Result<Option<Bytes>> {
            Ok(self.0.get(key).cloned())
        }

        async fn scan_bytes(&self, range: Range<Bytes>, max: usize) -> Result<Vec<(Bytes, Bytes)>> {
            let rows = self.0.range(range.start.to_vec()..range.end.to_vec()).take(max);
            Ok(rows.map(|(key, row)| (key.clone().into(), row.clone())).collect())
        }
    }

    #[tokio::test]
    async fn a_deleted_bases_name_does_not_lead_to_the_base_of_another_spelling() {
        let [deleted, live]: [BaseId; 2] = ["b-0-1", "b-0-2"].map(|id| id.parse().unwrap());
        let pack = PackId { upload: UploadId { family: live.0, number: 0 }, index: 0 };
        let root = ChunkRef { pack, offset: 0, stored_len: 0, len: 0, hash: ChunkHash([0; 32]) };
        let [key, request] = [keys::Digest([0; 16]); 2];
        let call_key = IdempotencyKey { scope: Scope::Shard, key, request };
        let import = Import { call_key, name: None, from: None };
        for (gone, kept) in [("x", "x:latest"), ("x:latest", "x"), ("docker.io/library/x", "x")] {
            let base = Base { id: live, root, import: import.clone(), created: 0 };
            let rows = Rows(BTreeMap::from([
                (BaseName::key(gone.into()).to_vec(), BaseName(deleted).encode()),
                (BaseName::key(kept.into()).to_vec(), BaseName(live).encode()),
                (Base::key(live).to_vec(), base.encode()),
            ]));
            for (name, id) in [(gone, deleted), (kept, live)] {
                let name = Spelling::new(Namespace::ROOT, name).unwrap();
                assert_eq!(identify(&rows, &name).await.unwrap(), id);
            }
        }
    }
}
