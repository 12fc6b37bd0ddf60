//! Every way to ask for a save saves the whole workspace.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::rig::{Mapping, Rig, is_kernel_older_than, me, wait_until};

const PAGE: usize = 4096;

fn open(path: &Path, flags: i32) -> File {
    OpenOptions::new().read(true).write(true).custom_flags(flags).open(path).unwrap()
}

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
    assert!(is_saved_by(|other| Mapping::new(open(other, 0), PAGE).sync()));
}

#[test]
fn syncfs_saves_wherever_the_kernel_allows() {
    let rig = Rig::new(&[]);
    let saves = is_saved_by(|other| rustix::fs::syncfs(File::open(other).unwrap()).unwrap());
    assert_eq!(saves, rig.fuse.saves_on_syncfs());

    let has_loop_devices = File::open("/dev/loop-control").is_ok();
    assert!(saves || is_kernel_older_than([6, 18]) || me().uid != 0 || !has_loop_devices);
}

#[test]
fn a_save_takes_in_every_page_that_was_stored_to() {
    const PAGES: usize = 2048;
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let mut files = ["a", "b", "c"].map(|name| {
        let file = File::create_new(session.path.join(name)).unwrap();
        file.set_len((PAGES * PAGE) as u64).unwrap();
        (name, Mapping::new(file, PAGES * PAGE))
    });
    for round in 1..=24 {
        // Scattered pages each take a write of their own.
        for (_, mapping) in &mut files {
            mapping.bytes().iter_mut().step_by(round * round * PAGE).for_each(|byte| *byte += 1);
        }
        session.save();
        for (name, mapping) in &mut files {
            assert!(
                session.saved_file(name).unwrap() == *mapping.bytes(),
                "{name} in round {round}"
            );
        }
    }
}

#[test]
fn a_background_save_keeps_a_store_before_a_later_write() {
    let rig = Rig::new(&[("mapped", &[0; PAGE])]);
    let session = rig.mount_base();
    let mut mapping = Mapping::new(open(&session.path.join("mapped"), 0), PAGE);
    mapping.bytes()[0] = 1;
    fs::write(session.path.join("later"), "").unwrap();
    wait_until("it saves by itself", || session.saved_file("later").is_some());
    assert_eq!(session.saved_file("mapped").unwrap()[0], 1);
}
