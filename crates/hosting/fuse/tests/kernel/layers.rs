//! An overlay on a lease's layers shows what the lease's own mount would.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use forklog_core::{ChunkRef, Namespace, Snapshot};
use forklog_fuse::{IDLE_LOWERS_MAX, Layers, Unfit};
use forklog_protocol::api::Fsync;
use forklog_protocol::node::Files;
use forklog_tree::testing::upload;
use forklog_tree::{PackWriter, Tree};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::fs::{CWD, FileType, Mode, RenameFlags, XattrFlags, mknodat, renameat_with};
use rustix::mount::{
    MountFlags, MoveMountFlags, UnmountFlags, mount, mount_remount, move_mount, unmount,
};
use tempfile::TempDir;

use crate::rig::{Rig, Session, me, wait_until};

struct Overlay<'a> {
    path: PathBuf,
    dir: TempDir,
    layers: Layers,
    session: Session<'a>,
}

impl<'a> Overlay<'a> {
    fn new(rig: &'a Rig, base: ChunkRef, snapshot: &Snapshot) -> Self {
        let session = rig.mount(&rig.fuse, snapshot.clone(), me());
        let layers = give(rig, &session, base, snapshot).unwrap();
        let dir = tempfile::tempdir().unwrap();
        mount("tmpfs", dir.path(), "tmpfs", MountFlags::empty(), None).unwrap();
        let [lower, upper, work, path] = ["l", "u", "w", "m"].map(|it| dir.path().join(it));
        [&lower, &upper, &work, &path].iter().for_each(|it| fs::create_dir(it).unwrap());
        let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
        move_mount(layers.mount().unwrap(), "", CWD, &lower, flags).unwrap();
        let lowers = layers.dirs().map(|it| lower.join(it).display().to_string()).join(":");
        let (upper, work) = (upper.display(), work.display());
        let options = format!(
            "lowerdir={lowers},upperdir={upper},workdir={work},index=on,redirect_dir=on,metacopy=off,xino=on"
        );
        let options = std::ffi::CString::new(options).unwrap();
        mount("overlay", &path, "overlay", MountFlags::NOATIME, options.as_c_str()).unwrap();
        layers.restore_xattrs(File::open(&path).unwrap().as_fd()).unwrap();
        Self { path, dir, layers, session }
    }

    /// Has the kernel drop every name of the overlay, and then of its lower, that nothing holds.
    fn evict(&self) {
        mount_remount(&self.path, MountFlags::NOATIME, "").unwrap();
        mount_remount(self.dir.path().join("l"), MountFlags::RDONLY, "").unwrap();
    }
}

impl Drop for Overlay<'_> {
    fn drop(&mut self) {
        unmount(self.dir.path(), UnmountFlags::DETACH).unwrap();
    }
}

fn granted(base: ChunkRef, snapshot: &Snapshot) -> Files {
    let (snapshot, given) = (snapshot.clone(), Box::default());
    Files { snapshot, owner: None, base, written_on: None, fsync: Fsync::Wait, given }
}

fn give(rig: &Rig, to: &Session, base: ChunkRef, snapshot: &Snapshot) -> Result<Layers, Unfit> {
    let (lease, granted) = (to.workspace.lease().unwrap(), granted(base, snapshot));
    rig.runtime.block_on(rig.fuse.shared_lowers().give(lease, &to.workspace, &granted)).unwrap()
}

fn changed(rig: &Rig, from: ChunkRef, change: impl FnOnce(&Path)) -> Snapshot {
    let session = rig.mount(&rig.fuse, Snapshot::of_root(from), me());
    change(&session.path);
    session.save()
}

fn folded(rig: &Rig, snapshot: &Snapshot) -> ChunkRef {
    let writer = PackWriter::new(rig.packs.chunks(), upload(rand::random::<u32>() | 1 << 31));
    rig.runtime.block_on(async {
        let root = Tree::open(rig.packs.chunks(), snapshot).fold(&writer).await.unwrap();
        writer.flush().await.map(|_| root).unwrap()
    })
}

fn xattrs(path: &Path) -> BTreeMap<String, Vec<u8>> {
    let mut names = [0; 1024];
    let len = rustix::fs::llistxattr(path, &mut names).unwrap();
    let value = |name: &str| {
        let mut value = [0; 1024];
        let len = rustix::fs::lgetxattr(path, name, &mut value).unwrap();
        (name.to_owned(), value[..len].to_vec())
    };
    str::from_utf8(&names[..len]).unwrap().split_terminator('\0').map(value).collect()
}

fn set_xattr(path: &Path, name: &str, value: &[u8]) {
    rustix::fs::lsetxattr(path, name, value, XattrFlags::empty()).unwrap();
}

fn paths(top: &Path) -> Vec<PathBuf> {
    let (mut all, mut next) = (vec![PathBuf::new()], 0);
    while let Some(dir) = all.get(next).cloned() {
        if top.join(&dir).symlink_metadata().unwrap().is_dir() {
            all.extend(
                fs::read_dir(top.join(&dir)).unwrap().map(|it| dir.join(it.unwrap().file_name())),
            );
        }
        next += 1;
    }
    all.sort();
    all
}

/// Overlayfs counts one link for a directory that it merges, and marks the high bits of numbers.
fn picture(top: &Path) -> Vec<String> {
    let describe = |name: &PathBuf| {
        let path = top.join(name);
        let it = path.symlink_metadata().unwrap();
        let links = if it.is_dir() { 0 } else { it.nlink() };
        let data = it.is_file().then(|| fs::read_to_string(&path).unwrap());
        let times = [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()];
        let (mode, number, target) = (it.mode(), it.ino() as u32, fs::read_link(&path).ok());
        format!("{name:?} {mode:o} {number} {links} {times:?} {data:?} {target:?}")
    };
    paths(top)[1..].iter().map(describe).collect()
}

/// Few names make for many collisions, and an operation that the kernel refuses does no harm.
fn shuffle(top: &Path, random: &mut StdRng, steps: usize) {
    for step in 0..steps {
        let all = Vec::from_iter(paths(top).into_iter().map(|it| top.join(it)));
        let dirs = Vec::from_iter(all.iter().filter(|it| it.symlink_metadata().unwrap().is_dir()));
        let old = all.choose(random).unwrap();
        let new = dirs.choose(random).unwrap().join(["a", "b", "c"].choose(random).unwrap());
        let exchange = || renameat_with(CWD, old, CWD, &new, RenameFlags::EXCHANGE);
        let _ = match random.random_range(0..12) {
            _ if old == top => fs::create_dir(&new),
            0..=2 => fs::create_dir(&new),
            3 | 4 => fs::write(&new, step.to_string()),
            5 => fs::hard_link(old, &new),
            6 => symlink("/nowhere/at/all", &new),
            7 | 8 => fs::rename(old, &new),
            9 => exchange().map_err(Into::into),
            10 => fs::set_permissions(old, fs::Permissions::from_mode(0o700 + step as u32 % 64)),
            _ => fs::remove_file(old).or_else(|_| fs::remove_dir_all(old)),
        };
    }
}

#[test]
fn a_delta_shows_any_state_over_any_base() {
    let rig = Rig::new(&[("a/b", b"1"), ("b/a/c", b"2")]);
    for seed in 0..12 {
        let random = &mut StdRng::seed_from_u64(seed);
        let base = folded(&rig, &changed(&rig, rig.base, |top| shuffle(top, random, 60)));
        for steps in [0, 3, 25] {
            let mut state = changed(&rig, base, |top| shuffle(top, random, steps));
            if seed % 2 == 0 {
                state = Snapshot::of_root(folded(&rig, &state));
            }
            let overlay = Overlay::new(&rig, base, &state);
            assert_eq!(picture(&overlay.path), picture(&overlay.session.path), "{seed} {steps}");
        }
    }
}

#[test]
fn copies_keep_their_numbers_and_links_through_an_eviction_until_their_leases_end() {
    const FILES: usize = 700;
    let names = Vec::from_iter((0..FILES).map(|it| format!("dir/{it}")));
    let rig = Rig::new(&Vec::from_iter(names.iter().map(|it| (&it[..], &b"old"[..]))));
    let link = |top: &Path| fs::hard_link(top.join("dir/0"), top.join("link")).unwrap();
    let state = changed(&rig, rig.base, link);
    let older = Overlay::new(&rig, rig.base, &state);
    let overlay = Overlay::new(&rig, rig.base, &state);
    let number = |name: &String| overlay.path.join(name).metadata().unwrap().ino();
    let before = Vec::from_iter(names.iter().map(number));
    let is_pin = |it: &PathBuf| fs::read_link(it).is_ok_and(|it| it.starts_with("/base"));
    let own_pins =
        || fs::read_dir("/proc/self/fd").unwrap().flatten().map(|it| it.path()).filter(is_pin);

    names.iter().for_each(|name| fs::write(overlay.path.join(name), "new").unwrap());
    assert!((1..FILES / 2).contains(&own_pins().count()));
    drop(older);
    overlay.evict();
    assert_eq!(Vec::from_iter(names.iter().map(number)), before);
    assert_eq!(fs::read(overlay.path.join("link")).unwrap(), b"new");
    assert_eq!(rig.fuse.shared_lowers().counts(), (1, FILES));

    let later = Overlay::new(&rig, rig.base, &state);
    assert_eq!(fs::read(later.path.join("link")).unwrap(), b"old");
    drop(overlay);
    wait_until("the pins are freed", || rig.fuse.shared_lowers().counts() == (1, 0));
}

#[test]
fn no_attribute_is_lost_or_obeyed_and_a_few_cost_no_requests() {
    let names = Vec::from_iter((0..100).map(|it| format!("dir/{it}")));
    let mut files = Vec::from_iter(names.iter().map(|it| (&it[..], &b"old"[..])));
    files.extend([("repo/.git/HEAD", &b""[..]), ("repo/file", b""), ("large", &[1; 2 << 20])]);
    let rig = Rig::new(&files[..102]);
    let base = changed(&rig, rig.base, |top| {
        fs::write(top.join("large"), files[102].1).unwrap();
        set_xattr(&top.join("dir"), "user.dir", b"2");
        set_xattr(&top.join("dir/0"), "user.base", b"3");
    });
    let base = folded(&rig, &base);
    let few = &names[1..3];
    for (marked, is_served) in
        [(few, false), (&names[..], true), (&["repo/file".into()], true), (&["large".into()], true)]
    {
        let state = changed(&rig, base, |top| {
            marked.iter().for_each(|name| set_xattr(&top.join(name), "user.delta", b"4"));
            set_xattr(&top.join("dir"), "trusted.overlay.opaque", b"y");
            set_xattr(&top.join("dir/0"), "trusted.overlay.metacopy", b"");
        });
        let overlay = Overlay::new(&rig, base, &state);
        let all = paths(&overlay.session.path);
        assert_eq!(paths(&overlay.path), all);
        let check = || {
            for name in &all {
                let mut expected = xattrs(&overlay.session.path.join(name));
                expected.retain(|name, _| !name.starts_with("trusted.overlay."));
                assert_eq!(xattrs(&overlay.path.join(name)), expected, "{name:?}");
            }
        };
        check();
        marked.iter().for_each(|name| fs::write(overlay.path.join(name), "new").unwrap());
        check();
        let asked = rustix::fs::getxattr(overlay.dir.path().join("l/base"), "user.no", &mut [0; 8]);
        assert_eq!(asked != Err(rustix::io::Errno::OPNOTSUPP), is_served);
    }
}

#[test]
fn a_device_that_looks_like_a_whiteout_is_refused_and_not_hidden() {
    let rig = Rig::new(&[("a", b"")]);
    let make = |top: &Path| {
        mknodat(CWD, top.join("null"), FileType::CharacterDevice, Mode::RUSR, 0).unwrap();
    };
    let (session, state) = (rig.mount_base(), changed(&rig, rig.base, make));
    let folded = folded(&rig, &state);
    for (base, state) in [(rig.base, state), (folded, Snapshot::of_root(folded))] {
        assert_eq!(give(&rig, &session, base, &state).err(), Some(Unfit::Whiteout));
    }
}

#[test]
fn only_leases_of_one_namespace_share_a_lower_and_few_idle_ones_are_kept() {
    let rig = Rig::new(&[("a", b"")]);
    let (session, granted) = (rig.mount_base(), granted(rig.base, &Snapshot::of_root(rig.base)));
    let (lowers, mut lease) = (rig.fuse.shared_lowers(), session.workspace.lease().unwrap());
    let mut give = |namespace: usize| {
        lease.session.family.number = Namespace(namespace as u64).first_number() + 1;
        rig.runtime.block_on(lowers.give(lease, &session.workspace, &granted)).unwrap().unwrap()
    };
    let device = |it: &Layers| rustix::fs::fstat(it.mount().unwrap()).unwrap().st_dev;
    let all = Vec::from_iter((0..IDLE_LOWERS_MAX + 3).map(&mut give));
    assert_eq!(device(&give(0)), device(&all[0]));
    assert_ne!(device(&all[1]), device(&all[0]));
    assert_eq!(lowers.counts().0, all.len());
    drop(all);
    assert_eq!(lowers.counts().0, IDLE_LOWERS_MAX);
}

#[test]
fn a_wait_or_damage_in_a_lower_counts_for_each_of_its_leases() {
    let data = Vec::from_iter((0..4 << 20).map(|_| rand::random::<u8>()));
    let rig = Rig::new(&[("small", b"")]);
    let write = |top: &Path| {
        fs::write(top.join("slow"), &data[..2 << 20]).unwrap();
        fs::write(top.join("lost"), &data[2 << 20..]).unwrap();
    };
    let base = folded(&rig, &changed(&rig, rig.base, write));
    let state = changed(&rig, base, |top| fs::write(top.join("small"), "other").unwrap());
    let reader = Overlay::new(&rig, base, &Snapshot::of_root(base));
    let sibling = Overlay::new(&rig, base, &state);
    let waits = || sibling.layers.waits(Default::default());

    rig.packs.down.store(true, SeqCst);
    std::thread::scope(|scope| {
        let read = scope.spawn(|| fs::read(reader.path.join("slow")).unwrap());
        wait_until("the sibling waits", || {
            waits().longest.is_some() && waits().total > Duration::ZERO
        });
        rig.packs.down.store(false, SeqCst);
        assert!(read.join().unwrap() == data[..2 << 20]);
    });

    rig.packs.packs.lock().clear();
    assert_eq!(sibling.session.workspace.damage_count(), 0);
    assert_eq!(fs::read(reader.path.join("lost")).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert!([&reader, &sibling].iter().all(|it| it.session.workspace.damage_count() > 0));
}
