//! Reads from `/proc` what git's hook needs to know of a caller. It runs nothing of the caller's.
//! Each function may block, and gives `None` for a caller that the host cannot see.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use forklog_git_hook::{Command, Git, IdMap, User};
use rustix::fs::{AtFlags, CWD, Dev, Statx, StatxFlags, makedev, statx};

use crate::attach::mount_table;
use crate::procfs::{has_idle_cores, proc_number};

/// A git with longer arguments or a longer environment than this gets no hook.
const TEXT_BYTES_MAX: u64 = 2 << 20;

/// These count the fields of `/proc/PID/stat` that follow the name.
const PARENT_FIELD: usize = 1;
const START_TIME_FIELD: usize = 19;

#[derive(Clone, Copy)]
pub struct Caller(pub u32);

/// The top directory of a work tree.
#[derive(Clone, Copy)]
pub struct Top {
    /// Its inode number, as programs see it.
    pub number: u64,
    /// The device of the lease's overlay, if it is in that and not in the lease's own mount.
    pub overlay: Option<Dev>,
}

/// Tells a caller from a later one that is given the same id.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Process {
    pub id: u32,
    start_time: usize,
}

impl Caller {
    pub fn process(self) -> Option<Process> {
        Some(Process { id: self.0, start_time: self.stat_field(START_TIME_FIELD)? })
    }

    pub fn is_git(self) -> Option<bool> {
        let name = self.read("comm")?;
        Some(name == b"git\n" || name.starts_with(b"git-"))
    }

    /// It may use the hook only if it is [alone](Self::parent_if_alone_in) in this work tree.
    pub fn as_git_in(self, top: Top) -> Option<Git> {
        let command = Command::of(&self.read("cmdline")?, &self.read("environ")?)
            .filter(|_| self.parent_if_alone_in(top).is_some());
        let working_directory = self.working_directory()?.into_os_string().into_vec();
        let is_crowded = !has_idle_cores(Instant::now());
        Some(Git { pid: self.0, command, working_directory, is_crowded })
    }

    /// `uid` is its user, as the host knows it.
    pub fn as_user(self, uid: u32) -> Option<User> {
        if fs::read_link(self.path("ns/user")).ok()? == fs::read_link("/proc/self/ns/user").ok()? {
            return Some(User { uid, ..User::default() });
        }
        let map = |name| IdMap::parse(&self.read(name)?);
        Some(User { uid, uids: map("uid_map")?, gids: map("gid_map")? })
    }

    /// Its parent, if it works in this directory and sees only the lease's files below that. The tree
    /// says nothing of a mount inside the work tree, or of a program's own overlay above it.
    pub fn parent_if_alone_in(self, top: Top) -> Option<u32> {
        let cwd = self.stat_of_working_directory()?;
        (cwd.stx_ino == top.number).then_some(())?;
        let (path, mounts) = (self.working_directory()?, mount_table(self.path("")).ok()?);
        let is_leased = match top.overlay {
            Some(device) => makedev(cwd.stx_dev_major, cwd.stx_dev_minor) == device,
            None => mounts.iter().any(|it| it.id == cwd.stx_mnt_id && it.is_workspace),
        };
        let is_alone = is_leased
            && !mounts.iter().any(|it| it.parent == cwd.stx_mnt_id && it.path.starts_with(&path));
        is_alone.then_some(self.stat_field(PARENT_FIELD)? as u32)
    }

    /// The inode number of its working directory, if that is on this device.
    pub fn number_on(self, device: Dev) -> Option<u64> {
        let cwd = self.stat_of_working_directory()?;
        (makedev(cwd.stx_dev_major, cwd.stx_dev_minor) == device).then_some(cwd.stx_ino)
    }

    /// The kernel does not ask the directory's file system, which could be slow to answer.
    fn stat_of_working_directory(self) -> Option<Statx> {
        let wanted = StatxFlags::INO | StatxFlags::MNT_ID;
        statx(CWD, self.path("cwd"), AtFlags::STATX_DONT_SYNC, wanted).ok()
    }

    fn stat_field(self, field: usize) -> Option<usize> {
        proc_number(&File::open(self.path("stat")).ok()?, field)
    }

    /// As the caller itself would name it.
    pub fn working_directory(self) -> Option<PathBuf> {
        let link = |name| fs::read_link(self.path(name)).ok();
        Some(Path::new("/").join(link("cwd")?.strip_prefix(link("root")?).ok()?))
    }

    fn read(self, name: &str) -> Option<Vec<u8>> {
        let mut text = Vec::with_capacity(8 << 10);
        File::open(self.path(name)).ok()?.take(TEXT_BYTES_MAX).read_to_end(&mut text).ok()?;
        (text.len() < TEXT_BYTES_MAX as usize).then_some(text)
    }

    fn path(self, name: &str) -> PathBuf {
        PathBuf::from(format!("/proc/{}/{name}", self.0))
    }
}
