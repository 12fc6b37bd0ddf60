//! Moves that the cluster decides on.

use forklog_core::{EndCause, ErrorCode, ErrorKind, Position};
use forklog_protocol::api::{
    FilePath, LeftBehind, MoveCause, Put, PutFile, RolledBack, Show, UnderWay, Unnoticed, Wait,
};
use forklog_protocol::{Address, Attempt, Attempted, Call};
use forklog_sim::shims::Container;
use futures::future::{join, join_all, join3};

use super::*;

const MOVER: Option<u64> = Some(1);

impl Rig {
    /// Repeats the call until it has an answer, as a client that is this `caller` would.
    async fn call_as<C: Call + Clone>(&self, caller: Option<u64>, call: C) -> Result<C::Reply> {
        let world = &self.fleet.world;
        let (net, series) = (Process::new(world, "caller").net(), world.random());
        for number in 0.. {
            let attempt =
                Attempt { series, number, oldest_awaited: number, last_refusal: None, caller };
            let copy = Attempted { call: call.clone(), attempt: Some(attempt) };
            let server = Address(world.pick(self.fleet.server_names()).unwrap().into());
            match net.call(&server, &copy).await {
                Err(error) if !error.is_final() => sleep(SECOND / 4).await,
                answer => return answer,
            }
        }
        unreachable!("the scenario has a timeout")
    }

    async fn put(&self, caller: Option<u64>, lease: LeaseId, name: &str) -> Result<()> {
        let files = vec![PutFile { path: FilePath::new(name.as_bytes()), ..PutFile::default() }];
        let put = Put { lease, key: fresh_key(), owner: None, files, streamed: false };
        self.call_as(caller, put).await.map(drop)
    }

    async fn move_unnoticed(&self, lease: LeaseId, asked: Unnoticed) -> Result<RolledBack> {
        let (wait, unnoticed) = (Some(Wait::default()), Some(asked));
        let call =
            RollBack { wait, unnoticed, ..RollBack::move_of(lease, format!("move-{lease}")) };
        self.call_as(MOVER, call).await
    }

    async fn obstacle(&self, lease: LeaseId, asked: Unnoticed) -> String {
        let refusal = self.move_unnoticed(lease, asked).await.unwrap_err();
        assert!(refusal.kind == ErrorKind::Held && refusal.is(ErrorCode::Obstacle), "{refusal:?}");
        refusal.message.split_once("cannot move: ").unwrap().1.to_owned()
    }

    fn with_container(&self, lease: LeaseId, change: impl FnOnce(&mut Container)) {
        change(self.fleet.containers.0.lock().entry(lease).or_default());
    }
}

fn from_checkpoint(checkpoint: Position, under_way: UnderWay) -> Unnoticed {
    let (checkpoint, left_behind) = (Some(checkpoint), Some(LeftBehind::default()));
    Unnoticed { carry_on: true, under_way, left_behind, checkpoint }
}

#[test]
fn a_refused_move_leaves_its_lease_working() {
    with_seats(2, 1, async |rig| {
        let (lease, other) = (rig.start_on("host-0").await.lease, rig.start_on("host-1").await);
        let refused_for = async |reason: &str| {
            assert_eq!(rig.obstacle(lease, Unnoticed::default()).await, reason);
            rig.put(MOVER, lease, "after").await.unwrap();
            rig.with_container(lease, |it| *it = Container::default());
        };
        refused_for("its host is not draining").await;
        rig.drain("host-0", None).await;
        rig.with_container(lease, |it| it.survey.left_behind.processes.push("tmux".into()));
        refused_for("it has live processes: 'tmux'").await;
        rig.with_container(lease, |it| it.survey.unfinished = Some("an outcome is unread".into()));
        refused_for("an outcome is unread").await;

        let refusal = rig.move_unnoticed(lease, Unnoticed::default()).await.unwrap_err();
        assert_eq!((refusal.kind, refusal.code), (ErrorKind::Held, Some(ErrorCode::NoRoom)));
        assert!(rig.is_working(lease).await);

        rig.client.pause(other.lease).await.unwrap();
        sleep(4 * SECOND).await;
        let heir = rig.move_unnoticed(lease, Unnoticed::default()).await.unwrap();
        assert_eq!(heir.moved.unwrap().cause, MoveCause::Drained);
        assert!(rig.has(heir.mount.lease, "after").await);
    });
}

#[test]
fn only_as_many_leases_are_paused_as_have_seats() {
    with_seats(6, 3, async |rig| {
        join_all([0; 2].map(|_| rig.start_on("host-1"))).await;
        let old = join_all([0; 3].map(|_| rig.start_on("host-0"))).await;
        rig.drain("host-0", None).await;
        let moves = old.iter().map(|it| rig.move_unnoticed(it.lease, Unnoticed::default()));
        let answers = join_all(moves).await;
        assert_eq!(answers.iter().flatten().count(), 1);
        for (old, answer) in old.iter().zip(answers) {
            assert_eq!(rig.is_working(old.lease).await, answer.is_err());
        }
    });
}

/// A stranger's `put` races with the move, and so may the death of the leader.
#[test]
fn a_call_beside_a_move_is_whole_in_the_heir_or_never_begins() {
    let (moves, refusals, fenced) = (Cell::new(0), Cell::new(0), Cell::new(0));
    with_room(60, async |rig| {
        let old = rig.start_on("host-0").await;
        rig.drain("host-0", None).await;
        let put = async {
            sleep(rig.fleet.world.below(600) as u32 * SECOND / 1000).await;
            rig.put(None, old.lease, "theirs").await
        };
        let has_fault = rig.fleet.world.odds(0.3);
        let fault = async {
            if has_fault {
                rig.crash_leader_of(old.session, SECOND).await;
            }
        };
        let moved = async {
            sleep(SECOND / 4).await;
            rig.move_unnoticed(old.lease, Unnoticed::default()).await
        };
        let (put, moved, ()) = join3(put, moved, fault).await;
        match moved {
            Ok(heir) => {
                let is_there = rig.has(heir.mount.lease, "theirs").await;
                // A leader that dies may take the answer to a `put` with it.
                assert!(is_there == put.is_ok() || is_there && has_fault, "{put:?}");
                moves.update(|it| it + 1);
                fenced.update(|it| it + u32::from(put.is_err()));
            }
            Err(refusal) if !has_fault => {
                assert!(refusal.is(ErrorCode::Obstacle), "{refusal:?}");
                assert!(put.is_ok() && rig.is_working(old.lease).await);
                refusals.update(|it| it + 1);
            }
            Err(refusal) => assert_eq!(refusal.kind, ErrorKind::Held),
        }
    });
    assert!(
        refusals.get() > 0 && (1..moves.get()).contains(&fenced.get()),
        "{:?}",
        (moves, refusals, fenced)
    );
}

/// It takes every order of up to three saved puts after a checkpoint, and every way to lose the lease.
#[test]
fn no_move_undoes_another_callers_saved_change() {
    let callers = [MOVER, Some(2), None];
    let orders = (1..=3).flat_map(|count| {
        (0..3_usize.pow(count)).map(move |code| {
            Vec::from_iter((0..count).map(|index| callers[code / 3_usize.pow(index) % 3]))
        })
    });
    let orders = Vec::from_iter(orders);
    for loss in ["restart", "kill", "drain", "none"] {
        with_room(1, async |rig| {
            let used = async |order: &Vec<Option<u64>>| {
                let lease = rig.start_on("host-0").await.lease;
                rig.put(MOVER, lease, "before").await.unwrap();
                let checkpoint = rig.client.sync(lease).await.unwrap().position;
                for (index, caller) in order.iter().enumerate() {
                    rig.put(*caller, lease, &index.to_string()).await.unwrap();
                    rig.client.sync(lease).await.unwrap();
                }
                rig.with_container(lease, |it| it.survey.left_behind.commands = 1);
                (lease, checkpoint)
            };
            let leases = join_all(orders.iter().map(used)).await;
            match loss {
                "restart" => rig.fleet.restart("host-0"),
                "kill" => rig.fleet.kill("host-0"),
                "drain" => rig.drain("host-0", Some(Duration::ZERO)).await,
                _ => {}
            }
            let under_way = if loss == "none" { UnderWay::Interrupted } else { UnderWay::Command };
            for (order, (lease, checkpoint)) in orders.iter().zip(leases) {
                let asked = from_checkpoint(checkpoint, under_way);
                if order.iter().any(|it| *it != MOVER) {
                    let reason = rig.obstacle(lease, asked).await;
                    assert_eq!(reason, "another caller has written to it since its checkpoint");
                    continue;
                }
                if loss == "restart" {
                    // With nothing under way, its own calls cannot explain the records.
                    rig.obstacle(lease, from_checkpoint(checkpoint, UnderWay::Nothing)).await;
                }
                let RolledBack { mount, moved, .. } =
                    rig.move_unnoticed(lease, asked).await.unwrap();
                assert!(moved.unwrap().repeats);
                assert!(rig.has(mount.lease, "before").await && !rig.has(mount.lease, "0").await);
            }
        });
    }
}

#[test]
fn a_checkpoint_from_before_the_lease_is_refused() {
    with_room(1, async |rig| {
        let first = rig.start_on("host-0").await;
        rig.put(None, first.lease, "theirs").await.unwrap();
        let second = rig.in_turn(&move_of(first.lease)).await.unwrap();
        rig.put(MOVER, second.lease, "own").await.unwrap();
        rig.client.sync(second.lease).await.unwrap();
        rig.obstacle(second.lease, from_checkpoint(first.position, UnderWay::Interrupted)).await;
        assert!(rig.is_working(second.lease).await);
    });
}

#[test]
fn a_drains_pause_is_judged_by_what_its_host_found() {
    with_room(1, async |rig| {
        let (idle, busy) = join(rig.start_on("host-0"), rig.start_on("host-0")).await;
        rig.put(None, idle.lease, "theirs").await.unwrap();
        rig.with_container(busy.lease, |it| it.survey.left_behind.files.push("/dev/shm".into()));
        rig.drain("host-0", Some(Duration::ZERO)).await;

        // The counts of commands agree, so the one that is under way has not begun.
        let asked =
            || Unnoticed { carry_on: false, ..from_checkpoint(Position(0), UnderWay::Command) };
        let heir = rig.move_unnoticed(idle.lease, asked()).await.unwrap();
        assert!(!heir.moved.unwrap().repeats && rig.has(heir.mount.lease, "theirs").await);
        let reason = rig.obstacle(busy.lease, asked()).await;
        assert_eq!(reason, "it has written outside its workspace, to /dev/shm");
    });
}

#[test]
fn a_lease_that_was_meant_to_end_stays_ended() {
    with_room(1, async |rig| {
        let (paused, replaced) = join(rig.start_on("host-0"), rig.start_on("host-0")).await;
        rig.drain("host-0", Some(3600 * SECOND)).await;
        rig.client.pause(paused.lease).await.unwrap();
        rig.in_turn(&roll_back(replaced.lease, replaced.lease.into(), false)).await.unwrap();
        for (old, cause) in [(paused, EndCause::Paused), (replaced, EndCause::RolledBack)] {
            let asked = from_checkpoint(old.position, UnderWay::Nothing);
            let refusal = rig.move_unnoticed(old.lease, asked).await.unwrap_err();
            assert_eq!((refusal.kind, refusal.cause), (ErrorKind::Fenced, Some(cause)));
        }
    });
}

#[test]
fn each_leases_stalls_are_added_to_its_session_once() {
    with_room(8, async |rig| {
        let first = rig.start_on("host-0").await;
        let total =
            async |session| rig.client.call(&Show { session }).await.unwrap().past_outage_seconds;
        rig.with_container(first.lease, |it| it.stalled = 3 * SECOND);
        assert!(rig.write(first.lease, "work").await);
        let crash = rig.crash_leader_of(first.session, SECOND / 10);
        join(rig.client.pause(first.lease), crash).await.0.unwrap();
        assert_eq!(total(first.session).await, 3.0);

        let second = rig.client.resume(first.session, Some("host-0")).await.unwrap();
        rig.with_container(second.lease, |it| it.stalled = 2 * SECOND);
        rig.drain("host-0", None).await;
        let heir = rig.move_unnoticed(second.lease, Unnoticed::default()).await.unwrap();
        assert_eq!(heir.moved.unwrap().outage_seconds, 2.0);
        let fork = rig.in_turn(&roll_back(heir.mount.lease, heir.mount.lease.into(), false)).await;
        assert_eq!([total(first.session).await, total(fork.unwrap().session).await], [5.0, 0.0]);
    });
}
