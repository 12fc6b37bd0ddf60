//! A name is used again and again, while copies of the calls that used it before are on their way.

use std::time::Duration;

use forklog_client::Client;
use forklog_core::ErrorKind;
use forklog_core::retry::FOREVER;
use forklog_protocol::api::{At, Commit, DeleteBase, ShowBase, When};
use forklog_sim::fleet::{Fleet, Shape};
use forklog_sim::world::{Process, World};
use tokio::time::sleep;

/// Longer than the network keeps a call.
const UNTIL_ALL_HAVE_ARRIVED: Duration = Duration::from_secs(90);

#[test]
fn no_late_copy_takes_a_name_or_deletes_its_next_base() {
    for seed in 0..12 {
        World::run(seed, async |world| {
            let shape = Shape { servers: 2, hosts: 1, shards: 2, cache_bytes: 1 << 20 };
            let fleet = Fleet::start(&world, shape);
            fleet.ready().await;
            let servers = fleet.connect(&Process::new(&world, "client"));
            let base = forklog_sim::some_base(&fleet).await;
            let session = Client::new(servers.clone()).create(base).await.unwrap();
            let from = At { session, when: When::Latest };

            world.net_weather.lock().fault_rate = 0.2;
            let mut holder = None;
            // Every other seed leaves the name free.
            for step in 0..20 + seed % 2 {
                if let Some(base) = holder.take() {
                    let delete = DeleteBase::of("best");
                    let deleted = servers.call(&delete, FOREVER).await.unwrap().deleted;
                    assert_eq!(deleted, [format!("{base}")], "seed {seed}");
                } else {
                    let commit = Commit {
                        from,
                        name: "best".into(),
                        image: Default::default(),
                        key: step.to_string(),
                    };
                    holder = Some(servers.call(&commit, FOREVER).await.unwrap().base);
                }
            }
            world.net_weather.lock().fault_rate = 0.0;
            sleep(UNTIL_ALL_HAVE_ARRIVED).await;
            let shown = servers.call(&ShowBase { base: "best".into() }, FOREVER).await;
            let shown = shown.map(|it| it.base).map_err(|error| error.kind);
            assert_eq!(shown, holder.ok_or(ErrorKind::NotFound), "seed {seed}");
        });
    }
}
