//! `syncfs` saves, and a host that could not hear it runs only when told to.

mod common;

use common::{Cluster, Shell};

/// Root of a user namespace can mount, and no kernel lets it hear `syncfs`.
const UNPRIVILEGED: &str = "unshare --user --map-root-user --mount";

#[test]
fn a_cluster_that_would_not_hear_syncfs_starts_only_with_the_flag() {
    let shell = Shell::new();
    let trial = r#"
        forklog cluster up --servers 1 --hosts 1 || echo exit $?
        test ! -e cluster
        forklog cluster up --servers 1 --hosts 1 --allow-unheard-syncfs >/dev/null
        forklog cluster restart host-0
        mkdir tree; echo mounted > tree/file
        forklog run $(forklog create $(forklog import tree)) -- cat file
        forklog cluster down --purge >/dev/null"#;
    let output = shell.try_sh(&format!("{UNPRIVILEGED} bash -ec '{trial}'"));
    assert_eq!(output.stdout, "exit 2\nmounted\n", "{output}");
    for said in ["cannot run safely", "--allow-unheard-syncfs"] {
        assert!(output.stderr.contains(said), "{output}");
    }
}

#[test]
fn an_ordinary_user_can_run_the_demo_and_a_cluster_with_the_flag() {
    let shell = Shell::new();
    let become_nobody = match rustix::process::geteuid().is_root() {
        true => "chown 65534 own; setpriv --reuid 65534 --regid 65534 --clear-groups",
        false => "",
    };
    let trial = r#"
        cd own; export PATH=$PWD:$PATH HOME=$PWD TMPDIR=$PWD FORKLOG_CLUSTER=$PWD/cluster
        trap "forklog cluster down --purge" EXIT
        forklog demo >/dev/null
        forklog cluster up || echo exit $?
        forklog cluster up --allow-unheard-syncfs >/dev/null
        mkdir tree; forklog run $(forklog create $(forklog import tree)) -- pwd"#;
    let script =
        format!("mkdir own; cp $(command -v forklog) own; {become_nobody} bash -ec '{trial}'");
    assert_eq!(shell.sh(&script), "exit 2\n/workspace");
}

#[test]
fn a_doorbell_saves_through_an_upgrade_and_does_not_outlast_its_host() {
    if !rustix::process::geteuid().is_root() {
        let refused =
            Shell::new().refused("cluster up --host-arg=--hear-syncfs-by-doorbell", "invalid");
        return assert!(refused.contains("syncfs"), "{refused}");
    }
    let cluster =
        Cluster::on_stand_in("--servers 1 --hosts 1 --host-arg=--hear-syncfs-by-doorbell");
    let mount = cluster.resume(&cluster.session(""), "");
    let saved = format!("forklog cat {}@saved count", mount.session);
    let work = format!(
        "exec 3< .
        while [ ! -e ~/upgraded ]; do echo $((++n)) > count; sync -f .; [ $({saved}) = $n ]; done &
        for it in 1 2 3; do forklog cluster restart host-0 --keep-mounts; done
        touch ~/upgraded; wait $!
        echo last > count; sync -f .; echo unsaved > other; forklog cluster kill host-0
        cd; python3 -c 'import ctypes; print(ctypes.CDLL(None).syncfs(3))'; {saved}"
    );
    assert_eq!(cluster.within(&mount, &work), "-1\nlast");
}
