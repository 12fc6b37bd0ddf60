//! Takes one side through a round of storms.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use forklog_cluster::LocalCluster;
use forklog_core::Result;
use forklog_standin::Control;
use futures::future::{try_join, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::Case;
use super::crew::Crew;
use super::figures::{Child, Meter, Storm};
use super::sides::{Mounted, Side};
use super::worker::{FirstCommand, GetReady, Ready, WriteFiles};
use super::workload::{Base, Parent, Sizes};
use crate::data::{Generated, zipf};
use crate::system::{Context, check};

pub const FORKS: usize = 16;
/// Into a storm, when the first children are mounted and none is ready.
const FAULT_AFTER: Duration = Duration::from_millis(300);

pub struct Stage<'a> {
    pub crew: &'a Crew,
    pub store: Control,
    /// Only a cluster on this machine can be faulted from here.
    pub cluster: Option<&'a LocalCluster>,
    pub bases: Vec<Base>,
    pub sizes: Sizes,
    pub parents: usize,
    /// The first hosts run the parents, and the others the children.
    pub parent_hosts: usize,
    /// How long parents live before their checkpoint.
    pub gap: Duration,
}

/// A parent that is ready for its checkpoint, and what its children will do.
struct Family<'a, S: Side> {
    plan: Parent<'a>,
    parent: Mounted<S::Id>,
    hosts: Vec<usize>,
    working_sets: Vec<Vec<String>>,
}

impl Stage<'_> {
    /// The first storm finds the hosts cold, and warms them for the others.
    pub async fn round<S: Side>(&self, side: &S, cases: &[Case], seed: u64) -> Result<Vec<Storm>> {
        let mut storms = Vec::new();
        for &case in cases {
            let rng = &mut SmallRng::seed_from_u64(seed ^ ((case as u64) << 56));
            let before = self.meter().await?;
            let families = self.raise(side, case, rng).await?;
            let earlier = match case {
                Case::BackToBack => self.raise(side, case, rng).await?,
                _ => Vec::new(),
            };
            // Cold hosts have nothing to do ahead, so only the parents' uploads need time.
            sleep(if case == Case::Cold { self.gap / 6 } else { self.gap }).await;
            self.finish_writing(&earlier, case).await?;
            let first_answers = self.fire(side, &earlier, case).await?;
            self.finish_writing(&families, case).await?;

            let started = self.meter().await?;
            let (answers, ()) =
                try_join(self.fire(side, &families, case), self.fault(case)).await?;
            let ended = self.meter().await?;

            verify(&earlier, &first_answers, case)?;
            verify(&families, &answers, case)?;
            let children = answers.into_iter().flatten().map(|(child, _)| child).collect();
            storms.push(Storm::new(S::NAME, case, children, [before, started, ended]));
            eprintln!("{}", storms.last().expect("one was just added"));
            self.heal(case).await?;
            side.clear().await?;
        }
        side.wipe().await?;
        Ok(storms)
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
            let parent = side.start(base, number % self.parent_hosts).await?;
            self.get_ready(&parent, case, &[]).await?;
            self.write(&parent, writes(&plan, case).0).await?;
            let hosts = (0..FORKS).map(|_| self.child_host(rng)).collect();
            let working_sets = (0..FORKS).map(|_| plan.working_set(rng)).collect();
            Ok(Family { plan, parent, hosts, working_sets })
        }))
        .await
    }

    /// The busiest host gets about half as many children again as the idlest.
    fn child_host(&self, rng: &mut SmallRng) -> usize {
        let hosts = Vec::from_iter(self.parent_hosts..self.crew.hosts.len());
        let weight = |host: &usize| 2 * hosts.len() + host - self.parent_hosts;
        *hosts.choose_weighted(rng, weight).expect("there is a host for children")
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
            let checkpoint = side.sync(&family.parent).await?;
            let synced = started.elapsed();
            let forks = side.fork(checkpoint, &family.hosts).await?;
            let forked = started.elapsed();
            try_join_all(family.working_sets.iter().enumerate().map(async |(number, paths)| {
                let child = side.mount(&forks, number).await?;
                let mounted = started.elapsed();
                let mut ready = self.get_ready(&child, case, paths).await;
                if case == Case::Faulted && child.host == self.doomed_host() {
                    // A sandbox dies with its host, however far it had got.
                    sleep(FAULT_AFTER.saturating_sub(started.elapsed())).await;
                    let others = self.crew.hosts.len() - self.parent_hosts - 1;
                    let child =
                        side.recover(child, self.doomed_host() + 1 + number % others).await?;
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
                Ok((Child { total: started.elapsed(), stages }, ready))
            }))
            .await
        }))
        .await
    }

    fn doomed_host(&self) -> usize {
        self.parent_hosts
    }

    fn victims(&self, case: Case) -> Result<Vec<(&LocalCluster, String)>> {
        if case != Case::Faulted {
            return Ok(Vec::new());
        }
        let cluster = self.cluster.ok_or("the cluster is on other machines").doing("faulting")?;
        let names = [cluster.servers().remove(0), self.crew.hosts[self.doomed_host()].clone()];
        Ok(names.map(|name| (cluster, name)).into())
    }

    async fn fault(&self, case: Case) -> Result<()> {
        try_join_all(self.victims(case)?.iter().map(async |(cluster, name)| {
            sleep(FAULT_AFTER).await;
            cluster.kill(name).await
        }))
        .await
        .map(drop)
    }

    async fn heal(&self, case: Case) -> Result<()> {
        let victims = self.victims(case)?;
        try_join_all(victims.iter().map(|(cluster, name)| cluster.restart(name, false)))
            .await
            .map(drop)
    }

    async fn write<Id>(&self, to: &Mounted<Id>, files: &[Generated]) -> Result<()> {
        self.crew
            .call(to.host, &WriteFiles { workspace: to.path.clone(), files: files.into() })
            .await
    }

    async fn get_ready<Id>(&self, at: &Mounted<Id>, case: Case, paths: &[String]) -> Result<Ready> {
        let command = if case == Case::Find { FirstCommand::Find } else { FirstCommand::GitStatus };
        let call = GetReady { workspace: at.path.clone(), command, working_set: paths.into() };
        self.crew.call(at.host, &call).await
    }

    async fn meter(&self) -> Result<Meter> {
        let (usage, store) = try_join(self.crew.usage(), self.store.stats()).await?;
        Ok(Meter { usage, store })
    }
}

/// What a parent writes as it goes, and what just before its checkpoint.
fn writes<'a>(plan: &'a Parent, case: Case) -> (&'a [Generated], &'a [Generated]) {
    if case == Case::LastMoment { (&[], &plan.files) } else { plan.early_and_late() }
}

fn verify<S: Side>(
    families: &[Family<S>],
    answers: &[Vec<(Child, Ready)>],
    case: Case,
) -> Result<()> {
    for (Family { plan, working_sets, .. }, answers) in families.iter().zip(answers) {
        for (paths, (_, ready)) in working_sets.iter().zip(answers) {
            if case == Case::Find {
                let found = ready.output.len();
                check(found == plan.source_files(), format_args!("{}: {found} files", S::NAME))?;
            } else {
                let status = BTreeSet::from_iter(ready.output.lines().map(String::from));
                let odd = Vec::from_iter(status.symmetric_difference(&plan.status).take(10));
                check(odd.is_empty(), format_args!("{}: git status on {odd:?}", S::NAME))?;
            }
            let has_the_bytes = ready.checksum == plan.checksum(paths)?;
            check(has_the_bytes, format_args!("a child of {} read other bytes", S::NAME))?;
        }
    }
    Ok(())
}
