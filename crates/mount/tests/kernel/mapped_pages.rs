//! Stores to mapped pages, which the host hears of only when the kernel writes them back.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::SeekFrom;

use crate::mapping::{Mapping, PAGE, Storer};
use crate::rig::{Rig, open, wait_until};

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

/// The numbers in one save.
#[derive(Debug)]
struct Saved {
    stored: u64,
    written: u64,
    /// The last step that had ended before the save was asked for.
    done_before: u64,
}

/// Saves again and again while a program stores each number to a mapped file, and then does `step`
/// with that file and another.
fn saves_beside(step: fn(&File, &File, u64)) -> Vec<Saved> {
    let rig = Rig::new(&[("mapped", &[0; PAGE]), ("other", &[0; 8])]);
    let session = rig.mount_base();
    let storer = Storer::start(|| {
        let [mapped, other] = ["mapped", "other"].map(|name| open(&session.path.join(name), 0));
        let mut mapping = Mapping::new(&mapped, PAGE);
        move |number| {
            // SAFETY: a page is aligned.
            unsafe { mapping.bytes().as_mut_ptr().cast::<u64>().write_volatile(number) };
            step(&mapped, &other, number);
        }
    });
    let save = |_| {
        let earlier = storer.done();
        wait_until("it goes on", || storer.done() > earlier);
        let (done_before, saved) = (storer.done(), session.save());
        let number = |name| number_in(&rig.file_in(&saved, name).unwrap());
        Saved { stored: number("mapped"), written: number("other"), done_before }
    };
    (0..100).map(save).collect()
}

fn number_in(bytes: &[u8]) -> u64 {
    u64::from_ne_bytes(*bytes.first_chunk().unwrap())
}

#[test]
fn no_save_has_a_write_without_the_store_before_it() {
    let mut saves =
        saves_beside(|_, other, number| other.write_all_at(&number.to_ne_bytes(), 0).unwrap());
    saves.retain(|saved| ![saved.written, saved.written + 1].contains(&saved.stored));
    assert!(saves.is_empty(), "{} times, as in {:?}", saves.len(), saves[0]);
}

#[test]
fn a_save_has_every_earlier_store_while_the_file_is_resized() {
    let mut saves =
        saves_beside(|mapped, _, number| mapped.set_len(PAGE as u64 + number % 2).unwrap());
    saves.retain(|saved| saved.stored < saved.done_before);
    assert!(saves.is_empty(), "{} times, as in {:?}", saves.len(), saves[0]);
}

#[test]
fn a_store_into_a_hole_is_found_by_a_seek() {
    const MIB: usize = 1 << 20;
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let file = File::create_new(session.path.join("sparse")).unwrap();
    file.set_len(4 * MIB as u64).unwrap();
    let mut mapping = Mapping::new(&file, 4 * MIB);
    mapping.bytes()[MIB] = 1;
    assert!(file.metadata().unwrap().blocks() > 0);
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Data(0)), Ok(MIB as u64));
    mapping.bytes()[0] = 1;
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Hole(0)), Ok(PAGE as u64));
}

#[test]
fn no_save_succeeds_without_a_store_that_was_over_quota() {
    const QUOTA: usize = 64 * PAGE;
    let mut rig = Rig::new(&[]);
    rig.limits.quota_bytes = QUOTA as u64;
    let session = rig.mount_base();
    let file = File::create_new(session.path.join("file")).unwrap();
    file.set_len(4 * QUOTA as u64).unwrap();
    let mut mapping = Mapping::new(&file, 4 * QUOTA);

    mapping.bytes()[..QUOTA + PAGE].fill(1);
    session.save();
    assert!(session.saved_file("file").unwrap() == *mapping.bytes());
    let refused = fs::write(session.path.join("more"), "data").unwrap_err();
    assert_eq!(refused.raw_os_error(), Some(libc::EDQUOT));

    mapping.bytes().fill(2);
    let failure = rig.runtime.block_on(session.workspace.save()).unwrap_err();
    assert!(failure.message.contains("quota"), "{failure}");
    assert_eq!(session.saved_file("file").unwrap()[0], 1);
}
