//! Bytes that are in the kernel's pages, and that the workspace never got.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{AtFlags, CWD, FallocateFlags, RenameFlags, fallocate, renameat_with, unlinkat};

use crate::mapping::{Mapping, PAGE, Program, map, shared};
use crate::rig::{Rig, Session, open, wait_until};

/// Kills a program whose write is in the kernel's page, and not yet read by the host.
fn kill_a_write(
    rig: &Rig,
    session: &Session<'_>,
    path: &Path,
    mapping: &Mapping,
    meanwhile: impl FnOnce(),
) {
    kill_a_write_and(rig, session, path, mapping, meanwhile, || ());
}

/// `once_killed` runs before the host reads another request.
pub fn kill_a_write_and(
    rig: &Rig,
    session: &Session<'_>,
    path: &Path,
    mapping: &Mapping,
    meanwhile: impl FnOnce(),
    once_killed: impl FnOnce(),
) {
    let go: &AtomicU64 = shared();
    let writer = Program::start(|step| {
        let (file, mut old) = (open(path, 0), [0; 6]);
        file.read_exact_at(&mut old, 0).unwrap();
        file.write_all_at(b"w", 3000).unwrap();
        for round in 1.. {
            step.store(2 * round - 1, SeqCst);
            wait_until("the host stops reading", || go.load(SeqCst) == round);
            step.store(2 * round, SeqCst);
            file.write_all_at(b"doomed", 0).unwrap();
            file.write_all_at(&old, 0).unwrap();
        }
    });
    let thaw = || rig.runtime.block_on(async { session.mounted.thaw() });
    mapping.load(0..6);
    meanwhile();
    wait_until("the page has the bytes", || {
        mapping.load(0..6);
        session.stop_reading();
        let round = go.fetch_add(1, SeqCst) + 1;
        wait_until("it writes", || {
            writer.report() == 2 * round && writer.is_blocked_in(libc::SYS_pwrite64)
        });
        // If the host has opened the file since the last write, the kernel asks for its capabilities
        // before it copies anything. The writer then undoes its write, and tries again.
        let has_bytes = mapping.has_first_page() && mapping.load(0..6) == b"doomed";
        if !has_bytes {
            thaw();
            wait_until("it has undone its write", || writer.report() > 2 * round);
        }
        has_bytes
    });
    writer.kill();
    wait_until("it takes its request back", || writer.is_exiting());
    once_killed();
    thaw();
}

#[test]
fn a_killed_write_does_not_show_after_any_kind_of_save() {
    let rig = Rig::new(&[("file", &[b'-'; PAGE]), ("other", b"")]);
    let session = rig.mount_base();
    let path = session.path.join("file");
    let mapping = Mapping::new(&path);
    let fsync = |name| Program::run(|| open(&session.path.join(name), 0).sync_all().unwrap());
    let saves: [&dyn Fn(); 3] = [&|| fsync("file"), &|| fsync("other"), &|| drop(session.save())];
    for save in saves.repeat(2) {
        kill_a_write(&rig, &session, &path, &mapping, || ());
        save();
        assert_eq!(mapping.load(0..6), b"------");
        assert_eq!(fs::read(&path).unwrap(), session.saved_file("file").unwrap());
    }
}

fn write_many_files(session: &Session<'_>) {
    Program::run(|| {
        (0..300).for_each(|it| fs::write(session.path.join(it.to_string()), "new").unwrap())
    });
}

#[test]
fn a_killed_write_does_not_show_however_many_files_were_written_since() {
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    // It has the last inode, and the oldest write.
    write_many_files(&session);
    let path = session.path.join("file");
    Program::run(|| fs::write(&path, [b'-'; PAGE]).unwrap());
    let mapping = Mapping::new(&path);
    let fsync_root = || Program::run(|| File::open(&session.path).unwrap().sync_all().unwrap());
    let saves: [&dyn Fn(); 2] = [&fsync_root, &|| drop(session.save())];
    for save in saves {
        kill_a_write(&rig, &session, &path, &mapping, || write_many_files(&session));
        save();
        assert_eq!(mapping.load(0..6), b"------");
    }
}

/// Runs `call` in a program that reports 2 once it has returned.
fn block_in(number: libc::c_long, call: impl FnOnce()) -> Program {
    let program = Program::start(|report| {
        report.store(1, SeqCst);
        call();
        report.store(2, SeqCst);
    });
    wait_until("it waits in the kernel", || program.is_blocked_in(number));
    program
}

#[test]
fn an_fsync_that_waits_for_stale_files_does_not_deadlock_with_the_removal_of_its_file() {
    let rig = Rig::new(&[("file", &[b'-'; PAGE]), ("other", b"")]);
    let session = rig.mount_base();
    let [path, other] = ["file", "other"].map(|name| session.path.join(name));
    let mapping = Mapping::new(&path);
    let mut calls = Vec::new();
    kill_a_write(&rig, &session, &path, &mapping, || {
        rig.packs.down.store(true, SeqCst);
        Program::run(|| fs::write(&other, vec![1; 1 << 20]).unwrap());
        calls.push(block_in(libc::SYS_fsync, || open(&other, 0).sync_all().unwrap()));
        // This takes the lock of the root, and then waits for that of the file.
        calls.push(block_in(libc::SYS_unlinkat, || {
            unlinkat(CWD, &other, AtFlags::empty()).unwrap()
        }));
    });
    rig.packs.down.store(false, SeqCst);
    wait_until("both calls return", || calls.iter().all(|call| call.report() == 2));
}

#[test]
fn an_fsync_does_not_deadlock_with_a_rename_that_has_locked_a_stale_file() {
    let rig = Rig::new(&[("file", &[b'-'; PAGE]), ("a", b""), ("b", b"")]);
    let session = rig.mount_base();
    let [path, a, b] = ["file", "a", "b"].map(|name| session.path.join(name));
    let mapping = Mapping::new(&path);
    // The kernel locks the two files in the order of their addresses, so each gets a turn at `a`.
    for round in 1..=2 {
        let mut calls = Vec::new();
        Program::run(|| [&a, &b].into_iter().for_each(|it| fs::write(it, "old").unwrap()));
        kill_a_write(&rig, &session, &path, &mapping, || {
            rig.packs.down.store(true, SeqCst);
            Program::run(|| fs::write(&a, vec![round; 1 << 20]).unwrap());
            calls.push(block_in(libc::SYS_fsync, || open(&a, 0).sync_all().unwrap()));
            let exchange = || renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
            calls.push(block_in(libc::SYS_renameat2, exchange));
        });
        rig.packs.down.store(false, SeqCst);
        wait_until("both calls return", || calls.iter().all(|call| call.report() == 2));
        session.save();
    }
}

#[test]
fn a_killed_write_does_not_show_after_an_fsync_that_its_files_rename_waits_for() {
    let rig = Rig::new(&[("a", &[b'-'; PAGE]), ("b", &[b'-'; PAGE]), ("other", b"")]);
    let session = rig.mount_base();
    let [a, b, other] = ["a", "b", "other"].map(|name| session.path.join(name));
    // The kernel locks the two files in the order of their addresses, so each gets a turn at `a`.
    for round in 1..=2 {
        let (mapping, shown): (_, &AtomicU64) = (Mapping::new(&a), shared());
        mapping.load(0..1);
        rig.packs.down.store(true, SeqCst);
        Program::run(|| fs::write(&other, vec![round; 1 << 20]).unwrap());
        let fsync = block_in(libc::SYS_fsync, || {
            let (page, synced) = (map(&open(&a, 0), PAGE), open(&b, 0));
            // SAFETY: the page is mapped.
            let load = || shown.store(unsafe { page.read_volatile() }.into(), SeqCst);
            load();
            synced.sync_all().unwrap();
            load();
        });
        let mut rename = None;
        let exchange = || renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
        let start_rename = || rename = Some(block_in(libc::SYS_renameat2, exchange));
        kill_a_write_and(&rig, &session, &a, &mapping, || (), start_rename);
        rig.packs.down.store(false, SeqCst);
        let calls = [fsync, rename.unwrap()];
        wait_until("both calls return", || calls.iter().all(|call| call.report() == 2));
        assert_eq!(shown.load(SeqCst), u64::from(b'-'));
        session.save();
    }
}

#[test]
fn a_killed_write_does_not_show_after_an_fsync_that_many_renames_wait_for() {
    const DIRS: usize = 12;
    let names = Vec::from_iter((0..DIRS).map(|dir| format!("{dir}/file")));
    let rig = Rig::new(&Vec::from_iter(names.iter().map(|it| (&it[..], &[b'-'; PAGE][..]))));
    let session = rig.mount_base();
    let at = |dir: usize, name: &str| session.path.join(format!("{dir}/{name}"));
    // A rename locks its two files in the order of their addresses. Whichever way those run, one of
    // these turns is likely to find most files locked.
    for synced in [0, DIRS / 2, DIRS - 1] {
        let mut others = Vec::from_iter((0..DIRS).filter(|dir| *dir != synced));
        let last = at(others.pop().unwrap(), "file");
        Program::run(|| {
            for &dir in &others {
                fs::hard_link(at(synced, "file"), at(dir, "link")).unwrap();
                open(&at(dir, "file"), 0).write_all_at(b"-", 100).unwrap();
            }
        });
        let (mapping, shown): (_, &AtomicU64) = (Mapping::new(&last), shared());
        mapping.load(0..1);
        rig.packs.down.store(true, SeqCst);
        Program::run(|| fs::write(session.path.join("new"), [synced as u8; 1 << 20]).unwrap());
        let mut calls = vec![block_in(libc::SYS_fsync, || {
            let (page, synced) = (map(&open(&last, 0), PAGE), open(&at(synced, "file"), 0));
            // SAFETY: the page is mapped.
            let load = || shown.store(unsafe { page.read_volatile() }.into(), SeqCst);
            load();
            synced.sync_all().unwrap();
            load();
        })];
        let exchange = |dir| {
            renameat_with(CWD, at(dir, "file"), CWD, at(dir, "link"), RenameFlags::EXCHANGE)
                .unwrap()
        };
        // This leaves the kernel nothing to ask before it takes the locks.
        let look_in = |&dir: &usize| _ = ["file", "link"].map(|it| fs::metadata(at(dir, it)));
        let look = || Program::run(|| others.iter().for_each(look_in));
        let start_renames = || {
            let start = |&dir: &usize| block_in(libc::SYS_renameat2, || exchange(dir));
            calls.extend(others.iter().map(start));
        };
        kill_a_write_and(&rig, &session, &last, &mapping, look, start_renames);
        rig.packs.down.store(false, SeqCst);
        wait_until("all calls return", || calls.iter().all(|call| call.report() == 2));
        assert_eq!(shown.load(SeqCst), u64::from(b'-'));
        Program::run(|| {
            others.iter().for_each(|&dir| exchange(dir));
            others.iter().for_each(|&dir| fs::remove_file(at(dir, "link")).unwrap());
        });
        session.save();
    }
}

#[test]
fn dropping_the_pages_of_a_file_changes_nothing_else_and_lets_it_go() {
    let rig = Rig::new(&[("file", &[b'-'; PAGE]), ("tool", b"")]);
    let session = rig.mount_base();
    let [path, tool] = ["file", "tool"].map(|name| session.path.join(name));
    let free = || rustix::fs::statvfs(&session.path).unwrap().f_bfree;
    let (mapping, free_before) = (Mapping::new(&path), free());
    fs::write(&tool, [1; 8 * PAGE]).unwrap();
    fs::set_permissions(&tool, PermissionsExt::from_mode(0o4755)).unwrap();
    let attributes = || fs::metadata(&tool).map(|it| (it.mode(), it.ctime(), it.ctime_nsec()));
    let before = attributes().unwrap();

    kill_a_write(&rig, &session, &path, &mapping, || ());
    session.save();
    assert_eq!(attributes().unwrap(), before);
    assert_eq!(fs::read_dir(&session.path).unwrap().count(), 2);
    fs::remove_file(&tool).unwrap();
    wait_until("its space is free", || free() == free_before);
}

#[test]
fn a_refused_write_does_not_show() {
    let mut rig = Rig::new(&[]);
    rig.limits.quota_bytes = 0;
    let session = rig.mount_base();
    let path = session.path.join("file");
    File::create_new(&path).unwrap().set_len(PAGE as u64).unwrap();
    let mapping = Mapping::new(&path);
    mapping.load(0..1);
    Program::run(|| {
        let refusal = open(&path, 0).write_at(b"refused", 0).unwrap_err();
        assert_eq!(refusal.raw_os_error(), Some(libc::EDQUOT));
    });
    session.save();
    assert_eq!(mapping.load(0..PAGE), [0; PAGE]);
    assert_eq!(fs::read(&path).unwrap(), [0; PAGE]);
}

#[test]
fn a_store_past_the_end_is_saved_as_it_shows_once_the_file_grows() {
    let grow: [fn(&File); 3] = [
        |file| file.write_all_at(b"end", 200).unwrap(),
        |file| fallocate(file, FallocateFlags::empty(), 0, 200).unwrap(),
        |file| file.set_len(200).unwrap(),
    ];
    for grow in grow {
        let rig = Rig::new(&[("file", b"short")]);
        let session = rig.mount_base();
        let path = session.path.join("file");
        let mapping = Mapping::new(&path);
        mapping.store(100, b"past");
        session.save();
        Program::run(|| grow(&open(&path, 0)));
        session.save();
        assert_eq!(fs::read(&path).unwrap(), session.saved_file("file").unwrap());
    }
}

#[test]
fn written_files_stay_cached_while_no_write_fails() {
    let rig = Rig::new(&[]);
    let session = rig.mount_base();
    let path = session.path.join("file");
    let file = File::create_new(&path).unwrap();
    file.write_all_at(&[1; PAGE], 0).unwrap();
    // Some machines reclaim cached pages at any time. A lock stops that, but not the host's drop.
    let _lock = Program::start(|locked| {
        // SAFETY: the page has just been mapped.
        unsafe { rustix::mm::mlock(map(&open(&path, 0), PAGE).cast(), PAGE) }.unwrap();
        locked.store(1, SeqCst);
    });
    // Each of these makes the kernel forget an inode, which takes a number out of turn.
    for _ in 0..100 {
        fs::write(session.path.join("brief"), "data").unwrap();
        fs::remove_file(session.path.join("brief")).unwrap();
    }
    session.save();
    file.metadata().unwrap();
    // Only the kernel's copy can answer now.
    session.workspace.fail(forklog_core::Error::fenced("taken over"));
    assert_eq!(file.read_at(&mut [0; 100], 0).unwrap(), 100);
}
