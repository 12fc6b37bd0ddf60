//! The commits that begin and end a build. Each can be repeated, and the first to commit counts.

use std::collections::BTreeMap;

use forklog_core::{BaseId, Error, Result};
use forklog_ledger::build_records::{BuildId, BuildRecord, Made, OpenBuild};
use forklog_ledger::builds::{self, Built};
use forklog_ledger::keys::IdempotencyKey;
use forklog_ledger::{Reader, bases, mirrors, origins};
use forklog_log::Txn;
use futures::future::try_join_all;

use super::builds::{BaseDraft, BaseFiles, BuildBases};
use crate::handlers::{NO_FAMILY_LOCK, limits};

/// A name, the base that is to get it, and the one that has it.
struct Naming<'a> {
    name: &'a str,
    key: IdempotencyKey,
    base: BaseId,
    draft: Option<BaseDraft>,
    holder: Option<BaseId>,
}

impl BuildBases {
    /// Gives the build's record, and whether an earlier run began it.
    pub async fn begin_build(
        &self,
        build: BuildId,
        context: Option<&str>,
        owns_context: bool,
    ) -> Result<(BuildRecord, bool)> {
        let earlier = BuildRecord::of(&self.leader.shard, build).await?;
        let context = match context.filter(|_| earlier.is_none()) {
            Some(name) => self.open(name).await?.map(|base| base.id),
            None => None,
        };
        let mut txn = self.leader.shard.begin(NO_FAMILY_LOCK).await?;
        OpenBuild { id: build, author: self.author, owns_context }.store(&mut txn, self.now());
        if let Some(record) = earlier {
            return txn.commit().await.map(|()| (record, true));
        }
        let record = BuildRecord::begin(&mut txn, context).await?;
        record.store(&mut txn, build, self.now());
        txn.commit().await.map(|()| (record, false))
    }

    /// Notes that the build has cleaned up. If that is lost, the next leader only looks once more.
    pub async fn close_build(&self, build: BuildId) -> Result<()> {
        let mut txn = self.leader.shard.begin(NO_FAMILY_LOCK).await?;
        OpenBuild::close(&mut txn, build);
        txn.stage_in_turn().await.map(drop)
    }

    /// It waits for no commit, since nothing that comes of the image can be stored before it is.
    pub async fn record_image(&self, build: BuildId, name: [u8; 32], base: BaseId) -> Result<()> {
        let mut txn = self.leader.shard.begin(NO_FAMILY_LOCK).await?;
        let mut record = record_of(&mut txn, build).await?;
        record.images.insert(name, base);
        record.store(&mut txn, build, self.now());
        txn.stage_in_turn().await.map(drop)
    }

    /// Ends the build with `failure`, unless it has an outcome. Gives what it had before.
    pub async fn fail_build(&self, build: BuildId, failure: &Error) -> Result<BuildRecord> {
        let mut txn = self.leader.shard.begin(NO_FAMILY_LOCK).await?;
        let before = record_of(&mut txn, build).await?;
        if before.outcome.is_none() {
            let mut record = before.clone();
            record.outcome = Some(Err(failure.clone()));
            record.store(&mut txn, build, self.now());
        }
        txn.commit().await.map(|()| before)
    }

    /// Lets a build fail before its first step, if it could not give its base this name.
    pub async fn check_name(&self, name: &str) -> Result<()> {
        limits::check_base_name(name)?;
        self.holder_to_replace(&self.leader.shard.view(), name).await.map(drop)
    }

    /// Ends the build with a base for each of `names` that has the files of `last`, and gives each its name unless
    /// a later build has given that. They are bases of their own, so that freeing the cache takes no name away,
    /// and the same step and name give the same base again. The first is the build's outcome.
    ///
    /// `turns` keeps out the names' other builds, and is dropped as soon as they can see this one's end.
    pub async fn finish_build(
        &self,
        build: BuildId,
        (last, cached): (&BaseFiles, Vec<bool>),
        names: &[&str],
        turns: impl Send,
    ) -> Result<Made> {
        let (leader, view) = (&self.leader, self.leader.shard.view());
        if let Some(first) = BuildRecord::of(&view, build).await?.and_then(|it| it.outcome) {
            return leader.confirmed(first).await;
        }
        let namings = try_join_all(names.iter().map(|name| self.plan_naming(last, name))).await?;
        // A transaction has one base's lock, so the others only hold theirs. All builds take them in one order.
        let mut locked = BTreeMap::<BaseId, bool>::new();
        for Naming { base, holder, .. } in &namings {
            let replaced = holder.filter(|holder| holder != base);
            *locked.entry(replaced.unwrap_or(*base)).or_default() |= replaced.is_some();
        }
        let mut locks = Vec::new();
        for (&base, &loses_name) in &locked {
            locks.push(match loses_name {
                true => leader.begin_unmirrored(base).await?,
                false => leader.begin(base.0).await?,
            });
        }
        let mut txn = locks.pop().expect("a build has a name");
        for (&base, _) in locked.iter().filter(|(_, loses_name)| **loses_name) {
            mirrors::forget(&mut txn, base);
        }
        let (mut record, made) =
            (record_of(&mut txn, build).await?, Made { base: namings[0].base, cached });
        for Naming { name, key, base, draft, holder } in &namings {
            // The mirrors of a base that has taken the name meanwhile were not revoked.
            if self.holder_to_replace(&txn, name).await? != *holder {
                return Err(Error::unavailable(format!("{name} has just moved")));
            }
            if let Some(draft) = draft {
                let root = last.tree.raw().map().root().expect("a base is stored");
                builds::publish(&mut txn, (draft.writer.upload(), root), *key, None, self.now())
                    .await?;
            }
            if record.claim_name(&mut txn, (self.namespace, name), self.now()).await? {
                bases::give_name(&mut txn, *base, name).await?;
            }
        }
        record.outcome = Some(Ok(made.clone()));
        record.store(&mut txn, build, self.now());
        let staged = txn.stage_in_turn().await?;
        drop((locks, turns));
        staged.durable().await.map(|()| made)
    }

    async fn plan_naming<'a>(&self, last: &BaseFiles, name: &'a str) -> Result<Naming<'a>> {
        let inputs = format!("{} as {}", last.id, bases::shortest(name));
        let key = builds::key_of(self.namespace, inputs.as_bytes());
        let (base, draft) = match key.lookup(&self.leader.shard.view()).await? {
            Some(id) => (id, None),
            None => {
                let draft = self.begin(vec![last.id]).await?;
                (BaseId(draft.writer.upload().family), Some(draft))
            }
        };
        let holder = self.holder_to_replace(&self.leader.shard.view(), name).await?;
        Ok(Naming { name, key, base, draft, holder })
    }

    /// The base that has the name now. Only one that a build has made gives its name up.
    async fn holder_to_replace(&self, from: &impl Reader, name: &str) -> Result<Option<BaseId>> {
        origins::check_name(from, (self.namespace, name), None, self.author).await?;
        match bases::holder_of(from, self.namespace, name).await? {
            Some(id) if from.row::<Built>(id).await?.is_none() => Err(Error::invalid(format!(
                "base {id} has the name {name:?}, and no build made it"
            ))
            .with_hint("choose another name, or delete that base")),
            holder => Ok(holder),
        }
    }
}

/// A build may be cancelled before its first commit.
async fn record_of(txn: &mut Txn, build: BuildId) -> Result<BuildRecord> {
    match BuildRecord::of(txn, build).await? {
        Some(record) => Ok(record),
        None => BuildRecord::begin(txn, None).await,
    }
}
