//! Passing leases to a successor.

use forklog_core::Store;
use forklog_protocol::node::SignOfLife;
use proptest::prelude::*;

use crate::*;

/// One held lease with an unlinked file, and one that was paused.
const VERSION_8: &str = "\
    08dedf8cc292bd9dcbf10101000000\
    0001000101020001030000010100082323f4f5fc7251e17e82957e36cb807a5f1688\
    1cb4df5cb23762af8e56e0c97b692b0001e807e80700010100082323f4f5fc7251e17e82957e36cb807a5f16881c\
    b4df5cb23762af8e56e0c97b692b000000000000000000\
    0100010100082323f4f5fc7251e17e82957e36cb807a5f16881cb4df5cb237\
    62af8e56e0c97b692b01010301010001220101ed0300000200000080c49fd50c00f089e2b30dfb8ab83ff089e2b3\
    0dfb8ab83f000110020180808018010604030000000001250100a403000000080800f089e2b30deeb0b13ff089e2\
    b30d81adb63ff089e2b30dfb8ab83f01000900756e6c696e6b65641000\
    0001050666726f7a656e01000101010000000000000001000300";

fn version_8() -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&VERSION_8[at..at + 2], 16).unwrap();
    (0..VERSION_8.len()).step_by(2).map(byte).collect()
}

#[tokio::test(start_paused = true)]
async fn a_successor_is_the_same_run_with_the_same_leases() {
    let old = Rig::start().await;
    let paused = old.session.acquire();
    old.mount(&paused).await.unwrap();
    old.flush(&paused, AfterFlush::Pause).await.unwrap();
    let (grant, workspace) = old.resume_and_write().await;
    let ino = workspace.lookup(1, b"file").await.unwrap().unwrap().ino;
    workspace.write(ino, 0, b"unlinked", false).await.unwrap();
    workspace.unlink(1, b"file").await.unwrap();

    let (host_state, _standstill) = old.host.hand_over(LEASE_TERM).await.unwrap();
    assert_eq!(kind(old.flush(&grant, AfterFlush::Fork).await), ErrorKind::Unavailable);
    let host_state = HostState::decode(&host_state.encode()).unwrap();
    let new = Rig::inherit(old.session.clone(), Kernel::default(), Some(host_state)).await;

    sleep(MOMENT).await;
    assert!(new.kernel.was_flushed.load(SeqCst));
    let beat = new.last_beat();
    assert_eq!((beat.host, beat.leases), (old.last_beat().host, vec![grant.lease]));
    let workspace = new.kernel.mounts.lock()[&grant.lease].clone();
    assert_eq!(workspace.read(ino, 0, 99).await.unwrap().concat(), b"unlinked");
    touch(&workspace, b"after").await.unwrap();
    assert_eq!(new.flush(&grant, AfterFlush::Pause).await, Ok(Position(2)));
    assert_eq!(new.flush(&paused, AfterFlush::Pause).await, Ok(Position(0)));
}

#[tokio::test(start_paused = true)]
async fn a_host_carries_on_if_it_cannot_hand_over() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    rig.session.stall(true);
    assert_eq!(kind(rig.host.hand_over(LEASE_TERM).await.map(drop)), ErrorKind::Unavailable);

    rig.session.stall(false);
    let standstill = rig.host.hand_over(LEASE_TERM).await.unwrap();
    assert!(rig.kernel.is_frozen.load(SeqCst));
    drop(standstill);
    assert!(!rig.kernel.is_frozen.load(SeqCst));
    assert_eq!(rig.flush(&grant, AfterFlush::Pause).await, Ok(Position(1)));
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_cannot_be_adopted_is_removed_and_its_lease_given_back() {
    let old = Rig::start().await;
    old.resume_and_write().await;
    let (host_state, _standstill) = old.host.hand_over(LEASE_TERM).await.unwrap();
    old.kernel.is_broken.store(true, SeqCst);
    let new = Rig::inherit(old.session.clone(), old.kernel.clone(), Some(host_state)).await;
    sleep(MOMENT).await;
    assert!(new.kernel.mounts.lock().is_empty() && !new.session.is_held());
    assert_eq!(new.session.position(), Position(1));
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_is_lost_during_a_hand_over_ends_with_its_processes_before_that_does() {
    for lost_after in (0..10).map(|tenths| MOMENT * tenths / 10) {
        let rig = Rig::start().await;
        let (grant, _) = rig.resume_and_write().await;
        let revoke = async {
            sleep(lost_after).await;
            rig.call(Revoke { lease: grant.lease }).await.unwrap();
        };
        let hand_over = async {
            let (host_state, _standstill) = rig.host.hand_over(LEASE_TERM).await.unwrap();
            assert_eq!(host_state.leases(), []);
            assert!(rig.kernel.sandboxes.lock().is_empty() && !rig.kernel.is_frozen.load(SeqCst));
        };
        tokio::join!(revoke, hand_over);
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_that_comes_too_late_for_one_program_is_no_failure_of_the_next() {
    let old = Rig::start().await;
    let (Grant { lease, .. }, _) = old.resume_and_write().await;
    let (host_state, _standstill) = old.host.hand_over(LEASE_TERM).await.unwrap();
    assert_eq!(kind(old.call(Revoke { lease }).await), ErrorKind::Unavailable);

    let new = Rig::inherit(old.session.clone(), old.kernel.clone(), Some(host_state)).await;
    new.call(Revoke { lease }).await.unwrap();
    sleep(2 * MOMENT).await;
    let status = new.host.status();
    assert_eq!((status.hand_overs, status.hand_over_failure), (1, None));
    assert!(new.kernel.sandboxes.lock().is_empty() && new.kernel.mounts.lock().is_empty());
}

/// These servers never say that all of them have heard it.
#[tokio::test(start_paused = true)]
async fn a_successor_that_no_server_hears_shows_at_once_that_it_is_alive() {
    let old = Rig::start().await;
    old.resume_and_write().await;
    let (host_state, _standstill) = old.host.hand_over(LEASE_TERM).await.unwrap();
    let new = Rig::inherit(old.session.clone(), old.kernel.clone(), Some(host_state)).await;
    sleep(HEARTBEAT_INTERVAL / 4).await;
    assert_eq!(new.store.list(SignOfLife::PREFIX).await.unwrap().len(), 1);
}

#[test]
fn version_8_is_read_and_any_other_is_refused() {
    let host_state = HostState::decode(&version_8()).unwrap();
    assert_eq!(host_state.leases(), ["l-0-1-1-2".parse().unwrap()]);
    assert_eq!(host_state.encode(), version_8());
    for other in [7, 9] {
        let refusal = HostState::decode(&[other]).unwrap_err();
        assert!(refusal.message.contains(&format!("format {other}")), "{refusal}");
    }
}

proptest! {
    #[test]
    fn damage_is_an_error_or_another_state(at: prop::sample::Index, junk: Vec<u8>) {
        let mut bytes = version_8();
        let at = at.index(bytes.len());
        bytes.splice(at..=at, junk);
        if let Ok(host_state) = HostState::decode(&bytes) {
            prop_assert_eq!(HostState::decode(&host_state.encode()).unwrap().leases(), host_state.leases());
        }
    }
}
