//! What the OCI runtime is asked for: a container's `config.json`, and each command's process.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::{Value, json};

use super::Runtime;
use super::accounts::Account;
use super::limits::ContainerLimits;

pub const HOSTNAME: &str = "forklog";
/// It is in the container's own `/dev`, so it leaves no mount point in the workspace.
pub const INIT: &str = "/dev/init";
pub const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
/// Docker's default set, less `MKNOD` and `NET_RAW`. It is enough for `sudo` and package managers.
const CAPABILITIES: [&str; 12] = [
    "CAP_AUDIT_WRITE",
    "CAP_CHOWN",
    "CAP_DAC_OVERRIDE",
    "CAP_FOWNER",
    "CAP_FSETID",
    "CAP_KILL",
    "CAP_NET_BIND_SERVICE",
    "CAP_SETFCAP",
    "CAP_SETGID",
    "CAP_SETPCAP",
    "CAP_SETUID",
    "CAP_SYS_CHROOT",
];
/// No namespace separates the kernel's keyrings, and the rest need no capability and expose much.
const REFUSED_CALLS: [&str; 7] =
    ["add_key", "keyctl", "request_key", "bpf", "perf_event_open", "userfaultfd", "io_uring_setup"];
const MASKED: [&str; 9] = [
    "/proc/acpi",
    "/proc/kcore",
    "/proc/keys",
    "/proc/latency_stats",
    "/proc/sched_debug",
    "/proc/scsi",
    "/proc/timer_list",
    "/sys/devices/virtual/powercap",
    "/sys/firmware",
];
const READ_ONLY: [&str; 5] =
    ["/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger"];

pub fn bind(source: impl AsRef<Path>, destination: impl AsRef<Path>, access: &str) -> Value {
    let (source, destination) = (source.as_ref(), destination.as_ref());
    let options = ["bind", "private", "nosuid", "nodev", access];
    json!({ "type": "bind", "source": source, "destination": destination, "options": options })
}

pub fn process(
    args: &[String],
    cwd: &Path,
    env: &BTreeMap<String, String>,
    user: &Account,
) -> Value {
    let held: &[&str] = if user.uid == 0 { &CAPABILITIES } else { &[] };
    json!({
        "args": args,
        "cwd": cwd,
        "env": Vec::from_iter(env.iter().map(|(name, value)| format!("{name}={value}"))),
        "user": { "uid": user.uid, "gid": user.gid, "additionalGids": user.groups, "umask": 0o022 },
        "capabilities": { "bounding": CAPABILITIES, "effective": held, "permitted": held },
        // Short of memory, the kernel should kill a command before the host or an init.
        "oomScoreAdj": 500,
    })
}

/// The process that keeps a container alive, and reaps its orphans.
pub fn init() -> Value {
    let args = [INIT].map(String::from);
    let mut init = process(&args, Path::new("/"), &BTreeMap::new(), &Account::default());
    init["oomScoreAdj"] = 0.into();
    init
}

pub fn container(
    runtime: &Runtime,
    limits: &ContainerLimits,
    id: &str,
    root: &Path,
    process: Value,
    binds: Vec<Value>,
) -> Value {
    let mount = |kind: &str, destination: &str, options: &str| {
        let options: Vec<_> = options.split(',').collect();
        json!({ "type": kind, "source": kind, "destination": destination, "options": options })
    };
    let mut mounts = vec![
        mount("proc", "/proc", "nosuid,nodev,noexec"),
        mount("sysfs", "/sys", "nosuid,nodev,noexec,ro"),
        mount("tmpfs", "/dev", "nosuid,mode=755,size=64m"),
        mount("devpts", "/dev/pts", "nosuid,noexec,newinstance,ptmxmode=0666,mode=0620"),
        mount("tmpfs", "/dev/shm", "nosuid,nodev,mode=1777,size=64m"),
    ];
    mounts.extend(binds);
    let namespaces = ["pid", "mount", "network", "ipc", "uts"].map(|kind| json!({ "type": kind }));
    json!({
        "ociVersion": "1.0.2",
        "root": { "path": root },
        "hostname": HOSTNAME,
        "process": process,
        "mounts": mounts,
        "linux": {
            "namespaces": namespaces,
            "cgroupsPath": id,
            "resources": {
                "memory": { "limit": limits.memory.bytes },
                "cpu": { "quota": u64::from(limits.cpus.thousandths) * 100, "period": 100_000 },
                "pids": { "limit": runtime.processes },
                "devices": [{ "allow": false, "access": "rwm" }],
            },
            "seccomp": seccomp(),
            "maskedPaths": MASKED,
            "readonlyPaths": READ_ONLY,
        },
    })
}

/// A user namespace would give its maker every capability in it, and much of the kernel to try them
/// on. A filter cannot read the flags of `clone3`, but programs fall back on `clone` without it.
fn seccomp() -> Value {
    let architectures: &[&str] = match std::env::consts::ARCH {
        "x86_64" => &["SCMP_ARCH_X86_64", "SCMP_ARCH_X86"],
        _ => &[],
    };
    let (flag, refuse) = (libc::CLONE_NEWUSER, "SCMP_ACT_ERRNO");
    let has_flag =
        json!({ "index": 0, "op": "SCMP_CMP_MASKED_EQ", "value": flag, "valueTwo": flag });
    json!({
        "defaultAction": "SCMP_ACT_ALLOW",
        "architectures": architectures,
        "syscalls": [
            { "names": REFUSED_CALLS, "action": refuse },
            { "names": ["clone", "unshare"], "action": refuse, "args": [has_flag] },
            { "names": ["clone3"], "action": refuse, "errnoRet": libc::ENOSYS },
        ],
    })
}
