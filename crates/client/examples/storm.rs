//! The Rust side of `python/benchmarks/storm.py`. It makes the calls of `bench storm` on the leases
//! given, and prints the seconds until each child was mounted and until it was ready.

use std::process::Command;
use std::time::Instant;

use forklog_client::{Client, fresh_key};
use forklog_core::{LeaseId, Result};
use forklog_protocol::api::{At, ClusterStatus, Fsync, Resumed, Spawn, When};
use tokio::task::JoinSet;

#[tokio::main]
async fn main() -> Result<()> {
    let client = Client::from_env()?;
    client.call(&ClusterStatus {}).await?;
    let (started, mut families) = (Instant::now(), JoinSet::new());
    for lease in std::env::args().skip(1) {
        families.spawn(family(client.clone(), lease.parse()?, started));
    }
    let families = families.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    println!("{:?}", families.concat());
    Ok(())
}

async fn family(client: Client, lease: LeaseId, started: Instant) -> Result<Vec<[f64; 2]>> {
    let saved = client.sync(lease).await?;
    let from = At { session: saved.session, when: When::Exactly(saved.position) };
    let (hosts, labels) = Default::default();
    let spawn = Spawn {
        from,
        count: 16,
        hosts,
        owner: None,
        fsync: Fsync::Wait,
        ttl_ms: None,
        labels,
        key: fresh_key(),
    };
    let children = client.call(&spawn).await?.children;
    let (mounted, mut commands) = (started.elapsed().as_secs_f64(), JoinSet::new());
    for Resumed { path, .. } in children {
        commands.spawn_blocking(move || {
            let git = Command::new("git").args(["-C", &path, "status", "--porcelain"]).output();
            assert!(git.is_ok_and(|git| git.status.success()), "git failed in {path}");
            [mounted, started.elapsed().as_secs_f64()]
        });
    }
    Ok(commands.join_all().await)
}
