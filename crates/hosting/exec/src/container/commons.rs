//! The cgroup that holds all of a host's containers, which is called their *commons*.
//!
//! Containers' limits reserve nothing, so together they may ask for more than the machine has. The
//! limits of the commons make them run short first, while the host still has the memory, the process
//! ids and the cores to save their files and to say what has happened.

use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::param::page_size;

use super::cgroups::{are_version_2, is_containers, own_dir, root_of};
use super::runtime::Runtime;

pub const CONTROLLERS: [&str; 3] = ["memory", "pids", "cpu"];
/// One part in this many of the memory and of the process ids is left to the host.
const HOSTS_PART: u64 = 4;
/// A large machine leaves it less than that: what its settings allow at most by default, and its shims.
const HOSTS_BYTES_MAX: u64 = 6 << 30;
/// One part in this many of the commons is offered to no container. Spare containers are in there too, and
/// one that runs alone must reach its own limit first.
const UNOFFERED_PART: u64 = 16;

/// A machine may have several hosts. `mount_dir` is a real name.
pub fn tag_of(mount_dir: &Path) -> String {
    blake3::hash(mount_dir.as_os_str().as_bytes()).to_hex()[..12].to_owned()
}

pub fn name_for(tag: &str) -> String {
    format!("forklog.{tag}")
}

/// How many processes and threads the machine allows. A shim would see its own namespace's number.
pub fn machines_process_ids() -> u64 {
    let limits = ["pid_max", "threads-max"].map(|it| Path::new("/proc/sys/kernel").join(it));
    limits.iter().filter_map(|it| number_in(it)).min().unwrap_or(u32::MAX.into())
}

/// The bytes of memory that this process's containers will have together.
pub fn own_memory() -> u64 {
    memory_of(&own_place("memory"))
}

/// The process ids that this process's containers will have together.
pub fn own_process_ids() -> u64 {
    process_ids_of(&own_place("pids"), machines_process_ids())
}

/// The most that one container is offered, if all have so much `together`.
pub fn most_for_one(together: u64) -> u64 {
    together - together / UNOFFERED_PART
}

/// A path with the same cgroups above it as the commons, which exist only while containers do.
fn own_place(controller: &str) -> PathBuf {
    let own = own_dir(controller);
    let is_beside = are_version_2() && own != root_of(controller);
    if is_beside { own } else { own.join(name_for("")) }
}

fn memory_limits_name() -> &'static str {
    if are_version_2() { "memory.max" } else { "memory.limit_in_bytes" }
}

fn memory_of(commons: &Path) -> u64 {
    let machine = rustix::system::sysinfo();
    let machines = machine.totalram * u64::from(machine.mem_unit);
    let all = room_above(commons, memory_limits_name(), machines);
    let (bytes, page) = (all - (all / HOSTS_PART).min(HOSTS_BYTES_MAX), page_size() as u64);
    bytes / page * page
}

fn process_ids_of(commons: &Path, machines: u64) -> u64 {
    let all = room_above(commons, "pids.max", machines);
    all - all / HOSTS_PART
}

/// Sets the limits of the commons above a container that has run nothing yet. The runtime has made both,
/// and `dir_of` gives the container's cgroup for a controller.
///
/// Each start does so, and so follows any change to the limits under which the host runs.
pub fn limit(dir_of: impl Fn(&str) -> PathBuf, id: &str, runtime: &Runtime) -> io::Result<()> {
    // A runtime may have been told to leave its containers in the host's own cgroup.
    let commons = |controller| {
        let own = Some(dir_of(controller)).filter(|it| it.ends_with(id))?;
        own.parent().map(Path::to_owned)
    };
    if let Some(dir) = commons("memory") {
        match set(&dir.join(memory_limits_name()), memory_of(&dir)) {
            // Version 1 refuses a limit that is below what is in use. A later start tries again.
            Err(cause) if cause.kind() == io::ErrorKind::ResourceBusy => {}
            done => done?,
        }
    }
    if let Some(dir) = commons("pids") {
        set(&dir.join("pids.max"), process_ids_of(&dir, runtime.process_ids))?;
    }
    commons("cpu").map_or(Ok(()), |dir| weigh(&dir, runtime.cores))
}

/// Beside the host's cgroup the commons weigh as much as that. Below it they weigh as much as one of its
/// threads for each container, up to one for each core, which is how many threads the host can keep busy.
fn weigh(commons: &Path, cores: u32) -> io::Result<()> {
    let (name, threads, most) = match are_version_2() {
        true => ("cpu.weight", 100, 10_000),
        false => ("cpu.shares", 1024, 1 << 18),
    };
    let hosts = are_version_2().then(|| number_in(&own_dir("cpu").join(name))).flatten();
    let containers = fs::read_dir(commons)?.flatten().filter(|it| is_containers(&it.file_name()));
    let own = || (threads * containers.take(cores as usize).count() as u64).clamp(threads, most);
    set(&commons.join(name), hosts.unwrap_or_else(own))
}

/// The lowest of `machines` and the limits with this `name` above `commons`.
fn room_above(commons: &Path, name: &str, machines: u64) -> u64 {
    let limits = commons.ancestors().skip(1).filter_map(|dir| number_in(&dir.join(name)));
    limits.fold(machines, u64::min)
}

/// To write a limit takes a lock of the whole kernel's, so one that is right is left alone.
fn set(file: &Path, limit: u64) -> io::Result<()> {
    if number_in(file) == Some(limit) {
        return Ok(());
    }
    let explain = |cause: io::Error| {
        io::Error::new(cause.kind(), format!("cannot set {}: {cause}", file.display()))
    };
    fs::write(file, limit.to_string()).map_err(explain)
}

pub fn number_in(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}
