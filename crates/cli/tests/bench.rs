//! Each benchmark at its small scale. A benchmark fails by itself on a wrong answer, and no test
//! looks at how long anything took.

mod common;

use common::Shell;
use serde_json::Value;

fn bench(line: &str) -> Value {
    let report = Shell::new().json(&format!("bench {line} --scale small --seed 7"));
    let goals = report["goals"].as_array().unwrap();
    assert!(!goals.is_empty());
    for goal in goals {
        let is_whole = goal["name"].is_string() && goal["goal"].is_number();
        assert!(is_whole && goal["value"].is_number() && goal["met"].is_boolean(), "{goal}");
    }
    report
}

#[test]
fn every_child_of_every_storm_gets_ready() {
    // Only root can mount the baseline's overlays.
    let (flags, storms) =
        if rustix::process::geteuid().is_root() { ("--erofs", 17) } else { ("--no-baseline", 8) };
    let report = bench(&format!("storm --gap 0 {flags}"));
    let ready = report["storms"].as_array().unwrap().iter().map(|it| &it["fork_to_ready"]["count"]);
    assert_eq!(Vec::from_iter(ready), vec![32; storms]);
}

#[test]
fn simulated_hosts_serve_a_storm() {
    assert_eq!(bench("scale --stored 100")["resumes"], 800);
}

#[test]
fn simulated_hosts_keep_every_save_through_a_restart_of_all_servers() {
    assert_eq!(bench("recovery --faults restart")["sessions_read_back"], 600);
}

#[test]
fn simulated_hosts_keep_every_save_through_one_fault_after_another() {
    let report = bench("recovery --share 500");
    assert_eq!(report["sessions_read_back"], 240);
    assert_eq!(report["hosts: takeovers"], 80);
    assert!(report["zone: takeovers"].as_u64().unwrap() >= 80, "{report}");
}

#[test]
fn each_kind_of_call_is_answered_and_costed_over_tls() {
    let calls = ["save", "sync", "exec", "turn", "show", "takeover", "spawn"];
    let report = Shell::new().json(&format!("bench cpu --seed 7 --calls {}", calls.join(",")));
    for call in calls {
        assert!(report[call]["each"]["server_us"].is_number(), "{report}");
        assert!(report[call]["seconds"]["count"].as_u64().unwrap() > 0, "{report}");
    }
    assert_eq!(report["takeover"]["seconds"]["count"], 200);
}

#[test]
fn a_large_family_keeps_every_write_through_a_failover_and_a_collection() {
    let report = bench("search --profile none");
    assert_eq!(report["saves after the failover"]["count"], 48);
}

#[test]
fn every_server_hears_of_every_idle_host() {
    assert_eq!(bench("idle")["hosts"], 100);
}

#[test]
fn an_imported_base_exports_as_it_was() {
    assert_eq!(bench("import")["import"]["count"], 3);
}

#[test]
fn old_forks_outlive_their_collected_ancestors() {
    assert!(bench("ancestry --profile none")["old_forks_checked"].as_u64().unwrap() > 3);
}

#[test]
fn collection_frees_what_rollouts_leave_behind() {
    let report = bench("cost --profile none --steps 1");
    let goals = report["goals"].as_array().unwrap().iter();
    let of_space = goals.filter(|goal| goal["name"].as_str().unwrap().contains("bytes"));
    assert_eq!(Vec::from_iter(of_space.map(|goal| &goal["met"])), [true; 3], "{report}");
}

#[test]
fn tools_give_the_local_disks_answers() {
    let flags = if rustix::process::geteuid().is_root() { "" } else { "--no-baseline" };
    let report = bench(&format!("tools --profile none {flags}"));
    assert_eq!(report["cargo build, again"]["forklog"]["count"], 1);
    assert_eq!(report["episode, 3 at once"]["forklog"]["count"], 3);
}

#[test]
fn large_merges_all_apply_beside_a_session_that_saves() {
    assert_eq!(bench("merge-large --profile none")["merges"]["count"], 16);
}

#[test]
fn idle_mounts_keep_their_own_files() {
    assert_eq!(bench("density --profile none")["mounts"], 30);
}

#[test]
fn a_neighbour_works_beside_sessions_that_never_pause() {
    assert_eq!(bench("fairness --profile none")["their fsync, beside a writer"]["count"], 5);
}

#[test]
fn everything_is_read_and_saved_under_each_of_the_stores_limits() {
    assert_eq!(bench("overload --profile none")["goals"].as_array().unwrap().len(), 12);
}

#[test]
fn every_turn_is_saved_and_every_transfer_comes_back_whole() {
    assert_eq!(bench("turn --profile none")["busy"]["count"], 19);
    assert_eq!(bench("transfer --profile none")["goals"].as_array().unwrap().len(), 8);
}
