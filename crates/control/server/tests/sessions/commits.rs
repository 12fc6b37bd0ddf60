//! Bases that are made of sessions.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::{BaseId, SessionId};
use forklog_protocol::api::*;
use futures::future::join_all;
use tokio::time::Instant;

use crate::files::LARGE;
use crate::rig::{Health, Rig, SHARDS};

impl Rig {
    pub fn commit(&self, from: impl ToString, name: &str) -> Commit {
        Commit {
            from: from.to_string().parse().unwrap(),
            name: name.into(),
            image: Default::default(),
            key: self.key(),
        }
    }

    async fn delete_base(&self, base: BaseId) {
        self.ok(DeleteBase::of(base)).await;
    }

    async fn create_in(&self, base: BaseId, shard: u16) -> SessionId {
        loop {
            let session = self.create(base).await;
            if session.shard().0 == shard {
                return session;
            }
            self.delete(&[session]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_committed_base_copies_nothing_and_outlives_all_that_it_came_from() {
    for shard in 0..SHARDS {
        let rig = Rig::start().await;
        let first = rig.import(None, &[("image", LARGE)]).await;
        let (session, other) = (rig.create_in(first, shard).await, rig.create(first).await);
        rig.write(other, &[("merged", LARGE)]).await;
        rig.write(session, &[("installed", LARGE), ("installed", LARGE), ("small", 10)]).await;
        assert!(rig.ok(rig.merge(other, session)).await.applied);
        let (expected, bytes) = (rig.contents(session).await, rig.store.pack_bytes().await);
        let call = rig.commit(session, "ready");
        let ready = rig.ok(call.clone()).await.base;
        assert!(rig.store.pack_bytes().await < bytes + 2000);

        rig.write(session, &[("later", LARGE)]).await;
        rig.delete(&[session, other]).await;
        rig.delete_base(first).await;
        rig.ok(Gc {}).await;
        assert_eq!(rig.ok(call).await.base, ready);
        assert!(rig.store.pack_bytes().await < 4 * LARGE as u64);

        // An import that shares its data keeps that too, in whichever shard it is.
        let next = rig.upload_base(rig.begin_import(Some("ready"), Some(ready)), &[]).await;
        let next = rig.ok(next).await.base;
        rig.ok(Gc {}).await;
        rig.delete_base(ready).await;
        rig.ok(Gc {}).await;
        let successor = rig.create("ready").await;
        assert_eq!(rig.contents(successor).await, expected);

        rig.delete(&[successor]).await;
        rig.delete_base(next).await;
        rig.ok(Gc {}).await;
        assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_commit_leaves_nothing_behind() {
    let rig = Rig::start().await;
    let session = rig.create(rig.import(Some("taken"), &[]).await).await;
    rig.mount(session).await.write("file", 10).await;
    let rows = rig.rows().await;
    assert_eq!(rig.refused(rig.commit(session, "taken")).await, Invalid);
    assert_eq!(rig.refused(rig.commit(session, "two words")).await, Invalid);
    assert_eq!(rig.refused(rig.commit(format!("{session}@9"), "new")).await, NotFound);
    rig.set_health("a", Health::Frozen);
    tokio::time::sleep(2 * forklog_core::limits::LEASE_TERM).await;
    assert_eq!(rig.refused(rig.commit(session, "new")).await, Held);
    rig.ok(Gc {}).await;
    assert!(rig.rows().await <= rows);

    let call = rig.commit(format!("{session}@saved"), "new");
    rig.ok(call.clone()).await;
    assert_eq!(rig.refused(Commit { name: "newer".into(), ..call }).await, KeyReused);
    assert_eq!(rig.contents(rig.create("new").await).await.len(), 1);
}

const ROUND_TRIP: Duration = Duration::from_millis(30);

#[tokio::test(start_paused = true)]
async fn many_commits_and_deletes_share_their_round_trips_and_a_name_has_one_winner() {
    let rig = Rig::start().await;
    let session = rig.create(rig.import(None, &[("file", LARGE)]).await).await;
    *rig.store.latency.lock() = ROUND_TRIP;
    let (client, started) = (rig.client(), Instant::now());
    let commit =
        async |number| client.call(&rig.commit(session, &format!("n{}", number / 2))).await;
    let outcomes = join_all((0..200).map(commit)).await;
    for pair in outcomes.chunks(2) {
        let mut kinds = Vec::from_iter(pair.iter().map(|it| it.as_ref().err().map(|it| it.kind)));
        kinds.sort_by_key(Option::is_some);
        assert_eq!(kinds, [None, Some(Invalid)]);
    }
    join_all(outcomes.iter().flatten().map(|made| rig.delete_base(made.base))).await;
    assert_eq!(rig.ok(ListBases::default()).await.bases.len(), 1);
    assert!(started.elapsed() < 50 * ROUND_TRIP, "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_check_of_many_families_overlaps_its_round_trips_and_tells_its_progress() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[("file", LARGE)]).await;
    for _ in 0..100 {
        rig.write(rig.create(base).await, &[("own", LARGE)]).await;
    }
    *rig.store.latency.lock() = ROUND_TRIP;
    let started = Instant::now();
    let watch = async {
        tokio::time::sleep(10 * ROUND_TRIP).await;
        rig.ok(CheckProgress).await.expect("it is still running")
    };
    let (checked, (_, bytes_so_far)) = tokio::join!(rig.ok(Check::default()), watch);
    assert_eq!((checked.families, checked.problems), (101, Vec::new()));
    assert!((1..checked.bytes).contains(&bytes_so_far));
    assert!(started.elapsed() < 50 * ROUND_TRIP, "{:?}", started.elapsed());
    assert_eq!(rig.ok(CheckProgress).await, None);
}
