//! What is saved of an overlay's upper must be what the kernel shows of the overlay.

mod random;
mod rig;

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use forklog_core::{Change, Position};
use forklog_tree::{Ino, Key, Kind};
use forklog_workspace::testing::{FakeSession, OWNER};
use forklog_workspace::{Applied, Limits, XattrMode};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};

use self::random::Random;
use self::rig::{Overlay, isolate};
use crate::picture;

const MIB: usize = 1 << 20;

#[derive(Debug, PartialEq)]
struct Shown {
    mode: u32,
    owner: [u32; 2],
    mtime: (i64, i64),
    /// The count of links, and the first path that has the same inode. A directory has neither.
    links: Option<(u64, PathBuf)>,
    size_and_hash: (usize, u64),
    xattrs: BTreeMap<Vec<u8>, Vec<u8>>,
}

fn size_and_hash(bytes: &[u8]) -> (usize, u64) {
    let mut hasher = DefaultHasher::new();
    bytes.hash(&mut hasher);
    (bytes.len(), hasher.finish())
}

fn shown_by_kernel(root: &Path) -> BTreeMap<PathBuf, Shown> {
    let (mut shown, mut firsts, mut paths) =
        (BTreeMap::new(), HashMap::new(), vec![PathBuf::new()]);
    while let Some(path) = paths.pop() {
        let whole = root.join(&path);
        let (stat, mut bytes) = (fs::symlink_metadata(&whole).unwrap(), Vec::new());
        if stat.is_dir() {
            paths
                .extend(fs::read_dir(&whole).unwrap().map(|it| path.join(it.unwrap().file_name())));
            paths.sort();
        } else if stat.is_file() {
            bytes = fs::read(&whole).unwrap();
        } else if stat.is_symlink() {
            bytes = fs::read_link(&whole).unwrap().into_os_string().into_vec();
        }
        let (mut names, mut value) = ([0; 256], [0; 10_000]);
        let len = rustix::fs::llistxattr(&whole, &mut names).unwrap();
        let xattrs = names[..len].split(|it| *it == 0).filter(|it| !it.is_empty()).map(|name| {
            let len = rustix::fs::lgetxattr(&whole, name, &mut value).unwrap();
            (name.to_vec(), value[..len].to_vec())
        });
        let first = firsts.entry(stat.ino()).or_insert_with(|| path.clone());
        let it = Shown {
            mode: stat.mode(),
            owner: [stat.uid(), stat.gid()],
            mtime: (stat.mtime(), stat.mtime_nsec()),
            links: (!stat.is_dir()).then(|| (stat.nlink(), first.clone())),
            size_and_hash: size_and_hash(&bytes),
            xattrs: xattrs.collect(),
        };
        shown.insert(path, it);
    }
    shown
}

async fn shown_by_session(session: &FakeSession) -> BTreeMap<PathBuf, Shown> {
    let (files, tree) = (session.saved(), session.tree_at(session.position()));
    picture::check_keys(&tree, &picture::of_workspace(&files).await).await;
    let (mut shown, mut firsts) = (BTreeMap::new(), HashMap::new());
    let mut paths = vec![(PathBuf::new(), Ino::ROOT)];
    while let Some((path, ino)) = paths.pop() {
        let (attr, mut bytes) = (files.getattr(ino.0).await.unwrap(), Vec::new());
        let kind = tree.named_inode(ino).await.unwrap().kind;
        match kind {
            Kind::Directory => {
                let entries = tree.entries(ino, None, usize::MAX).await.unwrap();
                let below = entries.iter().filter(|it| it.entry.kind == Kind::Directory).count();
                assert_eq!(attr.nlink as usize, 2 + below, "{path:?}");
                let path_of = |name| path.join(OsStr::from_bytes(name));
                paths.extend(entries.iter().map(|it| (path_of(&it.name), it.entry.ino)));
                paths.sort();
            }
            Kind::File => bytes = files.read(ino.0, 0, u32::MAX).await.unwrap().concat(),
            Kind::Symlink => bytes = files.readlink(ino.0).await.unwrap().into(),
            _ => {}
        }
        let xattrs = tree.xattrs(ino).await.unwrap().into_iter();
        let first = firsts.entry(ino).or_insert_with(|| path.clone());
        let it = Shown {
            mode: attr.mode,
            owner: [attr.uid, attr.gid],
            mtime: (attr.mtime.seconds, attr.mtime.nanos.into()),
            links: (kind != Kind::Directory).then(|| (attr.nlink.into(), first.clone())),
            size_and_hash: size_and_hash(&bytes),
            xattrs: xattrs.map(|(name, value)| (name.into(), value.into())).collect(),
        };
        shown.insert(path, it);
    }
    shown
}

async fn assert_saved(session: &FakeSession, kernel: &BTreeMap<PathBuf, Shown>, when: &str) {
    let saved = shown_by_session(session).await;
    for path in kernel.keys().chain(saved.keys()) {
        assert_eq!(kernel.get(path), saved.get(path), "{path:?} {when}");
    }
}

async fn save_and_check(session: &FakeSession, overlay: &mut Overlay) {
    overlay.save().await;
    assert_saved(session, &shown_by_kernel(&overlay.root), "").await;
}

async fn inode_at(session: &FakeSession, path: &str) -> (Ino, forklog_tree::Inode) {
    let tree = session.tree_at(session.position());
    let ino = tree.resolve(path.as_bytes()).await.unwrap().unwrap().ino;
    (ino, tree.named_inode(ino).await.unwrap())
}

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes
}

/// `OVERLAY_SEEDS` runs more of them.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("OVERLAY_SEEDS").map_or(2, |it| it.parse().unwrap())
}

#[tokio::test]
async fn every_cut_of_every_generation_saves_what_the_kernel_shows() {
    isolate();
    for seed in seeds() {
        let (session, rng) = (FakeSession::new(&[]).await, &mut SmallRng::seed_from_u64(seed));
        for generation in 0..5 {
            let mut overlay = Overlay::resume(&session).await;
            for cut in 0..8 {
                let before = shown_by_kernel(&overlay.root);
                for _ in 0..1 << rng.random_range(0..10) {
                    let _ = Random { root: &overlay.root, rng }.operate();
                }
                let (kernel, when) = (shown_by_kernel(&overlay.root), (seed, generation, cut));
                assert!(kernel == before || overlay.upper.has_changed(|| None), "{when:?}");
                // A read that is dropped must leave no trace.
                drop(rng.random_ratio(1, 4).then(|| overlay.upper.read()));
                overlay.save().await;
                assert!(!overlay.upper.has_changed(|| None), "{when:?}");
                assert_saved(&session, &kernel, &format!("{when:?}")).await;
            }
        }
    }
}

#[tokio::test]
async fn a_frozen_disk_is_saved_as_it_stands_among_busy_programs() {
    isolate();
    for seed in seeds() {
        let session = FakeSession::new(&[]).await;
        for generation in 0..3 {
            let (mut overlay, stop) =
                (Overlay::resume(&session).await, Arc::new(AtomicBool::new(false)));
            let programs = [0, 1].map(|program| {
                let (root, stop) = (overlay.root.clone(), stop.clone());
                let mut rng = SmallRng::seed_from_u64(seed << 8 | generation << 1 | program);
                std::thread::spawn(move || {
                    for _ in (0..4000).take_while(|_| !stop.load(SeqCst)) {
                        let _ = Random { root: &root, rng: &mut rng }.operate();
                    }
                })
            });
            for _ in 0..4 {
                let changes = overlay.frozen(|| overlay.upper.read()).unwrap();
                assert_eq!(overlay.apply(changes).await, Applied::Whole);
                overlay.files.save().await.unwrap();
                // It checks that the tree is whole. The overlay cannot be listed while it is frozen,
                // since a writer may wait with a directory's lock.
                shown_by_session(&session).await;
            }
            stop.store(true, SeqCst);
            programs.into_iter().for_each(|program| program.join().unwrap());
            save_and_check(&session, &mut overlay).await;
        }
    }
}

#[tokio::test]
async fn mounting_and_reading_make_no_record() {
    isolate();
    let session = FakeSession::new(&[("dir/file", b"old")]).await;
    let mut overlay = Overlay::resume(&session).await;
    overlay.sh("cat dir/file; ls -lR");
    assert!(!overlay.upper.has_changed(|| None));
    overlay.save().await;
    assert_eq!(session.position(), Position(0));
}

#[tokio::test]
async fn changes_within_one_tick_of_the_clock_are_all_saved() {
    isolate();
    let session = FakeSession::new(&[("file", b"-")]).await;
    let mut overlay = Overlay::resume(&session).await;
    let file = File::options().write(true).open(overlay.root.join("file")).unwrap();
    let (ino, _) = inode_at(&session, "file").await;
    for byte in 0..=u8::MAX {
        file.write_all_at(&[byte], 0).unwrap();
        assert!(overlay.upper.has_changed(|| None));
        overlay.cut().await;
        assert_eq!(overlay.files.read(ino.0, 0, 1).await.unwrap().concat(), [byte]);
    }
}

#[tokio::test]
async fn a_read_stands_only_while_nothing_has_changed_since_it_began() {
    isolate();
    let overlay = Overlay::resume(&FakeSession::new(&[("dir/file", b"old")]).await).await;
    for change in ["echo 1 >dir/file", "echo 2 >dir/file", "touch dir/new", "rm -r dir"] {
        // The last change may be in this tick, and a read then rightly vouches for nothing.
        let mut reads = std::iter::repeat_with(|| overlay.upper.read_unfrozen(|| true)).flatten();
        let changes = reads.find(|changes| overlay.upper.still_shows(changes)).unwrap();
        overlay.sh(change);
        assert!(!overlay.upper.still_shows(&changes), "{change}");
    }
}

#[tokio::test]
async fn a_change_behind_the_look_for_mappings_spoils_a_read() {
    isolate();
    let overlay = Overlay::resume(&FakeSession::new(&[("file", b"old")]).await).await;
    // It stands for a mapping's first store. The sleep takes the clock to a later tick.
    let look = || {
        overlay.sh("echo new >file; sleep 0.05");
        true
    };
    assert!(!overlay.upper.read_unfrozen(look).is_some_and(|it| overlay.upper.still_shows(&it)));
}

#[tokio::test]
async fn a_cut_is_read_while_the_store_and_the_servers_are_away() {
    isolate();
    let session = FakeSession::new(&[("inherited", &noise(MIB))]).await;
    let limits = Limits { memory_bytes: MIB as u64, ..Limits::default() };
    let mut overlay = Overlay::resume_with(&session, limits).await;
    overlay.sh("echo more >>inherited; head -c 9000000 /dev/urandom >new");
    let kernel = shown_by_kernel(&overlay.root);
    // This thread is the runtime's only one, so nothing that the read waited for could happen.
    let changes = overlay.upper.read().unwrap();
    overlay.sh("echo later >new; rm inherited");
    assert_eq!(overlay.apply(changes).await, Applied::Whole);
    overlay.files.save().await.unwrap();
    assert_saved(&session, &kernel, "at the read").await;
    save_and_check(&session, &mut overlay).await;
}

#[tokio::test]
async fn a_cut_of_many_files_stays_within_the_memory_and_is_one_record() {
    isolate();
    let session = FakeSession::new(&[("dir/inherited", b"old")]).await;
    let limits = Limits { memory_bytes: MIB as u64 / 4, ..Limits::default() };
    let mut overlay = Overlay::resume_with(&session, limits).await;
    for (position, script) in [(1, "cd dir; seq 2000 | split -l 1"), (2, "mv dir/xaa .; rm -r dir")]
    {
        overlay.sh(script);
        overlay.cut().await;
        let held = overlay.files.unsaved_bytes();
        assert!(held < limits.memory_bytes, "{held}");
        save_and_check(&session, &mut overlay).await;
        assert_eq!(session.position(), Position(position));
    }
}

#[tokio::test(start_paused = true)]
async fn an_edit_in_a_large_file_saves_only_its_page() {
    isolate();
    let session = FakeSession::new(&[("large", &noise(8 * MIB))]).await;
    let mut overlay = Overlay::resume(&session).await;
    for page in [7, 1000] {
        overlay.sh(&format!("echo edit | dd of=large bs=4096 seek={page} conv=notrunc"));
        save_and_check(&session, &mut overlay).await;
        let Some(Change::Edits(edits)) = session.records().pop() else { panic!("it was folded") };
        assert!(edits.bytes() < 5000 && overlay.files.uploaded_bytes() == 0, "{}", edits.bytes());
    }
}

#[tokio::test]
async fn a_large_copy_is_told_from_its_origin_by_hashes_alone() {
    isolate();
    let session = FakeSession::new(&[("large", &noise(20 * MIB))]).await;
    let mut overlay = Overlay::resume(&session).await;
    overlay.sh("echo edit | dd of=large bs=1 seek=9999999 conv=notrunc; truncate -s -99999 large");
    assert_eq!(overlay.apply(overlay.upper.read().unwrap()).await, Applied::ReadAgain);
    overlay.sh("fallocate -p -o 8192 -l 4096 large");
    let changes = overlay.upper.read().unwrap();
    let spool = rustix::fs::fstat(overlay.upper.descriptors()[1]).unwrap();
    assert_eq!((spool.st_size, overlay.apply(changes).await), (0, Applied::Whole));
    overlay.files.save().await.unwrap();
    assert_saved(&session, &shown_by_kernel(&overlay.root), "").await;
}

#[tokio::test]
async fn holes_stay_holes() {
    isolate();
    let session = FakeSession::new(&[("inherited", &noise(MIB))]).await;
    let mut overlay = Overlay::resume(&session).await;
    overlay.sh("echo | dd of=new bs=4096 seek=$((1 << 28)); truncate -s 2T new; \
                fallocate -p -o 8192 -l 4096 inherited");
    overlay.save().await;
    assert_eq!(inode_at(&session, "new").await.1.allocated, 4096);
    assert_eq!(inode_at(&session, "inherited").await.1.allocated as usize, MIB - 4096);
}

#[tokio::test]
async fn inodes_keep_their_identity_and_what_git_has_seen_of_them() {
    isolate();
    let session = FakeSession::new(&[("dir/file", b"old")]).await;
    let (dir, file) = (inode_at(&session, "dir").await, inode_at(&session, "dir/file").await);
    let mut overlay = Overlay::resume(&session).await;
    overlay.sh("echo more >>dir/file; mv dir moved; echo >new");
    overlay.save().await;
    for (path, (ino, before)) in [("moved", dir), ("moved/file", file)] {
        let (now, after) = inode_at(&session, path).await;
        assert_eq!((now, after.number, after.btime), (ino, before.number, before.btime));
    }
    let (stat, (_, new)) =
        (overlay.root.join("new").metadata().unwrap(), inode_at(&session, "new").await);
    assert_eq!(new.number.unwrap() as u32, stat.ino() as u32);
    assert_eq!((new.ctime.seconds, new.ctime.nanos.into()), (stat.ctime(), stat.ctime_nsec()));
}

#[tokio::test]
async fn a_users_xattr_with_a_name_of_overlayfs_is_kept_and_overlayfs_own_are_not() {
    isolate();
    let session = FakeSession::new(&[("dir/file", b"old")]).await;
    let (files, (dir, _)) = (session.resume(), inode_at(&session, "dir").await);
    files.set_xattr(dir.0, b"trusted.overlay.redirect", b"mine", XattrMode::Create).await.unwrap();
    files.close().await.unwrap();
    let mut overlay = Overlay::resume(&session).await;
    overlay.sh("echo >>dir/file; ln dir/file link; mv dir moved; mkdir dir");
    overlay.save().await;
    let tree = session.tree_at(session.position());
    let all = tree.raw().scan(&forklog_tree::KeyRange::all(), usize::MAX).await.unwrap();
    let xattrs = all.iter().filter(|(key, _)| matches!(Key::decode(key), Ok(Key::Xattr { .. })));
    assert_eq!(Vec::from_iter(xattrs.map(|(_, value)| &value[..])), [b"mine"]);
    assert_eq!(inode_at(&session, "moved").await.1.uid.unwrap_or(OWNER.uid), OWNER.uid);
}

#[tokio::test]
async fn a_successor_carries_on_from_the_same_cut() {
    isolate();
    let session = FakeSession::new(&[("inherited", b"old")]).await;
    let mut overlay = Overlay::resume(&session).await;
    overlay.sh("echo 1 >>inherited; echo 1 >kept; echo 1 >removed");
    overlay.save().await;
    let kept = inode_at(&session, "kept").await.0;
    overlay.hand_over(Arc::new(|_| panic!("every copy is known")));
    overlay.sh("echo 2 >>inherited; echo 2 >>kept; rm removed; echo 2 >new");
    save_and_check(&session, &mut overlay).await;
    assert_eq!(inode_at(&session, "kept").await.0, kept);
}

#[tokio::test]
async fn endless_hard_links_are_refused() {
    isolate();
    let limits = Limits { quota_inodes: 10, ..Limits::default() };
    let overlay = Overlay::resume_with(&FakeSession::new(&[]).await, limits).await;
    overlay.sh("touch file; for n in $(seq 30); do ln file $n; done");
    let refusal = overlay.upper.read().err().unwrap();
    assert_eq!(refusal.kind(), std::io::ErrorKind::QuotaExceeded);
}
