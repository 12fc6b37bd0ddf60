"""The only ways in which forklog may differ from Docker: those that its manual lists."""

from dataclasses import dataclass
from pathlib import Path

from .catalogue import LIMITS
from .command import Result, exited
from .docker_spec import IS_CGROUP_V2

MANUAL = Path(__file__).parents[2] / "docs/containers.md"


@dataclass(frozen=True)
class Listed:
    words: str
    """How the manual says it. A test holds the manual to this."""
    result: Result
    """What forklog must then give, if it does not give Docker's result."""


def _as_in_a_shell(code: int) -> Listed:
    return Listed("exits 126 or 127, as in a shell", Result(exited(code)))


def _prints(words: str, text: str) -> Listed:
    return Listed(words, Result(exited(0), text.encode()))


def _bounded_tmpfs(flags: str, mode: str = "") -> Listed:
    # Some kernels give every tmpfs this option.
    wide = ",inode64" * (",inode64" in Path("/proc/mounts").read_text())
    options = f"{flags},size=65536k,nr_inodes={LIMITS.memory_bytes >> 14}{mode}{wide}"
    return _prints("one for each 16 KiB of its memory", f"tmpfs  {options}\n")


_NO_MARKS = b"ls: cannot access '/.dockerenv': No such file or directory\n"
_NO_PROGRAMS = ("no-shebang", "damaged", "empty", "loop")
_VARIABLES = "FORKLOG_LEASE\nFORKLOG_SESSION\nFORKLOG_WORKSPACE\n"
# Version 1 of cgroups limits memory and swap together.
_NO_SWAP = _prints("no swap", f"{0 if IS_CGROUP_V2 else LIMITS.memory_bytes}\n")

LISTED = {
    "the limit on swap": _NO_SWAP,
    "its own cgroup's limit on swap": _NO_SWAP,
    "Docker's marks": Listed("only if the image has them", Result(exited(1), b"", _NO_MARKS)),
    "forklog's variables": _prints("also `FORKLOG_LEASE`, `FORKLOG_SESSION` and", _VARIABLES),
    "the priority for the memory killer": _prints("the priority for the memory killer", "500\n"),
    "the mount /dev": _bounded_tmpfs("rw,nosuid", ",mode=755"),
    "the mount /dev/shm": _bounded_tmpfs("rw,nosuid,nodev,noexec,relatime"),
    "core dumps": _prints("off, until `ulimit -c`", "0\n"),
    **{f"starting /opt/bin/{it}": _as_in_a_shell(127) for it in ("no-interpreter", "crlf")},
    **{f"starting /opt/bin/{it}": _as_in_a_shell(126) for it in _NO_PROGRAMS},
    "a program of root's": _as_in_a_shell(126),
    "not executable, on the path": _as_in_a_shell(126),
}
"""By the name of the command that shows each."""
