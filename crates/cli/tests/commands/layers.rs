//! The layers over the home and over each `--private` path.

use crate::common::{Cluster, eventually};
use crate::{SMALL, both_users, is_root, machine_dir, ordinary_user};

const EDIT: &str = "echo new >> file; rm gone; rm -r dir; mkdir dir; touch dir/new deep/new";
const FILL: &str = "mkdir dir deep; echo old > file; touch gone dir/old";
const LOOK: &str = "cat file; find file gone dir deep -type f 2>/dev/null | sort | xargs";
const BEFORE: &str = "old\ndir/old file gone";
const AFTER: &str = "old\nnew\ndeep/new dir/new file";

fn give(cluster: &Cluster, owner: &str, paths: &str) {
    if let Some(owner) = owner.strip_prefix("--owner ") {
        cluster.sh(&format!("chown -R {owner} {paths}"));
    }
}

#[test]
fn a_layer_is_the_leases_own_and_ends_with_it() {
    let cluster = Cluster::with(SMALL);
    for (forklog, owner) in both_users(&cluster) {
        let machine = machine_dir();
        let root = machine.path().display();
        // An option of overlayfs gives a meaning to these characters.
        let dirs = [r"a:b,c\d", "first-home", "later-home"].map(|name| format!("'{root}/{name}'"));
        for dir in &dirs {
            cluster.sh(&format!("mkdir {dir}; cd {dir}; {FILL}"));
            give(&cluster, owner, dir);
        }
        let [private, first_home, later_home] = &dirs;
        let each = |lease: &std::path::Path, script: &str| {
            let enter = format!("{forklog} enter {} --private {private}", lease.display());
            [(private, first_home), (first_home, first_home), (later_home, later_home)].map(
                |(dir, home)| {
                    let command = format!("sh -c 'cd \"$0\" && {script}' {dir}");
                    cluster.sh(&format!("{enter} --env HOME={home} -- {command}"))
                },
            )
        };
        let [own, sibling] = [(); 2].map(|()| cluster.resume(&cluster.session(""), owner));
        each(&own.path, &format!("set -e; {EDIT}"));
        assert_eq!(each(&own.path, LOOK), [AFTER; 3]);
        assert_eq!(each(&sibling.path, LOOK), [BEFORE; 3]);
        let more = format!("{forklog} enter {} --private {root} -- true", own.path.display());
        assert_eq!(cluster.try_sh(&more).code, 2);

        cluster.pause(&own);
        assert_eq!(each(&cluster.resume(&own.session, owner).path, LOOK), [BEFORE; 3]);
        for dir in &dirs {
            let seen = cluster.sh(&format!("cd {dir}; set +eo pipefail; {LOOK}; ls -A | wc -l"));
            assert_eq!(seen, format!("{BEFORE}\n4"));
        }
    }
}

/// The test's home has the cluster's mounts in it, so an ordinary user's layer is split there.
#[test]
fn a_home_with_leases_and_secrets_in_it_has_a_layer_too() {
    let cluster = Cluster::with(SMALL);
    cluster.sh(&format!("{FILL}; ln -s file link; forklog token > given"));
    for (forklog, owner) in both_users(&cluster) {
        give(&cluster, owner, "file gone dir deep given");
        let path = cluster.resume(&cluster.session(""), owner).path;
        let enter = format!("FORKLOG_TOKEN_FILE=~/given {forklog} enter {} --", path.display());
        let edit = EDIT.replace("rm -r dir; mkdir dir", "rm dir/old");
        cluster.sh(&format!("{enter} sh -ec 'cd; {edit}; mkdir made; test -L link'"));
        let look = format!("cd; {LOOK}; cat given; ls cluster");
        assert_eq!(cluster.sh(&format!("{enter} sh -c '{look}'")), AFTER);
        assert_eq!(cluster.sh(&format!("{LOOK}; test ! -e made")), BEFORE);
    }
}

#[test]
fn no_home_that_a_command_is_given_uncovers_a_secret() {
    let cluster = Cluster::with(SMALL);
    let machine = machine_dir();
    let dir = machine.path().display();
    cluster.sh(&format!("forklog token > {dir}/given"));
    for (forklog, owner) in both_users(&cluster) {
        let homes = [dir.to_string(), "$HOME/cluster".into(), "$HOME/cluster/secrets".into()];
        for first in &homes {
            let path = cluster.resume(&cluster.session(""), owner).path;
            for home in [first].into_iter().chain(&homes) {
                let look = format!("sh -c \"cat {dir}/given; ls $HOME/cluster\"");
                let enter = format!("{forklog} enter {} --env HOME={home}", path.display());
                let seen = cluster.sh(&format!("FORKLOG_TOKEN_FILE={dir}/given {enter} -- {look}"));
                assert_eq!(seen, "", "{first}, then {home}");
            }
        }
    }
}

#[test]
fn a_layer_keeps_the_mounts_below_it_and_one_that_cannot_be_made_is_read_only() {
    let cluster = Cluster::with(SMALL);
    let machine = machine_dir();
    let dir = machine.path().display();
    let path = cluster.resume(&cluster.session(""), "").path;
    // The kernel stacks no third overlay on two.
    let script = format!(
        r#"cd {dir}; mkdir below full; mount -t tmpfs it below; echo below > below/file
        mkdir below/{{0,1,2,upper1,work1,upper2,work2}}; echo full > below/0/file
        (cd below; mount -t overlay -o lowerdir=0,upperdir=upper1,workdir=work1 it 1
            mount -t overlay -o lowerdir=1,upperdir=upper2,workdir=work2 it ../full)
        forklog enter {} --private {dir} -- sh -c 'cd {dir}
            for it in below full; do echo new >> $it/file; cat $it/file; done 2>&1'
        cat below/file full/file"#,
        path.display()
    );
    std::fs::write(cluster.home().join("machine"), script).unwrap();
    let unshare = if is_root() { "unshare -m" } else { "unshare -Urm" };
    let seen = cluster.sh(&format!("{unshare} bash -e machine"));
    let refusal = "sh: 2: cannot create full/file: Read-only file system";
    assert_eq!(seen, format!("below\nnew\n{refusal}\nfull\nbelow\nfull"));
}

#[test]
fn root_can_have_a_layer_on_everything_and_sudo_works() {
    let cluster = Cluster::with(SMALL);
    let (path, name) = (cluster.resume(&cluster.session(""), "").path, forklog_client::fresh_key());
    let enter = format!("enter {} --private /", path.display());
    cluster.ok(&format!("{enter} -- mkdir /{name}"));
    cluster.ok(&format!("{enter} -- test -d /{name}"));
    if is_root() {
        let allow = "echo nobody ALL=NOPASSWD: ALL > /etc/sudoers.d/nobody; mv /usr/games /usr/x";
        cluster.ok(&format!("{enter} -- sh -ec '{allow}; rm -r /usr/x'"));
        // On a terminal `sudo` makes another, and changes its owner.
        let sudo = "env SHELL=/bin/sh script -qec 'sudo touch /made' /dev/null";
        cluster.ok(&format!("{enter} --user nobody -- {sudo}"));
        assert_eq!(cluster.ok(&format!("{enter} -- stat -c %u /made")), "0");
        cluster.sh("test ! -e /etc/sudoers.d/nobody -a -d /usr/games");
    }
    cluster.sh(&format!("test ! -e /{name}"));
}

#[test]
fn a_host_makes_layers_beside_another_that_is_frozen() {
    let cluster = Cluster::with(SMALL);
    cluster.resume(&cluster.session(""), "--host host-0");
    cluster.sh("forklog cluster freeze host-0; forklog cluster restart host-1");
    cluster.ok(&format!("run {} --host host-1 -- touch ~/file", cluster.session("")));
}

#[test]
fn layers_are_on_disk_under_the_hosts_quota_and_give_their_space_back() {
    let cluster = Cluster::with("--servers 1 --hosts 1 --host-arg=--quota-mib=16");
    let disks = format!(
        "grep -ls {}/.*/forklog-layers- /sys/block/loop*/loop/backing_file | wc -l || true",
        cluster.home().display()
    );
    for (forklog, owner) in [("forklog", ""), ordinary_user(&cluster)] {
        let mount = cluster.resume(&cluster.session(""), owner);
        let enter = format!("{forklog} enter {} --", mount.path.display());
        let full = cluster.try_sh(&format!("{enter} sh -c 'head -c 20M /dev/zero > ~/large'"));
        assert!(full.stderr.contains("No space left on device"), "{full}");
        cluster.sh(&format!("{enter} sh -c 'rm ~/large; head -c 12M /dev/zero > ~/large'"));
        // Only a host that runs as root can make disks.
        assert_eq!(cluster.sh(&disks), if is_root() { "1" } else { "0" });
        cluster.pause(&mount);
        eventually("the disk is gone", || (cluster.sh(&disks) == "0").then_some(()));
    }
}
