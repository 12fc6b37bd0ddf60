//! `build`: the [`Builder`] that the server was given takes the steps, and this keeps their bases.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{BaseId, ChunkRef, Error, ErrorKind, Namespace, Result, Snapshot};
use forklog_core::{Timestamp, WorkBudget};
use forklog_ledger::bases::{self, Base, Spelling};
use forklog_ledger::build_records::OpenBuild;
use forklog_ledger::builds::{self, Built};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::pins::Use;
use forklog_ledger::{Reader, Writer, families, finish};
use forklog_log::Txn;
use forklog_protocol::api::{At, BASES_SHARD, Build, BuildCachePage, BuildProgress};
use forklog_protocol::api::{CachedStep, Limits, ListBuildCache};
use forklog_protocol::{Author, author, namespace, while_wanted};
use forklog_tree::{PackWriter, Reached, Tree, VERIFY_BYTES, verify};
use futures::future::BoxFuture;

use super::imports::check_stored;
use crate::handlers::{NO_FAMILY_LOCK, limits};
use crate::soft_state::Work;
use crate::{Routes, ShardLeader};

/// A build is a client of the server, so it lies outside this crate.
pub trait Builder: Send + Sync {
    /// Answers `build`.
    fn follow(
        self: Arc<Self>,
        bases: BuildBases,
        call: Build,
    ) -> BoxFuture<'static, Result<BuildProgress>>;

    /// Ends an open build and cleans up for it, unless it is under way on this server.
    fn end_if_unknown(
        self: Arc<Self>,
        bases: BuildBases,
        build: OpenBuild,
    ) -> BoxFuture<'static, ()>;
}

/// A caller that has not come to a new leader in this time has gone.
const CALLERS_RETURN: Duration = Duration::from_secs(60);

/// Ends the builds that have lost both their server and their caller.
pub async fn end_forgotten(leader: &Arc<ShardLeader>) {
    while leader.shard.id() == BASES_SHARD {
        tokio::time::sleep(CALLERS_RETURN).await;
        let Some(builder) = leader.node.builder.get() else { return };
        let open = OpenBuild::some(&leader.shard.view()).await;
        let open =
            open.inspect_err(|error| tracing::warn!(%error, "could not list the open builds"));
        for build in open.unwrap_or_default() {
            let bases =
                BuildBases { leader: leader.clone(), namespace: build.id.0, author: build.author };
            builder.clone().end_if_unknown(bases, build).await;
        }
    }
}

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), build);
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), list_cache);
}

async fn build(leader: Arc<ShardLeader>, call: Build) -> Result<BuildProgress> {
    // It has the limits of any key, although it is kept with its request.
    IdempotencyKey::new(Scope::Shard, &call.key, &call)?;
    let builder = leader.node.builder.get();
    let builder = builder.ok_or_else(|| Error::denied("this server builds no images"))?;
    let bases = BuildBases { leader: leader.clone(), namespace: namespace()?, author: author()? };
    match while_wanted(builder.clone().follow(bases, call)).await {
        Err(refusal) => leader.confirmed(Err(refusal)).await,
        progress => progress,
    }
}

async fn list_cache(leader: Arc<ShardLeader>, call: ListBuildCache) -> Result<BuildCachePage> {
    let limit = limits::page_size(call.limit)?;
    let read = async {
        let (view, mut steps) = (leader.shard.view(), Vec::new());
        let found = builds::list(&view, namespace()?, call.after, limit).await?;
        let next = found.get(limit - 1).map(|last| last.base);
        for Built { base, step } in found {
            if let (Some(instruction), Some(Base { created, .. })) = (step, view.row(base).await?) {
                steps.push(CachedStep { base, instruction, created });
            }
        }
        Ok(BuildCachePage { steps, next })
    };
    leader.page(limit, read, |page| page.steps.len()).await
}

/// The bases of one caller's namespace, as a build reads and makes them.
pub struct BuildBases {
    pub(super) leader: Arc<ShardLeader>,
    pub namespace: Namespace,
    pub author: Author,
}

/// Nothing holds the files, so they may be collected if the base is deleted.
#[derive(Clone)]
pub struct BaseFiles {
    pub id: BaseId,
    pub tree: Tree,
}

/// A base that is being made. If it is dropped, the collector frees what it has written and pinned.
pub struct BaseDraft {
    work: Work,
    pub writer: PackWriter,
}

/// How the cache finds a step, and how it lists it.
pub struct StepName {
    pub key: [u8; 32],
    pub instruction: String,
}

impl BuildBases {
    pub fn work(&self) -> &WorkBudget {
        &self.leader.node.work
    }

    pub fn now(&self) -> Timestamp {
        self.leader.node.env.now()
    }

    /// Returns once this server's term has ended.
    pub async fn deposed(&self) {
        self.leader.shard.ended().await;
    }

    /// Succeeds if this server was still the leader at some moment after the call.
    pub async fn confirm(&self) -> Result<()> {
        self.leader.shard.confirm().await
    }

    /// The base with this id or name.
    pub async fn open(&self, base: &str) -> Result<Option<BaseFiles>> {
        match bases::get(&self.leader.shard, &Spelling::new(self.namespace, base)?).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            base => base.map(|base| Some(self.files(base.id, base.root))),
        }
    }

    pub async fn find_step(&self, key: [u8; 32]) -> Result<Option<BaseFiles>> {
        let view = self.leader.shard.view();
        let Some(id) = builds::key_of(self.namespace, &key).lookup(&view).await? else {
            return Ok(None);
        };
        Ok(view.row::<Base>(id).await?.map(|base| self.files(id, base.root)))
    }

    /// Starts a base that may name the chunks of the `shared` ones. It all takes one commit.
    pub async fn begin(&self, shared: Vec<BaseId>) -> Result<BaseDraft> {
        let leader = &self.leader;
        let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
        let family = families::allocate(&mut txn, self.namespace).await?;
        let work = leader.open_work(&mut txn, family).await?;
        let mut staged = txn.stage_unsent()?;
        for id in BTreeSet::from_iter(shared) {
            self.namespace.check(id.0)?;
            let mut txn = leader.begin(id.0).await?;
            let deleted = || Error::not_found(format!("base {id} was deleted during the build"));
            let base: Base = txn.row(id).await?.ok_or_else(deleted)?;
            bases::pin(&mut txn, &base, work.id).await?;
            txn.set((id.0, work.id), &Use::WhileFamilyLasts);
            staged = txn.stage_unsent()?;
        }
        staged.durable().await?;
        Ok(BaseDraft { writer: PackWriter::new(leader.node.chunks.clone(), work.id), work })
    }

    /// Caches `tree`, which names only the draft's own chunks and those of the bases that it shares.
    pub async fn store_step(
        &self,
        draft: BaseDraft,
        tree: &Tree,
        step: &StepName,
    ) -> Result<BaseFiles> {
        let root = tree.fold(&draft.writer).await?;
        draft.writer.flush().await?;
        self.publish_step(self.leader.begin(draft.work.id.family).await?, draft, root, step).await
    }

    /// Caches a session's files, as `commit` would keep them.
    pub async fn commit_step(
        &self,
        draft: BaseDraft,
        at: At,
        step: &StepName,
    ) -> Result<BaseFiles> {
        self.namespace.check(at.session.family)?;
        let root = self.leader.hold_at(&draft.work, at).await?.snapshot.root;
        let mut txn = self.leader.begin(draft.work.id.family).await?;
        txn.set((at.session.family, draft.work.id), &Use::WhileFamilyLasts);
        self.publish_step(txn, draft, root, step).await
    }

    async fn publish_step(
        &self,
        mut txn: Txn,
        draft: BaseDraft,
        root: ChunkRef,
        step: &StepName,
    ) -> Result<BaseFiles> {
        let (key, text) = (builds::key_of(self.namespace, &step.key), step.instruction.clone());
        let made =
            builds::publish(&mut txn, (draft.work.id, root), key, Some(text), self.now()).await;
        Ok(self.files(finish(txn, made).await?, root))
    }

    /// `Corrupt` if the store lacks a pack that the base needs, or has other bytes for anything that
    /// its steps have added to `image`. Taking them again would not mend the image's own bytes.
    pub async fn check_steps(&self, base: &BaseFiles, image: Option<&BaseFiles>) -> Result<()> {
        let node = &self.leader.node;
        let job = self.work().reserve_shared(Tree::FIRST_REACH_BYTES + VERIFY_BYTES).await?;
        job.charge(VERIFY_BYTES).await?;
        let all = base.tree.reach_within(&job, |_| true).await?;
        let images = match image {
            Some(image) => image.tree.reach_within(&job, |_| true).await?,
            None => Reached::default(),
        };
        check_stored(node, all.chunks().filter(|it| images.has(it))).await?;
        verify(&*node.packs, Vec::from_iter(all.chunks().filter(|it| !images.has(it)).copied()))
            .await
    }

    /// The limits that a session of `base` would get now. Some are unknown until a host has been heard.
    pub async fn limits_for(&self, base: &BaseFiles, asked: &Limits) -> Result<Limits> {
        let (node, architecture) = (&self.leader.node, base.tree.architecture().await?);
        let known = asked.clone().or(&node.default_limits);
        let usual = node.hosts.usual_limits(&known, architecture.as_deref());
        Ok(known.or(&usual.unwrap_or_default()))
    }

    fn files(&self, id: BaseId, root: ChunkRef) -> BaseFiles {
        BaseFiles {
            id,
            tree: Tree::open(self.leader.node.chunks.clone(), &Snapshot::of_root(root)),
        }
    }
}
