//! Importing and deleting bases.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::limits::PACK_BYTES_MAX;
use forklog_core::{BaseId, ChunkRef, Error, ErrorKind, Freshness, Result, Snapshot, UploadId};
use forklog_ledger::bases::{self, Base, Import};
use forklog_ledger::keys::{Keyed, Scope};
use forklog_ledger::{Reader, finish, pins};
use forklog_log::Txn;
use forklog_protocol::api::{BASES_SHARD, BeginImport, DeleteBase, Deleted, FinishImport};
use forklog_protocol::api::{ImportBegun, Imported, ReadPack, TouchImport, WritePack};
use forklog_tree::{Ino, Reached, Tree};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::pins::AskPin;
use super::{NO_FAMILY_LOCK, limits};
use crate::{Led, Node, Routes};

const READS_AT_ONCE: usize = 64;
const PINS_ASKED_AT_ONCE: usize = 256;

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), begin_import);
    routes.on_attempt(|_| Scope::Shard, |led, call, _| delete_base(led, call));
    routes.on_leader(touch_import).on_leader(finish_import).on_any(write_pack).on_any(read_pack);
}

impl Led {
    /// Locks the base that an id or a name stands for.
    pub(super) async fn begin_on_base(&self, text: &str) -> Result<(Txn, Base)> {
        let found = async {
            let id = bases::identify(&self.shard, text).await?;
            let txn = self.begin(id.0).await?;
            let base = txn.row(id).await?.ok_or_else(|| bases::no_such(text))?;
            Ok((txn, base))
        };
        match found.await {
            Err(refusal) => self.confirmed(Err(refusal)).await,
            found => found,
        }
    }
}

async fn begin_import(led: Arc<Led>, call: BeginImport) -> Result<ImportBegun> {
    call.name.as_deref().map_or(Ok(()), limits::check_base_name)?;
    let keyed = Keyed::new(Scope::Shard, &call.key, &call)?;
    if let Some(first) = keyed.recall(&led.shard).await.transpose() {
        return led.confirmed(first.map(ImportBegun::Done)).await;
    }
    let (mut txn, from) = match &call.from {
        Some(from) => led.begin_on_base(from).await.map(|(txn, base)| (txn, Some(base)))?,
        None => (led.shard.begin(NO_FAMILY_LOCK).await?, None),
    };
    let import = Import { keyed, name: call.name, from: from.as_ref().map(|from| from.id) };
    let upload = bases::begin_import(&mut txn, import, from.as_ref()).await;
    upload.iter().for_each(|upload| led.workers.touch(*upload));
    let from = from.map(|from| from.root);
    finish(txn, upload.map(|upload| ImportBegun::Open { upload, from })).await
}

/// The open import `upload`, if `key` is the one that it began with.
async fn own_import(led: &Led, upload: UploadId, key: &str) -> Result<Import> {
    let import = bases::importing(&led.shard, upload).await?;
    if !import.keyed.has_key(key) {
        return Err(Error::denied(format!("import {upload} began with another key")));
    }
    led.workers.touch(upload);
    Ok(import)
}

/// A yes needs no commit: it only lets a pack be written, and a stray pack is collected.
async fn touch_import(led: Arc<Led>, TouchImport { upload, key }: TouchImport) -> Result<()> {
    match own_import(&led, upload, &key).await {
        Ok(_) => Ok(()),
        Err(refusal) => led.confirmed(Err(refusal)).await,
    }
}

async fn write_pack(node: Arc<Node>, WritePack { pack, bytes, key }: WritePack) -> Result<()> {
    if bytes.len() > PACK_BYTES_MAX {
        return Err(Error::invalid(format!("a pack has at most {PACK_BYTES_MAX} bytes")));
    }
    node.call(pack.upload.family.shard, &TouchImport { upload: pack.upload, key }).await?;
    node.packs.write(pack, bytes).await
}

async fn read_pack(node: Arc<Node>, call: ReadPack) -> Result<Vec<Bytes>> {
    limits::check_chunks(&call.chunks)?;
    let freshness = if call.from_store { Freshness::FromStore } else { Freshness::Cached };
    let packs = &node.packs;
    let reads = stream::iter(call.chunks).map(|it| async move { packs.read(&it, freshness).await });
    reads.buffered(READS_AT_ONCE).try_collect().await
}

async fn finish_import(led: Arc<Led>, call: FinishImport) -> Result<Imported> {
    let FinishImport { upload, root, key } = call;
    let checked =
        async { check_tree(&led, upload, &own_import(&led, upload, &key).await?, root).await };
    if let Err(refusal) = checked.await {
        // Unless a copy of this call has finished it.
        if led.shard.row::<Base>(BaseId(upload.family)).await?.is_none() {
            // An import that was given up meanwhile has lost its packs and its pin.
            let refusal = own_import(&led, upload, &key).await.err().unwrap_or(refusal);
            return led.confirmed(Err(refusal)).await;
        }
    }
    let _catalog = led.flights.enter_catalog().await?;
    let mut txn = led.begin(upload.family).await?;
    let outcome = bases::finish_import(&mut txn, upload, root, led.node.env.now()).await;
    led.workers.forget(upload);
    finish(txn, outcome).await
}

/// The client built the tree. Nothing would keep a chunk of any other family alive for it, and
/// whoever is given a session of the base could read that chunk.
async fn check_tree(led: &Led, upload: UploadId, import: &Import, root: ChunkRef) -> Result<()> {
    let open = |root| Tree::open(led.node.chunks.clone(), &Snapshot::of_root(root));
    let mut shared = Reached::default();
    if let Some(from) = import.from {
        let pin = led.shard.row::<pins::Pin>((from.0, upload)).await?;
        for hold in pin.into_iter().flat_map(|pin| pin.holds) {
            open(hold.recipe.root).reach(&mut shared, |_| true).await?;
        }
    }
    let is_allowed = |chunk: &ChunkRef| chunk.pack.upload == upload || shared.has(chunk);
    let (tree, mut reached) = (open(root), Reached::default());
    let read = async {
        tree.reach(&mut reached, is_allowed).await?;
        if let Some(ChunkRef { pack, .. }) = reached.chunks().find(|chunk| !is_allowed(chunk)) {
            return Err(Error::invalid(format!(
                "the tree names pack {pack}, which is not its own"
            )));
        }
        tree.named_inode(Ino::ROOT).await
    };
    read.await.map(drop).map_err(|error| match error.kind {
        ErrorKind::Corrupt => {
            Error::invalid(format!("the import's root is not a stored tree: {error}"))
        }
        _ => error,
    })
}

/// A `create` that races it either fails or gets a pin, which keeps the data regardless.
async fn delete_base(led: Arc<Led>, call: DeleteBase) -> Result<Deleted> {
    let id = led.confirmed(bases::identify(&led.shard, &call.base).await).await?;
    let mut after = None;
    while led.shard.row::<Base>(id).await?.is_some() {
        let pins = pins::list(&led.shard, id.0, after, PINS_ASKED_AT_ONCE).await?;
        let Some(last) = pins.last() else { break };
        after = Some(last.user);
        let asks = pins.iter().map(|pin| async {
            let family = pin.user.family;
            let ask = AskPin { owner: id.0, user: pin.user };
            match led.node.call(family.shard, &ask).await?.has_sessions {
                true => {
                    Err(Error::held(format!("base {id} is used by sessions of family {family}"))
                        .with_hint("delete them first; `forklog list` shows each session's base"))
                }
                false => Ok(()),
            }
        });
        try_join_all(asks).await?;
    }
    let _catalog = led.flights.enter_catalog().await?;
    let mut txn = led.begin(id.0).await?;
    if let Some(base) = txn.row::<Base>(id).await? {
        bases::delete(&mut txn, &base).await?;
    }
    finish(txn, Ok(Deleted { deleted: vec![id.to_string()] })).await
}
