"""The OCI configuration that `docker run --init --network none` gives a runtime.

It follows moby at b985e2313a, and nothing of forklog's: `daemon/pkg/oci/defaults.go` for mounts and
masks, `daemon/oci_linux.go` for sysctls, users and cgroups, and its default seccomp profile.
"""

from dataclasses import dataclass
from pathlib import Path

from ..record import Answer

DEFAULT_PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
HOSTNAME = "0123456789ab"
INIT = "/dev/init"
IS_CGROUP_V2 = Path("/sys/fs/cgroup/cgroup.controllers").exists()

_CAPABILITIES = """CHOWN DAC_OVERRIDE FSETID FOWNER MKNOD NET_RAW SETGID SETUID SETFCAP SETPCAP
NET_BIND_SERVICE SYS_CHROOT KILL AUDIT_WRITE"""
_FILE_SYSTEMS = (
    ("/proc", "proc", "proc", "nosuid noexec nodev"),
    ("/dev", "tmpfs", "tmpfs", "nosuid strictatime mode=755 size=65536k"),
    ("/dev/pts", "devpts", "devpts", "nosuid noexec newinstance ptmxmode=0666 mode=0620 gid=5"),
    ("/sys", "sysfs", "sysfs", "nosuid noexec nodev ro"),
    ("/sys/fs/cgroup", "cgroup", "cgroup", "ro nosuid noexec nodev"),
    ("/dev/mqueue", "mqueue", "mqueue", "nosuid noexec nodev"),
    ("/dev/shm", "tmpfs", "shm", "nosuid noexec nodev mode=1777 size=67108864"),
)
_MASKED = """/proc/acpi /proc/asound /proc/interrupts /proc/kcore /proc/keys /proc/latency_stats
/proc/sched_debug /proc/scsi /proc/timer_list /proc/timer_stats /sys/devices/virtual/powercap
/sys/firmware"""
_READ_ONLY = "/proc/bus /proc/fs /proc/irq /proc/sys /proc/sysrq-trigger"
# Docker lists the calls that it allows. These are the others, which is the shorter list.
_REFUSED_CALLS = """acct add_key bpf clock_settime delete_module fanotify_init finit_module fsconfig
fsmount fsopen fspick get_mempolicy init_module io_uring_enter io_uring_register io_uring_setup
ioperm iopl kcmp kexec_file_load kexec_load keyctl lookup_dcookie mbind migrate_pages mount
mount_setattr move_mount move_pages open_by_handle_at open_tree perf_event_open pidfd_getfd
pivot_root process_madvise quotactl reboot request_key set_mempolicy setdomainname sethostname setns
settimeofday swapoff swapon sysfs syslog umount2 unshare uselib userfaultfd ustat vhangup"""
_NEW_NAMESPACE_FLAGS = (0x20000, *(1 << bit for bit in range(25, 31)))
_ADDR_NO_RANDOMIZE = 0x40000
_AF_ALG, _AF_VSOCK = 38, 40
_ENOSYS = 38
_CPU_PERIOD_MICROS = 100_000


@dataclass(frozen=True)
class Limits:
    """`--cpus`, `--memory` and `--pids-limit`."""

    cpus: int
    memory_bytes: int
    processes: int


def _rows(path: Path) -> list[list[str]]:
    return [line.split(":") for line in path.read_text().splitlines() if line.count(":") >= 3]


def user_of(root: Path, named: str) -> Answer | None:
    """The ids for `USER[:GROUP]`, or None if the image does not know a name."""
    user, _, group = (named or "0").partition(":")
    column = 2 if user.isdigit() else 0
    account = next((row for row in _rows(root / "etc/passwd") if row[column] == user), None)
    if account is None and not user.isdigit():
        return None
    uid, gid = (int(account[2]), int(account[3])) if account else (int(user), 0)
    groups, others = _rows(root / "etc/group"), []
    if group.isdigit():
        gid = int(group)
    elif group:
        if not (found := [int(row[2]) for row in groups if row[0] == group]):
            return None
        gid = found[0]
    elif account:
        others = [int(row[2]) for row in groups if account[0] in row[3].split(",")]
    return {"uid": uid, "gid": gid, "additionalGids": list(dict.fromkeys([gid, *others]))}


def process(words: tuple[str, ...], user: Answer, cwd: str, env: dict[str, str]) -> Answer:
    """The runtime itself adds `HOME`."""
    variables = {"PATH": DEFAULT_PATH, "HOSTNAME": HOSTNAME} | env
    capabilities = [f"CAP_{name}" for name in _CAPABILITIES.split()]
    return {
        "args": words,
        "user": user,
        "cwd": cwd,
        "env": [f"{name}={value}" for name, value in variables.items()],
        "capabilities": dict.fromkeys(("bounding", "permitted", "effective"), capabilities),
    }


def _seccomp() -> Answer:
    def refuse(name: str, **test: str | int) -> Answer:
        return {"names": [name], "action": "SCMP_ACT_ERRNO", "args": [{"index": 0, **test}]}

    rules: list[Answer] = [
        {"names": _REFUSED_CALLS.split(), "action": "SCMP_ACT_ERRNO"},
        {"names": ["clone3"], "action": "SCMP_ACT_ERRNO", "errnoRet": _ENOSYS},
        refuse("personality", op="SCMP_CMP_EQ", value=_ADDR_NO_RANDOMIZE),
        *(refuse("socket", op="SCMP_CMP_EQ", value=family) for family in (_AF_ALG, _AF_VSOCK)),
        *(
            refuse("clone", op="SCMP_CMP_MASKED_EQ", value=flag, valueTwo=flag)
            for flag in _NEW_NAMESPACE_FLAGS
        ),
    ]
    return {"defaultAction": "SCMP_ACT_ALLOW", "syscalls": rules}


def container(name: str, first: Answer, binds: dict[str, Path], limits: Limits) -> Answer:
    """Its root is `root`, in the bundle."""
    mounts: list[Answer] = [
        {"destination": path, "type": kind, "source": source, "options": options.split()}
        for path, kind, source, options in _FILE_SYSTEMS
    ]
    for path, file in binds.items():
        options = ["bind", "ro"] if path == INIT else ["rbind", "rprivate"]
        mounts.append(
            {"destination": path, "type": "bind", "source": str(file), "options": options}
        )
    namespaces = ["mount", "network", "uts", "pid", "ipc", *(["cgroup"] if IS_CGROUP_V2 else [])]
    resources = {
        "devices": [{"allow": False, "access": "rwm"}],
        "memory": {"limit": limits.memory_bytes, "swap": 2 * limits.memory_bytes},
        "cpu": {"quota": limits.cpus * _CPU_PERIOD_MICROS, "period": _CPU_PERIOD_MICROS},
        "pids": {"limit": limits.processes},
    }
    linux = {
        "namespaces": [{"type": kind} for kind in namespaces],
        "cgroupsPath": f"/{name}",
        "resources": resources,
        "maskedPaths": _MASKED.split(),
        "readonlyPaths": _READ_ONLY.split(),
        "sysctl": {
            "net.ipv4.ping_group_range": "0 2147483647",
            "net.ipv4.ip_unprivileged_port_start": "0",
        },
        "seccomp": _seccomp(),
    }
    return {
        "ociVersion": "1.0.2",
        "root": {"path": "root"},
        "hostname": HOSTNAME,
        "process": first,
        "mounts": mounts,
        "linux": linux,
    }
