//! A host in the namespaces that a container gives it. These tests need root.

mod common;

use common::{Cluster, Shell};

#[test]
fn a_host_makes_the_nodes_of_its_loop_devices() {
    let trial = r#"
        mkdir dev; cp -a /dev/{null,zero,urandom,fuse,loop-control} dev
        mount -t tmpfs -o mode=755 dev /dev; cp -a dev/* /dev
        mkdir tree
        for kind in "" --host-arg=--hear-syncfs-by-doorbell; do
            forklog cluster up --servers 1 --hosts 1 $kind >/dev/null
            trap "forklog cluster down --purge >/dev/null" EXIT
            base=$(forklog import tree)
            for n in {1..12}; do
                session=$(forklog create $base); path=$(forklog resume $session)
                echo -n "$n " > $path/file; sync -f $path; forklog cat $session@saved file
            done
            forklog cluster down --purge >/dev/null; trap - EXIT
        done"#;
    let counted = Shell::new().sh(&format!("unshare --mount bash -ec '{trial}'"));
    assert_eq!(counted.trim(), ["1 2 3 4 5 6 7 8 9 10 11 12"; 2].join(" "));
}

#[test]
fn a_handled_signal_does_not_interrupt_a_program_that_the_host_cannot_see() {
    let shell = Shell::new();
    let program = "
import ctypes, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
file = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
results = {(os.write(file, b'.'), ctypes.CDLL(None).fsync(file)) for _ in range(10)}
signal.setitimer(signal.ITIMER_REAL, 0)
print(results)";
    std::fs::write(shell.home().join("program.py"), program).unwrap();
    let script = r#"
        mkdir tree; mkfifo mounted finished
        unshare --pid --fork --kill-child --mount-proc bash -ec '
            exec 3> mounted
            forklog cluster up --servers 1 --hosts 1 --profile s3 >/dev/null 3>&-
            forklog resume $(forklog create $(forklog import tree)) >&3
            read < finished; forklog cluster down --purge >/dev/null' &
        read path < mounted
        python3 program.py /proc/$!/root$path/file || true
        echo > finished; wait $!"#;
    assert_eq!(shell.sh(script), "{(1, 0)}");
}

#[test]
fn the_udev_rule_names_the_backing_file_of_each_kind_of_mount() {
    let rules = include_str!("../../../packaging/59-forklog.rules");
    let patterns = rules.split(r#"ATTR{loop/backing_file}==""#).skip(1);
    let patterns = Vec::from_iter(patterns.filter_map(|rest| rest.split('"').next())).join("|");
    for kind in ["", "--host-arg=--hear-syncfs-by-doorbell"] {
        let cluster = Cluster::on_stand_in(&format!("--servers 1 --hosts 1 {kind}"));
        let mount = cluster.resume(&cluster.session(""), "");
        // A kernel that passes `syncfs` on to any mount needs no device.
        let check = format!(
            r#"source=$(findmnt -no SOURCE -T .); [ $source != forklog ] || {{ echo unprobed; exit; }}
            case "$(cat /sys/block/${{source#/dev/}}/loop/backing_file)" in {patterns}) echo unprobed; esac"#
        );
        assert_eq!(cluster.within(&mount, &check), "unprobed", "{kind}");
    }
}
