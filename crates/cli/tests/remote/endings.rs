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
        let script = format!(
            "grep -om1 \"forklog-l-[^/]*\" /proc/self/cgroup > id; (setsid {sleep} &); touch started; {sleep}"
        );
        let running = start(&cluster, &mount, "", &script);
        let cgroups = format!(
            "find /sys/fs/cgroup -name {} 2>/dev/null | wc -l || true",
            cluster.within(&mount, "cat id")
        );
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
    assert_eq!(failure(&cluster, &exec(&mount, "", "kill 1; sleep 600")), "internal");

    let (sleep, count) = unique_sleep();
    let script = format!("echo ran >> log; touch started; exec {sleep}");
    let running = start(&cluster, &mount, "--key once", &script);
    eventually("it sleeps", || (cluster.sh(&count) == "1").then_some(()));
    let cgroup =
        cluster.sh(&format!("grep -om1 'forklog-l-[^/]*' /proc/$(pgrep -xf '{sleep}')/cgroup"));
    cluster.sh(&format!("kill -KILL $(ps -o ppid= $(pgrep -xf '{sleep}'))"));
    assert_eq!(outcome(running).1["error"]["kind"], "internal");
    assert_eq!(failure(&cluster, &exec(&mount, "--key once", &script)), "internal");
    assert_eq!(cluster.within(&mount, "cat log"), "ran");
    eventually("it is gone", || (cluster.sh(&count) == "0").then_some(()));
    cluster.try_sh(&format!("find /sys/fs/cgroup -name {cgroup} -prune -exec rmdir {{}} +"));
}
