//! Every way to ask for a save saves the whole workspace.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::atomic::Ordering;

use rustix::mm::{MsyncFlags, msync};

use crate::mapping::{PAGE, Program, map};
use crate::rig::{Rig, open};

fn is_saved_by(ask: impl Fn(&Path)) -> bool {
    let rig = Rig::new(&[("other", &[0; PAGE])]);
    let session = rig.mount_base();
    // The kernel stops passing on a call that it thinks a mount lacks, so once is not enough.
    ["first", "second", "third"].into_iter().all(|text| {
        fs::write(session.path.join("file"), text).unwrap();
        ask(&session.path.join("other"));
        session.saved_file("file").is_some_and(|saved| saved == text)
    })
}

#[test]
fn fsync_and_fdatasync_save_on_files_and_directories() {
    assert!(is_saved_by(|other| File::open(other).unwrap().sync_all().unwrap()));
    assert!(is_saved_by(|other| File::open(other).unwrap().sync_data().unwrap()));
    assert!(is_saved_by(|other| File::open(other.parent().unwrap()).unwrap().sync_all().unwrap()));
    assert!(is_saved_by(|other| File::open(other.parent().unwrap()).unwrap().sync_data().unwrap()));
}

#[test]
fn synchronous_writes_save() {
    for flags in [libc::O_SYNC, libc::O_DSYNC, libc::O_DSYNC | libc::O_DIRECT] {
        assert!(
            is_saved_by(|other| open(other, flags).write_all(&[1; PAGE]).unwrap()),
            "{flags:o}"
        );
    }
}

#[test]
fn msync_saves() {
    assert!(is_saved_by(|other| {
        drop(Program::start(|report| {
            // SAFETY: the range is mapped.
            unsafe { msync(map(&open(other, 0), PAGE).cast(), PAGE, MsyncFlags::SYNC).unwrap() };
            report.store(1, Ordering::SeqCst);
        }));
    }));
}

#[test]
fn syncfs_saves_wherever_the_kernel_allows() {
    let rig = Rig::new(&[]);
    let saves = is_saved_by(|other| rustix::fs::syncfs(File::open(other).unwrap()).unwrap());
    assert_eq!(saves, rig.fuse.saves_on_syncfs());
}
