//! Stores to mapped pages, which the host hears of only when the kernel writes them back.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::Ordering;

use forklog_core::Snapshot;
use forklog_fuse::MountArgs;
use rustix::fs::SeekFrom;

use crate::mapping::{Mapping, PAGE, Program, map};
use crate::rig::{Rig, me, open, wait_until};

#[test]
fn a_save_takes_in_every_page_that_was_stored_to() {
    const PAGES: usize = 2048;
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let mut bytes = vec![0; PAGES * PAGE];
    let files = ["a", "b", "c"].map(|name| {
        let path = session.path.join(name);
        File::create_new(&path).unwrap().set_len(bytes.len() as u64).unwrap();
        (name, Mapping::new(&path))
    });
    for round in 1..=24 {
        // Scattered pages each take a write of their own.
        for at in (0..bytes.len()).step_by(round * round * PAGE) {
            bytes[at] += 1;
            files.iter().for_each(|(_, mapping)| mapping.store(at, &bytes[at..=at]));
        }
        session.save();
        for (name, _) in &files {
            assert!(session.saved_file(name).unwrap() == bytes, "{name} in round {round}");
        }
    }
}

#[test]
fn a_save_takes_in_every_page_though_they_overfill_the_kernels_queue() {
    const PAGES: usize = 256;
    let rig = Rig::new(&[]);
    let host = rig.host("short", MountArgs { queue_limit: Some(4), ..MountArgs::default() });
    let session = rig.mount(&host, Snapshot::of_root(rig.base), me());
    let mut bytes = vec![0; PAGES * PAGE];
    let files = Vec::from_iter((0..24).map(|number| {
        let path = session.path.join(number.to_string());
        File::create_new(&path).unwrap().set_len(bytes.len() as u64).unwrap();
        (number.to_string(), Mapping::new(&path))
    }));
    for round in 1..=3 {
        for at in (0..bytes.len()).step_by(2 * PAGE) {
            bytes[at] = round;
            files.iter().for_each(|(_, mapping)| mapping.store(at, &[round]));
        }
        let saved = session.save();
        for (name, _) in &files {
            assert!(rig.file_in(&saved, name).unwrap() == bytes, "{name} in round {round}");
        }
    }
}

#[test]
fn a_background_save_keeps_a_store_before_a_later_write() {
    let rig = Rig::new(&[("mapped", &[0; PAGE])]);
    let session = rig.mount_base();
    let mapping = Mapping::new(&session.path.join("mapped"));
    mapping.store(0, &[1]);
    fs::write(session.path.join("later"), "").unwrap();
    wait_until("it saves by itself", || session.saved_file("later").is_some());
    assert_eq!(session.saved_file("mapped").unwrap()[0], 1);
}

/// The numbers in one save.
#[derive(Debug)]
struct Saved {
    stored: u64,
    written: u64,
    /// How much the other file has grown.
    grown: u64,
    /// The last step that had ended before the save was asked for.
    done_before: u64,
}

/// Saves again and again while a program stores each number to a mapped file, and then does `step`
/// with that file and another.
fn saves_beside(step: fn(&File, &File, u64)) -> Vec<Saved> {
    let rig = Rig::new(&[("mapped", &[0; PAGE]), ("other", &[0; 8])]);
    let session = rig.mount_base();
    let storer = Program::start(|done| {
        let [mapped, other] = ["mapped", "other"].map(|name| open(&session.path.join(name), 0));
        let page = map(&mapped, PAGE).cast::<u64>();
        for number in 1.. {
            // SAFETY: it is mapped and aligned.
            unsafe { page.write_volatile(number) };
            step(&mapped, &other, number);
            done.store(number, Ordering::SeqCst);
        }
    });
    let save = |_| {
        let earlier = storer.report();
        wait_until("it goes on", || storer.report() > earlier);
        let (done_before, saved) = (storer.report(), session.save());
        let number = |name| number_in(&rig.file_in(&saved, name).unwrap());
        let grown = rig.file_in(&saved, "other").unwrap().len() as u64 - 8;
        Saved { stored: number("mapped"), written: number("other"), grown, done_before }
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
fn no_save_has_a_truncation_without_the_store_before_it() {
    let mut saves = saves_beside(|mapped, other, number| {
        mapped.set_len(PAGE as u64 + number % 2).unwrap();
        other.set_len(8 + number).unwrap();
    });
    saves.retain(|saved| ![saved.grown, saved.grown + 1].contains(&saved.stored));
    assert!(saves.is_empty(), "{} times, as in {:?}", saves.len(), saves[0]);
}

#[test]
fn saves_end_and_miss_nothing_while_programs_dirty_pages_faster_than_they_are_written() {
    const PAGES: usize = 2048;
    let rig = Rig::new(&[("a", &[0; PAGES * PAGE]), ("b", &[0; PAGES * PAGE])]);
    let session = rig.mount_base();
    let busy = ["a", "b"].map(|name| {
        let program = Program::start(|passes| {
            let pages = map(&open(&session.path.join(name), 0), PAGES * PAGE);
            for pass in 1_u64.. {
                // Every other page takes a write of its own.
                for at in (0..PAGES).step_by(2) {
                    // SAFETY: each page is mapped and aligned.
                    unsafe { pages.add(at * PAGE).cast::<u64>().write_volatile(pass) };
                }
                passes.store(pass, Ordering::SeqCst);
            }
        });
        (name, program)
    });
    for text in ["first", "second", "third"] {
        fs::write(session.path.join("note"), text).unwrap();
        let passes_before = busy.each_ref().map(|(name, program)| (name, program.report()));
        File::open(session.path.join("note")).unwrap().sync_all().unwrap();
        assert_eq!(session.saved_file("note").unwrap(), text);
        for (name, passes) in passes_before {
            let saved = session.saved_file(name).unwrap();
            let oldest = saved.chunks(2 * PAGE).map(number_in).min().unwrap();
            assert!(oldest >= passes, "{name} has a page of pass {oldest}, after {passes} passes");
        }
    }
}

#[test]
fn a_store_is_in_the_last_save_or_fails() {
    let rig = Rig::new(&[("mapped", &[0; 2 * PAGE])]);
    let session = rig.mount_base();
    let path = session.path.join("mapped");
    let mapping = Mapping::new(&path);
    mapping.load(0..2 * PAGE);
    // A store from another process pins its page first, and can so land in one that was dropped.
    let storer = Program::start(|stored| {
        extern "C" fn exit(_: libc::c_int) {
            // SAFETY: a handler may call it.
            unsafe { libc::_exit(0) }
        }
        let page = map(&open(&path, 0), PAGE).cast::<u64>();
        // SAFETY: the handler does not return, and the page is mapped and aligned.
        unsafe {
            libc::signal(libc::SIGBUS, exit as extern "C" fn(libc::c_int) as usize);
            for number in 1.. {
                page.write_volatile(number);
                stored.store(number, Ordering::SeqCst);
            }
        }
    });
    rig.runtime.block_on(session.workspace.close()).unwrap();
    wait_until("a store fails", || storer.is_exiting());
    assert_eq!(number_in(&session.saved_file("mapped").unwrap()), storer.report());
    // Nor can a page that was only read be stored to now.
    assert!(mapping.try_store(PAGE, &[1]).is_err());
}

#[test]
fn a_store_into_a_hole_is_found_by_a_seek() {
    const MIB: usize = 1 << 20;
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let file = File::create_new(session.path.join("sparse")).unwrap();
    file.set_len(4 * MIB as u64).unwrap();
    let mapping = Mapping::new(&session.path.join("sparse"));
    mapping.store(MIB, &[1]);
    assert!(file.metadata().unwrap().blocks() > 0);
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Data(0)), Ok(MIB as u64));
    mapping.store(0, &[1]);
    assert_eq!(rustix::fs::seek(&file, SeekFrom::Hole(0)), Ok(PAGE as u64));
}

#[test]
fn no_save_succeeds_without_a_store_that_was_over_quota() {
    const QUOTA: usize = 64 * PAGE;
    let mut rig = Rig::new(&[]);
    (rig.limits.quota_bytes, rig.limits.late_store_bytes) = (QUOTA as u64, 0);
    let session = rig.mount_base();
    let file = File::create_new(session.path.join("file")).unwrap();
    file.set_len(4 * QUOTA as u64).unwrap();
    let mapping = Mapping::new(&session.path.join("file"));

    mapping.store(0, &[1; QUOTA + PAGE]);
    session.save();
    let expected = [vec![1; QUOTA + PAGE], vec![0; 3 * QUOTA - PAGE]].concat();
    assert!(session.saved_file("file").unwrap() == expected);
    let refused = fs::write(session.path.join("more"), "data").unwrap_err();
    assert_eq!(refused.raw_os_error(), Some(libc::EDQUOT));

    // Only the last page of these is past the overdraft, so no write-back can get one refused.
    mapping.store(PAGE, &vec![2; 2 * QUOTA]);
    // These are refused if the kernel has written that page back. No save may have them either way.
    let _ = mapping.try_store(0, &vec![2; 4 * QUOTA]);
    let failure = rig.runtime.block_on(session.workspace.save()).unwrap_err();
    assert!(failure.message.contains("quota"), "{failure}");
    assert_eq!(session.saved_file("file").unwrap()[0], 1);
}

#[test]
fn stores_past_the_overdraft_are_kept_and_later_ones_fail_until_there_is_room() {
    const QUOTA: usize = 16 * PAGE;
    let mut rig = Rig::new(&[]);
    rig.limits.quota_bytes = QUOTA as u64;
    let session = rig.mount_base();
    let [path, other] = ["file", "other"].map(|name| session.path.join(name));
    let resize =
        |path, len| Program::run(|| open(path, libc::O_CREAT).set_len(len as u64).unwrap());
    resize(&path, 8 * QUOTA);
    Program::run(|| fs::write(&other, "header").unwrap());
    resize(&other, 2 * PAGE);
    let (mapping, untouched) = (Mapping::new(&path), Mapping::new(&other));
    // The kernel would let a program store to these holes without asking.
    mapping.load(0..8 * QUOTA);
    untouched.load(0..2 * PAGE);
    mapping.store(0, &[1; 4 * QUOTA]);
    session.save();
    let expected = [[1; 4 * QUOTA], [0; 4 * QUOTA]].concat();
    assert!(session.saved_file("file").unwrap() == expected);

    assert!(
        mapping.try_store(4 * QUOTA, &[2]).is_err() && untouched.try_store(PAGE, &[2]).is_err()
    );
    assert_eq!(untouched.load(0..6), b"header");
    mapping.store(0, &[2]);
    Program::run(|| assert!(fs::read(&path).unwrap()[1..] == expected[1..]));
    session.save();
    assert_eq!(session.saved_file("file").unwrap()[0], 2);

    resize(&path, 0);
    untouched.store(PAGE, &[3]);
    session.save();
    assert_eq!(session.saved_file("other").unwrap()[PAGE], 3);
}

#[test]
fn no_way_of_caching_holes_lets_stores_end_the_lease() {
    const STEP: usize = 16 * PAGE;
    for has_a_byte_in_each_page in [false, true] {
        let mut rig = Rig::new(&[]);
        (rig.limits.quota_bytes, rig.limits.late_store_bytes) = (STEP as u64, 16 * STEP as u64);
        let session = rig.mount_base();
        let path = session.path.join("file");
        Program::run(|| {
            let file = open(&path, libc::O_CREAT);
            file.set_len(32 * STEP as u64).unwrap();
            for at in (0..32 * STEP).step_by(PAGE).filter(|_| has_a_byte_in_each_page) {
                file.write_all_at(&[1], at as u64).unwrap();
            }
        });
        let mapping = Mapping::new(&path);
        let stores = |step: &usize| {
            Program::run(|| _ = File::open(&path).unwrap().read_at(&mut [0; STEP], *step as u64));
            let stored = mapping.try_store(*step, &[2; STEP]);
            session.save();
            stored.is_ok()
        };
        let stored = (0..32 * STEP).step_by(STEP).take_while(stores).count() * STEP;
        assert!((4 * STEP..16 * STEP).contains(&stored), "{stored}");
        assert!(session.saved_file("file").unwrap()[..stored].iter().all(|byte| *byte == 2));
    }
}

#[test]
fn stores_to_a_file_with_no_name_are_kept_and_later_ones_fail_until_there_is_room() {
    const ROW: usize = 2 * PAGE;
    const STEP: usize = 64 * ROW;
    const SIZE: usize = 64 * STEP;
    for (has_data, is_read_first) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig::new(&[("named", b"data")]);
        rig.limits.memory_bytes = 2 << 20;
        let session = rig.mount_base();
        let path = session.path.join("file");
        Program::run(|| match has_data {
            true => fs::write(&path, vec![1; SIZE]).unwrap(),
            false => open(&path, libc::O_CREAT).set_len(SIZE as u64).unwrap(),
        });
        let (mapping, reader) = (Mapping::new(&path), Mapping::read_only(&path));
        Program::run(|| fs::remove_file(&path).unwrap());
        let stores = |step: &usize| {
            let mut rows = (*step..step + STEP).step_by(ROW);
            if is_read_first {
                let _ = reader.try_load(*step..step + STEP);
            }
            let stored = rows.try_for_each(|row| mapping.try_store(row, &[2]));
            session.save();
            stored.is_ok()
        };
        let stored = (0..SIZE).step_by(STEP).take_while(stores).count() * STEP;
        assert!((SIZE / 8..SIZE).contains(&stored), "{stored}");
        assert_eq!(Mapping::new(&session.path.join("named")).load(0..4), b"data");
        if !is_read_first {
            assert!(reader.load(0..stored).iter().step_by(ROW).all(|byte| *byte == 2));
        }

        drop((mapping, reader));
        Program::run(|| {
            fs::write(&path, "next").unwrap();
            wait_until("there is room", || fs::remove_file(&path).is_ok());
        });
    }
}
