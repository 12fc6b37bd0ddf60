//! Ways in which calls could wait, or places stand idle, although the cluster has room.

use std::cell::RefCell;

use forklog_client::{Client, plain_spawn};
use forklog_core::{ErrorKind, Result, SessionId};
use forklog_protocol::api::{Resume, Resumed, ShowOverview, Spawn, Wait};
use forklog_sim::world::Life;
use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};

use crate::{SECOND, Team, beside, with_places, with_seeds};

impl Team {
    /// With no parent it starts a trial.
    async fn spawn_on(
        &self,
        host: &str,
        parent: Option<SessionId>,
        count: u32,
        headroom: u32,
    ) -> Result<Vec<Resumed>> {
        let from = if let Some(parent) = parent { parent } else { self.new_resume().await.session };
        let wait = Some(Wait { headroom, ..Wait::default() });
        let call = Spawn { hosts: vec![host.into()], wait, ..plain_spawn(from, count) };
        Ok(self.client.spawn_in_turn(&call, |_| true).await?.children)
    }

    async fn search_on_one_host(&self, headroom: u32, forks: u32) -> Result<()> {
        let trial = self.spawn_on("host-0", None, 1, headroom).await.unwrap();
        sleep(15 * SECOND).await;
        let children = self.spawn_on("host-0", Some(trial[0].session), forks, 0).await;
        self.work_and_pause(&[children.clone().unwrap_or_default(), trial].concat()).await;
        children.map(drop)
    }
}

#[test]
fn a_start_beside_lasting_leases_stops_no_other_team_and_is_not_starved() {
    for (places, host) in [(16, "any"), (64, "host-0")] {
        with_places(places, async |rig| {
            let (large, busy) = (rig.team("large", None, 1).await, rig.team("busy", None, 1).await);
            let start = async || busy.spawn_on(host, None, 1, 0).await.unwrap();
            let first = start().await;
            let worker = async |_| {
                sleep(2 * SECOND).await;
                loop {
                    busy.work_and_pause(&start().await).await;
                }
            };
            let linger = async {
                sleep(5 * SECOND).await;
                // Once the large start would not fit beside them at all, room may gather for it.
                assert!(busy.mounts() > 4, "{} mounts", busy.mounts());
                sleep(55 * SECOND).await;
                // This one passes the large start, which cannot know that it will last too.
                let second = timeout(5 * SECOND, start()).await.unwrap();
                busy.work_and_pause(&first).await;
                sleep(60 * SECOND).await;
                assert!(busy.mounts() > 4, "{} mounts", busy.mounts());
                busy.work_and_pause(&second).await;
            };
            let spawn = timeout(200 * SECOND, large.spawn_on(host, None, 12, 0));
            beside(join_all((0..8).map(worker)), join(spawn, linger)).await.0.unwrap().unwrap();
        });
    }
}

#[test]
fn trials_that_all_fork_on_one_host_all_finish_although_every_server_restarts() {
    for (headroom, forks) in [(0, 2), (5, 5)] {
        with_places(32, async |rig| {
            let teams = [rig.team("red", None, 1).await, rig.team("blue", None, 1).await];
            let searches = (0..10).map(|it| teams[it % 2].search_on_one_host(headroom, forks));
            let restart = async {
                sleep(3 * SECOND).await;
                rig.fleet.server_names().for_each(|name| rig.fleet.restart(&name));
            };
            let outcomes = join(join_all(searches), restart).await.0;
            assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        });
    }
}

#[test]
fn a_deadlock_on_one_host_is_broken_while_the_others_are_busy() {
    with_places(32, async |rig| {
        let (team, busy) = (rig.team("team", None, 1).await, rig.team("busy", None, 1).await);
        let searches = join_all((0..6).map(|_| team.search_on_one_host(0, 4)));
        let outcomes = beside(busy.run_trials_for_ever(8), searches).await;
        let failures = Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(it.err()?.kind)));
        assert_eq!(failures, [ErrorKind::Invalid; 2]);
    });
}

#[test]
fn after_a_restart_of_all_servers_only_the_leases_of_restarted_hosts_stop_counting() {
    with_places(16, async |rig| {
        let (fleet, team) = (&rig.fleet, rig.team("team", Some(8), 1).await);
        let mut lost = team.spawn_on("host-0", None, 3, 0).await.unwrap();
        team.spawn_on("host-1", None, 2, 0).await.unwrap();
        team.spawn_on("host-2", None, 1, 0).await.unwrap();
        fleet.kill("host-2");
        fleet.server_names().chain(["host-0".into()]).for_each(|name| fleet.restart(&name));
        team.quota().await;
        sleep(6 * SECOND).await;
        assert_eq!(rig.admin.call(&ShowOverview {}).await.unwrap().used, 3);

        // One session moves in time, and the others' places go to new leases.
        team.fill(2).await;
        let hasty = team.client.clone().with_timeout(2 * SECOND);
        hasty.resume(lost.remove(0).session, Some("any")).await.unwrap();
        timeout(20 * SECOND, team.fill(2)).await.unwrap();
        sleep(SECOND).await;
        hasty.resume(lost[0].session, Some("any")).await.unwrap_err();
        assert_eq!((team.mounts(), team.quota().await.used), (7, 8));
    });
}

#[test]
fn a_host_that_is_away_briefly_makes_no_deadlock_of_a_long_wait() {
    with_places(16, async |rig| {
        let team = rig.team("team", None, 1).await;
        let mut waiting = team.fill(12).await;
        let busy = waiting.split_off(8);
        let search = async |trial: Resumed| {
            let children = team.fork(trial.session, 5).await.unwrap();
            team.work_and_pause(&[children, vec![trial]].concat()).await;
        };
        let disturb = async {
            for (seconds, life) in [(35, Life::Frozen), (10, Life::Running)] {
                sleep(seconds * SECOND).await;
                rig.fleet.process("host-1").set_life(life);
            }
            team.work_and_pause(&busy).await;
        };
        join(join_all(waiting.into_iter().map(search)), disturb).await;
    });
}

#[test]
fn a_deadlock_of_a_long_line_is_broken_although_small_calls_come_and_go() {
    with_seeds(0..1, 400, async |rig| {
        let (team, failed) = (rig.team("team", Some(300), 1).await, RefCell::new(Vec::new()));
        let trials = team.spawn_on("any", None, 282, 0).await.unwrap();
        let fork = async |(trial, age): (&Resumed, u32)| {
            sleep(age * SECOND / 20).await;
            team.fork(trial.session, 32).await.unwrap_err();
            failed.borrow_mut().push(age);
        };
        let churn = async {
            loop {
                let wait = Some(Wait { for_running_trial: true, ..Wait::default() });
                let call = Resume { wait, ..team.new_resume().await };
                team.work_and_pause(&[team.client.resume_in_turn(&call, |_| true).await.unwrap()])
                    .await;
            }
        };
        let forks = join_all(trials.iter().zip(0..).map(fork));
        beside(join(forks, churn), sleep(55 * SECOND)).await;
        failed.borrow_mut().sort_unstable();
        assert_eq!(failed.take(), Vec::from_iter(268..282));
    });
}

#[test]
fn a_long_line_for_one_host_hides_no_call_for_another() {
    with_seeds(0..1, 4, async |rig| {
        let team = rig.team("team", None, 1).await;
        let task = Some(team.new_resume().await.session);
        let start = async |host| team.spawn_on(host, task, 1, 0).await.unwrap();
        let (_, ending) = join(start("host-0"), start("host-1")).await;
        let late = async {
            sleep(2 * SECOND).await;
            timeout(25 * SECOND, join(start("host-1"), team.work_and_pause(&ending))).await.unwrap()
        };
        beside(join_all(["host-0"; 260].into_iter().map(start)), late).await;
    });
}

#[test]
fn trials_that_went_on_in_forks_still_count_after_a_restart() {
    with_places(16, async |rig| {
        let team = rig.team("team", None, 1).await;
        for trial in team.spawn_on("any", None, 12, 0).await.unwrap() {
            team.fork(trial.session, 1).await.unwrap();
            team.client.pause(trial.lease).await.unwrap();
        }
        rig.fleet.server_names().for_each(|name| rig.fleet.restart(&name));
        timeout(20 * SECOND, team.start(0)).await.unwrap_err();
    });
}

#[test]
fn a_waiting_move_stays_first_although_every_server_is_down_for_long() {
    with_places(4, async |rig| {
        let (fleet, team) = (&rig.fleet, rig.team("team", None, 1).await);
        let mounts = team.fill(4).await;
        let moves = async {
            sleep(SECOND).await;
            fleet.kill(&mounts[0].host);
            sleep(20 * SECOND).await;
            team.client.sync(mounts[0].lease).await.unwrap_err();
            let call = Client::resume_call(mounts[0].session, Some("any"));
            team.client.resume_in_turn(&call, |_| true).await.unwrap();
        };
        let disturb = async {
            sleep(40 * SECOND).await;
            fleet.server_names().for_each(|name| fleet.kill(&name));
            sleep(100 * SECOND).await;
            fleet.server_names().for_each(|name| fleet.restart(&name));
            sleep(20 * SECOND).await;
            team.client.pause(mounts[1].lease).await.unwrap();
        };
        beside(team.start(0), timeout(170 * SECOND, join(moves, disturb))).await.unwrap();
    });
}
