//! `preempt`: from a killed host to a session that is ready elsewhere, and from a killed server to
//! the next sync.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forklog_cluster::Options;
use forklog_core::{Result, compute};
use forklog_protocol::api::{ClusterStatus, Resumed};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::report::Latencies;
use crate::rig::{self, Rig};
use crate::sync::append_and_sync;
use crate::system::{Context, check};
use crate::{Common, Report};

const DIARY: &str = "diary";

#[derive(Clone, Copy)]
enum Leaving {
    Paused,
    TakenOver,
    Lapsed,
}

/// A session that moves between two hosts, and notes every step in a file.
struct Traveller<'a> {
    rig: &'a Rig,
    mount: Resumed,
    diary: Vec<u8>,
    rng: SmallRng,
}

pub async fn run(common: &Common) -> Result<Report> {
    let options = Options { hosts: Some(2), servers: Some(3), ..Options::default() };
    Rig::run(common, options, async |rig| {
        let base = rig::repository(common, &rig.scratch).await?;
        let session = rig.client.create(rig.client.import(&base.dir, Default::default()).await?);
        let mount = rig.client.resume(session.await?, Some("host-0")).await?;
        let rng = SmallRng::seed_from_u64(common.seed);
        let mut traveller = Traveller { rig, mount, diary: Vec::new(), rng };

        let mut samples: [Vec<Duration>; 4] = Default::default();
        for _ in 0..common.scale.pick(3, 10) {
            samples[0].push(traveller.change_host(Leaving::Paused).await?);
            samples[1].push(traveller.change_host(Leaving::TakenOver).await?);
            samples[2].push(traveller.change_host(Leaving::Lapsed).await?);
            samples[3].push(traveller.lose_leader().await?);
        }
        traveller.change_host(Leaving::TakenOver).await?;

        let [paused, taken_over, lapsed, failover] = samples.map(Latencies::from_iter);
        let mut report = Report::default();
        report.latencies("resume after a pause", paused);
        report.latencies("host killed, takeover", taken_over);
        report.latencies("host killed, lease lapses", lapsed);
        report.latencies("server killed, next sync", failover);
        report.at_most("takeover: p50 over a plain resume's", taken_over.p50 / paused.p50, 1.5);
        report.at_most("by expiry: worst seconds", lapsed.worst, 12.0);
        report.at_most("server failover: worst seconds", failover.worst, 3.0);
        Ok(report)
    })
    .await
}

impl Traveller<'_> {
    /// The time until the other host, whose disk is empty, has read the last synced write.
    async fn change_host(&mut self, leaving: Leaving) -> Result<Duration> {
        let (Rig { cluster, client, .. }, session) = (self.rig, self.mount.session);
        let old = self.mount.host.clone();
        let new = Some(if old == "host-0" { "host-1" } else { "host-0" });
        self.idle().await;
        self.note().await?;
        match leaving {
            Leaving::Paused => _ = client.pause(self.mount.lease).await?,
            Leaving::TakenOver | Leaving::Lapsed => cluster.kill(&old).await?,
        }
        let started = Instant::now();
        self.mount = match leaving {
            Leaving::Paused => client.resume(session, new).await?,
            Leaving::TakenOver => client.take_over(session, new).await?,
            Leaving::Lapsed => client.resume_when_free(session, new).await?,
        };
        let path = Path::new(&self.mount.path).join(DIARY);
        let read = compute(move || fs::read(path)).await.doing(DIARY)?;
        let elapsed = started.elapsed();
        check(read == self.diary, "a synced write was lost")?;
        cluster.restart(&old, true).await?;
        Ok(elapsed)
    }

    async fn lose_leader(&mut self) -> Result<Duration> {
        self.idle().await;
        let shard = self.mount.session.shard();
        let leader = loop {
            self.note().await?;
            let shards = self.rig.client.call(&ClusterStatus {}).await?.shards;
            if let Some(leader) = shards.into_iter().find(|it| it.shard == shard)
                && let Some(leader) = leader.leader
            {
                break leader;
            }
        };
        self.rig.cluster.kill(&leader).await?;
        let elapsed = self.note().await?;
        self.rig.cluster.restart(&leader, true).await?;
        Ok(elapsed)
    }

    /// Puts the next fault at a random point between two heartbeats.
    async fn idle(&mut self) {
        sleep(forklog_core::limits::HEARTBEAT_INTERVAL.mul_f64(self.rng.random())).await;
    }

    async fn note(&mut self) -> Result<Duration> {
        let line = format!("{}\n", self.rng.random::<u64>());
        self.diary.extend(line.as_bytes());
        let path = Path::new(&self.mount.path).join(DIARY);
        let file = compute(move || File::options().create(true).append(true).open(path));
        append_and_sync(Arc::new(file.await.doing(DIARY)?), Bytes::from(line)).await
    }
}
