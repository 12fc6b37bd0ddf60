//! Finds the number of the namespace that a token names, and the name of a number.

use std::collections::HashMap;
use std::sync::Arc;

use forklog_core::{Error, FamilyId, Namespace, NamespaceName, Result};
use forklog_ledger::bases::Spelling;
use forklog_ledger::{finish, namespaces};
use forklog_protocol::api::BASES_SHARD;
use forklog_protocol::{call, namespace};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::NO_FAMILY_LOCK;
use crate::{Node, Routes, ShardLeader};

/// Numbers never change, so a server asks for each only once.
type Known = Arc<RwLock<HashMap<NamespaceName, Namespace>>>;

pub type KnownNames = RwLock<HashMap<u64, Arc<OnceCell<String>>>>;

#[derive(Serialize, Deserialize)]
struct NameNamespace(Namespace);
call!(NameNamespace => String, "server/name-namespace", Binary, Admin);

#[derive(Serialize, Deserialize)]
struct FindNamespace(NamespaceName);
call!(FindNamespace => Namespace, "server/find-namespace", Binary, Admin);

pub fn register(routes: &mut Routes) {
    let known = Known::default();
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), find);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), name);
    routes.resolve_namespaces(move |node, name| resolve(node, known.clone(), name));
}

/// A base's id or name, as the current handler's caller means it.
pub fn spelling(base: &str) -> Result<Spelling> {
    Spelling::new(namespace()?, base)
}

/// The name of a family's namespace, for a caller who is outside that.
pub async fn name_to_show(node: &Node, family: FamilyId) -> Result<Option<String>> {
    let own = family.namespace();
    if own == Namespace::ROOT || own == namespace()? {
        return Ok(None);
    }
    name_of(node, own).await.map(Some)
}

pub async fn name_of(node: &Node, own: Namespace) -> Result<String> {
    let known = node.namespace_names.write().entry(own.0).or_default().clone();
    let ask = || Box::pin(async { node.call(BASES_SHARD, &NameNamespace(own)).await });
    known.get_or_try_init(ask).await.cloned()
}

async fn name(leader: Arc<ShardLeader>, NameNamespace(namespace): NameNamespace) -> Result<String> {
    let unknown = || Error::corrupt(format!("namespace {} has no name", namespace.0));
    leader.confirmed(namespaces::name_of(&leader.shard, namespace).await).await?.ok_or_else(unknown)
}

async fn resolve(node: Arc<Node>, known: Known, name: NamespaceName) -> Result<Namespace> {
    if let Some(namespace) = known.read().get(&name) {
        return Ok(*namespace);
    }
    let namespace = node.call(BASES_SHARD, &FindNamespace(name)).await?;
    known.write().insert(name, namespace);
    Ok(namespace)
}

async fn find(leader: Arc<ShardLeader>, FindNamespace(name): FindNamespace) -> Result<Namespace> {
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    let outcome = namespaces::find_or_add(&mut txn, name).await;
    finish(txn, outcome).await
}
