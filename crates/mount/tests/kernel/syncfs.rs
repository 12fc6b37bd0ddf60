//! `syncfs` saves, whether the kernel passes it on or only writes to the mount's loop device.

use std::fs::{self, File};
use std::sync::atomic::Ordering::SeqCst;

use forklog_core::{Error, Snapshot};
use forklog_mount::{Fuse, MountArgs};
use rustix::fs::syncfs;
use rustix::io::Errno;

use crate::mapping::{PAGE, Program, map};
use crate::rig::{Rig, Session, me, open};

/// Runs `test` on a mount of each kind that hears the call. An ordinary user can make none.
fn on_each_kind(test: impl Fn(&Session<'_>)) {
    let rig = Rig::new(&[("mapped", &[0; PAGE])]);
    let args = MountArgs { hear_syncfs_by_doorbell: true };
    let start = async { Fuse::start(rig.dir.path().join("doorbell"), args).unwrap() };
    let by_doorbell = rig.runtime.block_on(start);
    let may_hear = me().uid == 0 && File::open("/dev/loop-control").is_ok();
    for fuse in [&rig.fuse, &by_doorbell] {
        assert_eq!(fuse.saves_on_syncfs(), may_hear);
        if may_hear {
            test(&rig.mount(fuse, Snapshot::of_root(rig.base), me()));
        }
    }
}

#[test]
fn each_of_many_callers_at_once_has_its_own_write_saved() {
    on_each_kind(|session| {
        let write_and_sync = |name: &str| {
            for round in 0..25 {
                fs::write(session.path.join(name), round.to_string()).unwrap();
                syncfs(File::open(&session.path).unwrap()).unwrap();
                assert_eq!(session.saved_file(name).unwrap(), round.to_string());
            }
        };
        std::thread::scope(|scope| {
            for name in ["a", "b", "c", "d", "e", "f"] {
                scope.spawn(move || write_and_sync(name));
            }
        });
    });
}

#[test]
fn a_save_of_any_kind_finds_pages_that_are_mapped_from_a_closed_file() {
    on_each_kind(|session| {
        for (name, flags) in [("mapped", 0), ("created", libc::O_CREAT)] {
            for byte in [1, 2] {
                let _program = Program::start(|report| {
                    let file = open(&session.path.join(name), flags);
                    file.set_len(PAGE as u64).unwrap();
                    let page = map(&file, PAGE);
                    drop(file);
                    // SAFETY: the page is mapped.
                    unsafe { page.write_volatile(byte) };
                    report.store(1, SeqCst);
                });
                match byte {
                    1 => drop(session.save()),
                    _ => syncfs(File::open(&session.path).unwrap()).unwrap(),
                }
                assert_eq!(session.saved_file(name).unwrap()[0], byte);
            }
        }
    });
}

#[test]
fn it_fails_once_the_lease_is_lost_and_once_the_mount_is_gone() {
    on_each_kind(|session| {
        let root = File::open(&session.path).unwrap();
        fs::write(session.path.join("file"), "lost").unwrap();
        session.workspace.fail(Error::fenced("another host has it"));
        for _ in 0..3 {
            assert_eq!(syncfs(&root), Err(Errno::IO));
        }
        session.unmount();
        assert!(syncfs(&root).is_err());
    });
}
