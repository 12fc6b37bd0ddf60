//! A real overlay on a real ext4, over a copy of a session's files in a tmpfs. It needs root.
//!
//! A tmpfs's file handles are as long as FUSE's, and have the inode's number where FUSE has the low
//! half of its node.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_core::{Result, Timestamp};
use forklog_tree::{Ino, Kind, Tree};
use forklog_workspace::testing::{FakeSession, OWNER};
use forklog_workspace::{Applied, Changes, Health, Limits, Mounted, Upper, Workspace};
use rustix::fs::{AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags};
use rustix::mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tempfile::TempDir;

pub struct Overlay {
    pub files: Workspace,
    pub upper: Upper,
    /// What programs see.
    pub root: PathBuf,
    mount: Arc<Mount>,
    dir: TempDir,
}

/// Keeps the saver's cuts waiting while changes are applied.
#[derive(Default)]
struct Mount(tokio::sync::Mutex<()>);

#[async_trait]
impl Mounted for Mount {
    fn path(&self) -> String {
        String::new()
    }

    async fn capture(&self) -> Result<()> {
        drop(self.0.lock().await);
        Ok(())
    }

    async fn report_syncs(&self) -> Result<()> {
        Ok(())
    }

    fn health(&self) -> Health {
        Health::default()
    }

    async fn unmount(&self) {}
}

/// Gives this thread mounts of its own, which end with the process however that ends.
pub fn isolate() {
    // SAFETY: no table of descriptors is unshared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.expect("these tests need root");
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
}

pub fn sh(dir: &Path, script: &str) {
    let done = Command::new("sh").args(["-ec", script]).current_dir(dir).output().unwrap();
    assert!(done.status.success(), "{script}: {}", String::from_utf8_lossy(&done.stderr));
}

impl Overlay {
    pub async fn resume(session: &Arc<FakeSession>) -> Self {
        Self::resume_with(session, Limits::default()).await
    }

    pub async fn resume_with(session: &Arc<FakeSession>, limits: Limits) -> Self {
        let (files, dir) = (session.resume_with(limits, OWNER), tempfile::tempdir().unwrap());
        let at = |name| dir.path().join(name);
        sh(dir.path(), "mount -t tmpfs scratch .");
        sh(
            dir.path(),
            "mkdir lower disk root; truncate -s 2G image; \
             PATH=$PATH:/usr/sbin mkfs.ext4 -q -b 4096 -I 256 -O ^has_journal,ea_inode image; \
             mount -o loop,noatime image disk",
        );
        let inos = copy_out(&session.tree_at(session.position()), &at("lower")).await;
        let origins = Arc::new(move |node: u64| Some(inos[&(node as u32)]));
        let (disk, spool) = (File::open(at("disk")).unwrap(), tempfile::tempfile_in(&dir).unwrap());
        let mut upper = Upper::create(disk.into(), spool, origins, &files).await.unwrap();
        sh(
            dir.path(),
            "mount -t overlay overlay root -o noatime,index=on,redirect_dir=on,metacopy=off,xino=on \
             -o lowerdir=lower,upperdir=disk/upper,workdir=disk/work",
        );
        upper.note_mounted().unwrap();
        let mount = Arc::new(Mount::default());
        files.attach(&(mount.clone() as _));
        Self { files, upper, root: at("root"), mount, dir }
    }

    pub fn sh(&self, script: &str) {
        sh(&self.root, script);
    }

    pub async fn cut(&mut self) {
        while self.apply(self.upper.read().unwrap()).await == Applied::ReadAgain {}
    }

    pub async fn apply(&mut self, changes: Changes) -> Applied {
        let _applying = self.mount.0.lock().await;
        self.upper.apply(changes, &self.files).await.unwrap()
    }

    pub async fn save(&mut self) {
        self.cut().await;
        self.files.save().await.unwrap();
    }

    /// Runs `work` while programs cannot write.
    pub fn frozen<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Thaw<'a>(&'a Path);
        impl Drop for Thaw<'_> {
            fn drop(&mut self) {
                sh(self.0, "PATH=$PATH:/usr/sbin fsfreeze -u disk");
            }
        }
        sh(self.dir.path(), "PATH=$PATH:/usr/sbin fsfreeze -f disk");
        let _thaw = Thaw(self.dir.path());
        work()
    }

    /// Does to the upper what an upgrade in place does.
    pub fn hand_over(&mut self, origins: forklog_workspace::Origins) {
        let [disk, spool, ..] = self.upper.descriptors().map(|it| it.try_clone_to_owned().unwrap());
        self.upper = Upper::inherit(disk, spool.into(), origins, &self.upper.state()).unwrap();
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        let _ = unmount(self.dir.path(), UnmountFlags::DETACH);
    }
}

/// Returns the inode of the tree for each of the copy's numbers.
async fn copy_out(tree: &Tree, top: &Path) -> HashMap<u32, Ino> {
    let (mut paths, mut order) = (HashMap::from([(Ino::ROOT, top.to_owned())]), vec![Ino::ROOT]);
    let mut directories = order.clone();
    while let Some(dir) = directories.pop() {
        for (named, inode) in tree.entries_plus(dir, None, usize::MAX).await.unwrap() {
            let (ino, path) = (named.entry.ino, paths[&dir].join(OsStr::from_bytes(&named.name)));
            match (paths.get(&ino), inode.kind) {
                (Some(first), _) => {
                    fs::hard_link(first, path).unwrap();
                    continue;
                }
                (_, Kind::Directory) => {
                    fs::create_dir(&path).unwrap();
                    directories.push(ino);
                }
                (_, Kind::Symlink) => {
                    symlink(OsStr::from_bytes(&tree.target(ino).await.unwrap()), &path).unwrap();
                }
                (_, Kind::File) => {
                    let file = File::create(&path).unwrap();
                    file.set_len(inode.size).unwrap();
                    for (offset, extent) in tree.extents(ino, 0..inode.size).await.unwrap() {
                        let bytes = extent.read(tree.chunks()).await.unwrap();
                        file.write_all_at(&bytes, offset).unwrap();
                    }
                }
                _ => rustix::fs::mknodat(CWD, &path, FileType::Fifo, Mode::empty(), 0).unwrap(),
            }
            paths.insert(ino, path);
            order.push(ino);
        }
    }
    let mut inos = HashMap::new();
    for ino in order {
        let (path, inode) = (&paths[&ino], tree.named_inode(ino).await.unwrap());
        lchown(path, inode.uid.or(Some(OWNER.uid)), inode.gid.or(Some(OWNER.gid))).unwrap();
        if inode.kind != Kind::Symlink {
            rustix::fs::chmod(path, Mode::from_raw_mode(inode.mode.into())).unwrap();
        }
        // The real lower hides overlayfs's names too.
        for (name, value) in tree.xattrs(ino).await.unwrap() {
            if !name.starts_with(b"trusted.overlay.") {
                rustix::fs::lsetxattr(path, &name[..], &value, XattrFlags::empty()).unwrap();
            }
        }
        set_mtime(path, inode.mtime).unwrap();
        inos.insert(fs::symlink_metadata(path).unwrap().ino() as u32, ino);
    }
    inos
}

pub fn set_mtime(path: &Path, time: Timestamp) -> rustix::io::Result<()> {
    let time = Timespec { tv_sec: time.seconds, tv_nsec: time.nanos.into() };
    let times = Timestamps { last_access: time, last_modification: time };
    rustix::fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW)
}
