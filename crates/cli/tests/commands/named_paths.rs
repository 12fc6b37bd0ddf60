//! A path that a command names, as its home or in a flag, covers no part of the workspace and is
//! never ignored.

use crate::common::Cluster;
use crate::{SMALL, machine_dir};

#[test]
fn no_later_home_puts_memory_over_a_part_of_the_workspace() {
    let (cluster, dir) = (Cluster::with(SMALL), machine_dir());
    let dir = dir.path().display();
    cluster.sh(&format!(
        "cd {dir}; ln -s /workspace/home linked; mkdir other; ln -s /workspace/home/.cache other"
    ));
    for home in ["linked", "other"] {
        let mount =
            cluster.resume(&cluster.session("mkdir -p home/.cache; touch home/.cache/old"), "");
        let enter = format!("forklog enter {}", mount.lease);
        cluster.sh(&format!(
            "{enter} -- true; {enter} --env HOME={dir}/{home} -- touch home/.cache/new"
        ));
        assert_eq!(cluster.within(&mount, "ls home/.cache"), "new\nold", "{home}");
    }
}

#[test]
fn a_path_in_the_workspace_cannot_be_shared_or_private() {
    let cluster = Cluster::with(SMALL);
    let base = cluster.sh("mkdir -p repo/dir; forklog import repo --at ~/repo");
    let lease = cluster.resume(&cluster.ok(&format!("create {base}")), "").lease;
    for flag in ["--share repo/dir", "--private repo/dir", "--share repo", "--share ~"] {
        for action in ["-- true", "--spec"] {
            cluster.refused(&format!("enter {lease} {flag} {action}"), "invalid");
        }
    }
    cluster.ok(&format!("enter {lease} --private ~ -- true"));
}

#[test]
fn a_later_command_can_share_only_what_reaches_the_machine() {
    let cluster = Cluster::with(SMALL);
    let lease = cluster.resume(&cluster.session(""), "").lease;
    cluster.sh("mkdir -p .cache/models results");
    cluster.ok(&format!("enter {lease} --share ~ -- mkdir ~/.cache/models"));
    cluster.refused(&format!("enter {lease} --share ~/.cache/models -- true"), "invalid");
    cluster.ok(&format!("enter {lease} --share ~/results -- touch ~/results/file"));
    assert_eq!(cluster.sh("ls results"), "file");
}
