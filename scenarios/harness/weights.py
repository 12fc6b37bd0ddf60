"""Shares out the cores by cgroup weights, which cost nothing while some core is idle.

As a program, `weights.py WEIGHT COMMAND...` runs the command with that weight.
"""

import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

TOP = Path("/sys/fs/cgroup")


def own_cgroup(controller: str) -> tuple[Path, bool]:
    """Returns this process's cgroup, and whether that is of version 1."""
    lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().split()]
    own = {name: path.lstrip("/") for _, names, path in lines for name in names.split(",")}
    is_v1 = controller in own
    return (TOP / controller / own[controller] if is_v1 else TOP / own[""]), is_v1


def new_cgroup(controller: str) -> tuple[Path, bool]:
    """Makes one with no limit yet, and also says whether it is of version 1."""
    own, is_v1 = own_cgroup(controller)
    # In version 2, a cgroup that has processes can give no limits to its children.
    parent = own if is_v1 or own == TOP else own.parent
    if not is_v1:
        (parent / "cgroup.subtree_control").write_text(f"+{controller}")
    group = Path(tempfile.mkdtemp(prefix="scenario-", dir=parent))
    group.chmod(0o755)
    return group, is_v1


def set_weight(group: Path, weight: int) -> None:
    """A busy thread outside the group weighs 1, and version 2 allows up to 100."""
    if (shares := group / "cpu.shares").exists():
        shares.write_text(str(weight * 1024))
    else:
        (group / "cpu.weight").write_text(str(weight * 100))


@contextmanager
def inside(group: Path) -> Iterator[None]:
    """This process, and all that it starts meanwhile, run in the new cpu cgroup."""
    own, is_v1 = own_cgroup("cpu")
    if not is_v1:
        # The process leaves its cgroup for every controller, so its limit on memory comes along.
        if (limit := own / "memory.max").exists():
            (group / limit.name).write_text(limit.read_text())
        # Containers lie beside their host's cgroup, so that must be one level further down.
        names = (group / "cgroup.controllers").read_text().split()
        (group / "cgroup.subtree_control").write_text(" ".join(f"+{it}" for it in names))
        group /= "processes"
        group.mkdir()
    (group / "cgroup.procs").write_text("0")
    try:
        yield
    finally:
        (own / "cgroup.procs").write_text("0")


def main(weight: int, command: list[str]) -> int:
    from janitor import await_removal, empty_cgroup

    # Ctrl-C reaches the command too, and the cgroup can be removed only once that has ended.
    signal.signal(signal.SIGINT, lambda *_: None)
    group, _ = new_cgroup("cpu")
    try:
        set_weight(group, weight)
        with inside(group):
            return subprocess.call(command)
    finally:
        await_removal(lambda: empty_cgroup(group))


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), sys.argv[2:]))
