//! Times to live, what forks inherit, forced deletes and `du`.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::{LeaseId, SessionId};
use forklog_protocol::api::*;
use tokio::time::{sleep, timeout};

use crate::files::LARGE;
use crate::rig::{Health, Rig};

const TTL: Duration = Duration::from_secs(20);
const TTL_MS: Option<u64> = Some(TTL.as_millis() as u64);

async fn is_held(rig: &Rig, session: SessionId) -> bool {
    rig.ok(Show { session }).await.holder.is_some()
}

fn labels(pairs: &[(&str, &str)]) -> Labels {
    pairs.iter().map(|(name, value)| (name.to_string(), value.to_string())).collect()
}

#[tokio::test(start_paused = true)]
async fn a_mount_is_paused_once_its_client_stops_renewing_it() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let resumed = rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(session, Some("a")) }).await;
    let spawn = Spawn { ttl_ms: TTL_MS, ..rig.spawn(session, 1, &[]) };
    let forgotten = rig.ok(spawn).await.children[0].session;
    let endless = rig.ok(rig.spawn(session, 1, &[])).await.children[0].lease;
    let mut mount = rig.mounted(resumed);
    assert!(timeout(5 * TTL, rig.client().keep_alive(mount.lease, TTL)).await.is_err());
    assert!(is_held(&rig, session).await && !is_held(&rig, forgotten).await);

    // Only a renewal counts, and not a write.
    assert_eq!(rig.ok(Renew { lease: mount.lease }).await.ttl_ms, TTL_MS);
    sleep(TTL * 9 / 10).await;
    mount.write("file", 10).await;
    sleep(TTL / 5).await;
    let refusal = rig.call(Renew { lease: mount.lease }).await.unwrap_err();
    assert_eq!((refusal.kind, refusal.position), (Fenced, Some(mount.position)));
    assert_eq!(rig.ok(Pause { lease: mount.lease }).await.position, mount.position);

    // The next lease has a life of its own.
    rig.mount(session).await;
    sleep(5 * TTL).await;
    assert!(is_held(&rig, session).await);
    assert_eq!(rig.ok(Renew { lease: endless }).await.ttl_ms, None);
    assert_eq!(
        rig.refused(Resume { ttl_ms: Some(999), ..rig.resume(session, None) }).await,
        Invalid
    );
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_grants_a_full_term_and_then_pauses() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(session, None) }).await;
    sleep(TTL * 9 / 10).await;
    rig.restart_server().await;
    sleep(TTL * 9 / 10).await;
    assert!(is_held(&rig, session).await);
    sleep(TTL / 4).await;
    assert!(!is_held(&rig, session).await);
}

#[tokio::test(start_paused = true)]
async fn terms_stand_still_while_the_store_holds_up_a_clients_renewals() {
    const TTL: Duration = Duration::from_secs(3);
    let rig = Rig::start().await;
    let mut leases = Vec::new();
    for _ in 0..6 {
        let resume = Resume { ttl_ms: Some(3000), ..rig.resume(rig.session().await, None) };
        leases.push(rig.ok(resume).await.lease);
    }
    // It waits for each answer, so most of its leases get no renewal in the outage.
    let renew_in_turn = async {
        loop {
            for &lease in &leases {
                while rig.call(Renew { lease }).await.is_err_and(|it| it.is_retryable()) {}
            }
            sleep(TTL / 3).await;
        }
    };
    let outages = async {
        for length in [TTL * 9 / 10, TTL * 3 / 2, TTL * 20] {
            sleep(2 * TTL).await;
            let _outage = rig.store.outage.write().await;
            sleep(length).await;
        }
        sleep(2 * TTL).await;
    };
    tokio::select! {
        () = renew_in_turn => {}
        () = outages => {}
    }
    for lease in &leases {
        assert!(is_held(&rig, lease.session).await);
    }
    sleep(TTL * 3 / 2).await;
    for lease in &leases {
        assert!(!is_held(&rig, lease.session).await);
    }
}

/// Its client's one renewal is waiting on another server meanwhile.
#[tokio::test(start_paused = true)]
async fn terms_stand_still_in_an_outage_in_which_no_renewal_arrives() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(session, None) }).await.lease;
    let outage = rig.store.outage.write().await;
    sleep(3 * TTL).await;
    drop(outage);
    sleep(TTL / 2).await;
    rig.ok(Renew { lease }).await;
    sleep(TTL * 11 / 10).await;
    assert!(!is_held(&rig, session).await);
}

#[tokio::test(start_paused = true)]
async fn a_short_freeze_of_the_server_uses_up_no_term() {
    const TTL: Duration = Duration::from_secs(2);
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.ok(Resume { ttl_ms: Some(2000), ..rig.resume(session, None) }).await.lease;
    // The clock jumps, and no task runs meanwhile.
    tokio::time::advance(TTL * 11 / 10).await;
    sleep(TTL / 4).await;
    rig.ok(Renew { lease }).await;
    sleep(TTL * 3 / 2).await;
    assert!(!is_held(&rig, session).await);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_resume_is_no_renewal() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let resume = Resume { ttl_ms: TTL_MS, ..rig.resume(session, None) };
    rig.ok(resume.clone()).await;
    sleep(TTL * 3 / 4).await;
    rig.ok(resume).await;
    sleep(TTL / 2).await;
    assert!(!is_held(&rig, session).await);
}

#[tokio::test(start_paused = true)]
async fn one_call_renews_many_leases_and_says_which_it_could_not() {
    let rig = Rig::start().await;
    let spawn = Spawn { ttl_ms: TTL_MS, ..rig.spawn(rig.session().await, 3, &[]) };
    let leases = Vec::from_iter(rig.ok(spawn).await.children.iter().map(|child| child.lease));
    let renew = || rig.ok(RenewMany { leases: leases.clone() });
    rig.ok(Pause { lease: leases[0] }).await;
    for _ in 0..4 {
        sleep(TTL / 2).await;
        assert_eq!(renew().await, RenewedMany { ended: vec![leases[0]], unavailable: vec![] });
    }
    let _outage = rig.store.outage.write().await;
    assert_eq!(renew().await, RenewedMany { ended: vec![], unavailable: leases.clone() });
    let leases = vec![leases[0]; RenewMany::LEASES_MAX + 1];
    assert_eq!(rig.refused(RenewMany { leases }).await, Invalid);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_never_succeeds_once_the_pause_has_begun() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(session, Some("a")) }).await.lease;
    rig.host("a", |host| host.flush_time = TTL);
    sleep(TTL * 3 / 2).await;
    assert_eq!(rig.refused(Renew { lease }).await, Unavailable);
    assert_eq!(rig.client().renew(lease).await.unwrap_err().kind, Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_finishes_a_pause_that_had_begun() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(session, Some("a")) }).await.lease;
    rig.host("a", |host| host.flush_time = TTL);
    sleep(TTL * 5 / 4).await;
    rig.restart_server().await;
    assert_eq!(rig.refused(Renew { lease }).await, Unavailable);
    assert_eq!(rig.client().renew(lease).await.unwrap_err().kind, Fenced);
}

#[tokio::test(start_paused = true)]
async fn forks_inherit_labels_and_the_mounts_owner() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[]).await.to_string();
    let create = Create {
        base,
        labels: labels(&[("run", "7"), ("step", "0")]),
        startup: Default::default(),
        limits: Default::default(),
        key: rig.key(),
    };
    let parent = rig.ok(create).await.session;
    let (owner, other) = (Some(Owner { uid: 5, gid: 6 }), Some(Owner { uid: 7, gid: 8 }));
    rig.ok(Resume { owner, ..rig.resume(parent, Some("a")) }).await;
    let owner_of = |lease: LeaseId| rig.host("a", |host| host.grants[&lease].files.owner);

    let spawn = Spawn { labels: labels(&[("step", "1")]), ..rig.spawn(parent, 1, &["a"]) };
    let child = rig.ok(spawn).await.children[0].lease;
    assert_eq!(owner_of(child), owner);
    rig.ok(Pause { lease: child }).await;
    let grandchild = rig.ok(rig.spawn(child.session, 1, &["a"])).await.children[0].lease;
    assert_eq!(owner_of(grandchild), owner);
    let shown = rig.ok(Show { session: rig.child(grandchild.session).await }).await;
    assert_eq!(shown.labels, labels(&[("run", "7"), ("step", "1")]));
    let given = rig.ok(Spawn { owner: other, ..rig.spawn(parent, 1, &["a"]) }).await;
    assert_eq!(owner_of(given.children[0].lease), other);

    let too_many = (0..15).map(|name| (name.to_string(), String::new())).collect();
    assert_eq!(rig.refused(Fork { labels: too_many, ..rig.fork(parent, 1) }).await, Invalid);
}

#[tokio::test(start_paused = true)]
async fn deleting_by_label_takes_all_or_none_unless_forced() {
    let rig = Rig::start().await;
    let (bystander, run) = (rig.session().await, labels(&[("run", "7")]));
    let mut all = rig.ok(Fork { labels: run.clone(), ..rig.fork(bystander, 1500) }).await.children;
    let mounted = rig.ok(rig.spawn(all[0], 2, &["a", "b"])).await.children;
    all.extend(mounted.iter().map(|it| it.session));
    let client = rig.client();
    assert_eq!(client.delete_labelled(&run, false).await.unwrap_err().kind, Held);
    assert_eq!(client.delete_labelled(&Labels::new(), true).await.unwrap_err().kind, Invalid);

    rig.set_health("b", Health::Frozen);
    assert_eq!(client.delete_labelled(&run, true).await, Ok(all));
    assert!(rig.host("a", |host| host.grants.is_empty()));
    assert_eq!(rig.refused(Save { lease: mounted[1].lease }).await, Fenced);
    assert_eq!(rig.ok(ListSessions::default()).await.sessions.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn du_counts_each_byte_once_for_whoever_wrote_it() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[("image", 8 * LARGE)]).await;
    let (root, stranger) = (rig.create(base).await, rig.create(base).await);
    rig.write(root, &[("shared", 4 * LARGE)]).await;
    rig.write(stranger, &[("own", 3 * LARGE)]).await;
    for (run, size) in [("a", LARGE), ("b", 2 * LARGE)] {
        let fork = Fork { labels: labels(&[("run", run)]), ..rig.fork(root, 2) };
        rig.write(rig.ok(fork).await.children[0], &[("own", size)]).await;
    }
    let du = async |by: &str| {
        let usage = rig.ok(DiskUsage { by: Some(by.into()) }).await;
        assert!(usage.bytes.abs_diff(rig.store.pack_bytes().await) < 10_000);
        let line = |it: UsageGroup| (it.name, it.bytes / LARGE as u64, it.sessions);
        Vec::from_iter(usage.groups.into_iter().map(line))
    };
    let name = |name: &dyn ToString| Some(name.to_string());
    assert_eq!(du("base").await, [(name(&base), 18, 6)]);
    let families =
        [(name(&base), 8, 0), (name(&root.family), 7, 5), (name(&stranger.family), 3, 1)];
    assert_eq!(du("family").await, families);
    assert_eq!(du("run").await, [(None, 15, 2), (name(&"b"), 2, 2), (name(&"a"), 1, 2)]);
}

#[tokio::test(start_paused = true)]
async fn a_host_that_cannot_save_holds_up_no_other_hosts_expiry() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.ok(Spawn { ttl_ms: TTL_MS, ..rig.spawn(session, 300, &["a"]) }).await;
    rig.host("a", |host| host.flush_time = 1000 * TTL);
    sleep(TTL / 2).await;
    rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(session, Some("b")) }).await;
    sleep(2 * TTL).await;
    assert!(!is_held(&rig, session).await);
}

#[tokio::test(start_paused = true)]
async fn a_client_goes_on_renewing_after_a_refusal_that_passes() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(session, None) }).await.lease;
    *rig.wires.next_refusal.lock() = Some(forklog_core::Error::denied("the token has expired"));
    assert!(timeout(3 * TTL, rig.client().keep_alive(lease, TTL)).await.is_err());
    assert!(rig.wires.next_refusal.lock().is_none() && is_held(&rig, session).await);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_that_waits_for_its_own_pause_stops_no_other_term() {
    let rig = Rig::start().await;
    let (stuck, other) = (rig.session().await, rig.session().await);
    let lease = rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(stuck, Some("a")) }).await.lease;
    rig.host("a", |host| host.flush_time = 1000 * TTL);
    sleep(2 * TTL).await;
    rig.ok(Resume { ttl_ms: TTL_MS, ..rig.resume(other, Some("b")) }).await;
    for _ in 0..200 {
        assert_eq!(rig.refused(Renew { lease }).await, Unavailable);
        sleep(TTL / 100).await;
    }
    assert!(!is_held(&rig, other).await);
}
