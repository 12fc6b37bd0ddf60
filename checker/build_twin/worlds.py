"""The two places where a history runs: sessions of a cluster, and plain directories with git."""

import os
import shutil
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from ..client import HUNG_SECONDS
from ..local_cluster import Cluster

Point = tuple[str, int]
"""A session and a position."""

# The pause lets a coarse clock tell two steps apart, as it would for a person.
_BETWEEN_STEPS = "\nsleep 0.012\n"
_COMMIT = "git commit -qam work --allow-empty"


def _run(command: Sequence[str | Path], variables: Mapping[str, str], cwd: Path) -> str:
    done = subprocess.run(
        command,
        env=variables,
        cwd=cwd,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=HUNG_SECONDS,
        check=False,
    )
    if done.returncode:
        raise RuntimeError(f"{command} gave {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout


def _shell(steps: Sequence[str]) -> list[str]:
    return ["bash", "-ec", _BETWEEN_STEPS.join(["", *steps, ""])]


class Sessions:
    def __init__(self, cluster: Cluster, variables: Mapping[str, str]) -> None:
        self._cluster, self._variables = cluster, variables

    def create(self, base: str) -> str:
        return str(self._cluster.call("create", base)["session"])

    def fork(self, parent: str) -> str:
        return str(self._cluster.call("fork", parent)["children"][0])

    def run(self, session: str, steps: Sequence[str]) -> str:
        command = [self._cluster.binary, "run", session, "--share-net", "--", *_shell(steps)]
        return _run(command, self._variables, Path("/"))

    def merge(self, source: str, target: str) -> Point | None:
        """It is `None` for conflicts."""
        answer = self._cluster.call("merge", source, "--into", target, "--preset=code")
        return (target, answer["position"]) if answer["applied"] else None

    def run_in_copy(self, point: Point, steps: Sequence[str]) -> str:
        return self.run(self.fork(f"{point[0]}@{point[1]}"), steps)


class Directories:
    """Each is a clone, and is moved to one path while it runs, since tools record their paths."""

    def __init__(self, top: Path, variables: Mapping[str, str]) -> None:
        self._top, self._variables = top, variables
        self._count = 1
        (top / "0").mkdir()

    def fork(self, parent: int) -> None:
        """It commits first, so that git merges against the same ancestor as forklog."""
        self.run(parent, [_COMMIT])
        self._copy(parent, str(self._count))
        self._count += 1

    def run(self, clone: int | str, steps: Sequence[str]) -> str:
        home, here = self._top / str(clone), self._top / "workspace"
        os.rename(home, here)
        try:
            return _run(_shell(steps), self._variables, here)
        finally:
            os.rename(here, home)

    def merge(self, source: int, target: int, in_source: bool) -> None:
        """Merges in the target's directory, or in a copy of the source's that then replaces it."""
        for clone in (source, target):
            self.run(clone, [_COMMIT])
        self._copy(source if in_source else target, "merged")
        other = self._top / str(target if in_source else source)
        # Forklog has found no conflict, so one here comes from an earlier difference.
        merge = "git merge -q --no-edit -X ours FETCH_HEAD || git commit -qam merge"
        self.run("merged", [f"git fetch -q {other} HEAD", merge])
        shutil.rmtree(self._top / str(target))
        os.rename(self._top / "merged", self._top / str(target))

    def run_in_copy(self, clone: int, steps: Sequence[str]) -> str:
        self._copy(clone, "copy")
        try:
            return self.run("copy", steps)
        finally:
            shutil.rmtree(self._top / "copy")

    def _copy(self, clone: int, name: str) -> None:
        _run(["cp", "-a", str(clone), name], self._variables, self._top)
