"""The model of the counter is held to the real program, and the check to false records."""

import subprocess
from pathlib import Path

from .. import counter
from ..history import History
from ..record import Recovered, Told
from ..sealed_checks import SEALED_SUFFIX, gates, told_by


def _counted(root: Path, script: str) -> dict[str, bytes]:
    for name, data in counter.image().items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(data or b"")
    program = counter.STEP.replace(f"/{counter.TOP}", counter.TOP).replace("/noise", "../noise")
    subprocess.run(["busybox", "sh", "-c", program + script], cwd=root, check=True)
    return counter.in_directory(root)


def test_only_a_prefix_of_the_operations_is_a_state(tmp_path: Path) -> None:
    earlier = _counted(tmp_path / "earlier", "for n in $(seq 69); do step $n; done")
    files = _counted(tmp_path / "later", "for n in $(seq 70); do step $n; done")
    assert [counter.steps_in(it) for it in (earlier, files)] == [69, 70]
    assert counter.steps_in(earlier | {"slot-0": files["slot-0"]}) == 69
    assert counter.steps_in(earlier | {"table": files["table"]}) is None
    assert counter.steps_in(files | {"slot-0": earlier["slot-0"]}) is None
    assert counter.steps_in(files | {"mark-69": b""}) is None


def _broken(steps: int | None, told: int) -> list[str]:
    history = History([Recovered("l", "s@1", 2, steps, {}), Told("l", "get", told)])
    return [verdict.promise for verdict in gates(history) if not verdict.kept]


def test_a_step_that_was_told_or_found_earlier_must_be_there() -> None:
    assert _broken(4, 4) == []
    assert _broken(3, 4) == [told_by("get")]
    assert _broken(1, 1) == [SEALED_SUFFIX]
    assert _broken(None, 4) == [SEALED_SUFFIX, told_by("get")]
