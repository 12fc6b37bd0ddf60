//! `commit`, which makes a base of a session's files.
//!
//! The base is a family that stores no file. It pins the position as a merge pins its source, under
//! an upload that is opened first, and keeps the pin until it is deleted and unused.

use std::sync::Arc;

use forklog_core::{ChunkRef, Error, Result, Snapshot};
use forklog_ledger::answers::Answer;
use forklog_ledger::bases::{self, Import};
use forklog_ledger::finish;
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_log::Txn;
use forklog_protocol::api::{Commit, ImageChanges, Imported};
use forklog_protocol::{Attempt, Call, namespace};
use forklog_tree::{PackWriter, Tree};

use super::imports::check_name;
use crate::handlers::NO_FAMILY_LOCK;
use crate::handlers::limits;
use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    routes.on_keyed(|_| Scope::Shard, |it: &Commit| &it.key, commit);
}

async fn commit(leader: Arc<ShardLeader>, call: Commit, attempt: Attempt) -> Result<Imported> {
    let (namespace, source) = (namespace()?, call.from.session.family);
    namespace.check(source)?;
    limits::check_base_name(&call.name)?;
    limits::check_is_no_pulls_key(&call.key)?;
    let call_key = IdempotencyKey::new(Scope::Shard, &call.key, &call)?.within(namespace);
    let _flight = leader.in_flight.enter(&call_key).await?;
    // The key goes with its base, and a late copy would then give the name to newer files.
    let answer = Answer::of(namespace, attempt.series, &[Commit::NAME, &call.key, &call.name]);
    if let Some(first) = answer.lookup(&leader.shard).await? {
        return leader.confirmed(Ok(first)).await;
    }
    let conclude = async |mut txn: Txn, outcome: Result<Imported>| {
        outcome.iter().for_each(|made| answer.record(&mut txn, made, leader.node.env.now()));
        finish(txn, outcome).await
    };
    if let Some(first) = call_key.lookup(&leader.shard).await.transpose() {
        let txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
        return conclude(txn, first.map(|base| Imported { base })).await;
    }
    let import = Import { call_key, name: Some(call.name), from: None };
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    let work = match bases::allocate(&mut txn, namespace, &import).await {
        Ok(family) => leader.open_work(&mut txn, family).await,
        Err(refusal) => Err(refusal),
    };
    let work = finish(txn, work).await?;
    let writer = PackWriter::new(leader.node.chunks.clone(), work.id);
    let root = async {
        changed(leader.hold_at(&work, call.from).await?.snapshot, call.image, &writer).await
    };
    let root = match root.await {
        Ok(root) => root,
        Err(refusal) => return leader.confirmed(Err(refusal)).await,
    };

    let (mut txn, now) = (leader.begin(work.id.family).await?, leader.node.env.now());
    let outcome = match check_name(&txn, import.name.as_deref()).await {
        Ok(()) => bases::commit(&mut txn, work.id, import, (source, root), now).await,
        Err(refusal) => Err(refusal),
    };
    conclude(txn, outcome).await
}

/// The root of the same files with other settings. The snapshot has no tail.
async fn changed(files: Snapshot, changes: ImageChanges, writer: &PackWriter) -> Result<ChunkRef> {
    if changes.is_empty() {
        return Ok(files.root);
    }
    let ImageChanges { env, workdir, user, entrypoint } = changes;
    if env.keys().any(|name| name.is_empty() || name.contains('=')) {
        return Err(Error::invalid("a variable's name is empty, or has a `=`"));
    } else if workdir.as_ref().is_some_and(|path| !path.starts_with('/')) {
        return Err(Error::invalid("the working directory must be an absolute path"));
    }
    let mut tree = Tree::open(writer.chunks().clone(), &files);
    let mut settings = tree.image_settings().await?.ok_or_else(|| {
        Error::invalid("only an image has variables, a directory, a user and an entrypoint")
            .with_hint("this session comes from a directory")
    })?;
    for (name, value) in &env {
        settings.config.set_variable(name, value);
    }
    settings.config.working_dir = workdir.unwrap_or(settings.config.working_dir);
    settings.config.user = user.unwrap_or(settings.config.user);
    if let Some(entrypoint) = entrypoint {
        (settings.details.entrypoint, settings.details.cmd) = (entrypoint, Vec::new());
    }
    tree.set_image_settings(&settings)?;
    let root = tree.fold(writer).await?;
    writer.flush().await.map(|()| root)
}
