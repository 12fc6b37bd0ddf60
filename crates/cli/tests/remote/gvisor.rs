//! Where gVisor differs from Linux. These tests always use it.

use serde_json::{Value, json};

use crate::common::{Cluster, Mount, Shell, eventually, lease_endings, unmeasured};
use crate::{ROOT_FILES, cluster_on, exec, outcome, start};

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

#[test]
fn sync_saves_a_workspace_in_which_no_file_is_open() {
    let cluster = cluster_on("runsc", "");
    let mount = cluster.resume(&cluster.session("touch draft junk"), "--host host-0");
    let run = exec(&mount, "", "mv draft report; rm junk; mkdir done; sync");
    cluster.sh(&format!("forklog {run}; forklog cluster kill host-0"));
    let resumed = cluster.resume(&mount.session, "--host host-1 --takeover");
    assert_eq!(cluster.within(&resumed, "ls"), "done\nreport");
}

#[test]
fn a_tmp_that_is_a_link_is_saved() {
    let cluster = cluster_on("runsc", "");
    cluster.sh("cd image; mkdir var; mv tmp var; ln -s var/tmp tmp");
    let mount = cluster.resume(&crate::image_session(&cluster), "");
    cluster.ok(&format!("exec {} -- sh -c 'echo kept > /tmp/file'", mount.lease));
    assert_eq!(cluster.ok(&format!("cat {} var/tmp/file", mount.session)), "kept");
}

#[test]
fn the_machines_null_device_keeps_its_owner() {
    let shell = Shell::new();
    // The device is the test's own, so that a failure does no harm.
    let script = format!(
        "mkdir devices; mount -t tmpfs devices devices; mknod -m 666 devices/null c 1 3
        mount --bind devices/null /dev/null; umount -l devices; exec < /dev/null
        trap 'forklog cluster down --purge >&2' EXIT
        forklog cluster up --servers 1 --hosts 1 --runtime runsc >&2; stat -c %u:%g /dev/null
        mkdir empty image; (cd image; {ROOT_FILES}); forklog import image --name image >&2
        lease=$(forklog --json resume $(forklog create $(forklog import empty)) | jq -r .lease)
        forklog exec $lease --image image -- true; stat -c %u:%g /dev/null"
    );
    std::fs::write(shell.home().join("script"), script).unwrap();
    assert_eq!(shell.sh("unshare --mount bash -e script"), "0:0\n0:0");
}
