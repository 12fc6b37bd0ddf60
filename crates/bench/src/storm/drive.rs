//! Takes one side through a round of storms.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use forklog_cluster::LocalCluster;
use forklog_core::Result;
use forklog_standin::Control;
use futures::future::{try_join, try_join_all};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tokio::time::sleep;

use super::Case;
use super::crew::Crew;
use super::figures::{Child, Meter, Storm};
use super::overlay::{Clear, UnpackPlain};
use super::sandbox::Sandbox;
use super::sides::{Mounted, Side};
use super::worker::{FirstCommand, GetReady, Ready, WriteFiles};
use super::workload::{Base, Parent, Sizes};
use crate::archive::Archive;
use crate::data::{Generated, zipf};
use crate::report::Latencies;
use crate::system::{Context, check};

pub const FORKS: usize = 16;
/// Into a storm, when the first children are mounted and none is ready.
const FAULT_AFTER: Duration = Duration::from_millis(300);
const KILLED_HOST: usize = 0;
/// A session that fails on this many hosts in turn has not merely been unlucky.
const RECOVERIES_MAX: usize = 4;
const FLOOR_RUNS: usize = 3;

pub struct Stage<'a> {
    pub crew: &'a Crew,
    pub store: Control,
    /// Only a cluster on this machine is faulted from here. On others the operator does that.
    pub cluster: Option<&'a LocalCluster>,
    pub bases: Vec<Base>,
    pub sizes: Sizes,
    pub parents: usize,
    /// How long parents live before their checkpoint.
    pub gap: Duration,
    pub faulted_at: Option<SystemTime>,
}

/// A parent that is ready for its checkpoint, and what its children will do.
struct Family<'a, S: Side> {
    plan: Parent<'a>,
    parent: Mounted<S::Id>,
    working_sets: Vec<Vec<String>>,
}

impl Stage<'_> {
    /// The p99 of a storm's commands, as many at once, in one warm directory on each machine's
    /// own disk. It is the median of a few runs. `base` holds the first base.
    pub async fn floor(&self, base: Archive, rng: &mut SmallRng) -> Result<f64> {
        let plan = Parent::plan(&self.bases[0], self.sizes, rng.random());
        let places = try_join_all(self.crew.sample().map(async |host| {
            let path = self.crew.call(host, &UnpackPlain(base.clone())).await?;
            let place = Mounted { id: (), sandbox: Sandbox::None, host, path };
            self.write(&place, &plan.files).await?;
            self.get_ready(&place, Case::Warm, &[]).await.map(|_| place)
        }));
        let places = places.await?;
        let children = (self.parents * FORKS * places.len()).div_ceil(self.crew.machines);
        let mut p99s = Vec::new();
        for _ in 0..FLOOR_RUNS {
            // Git rereads files that are as new as its index, until it writes a newer one.
            sleep(Duration::from_secs(1)).await;
            let working_sets = Vec::from_iter((0..children).map(|_| plan.working_set(rng)));
            let started = Instant::now();
            let runs =
                working_sets.iter().zip(places.iter().cycle()).map(async |(paths, place)| {
                    Ok((self.get_ready(place, Case::Warm, paths).await?, started.elapsed()))
                });
            let runs: Result<Vec<_>> = try_join_all(runs).await;
            let (answers, times): (Vec<_>, Vec<_>) = runs?.into_iter().unzip();
            verify("the floor", &plan, &working_sets, &answers, Case::Warm)?;
            p99s.push(Latencies::from_iter(times).p99);
        }
        self.crew.call_all(&Clear { keep: Vec::new() }).await?;
        p99s.sort_by(f64::total_cmp);
        Ok(p99s[FLOOR_RUNS / 2])
    }

    /// The first storm finds the hosts cold, and warms them for the others.
    pub async fn round<S: Side>(&self, side: &S, cases: &[Case], seed: u64) -> Result<Vec<Storm>> {
        let mut storms = Vec::new();
        for (number, &case) in cases.iter().enumerate() {
            let rng = &mut SmallRng::seed_from_u64(seed ^ ((number as u64) << 56));
            let before = self.meter().await?;
            let families = self.raise(side, case, rng).await?;
            let earlier = match case {
                Case::BackToBack => self.raise(side, case, rng).await?,
                _ => Vec::new(),
            };
            sleep(self.wait_before(case)?).await;
            self.finish_writing(&earlier, case).await?;
            let first_answers = self.fire(side, &earlier, case).await?;
            self.finish_writing(&families, case).await?;

            let started = self.meter().await?;
            let (answers, ()) =
                try_join(self.fire(side, &families, case), self.fault(case)).await?;
            let ended = self.meter().await?;

            let killed = match case {
                Case::Faulted if self.cluster.is_some() => vec![KILLED_HOST],
                Case::Faulted => ended.silent_machines(),
                _ => Vec::new(),
            };
            let mut children = Vec::new();
            for (family, answers) in earlier.iter().zip(first_answers) {
                let answers = Vec::from_iter(answers.into_iter().map(|(_, ready)| ready));
                verify(S::NAME, &family.plan, &family.working_sets, &answers, case)?;
            }
            for (family, answers) in families.iter().zip(answers) {
                let (timed, answers): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
                verify(S::NAME, &family.plan, &family.working_sets, &answers, case)?;
                children.extend(timed);
            }
            storms.push(Storm::new(S::NAME, case, children, [before, started, ended]));
            eprintln!("{}", storms.last().expect("one was just added"));
            self.heal(case).await?;
            side.clear(&killed).await?;
        }
        side.wipe().await?;
        Ok(storms)
    }

    fn wait_before(&self, case: Case) -> Result<Duration> {
        match (case, self.faulted_at) {
            (Case::Faulted, Some(at)) => {
                at.duration_since(SystemTime::now()).doing("--faulted-at has passed")
            }
            // Cold hosts have nothing to do ahead, so only the parents' uploads need time.
            (Case::Cold, _) => Ok(self.gap / 6),
            _ => Ok(self.gap),
        }
    }

    async fn raise<S: Side>(
        &self,
        side: &S,
        case: Case,
        rng: &mut SmallRng,
    ) -> Result<Vec<Family<'_, S>>> {
        let seeds = Vec::from_iter((0..self.parents).map(|_| rng.random()));
        try_join_all(seeds.into_iter().enumerate().map(async |(number, seed)| {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let base = zipf(rng, self.bases.len());
            let plan = Parent::plan(&self.bases[base], self.sizes, rng.random());
            let parent = side.start(base, number % self.crew.hosts.len()).await?;
            self.write(&parent, &[]).await?;
            // An agent's ordinary use of git, which gives the index its token and its cache.
            for _ in 0..2 {
                self.get_ready(&parent, case, &[]).await?;
            }
            self.write(&parent, writes(&plan, case).0).await?;
            let working_sets = (0..FORKS).map(|_| plan.working_set(rng)).collect();
            Ok(Family { plan, parent, working_sets })
        }))
        .await
    }

    async fn finish_writing<S: Side>(&self, families: &[Family<'_, S>], case: Case) -> Result<()> {
        let late =
            families.iter().map(|family| self.write(&family.parent, writes(&family.plan, case).1));
        try_join_all(late).await.map(drop)
    }

    async fn fire<S: Side>(
        &self,
        side: &S,
        families: &[Family<'_, S>],
        case: Case,
    ) -> Result<Vec<Vec<(Child, Ready)>>> {
        let started = Instant::now();
        try_join_all(families.iter().map(async |family| {
            let checkpoint = self.checkpoint(side, family, case).await?;
            let synced = started.elapsed();
            let forks = side.fork(checkpoint).await?;
            let forked = started.elapsed();
            try_join_all(family.working_sets.iter().enumerate().map(async |(number, paths)| {
                let mut child = side.mount(&forks, number).await?;
                let mounted = started.elapsed();
                let mut ready = self.get_ready(&child, case, paths).await;
                let mut recoveries = 0;
                while case == Case::Faulted && recoveries < RECOVERIES_MAX {
                    if self.cluster.is_some() && child.host == KILLED_HOST {
                        // A sandbox dies with its host, however far it had got.
                        sleep(FAULT_AFTER.saturating_sub(started.elapsed())).await;
                    } else if !ready.as_ref().is_err_and(|error| error.is_retryable()) {
                        // Only a worker that is out of reach shows that a host has died.
                        break;
                    }
                    (child, recoveries) = (side.recover(&child).await?, recoveries + 1);
                    ready = self.get_ready(&child, case, paths).await;
                }
                let ready = ready?;
                let stages = [
                    synced,
                    forked - synced,
                    mounted - forked,
                    ready.command_took,
                    ready.reading_took,
                ];
                let (total, host) = (started.elapsed(), child.host);
                Ok((Child { total, stages, host, was_recovered: recoveries > 0 }, ready))
            }))
            .await
        }))
        .await
    }

    /// A parent whose host dies before it has synced is resumed elsewhere, and does its work again.
    async fn checkpoint<S: Side>(
        &self,
        side: &S,
        family: &Family<'_, S>,
        case: Case,
    ) -> Result<S::Checkpoint> {
        match side.sync(&family.parent).await {
            Err(_) if case == Case::Faulted => {
                let parent = side.recover(&family.parent).await?;
                self.write(&parent, &family.plan.files).await?;
                side.sync(&parent).await
            }
            synced => synced,
        }
    }

    fn victims(&self, case: Case) -> Vec<(&LocalCluster, String)> {
        let Some(cluster) = self.cluster.filter(|_| case == Case::Faulted) else {
            return Vec::new();
        };
        let names = [cluster.servers().remove(0), self.crew.hosts[KILLED_HOST].clone()];
        names.map(|name| (cluster, name)).into()
    }

    async fn fault(&self, case: Case) -> Result<()> {
        try_join_all(self.victims(case).iter().map(async |(cluster, name)| {
            sleep(FAULT_AFTER).await;
            cluster.kill(name).await
        }))
        .await
        .map(drop)
    }

    async fn heal(&self, case: Case) -> Result<()> {
        let victims = self.victims(case);
        try_join_all(victims.iter().map(|(cluster, name)| cluster.restart(name, false)))
            .await
            .map(drop)
    }

    async fn write<Id>(&self, to: &Mounted<Id>, files: &[Generated]) -> Result<()> {
        self.crew
            .call(
                to.host,
                &WriteFiles {
                    sandbox: to.sandbox,
                    workspace: to.path.clone(),
                    files: files.into(),
                },
            )
            .await
    }

    async fn get_ready<Id>(&self, at: &Mounted<Id>, case: Case, paths: &[String]) -> Result<Ready> {
        let command = if case == Case::Find { FirstCommand::Find } else { FirstCommand::GitStatus };
        let call = GetReady {
            sandbox: at.sandbox,
            workspace: at.path.clone(),
            command,
            working_set: paths.into(),
        };
        self.crew.call(at.host, &call).await
    }

    async fn meter(&self) -> Result<Meter> {
        let (usage, store) = tokio::join!(self.crew.usage(), self.store.stats());
        Ok(Meter { usage, store: store? })
    }
}

/// What a parent writes as it goes, and what just before its checkpoint.
fn writes<'a>(plan: &'a Parent, case: Case) -> (&'a [Generated], &'a [Generated]) {
    if case == Case::LastMoment { (&[], &plan.files) } else { plan.early_and_late() }
}

fn verify(
    side: &str,
    plan: &Parent,
    working_sets: &[Vec<String>],
    answers: &[Ready],
    case: Case,
) -> Result<()> {
    working_sets.par_iter().zip(answers).try_for_each(|(paths, ready)| {
        if case == Case::Find {
            let found = ready.output.len();
            check(found == plan.source_files(), format_args!("{side}: {found} files"))?;
        } else {
            let status = BTreeSet::from_iter(ready.output.lines().map(String::from));
            let odd = Vec::from_iter(status.symmetric_difference(&plan.status).take(10));
            check(odd.is_empty(), format_args!("{side}: git status on {odd:?}"))?;
        }
        let has_the_bytes = ready.checksum == plan.checksum(paths)?;
        check(has_the_bytes, format_args!("a child of {side} read other bytes"))
    })
}
