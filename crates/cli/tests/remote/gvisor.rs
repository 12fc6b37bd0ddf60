//! Where gVisor differs from Linux. These tests always use it.

use serde_json::{Value, json};

use crate::common::{Cluster, Mount, eventually, lease_endings, unmeasured};
use crate::{cluster_on, exec, outcome, start};

/// A pattern for the machine's processes of the lease's container.
fn sandbox_of(cluster: &Cluster, mount: &Mount) -> String {
    let tag = blake3::hash(mount.path.ancestors().nth(2).unwrap().as_os_str().as_encoded_bytes());
    let pattern = format!("'^runsc-.* forklog-{}-{}'", mount.lease, &tag.to_hex()[..12]);
    assert_ne!(cluster.sh(&format!("pgrep -cf {pattern}")), "0");
    pattern
}

#[test]
fn a_container_that_dies_says_whose_doing_that_was_and_is_made_again() {
    let cluster = cluster_on(
        "runsc",
        "--host-arg=--container-memory-mib=512 --host-arg=--container-processes=256",
    );
    let mount = cluster.resume(&cluster.session(""), "");
    let ending = |script| -> Value {
        unmeasured(cluster.forklog(&format!("--json {}", exec(&mount, "", script))).json())
    };
    assert_eq!(ending("dmesg | grep -q gVisor"), json!({ "exit": 0 }));
    assert_eq!(ending("kill -9 1; sleep 1; kill -9 $$"), json!({ "exit": 137, "signal": 9 }));
    assert_eq!(
        ending("dd if=/dev/zero of=/dev/null bs=1G count=1"),
        json!({ "exit": 137, "signal": 9, "out_of_memory": true })
    );
    let forks = ending("while :; do sleep 600 & done");
    assert!(forks["exit"].is_u64(), "{forks}");
    ending("kill -9 -1");
    let running = start(&cluster, &mount, "", "touch started; sleep 600");
    cluster.sh(&format!("kill -KILL $(pgrep -f {})", sandbox_of(&cluster, &mount)));
    assert_eq!(outcome(running).1["error"]["kind"], "interrupted");
    assert_eq!(ending("true"), json!({ "exit": 0 }));
}

#[test]
fn every_end_of_a_lease_is_fenced_and_leaves_no_process() {
    let cluster = cluster_on("runsc", "");
    for way in 0..4 {
        let mount = cluster.resume(&cluster.session(""), "--host host-0");
        let running = start(&cluster, &mount, "", "touch started; sleep 600");
        let count = format!("pgrep -cf {} || true", sandbox_of(&cluster, &mount));
        cluster.sh(&lease_endings(&mount)[way]);
        assert_eq!(outcome(running).1["error"]["kind"], "fenced");
        eventually("all are gone", || (cluster.sh(&count) == "0").then_some(()));
    }
}

#[test]
fn a_root_that_is_the_workspace_is_not_hidden_behind_a_cache() {
    let cluster = cluster_on("runsc", "");
    let mount = cluster.resume(&crate::image_session(&cluster), "");
    let run = |script: &str| cluster.ok(&format!("exec {} -- sh -c '{script}'", mount.lease));
    run(
        "echo old > /file; cat /file /new || true; exec 3> /open; echo written >&3; sleep 600 >&3 2>&3 &",
    );
    cluster.sh(&format!(
        "echo put > put; for to in file new; do forklog put {} put $to; done",
        mount.lease
    ));
    assert_eq!(run("cat /file /new"), "put\nput");
    assert_eq!(cluster.ok(&format!("cat {} open", mount.session)), "written");
}
