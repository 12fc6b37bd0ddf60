"""Races pass on a local disk, and the rules catch a fork that is not what the mount showed."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from checker import racers
from checker.checks import RACING, STORE_ORDER
from checker.commands import GIT_STATUS
from checker.racing import EQUALS_MOUNT
from checker.record import Compared, Overloaded, Raced, Saved
from checker.report import recovers
from checker.tests.histories import broken


def test_a_copy_of_raced_files_passes_until_one_byte_is_lost(tmp_path: Path) -> None:
    racers.prepare(str(tmp_path))
    # A local disk does not keep direct writes and mappings in step, so none is direct here.
    program = (
        "import os, runpy; os.O_DIRECT = 0; runpy.run_module('checker.racers', {}, '__main__')"
    )
    command = [sys.executable, "-c", program, str(tmp_path), "1", "2"]
    found = json.loads(subprocess.check_output(command))
    assert "failure" not in found

    def judged(lanes: bytes) -> set[str]:
        file = tmp_path / racers.LANES
        mtime = file.stat().st_mtime_ns
        file.write_bytes(lanes)
        os.utime(file, ns=(mtime, mtime))
        forked = racers.summary(str(tmp_path))
        raced = Raced("l1", found["operations"], found["saved"], racers.counts(lanes))
        return broken(raced, Compared(EQUALS_MOUNT, "l1", found["shown"], forked))

    lanes = (tmp_path / racers.LANES).read_bytes()
    assert judged(lanes) == set()
    end = len(lanes.rstrip(b"\0"))
    assert judged(lanes[: end - 1] + b"\0" + lanes[end:]) == {RACING, EQUALS_MOUNT}
    assert judged(lanes[:-1] + b"!") == {EQUALS_MOUNT}


def test_a_fork_may_have_more_than_was_saved() -> None:
    assert broken(Raced("l1", {}, saved=[1, 2, 0], kept=[1, 3, 1])) == set()
    assert broken(Raced("l1", {}, saved=[1, 2, 0], kept=[2, 1, 1])) == {RACING}


def test_no_position_has_a_write_without_the_store_before_it() -> None:
    assert broken(Raced("l1", {}, [], [], {"1": [5, 5], "2": [9, 8]})) == set()
    assert broken(Raced("l1", {}, [], [], {"1": [4, 5]})) == {STORE_ORDER}
    assert broken(Raced("l1", {}, [], [], {"1": [7, 5]})) == {STORE_ORDER}


@pytest.mark.parametrize("found", [{}, {"a": ["0"]}, {"a": ["1", "M x"]}, {"a": ["0", "M x", "?"]}])
def test_two_views_must_be_the_same_to_the_last_line(found: dict[str, list[str]]) -> None:
    expected = {"a": ["0", "M x"]}
    assert broken(Compared(GIT_STATUS, "l1", expected, expected)) == set()
    assert broken(Compared(GIT_STATUS, "l1", expected, found)) == {GIT_STATUS}


def test_saves_must_go_on_through_an_overload_and_pick_up_after_it() -> None:
    def judged(*quarters: int) -> bool:
        times = [10 * quarter + 5 for quarter, count in enumerate(quarters) for _ in range(count)]
        return recovers(Overloaded(10, at=30), [Saved("l1", "fsync", 1, at=at) for at in times])

    assert judged(100, 3, 3, 60)
    assert not judged(100, 3, 0, 60)
    assert not judged(100, 3, 3, 5)
