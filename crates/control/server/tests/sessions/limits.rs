//! A session's limits, and the hosts that can give them.

use std::collections::BTreeSet;

use forklog_core::ErrorKind::{Invalid, KeyReused, Unavailable};
use forklog_core::SessionId;
use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_protocol::api::*;
use forklog_protocol::node::Offer;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::rig::{Health, Rig};

fn limits(fields: Value) -> Limits {
    serde_json::from_value(fields).unwrap()
}

/// Host `a` has 8 cores and runc. Host `b` is like it but for `changes`, or has no runtime.
async fn set_hosts(rig: &Rig, changes: Option<Value>) {
    let plain = limits(json!({
        "cpus": 8, "memory": "8g", "network": "none", "runtime": "runc", "architecture": "amd64",
    }));
    let offer = |most: Limits| Offer { usual: most.clone(), most };
    rig.host("b", |host| host.offer = changes.map(|it| offer(limits(it).or(&plain))));
    rig.host("a", |host| host.offer = Some(offer(plain)));
    sleep(3 * HEARTBEAT_INTERVAL).await;
}

async fn create(rig: &Rig, asked: Value) -> SessionId {
    let base = rig.import(None, &[("readme", 100)]).await.to_string();
    let call = Create {
        base,
        labels: Labels::new(),
        startup: Default::default(),
        limits: limits(asked),
        key: rig.key(),
    };
    rig.ok(call).await.session
}

async fn shown(rig: &Rig, session: SessionId) -> String {
    rig.ok(Show { session }).await.limits.to_string()
}

async fn hosts_of(rig: &Rig, spawn: Spawn) -> Vec<String> {
    let hosts = rig.ok(spawn).await.children.into_iter().map(|child| child.host);
    BTreeSet::from_iter(hosts).into_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn forks_inherit_limits_and_may_change_them() {
    let rig = Rig::start().await;
    set_hosts(&rig, None).await;
    let parent = create(&rig, json!({ "cpus": 1.5, "architecture": "x86_64" })).await;
    let rest = "network=none runtime=runc architecture=amd64";
    assert_eq!(shown(&rig, parent).await, format!("cpus=1.5 memory=8GiB {rest}"));

    let fork = Fork { limits: limits(json!({ "memory": "1g" })), ..rig.fork(parent, 2) };
    let children = rig.ok(fork.clone()).await.children;
    let grandchild = rig.child(children[1]).await;
    assert_eq!(rig.refused(Fork { limits: Limits::default(), ..fork }).await, KeyReused);
    rig.delete(&[parent, children[1]]).await;
    rig.ok(Gc {}).await;
    rig.restart_server().await;
    for session in [children[0], grandchild] {
        assert_eq!(shown(&rig, session).await, format!("cpus=1.5 memory=1GiB {rest}"));
    }
}

#[tokio::test(start_paused = true)]
async fn siblings_never_get_unlike_containers() {
    let rig = Rig::start().await;
    for (unlike, hosts) in [
        (None, &["a"][..]),
        (Some(json!({ "runtime": "runsc" })), &["a"]),
        (Some(json!({ "architecture": "arm64" })), &["a"]),
        // A larger host gives them the same as a smaller one.
        (Some(json!({ "cpus": 64, "network": "out" })), &["a", "b"]),
    ] {
        set_hosts(&rig, unlike).await;
        let session = create(&rig, json!({})).await;
        assert_eq!(hosts_of(&rig, rig.spawn(session, 16, &[])).await, hosts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_session_goes_only_where_it_fits_and_a_refusal_says_what_is_lacking() {
    let rig = Rig::start().await;
    set_hosts(&rig, Some(json!({ "cpus": 16, "memory": "16g", "network": "out" }))).await;
    for (asked, lacking) in [
        (json!({ "cpus": 8.5 }), "a lacks cpus=8.5,"),
        (json!({ "memory": "9g" }), "a lacks memory=9GiB,"),
        (json!({ "network": "192.0.2.0/24" }), "a lacks network=192.0.2.0/24,"),
    ] {
        let session = create(&rig, json!({})).await;
        let spawn = Spawn { limits: limits(asked), ..rig.spawn(session, 4, &[]) };
        let named = Spawn { hosts: vec!["a".into()], key: rig.key(), ..spawn.clone() };
        let refusal = rig.call(named).await.unwrap_err();
        assert!(refusal.kind == Invalid && refusal.message.contains(lacking), "{refusal:?}");
        assert_eq!(hosts_of(&rig, spawn).await, ["b"]);
        let family = rig.ok(Graph { session, after: None, limit: None }).await;
        assert_eq!(family.sessions.len(), 1 + 4);
    }
    let too_large = create(&rig, json!({ "cpus": 17 })).await;
    assert_eq!(rig.refused(rig.resume(too_large, None)).await, Invalid);

    // The one host that would do may come back, and no other stands in for it meanwhile.
    let large = create(&rig, json!({ "cpus": 16 })).await;
    rig.set_health("b", Health::Broken);
    assert!(rig.call(rig.resume(large, None)).await.is_err());
    rig.set_health("b", Health::Killed);
    sleep(2 * LEASE_TERM).await;
    assert_eq!(rig.refused(rig.resume(large, None)).await, Unavailable);
    assert!(rig.host("a", |host| host.grants.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn a_family_with_no_defaults_gets_them_at_its_first_resume_and_keeps_them() {
    let rig = Rig::start().await;
    let parent = rig.session().await;
    let children = rig.ok(rig.fork(parent, 2)).await.children;
    assert_eq!(shown(&rig, parent).await, "");
    set_hosts(&rig, None).await;
    rig.ok(rig.resume(children[0], None)).await;
    let first = shown(&rig, children[0]).await;
    assert!(first.starts_with("cpus=8 "), "{first}");

    set_hosts(&rig, Some(json!({ "cpus": 2 }))).await;
    assert!(shown(&rig, rig.session().await).await.starts_with("cpus=2 "));
    assert_eq!(rig.ok(rig.resume(children[1], None)).await.host, "a");
    assert_eq!(shown(&rig, children[1]).await, first);
}

#[tokio::test(start_paused = true)]
async fn a_host_with_no_runtime_mounts_only_a_session_that_was_given_no_limits() {
    let rig = Rig::start().await;
    set_hosts(&rig, None).await;
    rig.ok(rig.resume(create(&rig, json!({})).await, Some("b"))).await;
    let asked = create(&rig, json!({ "network": "none" })).await;
    let refusal = rig.call(rig.resume(asked, Some("b"))).await.unwrap_err();
    assert!(refusal.message.ends_with("b lacks a runtime"), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_host_is_told_that_a_session_is_sealed_and_needs_a_runtime_for_it() {
    let rig = Rig::start().await;
    set_hosts(&rig, None).await;
    let sealed = create(&rig, json!({ "sealed": true })).await;
    assert_eq!(rig.refused(rig.resume(sealed, Some("b"))).await, Invalid);
    let lease = rig.ok(rig.resume(sealed, None)).await.lease;
    assert!(rig.host("a", |host| host.grants[&lease].files.given.is_sealed()));

    let fork = Fork { limits: limits(json!({ "sealed": false })), ..rig.fork(sealed, 1) };
    let open = rig.ok(fork).await.children[0];
    let lease = rig.ok(rig.resume(open, Some("b"))).await.lease;
    assert!(rig.host("b", |host| host.grants[&lease].files.given.is_empty()));
}
