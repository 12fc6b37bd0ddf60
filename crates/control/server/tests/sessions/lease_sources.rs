//! Calls that name a lease as their source, and so need all its writes.

use std::time::Duration;

use forklog_core::ErrorKind::{self, Fenced, NotFound};
use forklog_core::{Epoch, LeaseId, SessionId};
use forklog_protocol::api::*;
use tokio::time::sleep;

use crate::rig::Rig;

const MOMENT: Duration = Duration::from_millis(100);

fn fork(rig: &Rig, lease: LeaseId) -> Fork {
    Fork { from: lease.into(), ..rig.fork(lease.session, 1) }
}

/// How a fork, a spawn, a merge into each target and a commit of `lease` are refused.
async fn refusals(rig: &Rig, lease: LeaseId, targets: [SessionId; 2]) -> [Option<ErrorKind>; 5] {
    let from = At::from(lease);
    let merge = |into| Merge { from, ..rig.merge(lease.session, into) };
    let commit = Commit { from, name: rig.key(), image: Default::default(), key: rig.key() };
    [
        rig.call(fork(rig, lease)).await.err(),
        rig.call(Spawn { from, ..rig.spawn(lease.session, 1, &[]) }).await.err(),
        rig.call(merge(targets[0])).await.err(),
        rig.call(merge(targets[1])).await.err(),
        rig.call(commit).await.err(),
    ]
    .map(|error| error.map(|it| it.kind))
}

#[tokio::test(start_paused = true)]
async fn a_lease_is_a_source_unless_it_has_lost_writes() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[("readme", 100)]).await;
    let session = rig.create(base).await;
    // A merge has its source's holder asked by another path if that is in another family.
    let targets = [rig.child(session).await, rig.create(base).await];

    let paused = rig.mount(session).await.lease;
    assert_eq!(refusals(&rig, paused, targets).await, [None; 5]);
    assert!(rig.host("a", |host| host.flushes) >= 5, "each call has the holder save");
    rig.ok(Pause { lease: paused }).await;
    assert_eq!(refusals(&rig, paused, targets).await, [None; 5]);

    let lost = rig.mount(session).await.lease;
    rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await;
    rig.ok(rig.fork(session, 1)).await;
    assert_eq!(refusals(&rig, lost, targets).await, [Some(Fenced); 5]);
    assert_eq!(refusals(&rig, paused, targets).await, [None; 5]);

    for epoch in [Epoch(0), Epoch(9)] {
        assert_eq!(refusals(&rig, LeaseId { session, epoch }, targets).await, [Some(NotFound); 5]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_of_a_lease_that_a_takeover_overtakes_is_fenced() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.mount(session).await.lease;
    rig.host("a", |host| host.flush_time = 2 * MOMENT);
    let takeover = async {
        sleep(MOMENT).await;
        rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await
    };
    assert_eq!(tokio::join!(rig.refused(fork(&rig, lease)), takeover).0, Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_fork_of_a_lease_keeps_its_answer_once_the_lease_is_lost() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let fork = fork(&rig, rig.mount(session).await.lease);
    let first = rig.ok(fork.clone()).await;
    rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await;
    assert_eq!(rig.ok(fork).await, first);
}
