//! A series of imports that began from committed bases, whose data lies in another shard.
//!
//! The newest import's pass is stopped at each point. The others are then collected, before or after
//! they are deleted, and the pass goes on or is lost.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use forklog_core::memory::MemoryStore;
use forklog_core::{BaseId, ChunkRef, Env, FamilyId, Namespace, Reservation, Result, ShardId};
use forklog_core::{Store, UploadId};
use forklog_gc::{Collector, Effort, Limits};
use forklog_ledger::bases::{self, Base, Import};
use forklog_ledger::pins::{self, Pin, Use};
use forklog_ledger::{Reader, Writer, begin, builds, families};
use forklog_log::{Backend, Shard};
use forklog_protocol::api::BASES_SHARD;
use forklog_tree::{Extent, Ino, Key, Map, PackWriter};
use futures::future::maybe_done;
use futures::poll;
use tokio::time::{sleep, timeout};

use crate::STOP;
use crate::world::{CACHE_BYTES, NOW, Stopping, chunks};

const NEEDED: FamilyId = FamilyId { shard: ShardId(1), number: 1 };
const UNNEEDED: FamilyId = FamilyId { shard: ShardId(1), number: 2 };
const ALSO_NEEDED: FamilyId = FamilyId { shard: ShardId(1), number: 3 };
const REPLACED: FamilyId = FamilyId { shard: ShardId(1), number: 4 };

struct Series {
    store: Arc<MemoryStore>,
    shard: Shard,
}

impl Series {
    /// Makes a base with one new file beside the `shared` ones, and gives that file's data too. The
    /// file is a `session`'s, if there is one.
    async fn base(
        &self,
        from: &[&Base],
        shared: &[ChunkRef],
        session: Option<FamilyId>,
    ) -> Result<(Base, ChunkRef)> {
        let call_key = builds::key_of(Namespace::ROOT, format!("{from:?} {session:?}").as_bytes());
        let (mut txn, import) =
            (self.shard.begin(0).await?, Import { call_key, name: None, from: None });
        let upload = bases::begin_import(&mut txn, Namespace::ROOT, import, None).await?;
        for owner in from.iter().map(|it| it.id.0).chain(session) {
            txn.set((owner, upload), &Use::WhileFamilyLasts);
        }
        for earlier in from {
            bases::pin(&mut txn, earlier, upload).await?;
        }
        let writer = |upload| PackWriter::new(chunks(self.store.clone()), upload);
        let (own, other) =
            (writer(upload), session.map(|family| writer(UploadId { family, number: 1 })));
        let holder = other.as_ref().unwrap_or(&own);
        let data = holder.put(vec![upload.to_string().into()]).await?[0];
        holder.flush().await?;
        let file = |(ino, it): (u64, &ChunkRef)| {
            (Key::Extent { ino: Ino(ino), offset: 0 }.encode(), Some(Extent::whole(*it).encode()))
        };
        let files = Vec::from_iter((2..).zip(shared.iter().chain([&data])).map(file));
        let root = Map::empty(own.chunks().clone()).apply(files, &own).await?;
        own.flush().await?;
        let id = bases::finish_import(&mut txn, upload, root, NOW).await?.base;
        txn.commit().await?;
        Ok((self.shard.row(id).await?.unwrap(), data))
    }

    /// Gives the sessions' families that the pass has let go of.
    async fn sweep(&self, family: FamilyId) -> Result<Vec<FamilyId>> {
        let (store, job) = (Arc::new(Stopping(self.store.clone())), Reservation::unlimited());
        let collector = Collector::new(
            self.shard.clone(),
            store.clone(),
            chunks(store),
            Limits::within(1 << 30),
        );
        let pass = collector.sweep_family(family, Effort::Thorough, &job).await?;
        let (near, far): (Vec<_>, _) =
            pass.ended_uses().into_iter().partition(|it| it.0.shard == BASES_SHARD);
        for (owner, user) in near {
            let mut txn = begin(&self.shard, owner).await?;
            pins::remove(&mut txn, owner, user).await?;
            txn.commit().await?;
        }
        pass.finish().await.map(|()| far.into_iter().map(|it| it.0).collect())
    }

    async fn delete_and_collect(
        &self,
        bases: &[&Base],
        except: Option<BaseId>,
    ) -> Result<BTreeSet<FamilyId>> {
        for base in bases {
            let mut txn = begin(&self.shard, base.id.0).await?;
            bases::delete(&mut txn, base).await?;
            txn.commit().await?;
        }
        let mut released = BTreeSet::new();
        while let Some(family) = families::next_dirty(&self.shard, None).await?
            && Some(BaseId(family)) != except
        {
            released.extend(self.sweep(family).await?);
        }
        Ok(released)
    }
}

/// False if the pass has fewer stops.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run(stops: usize, narrows_first: bool, goes_on: bool) -> Result<bool> {
    let store = Arc::<MemoryStore>::default();
    let shard =
        Shard::take_over(&Backend::new(Env::real(), store.clone(), CACHE_BYTES), BASES_SHARD)
            .await?;
    let series = Series { store: store.clone(), shard };
    let (tools, tool) = series.base(&[], &[], Some(NEEDED)).await?;
    let (other, _) = series.base(&[], &[], Some(UNNEEDED)).await?;
    let (old, old_tool) = series.base(&[], &[], Some(REPLACED)).await?;
    let (first, dropped) = series.base(&[&tools, &old], &[tool, old_tool], None).await?;
    let (second, kept) = series.base(&[&first], &[tool, old_tool], None).await?;
    let (third, _) = series.base(&[&second], &[tool, old_tool, kept], None).await?;
    let (new, new_tool) = series.base(&[], &[], Some(ALSO_NEEDED)).await?;
    let (aside, taken) = series.base(&[&other], &[], None).await?;
    let (last, _) =
        series.base(&[&third, &aside, &new], &[tool, new_tool, kept, taken], None).await?;

    let mut released = {
        let mut pass = pin!(maybe_done(series.sweep(last.id.0)));
        for _ in 0..stops {
            if poll!(&mut pass).is_ready() {
                return Ok(false);
            }
            sleep(STOP).await;
        }
        // `check` takes a use that has no pin for damage.
        let view = series.shard.view();
        for id @ (owner, _) in pins::uses(&view, last.id.0).await? {
            assert!(view.row::<Pin>(id).await?.is_some(), "{owner} has no pin at stop {stops}");
        }
        let mut others = pin!(async {
            if narrows_first {
                series.delete_and_collect(&[], Some(last.id)).await?;
            }
            series
                .delete_and_collect(
                    &[&tools, &other, &old, &new, &first, &second, &third, &aside],
                    Some(last.id),
                )
                .await
        });
        let released = loop {
            match timeout(STOP, &mut others).await {
                Ok(released) => break released?,
                Err(_) => _ = poll!(&mut pass),
            }
        };
        if goes_on {
            pass.await;
        }
        released
    };
    released.extend(series.delete_and_collect(&[], None).await?);
    assert_eq!(released, [UNNEEDED, REPLACED].into());
    let is_pinned = !pins::list(&series.shard, other.id.0, None, 1).await?.is_empty();
    assert!(!(is_pinned && released.contains(&UNNEEDED)), "it has pinned a base that is gone");
    for data in [kept, taken] {
        chunks(store.clone()).read(&data).await?;
    }
    assert!(store.get(&dropped.pack.key()).await?.is_none());
    released.extend(series.delete_and_collect(&[&last], None).await?);
    assert_eq!(released, [NEEDED, UNNEEDED, ALSO_NEEDED, REPLACED].into());
    series.shard.resign();
    Ok(true)
}

#[test]
fn the_last_import_keeps_a_committed_base_and_lets_the_rest_go() {
    for (narrows_first, goes_on) in [(false, false), (false, true), (true, false), (true, true)] {
        let runs = (0..).take_while(|stops| run(*stops, narrows_first, goes_on).unwrap()).count();
        assert!(runs > 5, "the collector hardly stopped");
    }
}
