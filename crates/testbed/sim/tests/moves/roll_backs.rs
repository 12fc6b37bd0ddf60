//! Moves and roll-backs that their callers have decided on.

use forklog_core::{EndCause, ErrorKind};
use forklog_protocol::api::{
    Condition, Delete, Fork, Label, Labels, Owner, Renew, Resume, SetQuota, Show, ShowLease, Wait,
};
use futures::future::{join, join_all};

use super::*;
use crate::teams::import;

/// Writes until the mount refuses, and gives the names of the writes that returned.
async fn keep_writing(rig: &Rig, lease: LeaseId) -> Vec<String> {
    let mut names = Vec::new();
    while rig.write(lease, &names.len().to_string()).await {
        names.push(names.len().to_string());
        sleep(SECOND / 100).await;
    }
    names
}

async fn check_move_beside_writes(rig: &Rig, fault: impl AsyncFn(SessionId)) {
    let old = rig.start_on("host-0").await;
    // The first write reads the directory, which can take as long as a move.
    assert!(rig.write(old.lease, "first").await);
    let to = rig.fleet.world.pick([old.lease.into(), at(old.session, "")]).unwrap();
    let call = roll_back(old.lease, to, rig.fleet.world.odds(0.5));
    let (written, (heir, ())) =
        join(keep_writing(rig, old.lease), join(rig.in_turn(&call), fault(old.session))).await;
    let heir = heir.unwrap();
    assert!(!written.is_empty());
    for name in written {
        assert!(rig.has(heir.lease, &name).await, "the heir lacks write {name}");
    }
    let ended = rig.client.call(&ShowLease { lease: old.lease }).await.unwrap().ended;
    assert_eq!(ended.unwrap().cause, Some(EndCause::RolledBack));
}

#[test]
fn every_write_that_returned_is_in_the_heir() {
    with_room(6, async |rig| check_move_beside_writes(rig, async |_| ()).await);
}

#[test]
fn a_repeat_finishes_a_move_whose_leader_has_died() {
    with_room(16, async |rig| {
        check_move_beside_writes(rig, async |it| rig.crash_leader_of(it, SECOND / 2).await).await;
    });
}

#[test]
fn moves_that_race_for_one_seat_end_only_one_lease() {
    with_seats(6, 3, async |rig| {
        join_all([0; 2].map(|_| rig.start_on("host-1"))).await;
        let old = join_all([0; 3].map(|_| rig.start_on("host-0"))).await;
        rig.drain("host-0", None).await;
        let ask = async |it: &Resumed| {
            let call = RollBack { wait: Some(Wait::default()), ..move_of(it.lease) };
            rig.client.call(&call).await
        };
        let answers = join_all(old.iter().map(ask)).await;
        assert_eq!(answers.iter().flatten().count(), 1);
        for (old, answer) in old.iter().zip(answers) {
            assert_eq!(rig.is_working(old.lease).await, answer.is_err());
        }
    });
}

#[test]
fn a_queued_move_to_a_new_session_gets_its_turn_with_every_write() {
    with_seats(2, 1, async |rig| {
        let (old, other) = (rig.start_on("host-0").await, rig.start_on("host-1").await);
        assert!(rig.write(old.lease, "work").await);
        rig.drain("host-0", None).await;
        let leave = async {
            sleep(5 * SECOND).await;
            rig.client.pause(other.lease).await.unwrap();
        };
        let (heir, ()) =
            join(rig.in_turn(&roll_back(old.lease, at(old.session, ""), false)), leave).await;
        assert!(rig.has(heir.unwrap().lease, "work").await);
    });
}

/// Whether a fork that names the lease has `work`, unless it is refused.
async fn fork_has_work(rig: &Rig, lease: LeaseId) -> Result<bool, ErrorKind> {
    let (labels, limits, startup) = Default::default();
    let fork = Fork { from: lease.into(), count: 1, labels, limits, startup, key: fresh_key() };
    let child = rig.client.call(&fork).await.map_err(|it| it.kind)?.children[0];
    Ok(rig.has(rig.client.resume(child, Some("any")).await.unwrap().lease, "work").await)
}

#[test]
fn a_fork_that_names_a_lease_has_its_writes_or_is_fenced() {
    with_room(2, async |rig| {
        for delay in 0..20 {
            let old = rig.start_on("host-0").await;
            assert!(rig.write(old.lease, "work").await);
            rig.client.sync(old.lease).await.unwrap();
            let fork = async {
                sleep(delay * SECOND / 1000).await;
                fork_has_work(rig, old.lease).await
            };
            let call = roll_back(old.lease, at(old.session, "@0"), true);
            let (has_work, heir) = join(fork, rig.client.call(&call)).await;
            assert!(matches!(has_work, Ok(true) | Err(ErrorKind::Fenced)), "{has_work:?}");
            rig.client.pause(heir.unwrap().mount.lease).await.unwrap();
        }
    });
}

#[test]
fn a_paused_lease_stands_for_its_writes_until_they_are_undone() {
    with_room(1, async |rig| {
        let first = rig.start_on("host-0").await;
        assert!(rig.write(first.lease, "work").await);
        let second = rig.in_turn(&move_of(first.lease)).await.unwrap();
        assert!(rig.write(second.lease, "more").await);
        rig.client.pause(second.lease).await.unwrap();
        let back_to = |lease, to: &Resumed| {
            roll_back(lease, at(to.session, format!("@{}", to.position)), true)
        };

        let third = rig.in_turn(&back_to(second.lease, &second)).await.unwrap();
        assert_eq!(fork_has_work(rig, first.lease).await, Ok(true));
        assert_eq!(fork_has_work(rig, second.lease).await, Err(ErrorKind::Fenced));
        let fourth = rig.in_turn(&back_to(third.lease, &first)).await.unwrap();
        assert_eq!(fork_has_work(rig, first.lease).await, Err(ErrorKind::Fenced));
        assert_eq!(fork_has_work(rig, fourth.lease).await, Ok(false));
    });
}

#[test]
fn an_heir_has_the_terms_of_the_lease_that_was_named() {
    with_room(1, async |rig| {
        let plain = rig.start_on("host-0").await;
        rig.client.pause(plain.lease).await.unwrap();
        let (ttl_ms, owner) = (Some(5000), Some(Owner { uid: 7, gid: 7 }));
        let call = Resume { ttl_ms, owner, ..Client::resume_call(plain.session, Some("any")) };
        let expired = rig.client.call(&call).await.unwrap();
        sleep(20 * SECOND).await;
        let terms_of_heir = async |old: &Resumed| {
            let call = roll_back(old.lease, at(old.session, "@0"), false);
            let lease = rig.in_turn(&call).await.unwrap().lease;
            let ttl_ms = rig.client.call(&Renew { lease }).await.unwrap().ttl_ms;
            (ttl_ms, Some(rig.fleet.mount_of(lease).unwrap().0.owner()))
        };
        assert_eq!(terms_of_heir(&plain).await, (None, Some(OWNER)));
        assert_eq!(terms_of_heir(&expired).await, (ttl_ms, owner));
        rig.client.resume(plain.session, Some("any")).await.unwrap();
        assert_eq!(terms_of_heir(&expired).await, (ttl_ms, owner));
    });
}

#[test]
fn a_place_has_one_heir() {
    with_room(6, async |rig| {
        let (namespace, leases) = ("red".parse().unwrap(), Some(2));
        let quota = SetQuota { namespace, leases, unlimited: false, weight: None };
        rig.client.call(&quota).await.unwrap();
        let mut process = Process::new(&rig.fleet.world, "red");
        process.caller = forklog_protocol::Caller::Team { namespace, is_read_only: false };
        let team = Client::new(rig.fleet.connect(&process));
        let session = team.create(import(&team, &process).await).await.unwrap();
        let (old, wait) = (team.resume(session, Some("any")).await.unwrap(), Some(Wait::default()));
        sleep(5 * SECOND).await;

        let calls = [0; 8].map(|_| RollBack {
            wait: wait.clone(),
            ..roll_back(old.lease, at(session, "@0"), false)
        });
        let takeover = Resume { takeover: true, wait, ..Client::resume_call(session, Some("any")) };
        let _ = join(join_all(calls.iter().map(|it| team.call(it))), team.call(&takeover)).await;
        sleep(5 * SECOND).await;
        assert!((1..=2).contains(&rig.fleet.mounts().len()), "{:?}", rig.fleet.mounts());
    });
}

#[test]
fn a_lease_that_was_never_mounted_is_no_use_of_its_session() {
    with_room(2, async |rig| {
        let old = rig.start_on("host-0").await;
        assert!(rig.write(old.lease, "work").await);
        rig.drain("host-0", Some(Duration::ZERO)).await;
        rig.fleet.kill("host-1");
        let given_up = RollBack { wait: Some(Wait::default()), ..move_of(old.lease) };
        assert!(rig.client.call(&given_up).await.unwrap_err().queued.is_some());
        rig.fleet.restart("host-1");

        let heir = rig.in_turn(&move_of(old.lease)).await.unwrap();
        assert!(heir.epoch > old.epoch.next(), "the first move acquired no lease");
        assert!(rig.has(heir.lease, "work").await);
        assert_eq!(rig.in_turn(&move_of(old.lease)).await.unwrap_err().kind, ErrorKind::Held);
    });
}

#[test]
fn a_new_session_takes_the_labels_of_an_heir_and_never_those_of_a_mere_fork() {
    with_room(1, async |rig| {
        let role = |it: &str| Labels::from([("role".into(), it.into())]);
        let label = async |session, name| {
            let call = Label {
                session,
                labels: role(name),
                remove: Vec::new(),
                key: fresh_key(),
                only_if: None,
            };
            rig.client.call(&call).await.unwrap();
        };
        let back = async |lease, to| {
            let heir = rig.in_turn(&roll_back(lease, at(to, "@0"), false)).await.unwrap();
            (rig.client.call(&Show { session: heir.session }).await.unwrap().labels, heir)
        };
        let first = rig.start_on("host-0").await;
        label(first.session, "trial").await;
        let scout = rig.client.fork(first.lease.into(), 1).await.unwrap().children[0];
        label(scout, "scout").await;
        let (labels, second) = back(first.lease, scout).await;
        assert_eq!(labels, role("trial"));

        let (_, third) = back(second.lease, second.session).await;
        label(third.session, "later").await;
        assert_eq!(back(first.lease, third.session).await.0, role("later"));
    });
}

#[test]
fn a_move_whose_condition_has_failed_acquires_nothing() {
    with_room(1, async |rig| {
        let old = rig.start_on("host-0").await;
        let labels = [("paused".to_owned(), None)].into();
        let only_if = Some(Condition { labels, epoch: Some(old.epoch) });
        let call = RollBack { only_if, wait: Some(Wait::default()), ..move_of(old.lease) };
        rig.drain("host-0", Some(Duration::ZERO)).await;
        rig.fleet.kill("host-1");
        assert!(rig.client.call(&call).await.unwrap_err().queued.is_some());

        let (session, labels) = (old.session, Labels::from([("paused".into(), "yes".into())]));
        let label = Label { session, labels, remove: Vec::new(), key: fresh_key(), only_if: None };
        rig.client.call(&label).await.unwrap();
        rig.fleet.restart("host-1");
        for call in [call.clone(), RollBack { key: fresh_key(), ..call }] {
            let refusal = rig.in_turn(&call).await.unwrap_err();
            assert!(refusal.is(forklog_core::ErrorCode::ConditionFailed), "{refusal:?}");
        }
    });
}

#[test]
fn a_roll_back_that_waits_for_a_frozen_host_holds_no_sibling_up() {
    with_room(2, async |rig| {
        let old = rig.start_on("host-0").await;
        let sibling = rig.client.fork(old.lease.into(), 1).await.unwrap().children[0];
        rig.fleet.process("host-1").set_life(forklog_sim::world::Life::Frozen);
        let host = Some("host-1".into());
        let call = RollBack { host, ..roll_back(old.lease, at(old.session, "@0"), false) };
        let fork = async {
            sleep(SECOND / 2).await;
            timeout(SECOND, rig.client.fork(at(sibling, "@saved"), 1)).await
        };
        tokio::select! {
            biased;
            forked = fork => drop(forked.expect("the family is locked").unwrap()),
            answer = rig.client.call(&call) => panic!("{answer:?}"),
        }
    });
}

#[test]
fn a_pause_that_a_move_has_overtaken_is_fenced() {
    with_room(2, async |rig| {
        for delay in [0, 10, 20, 40, 80, 160, 2000] {
            let old = rig.start_on("host-0").await;
            let pause = async {
                sleep(delay * SECOND / 1000).await;
                rig.client.pause(old.lease).await.map(drop).map_err(|it| (it.kind, it.cause))
            };
            let (paused, heir) = join(pause, rig.in_turn(&move_of(old.lease))).await;
            heir.unwrap();
            let ended = rig.client.call(&ShowLease { lease: old.lease }).await.unwrap().ended;
            match ended.unwrap().cause {
                Some(EndCause::Paused) if delay < 2000 => assert_eq!(paused, Ok(())),
                _ => assert_eq!(paused, Err((ErrorKind::Fenced, Some(EndCause::RolledBack)))),
            }
        }
    });
}

#[test]
fn no_roll_back_makes_a_session_forget_a_merges_files_and_remember_the_merge() {
    with_room(1, async |rig| {
        let session = rig.client.create(rig.base).await.unwrap();
        let child = rig.client.fork(at(session, ""), 1).await.unwrap().children[0];
        let source = rig.client.resume(child, Some("any")).await.unwrap();
        assert!(rig.write(source.lease, "work").await);
        rig.client.merge(source.lease.into(), session).await.unwrap();
        let old = rig.client.resume(session, Some("any")).await.unwrap();

        let refusal = rig.in_turn(&roll_back(old.lease, at(session, "@0"), true)).await;
        assert_eq!(refusal.unwrap_err().kind, ErrorKind::Invalid);
        assert!(rig.is_working(old.lease).await);
        let to_the_merge = roll_back(old.lease, at(session, format!("@{}", old.position)), true);
        let kept = rig.in_turn(&to_the_merge).await.unwrap();

        let heir = rig.in_turn(&roll_back(kept.lease, at(session, "@0"), false)).await.unwrap();
        assert!(!rig.has(heir.lease, "work").await);
        rig.client.pause(heir.lease).await.unwrap();
        rig.client.merge(source.lease.into(), heir.session).await.unwrap();
        let merged = rig.client.resume(heir.session, Some("any")).await.unwrap();
        assert!(rig.has(merged.lease, "work").await);
    });
}

#[test]
fn a_move_that_nobody_finishes_holds_its_session_for_a_minute_of_each_term() {
    with_seats(2, 1, async |rig| {
        let (old, other) = (rig.start_on("host-0").await, rig.start_on("host-1").await);
        let (host, wait) = (Some(other.host), Some(Wait::default()));
        let call = RollBack { host, wait, ..roll_back(old.lease, old.lease.into(), false) };
        assert!(rig.client.call(&call).await.unwrap_err().queued.is_some());
        let delete = async || rig.client.call(&Delete::by_id(old.session, false)).await;
        for _ in 0..2 {
            sleep(40 * SECOND).await;
            assert_eq!(delete().await.unwrap_err().kind, ErrorKind::Held);
            rig.crash_leader_of(old.session, SECOND).await;
        }
        sleep(90 * SECOND).await;
        assert_eq!(fork_has_work(rig, old.lease).await, Ok(false));
        delete().await.unwrap();
    });
}
