"""Leases on an overlay, and what their host's own user can see of them."""

import fcntl
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster, Mount
from harness.processes import listening_shim

ON_OVERLAY = ["--sealed", "--file-system=overlay"]
FREEZE = 0xC004_5877


def resume(cluster: Cluster, session: str, *flags: str, host: str = "host-0") -> Mount:
    """Its container is running when this returns, and is known to be on an overlay."""
    lease = cluster.call("resume", session, f"--host={host}", *flags)["lease"]
    mount = Mount(session, lease, cluster.directory / "mounts" / host / lease / "files")
    assert root_type(cluster, mount) == "overlay"
    return mount


def start(cluster: Cluster, script: str = "", *limits: str) -> Mount:
    """A lease of a new image, which `script` helps to make."""
    return resume(cluster, cluster.create(cluster.image(script), *ON_OVERLAY, *limits))


def root_type(cluster: Cluster, mount: Mount) -> str:
    return out(cluster, mount, "awk '$2 == \"/\" { print $3 }' /proc/mounts").strip()


def out(cluster: Cluster, mount: Mount, script: str, *flags: str) -> str:
    return cluster.exec(mount, script, *flags).ok().out


def background(cluster: Cluster, mount: Mount, script: str) -> subprocess.Popen:
    """Starts a command, and returns once it has printed a line."""
    words = ["exec", mount.lease, "--", "sh", "-c", script]
    caller = cluster.start(*words, stdin=subprocess.PIPE)
    assert caller.stdout and caller.stdout.readline()
    return caller


def compiled(source: str) -> str:
    """A script for an image, which gives it this C program as `/program`."""
    return f"cc -static -x c -o program - <<'END'\n{source}\nEND"


@dataclass
class Disk:
    """The disk of a lease's upper layer."""

    shim: int
    device: Path
    file: str

    @classmethod
    def of(cls, mount: Mount) -> "Disk":
        shim = listening_shim(mount)
        number = os.stat(f"/proc/{shim}/root/tmp/disk").st_dev
        device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}")
        return cls(shim, device, (device / "loop/backing_file").read_text())

    @property
    def upper(self) -> Path:
        return Path(f"/proc/{self.shim}/root/tmp/disk/upper")

    def written_sectors(self) -> int:
        return int((self.device / "stat").read_text().split()[6])

    def is_freed(self) -> bool:
        try:
            return (self.device / "loop/backing_file").read_text() != self.file
        except OSError:
            return True

    def freeze(self) -> None:
        """Leaves it as a host does that dies in a cut."""
        top = os.open(self.upper, os.O_DIRECTORY)
        try:
            fcntl.ioctl(top, FREEZE, 0)
        finally:
            os.close(top)
