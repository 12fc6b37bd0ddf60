//! The names of containers' cgroups, and removing those that a killed shim leaves.
//!
//! A runtime makes a container's cgroups and removes them when the shim deletes the container. The
//! kernel ends the processes of a shim that is killed, but not its cgroups, so the host looks for
//! them when a lease ends and when it starts. Only an empty cgroup can be removed.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use forklog_core::{LeaseId, Result};
use forklog_host::Sandboxes;
use forklog_protocol::api::{LeftBehind, Limits};
use rustix::process::Pid;

use super::command_cgroups::remove_with_cells;

const MOUNT_POINT: &str = "/sys/fs/cgroup";
/// The processes of a shim that has just been killed may take this many pauses to finish dying.
const PAUSES_MAX: u32 = 500;
const PAUSE: Duration = Duration::from_millis(20);
const RANDOM_DIGITS: usize = 8;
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

/// A new container's id. A machine may have several hosts, and several clusters whose leases have the
/// same ids, so it says which host's it is. `mount_dir` is a real name.
pub fn container_id(mount_dir: &Path, lease: LeaseId) -> String {
    format!("forklog-{lease}-{}{:0RANDOM_DIGITS$x}", tag_of(mount_dir), rand::random::<u32>())
}

/// The absolute path of a sibling of the cgroup that `table` gives for version 2.
pub fn beside(table: &str, id: &str) -> PathBuf {
    let own = table.lines().find_map(|line| line.strip_prefix("0::"));
    own.and_then(|own| Path::new(own).parent()).unwrap_or("/".as_ref()).join(id)
}

/// Gives a network's `helper` a cgroup with the same share of cores as its `container`'s.
///
/// In that one it would starve behind busy commands, and in version 2 it could be killed for their memory.
/// All of a lease's containers use one name, which is swept with theirs.
pub fn limit_helper(container: &Path, id: &str, helper: Pid) -> io::Result<()> {
    // A runtime may have been told to leave its containers in the host's own cgroup.
    if !container.ends_with(id) {
        return Ok(());
    }
    let own = container.with_file_name(format!("{}network", &id[..id.len() - RANDOM_DIGITS]));
    fs::create_dir_all(&own)?;
    for name in CPU_LIMITS {
        if let Ok(limit) = fs::read(container.join(name)) {
            fs::write(own.join(name), limit)?;
        }
    }
    fs::write(own.join("cgroup.procs"), helper.to_string())
}

/// Returns whether the container had cgroups, and all of them have gone.
pub fn remove_those_of(id: &str) -> bool {
    let outcomes = parents().into_iter().map(|parent| remove_with_cells(&parent.join(id)));
    // A cgroup that is in use is busy, so a directory that is not empty is none.
    let is_no_cgroup = |cause: &io::Error| {
        matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::DirectoryNotEmpty)
    };
    let found = Vec::from_iter(outcomes.filter(|it| !it.as_ref().is_err_and(is_no_cgroup)));
    !found.is_empty() && found.iter().all(io::Result::is_ok)
}

fn tag_of(mount_dir: &Path) -> String {
    blake3::hash(mount_dir.as_os_str().as_bytes()).to_hex()[..12].to_owned()
}

/// Removes what is left of a lease's cgroups once the `sandboxes` have killed its processes.
pub struct CgroupSweeper<S> {
    sandboxes: S,
    places: Arc<Places>,
}

struct Places {
    tag: String,
    /// The directories in which a runtime that this process starts may make cgroups.
    parents: BTreeSet<PathBuf>,
}

impl<S> CgroupSweeper<S> {
    /// It starts to remove those of this host's earlier runs, but for the `inherited` leases.
    pub fn new(sandboxes: S, mount_dir: &Path, inherited: &[LeaseId]) -> Self {
        let places = Arc::new(Places { tag: tag_of(mount_dir), parents: real_parents() });
        let left = places.find(|lease| !inherited.contains(&lease));
        tokio::task::spawn_blocking(move || remove(left));
        Self { sandboxes, places }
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

    async fn kill(&self, lease: LeaseId) {
        self.sandboxes.kill(lease).await;
        let places = self.places.clone();
        let _ = tokio::task::spawn_blocking(move || remove(places.find(|it| it == lease))).await;
    }
}

impl Places {
    fn find(&self, is_over: impl Fn(LeaseId) -> bool) -> Vec<PathBuf> {
        let lease_of = |name: &str| {
            let (lease, rest) = name.strip_prefix("forklog-")?.rsplit_once('-')?;
            lease.parse().ok().filter(|_| rest.starts_with(&self.tag))
        };
        let all = self.parents.iter().flat_map(fs::read_dir).flatten().flatten();
        let left =
            all.filter(|it| it.file_name().to_str().and_then(lease_of).is_some_and(&is_over));
        left.map(|cgroup| cgroup.path()).collect()
    }
}

fn remove(mut cgroups: Vec<PathBuf>) {
    let is_busy = |cause: io::Error| cause.kind() == io::ErrorKind::ResourceBusy;
    for _ in 0..PAUSES_MAX {
        cgroups.retain(|cgroup| remove_with_cells(cgroup).is_err_and(is_busy));
        if cgroups.is_empty() {
            return;
        }
        std::thread::sleep(PAUSE);
    }
}

fn real_parents() -> BTreeSet<PathBuf> {
    parents().into_iter().filter_map(|dir| dir.canonicalize().ok()).collect()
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
