//! No write outside the workspace reaches the machine, unless the caller shared its path.

use std::path::Path;

use serde_json::json;

use crate::common::Cluster;
use crate::{SMALL, both_users, is_root, machine_dir};

#[test]
fn a_write_to_the_machine_is_refused_and_no_mount_changes_that() {
    let cluster = Cluster::with(SMALL);
    let machine = machine_dir();
    let dir = machine.path().display();
    cluster.sh(&format!("cd {dir}; echo old > file; chmod 666 file"));
    let attempts = format!(
        "mkdir -p /tmp/bind; mount --bind {dir} /tmp/bind
        for it in / $(findmnt -nro TARGET -T {dir}) /tmp/bind; do
            mount -o remount,bind,rw $it
        done 2>/dev/null
        echo new >> {dir}/file; echo new >> /tmp/bind/file; touch {dir}/new; chmod 0 {dir}/file"
    );
    std::fs::write(cluster.home().join("attempts"), attempts).unwrap();
    let mut callers = both_users(&cluster).to_vec();
    callers.extend(is_root().then_some(("setpriv --bounding-set -sys_admin forklog", "")));
    for (forklog, owner) in callers {
        let path = cluster.resume(&cluster.session(""), owner).path;
        for shell in ["sh", "unshare -Urm sh"] {
            let enter = format!("{forklog} enter {} -- {shell} ~/attempts", path.display());
            let refused = cluster.try_sh(&enter);
            assert!(refused.stderr.contains("new': Read-only file system"), "{enter}\n{refused}");
        }
    }
    assert_eq!(cluster.sh(&format!("cd {dir}; ls; cat file; stat -c %a file")), "file\nold\n666");
}

#[test]
fn only_the_leases_own_mounts_are_writable() {
    let cluster = Cluster::with(SMALL);
    let name = forklog_client::fresh_key();
    let session = cluster.ok(&format!("create $(mkdir tree; forklog import tree --at /{name})"));
    let writable = r#"
import os
paths = {line.split()[4] for line in open("/proc/self/mountinfo")}
print(*sorted(it for it in paths if os.path.exists(it) and not os.statvfs(it).f_flag & os.ST_RDONLY))"#;
    std::fs::write(cluster.home().join("writable.py"), writable).unwrap();
    // The ordinary user goes first, while the machine lacks the fixed path.
    for (forklog, owner) in both_users(&cluster).into_iter().rev() {
        let mount = cluster.resume(&session, owner);
        let enter = format!("{forklog} enter {} --", mount.path.display());
        let seen = cluster.sh(&format!("{enter} /usr/bin/python3 ~/writable.py"));
        let own = ["/dev/pts", "/dev/shm", "/proc", "/run", "/run/.layers", "/tmp", "/var/tmp"];
        let is_own = |it: &&str| own.contains(it) || Path::new(it).starts_with(cluster.home());
        let rest: Vec<_> = seen.split(' ').filter(|it| !is_own(it)).collect();
        assert_eq!(rest, [format!("/{name}")], "{forklog}");
        if is_root() && forklog == "forklog" {
            let found = cluster.sh(&format!("{enter} find / -xdev -maxdepth 2 -path /etc/passwd"));
            assert_eq!(found, "/etc/passwd");
            cluster.sh(&format!("{enter} test ! -w /proc/sys/vm/swappiness; rmdir /{name}"));
        }
        cluster.pause(&mount);
    }
}

#[test]
fn a_person_whose_command_fails_is_told_of_the_rule() {
    let cluster = Cluster::with(SMALL);
    let run = format!("forklog run {} -- touch /usr/new", cluster.session(""));
    let on_terminal = cluster.try_sh(&format!("script -qec '{run}' /dev/null"));
    assert!(
        on_terminal.code == 1 && on_terminal.stdout.contains("--private PATH"),
        "{on_terminal}"
    );
    assert_eq!(
        cluster.try_sh(&run).stderr,
        "touch: cannot touch '/usr/new': Read-only file system\n"
    );
}

#[test]
fn a_shared_path_is_the_machines_own() {
    let cluster = Cluster::with(SMALL);
    for (forklog, owner) in both_users(&cluster) {
        let machine = machine_dir();
        let dir = machine.path().display();
        cluster.sh(&format!("mkdir -m 777 {dir}/own"));
        for shared in [&*dir.to_string(), "/"] {
            let path = cluster.resume(&cluster.session(""), owner).path;
            let flags = format!("--share {shared} --private {dir}/own");
            let write = format!("sh -ec 'echo a >> {dir}/file; touch {dir}/own/file'");
            cluster.sh(&format!("{forklog} enter {} {flags} -- {write}", path.display()));
        }
        assert_eq!(cluster.sh(&format!("cat {dir}/file; ls {dir}/own")), "a\na");
    }
    let session = cluster.session("");
    cluster.refused(&format!("run {session} --share /usr --private /usr -- true"), "invalid");
    cluster.refused(&format!("run {session} --private cluster/secrets -- true"), "invalid");
}

#[test]
fn run_has_the_machines_directories_and_name_services_and_nothing_else() {
    let cluster = Cluster::with(SMALL);
    let lease = cluster.resume(&cluster.session(""), "").lease;
    let machine = format!(
        r#"mount -t tmpfs run /run; cd /run; mkdir -p nscd systemd/system systemd/resolve
        mkdir -pm 2775 daemon/inner; ln -s daemon link; echo 1 > daemon/pid
        echo search lab > systemd/resolve/resolv.conf
        python3 ~/answer.py /run/nscd/socket /run/daemon/socket
        forklog enter {lease} -- sh -c "cd /run; find * -printf \"%p %y %m\n\" | grep -v socket
            cat systemd/resolve/resolv.conf; find . -type s; python3 ~/ask.py nscd/socket" | sort"#
    );
    let answer = "import os, socket, sys
servers = [socket.create_server(path, family=socket.AF_UNIX) for path in sys.argv[1:]]
if not os.fork():
    servers[0].settimeout(120)
    # The C library also connects here, whenever a program looks up a user.
    while (caller := servers[0].accept()[0]).recv(99) != b'asked': caller.close()
    caller.send(b'answered')";
    let ask = "import socket, sys
it = socket.socket(socket.AF_UNIX); it.connect(sys.argv[1]); it.send(b'asked')
print(it.recv(99).decode())";
    for (name, text) in [("machine", &*machine), ("answer.py", answer), ("ask.py", ask)] {
        std::fs::write(cluster.home().join(name), text).unwrap();
    }
    let expected = "./nscd/socket\nanswered\ndaemon d 755\ndaemon/inner d 2775\nlink l 777\n\
        nscd d 755\nsearch lab\nsystemd d 755\nsystemd/resolve d 755\n\
        systemd/resolve/resolv.conf f 644";
    assert_eq!(cluster.sh("umask 022; unshare -Urm bash -eo pipefail machine"), expected);
}

#[test]
fn sandboxes_are_made_while_the_machines_mounts_come_and_go() {
    let cluster = Cluster::with(SMALL);
    let machine = machine_dir();
    let paths = cluster.ok(&format!("fork {} -n 20 --resume | cut -d' ' -f3", cluster.session("")));
    let script = format!(
        "cd {dir}
        churn() {{ until [ -e done ]; do mkdir $1; mount -t tmpfs it $1; umount -l $1; rmdir $1; done; }}
        trap 'touch done; wait' EXIT; for name in a b c; do churn $name & done
        for path in {paths}; do forklog enter $path --private {dir} -- echo made; done",
        dir = machine.path().display(),
        paths = paths.replace('\n', " ")
    );
    std::fs::write(cluster.home().join("machine"), script).unwrap();
    let unshare = if is_root() { "unshare -m" } else { "unshare -Urm" };
    assert_eq!(cluster.sh(&format!("{unshare} bash -e machine")), ["made"; 20].join("\n"));
}

#[test]
fn the_spec_has_what_is_shared_and_private() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    let flags = "--share /usr --private /etc --share-net";
    let spec = cluster.json(&format!("enter {} --spec {flags}", mount.lease));
    let brief = |it: &serde_json::Value| json!([it["destination"], it["type"], it["options"]]);
    let mounts: Vec<_> = spec["mounts"].as_array().unwrap().iter().skip(1).map(brief).collect();
    let expected = json!([
        ["/etc", "bind", ["bind", "private", "ro"]],
        ["/etc", "tmpfs", ["tmpcopyup", "nodev"]],
        ["/usr", "bind", ["bind", "private", "nodev"]]
    ]);
    assert_eq!((json!(mounts), &spec["share_net"]), (expected, &json!(true)));
}
