//! What servers are told of a lease that ends without its final save.

use forklog_core::Epoch;

use crate::*;

#[tokio::test(start_paused = true)]
async fn a_failed_lease_is_never_mounted_again_however_many_end_before_a_server_hears_of_it() {
    let rig = Rig::start().await;
    let (grant, workspace) = rig.resume_and_write().await;
    rig.session.stall(true);
    workspace.fail(Error::corrupt("a node of the tree is damaged"));
    rig.assert_gone(&grant).await;
    for epoch in (100..20_000).map(Epoch) {
        rig.call(Revoke { lease: LeaseId { epoch, ..grant.lease } }).await.unwrap();
    }
    rig.assert_gone(&grant).await;

    rig.session.stall(false);
    sleep(LEASE_TERM).await;
    assert_eq!(*rig.session.abandoned.lock(), [(grant.lease, true)]);
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_arrives_after_its_leases_end_is_forgotten_makes_no_second_workspace() {
    for is_upgraded in [false, true] {
        let mut rig = Rig::start().await;
        let (grant, _) = rig.resume_and_write().await;
        rig.flush(&grant, AfterFlush::Pause).await.unwrap();
        sleep(MOMENT).await;
        if is_upgraded {
            let (host_state, _standstill) = rig.host.hand_over(LEASE_TERM).await.unwrap();
            rig = Rig::inherit(rig.session.clone(), rig.kernel.clone(), Some(host_state)).await;
        }
        for epoch in (100..20_000).map(Epoch) {
            rig.call(Revoke { lease: LeaseId { epoch, ..grant.lease } }).await.unwrap();
        }
        assert_eq!(rig.mount(&grant).await.unwrap_err().kind, ErrorKind::Fenced);
        assert!(rig.kernel.mounts.lock().is_empty());
        rig.mount(&rig.session.acquire()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_fails_is_not_released_as_if_all_were_saved() {
    let rig = Rig::start().await;
    rig.kernel.is_broken.store(true, SeqCst);
    let grant = rig.session.acquire();
    rig.mount(&grant).await.unwrap_err();
    assert_eq!(*rig.session.abandoned.lock(), [(grant.lease, false)]);
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_is_not_adopted_may_have_lost_writes() {
    let old = Rig::start().await;
    let (grant, _) = old.resume_and_write().await;
    let (host_state, _standstill) = old.host.hand_over(LEASE_TERM).await.unwrap();
    old.kernel.is_broken.store(true, SeqCst);
    let new = Rig::inherit(old.session.clone(), old.kernel.clone(), Some(host_state)).await;
    sleep(MOMENT).await;
    assert_eq!(*new.session.abandoned.lock(), [(grant.lease, true)]);
}

#[tokio::test(start_paused = true)]
async fn a_save_outlasts_damage_that_its_leader_meets() {
    for trouble in [Error::corrupt("a checkpoint is missing"), Error::internal("a task failed")] {
        let rig = Rig::start().await;
        let (grant, _) = rig.resume_and_write().await;
        *rig.session.refusal.lock() = Some(trouble);
        let mend = async {
            sleep(10 * LEASE_TERM).await;
            rig.session.refusal.lock().take();
        };
        let (saved, ()) = tokio::join!(rig.flush(&grant, AfterFlush::CarryOn), mend);
        assert_eq!(saved, Ok(Position(1)));
    }
}
