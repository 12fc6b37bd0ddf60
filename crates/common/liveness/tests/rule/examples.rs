//! One test for each clause of the rule.

use std::time::Duration;

use forklog_liveness::{Lapse, ProbeOutcome, Status};

use crate::rig::{RUN, Rig, SECOND, STEP, sign};

const HOUR: Duration = Duration::from_secs(3600);

fn just_heard() -> Rig {
    let mut rig = Rig::new();
    rig.heartbeat(sign(0, 3));
    rig
}

#[track_caller]
fn assert_silent_after(rig: &mut Rig, least: Duration) {
    let (lapse, took) = rig.run(2 * HOUR).expect("the host is dead");
    assert_eq!(lapse, Lapse::Silent);
    assert!((least..least + SECOND / 2).contains(&took), "{took:?}");
}

#[test]
fn a_refusal_counts_for_no_more_than_silence() {
    for outcome in [ProbeOutcome::Failed, ProbeOutcome::Unanswered] {
        assert_silent_after(&mut Rig { probes_end: outcome, ..just_heard() }, 11 * SECOND);
    }
}

#[test]
fn the_timeout_counts_from_when_the_next_sign_was_due() {
    let mut rig = Rig::new();
    rig.heartbeat(sign(0, 12));
    assert_silent_after(&mut rig, 20 * SECOND);
}

#[test]
fn each_lease_of_a_host_has_its_own_timeout() {
    let mut rig = just_heard();
    rig.detector.watch(rig.now, RUN, HOUR);
    assert_silent_after(&mut rig, 11 * SECOND);
    assert!(!rig.detector.is_dead(rig.now, RUN), "its signs are still needed");
    let spent = rig.now - rig.claimed.unwrap();
    rig.timeout = HOUR;
    assert_silent_after(&mut rig, HOUR + 3 * SECOND - spent);
}

#[test]
fn an_outage_of_the_store_does_not_count_and_is_followed_by_a_whole_timeout() {
    let mut rig = just_heard();
    assert_eq!(rig.run(9 * SECOND), None);
    rig.store_delay = None;
    assert_eq!(rig.run(HOUR), None);
    rig.store_delay = Some(STEP);
    assert_eq!(rig.run(8 * SECOND), None);
    assert!(rig.run(2 * SECOND).is_some());
}

#[test]
fn a_check_that_waits_out_an_outage_is_followed_by_a_whole_timeout_too() {
    for overdue in 0..7 {
        let mut rig = just_heard();
        assert_eq!(rig.run((3 + overdue) * SECOND - STEP), None);
        rig.store_delay = Some(4 * SECOND);
        assert_eq!(rig.run(SECOND), None);
        rig.store_delay = Some(STEP);
        assert_eq!(rig.run(3 * SECOND + 8 * SECOND), None);
        assert!(rig.run(2 * SECOND).is_some());
    }
}

#[test]
fn a_woken_server_asks_its_peers_once_its_own_last_sign_is_a_timeout_overdue() {
    let mut rig = just_heard();
    assert_eq!(rig.run(5 * SECOND), None);
    rig.now += 4 * SECOND;
    assert!(!rig.assess().probes.peers);
    rig.detector.on_peer_verdict(rig.now, RUN, rig.timeout);
    assert_eq!(rig.run(2 * SECOND), None);
    assert!(rig.assess().probes.peers);
    rig.detector.on_peer_verdict(rig.now, RUN, rig.timeout);
    assert_silent_after(&mut rig, Duration::ZERO);
}

#[test]
fn a_short_outage_does_not_start_a_long_timeout_again() {
    let mut rig = Rig { timeout: 60 * SECOND, ..just_heard() };
    assert_eq!(rig.run(30 * SECOND - STEP), None);
    rig.store_delay = None;
    assert_eq!(rig.run(5 * SECOND), None);
    rig.store_delay = Some(STEP);
    assert_eq!(rig.run(32 * SECOND), None);
    assert!(rig.run(2 * SECOND).is_some());
}

#[test]
fn a_slow_store_gives_the_host_as_much_longer() {
    let mut rig = Rig { store_delay: Some(4 * SECOND), ..just_heard() };
    assert_eq!(rig.run(43 * SECOND), None);
    assert!(rig.run(10 * SECOND).is_some());
}

#[test]
fn a_server_counts_nothing_while_it_is_frozen_or_no_member() {
    let mut frozen = just_heard();
    assert_eq!(frozen.run(10 * SECOND), None);
    frozen.now += HOUR;
    assert_eq!(frozen.run(11 * SECOND), None);
    assert!(frozen.run(SECOND).is_some());

    let mut dropped = Rig { is_member: false, ..just_heard() };
    assert_eq!(dropped.run(HOUR), None);
    dropped.is_member = true;
    assert_silent_after(&mut dropped, 11 * SECOND);
}

#[test]
fn a_heartbeat_that_is_handed_back_is_no_sign_of_life() {
    let mut rig = just_heard();
    assert_eq!(rig.run(10 * SECOND), None);
    rig.detector.on_heartbeat(rig.now, sign(0, 3));
    assert_silent_after(&mut rig, SECOND);
}

#[test]
fn a_sign_counts_although_a_heartbeat_has_overtaken_it() {
    let mut rig = Rig::new();
    rig.heartbeat(sign(5, 3));
    assert_eq!(rig.run(6 * SECOND), None);
    rig.stored = Some(sign(4, 3));
    assert_eq!(rig.run(11 * SECOND), None);
}

#[test]
fn a_host_that_was_found_dead_is_live_again_once_it_stores_a_sign() {
    let mut rig = just_heard();
    assert_silent_after(&mut rig, 11 * SECOND);
    rig.stored = Some(sign(1, 3));
    rig.now += 3 * SECOND;
    assert_eq!(rig.assess().status, Status::Suspect(Lapse::Silent));
    assert_eq!(rig.run(10 * SECOND), None);
}

#[test]
fn the_store_is_left_alone_while_a_host_is_heard_and_soon_after_it_is_found_dead() {
    let mut rig = Rig::new();
    for sequence in 0..100 {
        rig.heartbeat(sign(sequence, 3));
        assert_eq!(rig.run(2 * SECOND), None);
    }
    assert_eq!(rig.store_writes, 0);
    (0..20 * 3600).for_each(|_| _ = rig.step());
    assert!(rig.store_writes <= 17, "{}", rig.store_writes);
}

#[test]
fn a_forgotten_host_is_still_dead() {
    let mut rig = just_heard();
    (0..20 * 60).for_each(|_| _ = rig.step());
    for _ in 0..3600 {
        rig.now += SECOND;
        rig.detector.tick(rig.now, true);
    }
    assert!(!rig.detector.is_dead(rig.now, RUN), "it has been forgotten");
    assert_silent_after(&mut rig, Duration::ZERO);
}

#[test]
fn only_the_answer_of_a_new_run_shows_a_restart() {
    let mut rig = just_heard();
    let namesake = rig.assess_with(|lease| lease.has_namesake = true);
    assert_eq!((namesake.status, namesake.probes.host), (Status::Live, true));

    let (asked, address) = (rig.now + STEP, rig.host.address.clone());
    rig.now += SECOND;
    rig.detector.on_answer(rig.now, &address, RUN + 1, asked);
    assert_eq!(rig.assess().status, Status::Lapsed(Lapse::Restarted));

    // This is either a late heartbeat, or the answer came from a stranger. Only a probe can tell.
    rig.heartbeat(sign(1, 3));
    let doubt = rig.assess();
    assert_eq!((doubt.status, doubt.probes.host), (Status::Live, true));
    assert!(rig.detector.has_successor(&rig.host));
}

#[test]
fn the_answer_of_an_earlier_run_shows_no_restart() {
    let mut rig = Rig::new();
    let (asked, address) = (rig.now, rig.host.address.clone());
    rig.now += SECOND;
    rig.heartbeat(sign(0, 3));
    rig.detector.on_answer(rig.now, &address, RUN - 1, asked);
    assert_eq!(rig.assess().status, Status::Live);
    assert!(!rig.detector.has_successor(&rig.host));
}

/// This server was cut off while the host restarted and another leader granted the lease.
#[test]
fn an_answer_from_before_a_leader_took_office_shows_no_restart() {
    let mut rig = Rig::new();
    let address = rig.host.address.clone();
    rig.detector.on_answer(rig.now, &address, RUN - 1, rig.now);
    rig.now += SECOND;
    let now = rig.now;
    let doubt = rig.assess_with(|lease| lease.led_since = now);
    assert_eq!((doubt.status, doubt.probes.host), (Status::Live, true));
}

#[test]
fn a_lease_that_a_live_host_leaves_out_lapses_after_a_term_whatever_its_timeout() {
    let mut rig = Rig { timeout: HOUR, ..just_heard() };
    for sequence in 1..4 {
        assert_eq!(rig.run(2 * SECOND), None);
        rig.detector.on_heartbeat(rig.now, sign(sequence, 3));
    }
    assert_eq!(rig.run(2 * SECOND), Some((Lapse::Unclaimed, SECOND + STEP)));
    assert_eq!(rig.assess_with(|lease| lease.is_being_offered = true).status, Status::Live);
}

#[test]
fn one_late_heartbeat_from_before_a_mount_does_not_disown_it() {
    let mut rig = just_heard();
    assert_eq!(rig.run(9 * SECOND), None);
    rig.detector.on_heartbeat(rig.now, sign(1, 3));
    assert_eq!(rig.run(10 * SECOND), None);
}

#[test]
fn old_heartbeats_do_not_disown_a_lease_whose_claims_have_been_forgotten() {
    let mut rig = Rig { timeout: HOUR, ..Rig::new() };
    for sequence in 0..5 {
        rig.heartbeat(sign(sequence, 3));
        assert_eq!(rig.run(2 * SECOND), None);
    }
    assert_eq!(rig.run(60 * SECOND), None);
    rig.claimed = None;
    assert_eq!(rig.run(60 * SECOND), None);
}

#[test]
fn a_new_server_takes_a_peers_word_only_for_that_timeout_and_until_it_hears_the_host() {
    let mut rig = Rig::new();
    assert!(rig.assess().probes.peers);
    rig.detector.on_peer_verdict(rig.now, RUN, rig.timeout);
    assert_eq!(rig.assess_with(|lease| lease.timeout = HOUR).status, Status::Live);
    assert_silent_after(&mut rig, Duration::ZERO);
    rig.detector.on_call(rig.now, RUN);
    assert_eq!(rig.assess().status, Status::Live);
}
