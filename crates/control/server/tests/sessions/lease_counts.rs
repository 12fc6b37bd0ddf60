//! What a new leader makes of the leases that it inherits.

use std::time::Duration;

use forklog_log::prefix_range;
use forklog_protocol::api::*;
use tokio::time::sleep;

use crate::rig::{Health, Rig};

#[tokio::test(start_paused = true)]
async fn leases_are_counted_although_their_index_is_damaged() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let (_unheld, host_timeout_ms) = (rig.child(session).await, Some(3_600_000));
    rig.ok(Resume { host_timeout_ms, ..rig.resume(session, Some("a")) }).await;
    // No heartbeat will tell of the lease.
    rig.set_health("a", Health::Frozen);

    let mut txn = rig.shard(session.shard()).begin(0).await.unwrap();
    let [(key, _)] = &txn.scan(prefix_range(b"l"), 2).await.unwrap()[..] else { panic!() };
    txn.put(key.clone(), "");
    txn.commit().await.unwrap();
    rig.restart_server().await;
    sleep(Duration::from_secs(5)).await;
    let teams = rig.ok(ShowOverview {}).await.teams;
    assert_eq!(Vec::from_iter(teams.iter().map(|it| it.used)), [1]);
}
