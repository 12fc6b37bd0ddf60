//! A remote command under the end of its lease, and under faults that must not disturb it.

use serde_json::json;

use crate::common::{eventually, lease_endings, unique_sleep};
use crate::{cluster, exec, failure, outcome, start};

#[test]
fn every_end_of_a_lease_is_fenced_and_leaves_no_process_and_no_cgroup() {
    let cluster = cluster("");
    for way in 0..4 {
        let mount = cluster.resume(&cluster.session(""), "--host host-0");
        let (sleep, count) = unique_sleep();
        let script = format!("(setsid {sleep} &); touch started; {sleep}");
        let running = start(&cluster, &mount, "", &script);
        eventually("it sleeps", || (cluster.sh(&count) == "2").then_some(()));
        let id = format!("grep -om1 'forklog-l-[^/]*' /proc/$(pgrep -oxf '{sleep}')/cgroup");
        let cgroups =
            format!("find /sys/fs/cgroup -name {} 2>/dev/null | wc -l || true", cluster.sh(&id));
        assert_ne!(cluster.sh(&cgroups), "0");
        cluster.sh(&lease_endings(&mount)[way]);
        let (code, outcome) = outcome(running);
        assert!(code == 125 && outcome["error"]["kind"] == "fenced", "{code} {outcome}");
        for left in [count, cgroups] {
            eventually(&left, || (cluster.sh(&left) == "0").then_some(()));
        }
        assert_eq!(failure(&cluster, &exec(&mount, "", "true")), "fenced");
    }
}

#[test]
fn a_host_that_stays_dead_is_fenced_once_its_lease_lapses() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    let running = start(&cluster, &mount, "--timeout 120", "touch started; sleep 600");
    cluster.ok("cluster kill host-0");
    assert_eq!(outcome(running).1["error"]["kind"], "fenced");
}

#[test]
fn an_upgrade_and_a_dead_server_lose_no_output_and_no_key() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    let script = "echo ran >> log; touch started; i=0; until [ -e go ]; do echo $((i += 1)) | tee -a said; sleep 0.01; done; exit 7";
    let running = start(&cluster, &mount, "--key once --timeout 120 2> heard", script);
    cluster.ok("cluster restart host-0 --keep-mounts");
    cluster.ok(&format!("cluster kill {}", cluster.leader_of(&mount.session)));
    cluster.ok(&exec(&mount, "--timeout 120", "touch go"));
    assert_eq!(outcome(running), (7, json!({ "exit": 7 })));
    cluster.forklog(&exec(&mount, "--key once", script));
    assert_eq!(cluster.within(&mount, "cmp said ~/heard; cat log"), "ran");
}

#[test]
fn a_container_or_a_shim_that_dies_gives_no_exit_code_and_runs_nothing_twice() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let (sleep, count) = unique_sleep();
    let script = format!("echo ran >> log; touch started; exec {sleep}");
    let mut cgroup = String::new();
    // Above a command stand its supervisor, the container's init and the shim.
    for (key, generations) in [("init", 2), ("shim", 3)] {
        let running = start(&cluster, &mount, &format!("--key {key}"), &script);
        eventually("it sleeps", || (cluster.sh(&count) == "1").then_some(()));
        let mut victim = cluster.sh(&format!("pgrep -xf '{sleep}'"));
        cgroup = cluster.sh(&format!("grep -om1 'forklog-l-[^/]*' /proc/{victim}/cgroup"));
        for _ in 0..generations {
            victim = cluster.sh(&format!("ps -o ppid= {victim}"));
        }
        cluster.sh(&format!("kill -KILL {victim}"));
        assert_eq!(outcome(running).1["error"]["kind"], "interrupted");
        let again = exec(&mount, &format!("--key {key}"), &script);
        assert_eq!(failure(&cluster, &again), "interrupted");
    }
    assert_eq!(cluster.within(&mount, "cat log"), "ran\nran");
    eventually("it is gone", || (cluster.sh(&count) == "0").then_some(()));
    cluster.try_sh(&format!("find /sys/fs/cgroup -name {cgroup} -prune -exec rmdir {{}} +"));
}

#[test]
fn an_upgrade_ends_the_container_of_a_lease_that_was_just_ending() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    let (sleep, count) = unique_sleep();
    cluster.ok(&exec(&mount, "", &format!("{sleep} >/dev/null 2>&1 &")));
    eventually("it sleeps", || (cluster.sh(&count) == "1").then_some(()));
    // This is how a host leaves a lease that it has marked, if its program is replaced before the kill.
    cluster.within(&mount, &format!("cd ../../.sandboxes; mv {0} {0}.ending", mount.lease));
    cluster.forklog("cluster restart host-0 --keep-mounts");
    eventually("it is gone", || (cluster.sh(&count) == "0").then_some(()));
}
