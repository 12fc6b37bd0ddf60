//! The faults, each with its goals.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::ValueEnum;
use forklog_cluster::Faults;
use forklog_core::{BaseId, Result};
use forklog_protocol::api::Show;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::SECOND;
use super::agents::{Agents, new_file};
use crate::rig::Rig;
use crate::scale::fleet::Fleet;
use crate::scale::health::Health;
use crate::scale::setup::{in_parallel, restart_servers};
use crate::system::{Context, numbers_after};
use crate::{Report, Scale};

/// What the manual says that a server with the default settings needs.
const SERVER_MIB_MAX: f64 = 3584.0;
/// A save is judged only once it has had this long, which is more than a normal one can take.
const JUDGED_AFTER: Duration = Duration::from_millis(1100);
const FAILOVER: Duration = Duration::from_secs(3);
/// Enough callers in a loop to keep the servers busy, under the whole load.
const CALLERS: usize = 8000;
const FLOOD_CALLS_MAX: usize = 200_000;
const FLOOD_PATIENCE: Duration = Duration::from_secs(10);
const FLOODERS: usize = 16;
const NEW_SESSIONS_PER_SECOND: usize = 133;
/// More than can be saved without a pack.
const NEW_SESSION_BYTES: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// One server is killed
    Server,
    /// Every server is killed, and started again
    Restart,
    /// One host in ten loses the store
    SickHosts,
    /// Three times the calls that the servers can take, for a minute
    Flood,
    /// The store is away for two minutes
    Outage,
    /// A third of the hosts die, and their sessions are all taken over at once
    Hosts,
    /// The same, but the hosts and one server go silent
    Zone,
}

pub struct Lab<'a> {
    pub rig: &'a Rig,
    pub fleet: Arc<Fleet>,
    pub agents: Agents,
    pub base: BaseId,
    pub calm_store: Faults,
    pub calm_p99: f64,
    /// For how long saves must be normal.
    pub window: Duration,
    pub scale: Scale,
    pub share: usize,
}

impl Lab<'_> {
    /// Leaves every server running and every host sound.
    pub async fn suffer(&self, fault: Fault, report: &mut Report) -> Result<()> {
        let (cluster, saves) = (&self.rig.cluster, &self.agents.saves);
        let name = fault.to_possible_value().expect("none is hidden").get_name().to_owned();
        let named = |what: &str| format!("{name}: {what}");
        let (victim, goals_before) = (&cluster.servers()[0], report.goals.len());
        let (dropped_before, began) = (self.times_dropped(fault)?, Instant::now());
        match fault {
            Fault::Server => {
                cluster.kill(victim).await?;
                self.seconds_until_normal(began).await;
                let worst = saves.begun_in(began - SECOND..Instant::now()).worst;
                report.at_most(named("seconds added to a sync"), worst - self.calm_p99, 3.0);
                cluster.restart(victim, false).await?;
            }
            Fault::Restart => {
                restart_servers(self.rig).await?;
                let seconds = self.seconds_until_normal(began).await;
                report.at_most(named("seconds until normal"), seconds, 10.0);
            }
            Fault::SickHosts => {
                self.fleet.strike_one_in(10, Health::WithoutStore);
                let late = self.count_late_placements(began + 5 * SECOND).await?;
                report.at_most(named("new sessions on them after 5 s"), late as f64, 0.0);
            }
            Fault::Flood => {
                let best = self.best_call_rate().await?;
                let (offered, answered) = self.flood(3.0 * best).await?;
                report.line(named(&format!("the servers take {best:.0} calls a second at best")));
                report.at_least(named("calls offered, over the best"), offered / best, 2.9);
                report.at_least(named("calls answered, over the best"), answered / best, 0.8);
                let seconds = self.seconds_until_normal(Instant::now()).await;
                report.at_most(named("seconds until normal"), seconds, 5.0);
            }
            Fault::Outage => {
                cluster.set_faults(&Faults { outage: true, ..self.calm_store.clone() }).await?;
                sleep(self.scale.pick(3, 120) * SECOND).await;
                cluster.set_faults(&self.calm_store).await?;
                let seconds = self.seconds_until_normal(Instant::now()).await;
                report.at_most(named("seconds until normal"), seconds, 10.0);
                report.at_most(named("MiB of a server"), self.peak_server_mib()?, SERVER_MIB_MAX);
            }
            Fault::Hosts | Fault::Zone => {
                let is_zone = fault == Fault::Zone;
                self.fleet.strike_one_in(3, if is_zone { Health::Silent } else { Health::Dead });
                if is_zone {
                    cluster.freeze(victim).await?;
                }
                report.figure(&named("takeovers"), self.agents.take_over_the_lost().await?);
                report.at_most(named("seconds until all run"), began.elapsed().as_secs_f64(), 15.0);
                let from = if is_zone { began + FAILOVER } else { began };
                let until = Instant::now().max(from + self.window);
                sleep_until(until + JUDGED_AFTER).await;
                let slowdown = saves.begun_in(from..until).p99 / self.calm_p99;
                report.at_most(named("the others' p99 over calm"), slowdown.max(0.0), 3.0);
                if is_zone {
                    cluster.thaw(victim).await?;
                }
            }
        }
        report.latencies(&named("sync"), saves.begun_in(began..Instant::now()));
        self.fleet.strike_one_in(1, Health::Sound);
        if matches!(fault, Fault::Server | Fault::Hosts | Fault::Zone) {
            // The return of those nodes must not count against the next fault.
            self.seconds_until_normal(Instant::now()).await;
        }
        let dropped = self.times_dropped(fault)? - dropped_before;
        report.at_most(named("live servers dropped"), dropped as f64, 0.0);

        let seconds = (0..began.elapsed().as_secs() as u32).map(|it| began + it * SECOND);
        let p99_ms = |from| (saves.begun_in(from..from + SECOND).p99 * 1e3) as u64;
        let timeline = Vec::from_iter(seconds.map(p99_ms));
        eprintln!("{name}: p99 of each second's syncs, in ms: {timeline:?}");
        report.figure(&named("p99_ms_by_second"), timeline);
        for goal in &report.goals[goals_before..] {
            eprintln!("{}: {:.2}", goal.name, goal.value);
        }
        Ok(())
    }

    /// The time to the start of the first window in which p99 is within twice that of calm. If none
    /// comes, it is the time for which one was awaited, which misses every goal.
    async fn seconds_until_normal(&self, since: Instant) -> f64 {
        let limit = self.scale.pick(11, 90);
        for seconds in 0..limit {
            let from = since + seconds * SECOND;
            sleep_until(from + self.window + JUDGED_AFTER).await;
            if self.agents.saves.begun_in(from..from + self.window).p99 <= 2.0 * self.calm_p99 {
                return seconds.into();
            }
        }
        limit.into()
    }

    /// Only a live server can log that it was dropped. The one that a fault freezes does not count.
    fn times_dropped(&self, fault: Fault) -> Result<usize> {
        let count = |server: &String| {
            let log = std::fs::read_to_string(self.rig.cluster.log(server)?);
            Ok(log.doing("reading a server's log")?.matches("this server was dropped").count())
        };
        self.rig.cluster.servers().iter().skip((fault == Fault::Zone).into()).map(count).sum()
    }

    fn peak_server_mib(&self) -> Result<f64> {
        self.rig.cluster.servers().iter().try_fold(0.0, |most: f64, server| {
            let status = format!("/proc/{}/status", self.rig.pid(server)?);
            Ok(most.max(numbers_after(&status, "VmHWM:")?[0] / 1024.0))
        })
    }

    /// Starts sessions at the whole lab's usual rate, and counts those that were placed on a host
    /// without the store after `deadline`.
    async fn count_late_placements(&self, deadline: Instant) -> Result<usize> {
        let rate = self.scale.pick(10, NEW_SESSIONS_PER_SECOND.div_ceil(self.share)) as u32;
        let (began, base) = (Instant::now(), self.base);
        let count = (deadline + self.window - began).as_secs() as u32 * rate;
        let start = |number: u32| {
            let (client, fleet) = (self.agents.client(number as usize), self.fleet.clone());
            async move {
                sleep_until(began + number * SECOND / rate).await;
                let (session, asked) = (client.create(base).await?, Instant::now());
                let mount = client.resume(session, Some("any")).await?;
                let is_sick = fleet.health(&mount.host) != Health::Sound;
                let workspace = fleet.workspace(mount.lease)?;
                let first_save = Box::pin(async {
                    let file = new_file(&workspace, "first").await?;
                    let data = Vec::from_iter(rand::random_iter().take(NEW_SESSION_BYTES));
                    workspace.write(file, 0, &data, false).await.doing("writing")?;
                    workspace.save().await.map(drop)
                });
                match is_sick {
                    true => drop(timeout(3 * SECOND, first_save).await),
                    false => first_save.await?,
                }
                Ok(usize::from(is_sick && asked >= deadline))
            }
        };
        Ok(in_parallel(count as usize, (0..count).map(start)).await?.into_iter().sum())
    }

    /// The calls are `show`, which costs this process least and leaves nothing behind.
    async fn best_call_rate(&self) -> Result<f64> {
        let (leases, end) = (self.agents.leases(), Instant::now() + self.window / 2);
        let caller = |number: usize| {
            let client = self.agents.client(number);
            let call = Show { session: leases[number % leases.len()].session };
            async move {
                let mut answered = 0_u32;
                while answered == 0 || Instant::now() < end {
                    answered += client.call(&call).await.map(|_| 1)?;
                }
                Ok(answered)
            }
        };
        let (callers, began) = (CALLERS / self.share, Instant::now());
        let answered: u32 = in_parallel(callers, (0..callers).map(caller)).await?.into_iter().sum();
        Ok(f64::from(answered) / began.elapsed().as_secs_f64())
    }

    /// Makes calls at `rate`, whatever becomes of earlier ones, and repeats none. Gives how many were
    /// made and answered in a second.
    async fn flood(&self, rate: f64) -> Result<(f64, f64)> {
        let (began, length) = (Instant::now(), self.scale.pick(2, 60) * SECOND);
        let (leases, room) = (Arc::new(self.agents.leases()), Semaphore::new(FLOOD_CALLS_MAX));
        let (answered, room) = (Arc::new(AtomicUsize::new(0)), Arc::new(room));
        let flooder = |number: usize| {
            let client = self.agents.client(number);
            let (net, servers) = (client.servers().net().clone(), client.servers().addresses());
            let (leases, answered, room) = (leases.clone(), answered.clone(), room.clone());
            async move {
                let (mut due, mut made) = (0, 0_u32);
                while began.elapsed() < length {
                    sleep(SECOND / 100).await;
                    let due_now = (began.elapsed().as_secs_f64() * rate) as usize / FLOODERS;
                    for turn in std::mem::replace(&mut due, due_now)..due_now {
                        let Ok(place) = room.clone().try_acquire_owned() else { break };
                        let session = leases[(turn * FLOODERS + number) % leases.len()].session;
                        let to = servers[usize::from(session.shard().0) % servers.len()].clone();
                        let (net, answered) = (net.clone(), answered.clone());
                        tokio::spawn(async move {
                            let (_place, call) = (place, Show { session });
                            if let Ok(Ok(_)) = timeout(FLOOD_PATIENCE, net.call(&to, &call)).await {
                                answered.fetch_add(1, Relaxed);
                            }
                        });
                        made += 1;
                    }
                }
                Ok(made)
            }
        };
        let made: u32 = in_parallel(FLOODERS, (0..FLOODERS).map(flooder)).await?.into_iter().sum();
        let seconds = began.elapsed().as_secs_f64();
        Ok((f64::from(made) / seconds, answered.load(Relaxed) as f64 / seconds))
    }
}
