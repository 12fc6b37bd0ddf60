//! Crawls and spare mounts change no answer.

use std::collections::BTreeMap;
use std::fs::{self, File, FileTimes, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use forklog_core::Snapshot;
use forklog_mount::{Fuse, MountArgs};
use forklog_protocol::api::Owner;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::fs::{CWD, RenameFlags, XattrFlags};

use crate::rig::{Rig, Session, me, wait_until};

/// Sought in every directory, so that spares remember where it is missing.
const PROBE: &str = ".ignore";

/// Large enough that looking at every file counts as a walk.
fn paths() -> Vec<String> {
    (0..1500).map(|n| format!("{}/{}/{}/file-{n}", n % 5, n % 35, n % 350)).collect()
}

/// A base that has links and probed names too.
fn rig() -> Rig {
    let paths = paths();
    let mut rig = Rig::new(&Vec::from_iter(paths.iter().map(|it| (it.as_str(), it.as_bytes()))));
    let session = rig.mount_base();
    for (number, path) in paths.iter().enumerate().take(5) {
        let dir = session.path.join(number.to_string());
        symlink(format!("target-{number}"), dir.join("soft")).unwrap();
        fs::hard_link(session.path.join(path), dir.join("hard")).unwrap();
        fs::write(dir.join(number.to_string()).join(PROBE), "ignored").unwrap();
    }
    let tree = forklog_tree::Tree::open(rig.packs.chunks(), &session.save());
    drop(session);
    let writer =
        forklog_tree::PackWriter::new(rig.packs.chunks(), forklog_tree::testing::upload(1 << 20));
    rig.base = rig.runtime.block_on(tree.fold(&writer)).unwrap();
    rig.runtime.block_on(writer.flush()).unwrap();
    rig
}

/// Acts as `git status` does.
fn walk(session: &Session<'_>) {
    for path in paths() {
        let path = session.path.join(path);
        assert_eq!(
            fs::read(&path).unwrap(),
            path.strip_prefix(&session.path).unwrap().as_os_str().as_encoded_bytes()
        );
        let _ = fs::metadata(path.with_file_name(PROBE));
    }
}

/// All that can be seen of one name, without listing its directory.
fn look(path: &Path) -> Option<String> {
    let seen = fs::symlink_metadata(path).ok()?;
    let mut value = [0; 8];
    let xattr = rustix::fs::lgetxattr(path, "user.tag", &mut value[..]);
    Some(format!(
        "{:?} {:?} {:?} {xattr:?} {value:?}",
        (seen.ino(), seen.mode(), seen.nlink(), seen.uid(), seen.gid(), seen.len(), seen.blocks()),
        [
            (seen.mtime(), seen.mtime_nsec()),
            (seen.ctime(), seen.ctime_nsec()),
            (seen.atime(), seen.atime_nsec())
        ],
        (fs::read_link(path).ok(), seen.is_file().then(|| fs::read(path).unwrap())),
    ))
}

/// Every directory's listing, with the dots.
fn list(root: &Path, dir: &Path, listings: &mut BTreeMap<PathBuf, Vec<(String, u64)>>) {
    let entries = rustix::fs::Dir::read_from(File::open(root.join(dir)).unwrap()).unwrap();
    for entry in entries.map(Result::unwrap) {
        let name = entry.file_name().to_str().unwrap();
        listings.entry(dir.to_owned()).or_default().push((name.to_owned(), entry.ino()));
        if entry.file_type().is_dir() && !matches!(name, "." | "..") {
            list(root, &dir.join(name), listings);
        }
    }
}

fn listings(root: &Path) -> BTreeMap<PathBuf, Vec<(String, u64)>> {
    let mut listings = BTreeMap::new();
    list(root, Path::new(""), &mut listings);
    listings
}

fn all_paths(root: &Path) -> Vec<PathBuf> {
    let named = |(dir, names): (PathBuf, Vec<(String, u64)>)| {
        let names = names.into_iter().map(|(name, _)| name).skip(2);
        Vec::from_iter(names.chain([PROBE.to_owned()]).map(|name| dir.join(name)))
    };
    listings(root).into_iter().flat_map(named).collect()
}

/// Tries changes of every kind on random names. Many fail, and that is as good a case as any.
fn change_at_random(root: &Path, rng: &mut SmallRng) {
    let mut paths = all_paths(root);
    // There are few names near the top, and changing them moves the most.
    let near_top = Vec::from_iter(paths.iter().filter(|path| path.iter().count() <= 2).cloned());
    paths.extend(near_top.iter().cycle().take(300).cloned());
    for _ in 0..rng.random_range(1..200) {
        let [path, other] = [(); 2].map(|()| root.join(paths.choose(rng).unwrap()));
        let open = || File::options().write(true).open(&path);
        let _ = match rng.random_range(0..14) {
            0 => fs::write(&path, rng.random::<u64>().to_string()),
            // The same size and the same mtime, with other bytes.
            1 => open().and_then(|file| {
                let times = FileTimes::new().set_modified(file.metadata()?.modified()?);
                file.write_all_at(b"#", 0).and_then(|()| file.set_times(times))
            }),
            2 => open().and_then(|file| file.set_len(rng.random_range(0..9000))),
            3 => fs::remove_file(&path),
            4 => fs::remove_file(&path).and_then(|()| fs::create_dir(&path)),
            5 => fs::remove_file(&path).and_then(|()| symlink("elsewhere", &path)),
            6 if path.strip_prefix(root).unwrap().iter().count() > 2 => fs::remove_dir_all(&path),
            7 => fs::rename(&path, &other),
            8 => fs::rename(&path, other.with_file_name("moved")),
            9 => rustix::fs::renameat_with(CWD, &path, CWD, &other, RenameFlags::EXCHANGE)
                .map_err(Into::into),
            10 => fs::hard_link(&path, other.with_file_name(PROBE)),
            11 => fs::set_permissions(
                &path,
                Permissions::from_mode(0o700 | rng.random_range(0..0o100)),
            ),
            // A new name in a directory that keeps its mtime.
            12 => File::open(path.parent().unwrap()).and_then(|dir| {
                let times = FileTimes::new().set_modified(dir.metadata()?.modified()?);
                fs::write(path.with_file_name("added"), "").and_then(|()| dir.set_times(times))
            }),
            _ => rustix::fs::lsetxattr(&path, "user.tag", b"set", XattrFlags::empty())
                .map_err(Into::into),
        };
    }
}

fn without_spares(rig: &Rig) -> Fuse {
    let _runtime = rig.runtime.enter();
    Fuse::start(
        rig.dir.path().join("plain"),
        MountArgs { spare_mounts_mib: Some(0), ..MountArgs::default() },
    )
    .unwrap()
}

#[test]
fn a_retargeted_spare_shows_what_a_fresh_mount_does() {
    const SEEDS: u64 = 12;
    let rig = rig();
    let plain = without_spares(&rig);
    let burst = Vec::from_iter((0..SEEDS).map(|_| rig.mount_base()));
    walk(&burst[0]);
    let in_base = all_paths(&burst[0].path);
    drop(burst);

    for seed in 0..SEEDS {
        let writer = rig.mount(&plain, Snapshot::of_root(rig.base), me());
        change_at_random(&writer.path, &mut SmallRng::seed_from_u64(seed));
        let changed = writer.save();
        let fresh = rig.mount(&plain, changed.clone(), me());

        wait_until("a spare is ready", || rig.fuse.status().spares_ready > 0);
        let spare = rig.mount(&rig.fuse, changed, me());
        assert_eq!(rig.fuse.status().spares_used, seed + 1);
        // Listing would refresh what is stale, so names come first, in half of the cases.
        if seed % 2 == 1 {
            assert_eq!(listings(&spare.path), listings(&fresh.path), "seed {seed}");
        }
        for path in in_base.iter().chain(&all_paths(&fresh.path)).chain([&PathBuf::new()]) {
            let (seen, right) = (look(&spare.path.join(path)), look(&fresh.path.join(path)));
            assert_eq!(seen, right, "{path:?} with seed {seed}");
        }
        assert_eq!(listings(&spare.path), listings(&fresh.path), "seed {seed}");
    }
}

#[test]
fn a_spare_is_warm_and_serves_only_its_own_owner() {
    let rig = rig();
    walk(&rig.mount_base());
    wait_until("a spare is ready", || rig.fuse.status().spares_ready > 0);

    let stranger = Owner { uid: 4242, gid: 4242 };
    let strangers = rig.mount(&rig.fuse, Snapshot::of_root(rig.base), stranger);
    assert_eq!(fs::metadata(strangers.path.join(&paths()[0])).unwrap().uid(), 4242);
    assert_eq!(rig.fuse.status().spares_used, 0);

    let session = rig.mount_base();
    let reads = rig.packs.reads.load(Ordering::SeqCst);
    assert!(listings(&session.path).len() > 350);
    assert_eq!((rig.fuse.status().spares_used, rig.packs.reads.load(Ordering::SeqCst)), (1, reads));
}

#[test]
fn a_crawl_disturbs_neither_walkers_nor_writers() {
    let rig = rig();
    let session = rig.mount_base();
    std::thread::scope(|scope| {
        let walkers = [(); 4].map(|()| scope.spawn(|| walk(&session)));
        while rig.fuse.status().crawls == 0 || walkers.iter().any(|it| !it.is_finished()) {
            for dir in ["", "0", "1/1", "2/2/2"].map(|dir| session.path.join(dir)) {
                fs::create_dir(dir.join("new")).unwrap();
                fs::write(dir.join("new/file"), "data").unwrap();
                fs::rename(dir.join("new"), dir.join("renamed")).unwrap();
                assert_eq!(fs::read(dir.join("renamed/file")).unwrap(), b"data");
                fs::remove_dir_all(dir.join("renamed")).unwrap();
            }
        }
    });
    let plain = without_spares(&rig);
    assert_eq!(listings(&session.path), listings(&rig.mount(&plain, session.save(), me()).path));
}
