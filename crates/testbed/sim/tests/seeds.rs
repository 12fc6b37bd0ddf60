//! The whole system under seeded faults.

use forklog_client::{Client, latest, plain_spawn};
use forklog_protocol::{Address, Servers};
use forklog_sim::fleet::{Fleet, Shape};
use forklog_sim::world::{Process, World};
use forklog_sim::{run, run_many, some_base};

#[test]
fn every_seed_keeps_the_promises() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let (tally, failed) = run_many(0..320, threads, 5);
    assert_eq!(failed, [0u64; 0], "RUST_LOG=debug cargo run -p forklog-sim -- --seed N shows why");
    // Every kind of fault struck, and every kind of check had something to look at.
    assert_eq!(tally.counts.len(), 38, "{:#?}", tally.counts);
    assert!(tally.counts.values().all(|count| *count > 17), "{:#?}", tally.counts);
}

#[test]
fn a_seed_replays_exactly() {
    let outcomes = [0, 1, 2, 3, 4, 5].map(run);
    for (seed, outcome) in outcomes.iter().enumerate().rev() {
        assert_eq!(run(seed as u64), *outcome, "seed {seed}");
    }
    assert_ne!(outcomes[0].fingerprint, outcomes[1].fingerprint);
}

/// Directed tests call through the real client, which chooses its own keys, and a key decides on
/// which shard a session lives.
#[test]
fn a_seed_replays_the_clients_own_keys() {
    let fingerprint = |seed| {
        World::run(seed, async |world| {
            let shape = Shape { servers: 3, hosts: 4, shards: 4, cache_bytes: 8 << 20 };
            let fleet = Fleet::start(&world, shape);
            fleet.ready().await;
            let addresses = fleet.server_names().map(|name| Address(name.into())).collect();
            let client = Client::new(Servers::new(Process::new(&world, "client").net(), addresses));
            let base = some_base(&fleet).await;
            for server in fleet.server_names() {
                let session = client.create(base).await.unwrap();
                let lease = client.resume(session, Some("any")).await.unwrap().lease;
                fleet.restart(&server);
                let children = client.call(&plain_spawn(session, 4)).await.unwrap().children;
                client.pause(lease).await.unwrap();
                client.merge(latest(children[0].session), session).await.unwrap();
            }
            world.fingerprint()
        })
    };
    let first = Vec::from_iter((0..8).map(fingerprint));
    for (seed, expected) in first.iter().enumerate().rev() {
        assert_eq!(fingerprint(seed as u64), *expected, "seed {seed}");
    }
    assert_ne!(first[0], first[1]);
}

#[test]
fn an_overload_that_once_failed_keeps_the_promises() {
    assert_eq!(run_many(39510..39511, 1, 1).1, [0u64; 0]);
}
