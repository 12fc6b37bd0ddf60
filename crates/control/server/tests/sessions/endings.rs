//! Leases that end without their final save, and what becomes of their sessions.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::LeaseId;
use forklog_core::limits::LEASE_TERM;
use forklog_protocol::api::*;
use forklog_protocol::node::{Abandon, ConfirmLease};
use forklog_server::Collection;
use tokio::time::sleep;

use crate::rig::{Health, Rig};

const MOMENT: Duration = Duration::from_millis(100);
const MINUTE: Duration = Duration::from_secs(60);

fn abandon(rig: &Rig, name: &str, lease: LeaseId, was_mounted: bool) -> Abandon {
    Abandon { lease, host: rig.host(name, |host| host.heartbeat(name).host), was_mounted }
}

#[tokio::test(start_paused = true)]
async fn a_session_that_lost_writes_stays_held_while_a_resume_is_being_tried() {
    for takeover in [false, true] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        let lease = rig.mount(session).await.lease;
        if !takeover {
            rig.host("a", |host| host.grants.clear());
            assert_eq!(rig.refused(Save { lease }).await, Fenced);
        }
        rig.host("b", |host| (host.health, host.mount_time) = (Health::Broken, 30 * MOMENT));
        let resume = rig.refused(Resume { takeover, ..rig.resume(session, Some("b")) });
        let forks = async {
            sleep(MOMENT).await;
            for refusal in [Unavailable, Held, Held] {
                assert_eq!(rig.refused(rig.fork(session, 1)).await, refusal);
            }
        };
        assert_eq!(tokio::join!(resume, forks).0, Internal);

        rig.host("a", |host| host.mount_time = 10 * MOMENT);
        let fork = async {
            sleep(MOMENT).await;
            rig.child(session).await
        };
        tokio::join!(rig.mount(session), fork);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_a_failing_takeover_overtakes_is_held() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.host("a", |host| host.flush_time = 2 * MOMENT);
    rig.host("b", |host| (host.health, host.mount_time) = (Health::Broken, 10 * MOMENT));
    let takeover = async {
        sleep(MOMENT).await;
        rig.refused(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await
    };
    assert_eq!(tokio::join!(rig.refused(rig.fork(session, 1)), takeover), (Held, Internal));
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_lease_holds_its_session_if_it_or_the_one_before_may_have_lost_writes() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    for (was_mounted, is_held) in [(false, false), (true, true), (false, true)] {
        let lease = rig.mount(session).await.lease;
        rig.ok(abandon(&rig, "b", lease, was_mounted)).await;
        rig.ok(ConfirmLease::new(lease)).await;
        for _ in 0..2 {
            rig.ok(abandon(&rig, "a", lease, was_mounted)).await;
        }
        assert_eq!(rig.refused(Pause { lease }).await, Fenced);
        let fork = rig.call(rig.fork(session, 1)).await;
        assert_eq!(fork.err().map(|error| error.kind), is_held.then_some(Held));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_resume_is_fenced_only_once_its_lease_has_ended_for_every_call() {
    let rig = Rig::start().await;
    let resume = rig.resume(rig.session().await, Some("a"));
    let lease = rig.ok(resume.clone()).await.lease;
    rig.host("a", |host| (host.run, host.grants) = (2, Default::default()));
    assert_eq!(rig.refused(resume).await, Fenced);
    assert_eq!(rig.refused(ConfirmLease::new(lease)).await, Fenced);
}

#[tokio::test(start_paused = true)]
async fn retention_counts_from_when_a_sessions_host_was_last_heard() {
    let retention = Some(60 * MINUTE);
    let rig = Rig::collecting(Collection { retention, ..Collection::default() }).await;
    let (napping, synced) = (rig.session().await, rig.session().await);
    let (kept, lost) = (rig.mount(napping).await.lease, rig.mount(synced).await.lease);
    sleep(100 * MINUTE).await;
    rig.set_health("a", Health::Frozen);
    sleep(2 * LEASE_TERM).await;
    assert_eq!(rig.refused(Save { lease: lost }).await, Fenced);
    sleep(20 * MINUTE).await;
    rig.ok(ConfirmLease::new(kept)).await;
    sleep(35 * MINUTE).await;
    assert_eq!(rig.ok(ListSessions::default()).await.sessions.len(), 2);
    sleep(80 * MINUTE).await;
    assert_eq!(rig.ok(ListSessions::default()).await.sessions.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_takeover_for_a_host_that_does_not_answer_ends_no_lease() {
    for health in [Health::Frozen, Health::Killed, Health::Refusing] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        let lease = rig.mount(session).await.lease;
        rig.set_health("b", health);
        let takeover = Resume { takeover: true, ..rig.resume(session, Some("b")) };
        assert_eq!(rig.refused(takeover.clone()).await, Unavailable);
        rig.ok(Save { lease }).await;

        rig.set_health("b", Health::Well);
        rig.wires.beat().await;
        rig.ok(takeover).await;
        assert_eq!(rig.refused(Save { lease }).await, Fenced);
    }
}

#[tokio::test(start_paused = true)]
async fn a_takeover_passes_over_a_dead_host_in_one_call() {
    for (dead, other) in [("a", "b"), ("b", "a")] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        rig.mount(session).await.write("file", 10).await;
        rig.set_health(dead, Health::Frozen);
        let takeover = Resume { takeover: true, ..rig.resume(session, None) };
        assert_eq!(rig.ok(takeover).await.host, other);
    }
}

#[tokio::test(start_paused = true)]
async fn a_resume_that_mounts_nothing_leaves_the_owner_that_forks_inherit() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let [first, refused] = [7, 8].map(|uid| Some(Owner { uid, gid: uid }));
    let lease = rig.ok(Resume { owner: first, ..rig.resume(session, Some("a")) }).await.lease;
    rig.ok(Pause { lease }).await;
    rig.set_health("a", Health::Broken);
    rig.set_health("b", Health::Broken);
    assert_eq!(rig.refused(Resume { owner: refused, ..rig.resume(session, None) }).await, Internal);
    rig.set_health("a", Health::Well);
    assert_eq!(rig.ok(rig.spawn(session, 1, &["a"])).await.owner, first);
}

#[tokio::test(start_paused = true)]
async fn a_takeover_waits_for_a_slow_host_that_it_names() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.set_health("b", Health::Overloaded);
    rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await;
}

#[tokio::test(start_paused = true)]
async fn a_takeover_for_a_host_that_cannot_mount_ends_no_lease() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.mount(session).await.lease;
    rig.host("b", |host| (host.health, host.fails_rehearsals) = (Health::Broken, true));
    let takeover = Resume { takeover: true, ..rig.resume(session, Some("b")) };
    assert_eq!(rig.refused(takeover).await, Internal);
    rig.ok(Save { lease }).await;
}
