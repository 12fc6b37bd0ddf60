//! Calls that meet a lease while it is still on its way to its host.

use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{ErrorKind, SessionId};
use forklog_protocol::api::{Delete, ListSessions, Resume, Show};
use tokio::time::sleep;

use crate::attempts::copy;
use crate::rig::{FakeHost, Health, Rig};

const STEP: Duration = Duration::from_millis(100);

/// A resume on `a` whose commit has applied only after the call had failed.
async fn stranded(rig: &Rig, session: SessionId) -> Resume {
    let (call, outage) = (rig.resume(session, Some("a")), rig.store.outage.write().await);
    assert_eq!(rig.refused(copy(&call, 7, 0, 0)).await, ErrorKind::Unavailable);
    drop(outage);
    sleep(20 * STEP).await;
    call
}

/// A host lets programs into each mount before it has answered for the whole group.
#[tokio::test(start_paused = true)]
async fn a_fork_has_a_holder_save_whose_mount_is_not_yet_answered() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.host("a", |host| host.mount_time = 2 * STEP);
    let fork = async {
        sleep(STEP).await;
        rig.child(session).await;
        assert_eq!(rig.host("a", |host| host.flushes), 1);
    };
    tokio::join!(rig.ok(rig.resume(session, Some("a"))), fork);
}

#[tokio::test(start_paused = true)]
async fn a_move_that_was_refused_leaves_no_trace_in_its_spawns_answer() {
    let rig = Rig::start().await;
    let parent = rig.session().await;
    let cousin = rig.child(parent).await;
    rig.wires.hosts.lock().insert("c".into(), FakeHost::new());
    rig.wires.beat().await;
    for (name, steps) in [("a", 2), ("b", 4)] {
        rig.host(name, |host| (host.health, host.mount_time) = (Health::Broken, steps * STEP));
    }
    let call = rig.spawn(parent, 6, &["a", "b", "c"]);
    // The move from `a` reads the family for its first child, and then waits for its second.
    let change_the_family = async {
        sleep(STEP).await;
        let second = SessionId { number: cousin.number + 4, ..parent };
        let _lock = forklog_ledger::begin_on(&rig.shard(parent.shard()), second).await.unwrap();
        sleep(2 * STEP).await;
        rig.child(cousin).await;
    };
    let (refusal, ()) = tokio::join!(rig.refused(call.clone()), change_the_family);
    assert_eq!(refusal, ErrorKind::Unavailable);
    rig.set_health("a", Health::Well);
    let children = rig.ok(call).await.children;
    assert!(children.iter().all(|it| !it.ended), "{children:?}");
}

#[tokio::test(start_paused = true)]
async fn no_listing_names_a_lease_that_may_still_move() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.host("a", |host| host.mount_time = 2 * STEP);
    let look = async {
        sleep(STEP).await;
        assert_eq!(rig.ok(Show { session }).await.holder, None);
        assert_eq!(rig.ok(ListSessions::default()).await.sessions[0].holder, None);
    };
    let (mount, ()) = tokio::join!(rig.ok(rig.resume(session, Some("a"))), look);
    assert_eq!(rig.ok(Show { session }).await.holder.unwrap().lease, mount.lease);
}

#[tokio::test(start_paused = true)]
async fn a_lease_whose_delivery_outlasts_a_term_is_neither_taken_nor_named() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.host("a", |host| host.mount_time = LEASE_TERM - 10 * STEP);
    let outage = rig.store.outage.write().await;
    let meddle = async {
        sleep(20 * STEP).await;
        drop(outage);
        sleep(LEASE_TERM - 15 * STEP).await;
        let shown = rig.ok(Show { session }).await;
        assert_eq!((shown.epoch.0, shown.holder), (1, None));
        assert_eq!(rig.refused(Delete::by_id(session, false)).await, ErrorKind::Held);
    };
    tokio::join!(rig.ok(rig.resume(session, Some("a"))), meddle);
}

#[tokio::test(start_paused = true)]
async fn a_fork_has_a_holder_save_whose_lease_a_repeat_has_taken_up() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let call = stranded(&rig, session).await;
    rig.host("a", |host| host.mount_time = 2 * STEP);
    let fork = async {
        sleep(STEP).await;
        rig.child(session).await;
        assert_eq!(rig.host("a", |host| host.flushes), 1);
    };
    assert_eq!(tokio::join!(rig.ok(call), fork).0.epoch.0, 1);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_that_fails_after_an_outage_gives_back_a_lease_that_was_never_named() {
    for is_named in [false, true] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        rig.set_health("a", Health::Broken);
        let call = stranded(&rig, session).await;
        if is_named {
            assert!(rig.ok(Show { session }).await.holder.is_some());
        }
        rig.refused(copy(&call, 7, 1, 1)).await;
        assert_eq!(rig.call(rig.fork(session, 1)).await.is_ok(), !is_named);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_a_repeat_is_delivering_for_a_dead_leader_is_not_taken() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let call = stranded(&rig, session).await;
    rig.restart_server().await;
    sleep(LEASE_TERM).await;
    rig.host("a", |host| host.mount_time = 2 * STEP);
    let delete = async {
        sleep(STEP).await;
        assert_eq!(rig.refused(Delete::by_id(session, false)).await, ErrorKind::Held);
    };
    assert_eq!(tokio::join!(rig.ok(call), delete).0.epoch.0, 1);
}
