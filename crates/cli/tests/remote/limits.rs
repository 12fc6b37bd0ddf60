//! A session's limits as its container has them, and the container as Docker would make it.

use crate::common::eventually;
use crate::{cluster, exec, image_session};

/// The quota and the period of time, and the memory, in either version of cgroups.
const READ_LIMITS: &str = "cd /sys/fs/cgroup
    echo $(cat cpu.max cpu/cpu.cfs_quota_us cpu/cpu.cfs_period_us memory.max memory/memory.limit_in_bytes 2>/dev/null)";

#[test]
fn a_container_reads_its_sessions_limits_and_is_held_to_them() {
    let cluster = cluster("--server-arg=--default-cpus=0.5 --server-arg=--default-memory=96m");
    let limits_of =
        |session: &str| cluster.ok(&exec(&cluster.resume(session, ""), "", READ_LIMITS));
    let parent = cluster.ok("create image --memory 64m");
    let changed = cluster.ok(&format!("fork {parent} --cpus 0.1"));
    assert_eq!(limits_of(&cluster.ok("create image")), "50000 100000 100663296");
    assert_eq!(limits_of(&cluster.fork(&parent, 1)[0]), "50000 100000 67108864");
    assert_eq!(limits_of(&cluster.fork(&changed, 1)[0]), "10000 100000 67108864");

    let mount = cluster.resume(&changed, "");
    let spin = "until cat /sys/fs/cgroup/cpu.stat /sys/fs/cgroup/cpu/cpu.stat 2>/dev/null |
        grep -q \"nr_throttled [1-9]\"; do :; done";
    cluster.ok(&exec(&mount, "--time-limit 120", spin));
    let take = |size| format!("exec dd if=/dev/zero of=/dev/null bs={size} count=1");
    cluster.ok(&exec(&mount, "", &take("32M")));
    assert_eq!(cluster.forklog(&exec(&mount, "", &take("80M"))).code, 137);
    let raise = "cd /sys/fs/cgroup; echo 1G > $(ls memory.max memory/memory.limit_in_bytes)";
    assert!(cluster.forklog(&exec(&mount, "", raise)).stderr.contains("Read-only"));
}

#[test]
fn a_session_that_no_host_can_satisfy_is_refused_and_a_smaller_fork_runs() {
    let cluster = cluster("--host-arg=--container-memory-mib=128 --host-arg=--container-cpus=1");
    let session = cluster.ok("create image --cpus 2 --memory 1g --network out");
    let refusal = cluster.refused(&format!("resume {session}"), "invalid");
    assert!(refusal.contains("lacks cpus=2 memory=1GiB network=out,"), "{refusal}");
    let smaller = cluster.ok(&format!("fork {session} --cpus 1 --memory 128m --network none"));
    let mount = cluster.resume(&smaller, "");
    assert_eq!(cluster.ok(&exec(&mount, "", READ_LIMITS)), "100000 100000 134217728");
}

#[test]
fn a_container_has_what_programs_expect_of_dockers() {
    let cluster = cluster("");
    cluster.sh("tar -C image -cf layer.tar .; umoci init --layout oci; umoci new --image oci:v
        umoci raw add-layer --image oci:v layer.tar
        umoci config --image oci:v --config.user ann --config.workingdir /in/no/layer
        forklog import --oci oci --name task");
    let session = cluster.ok("create task");
    let mount = cluster.resume(&session, "");
    for (script, expected) in [
        ("pwd; stat -c %a:%u . ..", "/in/no/layer\n755:0\n755:0"),
        (
            "echo $HOME $HOSTNAME $(hostname) $(cat /etc/hostname)",
            "/home/ann forklog forklog forklog",
        ),
        ("hostname -i; grep -c ip6- /etc/hosts", "127.0.1.1\n5"),
        ("stat -fc %b*%S /dev/shm | bc; stat -fc %t /dev/mqueue", "67108864\n19800202"),
        ("httpd -p 80 >/dev/null 2>&1; netstat -ltn | grep -c :80", "1"),
        ("cat /proc/sys/net/ipv4/ping_group_range", "0\t2147483647"),
        ("grep CapBnd /proc/self/status", "CapBnd:\t00000000a80425fb"),
        ("cat /proc/interrupts /proc/keys; ulimit -s", "8192"),
    ] {
        assert_eq!(cluster.ok(&format!("exec {} -- sh -c '{script}'", mount.lease)), expected);
    }
    // A file in the directory's place must not keep the next container from starting.
    cluster.ok(&format!("exec {} --user 0 -- sh -c 'rm -r /in; touch /in'", mount.lease));
    cluster.pause(&mount);
    cluster.ok(&format!("exec {} --cwd / -- true", cluster.resume(&session, "").lease));
}

#[test]
fn no_cgroup_outlasts_its_lease_whatever_is_killed() {
    let cluster = cluster("");
    // In version 2 the init has a cgroup below its container's.
    let kill_shim = "kill -9 $(ps -o ppid= $(grep -hs . $cgroup/{,cell-init/}cgroup.procs))";
    for ending in [
        "forklog pause $lease".to_owned(),
        format!("{kill_shim}; forklog pause $lease"),
        "forklog cluster kill host-0; forklog cluster restart host-0".to_owned(),
        format!(
            "forklog cluster freeze host-0; {kill_shim}; forklog cluster kill host-0
            while grep -rq --include=cgroup.procs . $cgroup; do sleep 0.05; done
            forklog cluster restart host-0"
        ),
    ] {
        // The limit tells this container's cgroup from those of other tests.
        let bytes = (1 << 30) + (rand::random_range(0..1u64 << 14) << 16);
        let session = cluster.ok(&format!("create image --memory {bytes}"));
        let mount = cluster.resume(&session, "--host host-0");
        cluster.ok(&exec(&mount, "", "true"));
        let cgroup = cluster.sh(&format!(
            "dirname $(find /sys/fs/cgroup -regex '.*/forklog-[^/]*/memory.\\(max\\|limit_in_bytes\\)' |
            xargs grep -slx {bytes})"
        ));
        let (cgroup, lease) = (cgroup.trim(), &mount.lease);
        cluster.sh(&format!("cgroup={cgroup} lease={lease}; {ending}"));
        let find = format!("find /sys/fs/cgroup -name $(basename {cgroup})");
        eventually(&ending, || cluster.try_sh(&find).stdout.is_empty().then_some(()));
    }
}

#[test]
fn the_default_seals_only_new_sessions_of_images_and_forks_inherit_it() {
    let cluster = cluster("");
    let is_sealed = |id: &str| cluster.json(&format!("show {id}"))["limits"]["sealed"] == true;
    let earlier = image_session(&cluster);
    let create = format!("create {}", cluster.json(&format!("show {earlier}"))["base"]);
    cluster.sh("forklog cluster down; forklog cluster up --default-sealed");

    let (sealed, open) = (cluster.ok(&create), cluster.ok(&format!("{create} --no-sealed")));
    assert!(is_sealed(&sealed) && !is_sealed(&open));
    assert!(!is_sealed(&cluster.ok("create image")), "that base is a plain directory");
    assert!(is_sealed(&cluster.ok("create image --sealed")));
    cluster.pause(&cluster.resume(&earlier, ""));
    assert!(!is_sealed(&earlier));

    cluster.sh("forklog cluster down; forklog cluster up --server-arg=--default-cpus=1");
    assert!(!is_sealed(&cluster.ok(&create)));
    let fork = |parent: &str, flags: &str| cluster.ok(&format!("fork {parent} {flags}"));
    assert!(is_sealed(&fork(&sealed, "--cpus 1")) && is_sealed(&fork(&open, "--sealed")));
    assert!(!is_sealed(&fork(&fork(&sealed, "--no-sealed"), "")));
    cluster.refused(&format!("run {sealed} -- true"), "invalid");
    cluster.refused(&format!("{create} --sealed --no-sealed"), "invalid");
}
