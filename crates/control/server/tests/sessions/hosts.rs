//! Choosing hosts, and getting round those that fail.

use std::time::Duration;

use forklog_core::Epoch;
use forklog_core::ErrorKind::*;
use forklog_core::limits::{LEASE_TERM, MESSAGE_BYTES_MAX};
use forklog_log::Txn;
use forklog_protocol::api::*;
use tokio::time::sleep;

use crate::rig::{Health, Rig};

fn hosts_of(spawned: &Spawned) -> String {
    spawned.children.iter().map(|child| &child.host[..]).collect()
}

#[tokio::test(start_paused = true)]
async fn a_spawn_spreads_its_children_with_one_call_to_each_host() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    assert_eq!(hosts_of(&rig.ok(rig.spawn(session, 5, &["b", "a"])).await), "babab");
    assert_eq!(["a", "b"].map(|name| rig.host(name, |host| host.mount_calls)), [1, 1]);

    // No heartbeat has told of those yet.
    rig.ok(rig.spawn(session, 7, &[])).await;
    assert_eq!(["a", "b"].map(|name| rig.host(name, |host| host.grants.len())), [6, 6]);
}

#[tokio::test(start_paused = true)]
async fn any_host_means_the_clusters_choice_wherever_the_caller_is() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    assert_eq!(hosts_of(&rig.ok(rig.spawn(session, 1, &["a"])).await), "a");
    let call = Resume { machine: Some("elsewhere".into()), ..rig.resume(session, Some("any")) };
    assert_eq!(rig.ok(call).await.host, "a", "only it has the base");
    assert_eq!(hosts_of(&rig.ok(rig.spawn(session, 2, &["any"])).await), "ab");
}

#[tokio::test(start_paused = true)]
async fn a_long_tail_never_makes_a_call_too_large() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let name = "n".repeat(250);
    rig.write(session, &[(&name[..], 10); 60]).await;
    let tail_bytes = rig.snapshot(rig.head(session).await).await.tail_bytes();
    let count = MESSAGE_BYTES_MAX / tail_bytes + 1;
    assert_eq!(rig.ok(rig.spawn(session, count as u32, &["b"])).await.children.len(), count);
}

#[tokio::test(start_paused = true)]
async fn the_children_of_a_failed_host_move_to_another() {
    for health in [Health::Killed, Health::Frozen, Health::Broken] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        rig.set_health("a", health);
        let call = rig.spawn(session, 4, &["a", "b"]);
        let (first, copy) = tokio::join!(rig.ok(call.clone()), rig.ok(call));
        assert_eq!(hosts_of(&first), "bbbb");
        assert_eq!(first, copy);
        for child in first.children {
            assert_eq!(rig.ok(Save { lease: child.lease }).await.session, child.session);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_mount_leaves_no_lease_and_its_key_can_try_again() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let call = rig.resume(session, Some("a"));
    for (health, kind) in [(Health::Killed, Unavailable), (Health::Broken, Internal)] {
        rig.set_health("a", health);
        assert_eq!(rig.refused(call.clone()).await, kind);
        assert_eq!(rig.ok(Show { session }).await.holder, None);
    }
    rig.set_health("a", Health::Well);
    assert_eq!(rig.ok(call).await.epoch, Epoch(3));
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_was_handed_out_is_never_moved() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let call = rig.resume(session, None);
    let first = rig.ok(call.clone()).await;
    sleep(Duration::from_secs(1)).await;
    rig.restart_server().await;
    rig.set_health(&first.host, Health::Killed);
    assert_eq!(rig.refused(call.clone()).await, Unavailable);
    rig.set_health(&first.host, Health::Well);
    assert_eq!(rig.ok(call).await, first);
}

/// Resumes, and takes the session's lock so that the server records nothing after the acquire.
async fn resume_then_lock(rig: &Rig, call: &Resume) -> (Resumed, Txn) {
    let id = call.session;
    let leader =
        rig.node().leaders().into_iter().find(|leader| leader.shard.id() == id.shard()).unwrap();
    for name in ["a", "b"] {
        rig.host(name, |host| host.mount_time = Duration::from_millis(200));
    }
    let lock = async {
        sleep(Duration::from_millis(100)).await;
        forklog_ledger::begin_on(&leader.shard, id).await.unwrap()
    };
    tokio::join!(rig.ok(call.clone()), lock)
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_an_overloaded_leader_handed_out_is_never_moved() {
    let rig = Rig::start().await;
    let call = rig.resume(rig.session().await, None);
    let (first, lock) = resume_then_lock(&rig, &call).await;
    sleep(Duration::from_secs(12)).await;
    drop(lock);
    rig.set_health(&first.host, Health::Frozen);
    sleep(2 * LEASE_TERM).await;
    assert_eq!(rig.refused(call.clone()).await, Unavailable);
    rig.set_health(&first.host, Health::Well);
    assert_eq!(rig.ok(call).await, first);
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_a_dead_leader_handed_out_is_never_moved_even_from_a_dead_host() {
    let rig = Rig::start().await;
    let call = rig.resume(rig.session().await, None);
    let (first, _lock) = resume_then_lock(&rig, &call).await;
    rig.restart_server().await;
    rig.set_health(&first.host, Health::Killed);
    for _ in 0..2 {
        assert_eq!(rig.refused(call.clone()).await, Unavailable);
        assert_eq!(rig.ok(Show { session: call.session }).await.epoch, first.epoch);
        sleep(2 * LEASE_TERM).await;
    }
    rig.ok(rig.resume(call.session, None)).await;
    assert_eq!(rig.refused(call).await, Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_missing_host_is_named_and_changes_nothing() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let on_machine =
        |name: &str| Resume { machine: Some(name.into()), ..rig.resume(session, None) };
    assert_eq!(rig.refused(rig.resume(session, Some("c"))).await, Unavailable, "too soon to say");
    rig.set_health("a", Health::Killed);
    sleep(2 * LEASE_TERM).await;

    assert_eq!(rig.refused(rig.resume(session, Some("c"))).await, NotFound);
    assert_eq!(rig.refused(on_machine("elsewhere")).await, NotFound);
    assert_eq!(rig.refused(rig.spawn(session, 2, &["c"])).await, NotFound);
    assert_eq!(rig.refused(on_machine("machine-a")).await, Unavailable);
    let sessions = rig.ok(ListSessions::default()).await.sessions;
    assert_eq!(Vec::from_iter(sessions.iter().map(|info| info.epoch)), [Epoch(0)]);

    assert_eq!(rig.ok(on_machine("machine-b")).await.host, "b");
    let hosts = rig.ok(ListHosts {}).await.hosts;
    assert_eq!(Vec::from_iter(hosts.iter().map(|host| host.live)), [false, true]);

    rig.restart_server().await;
    sleep(2 * LEASE_TERM).await;
    let session = rig.child(session).await;
    let on_machine = Resume { machine: Some("machine-a".into()), ..rig.resume(session, None) };
    assert_eq!(rig.refused(on_machine).await, Unavailable);
    assert_eq!(rig.refused(rig.resume(session, Some("a"))).await, Unavailable);
    assert_eq!(rig.refused(rig.resume(session, Some("c"))).await, NotFound);
    let drain = |host: &str| DrainHost { host: host.into(), draining: false, deadline_ms: None };
    assert_eq!(rig.refused(drain("a")).await, Unavailable);
    assert_eq!(rig.refused(drain("c")).await, NotFound);
}
