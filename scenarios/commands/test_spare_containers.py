"""After a storm a host starts containers ahead. No lease can tell one from a new container."""

import os
import re
import time
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Cluster, Mount, Scene, eventually, promise
from harness.processes import child_of, kill_and_await, listening_shim

SPARES = 2
# Each container has its own numbers for its mounts, and its own names for its cgroups.
SURROUNDINGS = r"""
cut -d ' ' -f 4-6 /proc/self/mountinfo | sort
grep -E '^(Cap|Seccomp|NoNewPrivs|Umask)' /proc/self/status
cat /etc/hosts /etc/resolv.conf /proc/net/route /proc/self/limits | grep -v resident
cd /sys/fs/cgroup && cat memory.max pids.max memory/memory.limit_in_bytes pids/pids.max
ls -A / /dev /dev/.forklog /proc/1/fd; readlink /proc/self/fd/0
"""


class Family:
    """A session on a host that has spares for its forks."""

    def __init__(self, scene: Scene, runtime: str, *limits: str) -> None:
        flags = ["--container-network", f"--host-arg=--spare-containers={SPARES}"]
        self.cluster: Cluster = scene.up(f"--runtime={runtime}", *flags)
        self.parent = self.cluster.container("", *limits)
        self.hosts_tag = self.cgroup_of(self.parent).rpartition("-")[2][:12]
        eventually(self._storm_leaves_spares)

    def _storm_leaves_spares(self) -> bool:
        """A busy machine may spread the starts so far that they are no storm."""
        forks = self.cluster.call("fork", self.parent.session, "-n8", "--resume")["children"]
        for verb, words in [("exec", ["--", "true"]), ("pause", [])]:
            for fork in forks:
                self.cluster.cli(verb, fork["lease"], *words)
        for _ in range(200):
            if len(self.spare_inits()) >= SPARES:
                return True
            time.sleep(0.05)
        return False

    def fork(self, *limits: str) -> Mount:
        return self.cluster.resume(self.cluster.cli("fork", self.parent.session, *limits))

    def cgroup_of(self, mount: Mount) -> str:
        self.cluster.exec(mount, "true").ok()
        table = Path(f"/proc/{child_of(listening_shim(mount), '/dev/init')}/cgroup").read_text()
        return re.findall(r"forklog-[\w-]+", table)[0]

    def spare_cgroups(self) -> list[str]:
        name = f"forklog-spare-{self.hosts_tag}"
        return [top for top, _, _ in os.walk("/sys/fs/cgroup") if Path(top).name.startswith(name)]

    def spare_inits(self) -> list[int]:
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (process / "cmdline").read_text() == "/dev/init\0" and (
                    f"forklog-spare-{self.hosts_tag}" in (process / "cgroup").read_text()
                ):
                    found.append(int(process.name))
        return found


def stat_field(process: int, number: int) -> int:
    """The numbers are those of proc_pid_stat(5)."""
    return int(Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[number - 3])


def parent_of(process: int) -> int:
    return stat_field(process, 4)


@pytest.mark.parametrize(
    ("runtime", "limits"),
    [("runc", "--network=none"), ("crun", "--network=out --sealed --file-system=overlay")],
)
def test_a_spare_is_like_a_new_container(scene: Scene, runtime: str, limits: str) -> None:
    family = Family(scene, runtime, *limits.split())
    cluster, other, child = family.cluster, family.fork("--memory=1g"), family.fork()
    promise(other.lease in family.cgroup_of(other), "a spare has other limits")
    promise("spare" in family.cgroup_of(child), "no spare was taken")
    new, spare = (cluster.exec(it, SURROUNDINGS).ok().out for it in (family.parent, child))
    promise(spare == new, (spare, new))

    # Neither a sweep nor the host's successor takes its cgroups for a leftover.
    if "overlay" not in limits:
        cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    gone = family.cgroup_of(other)
    cluster.call("pause", other.lease)
    eventually(lambda: not any(top.endswith(gone) for top, _, _ in os.walk("/sys/fs/cgroup")))
    cluster.exec(child, "echo saved > /file").ok()
    cluster.call("pause", child.lease)
    promise(cluster.cli("cat", child.session, "file") == "saved")
    cluster.call("cluster", "kill", "host-0")
    cluster.call("cluster", "restart", "host-0")
    eventually(lambda: not family.spare_cgroups())


@pytest.mark.parametrize("victim", ["init", "shim"])
def test_a_killed_spare_costs_a_lease_nothing(scene: Scene, victim: str) -> None:
    family = Family(scene, "crun", "--network=none")
    oldest = min(family.spare_inits(), key=lambda it: stat_field(it, 22))
    kill_and_await(oldest if victim == "init" else parent_of(oldest))
    child = family.fork()
    promise(family.cluster.exec(child, "echo ran").ok().out == "ran\n")


def test_a_killed_zygote_ends_no_container_and_is_replaced(cluster: Cluster) -> None:
    first = cluster.container()
    cluster.exec(first, "echo kept > /dev/shm/file").ok()
    zygote = parent_of(listening_shim(first))
    assert Path(f"/proc/{zygote}/comm").read_text() == "forklog-zygote\n"
    kill_and_await(zygote)
    second = cluster.container()
    promise(cluster.exec(first, "cat /dev/shm/file").ok().out == "kept\n")
    promise(cluster.exec(second, "ls /dev/shm").ok().out == "")
