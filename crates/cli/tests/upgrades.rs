//! Replacing a host's program under its mounts.

mod common;

use std::fs::File;
use std::io::Write;
use std::sync::mpsc::{self, TryRecvError};
use std::thread;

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

#[test]
fn a_host_hears_every_signal_while_it_is_saving() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    let (dir, (going_on, stop)) = (File::open(&mount.path).unwrap(), mpsc::channel::<()>());
    let saver = thread::spawn(move || {
        while stop.try_recv() == Err(TryRecvError::Empty) {
            dir.sync_all().unwrap();
        }
    });
    for _ in 0..40 {
        cluster.ok("cluster restart host-0 --keep-mounts");
    }
    drop(going_on);
    saver.join().unwrap();
}
