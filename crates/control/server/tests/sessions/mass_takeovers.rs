//! What it costs to take over the sessions of a lost host.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use forklog_core::limits::HEARTBEAT_INTERVAL;
use forklog_protocol::api::Resume;
use tokio::time::sleep;

use crate::rig::{Health, Rig};

#[tokio::test(start_paused = true)]
async fn a_lost_host_is_called_once_and_hears_of_all_its_leases_when_it_returns() {
    let (rig, mut sessions) = (Rig::start().await, Vec::new());
    for _ in 0..20 {
        sessions.push(rig.mount(rig.session().await).await.lease.session);
    }
    rig.set_health("a", Health::Killed);
    for session in sessions {
        rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await;
        sleep(HEARTBEAT_INTERVAL / 100).await;
    }
    assert_eq!(rig.wires.revocations.load(Relaxed), 1);
    let heartbeat = rig.host("a", |host| host.heartbeat("a"));
    assert_eq!(rig.ok(heartbeat).await.ended.len(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_cold_server_reads_one_sessions_records_without_its_neighbours() {
    const FILES: usize = 50;
    let rig = Rig::start().await;
    let (parent, mut sessions) = (rig.session().await, Vec::new());
    for _ in 0..10 {
        sessions.push(rig.child(parent).await);
        let mut mount = rig.mount(sessions[sessions.len() - 1]).await;
        for number in 0..FILES {
            // The long name makes the record too large for the checkpoint's map.
            mount.write(&format!("{number:0250}"), 100).await;
        }
    }
    rig.shard(parent.shard()).checkpoint().await.unwrap();
    let small_reads = Arc::new(AtomicUsize::new(0));
    let counted = small_reads.clone();
    rig.store.reads.start(move |key, bytes| {
        counted.fetch_add((key.contains("packs/") && bytes.len() < 1000).into(), Relaxed);
        Ok(())
    });
    rig.restart_server().await;
    rig.ok(Resume { takeover: true, ..rig.resume(sessions[5], Some("b")) }).await;
    assert_eq!(small_reads.load(Relaxed), FILES);
}
