"""Finds the processes of a test's own command among the machine's."""

import os
import selectors
import signal
import socket
import struct
import subprocess
import uuid
from pathlib import Path

from rig import PATIENCE

from .cluster import Cluster, Mount


class Marked:
    """A shell script whose processes, subshells included, can be told from all others."""

    def __init__(self, script: str) -> None:
        self._mark = uuid.uuid4().hex
        self.words = ["--", "sh", "-c", script, self._mark]

    def pids(self) -> list[int]:
        found = subprocess.run(["pgrep", "-f", f"^sh -c .* {self._mark}$"], capture_output=True)
        return [int(pid) for pid in found.stdout.split()]


def line_to_shim(pid: int) -> list[int]:
    """A process of a container and its ancestors, of which the last is the lease's shim."""
    assert pid > 1, "the process has no shim"
    name, _, rest = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
    return [pid] if name.endswith("(forklog-shim") else [pid, *line_to_shim(int(rest.split()[1]))]


def shim_of(cluster: Cluster, mount: Mount) -> int:
    probe = Marked("echo; read line; :")
    caller = cluster.start("exec", mount.lease, *probe.words, stdin=subprocess.PIPE)
    assert caller.stdout and caller.stdout.readline()
    shim = line_to_shim(probe.pids()[0])[-1]
    caller.communicate()
    return shim


def listening_shim(mount: Mount) -> int:
    """As `shim_of`, but it runs no command, and works under gVisor too."""
    # The whole path may be too long for a socket's address.
    path = os.open(mount.path.parents[1] / ".sandboxes" / mount.lease / "shim", os.O_PATH)
    with socket.socket(socket.AF_UNIX) as own:
        own.connect(f"/proc/self/fd/{path}")
        os.close(path)
        return struct.unpack("3i", own.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]


def child_of(parent: int, start: str) -> int:
    """The one whose command line has this start."""
    return int(subprocess.check_output(["pgrep", f"--parent={parent}", "-f", f"^{start}"]))


def kill_and_await(pid: int, fatal: signal.Signals = signal.SIGKILL) -> None:
    process = os.pidfd_open(pid)
    os.kill(pid, fatal)
    with selectors.DefaultSelector() as exits:
        exits.register(process, selectors.EVENT_READ)
        assert exits.select(PATIENCE)
    os.close(process)
