//! Importing, naming and deleting bases.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::{ChunkRef, PackId};
use forklog_protocol::api::*;
use tokio::time::sleep;

use crate::files::LARGE;
use crate::rig::Rig;

#[tokio::test(start_paused = true)]
async fn of_two_imports_with_one_key_the_first_to_finish_wins() {
    let rig = Rig::start().await;
    let begin = rig.begin_import(Some("repo"), None);
    let slow = rig.upload_base(begin.clone(), &[("file", LARGE)]).await;
    let fast = rig.upload_base(begin.clone(), &[("file", LARGE)]).await;
    let first = rig.ok(fast.clone()).await;
    assert_eq!([&rig.ok(slow).await, &rig.ok(fast).await], [&first; 2]);
    assert!(matches!(rig.ok(begin).await, ImportBegun::Done(done) if done == first));

    sleep(Duration::from_secs(61)).await;
    assert!(rig.ok(Gc {}).await.bytes_freed > LARGE as u64);
    assert_eq!(rig.contents(rig.create("repo").await).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_import_is_spared_until_it_falls_silent() {
    let rig = Rig::start().await;
    let finish = rig.upload_base(rig.begin_import(None, None), &[("file", LARGE)]).await;
    let upload = finish.upload;
    for _ in 0..3 {
        sleep(Duration::from_secs(40)).await;
        rig.ok(TouchImport { upload, key: finish.key.clone() }).await;
        rig.ok(Gc {}).await;
        assert!(rig.store.pack_bytes().await > LARGE as u64);
    }
    let unstored = ChunkRef { pack: PackId { upload, index: 99 }, ..finish.root };
    assert_eq!(rig.refused(FinishImport { root: unstored, ..finish.clone() }).await, Invalid);

    sleep(Duration::from_secs(61)).await;
    rig.ok(Gc {}).await;
    let late = WritePack { pack: unstored.pack, bytes: "late".into(), key: finish.key.clone() };
    assert_eq!(rig.refused(late).await, Fenced);
    assert_eq!(rig.refused(finish).await, Fenced);
    assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_name_moves_only_to_a_base_imported_from_its_holder() {
    let rig = Rig::start().await;
    let old = rig.import(Some("repo"), &[("file", 10)]).await;
    assert_eq!(rig.refused(rig.begin_import(Some("repo"), None)).await, Invalid);
    let new = rig.ok(rig.upload_base(rig.begin_import(Some("repo"), Some(old)), &[]).await).await;
    let bases = rig.ok(ListBases::default()).await.bases;
    let names = Vec::from_iter(bases.iter().map(|info| (info.base, info.name.as_deref())));
    assert_eq!(names, [(old, None), (new.base, Some("repo"))]);

    for _ in 0..2 {
        assert_eq!(
            rig.ok(DeleteBase { key: Some(rig.key()), ..DeleteBase::of("repo") }).await.deleted,
            [new.base.to_string()]
        );
    }
    assert_eq!(rig.refused(ShowBase { base: "repo".into() }).await, NotFound);
    assert_eq!(
        rig.refused(DeleteBase { key: Some(rig.key()), ..DeleteBase::of("other") }).await,
        NotFound
    );
    rig.import(Some("repo"), &[]).await;
}

#[tokio::test(start_paused = true)]
async fn a_base_can_be_deleted_as_soon_as_its_last_session_is() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[("file", LARGE)]).await;
    let parent = rig.create(base).await;
    let child = rig.child(parent).await;
    let delete = DeleteBase::of(base);
    rig.delete(&[parent]).await;
    assert_eq!(rig.refused(delete.clone()).await, Held);
    rig.delete(&[child]).await;
    rig.ok(delete).await;

    let create = Create {
        base: base.to_string(),
        labels: Labels::new(),
        startup: Default::default(),
        limits: Default::default(),
        key: rig.key(),
    };
    assert_eq!(rig.refused(create).await, NotFound);
    assert!(rig.ok(Gc {}).await.bytes_freed > LARGE as u64);
    assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_imports_keeps_only_what_its_last_base_shares() {
    let rig = Rig::start().await;
    let mut base = rig.import(None, &[("shared", LARGE), ("changed", LARGE)]).await;
    let shared = async |base| {
        let session = rig.create(base).await;
        let hash = rig.contents(session).await["shared"];
        rig.delete(&[session]).await;
        hash
    };
    let first = shared(base).await;
    for night in 0..6 {
        let finish =
            rig.upload_base(rig.begin_import(None, Some(base)), &[("changed", LARGE)]).await;
        rig.ok(DeleteBase::of(base)).await;
        if night % 3 == 0 {
            rig.ok(Gc {}).await;
        }
        base = rig.ok(finish).await.base;
    }
    rig.ok(Gc {}).await;
    assert_eq!(shared(base).await, first);
    assert!(rig.store.pack_bytes().await < 3 * LARGE as u64);

    rig.ok(DeleteBase::of(base)).await;
    rig.ok(Gc {}).await;
    assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_create_asks_the_bases_shard_only_for_the_first_family_of_a_base_in_its_own() {
    let rig = Rig::start().await;
    let base = rig.import(Some("repo"), &[("readme", 10)]).await;
    let mut shards = std::collections::BTreeSet::new();
    while shards.len() < usize::from(crate::rig::SHARDS) {
        shards.insert(rig.create("repo").await.shard());
    }
    let keeper =
        rig.node().leaders().into_iter().find(|leader| leader.shard.id() == BASES_SHARD).unwrap();
    let _locked = forklog_ledger::begin(&keeper.shard, base.0).await.unwrap();
    for _ in 0..20 {
        rig.create("repo").await;
    }
    let pins = forklog_ledger::pins::list(&keeper.shard, base.0, None, 100).await.unwrap();
    assert_eq!(pins.len(), shards.len());
}

#[tokio::test(start_paused = true)]
async fn every_shard_follows_a_name_as_soon_as_it_moves_or_its_base_is_deleted() {
    let rig = Rig::start().await;
    let sessions_of = async |base| {
        let mut sessions = Vec::new();
        for _ in 0..12 {
            let session = rig.create("repo").await;
            assert_eq!(rig.ok(Show { session }).await.base, base);
            sessions.push(session);
        }
        sessions
    };
    let old = rig.import(Some("repo"), &[("readme", 9000)]).await;
    let of_old = sessions_of(old).await;
    let moving = rig.upload_base(rig.begin_import(Some("repo"), Some(old)), &[("readme", 9000)]);
    let new = rig.ok(moving.await).await.base;
    rig.delete(&sessions_of(new).await).await;
    assert_eq!(rig.refused(DeleteBase::of(old)).await, Held);

    rig.ok(DeleteBase { key: Some(rig.key()), ..DeleteBase::of("repo") }).await;
    for _ in 0..12 {
        let create = Create {
            base: "repo".into(),
            labels: Labels::new(),
            startup: Default::default(),
            limits: Default::default(),
            key: rig.key(),
        };
        assert_eq!(rig.refused(create).await, NotFound);
    }
    rig.ok(Gc {}).await;
    assert_eq!(rig.everything().await.len(), of_old.len());
    rig.delete(&of_old).await;
    rig.ok(DeleteBase::of(old)).await;
    rig.ok(Gc {}).await;
    assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
    // The delete by name keeps its answer, and so does each `create` and each refusal.
    assert_eq!(rig.answers().await, 1 + 24 + 13);
}

#[tokio::test(start_paused = true)]
async fn a_base_that_a_hint_led_to_is_kept_for_as_long_as_the_import_needs_it() {
    for is_finished in [true, false] {
        let (rig, digests) = (Rig::start().await, vec![[7; 32]]);
        let old = rig.upload_base(rig.begin_import(None, None), &[("file", LARGE)]).await;
        let base = rig.ok(old.clone()).await.base;
        let index = IndexImport { base, key: old.key, digests: digests.clone() };
        assert_eq!(rig.refused(IndexImport { key: rig.key(), ..index.clone() }).await, NotFound);
        rig.ok(index).await;

        let own = rig.upload_base(rig.begin_import(None, None), &[]).await;
        let finish = FinishImport { root: old.root, ..own };
        assert_eq!(rig.refused(finish.clone()).await, Invalid);
        let share =
            ShareImport { upload: finish.upload, key: finish.key.clone(), digests, bases_max: 1 };
        assert_eq!(rig.ok(share.clone()).await, [(old.root, true)]);
        rig.ok(DeleteBase::of(base)).await;
        assert_eq!(rig.ok(share).await, []);
        rig.ok(Gc {}).await;
        assert!(rig.store.pack_bytes().await > LARGE as u64);

        if is_finished {
            let base = rig.ok(finish).await.base;
            rig.ok(Gc {}).await;
            let session = rig.create(base).await;
            assert_eq!(rig.contents(session).await.len(), 1);
            rig.delete(&[session]).await;
            rig.ok(DeleteBase::of(base)).await;
        }
        sleep(Duration::from_secs(61)).await;
        rig.ok(Gc {}).await;
        assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pull_finds_only_bases_that_were_pulled() {
    let rig = Rig::start().await;
    let begin = |key: &str| BeginImport { key: key.into(), ..rig.begin_import(None, None) };
    let (layer, mut forged) = ([7; 32], [7; 32]);
    forged[..8].copy_from_slice(b"\0pulled\0");
    let mut roots = Vec::new();
    for (key, size) in [("pull sha256:1", 1), ("client", 2)] {
        let finish = rig.upload_base(begin(key), &[("file", size)]).await;
        roots.push(finish.root);
        let base = rig.ok(finish).await.base;
        rig.ok(IndexImport { base, key: key.into(), digests: vec![layer, forged] }).await;
    }
    // The newest base that has a digest is the one that is chosen.
    for (key, root) in ["pull sha256:2", "another client"].into_iter().zip(roots) {
        let upload = rig.upload_base(begin(key), &[]).await.upload;
        let search = ShareImport { upload, key: key.into(), digests: vec![layer], bases_max: 4 };
        assert_eq!(rig.ok(search).await, [(root, true)]);
    }
}
