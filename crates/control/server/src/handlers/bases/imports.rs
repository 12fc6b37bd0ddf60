//! Importing a base: the client builds the tree, and a server stores its packs and checks it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::limits::PACK_BYTES_MAX;
use forklog_core::{BaseId, ChunkRef, Error, ErrorKind, Freshness, Result, Snapshot};
use forklog_core::{Timestamp, UploadId, offload};
use forklog_ledger::bases::{self, Base, Import};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::{Reader, finish, origins, pins, uploads};
use forklog_log::Txn;
use forklog_protocol::api::{BASES_SHARD, BeginImport, FinishImport, FinishLocalImport};
use forklog_protocol::api::{
    ImportBegun, Imported, ImportedFiles, ReadPack, TouchImport, WritePack,
};
use forklog_protocol::{author, namespace, while_wanted};
use forklog_tree::{Ino, Tree};
use futures::{StreamExt, TryStreamExt, stream};

use crate::handlers::NO_FAMILY_LOCK;
use crate::handlers::limits;
use crate::handlers::namespaces::spelling;
use crate::{Node, Routes, ShardLeader};

const READS_AT_ONCE: usize = 64;
/// More than any one chunk takes.
const UNRESERVED_BYTES_MAX: u64 = 4 << 20;

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), begin_import);
    routes.on_leader(touch_import).on_any(write_pack).on_work(read_pack);
    routes.on_leader(|leader, call| finish_import(leader, call, None));
    routes.on_leader(|leader, FinishLocalImport { upload, root, key, files }| {
        finish_import(leader, FinishImport { upload, root, key }, Some(files))
    });
    routes.on_leader(imported_files);
}

async fn begin_import(leader: Arc<ShardLeader>, call: BeginImport) -> Result<ImportBegun> {
    call.name.as_deref().map_or(Ok(()), limits::check_base_name)?;
    let call_key = IdempotencyKey::new(Scope::Shard, &call.key, &call)?.within(namespace()?);
    if let Some(first) = first_base(&leader, &call_key).await.transpose() {
        return leader.confirmed(first.map(|base| ImportBegun::Done(Imported { base }))).await;
    }
    if let Some(name) = &call.name {
        leader.keep_old_name(namespace()?, name).await?;
    }
    if let Err(refusal) = check_name(&leader.shard, call.name.as_deref()).await {
        return leader.confirmed(Err(refusal)).await;
    }
    let (mut txn, from) = match &call.from {
        Some(from) => {
            leader.begin_on_base(&spelling(from)?).await.map(|(txn, base)| (txn, Some(base)))?
        }
        None => (leader.shard.begin(NO_FAMILY_LOCK).await?, None),
    };
    // Namespaces share no data. The files come out the same if the import stores them all.
    let from = from.filter(|from| Ok(from.id.0.namespace()) == namespace());
    let import = Import { call_key, name: call.name, from: from.as_ref().map(|from| from.id) };
    let upload = bases::begin_import(&mut txn, namespace()?, import, from.as_ref()).await;
    upload.iter().for_each(|upload| leader.workers.touch(*upload));
    let from = from.map(|from| from.root);
    finish(txn, upload.map(|upload| ImportBegun::Open { upload, from })).await
}

/// `Denied` if the caller may not give the name to files of its own.
pub(super) async fn check_name(from: &impl Reader, name: Option<&str>) -> Result<()> {
    let Some(name) = name else { return Ok(()) };
    origins::check_name(from, (namespace()?, name), None, author()?).await
}

/// The base that the key has made already.
async fn first_base(leader: &ShardLeader, call_key: &IdempotencyKey) -> Result<Option<BaseId>> {
    let view = leader.shard.view();
    let Some(base) = call_key.lookup(&view).await? else { return Ok(None) };
    origins::check_repeat(&view, base, author()?).await.map(|()| Some(base))
}

/// The open import `upload`, if `key` is the one that it began with.
pub(crate) async fn own_import(
    leader: &ShardLeader,
    upload: UploadId,
    key: &str,
) -> Result<Import> {
    let import = bases::importing(&leader.shard, upload).await?;
    if !import.call_key.has_key(upload.family.namespace(), key) {
        return Err(Error::denied(format!("import {upload} began with another key")));
    }
    leader.workers.touch(upload);
    Ok(import)
}

/// A yes needs no commit: it only lets a pack be written, and a stray pack is collected.
async fn touch_import(
    leader: Arc<ShardLeader>,
    TouchImport { upload, key }: TouchImport,
) -> Result<()> {
    match own_import(&leader, upload, &key).await {
        Ok(_) => Ok(()),
        Err(refusal) => leader.confirmed(Err(refusal)).await,
    }
}

async fn write_pack(node: Arc<Node>, WritePack { pack, bytes, key }: WritePack) -> Result<()> {
    if bytes.len() > PACK_BYTES_MAX {
        return Err(Error::invalid(format!("a pack has at most {PACK_BYTES_MAX} bytes")));
    }
    node.call(pack.upload.family.shard, &TouchImport { upload: pack.upload, key }).await?;
    node.packs.write(pack, bytes).await.map_err(|error| match error.kind {
        ErrorKind::Corrupt => Error::invalid(format!("pack {pack} was written with other bytes")),
        _ => error,
    })
}

async fn read_pack(node: Arc<Node>, call: ReadPack) -> Result<Vec<Bytes>> {
    limits::check_chunks(&call.chunks)?;
    // An archive's import reads single chunks while it holds a reservation, so those must not wait.
    let _job = match limits::stored_bytes(&call.chunks) {
        bytes if bytes > UNRESERVED_BYTES_MAX => Some(node.work.reserve(2 * bytes).await?),
        _ => None,
    };
    let freshness = if call.from_store { Freshness::FromStore } else { Freshness::Cached };
    let packs = &node.packs;
    let reads = stream::iter(call.chunks).map(|it| async move { packs.read(&it, freshness).await });
    reads.buffered(READS_AT_ONCE).try_collect().await
}

/// A base's digest never changes, so an answer needs no commit.
async fn imported_files(leader: Arc<ShardLeader>, call: ImportedFiles) -> Result<Option<[u8; 32]>> {
    let (ImportedFiles { base, key }, view) = (call, leader.shard.view());
    match view.row::<Base>(base).await? {
        Some(found) if found.import.call_key.has_key(base.0.namespace(), &key) => {
            origins::digest_of(&view, base).await
        }
        _ => leader.confirmed(Ok(None)).await,
    }
}

async fn finish_import(
    leader: Arc<ShardLeader>,
    call: FinishImport,
    files: Option<[u8; 32]>,
) -> Result<Imported> {
    let FinishImport { upload, root, key } = call;
    let checked = async {
        check_tree(&leader, upload, &own_import(&leader, upload, &key).await?, root).await
    };
    if let Err(refusal) = checked.await {
        // Unless a copy of this call has finished it.
        if leader.shard.row::<Base>(BaseId(upload.family)).await?.is_none() {
            // An import that was given up meanwhile has lost its packs and its pin.
            let refusal = own_import(&leader, upload, &key).await.err().unwrap_or(refusal);
            return leader.confirmed(Err(refusal)).await;
        }
    }
    let mut txn = leader.begin_to_finish_import(upload).await?;
    if txn.row::<Base>(BaseId(upload.family)).await?.is_some_and(|base| base.root != root) {
        // Somebody else who has the key has finished it.
        return finish(txn, Err(origins::other_files())).await;
    }
    let outcome = publish(&mut txn, upload, root, files, leader.node.env.now()).await;
    let outcome = if outcome.as_ref().is_err_and(|error| !error.is_retryable()) {
        // The name that it found taken may become free before a late copy of the call arrives.
        txn.discard();
        uploads::close(&mut txn, upload).await?;
        txn.commit().await.and(outcome)
    } else {
        finish(txn, outcome).await
    };
    // One that lost a race for its name or key is tried again, so it must not look abandoned.
    if !outcome.as_ref().is_err_and(Error::is_retryable) {
        leader.workers.forget(upload);
    }
    outcome
}

async fn publish(
    txn: &mut Txn,
    upload: UploadId,
    root: ChunkRef,
    files: Option<[u8; 32]>,
    now: Timestamp,
) -> Result<Imported> {
    let (own, author) = (BaseId(upload.family), author()?);
    if txn.row::<Base>(own).await?.is_some() {
        return Ok(Imported { base: own });
    }
    let name = bases::importing(txn, upload).await?.name;
    let Imported { base } = bases::finish_import(txn, upload, root, now).await?;
    if base == own {
        check_name(txn, name.as_deref()).await?;
        origins::record(txn, base, author);
        if let Some(files) = files {
            origins::record_local_files(txn, base, files);
        }
    } else {
        origins::check_repeat(txn, base, author).await?;
    }
    Ok(Imported { base })
}

/// The client built the tree. Nothing would keep a chunk of any other family alive for it, and
/// whoever is given a session of the base could read that chunk.
async fn check_tree(
    leader: &ShardLeader,
    upload: UploadId,
    import: &Import,
    root: ChunkRef,
) -> Result<()> {
    let owners = pins::owners(&leader.shard, upload.family).await?;
    let mut pinned = Vec::new();
    for owner in BTreeSet::from_iter(owners.into_iter().chain(import.from.map(|from| from.0))) {
        let holds = leader.shard.row::<pins::Pin>((owner, upload)).await?.map(|pin| pin.holds);
        pinned.extend(holds.into_iter().flatten().map(|hold| hold.snapshot_ref.root));
    }
    while_wanted(offload(check_chunks(leader.node.clone(), upload, pinned, root))).await
}

async fn check_chunks(
    node: Arc<Node>,
    upload: UploadId,
    pinned: Vec<ChunkRef>,
    root: ChunkRef,
) -> Result<()> {
    let open = |root| Tree::open(node.chunks.clone(), &Snapshot::of_root(root));
    let (job, mut shared) = (node.work.reserve(Tree::FIRST_REACH_BYTES).await?, Vec::new());
    for root in pinned {
        match open(root).reach_within(&job, |_| true).await {
            // The import has passed over a damaged base too, and has stored the data itself.
            Err(error) if error.kind == ErrorKind::Corrupt => {}
            reached => shared.push(reached?),
        }
    }
    let is_allowed =
        |chunk: &ChunkRef| chunk.pack.upload == upload || shared.iter().any(|it| it.has(chunk));
    let tree = open(root);
    let read = async {
        let reached = tree.reach_within(&job, is_allowed).await?;
        if let Some(ChunkRef { pack, .. }) = reached.chunks().find(|chunk| !is_allowed(chunk)) {
            return Err(Error::invalid(format!(
                "the tree names pack {pack}, which is not its own"
            )));
        }
        check_stored(&node, reached.chunks().filter(|chunk| chunk.pack.upload == upload)).await?;
        tree.raw().map().check_shape().await?;
        tree.named_inode(Ino::ROOT).await
    };
    read.await.map(drop).map_err(|error| match error.kind {
        ErrorKind::Corrupt => {
            Error::invalid(format!("the import's root is not a stored tree: {error}"))
        }
        _ => error,
    })
}

/// Checks that each pack reaches as far as the tree says. One that is stored never changes, so a
/// write that is still on its way can then neither complete the base nor harm it.
pub(super) async fn check_stored(
    node: &Node,
    chunks: impl Iterator<Item = &ChunkRef>,
) -> Result<()> {
    let mut last_bytes = BTreeMap::<_, ChunkRef>::new();
    for chunk in chunks {
        let offset = chunk.range().end.saturating_sub(1);
        let last = last_bytes.entry(chunk.pack).or_insert(ChunkRef { stored_len: 1, ..*chunk });
        last.offset = last.offset.max(offset);
    }
    let read = |last| async move { node.packs.read(&last, Freshness::FromStore).await.map(drop) };
    stream::iter(last_bytes.into_values()).map(read).buffered(READS_AT_ONCE).try_collect().await
}
