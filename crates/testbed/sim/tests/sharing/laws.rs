//! Random trials that keep their leases while they ask for more, held to the queue's laws.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use forklog_client::plain_spawn;
use forklog_core::{ErrorKind, Result};
use forklog_protocol::api::{LeaveQueue, Resume, Resumed, ShowOverview, Spawn, Wait};
use forklog_sim::world::Life;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use crate::{HOSTS, Rig, SECOND, Team, beside, with_places, with_seeds};

const PLACES: usize = 16;
const LIMIT: u32 = 10;
const REFUSED_WITHIN: Duration = Duration::from_secs(35);

/// A trial that waits for `count` more leases, on `hosts` or anywhere.
#[derive(Clone, Debug)]
struct Waiting {
    is_limited: bool,
    /// The host of each lease that it keeps.
    held: Vec<String>,
    count: usize,
    hosts: Vec<String>,
    since: Instant,
}

/// Knows what every trial does, as no server can.
struct Referee<'a> {
    rig: &'a Rig,
    /// The first has a limit.
    teams: [Team; 2],
    waiting: RefCell<BTreeMap<usize, Waiting>>,
    /// The trials that have been refused, each with when, and with what it waited for.
    refused: RefCell<Vec<(Instant, Waiting)>>,
    working: Cell<usize>,
    last_change: Cell<Instant>,
}

impl Waiting {
    fn fits_beside(&self, all: &[Waiting]) -> bool {
        let is_wanted = |host: &&String| self.hosts.is_empty() || self.hosts.contains(host);
        let used = all.iter().flat_map(|it| &it.held).filter(is_wanted).count();
        let hosts = if self.hosts.is_empty() { HOSTS } else { self.hosts.len() };
        let own = all.iter().filter(|it| it.is_limited).map(|it| it.held.len()).sum::<usize>();
        used + self.count <= hosts * PLACES / HOSTS
            && (!self.is_limited || own + self.count <= LIMIT as usize)
    }
}

impl<'a> Referee<'a> {
    async fn new(rig: &'a Rig) -> Self {
        let teams = [rig.team("red", Some(LIMIT), 1).await, rig.team("blue", None, 1).await];
        let teams = teams.map(|it| Team { client: it.client.with_timeout(600 * SECOND), ..it });
        let (waiting, refused, working) = Default::default();
        Self { rig, teams, waiting, refused, working, last_change: Cell::new(Instant::now()) }
    }

    fn below(&self, end: usize) -> usize {
        self.rig.fleet.world.below(end)
    }

    async fn work(&self) {
        self.working.set(self.working.get() + 1);
        sleep(self.below(4000) as u32 * SECOND / 1000).await;
        self.working.set(self.working.get() - 1);
        self.last_change.set(Instant::now());
    }

    /// Starts, and then takes `steps` one after the other, from any of its sessions or for a verifier.
    async fn trial(
        &self,
        number: usize,
        headroom: u32,
        steps: &[usize],
        hosts: &[String],
    ) -> Result<()> {
        let team = &self.teams[number % 2];
        let spawn = async |from, count: usize, hosts: &[String], wait| {
            let call = Spawn {
                hosts: hosts.to_vec(),
                wait: Some(wait),
                ..plain_spawn(from, count as u32)
            };
            team.client.spawn_in_turn(&call, |_| true).await.map(|it| it.children)
        };
        let (task, wait) = (team.new_resume().await.session, Wait { headroom, ..Wait::default() });
        let mut mounts: Vec<Resumed> = spawn(task, 1, hosts, wait).await.unwrap();
        let mut outcome = Ok(());
        for (index, &count) in steps.iter().enumerate() {
            self.work().await;
            let from = match index + 1 == steps.len() && self.below(3) == 0 {
                true => team.new_resume().await.session,
                false => mounts[self.below(mounts.len())].session,
            };
            let held = mounts.iter().map(|it| it.host.clone()).collect();
            let (is_limited, since) = (number.is_multiple_of(2), Instant::now());
            let waiting = Waiting { is_limited, held, count, hosts: hosts.to_vec(), since };
            self.waiting.borrow_mut().insert(number, waiting);
            let holds = mounts.iter().map(|it| it.lease).collect();
            let wait = Wait { for_running_trial: true, holds, ..Wait::default() };
            let answer = spawn(from, count, hosts, wait).await;
            let waiting = self.waiting.borrow_mut().remove(&number).unwrap();
            match answer {
                Ok(more) => mounts.extend(more),
                Err(refusal) => {
                    assert_eq!(refusal.kind, ErrorKind::Invalid, "{refusal:?}");
                    self.check_refusal(waiting);
                    outcome = Err(refusal);
                    break;
                }
            }
        }
        self.work().await;
        for paused in join_all(mounts.iter().map(|it| team.client.pause(it.lease))).await {
            paused.unwrap();
        }
        outcome
    }

    /// The call must have waited long, and no order of granting may have reached it.
    fn check_refusal(&self, call: Waiting) {
        assert!(call.since.elapsed() > 30 * SECOND, "it was refused early: {call:?}");
        let mut others = Vec::from_iter(self.waiting.borrow().values().cloned());
        // The calls of one ruling hear of it at different times.
        let refused = &mut *self.refused.borrow_mut();
        others.extend(refused.iter().filter(|it| it.0.elapsed() < SECOND).map(|it| it.1.clone()));
        let all = |others: &[Waiting]| [others, std::slice::from_ref(&call)].concat();
        while let Some(index) = others.iter().position(|it| it.fits_beside(&all(&others))) {
            others.remove(index);
        }
        assert!(!call.fits_beside(&all(&others)), "{call:?} could have followed {others:?}");
        refused.push((Instant::now(), call));
    }

    async fn watch_for_a_standstill(&self) {
        loop {
            sleep(SECOND / 4).await;
            let is_moving =
                self.working.get() > 0 || self.last_change.get().elapsed() < REFUSED_WITHIN;
            assert!(is_moving, "all stand still: {:?}", self.waiting.borrow());
        }
    }

    async fn restart_servers(&self) {
        for _ in 0..4 {
            sleep(self.below(20_000) as u32 * SECOND / 1000).await;
            let (fleet, all) = (&self.rig.fleet, self.below(2) == 0);
            let one = fleet.world.pick(fleet.server_names()).unwrap();
            fleet.server_names().filter(|it| all || *it == one).for_each(|it| fleet.restart(&it));
        }
    }

    /// Random steps that add up to `total`.
    fn steps(&self, mut total: usize) -> Vec<usize> {
        let mut steps = Vec::new();
        while total > 0 {
            steps.push(1 + self.below(total.min(3)));
            total -= steps[steps.len() - 1];
        }
        steps
    }
}

#[test]
fn trials_that_keep_to_their_headroom_all_finish_although_servers_restart() {
    with_places(PLACES, async |rig| {
        let referee = Referee::new(rig).await;
        let trial = async |number| {
            let headroom = 2 + referee.below(5);
            referee.trial(number, headroom as u32, &referee.steps(headroom), &[]).await.unwrap();
        };
        join(join_all((0..24).map(trial)), referee.restart_servers()).await;
    });
}

#[test]
fn trials_that_share_one_host_finish_within_their_headroom() {
    with_places(2 * PLACES, async |rig| {
        let (referee, hosts) = (Referee::new(rig).await, ["host-0".to_owned()]);
        let trial =
            async |number: usize| referee.trial(2 * number + 1, 2, &[1, 1], &hosts).await.unwrap();
        beside(referee.watch_for_a_standstill(), join_all((0..10).map(trial))).await;
    });
}

#[test]
fn greedy_trials_never_stand_still_and_only_deadlocked_ones_are_refused() {
    with_places(PLACES, async |rig| {
        let referee = Referee::new(rig).await;
        let trial = async |number| {
            let hosts = (0..HOSTS).filter(|_| referee.below(4) == 0).map(|it| format!("host-{it}"));
            let (hosts, headroom) = (Vec::from_iter(hosts), referee.below(4) as u32);
            referee.trial(number, headroom, &referee.steps(2 + referee.below(5)), &hosts).await
        };
        let outcomes = beside(referee.watch_for_a_standstill(), join_all((0..16).map(trial))).await;
        println!("{} of 16 were refused", referee.refused.borrow().len());
        assert!(outcomes.iter().any(Result::is_ok));
    });
}

#[test]
fn a_deadlock_of_forks_of_forks_spares_the_oldest_although_its_arbiter_dies() {
    with_places(4, async |rig| {
        let (fleet, team) = (&rig.fleet, rig.team("team", None, 1).await);
        let mut trials = Vec::new();
        for root in team.fill(2).await {
            trials.push([team.fork(root.session, 1).await.unwrap().remove(0), root]);
        }
        let began = Instant::now();
        let older = team.fork(trials[0][0].session, 1);
        let younger = async {
            sleep(SECOND).await;
            assert_eq!(
                team.fork(trials[1][0].session, 1).await.unwrap_err().kind,
                ErrorKind::Invalid
            );
            assert!(began.elapsed() < 20 * SECOND + REFUSED_WITHIN, "{:?}", began.elapsed());
            team.work_and_pause(&trials[1]).await;
        };
        let kill = async {
            sleep(20 * SECOND).await;
            let mut leaders = fleet.servers().into_iter().flat_map(|node| node.leaders());
            fleet.restart(leaders.find(|it| it.shard.id().0 == 0).unwrap().node.name());
        };
        tokio::join!(older, younger, kill).0.unwrap();
    });
}

#[test]
fn a_new_leader_finds_the_same_room_as_the_old_one() {
    with_places(PLACES, async |rig| {
        let team = rig.team("team", None, 1).await;
        // Four trials go on in three forks each, and so leave eight places for other starts.
        for _ in 0..4 {
            let root = team.start(0).await;
            team.fork(root.session, 3).await.unwrap();
            team.client.pause(root.lease).await.unwrap();
        }
        rig.fleet.server_names().for_each(|name| rig.fleet.restart(&name));
        let asked = Instant::now();
        team.start(0).await;
        assert!(asked.elapsed() < 20 * SECOND);
        assert_eq!(team.quota().await.used, 13);
        sleep(SECOND).await;
        assert_eq!(rig.admin.call(&ShowOverview {}).await.unwrap().used, 13);
    });
}

#[test]
fn no_late_poll_is_granted_once_its_caller_has_left() {
    with_places(PLACES, async |rig| {
        let team = rig.team("team", Some(1), 1).await;
        let (first, call) = (team.start(0).await, team.new_resume().await);
        let ask = async |since_ms| {
            let wait = Some(Wait { since_ms, ..Wait::default() });
            team.client.call(&Resume { wait, ..call.clone() }).await
        };
        let since_ms = ask(None).await.unwrap_err().queued.unwrap().since_ms;
        let leave = LeaveQueue { session: call.session, key: call.key.clone() };
        team.client.call(&leave).await.unwrap();
        team.client.pause(first.lease).await.unwrap();
        for _ in 0..5 {
            sleep(SECOND).await;
            ask(Some(since_ms)).await.unwrap_err();
        }
        assert_eq!((team.mounts(), team.quota().await.waiting.calls), (0, 0));
        // A caller that comes back joins at the end.
        let wait = Some(Wait { since_ms: Some(since_ms), ..Wait::default() });
        team.client.resume_in_turn(&Resume { wait, ..call.clone() }, |_| true).await.unwrap();
    });
}

#[test]
fn a_silent_hosts_lease_counts_for_as_long_as_it_cannot_lapse() {
    with_seeds(0..1, PLACES, async |rig| {
        let team = rig.team("team", Some(1), 1).await;
        let call = Resume { host_timeout_ms: Some(700_000), ..team.new_resume().await };
        rig.fleet.process(&team.client.call(&call).await.unwrap().host).set_life(Life::Frozen);
        let began = Instant::now();
        team.start(0).await;
        assert!((700..750).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}
