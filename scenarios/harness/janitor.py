"""Removes all that a scene made once its input closes, which happens even if the test is killed.

Its arguments are the forklog program and the scene's directory. Each line of its input names
something more to remove, as JSON.
"""

import fcntl
import json
import os
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

F_GETOWN_EX = 16


def start_of(pid: int) -> int | None:
    """With the id, this tells a process from a later one."""
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])
    return None


class Group:
    """A process group, which can outlive its leader. Once it is empty, another can get its id.

    A file's owner is the group itself and not its id, so the kernel says which of the two it is.
    """

    def __init__(self, leader: int, started: int) -> None:
        self._leader, self._owned = leader, open(__file__, "rb")  # noqa: SIM115
        if start_of(leader) in (started, None):
            with suppress(ProcessLookupError):
                fcntl.fcntl(self._owned, fcntl.F_SETOWN, -leader)

    def has_members(self) -> bool:
        _, owner = struct.unpack("ii", fcntl.fcntl(self._owned, F_GETOWN_EX, bytes(8)))
        return owner != 0

    def signal(self, number: int) -> None:
        if self.has_members():
            with suppress(ProcessLookupError):
                os.killpg(self._leader, number)


def stop_cluster(binary: str, directory: Path, inside: list[str]) -> None:
    nodes = [json.loads(it.read_text()) for it in directory.glob("nodes/*/process.json")]
    words = [*inside, binary, f"--cluster={directory}", "--timeout=5", "cluster", "down"]
    with suppress(subprocess.TimeoutExpired):
        subprocess.run(words, capture_output=True, timeout=60)
    for node in nodes:
        if start_of(node["pid"]) == node["started"]:
            with suppress(ProcessLookupError):
                os.kill(node["pid"], signal.SIGKILL)


def empty_cgroup(top: Path) -> bool:
    for directory, _, _ in os.walk(top, topdown=False):
        with suppress(OSError):
            for pid in Path(directory, "cgroup.procs").read_text().split():
                os.kill(int(pid), signal.SIGKILL)
            os.rmdir(directory)
    return not top.exists()


def remove(directory: Path) -> bool:
    places = [line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines()]
    for place in reversed(places):
        if f"{place}/".startswith(f"{directory}/"):
            subprocess.run(["umount", "--lazy", "--no-canonicalize", place], capture_output=True)
    if subprocess.run(
        ["rm", "-rf", "--one-file-system", directory], capture_output=True
    ).returncode:
        # A host that was killed leaves its mount points immutable.
        unlock = ["find", directory, "-xdev", "-type", "d", "-exec", "chattr", "-i", "{}", "+"]
        subprocess.run(unlock, capture_output=True)
    return not directory.exists()


def await_removal(try_removal: Callable[[], bool]) -> bool:
    """Processes take a moment to die, and keep their cgroups and mounts busy until then."""
    deadline = time.monotonic() + 120
    while not try_removal():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def main(binary: str, directory: Path) -> int:
    notes: list[list] = []
    groups: dict[str, list[Group]] = {"group": [], "service": []}
    for kind, *note in map(json.loads, sys.stdin):
        if kind in groups:
            groups[kind] = [*filter(Group.has_members, groups[kind]), Group(*note)]
        else:
            notes.append([kind, *note])

    def noted(kind: str) -> list[list]:
        return [note[1:] for note in notes if note[0] == kind]

    for group in groups["group"] + groups["service"]:
        group.signal(signal.SIGCONT)
    for group in groups["group"]:
        group.signal(signal.SIGKILL)
    for cluster, inside in reversed(noted("cluster")):
        stop_cluster(binary, Path(cluster), inside)
    for group in groups["service"]:
        group.signal(signal.SIGKILL)
    cgroups = [Path(it) for (it,) in noted("cgroup")]
    return 0 if await_removal(lambda: all([*map(empty_cgroup, cgroups), remove(directory)])) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], Path(sys.argv[2])))
