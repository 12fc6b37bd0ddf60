//! A container's `config.json`. Tasks and their rewards were made under Docker, so this is what
//! `docker run` gives by default, apart from the differences that `docs/containers.md` lists.

use std::collections::HashMap;
use std::ffi::CStr;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use forklog_init::first_process::{MASKED_IN_PROC, READ_ONLY_IN_PROC};
use forklog_protocol::api::Base64;
use oci_spec::Result;
use oci_spec::runtime::*;
use rustix::process::{Resource, getrlimit};

use super::cgroups;
use super::limits::ContainerLimits;
use super::seccomp;
use crate::file_systems::Access;

pub const HOSTNAME: &str = "forklog";
pub const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
const CAPABILITIES: [Capability; 14] = [
    Capability::AuditWrite,
    Capability::Chown,
    Capability::DacOverride,
    Capability::Fowner,
    Capability::Fsetid,
    Capability::Kill,
    Capability::Mknod,
    Capability::NetBindService,
    Capability::NetRaw,
    Capability::Setfcap,
    Capability::Setgid,
    Capability::Setpcap,
    Capability::Setuid,
    Capability::SysChroot,
];
/// The init has these too, for [`forklog_init::first_process`]. They also keep commands from changing its
/// scheduling, which later ones would inherit.
const INITS_CAPABILITIES: [Capability; 2] = [Capability::SysAdmin, Capability::SysPtrace];
/// Each one's mount point, type, source and options.
const FILE_SYSTEMS: [[&str; 4]; 6] = [
    ["/proc", "proc", "proc", "nosuid,noexec,nodev"],
    ["/dev", "tmpfs", "tmpfs", "nosuid,strictatime,mode=755,size=65536k"],
    ["/dev/pts", "devpts", "devpts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620,gid=5"],
    ["/sys", "sysfs", "sysfs", "nosuid,noexec,nodev,ro"],
    ["/sys/fs/cgroup", "cgroup", "cgroup", "ro,nosuid,noexec,nodev"],
    ["/dev/mqueue", "mqueue", "mqueue", "nosuid,noexec,nodev"],
];
const SHARED_MEMORY_KIB_MAX: u64 = 64 << 10;
const MASKED_IN_SYS: [&str; 2] = ["/sys/devices/virtual/powercap", "/sys/firmware"];
/// They let any user ping, and listen on any port.
const SYSCTLS: [(&str, &str); 2] =
    [("net.ipv4.ping_group_range", "0 2147483647"), ("net.ipv4.ip_unprivileged_port_start", "0")];
const UNLIMITED: u64 = u64::MAX;
/// Docker's containers inherit their daemon's, and these are what its systemd unit gives that. They
/// are set here, soft and hard, so that they do not depend on how a host was started.
const RLIMITS: [(PosixRlimitType, Resource, u64, u64); 5] = [
    (PosixRlimitType::RlimitNofile, Resource::Nofile, 1 << 20, 1 << 20),
    (PosixRlimitType::RlimitNproc, Resource::Nproc, UNLIMITED, UNLIMITED),
    (PosixRlimitType::RlimitStack, Resource::Stack, 8 << 20, UNLIMITED),
    (PosixRlimitType::RlimitMemlock, Resource::Memlock, 8 << 20, 8 << 20),
    // A core dump would be saved with the workspace, so a command has to ask for one.
    (PosixRlimitType::RlimitCore, Resource::Core, 0, UNLIMITED),
];
const COMPILED_FILTER: &str = "run.oci.seccomp_bpf_data";
const CPU_PERIOD_MICROS: u32 = 100_000;

pub struct Plan<'a> {
    pub cgroup: PathBuf,
    pub root: &'a Path,
    /// The first process, which runs as root.
    pub args: &'a [&'a str],
    pub cwd: &'a Path,
    pub binds: Vec<Mount>,
    pub limits: &'a ContainerLimits,
    pub processes: u32,
    /// The init joins no namespace there, and so need trace nothing.
    pub is_gvisor: bool,
    pub is_on_overlay: bool,
    /// The network namespace to join. Without one it gets a new one, with only a loopback.
    pub network: Option<&'a Path>,
    /// The seccomp profile, already compiled by crun.
    pub filter: Option<&'a Base64>,
}

pub fn bind(source: impl AsRef<Path>, destination: impl AsRef<Path>, access: Access) -> Mount {
    let access = if access == Access::ReadOnly { "ro" } else { "rw" };
    let options = format!("bind,private,nosuid,nodev,{access}");
    mount(destination.as_ref(), "bind", source.as_ref(), &options)
}

/// A mount of a type that gVisor does not know, and so counts but does not make.
pub fn placeholder(destination: impl AsRef<Path>) -> Mount {
    mount(destination.as_ref(), "placeholder", "none".as_ref(), "rw")
}

fn mount(destination: &Path, kind: &str, source: &Path, options: &str) -> Mount {
    let mut mount = Mount::default();
    mount.set_destination(destination.into()).set_typ(Some(kind.into()));
    mount.set_source(Some(source.into())).set_options(Some(strings(options.split(','))));
    mount
}

impl Plan<'_> {
    pub fn write_to(self, bundle: &Path) -> io::Result<()> {
        let spec = self.spec().map_err(io::Error::other)?;
        fs::write(bundle.join("config.json"), serde_json::to_vec(&spec)?)
    }

    fn spec(self) -> Result<Spec> {
        // An inode takes about a kilobyte of the container's memory, beside its pages.
        let inodes = self.limits.memory.bytes / 16 / 1024;
        let make = |[at, kind, source, options]: [&str; 4]| {
            let bound =
                if kind == "tmpfs" { format!(",nr_inodes={inodes}") } else { String::new() };
            mount(at.as_ref(), kind, source.as_ref(), &format!("{options}{bound}"))
        };
        let own = FILE_SYSTEMS.map(make);
        // No kill frees these pages, so they and a full layer must leave room to run `rm`.
        let kibibytes = SHARED_MEMORY_KIB_MAX.min((self.limits.memory.bytes / 4) >> 10);
        let options = format!("nosuid,noexec,nodev,mode=1777,size={kibibytes}k");
        let shared = make(["/dev/shm", "tmpfs", "shm", &options]);
        SpecBuilder::default()
            .version("1.0.2")
            .root(RootBuilder::default().path(self.root).readonly(false).build()?)
            .hostname(HOSTNAME)
            .annotations(HashMap::from_iter(
                self.filter.map(|it| (COMPILED_FILTER.into(), it.as_str().into())),
            ))
            .process(self.process()?)
            .linux(self.linux()?)
            .mounts(Vec::from_iter(own.into_iter().chain([shared]).chain(self.binds)))
            .build()
    }

    fn process(&self) -> Result<Process> {
        let more = INITS_CAPABILITIES
            .into_iter()
            .filter(|it| !self.is_gvisor || *it == Capability::SysAdmin);
        let all = Capabilities::from_iter(CAPABILITIES.into_iter().chain(more));
        let capabilities = LinuxCapabilitiesBuilder::default()
            .bounding(all.clone())
            .effective(all.clone())
            .permitted(all)
            .inheritable([])
            .ambient([]);
        // Raising a hard limit takes a capability that even a host's root may lack.
        let rlimits = RLIMITS.into_iter().map(|(kind, resource, soft, hard)| {
            let hard = hard.min(getrlimit(resource).maximum.unwrap_or(UNLIMITED));
            PosixRlimitBuilder::default().typ(kind).soft(soft.min(hard)).hard(hard).build()
        });
        ProcessBuilder::default()
            .args(strings(self.args.iter().copied()))
            .cwd(self.cwd)
            // With no home, a runtime would look for one in `/etc/passwd`.
            .env([format!("PATH={DEFAULT_PATH}"), "HOME=/".into()])
            .user(UserBuilder::default().umask(0o022u32).build()?)
            .capabilities(capabilities.build()?)
            .rlimits(rlimits.collect::<Result<Vec<_>>>()?)
            .no_new_privileges(false)
            .build()
    }

    fn linux(&self) -> Result<Linux> {
        use LinuxNamespaceType::{Cgroup, Ipc, Mount, Network, Pid, Uts};
        // Docker has no namespace for cgroups in version 1. Without one, the JVM finds no limit from a
        // cgroup that is below the container's, as each command's is.
        let namespaces = [Mount, Network, Uts, Pid, Ipc, Cgroup].map(|kind| {
            let path = self.network.filter(|_| kind == Network).map(PathBuf::from);
            LinuxNamespace::default().set_typ(kind).set_path(path).clone()
        });
        let sysctls = SYSCTLS.map(|(name, value)| (name.to_owned(), value.to_owned()));
        LinuxBuilder::default()
            .namespaces(Vec::from_iter(namespaces))
            .cgroups_path(&self.cgroup)
            .resources(self.resources()?)
            .sysctl(HashMap::from(sysctls))
            .seccomp(seccomp::profile(self.is_on_overlay)?)
            .masked_paths(
                [paths(&MASKED_IN_PROC), strings(MASKED_IN_SYS), thermal_counters()].concat(),
            )
            .readonly_paths(paths(&READ_ONLY_IN_PROC))
            .build()
    }

    fn resources(&self) -> Result<LinuxResources> {
        let (ContainerLimits { cpus, memory, .. }, period) = (self.limits, CPU_PERIOD_MICROS);
        let quota = i64::from(cpus.thousandths) * i64::from(period) / 1000;
        let bytes = memory.bytes as i64;
        let mut memory = LinuxMemoryBuilder::default().limit(bytes);
        // This is the limit on memory and swap together. With swap, whether a command is killed would
        // depend on whether its host has any.
        if cgroups::can_limit_swap() {
            memory = memory.swap(bytes);
        }
        // The runtime allows the usual few devices after this.
        let no_devices = LinuxDeviceCgroupBuilder::default().allow(false).access("rwm");
        LinuxResourcesBuilder::default()
            .cpu(LinuxCpuBuilder::default().quota(quota).period(period).build()?)
            .memory(memory.build()?)
            .pids(LinuxPidsBuilder::default().limit(self.processes).build()?)
            .devices([no_devices.build()?])
            .build()
    }
}

/// They would tell a container what its neighbours are doing.
fn thermal_counters() -> Vec<String> {
    let cores = fs::read_dir("/sys/devices/system/cpu").into_iter().flatten().flatten();
    let paths = cores.map(|core| core.path().join("thermal_throttle")).filter(|it| it.exists());
    paths.map(|path| path.display().to_string()).collect()
}

fn paths(paths: &[&CStr]) -> Vec<String> {
    paths.iter().map(|path| path.to_string_lossy().into_owned()).collect()
}

fn strings<'a>(texts: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    texts.into_iter().map(String::from).collect()
}
