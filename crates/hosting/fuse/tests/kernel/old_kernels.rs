//! Races that recent kernels settle by themselves. `scenarios/mounts/test_old_kernels.py` runs them on an older one.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Instant;

use forklog_core::Snapshot;
use forklog_fuse::MountArgs;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::mapping::{Mapping, PAGE, Program, shared};
use crate::rig::{Rig, Session, me, open, wait_until};
use crate::stale_pages::kill_a_write_and;

/// A mount of the kind that such kernels have, or for an ordinary user a plain one.
fn mount_with_doorbell(rig: &Rig) -> Session<'_> {
    let args = MountArgs { hear_syncfs_by_doorbell: true, ..MountArgs::default() };
    rig.mount(&rig.host("doorbell", args), Snapshot::of_root(rig.base), me())
}

#[test]
fn a_refused_write_undoes_no_store_to_its_page() {
    refuse_a_write_beside_a_store(0o644);
}

#[test]
fn a_refused_write_undoes_no_store_to_an_unreadable_file() {
    refuse_a_write_beside_a_store(0o200);
    refuse_a_write_beside_a_store(0);
}

/// The reader has a priority by which it takes the page's lock first whenever it can.
#[test]
#[ignore = "it needs an old kernel, so scenarios/mounts/test_old_kernels.py runs it"]
fn a_read_that_is_repeated_at_once_is_refused_at_once() {
    let refusals: &AtomicU64 = shared();
    let slow_ones: &AtomicU64 = shared();
    refuse_a_write_and(0o644, |file| {
        run_under(libc::SCHED_FIFO);
        while let began = Instant::now()
            && file.read_at(&mut [0], 0).is_err()
        {
            refusals.fetch_add(1, SeqCst);
            slow_ones.fetch_add((began.elapsed().as_secs() > 0).into(), SeqCst);
        }
    });
    let (all, slow) = (refusals.load(SeqCst), slow_ones.load(SeqCst));
    println!("{slow} of {all} refusals took a second");
    assert!(slow <= 1 || slow < all);
}

fn refuse_a_write_beside_a_store(mode: u32) {
    refuse_a_write_and(mode, |_| {});
}

/// The file gets `mode` once it is open.
fn refuse_a_write_and(mode: u32, before_reading: impl FnOnce(&File)) {
    let mut rig = Rig::new(&[]);
    rig.limits.quota_bytes = PAGE as u64;
    let session = mount_with_doorbell(&rig);
    let path = session.path.join("file");
    Program::run(|| {
        std::fs::write(session.path.join("full"), [1; PAGE]).unwrap();
        open(&path, libc::O_CREAT).set_len(PAGE as u64).unwrap();
    });
    let (mapping, go): (_, &AtomicU64) = (Mapping::new(&path), shared());
    let program = Program::start(|report| {
        let (file, mut bytes) = (open(&path, 0), [0; 6]);
        report.store(1, SeqCst);
        wait_until("the page has a store", || go.load(SeqCst) == 1);
        let _ = file.write_at(b"refused", 100);
        before_reading(&file);
        file.read_exact_at(&mut bytes, 0).unwrap();
        report.store(2 + u64::from(&bytes != b"stored"), SeqCst);
    });
    std::fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
    mapping.store(0, b"stored");
    // This keeps evictions waiting, so the read is sure to come first.
    rig.runtime.block_on(session.mounted.quiesce()).unwrap();
    go.store(1, SeqCst);
    wait_until("it reads", || program.report() > 1 || program.is_blocked_in(libc::SYS_pread64));
    rig.runtime.block_on(async { session.mounted.thaw() });
    wait_until("it has read", || program.report() > 1);
    assert_eq!(program.report(), 2, "a store was lost");
    session.save();
    assert_eq!(&session.saved_file("file").unwrap()[..6], b"stored", "a store was lost");
}

#[test]
fn a_killed_write_undoes_no_store_to_its_page() {
    let rig = Rig::new(&[("file", &[b'-'; PAGE])]);
    let session = mount_with_doorbell(&rig);
    let path = session.path.join("file");
    let mapping = Mapping::new(&path);
    let go: &AtomicU64 = shared();
    let reader = Program::start(|report| {
        let file = open(&path, 0);
        report.store(1, SeqCst);
        wait_until("the write is killed", || go.load(SeqCst) == 1);
        file.read_exact_at(&mut [0], 0).unwrap();
        report.store(2, SeqCst);
    });
    kill_a_write_and(
        &rig,
        &session,
        &path,
        &mapping,
        || {
            mapping.store(100, b"stored");
        },
        || {
            go.store(1, SeqCst);
            wait_until("it reads", || {
                reader.report() == 2 || reader.is_blocked_in(libc::SYS_pread64)
            });
        },
    );
    wait_until("it has read", || reader.report() == 2);
    session.save();
    assert_eq!(&session.saved_file("file").unwrap()[100..106], b"stored", "a store was lost");
}

/// Moves the calling process to the last processor that it may use, under a scheduling policy.
fn run_under(policy: i32) {
    let (allowed, mut last) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    last.set((0..CpuSet::MAX_CPU).rfind(|cpu| allowed.is_set(*cpu)).unwrap());
    sched_setaffinity(None, &last).unwrap();
    let priority = libc::sched_param { sched_priority: (policy == libc::SCHED_FIFO).into() };
    // SAFETY: the call only reads the priority.
    assert_eq!(unsafe { libc::sched_setscheduler(0, policy, &priority) }, 0);
}

#[test]
fn a_save_has_the_stores_that_a_truncation_holds_back() {
    save_beside_a_starved_truncation(5, 0o644, |_| std::thread::park());
}

#[test]
fn a_rename_of_another_file_does_not_hurry_a_save_past_a_truncation() {
    save_beside_a_starved_truncation(2, 0o644, rename_and_back);
}

#[test]
#[ignore = "it slows the whole machine, so scenarios/mounts/test_old_kernels.py runs it in a virtual one"]
fn a_save_outwaits_a_truncation_however_long_it_is_starved() {
    // Beside a call that waits, a save doubts after five seconds that a lock will ever come.
    save_beside_a_starved_truncation(20, 0o644, rename_and_back);
}

#[test]
#[ignore = "it slows the whole machine, so scenarios/mounts/test_old_kernels.py runs it in a virtual one"]
fn a_save_outwaits_the_starved_truncation_of_an_unreadable_file() {
    save_beside_a_starved_truncation(20, 0, rename_and_back);
}

fn rename_and_back(dir: &Path) {
    for (from, to) in [("other", "moved"), ("moved", "other")] {
        std::fs::rename(dir.join(from), dir.join(to)).unwrap();
    }
}

#[test]
fn a_save_does_not_wait_for_a_lock_whose_holder_waits_for_the_save() {
    let rig = Rig::new(&[("other", &[0; PAGE])]);
    let session = mount_with_doorbell(&rig);
    let mapping = Mapping::new(&session.path.join("other"));
    let _renamer = Program::start(|report| {
        report.store(1, SeqCst);
        loop {
            rename_and_back(&session.path);
            std::fs::hard_link(session.path.join("other"), session.path.join("link")).unwrap();
            std::fs::remove_file(session.path.join("link")).unwrap();
        }
    });
    // A save that gave the lock up would take five seconds.
    let is_slow = |number| {
        mapping.store(0, &[number]);
        let started = std::time::Instant::now();
        session.save();
        started.elapsed().as_secs() >= 5
    };
    assert!((0..60).filter(|number| is_slow(*number)).nth(3).is_none());
}

/// The truncation is starved for `seconds`, while another program does `step` in the mount again and again.
/// The file gets `mode` once it is open.
fn save_beside_a_starved_truncation(seconds: u64, mode: u32, step: fn(&Path)) {
    let rig = Rig::new(&[("file", &[0; 2 * PAGE]), ("other", b"")]);
    let session = mount_with_doorbell(&rig);
    let path = session.path.join("file");
    let mapping = Mapping::new(&path);
    let is_frozen: &AtomicU64 = shared();
    let truncation = Program::start(|report| {
        let file = open(&path, 0);
        file.set_permissions(PermissionsExt::from_mode(mode)).unwrap();
        // After a write, the kernel no longer asks for the file's capabilities.
        file.write_all_at(b"first", 0).unwrap();
        report.store(1, SeqCst);
        wait_until("the mount is frozen", || is_frozen.load(SeqCst) == 1);
        // SAFETY: the call takes no pointer.
        unsafe {
            libc::sync_file_range(file.as_raw_fd(), 0, PAGE as i64, libc::SYNC_FILE_RANGE_WRITE)
        };
        run_under(libc::SCHED_IDLE);
        // This stops the file's write-back, and then waits for that of the first page.
        file.set_len(3 * PAGE as u64).unwrap();
    });
    mapping.store(0, b"first");
    mapping.store(PAGE, b"second");
    let _other = Program::start(|report| {
        report.store(1, SeqCst);
        loop {
            step(&session.path);
        }
    });
    session.stop_reading();
    is_frozen.store(1, SeqCst);
    wait_until("the truncation waits", || truncation.is_blocked_in(libc::SYS_ftruncate));
    let rival = |report: &AtomicU64| {
        run_under(libc::SCHED_OTHER);
        // SAFETY: the call takes no pointer.
        unsafe { libc::nice(-20) };
        report.store(1, SeqCst);
        let started = std::time::Instant::now();
        while started.elapsed().as_secs() < seconds {}
    };
    // The scheduler gives the truncation a turn whenever no rival is owed one.
    let _rivals = [rival; 3].map(Program::start);
    rig.runtime.block_on(async { session.mounted.thaw() });
    session.save();
    let saved = session.saved_file("file").unwrap();
    assert_eq!(&saved[PAGE..][..6], b"second", "a store was lost");
}
