//! Calls that are sent more than once, and calls that are refused outright.

use forklog_core::ErrorKind::*;
use forklog_core::{Position, SessionId, Store};
use forklog_protocol::api::*;
use forklog_protocol::{Caller, Incoming};

use crate::rig::{Health, Rig, SHARDS};

#[tokio::test(start_paused = true)]
async fn a_repeated_fork_gets_the_first_children_without_the_holder() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let call = rig.fork(session, 3);
    let (first, copy) = tokio::join!(rig.ok(call.clone()), rig.ok(call.clone()));
    assert_eq!(first, copy);

    rig.mount(session).await.write("later", 10).await;
    rig.set_health("a", Health::Killed);
    rig.restart_server().await;
    assert_eq!(rig.ok(call.clone()).await, first);
    assert_eq!(rig.refused(Fork { count: 4, ..call.clone() }).await, KeyReused);
    assert_eq!(rig.refused(Resume { key: call.key, ..rig.resume(session, None) }).await, KeyReused);
    assert_eq!(rig.ok(ListSessions::default()).await.sessions.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_resume_holds_only_while_its_epoch_is_current() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let (call, waiting) = (rig.resume(session, None), rig.resume(session, None));
    let first = rig.ok(call.clone()).await;
    assert_eq!(rig.refused(waiting.clone()).await, Held);
    rig.mounted(first.clone()).write("file", 10).await;
    assert_eq!(rig.ok(call.clone()).await, first);

    rig.ok(Pause { lease: first.lease }).await;
    assert_eq!(rig.refused(call.clone()).await, Fenced);
    assert_eq!(rig.ok(waiting).await.position, Position(1), "`held` is not remembered");
    assert_eq!(rig.refused(call).await, Fenced);
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_create_make_one_session() {
    let rig = Rig::start().await;
    rig.import(Some("repo"), &[]).await;
    let call = Create {
        base: "repo".into(),
        labels: Labels::new(),
        startup: Default::default(),
        limits: Default::default(),
        key: "k".into(),
    };
    let (first, copy) = tokio::join!(rig.ok(call.clone()), rig.ok(call.clone()));
    rig.restart_server().await;
    assert_eq!([&copy, &rig.ok(call.clone()).await], [&first; 2]);
    assert_eq!(rig.refused(Create { base: "other".into(), ..call }).await, KeyReused);
    assert_eq!(rig.ok(ListSessions::default()).await.sessions.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn added_shards_get_families_and_no_key_forgets_its_session() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[]).await.to_string();
    let (mut calls, mut sessions) = (Vec::new(), Vec::new());
    for total in [SHARDS, 2 * SHARDS, 3 * SHARDS] {
        rig.ok(AddShards { total }).await;
        rig.restart_server().await;
        for _ in 0..20 {
            calls.push(Create {
                base: base.clone(),
                labels: Labels::new(),
                startup: Default::default(),
                limits: Default::default(),
                key: rig.key(),
            });
            sessions.push(rig.ok(calls[sessions.len()].clone()).await.session);
        }
    }
    assert!(sessions.iter().any(|session| session.shard().0 >= 2 * SHARDS));
    for (call, session) in calls.into_iter().zip(&sessions) {
        assert_eq!(rig.ok(call).await.session, *session);
    }
    rig.delete(&sessions).await;
    rig.ok(DeleteBase::of(base)).await;
    rig.ok(Gc {}).await;
    assert_eq!(rig.rows().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_spawn_gives_the_mounts_that_last_and_marks_the_others() {
    let rig = Rig::start().await;
    let call = rig.spawn(rig.session().await, 5, &["a", "a", "a", "a", "b"]);
    let mut children = rig.ok(call.clone()).await.children;
    rig.ok(Pause { lease: children[0].lease }).await;
    rig.ok(Delete::by_id(children[1].session, true)).await;
    rig.ok(Resume { takeover: true, ..rig.resume(children[2].session, None) }).await;
    // Only the repeat finds that this one is lost.
    rig.host("a", |host| host.grants.clear());
    rig.host("a", |host| host.run += 1);
    for child in &mut children[..4] {
        *child = Resumed::ended(child.lease, child.position);
    }
    assert_eq!(rig.client().call(&call).await.unwrap().children, children);

    rig.ok(Pause { lease: children[4].lease }).await;
    children[4] = Resumed::ended(children[4].lease, children[4].position);
    assert_eq!(rig.ok(call).await.children, children);
}

#[tokio::test(start_paused = true)]
async fn delete_and_trim_are_safe_to_repeat() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.write(session, &[("one", 10), ("two", 10)]).await;
    for before in [Position(2), Position(1)] {
        assert_eq!(rig.ok(Trim { session, before }).await.oldest, Position(2));
    }
    assert_eq!(rig.refused(Trim { session, before: Position(3) }).await, NotFound);
    assert_eq!(rig.refused(rig.fork(format!("{session}@1"), 1)).await, Trimmed);
    assert_eq!(rig.refused(rig.fork(format!("{session}@3"), 1)).await, NotFound);
    assert_eq!(
        rig.refused(Delete::by_id(SessionId { number: 7, ..session }, false)).await,
        NotFound
    );

    rig.delete(&[session, session]).await;
    rig.ok(Gc {}).await;
    rig.delete(&[session]).await;
    assert_eq!(rig.refused(rig.fork(session, 1)).await, NotFound);
    assert_eq!(rig.refused(Delete::by_id("s-0-ff-1".parse().unwrap(), false)).await, NotFound);
}

#[tokio::test(start_paused = true)]
async fn calls_past_a_limit_change_nothing() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let labelled = |name: &str, size| Labels::from([(name.to_owned(), "x".repeat(size))]);
    let rows = rig.rows().await;
    for call in [
        rig.fork(session, 0),
        rig.fork(session, 1_000_000_000),
        Fork { key: String::new(), ..rig.fork(session, 1) },
        Fork { key: "k".repeat(2000), ..rig.fork(session, 1) },
        Fork { labels: labelled("", 1), ..rig.fork(session, 1) },
        Fork { labels: labelled("name", 2000), ..rig.fork(session, 1) },
        Fork { labels: labelled("name", 1000), ..rig.fork(session, 10_000) },
    ] {
        assert_eq!(rig.refused(call).await, Invalid);
    }
    assert_eq!(rig.refused(rig.begin_import(Some("b-0-1"), None)).await, Invalid);
    assert_eq!(rig.refused(ListSessions { limit: Some(0), ..Default::default() }).await, Invalid);
    assert_eq!(rig.rows().await, rows);
}

#[tokio::test(start_paused = true)]
async fn the_largest_fork_stores_little_for_each_child() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.write(session, &[("file", 2000); 20]).await;
    // A slot's spare repeats its bytes until the next checkpoint.
    let stored = async || {
        let objects = rig.store.inner.list("").await.unwrap().into_iter();
        objects.filter(|it| !it.key.contains("/spares/")).map(|it| it.size).sum::<u64>()
    };
    let before = stored().await;
    assert_eq!(rig.ok(rig.fork(session, 10_000)).await.children.len(), 10_000);
    let each = (stored().await - before) / 10_000;
    assert!(each < 300, "{each} bytes");
}

#[tokio::test(start_paused = true)]
async fn no_commit_or_create_takes_the_key_of_a_pull() {
    let rig = Rig::start().await;
    let (base, router) = (rig.import(None, &[]).await, rig.router());
    let commit = format!(r#""from": "{}", "name": "mine""#, rig.create(base).await);
    for (name, members) in [("commit", commit), ("create", format!(r#""base": "{base}""#))] {
        for (prefix, refusal) in [(PULL_KEY_PREFIX, Some(Denied)), ("", None)] {
            let body = format!(r#"{{{members}, "key": "{prefix}{name}"}}"#);
            let call = Incoming { caller: Caller::Client, name, body: body.as_bytes() };
            assert_eq!(router.answer(call).await.err().map(|error| error.kind), refusal);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_spawn_gives_the_owner_that_its_mounts_have() {
    let rig = Rig::start().await;
    let (parent, owner) = (rig.session().await, Some(Owner { uid: 7, gid: 7 }));
    let lease = rig.ok(Resume { owner, ..rig.resume(parent, None) }).await.lease;
    let call = rig.spawn(parent, 2, &[]);
    let first = rig.ok(call.clone()).await;
    assert_eq!(first.owner, owner);
    rig.ok(Pause { lease }).await;
    rig.ok(rig.resume(parent, None)).await;
    assert_eq!(rig.ok(call).await, first);
}
