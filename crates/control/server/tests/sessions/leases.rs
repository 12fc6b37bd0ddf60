//! The fence against old hosts.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::limits::{
    HEARTBEAT_INTERVAL, HOST_TIMEOUT_MIN, LEASE_TERM, SIGN_OF_LIFE_AFTER, TAIL_RECORDS_MAX,
};
use forklog_core::{Env, Epoch, LeaseId, Position, SessionId};
use forklog_log::{Backend, Shard};
use forklog_protocol::Call;
use forklog_protocol::api::*;
use forklog_protocol::node::{Append, ConfirmLease, Release};
use tokio::time::{Instant, sleep};

use crate::rig::{Health, Rig};

/// How long after its last heartbeat a host has been silent for its timeout.
const TIMED_OUT: Duration = SIGN_OF_LIFE_AFTER.saturating_add(HOST_TIMEOUT_MIN);
/// Callers of a dead host hear within this time.
const PAST_A_TIMEOUT: Duration = TIMED_OUT.saturating_add(Duration::from_secs(1));

#[tokio::test(start_paused = true)]
async fn a_zombie_is_fenced_for_good_but_its_repeat_gets_the_first_answer() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut zombie = rig.mount(session).await;
    let saved = zombie.upload("saved", 10).await;
    zombie.append(saved.change.clone()).await;
    let lost = zombie.upload("lost", 10).await;
    rig.set_health("a", Health::Frozen);

    assert_eq!(rig.refused(rig.resume(session, Some("b"))).await, Held);
    let successor = rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await;
    assert_eq!((successor.epoch, successor.position), (Epoch(2), Position(1)));
    rig.mounted(successor.clone()).write("new", 10).await;
    rig.ok(Pause { lease: successor.lease }).await;

    rig.set_health("a", Health::Well);
    rig.restart_server().await;
    let lease = zombie.lease;
    assert_eq!(rig.refused(lost).await, Fenced);
    assert_eq!(rig.refused(Save { lease }).await, Fenced);
    assert_eq!(rig.refused(Pause { lease }).await, Fenced);
    assert_eq!(rig.refused(Release::new(lease)).await, Fenced);
    assert_eq!(rig.refused(zombie.folded().await).await, Fenced);
    assert_eq!(rig.ok(saved).await.position, Position(1));
    assert!(rig.host("a", |host| host.grants.is_empty()), "a heartbeat tells it");
    assert_eq!(Vec::from_iter(rig.contents(session).await.into_keys()), ["new", "readme", "saved"]);
}

#[tokio::test(start_paused = true)]
async fn expiry_revokes_nothing_and_only_lets_another_acquire() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut napper = rig.mount(session).await;
    sleep(3 * LEASE_TERM).await;
    assert_eq!(rig.refused(Delete::by_id(session, false)).await, Held);

    rig.set_health("a", Health::Frozen);
    sleep(PAST_A_TIMEOUT).await;
    assert!(!rig.ok(Show { session }).await.holder.unwrap().live);
    napper.write("after a nap", 10).await;
    assert_eq!(rig.refused(rig.resume(session, Some("b"))).await, Held);

    sleep(PAST_A_TIMEOUT).await;
    assert_eq!(rig.ok(rig.resume(session, Some("b"))).await.position, Position(1));
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_gives_a_fresh_term() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.host("a", |host| host.grants.clear());
    sleep(LEASE_TERM / 2).await;
    rig.restart_server().await;
    sleep(LEASE_TERM * 2 / 3).await;
    assert_eq!(rig.refused(rig.resume(session, None)).await, Held);
    sleep(LEASE_TERM / 2).await;
    assert_eq!(rig.ok(rig.resume(session, None)).await.epoch, Epoch(2));
}

#[tokio::test(start_paused = true)]
async fn a_restarted_host_keeps_nothing_alive() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.host("a", |host| (host.run, host.grants) = (2, Default::default()));
    rig.restart_server().await;
    assert_eq!(rig.refused(rig.fork(session, 1)).await, Held);
    assert_eq!(rig.ok(rig.resume(session, Some("a"))).await.epoch, Epoch(2));
    assert_eq!(rig.refused(rig.resume(session, None)).await, Held, "the new run's lease is live");
}

#[tokio::test(start_paused = true)]
async fn heartbeats_count_while_a_new_leader_cannot_look_their_leases_up() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.set_health("a", Health::Late);
    rig.restart_server().await;
    let leader = rig
        .node()
        .leaders()
        .into_iter()
        .find(|leader| leader.shard.id() == session.shard())
        .unwrap();
    let lock = forklog_ledger::begin_on(&leader.shard, session).await.unwrap();
    rig.set_health("a", Health::Well);
    sleep(2 * LEASE_TERM).await;
    // Only the heartbeats that came meanwhile can now speak for the host.
    rig.set_health("a", Health::Killed);
    drop(lock);
    assert_eq!(rig.refused(rig.resume(session, Some("b"))).await, Held);
}

#[tokio::test(start_paused = true)]
async fn a_host_whose_heartbeats_are_lost_keeps_the_leases_that_it_still_claims() {
    let rig = Rig::start().await;
    let (kept, dropped) = (rig.session().await, rig.session().await);
    rig.mount(kept).await;
    let lease = rig.mount(dropped).await.lease;
    rig.host("a", |host| (host.health, _) = (Health::Late, host.grants.remove(&lease)));
    for _ in 0..2 {
        sleep(PAST_A_TIMEOUT).await;
        assert_eq!(rig.refused(rig.resume(kept, Some("b"))).await, Held);
        sleep(PAST_A_TIMEOUT).await;
        assert_eq!(rig.refused(Delete::by_id(kept, false)).await, Held);
    }
    rig.ok(rig.resume(dropped, Some("b"))).await;
}

#[tokio::test(start_paused = true)]
async fn a_save_renews_a_lease_however_long_its_host_was_silent() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut napper = rig.mount(session).await;
    rig.set_health("a", Health::Frozen);
    // By now the leader has dropped what it knew of the lease.
    sleep(Duration::from_secs(120)).await;
    napper.write("after a long nap", 10).await;
    assert_eq!(rig.refused(rig.resume(session, Some("b"))).await, Held);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_frozen_does_not_blame_the_hosts() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    // Its heartbeats are still on their way when the leader wakes.
    rig.set_health("a", Health::Frozen);
    tokio::time::advance(3 * LEASE_TERM).await;
    assert_eq!(rig.refused(Delete::by_id(session, false)).await, Held);
    sleep(PAST_A_TIMEOUT).await;
    rig.delete(&[session]).await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_can_be_repeated_after_the_session_has_moved_on() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    mount.write("one", 10).await;
    let lease = mount.lease;
    let first = rig.ok(Pause { lease }).await;
    rig.write(session, &[("two", 10)]).await;
    rig.mount(session).await;
    assert_eq!(rig.ok(Pause { lease }).await, first);
    assert_eq!(rig.refused(Save { lease }).await, Fenced);
    assert_eq!(rig.refused(Save { lease: LeaseId { epoch: Epoch(9), ..lease } }).await, NotFound);
    assert!(rig.ok(Show { session }).await.holder.unwrap().live);
}

#[tokio::test(start_paused = true)]
async fn a_record_and_the_release_that_it_carries_are_applied_together_or_not_at_all() {
    let rig = Rig::start().await;
    let (session, other) = (rig.session().await, rig.mount(rig.session().await).await.lease);
    let mut mount = rig.mount(session).await;
    let (lease, record) = (mount.lease, mount.upload("one", 10).await);
    let releasing = |lease| Append { release: Some(Release::new(lease)), ..record.clone() };
    assert_eq!(rig.refused(releasing(other)).await, Invalid);
    assert_eq!(rig.refused(Append { after: Position(9), ..releasing(lease) }).await, Invalid);
    rig.ok(ConfirmLease::new(lease)).await;

    assert_eq!(rig.ok(releasing(lease)).await.position, Position(1));
    assert!(rig.ok(Show { session }).await.holder.is_none());
    rig.write(session, &[("two", 10)]).await;
    rig.mount(session).await;
    assert_eq!(rig.ok(releasing(lease)).await.position, Position(1));
    assert_eq!(rig.ok(Pause { lease }).await.position, Position(1));
    assert!(rig.ok(Show { session }).await.holder.unwrap().live);
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_its_host_has_lost_is_ended_by_a_sync() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.mount(session).await.lease;
    rig.host("a", |host| host.grants.clear());
    assert_eq!(rig.refused(Save { lease }).await, Fenced);
    assert_eq!(rig.refused(Release::new(lease)).await, Fenced);
    assert_eq!(rig.refused(Pause { lease }).await, Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_plain_fork_waits_for_the_holder_and_is_held_once_its_lease_lapses() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await.write("one", 10).await;
    rig.child(session).await;
    assert_eq!(rig.host("a", |host| host.flushes), 1);

    rig.set_health("a", Health::Killed);
    assert_eq!(rig.refused(rig.fork(session, 1)).await, Unavailable);
    assert_eq!(rig.ok(rig.fork(format!("{session}@saved"), 1)).await.position, Position(1));
    sleep(PAST_A_TIMEOUT).await;
    assert_eq!(rig.refused(rig.fork(session, 1)).await, Held);
}

#[tokio::test(start_paused = true)]
async fn nothing_takes_a_plain_session_without_the_writes_of_a_holder_that_is_gone() {
    for health in [Health::Frozen, Health::Killed, Health::Well] {
        let rig = Rig::start().await;
        let base = rig.import(None, &[("readme", 100)]).await;
        let (target, stranger) = (rig.create(base).await, rig.create(base).await);
        let session = rig.child(target).await;
        rig.ok(rig.resume(session, Some("a"))).await;
        rig.set_health("a", health);
        if health == Health::Well {
            rig.host("a", |host| (host.run, host.grants) = (2, Default::default()));
        }
        sleep(PAST_A_TIMEOUT).await;

        let fork = rig.fork(session, 1);
        let list = |at: String| OpenFiles { at: at.parse().unwrap() };
        for refusal in [
            rig.call(fork.clone()).await.unwrap_err(),
            rig.call(rig.spawn(session, 1, &["b"])).await.unwrap_err(),
            rig.call(rig.merge(session, target)).await.unwrap_err(),
            rig.call(rig.merge(session, stranger)).await.unwrap_err(),
            rig.call(list(session.to_string())).await.unwrap_err(),
        ] {
            assert_eq!(refusal.kind, Held, "{refusal}");
            assert!(refusal.hint.unwrap().contains(&format!("{session}@saved")));
        }
        rig.child(format!("{session}@saved")).await;
        rig.ok(list(format!("{session}@saved"))).await;

        rig.ok(rig.resume(session, Some("b"))).await;
        rig.ok(fork).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sync_or_a_pause_ends_a_lapsed_lease_and_names_its_last_saved_position() {
    for (health, pauses) in
        [(Health::Frozen, true), (Health::Killed, true), (Health::Frozen, false)]
    {
        let rig = Rig::start().await;
        let session = rig.session().await;
        let mut mount = rig.mount(session).await;
        mount.write("one", 10).await;
        let (lease, unsaved) = (mount.lease, mount.upload("two", 10).await);
        let save = async || match pauses {
            true => rig.call(Pause { lease }).await.unwrap_err(),
            false => rig.call(Save { lease }).await.unwrap_err(),
        };
        rig.set_health("a", health);
        assert_eq!(save().await.kind, Unavailable);
        sleep(PAST_A_TIMEOUT).await;
        let refusal = save().await;
        assert_eq!((refusal.kind, refusal.position), (Fenced, Some(Position(1))));

        rig.set_health("a", Health::Well);
        rig.restart_server().await;
        assert!(rig.ok(Show { session }).await.holder.is_none());
        assert_eq!(rig.refused(unsaved).await, Fenced);
        rig.write(session, &[("three", 10)]).await;
        assert_eq!(save().await, refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn a_plain_fork_still_asks_a_holder_whose_heartbeats_are_late() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.set_health("a", Health::Late);
    sleep(PAST_A_TIMEOUT).await;
    rig.child(session).await;
    assert_eq!(rig.host("a", |host| host.flushes), 1);

    // Its answer to the flush was a sign of life.
    rig.set_health("a", Health::Frozen);
    assert_eq!(rig.refused(rig.fork(session, 1)).await, Unavailable);
    sleep(PAST_A_TIMEOUT).await;
    assert_eq!(rig.refused(rig.fork(session, 1)).await, Held);
}

#[tokio::test(start_paused = true)]
async fn a_plain_fork_waits_out_the_long_save_of_a_late_holder_that_answers() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.host("a", |host| (host.health, host.flush_time) = (Health::Late, 2 * LEASE_TERM));
    sleep(PAST_A_TIMEOUT).await;
    rig.child(session).await;
    assert_eq!(rig.host("a", |host| host.flushes), 1);
}

#[tokio::test(start_paused = true)]
async fn the_tail_is_bounded_across_generations_and_a_fold_changes_no_answer() {
    let rig = Rig::start().await;
    let mut session = rig.session().await;
    for _ in 0..TAIL_RECORDS_MAX - 2 {
        rig.write(session, &[("file", 10)]).await;
        session = rig.child(session).await;
    }
    let mut mount = rig.mount(session).await;
    mount.write("file", 10).await;
    let fold = mount.folded().await;
    mount.write("other", 10).await;
    let overflow = mount.upload("one too many", 10).await;
    assert_eq!(rig.refused(overflow.clone()).await, Invalid);
    assert_eq!(rig.refused(Append { after: Position(999), ..overflow.clone() }).await, Invalid);

    let before = rig.everything().await;
    rig.ok(fold.clone()).await;
    assert_eq!(rig.everything().await, before);
    mount.append(overflow.change).await;
    assert_eq!(rig.snapshot(rig.head(session).await).await.tail.len(), 2);

    rig.ok(mount.folded().await).await;
    rig.ok(fold).await;
    assert_eq!(rig.snapshot(rig.head(session).await).await.tail.len(), 0, "a late repeat");
}

#[tokio::test(start_paused = true)]
async fn a_session_is_resumed_saved_and_paused_while_its_family_and_its_parent_are_locked() {
    let rig = Rig::start().await;
    let parent = rig.session().await;
    let child = rig.child(parent).await;
    let leader =
        rig.node().leaders().into_iter().find(|leader| leader.shard.id() == child.shard()).unwrap();
    let _parent = forklog_ledger::begin_on(&leader.shard, parent).await.unwrap();
    let _family = forklog_ledger::begin(&leader.shard, parent.family).await.unwrap();
    rig.write(child, &[("file", 10)]).await;
    assert_eq!(rig.head(child).await.position, Position(1));
}

#[tokio::test(start_paused = true)]
async fn retrying_a_resume_does_not_keep_a_dead_hosts_lease_live() {
    for health in [Health::Killed, Health::Frozen] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        let (resume, spawn) = (rig.resume(session, Some("a")), rig.spawn(session, 1, &["a"]));
        let child = rig.ok(spawn.clone()).await.children[0].session;
        rig.ok(resume.clone()).await;
        rig.set_health("a", health);
        let until = Instant::now() + PAST_A_TIMEOUT;
        while Instant::now() < until {
            let retries = tokio::join!(rig.refused(resume.clone()), rig.refused(spawn.clone()));
            assert_eq!(retries, (Unavailable, Unavailable));
            sleep(Duration::from_millis(500)).await;
        }
        for session in [session, child] {
            rig.ok(rig.resume(session, Some("b"))).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_server_answers_no_question() {
    async fn ask<C: Call>(rig: &Rig, session: SessionId, call: C) {
        // Only the store knows of the successor.
        let backend = Backend::new(Env::real(), rig.store.clone(), 1 << 20);
        for id in [BASES_SHARD, session.shard()] {
            Shard::take_over(&backend, id).await.unwrap().resign();
        }
        assert_eq!(rig.refused(call).await, Unavailable, "{}", C::NAME);
        rig.restart_server().await;
    }
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mount = rig.mount(session).await;
    let base = rig.ok(Show { session }).await.base.to_string();
    ask(&rig, session, ShowUnsaved { session }).await;
    ask(&rig, session, Show { session }).await;
    ask(&rig, session, Log { session, from: None, limit: None }).await;
    ask(&rig, session, Graph { session, after: None, limit: None }).await;
    ask(&rig, session, ConfirmLease::new(mount.lease)).await;
    ask(&rig, session, Save { lease: mount.lease }).await;
    ask(&rig, session, Renew { lease: mount.lease }).await;
    ask(&rig, session, KillCommand { lease: mount.lease, key: rig.key() }).await;
    ask(&rig, session, Delete::by_id(session, false)).await;
    ask(&rig, session, rig.resume(session, None)).await;
    ask(&rig, session, ListSessions::default()).await;
    ask(&rig, session, ListBases::default()).await;
    ask(&rig, session, ShowBase { base: base.clone() }).await;
    ask(&rig, session, DeleteBase::of(base)).await;
}

#[tokio::test(start_paused = true)]
async fn a_hosts_fenced_is_passed_on_only_once_the_lease_has_ended_for_every_call() {
    let rig = Rig::start().await;
    let lease = rig.mount(rig.session().await).await.lease;
    rig.ok(KillCommand { lease, key: rig.key() }).await;
    rig.host("a", |host| host.grants.clear());
    assert_eq!(rig.refused(KillCommand { lease, key: rig.key() }).await, Fenced);
    assert_eq!(rig.refused(Renew { lease }).await, Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_host_that_missed_a_takeover_hears_of_it_by_its_next_heartbeat() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.set_health("a", Health::Killed);
    rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await;
    sleep(HEARTBEAT_INTERVAL / 10).await;
    assert_eq!(rig.host("a", |host| host.grants.len()), 1);
    rig.set_health("a", Health::Well);
    sleep(HEARTBEAT_INTERVAL).await;
    assert!(rig.host("a", |host| host.grants.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn a_session_that_lost_its_last_writes_is_held_until_it_is_resumed() {
    for ended_by in ["sync", "pause", "exec", "expiry", "merge", "a takeover that fails"] {
        let rig = Rig::start().await;
        let target = rig.session().await;
        let (session, sibling) = (rig.child(target).await, rig.child(target).await);
        rig.write(sibling, &[("file", 10)]).await;
        let ttl_ms = (ended_by == "expiry").then_some(1000);
        let lease = rig.ok(Resume { ttl_ms, ..rig.resume(session, Some("a")) }).await.lease;
        rig.set_health("a", Health::Killed);
        rig.set_health("b", Health::Broken);
        sleep(PAST_A_TIMEOUT + HEARTBEAT_INTERVAL).await;
        match ended_by {
            "sync" => drop(rig.refused(Save { lease }).await),
            "pause" => drop(rig.refused(Pause { lease }).await),
            "exec" => drop(rig.refused(KillCommand { lease, key: rig.key() }).await),
            "merge" => drop(rig.ok(rig.merge(sibling, session)).await),
            "expiry" => {}
            _ => drop(rig.refused(rig.resume(session, Some("b"))).await),
        }
        rig.set_health("b", Health::Well);
        rig.restart_server().await;
        assert!(rig.ok(Show { session }).await.holder.is_none(), "{ended_by}");

        for refusal in [
            rig.call(rig.fork(session, 1)).await.unwrap_err(),
            rig.call(rig.spawn(session, 1, &["b"])).await.unwrap_err(),
            rig.call(rig.merge(session, target)).await.unwrap_err(),
            rig.call(rig.commit(session, "name")).await.unwrap_err(),
            rig.call(OpenFiles { at: session.to_string().parse().unwrap() }).await.unwrap_err(),
        ] {
            assert_eq!(refusal.kind, Held, "{ended_by}: {refusal}");
            assert!(refusal.hint.unwrap().contains(&format!("{session}@saved")));
        }
        rig.child(rig.child(format!("{session}@saved")).await).await;
        let lease = rig.ok(rig.resume(session, Some("b"))).await.lease;
        rig.ok(Pause { lease }).await;
        rig.child(session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_resume_that_no_host_could_mount_holds_nothing() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    for host in ["a", "b"] {
        rig.set_health(host, Health::Broken);
    }
    assert_eq!(rig.refused(rig.resume(session, None)).await, Internal);
    rig.child(session).await;
}

#[tokio::test(start_paused = true)]
async fn the_lease_of_a_host_that_refuses_lapses_after_its_timeout_and_no_sooner() {
    const SECOND: Duration = Duration::from_secs(1);
    let rig = Rig::start().await;
    let (called, idle) = (rig.session().await, rig.session().await);
    let lease = rig.mount(called).await.lease;
    rig.mount(idle).await;
    let exec = || rig.call(KillCommand { lease, key: rig.key() });
    for _ in 0..5 {
        rig.set_health("a", Health::Refusing);
        let restart = async {
            sleep(SECOND * 9 / 10).await;
            rig.set_health("a", Health::Well);
        };
        assert_eq!(tokio::join!(exec(), restart).0.unwrap_err().kind, Unavailable);
        exec().await.unwrap();
    }

    rig.wires.beat().await;
    rig.set_health("a", Health::Refusing);
    let killed = Instant::now();
    while exec().await.unwrap_err().kind == Unavailable && killed.elapsed() < PAST_A_TIMEOUT {
        sleep(SECOND / 20).await;
    }
    let took = killed.elapsed();
    assert!((TIMED_OUT..TIMED_OUT + SECOND / 4).contains(&took), "{took:?}");
    assert_eq!(exec().await.unwrap_err().kind, Fenced);
    assert_eq!(rig.ok(rig.resume(idle, None)).await.host, "b");
}

#[tokio::test(start_paused = true)]
async fn a_host_whose_heartbeats_arrive_keeps_its_lease_however_long_its_port_refuses() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.mount(session).await.lease;
    rig.set_health("a", Health::Firewalled);
    for _ in 0..20 {
        assert_eq!(rig.refused(Save { lease }).await, Unavailable);
        assert_eq!(rig.refused(rig.resume(session, Some("b"))).await, Held);
        sleep(Duration::from_millis(130)).await;
    }
    rig.set_health("a", Health::Well);
    rig.ok(Save { lease }).await;
}

#[tokio::test(start_paused = true)]
async fn a_resume_that_waits_finds_out_that_the_holder_is_gone() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.mount(session).await;
    rig.set_health("a", Health::Refusing);
    let killed = Instant::now();
    rig.client().resume_when_free(session, Some("any")).await.unwrap();
    assert!(killed.elapsed() < TIMED_OUT + HEARTBEAT_INTERVAL * 3 / 8);
}

#[tokio::test(start_paused = true)]
async fn a_host_that_refuses_connections_keeps_a_lease_under_which_it_saves() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    rig.set_health("a", Health::Refusing);
    for _ in 0..30 {
        mount.write("file", 10).await;
        assert_eq!(rig.refused(rig.resume(session, Some("b"))).await, Held);
        sleep(Duration::from_millis(500)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_waits_for_the_store_and_then_has_the_output_that_came_meanwhile() {
    let rig = Rig::start().await;
    let lease = rig.mount(rig.session().await).await.lease;
    let progress = |output: &[u8], outcome| {
        let stdout = Piece { offset: 0, data_base64: Base64::new(output) };
        ExecProgress {
            started: true,
            stdout,
            stderr: Piece::default(),
            outcome,
            ..Default::default()
        }
    };
    let ended = progress(b"begun, done", Some(ExecOutcome::of_exit(3)));
    for (first, expected) in
        [(progress(b"begun", None), &ended), (progress(b"", None), &progress(b"", None))]
    {
        *rig.wires.shim_replies.lock() = [&ended, &first].map(|it| Exec::WIRE.encode(it)).into();
        let outage = rig.store.outage.write().await;
        let start = rig.ok(forklog_client::Client::exec_call(lease, vec!["true".into()]));
        let recover = async {
            sleep(Duration::from_millis(100)).await;
            drop(outage);
        };
        assert_eq!(tokio::join!(start, recover).0, *expected);
    }
    for (reply, waits) in [(progress(b"begun", None), false), (ended, true)] {
        *rig.wires.shim_replies.lock() = vec![Exec::WIRE.encode(&reply)];
        let outage = rig.store.outage.write().await;
        let read = rig.ok(ReadOutput {
            lease,
            key: rig.key(),
            stdout_offset: 0,
            stderr_offset: 0,
            peek: false,
            reader: None,
            notice: None,
        });
        let mut read = std::pin::pin!(futures::future::maybe_done(read));
        let early = tokio::time::timeout(Duration::from_millis(100), &mut read).await;
        drop(outage);
        read.as_mut().await;
        assert_eq!((early.is_err(), read.take_output()), (waits, Some(reply)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_answers_too_slowly_for_any_probe_keeps_its_leases() {
    let rig = Rig::start().await;
    let lease = rig.mount(rig.session().await).await.lease;
    rig.host("a", |host| (host.health, host.flush_time) = (Health::Overloaded, 3 * LEASE_TERM));
    for _ in 0..5 {
        rig.ok(KillCommand { lease, key: rig.key() }).await;
    }
    rig.ok(Save { lease }).await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_whose_lease_is_ended_before_its_release_is_fenced_as_its_repeats_are() {
    let rig = Rig::start().await;
    let lease = rig.mount(rig.session().await).await.lease;
    let grant = rig.host("a", |host| host.grants[&lease].clone());
    rig.host("a", |host| host.flush_time = Duration::from_millis(30));
    let overtake = async {
        sleep(Duration::from_millis(10)).await;
        rig.ok(Resume { takeover: true, ..rig.resume(lease.session, Some("b")) }).await;
        sleep(Duration::from_millis(10)).await;
        // The host finishes its last save as if the revocation had not reached it yet.
        rig.host("a", |host| host.grants.insert(lease, grant));
    };
    assert_eq!(tokio::join!(rig.refused(Pause { lease }), overtake).0, Fenced);
    assert_eq!(rig.refused(Pause { lease }).await, Fenced);
}
