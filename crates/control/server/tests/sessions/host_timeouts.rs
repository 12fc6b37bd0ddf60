//! Leases whose callers allow their hosts a longer silence.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_protocol::api::*;
use tokio::time::sleep;

use crate::rig::{Health, Rig};

const SECOND: Duration = Duration::from_secs(1);
/// It is longer than a leader remembers a claim.
const TIMEOUT: Duration = Duration::from_secs(200);
const TIMEOUT_MS: Option<u64> = Some(TIMEOUT.as_millis() as u64);

async fn resume_patiently(rig: &Rig) -> Resumed {
    let resume = rig.resume(rig.session().await, Some("a"));
    rig.ok(Resume { host_timeout_ms: TIMEOUT_MS, ..resume }).await
}

#[tokio::test(start_paused = true)]
async fn each_lease_of_a_dead_host_lapses_after_its_own_timeout() {
    for has_new_server in [false, true] {
        let rig = Rig::start().await;
        let resumed = resume_patiently(&rig).await;
        let spawn = Spawn { host_timeout_ms: TIMEOUT_MS, ..rig.spawn(resumed.session, 1, &["a"]) };
        let spawned = rig.ok(spawn).await.children.remove(0);
        let plain = rig.ok(rig.spawn(resumed.session, 1, &["a"])).await.children.remove(0);
        rig.set_health("a", Health::Killed);
        if has_new_server {
            rig.restart_server().await;
        }

        sleep(12 * SECOND).await;
        assert_eq!(rig.refused(Save { lease: plain.lease }).await, Fenced);
        sleep(TIMEOUT - 12 * SECOND).await;
        for Resumed { session, lease, .. } in [resumed.clone(), spawned.clone()] {
            assert!(rig.ok(Show { session }).await.holder.unwrap().live);
            assert_eq!(rig.refused(Save { lease }).await, Unavailable);
            assert_eq!(rig.refused(rig.resume(session, Some("b"))).await, Held);
        }
        sleep(4 * SECOND).await;
        assert!(!rig.ok(Show { session: resumed.session }).await.holder.unwrap().live);
        assert_eq!(rig.refused(Save { lease: spawned.lease }).await, Fenced);

        // The next lease has the default again.
        let lease = rig.ok(rig.resume(resumed.session, Some("b"))).await.lease;
        rig.set_health("b", Health::Killed);
        sleep(12 * SECOND).await;
        assert_eq!(rig.refused(Save { lease }).await, Fenced);
    }
}

/// Nobody asks about the lease before its time is up.
#[tokio::test(start_paused = true)]
async fn a_long_silence_is_measured_with_no_caller() {
    for (restarts_before, restarts_after) in [(false, false), (true, false), (false, true)] {
        let rig = Rig::start().await;
        let lease = resume_patiently(&rig).await.lease;
        if restarts_before {
            rig.restart_server().await;
        }
        rig.set_health("a", Health::Killed);
        if restarts_after {
            rig.restart_server().await;
        }
        sleep(TIMEOUT + 4 * SECOND).await;
        assert_eq!(rig.refused(Save { lease }).await, Fenced);
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_lease_waits_as_long_for_its_host_to_come_back_and_save() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let resume = rig.resume(session, Some("a"));
    rig.ok(Resume { host_timeout_ms: TIMEOUT_MS, ttl_ms: Some(1000), ..resume }).await;
    rig.set_health("a", Health::Frozen);
    sleep(TIMEOUT - 10 * SECOND).await;
    assert_eq!(rig.refused(Delete::by_id(session, false)).await, Held);
    rig.set_health("a", Health::Well);
    sleep(10 * SECOND).await;
    assert!(rig.ok(Show { session }).await.holder.is_none());
    // A session that had lost its last writes would be held.
    rig.child(session).await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_the_host_ends_the_wait() {
    let rig = Rig::start().await;
    let session = resume_patiently(&rig).await.session;
    rig.host("a", |host| (host.run, host.grants) = (2, Default::default()));
    rig.wires.beat().await;
    rig.ok(rig.resume(session, Some("b"))).await;
}

#[tokio::test(start_paused = true)]
async fn a_timeout_out_of_range_is_refused() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    for host_timeout_ms in [0, 7999, 3_600_001, u64::MAX].map(Some) {
        let (resume, spawn) = (rig.resume(session, None), rig.spawn(session, 1, &[]));
        assert_eq!(rig.refused(Resume { host_timeout_ms, ..resume }).await, Invalid);
        assert_eq!(rig.refused(Spawn { host_timeout_ms, ..spawn }).await, Invalid);
    }
}
