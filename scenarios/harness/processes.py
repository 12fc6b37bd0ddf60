"""Finds the processes of a test's own command among the machine's."""

import subprocess
import uuid
from pathlib import Path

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
