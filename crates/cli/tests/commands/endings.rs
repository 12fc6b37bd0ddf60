//! A command that the end of its lease cut short never reports an exit code of its own.

use std::time::Duration;

use serde_json::json;

use crate::common::{Cluster, eventually, lease_endings, unique_sleep};
use crate::{Entered, SMALL, both_users};

#[test]
fn every_end_of_a_lease_is_fenced_and_leaves_no_process() {
    let cluster = Cluster::with(SMALL);
    let base = cluster.base("");
    for (forklog, owner) in both_users(&cluster) {
        for way in 0..4 {
            let session = cluster.ok(&format!("create {base}"));
            let mount = cluster.resume(&session, &format!("--host host-0 {owner}"));
            let (sleep, count) = unique_sleep();
            let script = format!("(setsid {sleep} &); touch started; {sleep}");
            let entered = Entered::start(&cluster, forklog, &mount, "", &script);
            cluster.sh(&lease_endings(&mount)[way]);
            entered.expect_error("fenced");
            eventually("its processes are gone", || (cluster.sh(&count) == "0").then_some(()));
            Entered::spawn(&cluster, forklog, &mount, "", "true").expect_error("fenced");
        }
    }
}

#[test]
fn a_sandbox_ends_with_a_host_that_nobody_restarts() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    let (sleep, count) = unique_sleep();
    cluster.ok(&format!("enter {} -- sh -c '{sleep} &' >/dev/null 2>&1", mount.lease));
    eventually("it runs", || (cluster.sh(&count) == "1").then_some(()));
    cluster.ok("cluster kill host-0");
    eventually("it is gone", || (cluster.sh(&count) == "0").then_some(()));
}

/// `FORKLOG_TEST_RACES` sets the number of commands.
#[test]
fn commands_that_race_the_end_of_their_lease_give_their_true_exit_code_or_none() {
    const AT_ONCE: u64 = 10;
    let races = std::env::var("FORKLOG_TEST_RACES").map_or(120, |count| count.parse().unwrap());
    let cluster = Cluster::with(SMALL);
    let (base, mut fenced) = (cluster.base("echo ok > result"), 0);
    for round in 0..races / AT_ONCE {
        let mount = cluster.resume(&cluster.ok(&format!("create {base}")), "--host host-0");
        let start = |index| {
            // It exits with 1 as soon as the mount fails it, or a child of its own is killed.
            let work = "grep -q ok result && echo $i > own-$$ && sleep 0.005 || exit 1";
            let script = format!("for i in $(seq {}); do {work}; done; exit 7", index * index / 2);
            let flags = if index % 5 == 4 { "--in-place" } else { "" };
            Entered::spawn(&cluster, "forklog", &mount, flags, &script)
        };
        let commands: Vec<_> = (0..AT_ONCE).map(start).collect();
        std::thread::sleep(Duration::from_millis(rand::random_range(0..100)));
        cluster.sh(&lease_endings(&mount)[round as usize % 4]);
        for (code, outcome) in commands.into_iter().map(Entered::outcome) {
            let is_fenced = code == 125 && outcome["error"]["kind"] == "fenced";
            assert!(is_fenced || (code, &outcome["exit"]) == (7, &json!(7)), "{code} {outcome}");
            fenced += u64::from(is_fenced);
        }
    }
    println!("{fenced} of {races} were fenced, and the rest gave their own exit code");
}

#[test]
fn a_pause_saves_after_its_processes_are_gone() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    // It tells the home of each write that has returned, and of any that fails.
    let writer =
        "i=0; while i=$((i + 1)); echo $i >> log; do echo $i >> ~/told; touch started; done
        touch ~/failed";
    let entered = Entered::start(&cluster, "forklog", &mount, "--share ~", writer);
    cluster.pause(&mount);
    entered.expect_error("fenced");
    let last = |script: &str| cluster.sh(&format!("{script} | tail -1")).parse::<u64>().unwrap();
    assert!(last(&format!("forklog cat {} log", mount.session)) >= last("cat told"));
    assert!(!cluster.home().join("failed").exists());
}

#[test]
fn a_stopped_caller_or_init_does_not_hold_up_a_pause() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    let (sleep, _) = unique_sleep();
    let script = format!("echo kept > file; touch started; exec {sleep}");
    let entered = Entered::start(&cluster, "forklog", &mount, "", &script);
    let command = eventually("it sleeps", || {
        cluster.try_sh(&format!("pgrep -xf '{sleep}'")).stdout.trim().parse::<u32>().ok()
    });
    let init = cluster.sh(&format!("pgrep --ns {command} --nslist pid -x forklog-init"));
    let stopped = format!("{init} {}", entered.0.id());
    cluster.sh(&format!("kill -STOP {stopped}"));
    let paused = cluster.forklog(&format!("pause {}", mount.lease));
    cluster.sh(&format!("kill -CONT {stopped}"));
    assert_eq!(paused.code, 0, "{paused}");
    entered.expect_error("fenced");
    assert_eq!(cluster.ok(&format!("cat {} file", mount.session)), "kept");
}

#[test]
fn a_killed_sandbox_is_not_the_commands_failure_and_is_made_again() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    let (sleep, _) = unique_sleep();
    let entered =
        Entered::start(&cluster, "forklog", &mount, "", &format!("touch started; {sleep}"));
    let command = eventually("it sleeps", || {
        cluster.try_sh(&format!("pgrep -xf '{sleep}'")).stdout.trim().parse::<u32>().ok()
    });
    cluster.sh(&format!("kill -KILL $(pgrep --ns {command} --nslist pid -x forklog-init)"));
    entered.expect_error("interrupted");
    assert_eq!(cluster.ok(&format!("enter {} -- echo again", mount.lease)), "again");
}

#[test]
fn one_command_hears_of_a_sandbox_that_was_killed_before_it() {
    let cluster = Cluster::with(SMALL);
    let (lease, (sleep, _)) = (cluster.resume(&cluster.session(""), "").lease, unique_sleep());
    cluster.ok(&format!("enter {lease} -- sh -c '{sleep} > /dev/null 2>&1 &'"));
    let find = || cluster.try_sh(&format!("pgrep -xf '{sleep}'")).stdout.trim().parse::<u32>().ok();
    let service = eventually("it sleeps", find);
    cluster.sh(&format!("kill -KILL $(pgrep --ns {service} --nslist pid -x forklog-init)"));
    eventually("it is dead", || find().is_none().then_some(()));
    assert_eq!(cluster.forklog(&format!("enter {lease} -- true")).code, 125);
    assert_eq!(cluster.ok(&format!("enter {lease} -- echo again")), "again");
}

#[test]
fn a_command_keeps_its_own_exit_code_whatever_that_is() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    for (script, ending) in [
        ("exit 125", json!({ "exit": 125 })),
        ("exit 124", json!({ "exit": 124 })),
        ("exit 143", json!({ "exit": 143 })),
        ("kill -TERM $$", json!({ "exit": 143, "signal": 15 })),
        ("kill -KILL $PPID; sleep 600", json!({ "exit": 137, "signal": 9 })),
        ("kill -STOP $PPID; kill -KILL 1; exit 3", json!({ "exit": 3 })),
        ("echo forged >&3", json!({ "exit": 2 })),
        ("grep -qx 500 /proc/self/oom_score_adj", json!({ "exit": 0 })),
        ("chmod 0 .", json!({ "exit": 0 })),
    ] {
        let (exit, outcome) = Entered::spawn(&cluster, "forklog", &mount, "", script).outcome();
        assert_eq!((&json!(exit), &outcome), (&ending["exit"], &ending), "{script}");
    }
}

#[test]
fn an_upgrade_disturbs_no_command_and_the_new_host_ends_the_sandbox() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    let (sleep, count) = unique_sleep();
    let script = format!(
        "{sleep} & echo kept > /tmp/file; touch started
        until [ -e go ]; do echo more >> log || exit 1; sleep 0.01; done; exit 7"
    );
    let entered = Entered::start(&cluster, "forklog", &mount, "", &script);
    std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| cluster.ok("cluster restart host-0 --keep-mounts"));
        while !upgrade.is_finished() {
            assert_eq!(cluster.ok(&format!("enter {} -- cat /tmp/file", mount.lease)), "kept");
        }
    });
    cluster.within(&mount, "touch go");
    assert_eq!(entered.outcome(), (7, json!({ "exit": 7 })));
    assert_eq!(cluster.sh(&count), "1");
    cluster.pause(&mount);
    eventually("its processes are gone", || (cluster.sh(&count) == "0").then_some(()));
}

#[test]
fn inside_a_sandbox_sync_saves_with_no_token_and_pause_is_refused() {
    let cluster = Cluster::with(SMALL);
    for (forklog, owner) in both_users(&cluster) {
        let mount = cluster.resume(&cluster.session(""), &format!("--fsync background {owner}"));
        let enter = format!("{forklog} enter {} --", mount.path.display());
        let saved = cluster.sh(&format!("{enter} sh -c 'echo kept > file; ~/forklog sync'"));
        assert_eq!(cluster.ok(&format!("cat {saved} file")), "kept");
        for nested in ["pause", "enter . -- true"] {
            let refused = cluster.try_sh(&format!("{enter} env -i ~/forklog {nested}"));
            assert!(refused.code == 3 && refused.stderr.contains("--in-place"), "{refused}");
        }
    }
}
