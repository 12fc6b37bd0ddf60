//! The names of containers' cgroups, and their removal.
//!
//! A runtime makes a container's cgroups. To remove them takes a lock of the whole kernel's, for which
//! a storm's starts queue too, so no pause waits for that: the host removes them once their shim has
//! gone, whether that has ended or was killed. Only an empty cgroup can be removed.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::{LeaseId, Result};
use forklog_host::Sandboxes;
use forklog_protocol::api::{LeftBehind, Limits};
use nix::fcntl::{FcntlArg, fcntl};
use rustix::mount::mount_bind;
use rustix::process::Pid;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::bundle::BUNDLE;
use super::command_cgroups::remove_with_cells;
use super::commons::{name_for, tag_of};
use super::counters::locate;

const MOUNT_POINT: &str = "/sys/fs/cgroup";
/// The leases that end meanwhile share the next sweep.
const SWEEP_PAUSE: Duration = Duration::from_millis(50);
/// The processes of a shim that has been killed may still be dying.
const BUSY_INTERVAL: Duration = Duration::from_millis(500);
/// A shim can also go while no lease ends.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// A host that stops leaves the rest to its next start.
const LAST_SWEEP_TIMEOUT: Duration = Duration::from_secs(5);
const REAL_ROOTS: &str = "cgroups";
const HELPERS_SUFFIX: &str = "network";
const DIGITS: usize = 8;
/// Version 1 has the first three, and version 2 the others.
const CPU_LIMITS: [&str; 5] =
    ["cpu.cfs_period_us", "cpu.cfs_quota_us", "cpu.shares", "cpu.max", "cpu.weight"];

/// Where a machine with version 1 may have version 2 as well, with no controller in it.
pub const HYBRID_MOUNT_POINT: &str = "/sys/fs/cgroup/unified";

pub fn are_version_2() -> bool {
    Path::new(MOUNT_POINT).join("cgroup.controllers").exists()
}

/// In version 1 a kernel may be started without it, and a runtime then refuses the limit.
pub fn can_limit_swap() -> bool {
    are_version_2() || Path::new(MOUNT_POINT).join("memory/memory.memsw.limit_in_bytes").exists()
}

/// Keeps the host from removing the cgroups of a shim's containers, for as long as that shim lives.
///
/// Their names have a random number, and the shim locks the byte at that offset of a directory that all
/// processes of the machine share. The kernel lifts the lock however the shim ends, and an upgrade of the
/// host has nothing to hand over.
pub struct Claim {
    _lock: Option<File>,
    /// A machine may have several hosts, and each looks only at the names that have its own.
    tag: String,
    number: u32,
}

impl Claim {
    /// `mount_dir` is a real name.
    pub fn new(mount_dir: &Path) -> io::Result<Self> {
        let (lock, number) = (directory_of_locks()?, rand::random());
        if let Some(dir) = &lock {
            fcntl(dir, FcntlArg::F_OFD_SETLK(&byte_lock(libc::F_RDLCK, number)))?;
        }
        Ok(Self { _lock: lock, tag: tag_of(mount_dir), number })
    }

    /// A new container's id. A spare one has no `lease` yet, and the kernel renames no cgroup.
    pub fn container_id(&self, lease: Option<&LeaseId>) -> String {
        let lease = lease.map_or_else(|| "spare".into(), LeaseId::to_string);
        let (Self { tag, number, .. }, own) = (self, rand::random::<u32>());
        format!("forklog-{lease}-{tag}{number:0DIGITS$x}{own:0DIGITS$x}")
    }

    /// What the runtime is told of the cgroups of the container `id`.
    pub fn path_of(&self, id: &str) -> PathBuf {
        near_own(&Path::new(&name_for(&self.tag)).join(id))
    }

    /// Where the commons may be, for any controller.
    pub fn commons(&self) -> BTreeSet<PathBuf> {
        places_of(&self.tag).into_iter().filter(|dir| dir.ends_with(name_for(&self.tag))).collect()
    }

    /// Returns whether the container had cgroups, and all of them have gone.
    pub fn remove_those_of(&self, id: &str) -> bool {
        let outcomes = places_of(&self.tag).into_iter().map(|dir| remove_with_cells(&dir.join(id)));
        // A cgroup that is in use is busy, so a directory that is not empty is none.
        let is_no_cgroup = |cause: &io::Error| {
            matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::DirectoryNotEmpty)
        };
        let found = Vec::from_iter(outcomes.filter(|it| !it.as_ref().is_err_and(is_no_cgroup)));
        !found.is_empty() && found.iter().all(io::Result::is_ok)
    }

    /// A shim that outlives its host may be the last to use the commons. They stay while they are in use.
    pub fn remove_commons(&self) {
        remove_commons(&self.tag, &places_of(&self.tag));
    }

    fn is_held(locks: &File, number: u32) -> bool {
        let mut lock = byte_lock(libc::F_WRLCK, number);
        fcntl(locks, FcntlArg::F_OFD_GETLK(&mut lock)).is_err()
            || i32::from(lock.l_type) != libc::F_UNLCK
    }
}

/// `None` if the machine has no cgroups. In version 1 it is the root of a controller that looks the same
/// in [every view](super::runtime::Runtime::adapt_mounts).
fn directory_of_locks() -> io::Result<Option<File>> {
    match File::open(root_of("devices")) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn byte_lock(kind: libc::c_int, offset: u32) -> libc::flock {
    let (l_type, l_whence) = (kind as _, libc::SEEK_SET as _);
    libc::flock { l_type, l_whence, l_start: offset.into(), l_len: 1, l_pid: 0 }
}

pub fn root_of(controller: &str) -> PathBuf {
    Path::new(MOUNT_POINT).join(if are_version_2() { "" } else { controller })
}

/// Makes this process's cgroup the root that the thread sees, and keeps the real one in `bundle`.
pub fn narrow_root(controller: &str, bundle: &Path) -> io::Result<()> {
    let aside = bundle.join(REAL_ROOTS).join(controller);
    fs::create_dir_all(&aside)?;
    mount_bind(root_of(controller), aside)?;
    Ok(mount_bind(own_dir(controller), root_of(controller))?)
}

/// For a shim, the root from before any [`narrow_root`].
pub fn real_root_of(controller: &str) -> PathBuf {
    let aside = Path::new(BUNDLE).join(REAL_ROOTS).join(controller);
    if aside.exists() { aside } else { Path::new(MOUNT_POINT).join(controller) }
}

/// This process's cgroup. A mount may start at that very cgroup, as it does in a pod.
pub fn own_dir(controller: &str) -> PathBuf {
    let table = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = group_in(&table, if are_version_2() { "" } else { controller });
    let dir = locate(&root_of(controller), own.unwrap_or_default());
    if dir.is_dir() { dir } else { root_of(controller) }
}

/// Several controllers may share a line, as in `3:cpu,cpuacct:/group`. Version 2 names none.
pub fn group_in<'a>(table: &'a str, controller: &str) -> Option<&'a str> {
    let mut lines = table.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
    Some(lines.find(|(names, _)| names.split(',').any(|name| name == controller))?.1)
}

/// The path with which every runtime puts a cgroup below this process's own. In version 2 that can give
/// no limits to those below it, since it has processes, and so the new one lies beside it.
pub fn near_own(path: &Path) -> PathBuf {
    match are_version_2() {
        true => beside(&fs::read_to_string("/proc/self/cgroup").unwrap_or_default(), path),
        false => path.into(),
    }
}

/// The absolute path of a sibling of the cgroup that `table` gives for version 2.
fn beside(table: &str, path: impl AsRef<Path>) -> PathBuf {
    group_in(table, "").and_then(|own| Path::new(own).parent()).unwrap_or("/".as_ref()).join(path)
}

/// Whether this name in the commons is that of a container's cgroup.
pub fn is_containers(name: &OsStr) -> bool {
    name.to_str().is_some_and(|it| it.starts_with("forklog-") && !it.ends_with(HELPERS_SUFFIX))
}

/// Gives a network's `helper` a cgroup with the same share of cores as its `container`'s.
///
/// In that one it would starve behind busy commands, and in version 2 it could be killed for their memory.
/// All of a shim's containers use one name, which is swept with theirs.
pub fn limit_helper(container: &Path, id: &str, helper: Pid) -> io::Result<()> {
    // A runtime may have been told to leave its containers in the host's own cgroup.
    if !container.ends_with(id) {
        return Ok(());
    }
    let own = container.with_file_name(format!("{}{HELPERS_SUFFIX}", &id[..id.len() - DIGITS]));
    fs::create_dir_all(&own)?;
    for name in CPU_LIMITS {
        if let Ok(limit) = fs::read(container.join(name)) {
            fs::write(own.join(name), limit)?;
        }
    }
    fs::write(own.join("cgroup.procs"), helper.to_string())
}

/// Removes the cgroups of a lease soon after the `sandboxes` have killed its processes.
pub struct CgroupSweeper<S> {
    sandboxes: S,
    places: Arc<Places>,
    is_wanted: Arc<Notify>,
    _task: AbortOnDropHandle<()>,
}

struct Places {
    tag: String,
    /// The directories in which its containers may have cgroups.
    parents: BTreeSet<PathBuf>,
}

impl<S> CgroupSweeper<S> {
    /// It begins with those of this host's earlier runs.
    pub fn new(sandboxes: S, mount_dir: &Path) -> Self {
        let tag = tag_of(mount_dir);
        let places = Arc::new(Places { parents: places_of(&tag), tag });
        let is_wanted = Arc::new(Notify::new());
        let task = tokio::spawn(places.clone().keep_swept(is_wanted.clone()));
        Self { sandboxes, places, is_wanted, _task: AbortOnDropHandle::new(task) }
    }
}

#[async_trait]
impl<S: Sandboxes> Sandboxes for CgroupSweeper<S> {
    fn admit(&self, lease: LeaseId, given: &Limits) -> Result<()> {
        self.sandboxes.admit(lease, given)
    }

    fn mark_ending(&self, lease: LeaseId) {
        self.sandboxes.mark_ending(lease);
    }

    async fn survey(&self, lease: LeaseId) -> Option<LeftBehind> {
        self.sandboxes.survey(lease).await
    }

    async fn survey_for_move(&self, lease: LeaseId) -> Option<forklog_host::Survey> {
        self.sandboxes.survey_for_move(lease).await
    }

    async fn kill(&self, lease: LeaseId) {
        self.sandboxes.kill(lease).await;
        self.is_wanted.notify_one();
    }

    async fn close(&self) {
        let _ = timeout(LAST_SWEEP_TIMEOUT, self.places.clone().sweep()).await;
        remove_commons(&self.places.tag, &self.places.parents);
    }
}

impl Places {
    async fn keep_swept(self: Arc<Self>, is_wanted: Arc<Notify>) {
        loop {
            let is_any_busy = self.clone().sweep().await;
            sleep(SWEEP_PAUSE).await;
            let interval = if is_any_busy { BUSY_INTERVAL } else { SWEEP_INTERVAL };
            let _ = timeout(interval, is_wanted.notified()).await;
        }
    }

    /// Returns whether a cgroup that nobody claims still has a process.
    async fn sweep(self: Arc<Self>) -> bool {
        let is_busy = |cause: io::Error| cause.kind() == io::ErrorKind::ResourceBusy;
        let sweep = move || {
            let mut left = self.unclaimed();
            left.retain(|cgroup| remove_with_cells(cgroup).is_err_and(is_busy));
            !left.is_empty()
        };
        tokio::task::spawn_blocking(sweep).await.unwrap_or(false)
    }

    /// A shim makes its claim before any cgroup, so one that is found without a claim will never have one.
    fn unclaimed(&self) -> Vec<PathBuf> {
        let Ok(Some(locks)) = directory_of_locks() else { return Vec::new() };
        let number_in = |name: &str| {
            let rest =
                name.strip_prefix("forklog-")?.rsplit_once('-')?.1.strip_prefix(&self.tag)?;
            u32::from_str_radix(rest.get(..DIGITS)?, 16).ok()
        };
        let is_unclaimed = |number| !Claim::is_held(&locks, number);
        let all = self.parents.iter().flat_map(fs::read_dir).flatten().flatten();
        let left =
            all.filter(|it| it.file_name().to_str().and_then(number_in).is_some_and(is_unclaimed));
        left.map(|cgroup| cgroup.path()).collect()
    }
}

/// The commons, and their parents, where a cgroup lies that no runtime has made.
fn places_of(tag: &str) -> BTreeSet<PathBuf> {
    let real = parents().into_iter().filter_map(|dir| dir.canonicalize().ok());
    real.flat_map(|parent| [parent.join(name_for(tag)), parent]).collect()
}

fn remove_commons(tag: &str, places: &BTreeSet<PathBuf>) {
    for commons in places.iter().filter(|dir| dir.ends_with(name_for(tag))) {
        let _ = fs::remove_dir(commons);
    }
}

/// Runtimes differ on where a relative path starts: at their own cgroup, its parent, or the root.
fn parents() -> BTreeSet<PathBuf> {
    let top = Path::new(MOUNT_POINT);
    let roots = match are_version_2() {
        true => vec![top.to_owned()],
        false => fs::read_dir(top).into_iter().flatten().flatten().map(|it| it.path()).collect(),
    };
    let table = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = table.lines().filter_map(|line| line.splitn(3, ':').nth(2)?.strip_prefix('/'));
    let starts = own.flat_map(|path| Path::new(path).ancestors());
    let all = starts.flat_map(|start| roots.iter().map(move |root| root.join(start)));
    all.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_beside_the_hosts_starts_at_the_root() {
        assert_eq!(beside("0::/system.slice/host.service\n", "id"), Path::new("/system.slice/id"));
        assert_eq!(beside("0::/\n", "id"), Path::new("/id"));
    }
}
