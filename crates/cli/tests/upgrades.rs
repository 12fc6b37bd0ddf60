//! A mount that a host's successor cannot carry on with.

mod common;

use std::fs::File;
use std::io::Write;

use common::{Cluster, eventually};

#[test]
fn a_mount_that_was_taken_off_its_path_ends_with_an_upgrade_and_loses_nothing() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    let mut file = File::create(mount.path.join("file")).unwrap();
    file.write_all(b"kept").unwrap();
    cluster.sh(&format!("umount -l '{0}' || fusermount3 -uz '{0}'", mount.path.display()));

    cluster.ok("cluster restart host-0 --keep-mounts");
    eventually("its programs get errors", || file.sync_all().err());
    assert_eq!(cluster.edit(&mount.session, "cat file"), "kept");
}
