//! What programs see when the store is away, the lease is lost or the host is gone.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_core::{Error, LeaseId};
use forklog_fuse::clear_dead_mounts;
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, kill_process};

use crate::mapping::Mapping;
use crate::rig::{Rig, is_kernel_older_than, me, wait_until};

/// Starts a script that handles `SIGUSR1`, and waits until it is blocked on the store.
fn blocked_reader(rig: &Rig, path: &std::path::Path) -> Child {
    rig.packs.down.store(true, Ordering::SeqCst);
    let script = r#"trap : USR1; printf .; test -s "$0" && echo found"#;
    let child = Command::new("sh").args(["-c", script]).arg(path).stdout(Stdio::piped()).spawn();
    let mut child = child.unwrap();
    // Its `exec` also waits in FUSE, to close other tests' files, and it has no handler by then.
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let waits_in = || fs::read_to_string(format!("/proc/{}/wchan", child.id())).unwrap();
    wait_until("it blocks", || ["request_wait", "fuse_"].iter().any(|it| waits_in().contains(it)));
    child
}

/// What the directory of mounts holds, but for links under leases' names that lead nowhere.
fn all_but_tombstones(rig: &Rig) -> Vec<String> {
    let entries = fs::read_dir(rig.dir.path()).unwrap().map(Result::unwrap);
    let named = entries.map(|entry| (entry.file_name().into_string().unwrap(), entry.path()));
    let is_tombstone = |(name, path): &(String, PathBuf)| {
        name.parse::<LeaseId>().is_ok() && path.is_symlink() && !path.exists()
    };
    named.filter(|it| !is_tombstone(it)).map(|(name, _)| name).collect()
}

/// Enough files that looking one up needs a part of the tree that mounting did not read.
fn large_rig() -> Rig {
    let names: Vec<_> = (0..5000).map(|number| format!("{}/{number}", number / 100)).collect();
    Rig::new(&Vec::from_iter(names.iter().map(|name| (name.as_str(), &b"data"[..]))))
}

#[test]
fn a_blocked_program_can_be_killed_even_after_another_signal() {
    let rig = large_rig();
    let session = rig.mount_base();
    let mut reader = blocked_reader(&rig, &session.path.join("30/3000"));
    kill_process(Pid::from_child(&reader), Signal::USR1).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(100));
    reader.kill().unwrap();
    wait_until("it dies", || reader.try_wait().unwrap().is_some());
    assert_eq!(reader.wait().unwrap().signal(), Some(libc::SIGKILL));
}

#[test]
fn a_blocked_program_outlasts_a_handled_signal_and_an_outage() {
    let rig = large_rig();
    let session = rig.mount_base();
    let reader = blocked_reader(&rig, &session.path.join("30/3000"));
    kill_process(Pid::from_child(&reader), Signal::USR1).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(200));
    rig.packs.down.store(false, Ordering::SeqCst);
    assert_eq!(reader.wait_with_output().unwrap().stdout, b"found\n");
}

#[test]
fn unmounting_frees_a_blocked_program() {
    let rig = large_rig();
    let session = rig.mount_base();
    let reader = blocked_reader(&rig, &session.path.join("30/3000"));
    drop(session);
    assert!(!reader.wait_with_output().unwrap().status.success());
}

#[test]
fn a_fenced_mount_fails_and_leaves_no_path_behind() {
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let path = session.path.clone();
    let mut file = File::create(path.join("open")).unwrap();

    session.workspace.fail(Error::fenced("taken over"));
    assert!(file.write_all(b"lost").is_err() && file.sync_all().is_err());
    drop(session);
    assert!(file.write_all(b"lost").is_err() && file.sync_all().is_err());
    assert!(fs::write(path.join("new"), "lost").is_err());
    assert!(all_but_tombstones(&rig).is_empty());
}

#[test]
fn a_program_inside_an_ended_mount_opens_nothing_from_the_cache() {
    let rig = Rig::new(&[("file", b"data")]);
    let session = rig.mount_base();
    let inside = File::open(&session.path).unwrap();
    let open =
        || rustix::fs::openat(&inside, "file", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
    open().unwrap();
    drop(session);
    assert!(open().is_err() || is_kernel_older_than([6, 16]));
}

#[test]
fn nothing_can_be_written_where_someone_else_has_unmounted() {
    let rig = Rig::new(&[("file", b"data")]);
    let session = rig.mount_base();
    let unmount = |command: &mut Command| {
        command.arg(&session.path).output().is_ok_and(|it| it.status.success())
    };
    assert!(
        unmount(Command::new("umount").arg("-l"))
            || unmount(Command::new("fusermount3").arg("-uz"))
    );
    assert!(session.path.is_dir() && !session.path.join("file").exists());
    assert!(fs::write(session.path.join("file"), "lost").is_err());
    drop(session);
    assert!(all_but_tombstones(&rig).is_empty());
}

#[test]
fn nothing_can_be_written_beside_a_mount() {
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    assert!(fs::write(session.path.join("../out.tar"), "lost").is_err());
}

#[test]
fn the_path_of_a_mount_that_has_gone_cannot_be_made_again() {
    let rig = Rig::new(&[]);
    let (ended, abandoned) = (rig.mount_base(), rig.mount_base());
    ended.unmount();
    for _start in 0..2 {
        clear_dead_mounts(rig.dir.path()).unwrap();
        for path in [&ended.path, &abandoned.path] {
            assert_eq!(fs::metadata(path).unwrap_err().kind(), std::io::ErrorKind::NotFound);
            assert!(fs::create_dir_all(path.join("out")).is_err());
        }
    }
}

#[test]
fn a_program_inside_an_ended_mount_reads_nothing_from_the_cache() {
    let rig = Rig::new(&[("file", b"data")]);
    let session = rig.mount_base();
    let mapping = Mapping::new(&session.path.join("file"));
    assert_eq!(mapping.load(0..4), b"data");
    session.workspace.fail(Error::fenced("taken over"));
    session.unmount();
    assert!(mapping.try_load(0..4).is_err());
}

#[test]
fn clearing_removes_mounts_and_nothing_else() {
    let rig = Rig::new(&[]);
    let _sessions = [rig.mount_base(), rig.mount_base()];
    fs::write(rig.dir.path().join("notes"), "").unwrap();
    clear_dead_mounts(rig.dir.path()).unwrap();
    assert_eq!(all_but_tombstones(&rig), ["notes"]);
}

#[test]
fn clearing_frees_the_programs_of_a_mount_whose_device_is_open_and_unanswered() {
    let rig = large_rig();
    let session = rig.mount_base();
    let mut reader = blocked_reader(&rig, &session.path.join("30/3000"));
    rig.runtime.block_on(session.mounted.freeze()).unwrap();
    let has_controls = fs::read_dir("/sys/fs/fuse/connections").is_ok_and(|it| it.count() > 0);
    clear_dead_mounts(rig.dir.path()).unwrap();
    assert!(all_but_tombstones(&rig).is_empty());
    // An ordinary user has no other way to abort a mount.
    if me().uid == 0 || has_controls {
        wait_until("it ends", || reader.try_wait().unwrap().is_some());
    }
    rig.runtime.block_on(async { session.mounted.thaw() });
    drop(session);
    assert!(!reader.wait().unwrap().success());
}

#[test]
fn a_frozen_mount_changes_nothing_and_fails_nobody() {
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let path = session.path.join("log");
    let written = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut file = File::create(&path).unwrap();
            for count in 1..=20_000 {
                file.write_all(b".").unwrap();
                if count % 500 == 0 {
                    file.sync_all().unwrap();
                }
                written.store(count, Ordering::SeqCst);
            }
        });
        while !writer.is_finished() {
            rig.runtime.block_on(async {
                session.mounted.quiesce().await.unwrap();
                session.workspace.freeze().await.unwrap();
                session.mounted.freeze().await.unwrap();
            });
            let before = written.load(Ordering::SeqCst);
            let saved = session.saved_file("log").map_or(0, |saved| saved.len());
            assert!(saved >= before && session.workspace.unsaved_bytes() == 0);
            rig.runtime.block_on(async {
                session.mounted.thaw();
                session.workspace.thaw();
            });
            wait_until("it writes", || {
                written.load(Ordering::SeqCst) > before || writer.is_finished()
            });
        }
    });
    assert_eq!(fs::metadata(path).unwrap().len(), 20_000);
}

/// The kernel then fails sync calls by itself, so a sealed lease's gate could not count them.
#[test]
fn a_mount_that_was_aborted_vouches_for_no_sync() {
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let file = File::create(session.path.join("file")).unwrap();
    rig.runtime.block_on(session.mounted.report_syncs()).unwrap();
    // This aborts the connection, although the open file keeps the mount from going.
    rustix::mount::unmount(&session.path, rustix::mount::UnmountFlags::FORCE).unwrap_err();
    file.sync_all().unwrap_err();
    rig.runtime.block_on(session.mounted.report_syncs()).unwrap_err();
}
