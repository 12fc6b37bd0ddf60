//! Replacing a host's program under its mounts.

mod common;

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use common::{Cluster, eventually};
use rustix::fs::{FallocateFlags, fallocate};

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

/// Repeats `step`, under a rain of handled signals, while the host is upgraded again and again.
fn through_upgrades(cluster: &Cluster, mut step: impl FnMut()) {
    extern "C" fn ignore(_: i32) {}
    // SAFETY: the handler does nothing.
    let stepper = unsafe {
        libc::signal(libc::SIGURG, ignore as *const () as usize);
        libc::pthread_self()
    };
    let (stepping, stop) = mpsc::channel::<()>();
    thread::scope(|scope| {
        let _stepping = stepping;
        scope.spawn(move || {
            while stop.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout) {
                // SAFETY: that thread waits for this one.
                unsafe { libc::pthread_kill(stepper, libc::SIGURG) };
            }
        });
        let upgrade = || _ = cluster.ok("cluster restart host-0 --keep-mounts");
        let upgrades = scope.spawn(move || (0..40).for_each(|_| upgrade()));
        while !upgrades.is_finished() {
            step();
        }
    });
}

#[test]
fn a_host_hears_every_signal_while_it_is_saving() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let dir = File::open(cluster.resume(&cluster.session(""), "").path).unwrap();
    through_upgrades(&cluster, || dir.sync_all().unwrap());
}

#[test]
fn a_hole_that_is_asked_for_during_an_upgrade_is_punched_after_it() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    let file = File::create_new(mount.path.join("file")).unwrap();
    through_upgrades(&cluster, || {
        file.write_all_at(b"abc", 0).unwrap();
        fallocate(&file, FallocateFlags::ZERO_RANGE, 1, 1).unwrap();
    });
    cluster.pause(&mount);
    assert_eq!(cluster.edit(&mount.session, "tr '\\0' - <file"), "a-c");
}
