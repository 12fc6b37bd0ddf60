//! A cold resume at the top of a very long chain of forks, while the chain is being collected.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use forklog_client::{Client, Import, fresh_key, latest};
use forklog_cluster::Options;
use forklog_core::{Position, Result, SessionId, compute};
use forklog_protocol::api::{At, Fsync, Gc, Labels, Resumed, Spawn, Trim, When};
use futures::future::{try_join, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use tokio::task::JoinSet;

use crate::Common;
use crate::data::{Generated, Repository, file_size};
use crate::report::{Latencies, Report};
use crate::rig::{Rig, repository};
use crate::system::{Context, check};

const WRITER: &str = "host-0";
const READER: &str = "host-1";
/// Each generation overwrites one of this many files from all over the base.
const FILES_IN_PLAY: usize = 200;
const OLD_FORKS: u32 = 12;

/// What has been written over the base.
type Model = BTreeMap<String, Generated>;

/// The newest generation, mounted.
struct Chain<'a> {
    client: &'a Client,
    paths: Vec<String>,
    rng: SmallRng,
    mount: Resumed,
    model: Model,
    /// Parents that are being put away while their children work.
    retiring: JoinSet<Result<()>>,
}

pub async fn run(common: &Common) -> Result<Report> {
    let depths = common.scale.pick([1, 20, 100], [1, 200, 2000]);
    let options = Options { servers: Some(1), hosts: Some(2), ..Options::default() };
    Rig::run(common, options, async |rig| {
        let repository = repository(common, &rig.scratch).await?;
        let base = rig.client.import(&repository.dir, Import::default()).await?;
        let rng = &mut SmallRng::seed_from_u64(common.seed);
        let first = rig.client.create(base).await?;
        let mut chain = Chain::on(&rig.client, first, &repository, rng).await?;

        let (mut tops, mut old_forks) = (Vec::new(), Vec::new());
        for generation in 1..=depths[2] {
            let position = chain.write().await?;
            if rng.random_ratio(OLD_FORKS, depths[2]) {
                let model = chain.model.clone();
                chain.write().await?;
                old_forks.push((chain.branch(When::Exactly(position)).await?, model));
            }
            if depths.contains(&generation) {
                tops.push((chain.branch(When::Latest).await?, chain.model.clone()));
            }
            chain.descend().await?;
        }

        let samples = common.scale.pick(2, 30);
        let forks =
            try_join_all(tops.iter().map(|top| rig.client.fork(latest(top.0), samples))).await?;
        // The checkpoint leaves nothing of those in the slots that a new leader reads anyway.
        rig.client.call_long(&Gc {}).await?;
        let mut times = [const { Vec::new() }; 3];
        for sample in 0..samples as usize {
            let (path, _) = repository.files.choose(rng).expect("a base has files");
            for ((forked, (_, model)), times) in forks.iter().zip(&tops).zip(&mut times) {
                let (child, expected) =
                    (forked.children[sample], expected(&repository.dir, model, path)?);
                times.push(cold_resume(rig, &mut chain, child, path, &expected).await?);
            }
        }

        chain.retiring.join_all().await.into_iter().collect::<Result<()>>()?;
        rig.client.call_long(&Gc {}).await?;
        rig.cluster.restart(READER, true).await?;
        let checked = tops.len() + old_forks.len();
        for (session, model) in tops.into_iter().chain(old_forks) {
            let mount = rig.client.resume(session, Some(READER)).await?;
            let (paths, base) = (chain.paths.clone(), repository.dir.clone());
            compute(move || verify(Path::new(&mount.path), &base, &paths, &model)).await?;
        }
        Ok(report(depths, times.map(Latencies::from_iter), checked))
    })
    .await
}

fn report(depths: [u32; 3], times: [Latencies; 3], checked: usize) -> Report {
    let mut report = Report::default();
    for (depth, cold) in depths.into_iter().zip(times) {
        report.latencies(&format!("generation_{depth}"), cold);
        report.at_most(format!("p99 at generation {depth}, in seconds"), cold.p99, 2.0);
        if depth > 1 {
            let name = |which| format!("{which} at generation {depth} over generation 1");
            report.at_most(name("p50"), cold.p50 / times[0].p50, 1.2);
            report.at_most(name("p99"), cold.p99 / times[0].p99, 1.2);
        }
    }
    report.figure("old_forks_checked", checked);
    report.line(format!("{checked} forks of collected ancestors match, from a wiped host"));
    report
}

/// From the call to the first file read, beside a growing chain and one `gc` after another.
async fn cold_resume(
    rig: &Rig,
    chain: &mut Chain<'_>,
    child: SessionId,
    path: &str,
    expected: &[u8],
) -> Result<Duration> {
    rig.cluster.restart("server-0", true).await?;
    rig.cluster.restart(READER, true).await?;

    let timed = async {
        let started = Instant::now();
        let mount = rig.client.resume(child, Some(READER)).await?;
        let file = Path::new(&mount.path).join(path);
        let bytes = compute(move || std::fs::read(file)).await.doing(path)?;
        let time = started.elapsed();
        check(bytes == expected, format_args!("{path} is wrong in {child}"))?;
        rig.client.pause(mount.lease).await?;
        rig.client.delete(child).await.map(|()| time)
    };
    let churn = async {
        chain.write().await?;
        chain.descend().await
    };
    let collecting = async {
        loop {
            rig.client.call_long(&Gc {}).await?;
        }
    };
    tokio::select! {
        both = try_join(timed, churn) => Ok(both?.0),
        failed = collecting => failed,
    }
}

impl<'a> Chain<'a> {
    async fn on(
        client: &'a Client,
        session: SessionId,
        repository: &Repository,
        rng: &mut SmallRng,
    ) -> Result<Self> {
        let paths = repository.files.sample(rng, FILES_IN_PLAY).map(|it| it.0.clone()).collect();
        let mount = client.resume(session, Some(WRITER)).await?;
        Ok(Self {
            client,
            paths,
            rng: SmallRng::from_rng(rng),
            mount,
            model: Model::new(),
            retiring: JoinSet::new(),
        })
    }

    async fn write(&mut self) -> Result<Position> {
        let path = self.paths.choose(&mut self.rng).expect("files are in play").clone();
        let len = if self.rng.random_ratio(1, 20) { 1 << 20 } else { file_size(&mut self.rng) };
        let file = Generated { path, len, seed: self.rng.next_u64(), compressible: false };
        self.model.insert(file.path.clone(), file.clone());
        let dir = PathBuf::from(&self.mount.path);
        compute(move || file.write_in(&dir)).await?;
        Ok(self.client.sync(self.mount.lease).await?.position)
    }

    async fn branch(&self, when: When) -> Result<SessionId> {
        Ok(self.client.fork(At { session: self.mount.session, when }, 1).await?.children[0])
    }

    /// Moves to a fork. Half of the parents are deleted and the rest trimmed, so that the chain
    /// both stays deep and gives the collector work.
    async fn descend(&mut self) -> Result<()> {
        let (client, parent) = (self.client.clone(), self.mount.session);
        let (from, hosts) = (latest(parent), vec![WRITER.to_owned()]);
        let spawn = Spawn {
            from,
            count: 1,
            hosts,
            owner: None,
            fsync: Fsync::Wait,
            wait: None,
            ttl_ms: None,
            host_timeout_ms: None,
            labels: Labels::new(),
            startup: Default::default(),
            limits: Default::default(),
            key: fresh_key(),
        };
        let child = client.call(&spawn).await?.children.remove(0);
        let (lease, delete) = (std::mem::replace(&mut self.mount, child).lease, self.rng.random());
        self.retiring.try_join_next().transpose().doing("retiring a parent")?.transpose()?;
        self.retiring.spawn(async move {
            let before = client.pause(lease).await?.position;
            match delete {
                true => client.delete(parent).await,
                false => client.call(&Trim { session: parent, before }).await.map(drop),
            }
        });
        Ok(())
    }
}

fn expected(base: &Path, model: &Model, path: &str) -> Result<Vec<u8>> {
    model.get(path).map_or_else(|| std::fs::read(base.join(path)).doing(path), |it| Ok(it.bytes()))
}

fn verify(dir: &Path, base: &Path, paths: &[String], model: &Model) -> Result<()> {
    for path in paths {
        let bytes = std::fs::read(dir.join(path)).doing(path)?;
        let is_right = bytes == expected(base, model, path)?;
        check(is_right, format_args!("{path} is wrong in {}", dir.display()))?;
    }
    Ok(())
}
