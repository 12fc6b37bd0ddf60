"""The model agrees with an ordinary file system, and records survive a power loss."""

import os
from contextlib import closing
from itertools import product
from pathlib import Path
from random import Random

import pytest

from checker import steps
from checker.contents import BLOCKS, BYTES, GARBAGE, ZEROS
from checker.files import UMASK, Directory
from checker.model import Step, Tree, apply
from checker.record import Planned, Recorder, Saved, load
from checker.steps import Scope


@pytest.mark.parametrize("scope", [steps.ANYTHING, steps.DIRECTORIES, steps.LOGS])
def test_steps_do_to_the_model_what_they_do_to_a_directory(scope: Scope, tmp_path: Path) -> None:
    os.umask(UMASK)
    random = Random(1)
    tree: Tree = {}
    fixed = [Step("mkdir", directory) for directory in steps.FIXED]
    with closing(Directory(str(tmp_path))) as files:
        for _ in range(60):
            with files.keeping_files_open():
                for _ in range(10):
                    step = fixed.pop(0) if fixed else steps.choose(random, tree, scope)
                    files.take(step)
                    tree = apply(tree, step)
            assert files.read()[0] == tree


def test_a_wrong_link_count_shows(tmp_path: Path) -> None:
    (tmp_path / "inside").mkdir()
    (tmp_path / "inside/a").touch()
    (tmp_path / "outside").hardlink_to(tmp_path / "inside/a")
    with closing(Directory(str(tmp_path / "inside"))) as files:
        assert files.read()[0]["a"].kind == "a file with 2 links"


def test_a_wrong_missing_or_misplaced_block_is_garbage() -> None:
    data, unit = BLOCKS.encode(9, 0, 3), BLOCKS.unit
    assert BLOCKS.decode(data) == [[9, 3]]
    for at in range(unit, 2 * unit):
        flipped = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
        assert BLOCKS.decode(flipped) == [[9, 1], [GARBAGE, 1], [9, 1]]
    assert BLOCKS.decode(data[:-1]) == [[9, 2], [GARBAGE, 1]]
    assert BLOCKS.decode(data[unit:]) == [[GARBAGE, 2]]


def test_any_change_to_one_byte_of_a_log_shows() -> None:
    data = bytes(2) + BYTES.encode(200, 2, 9)
    assert BYTES.decode(data) == [[ZEROS, 2], [200, 9]]
    assert BYTES.decode(data[:2] + data[3:]) != [[ZEROS, 2], [200, 8]]
    for at, flip in product(range(len(data)), range(1, 256)):
        flipped = data[:at] + bytes([data[at] ^ flip]) + data[at + 1 :]
        assert BYTES.decode(flipped) != BYTES.decode(data)


@pytest.mark.parametrize("torn", [b"", b'{"event":"Sav', b'{"ev\0\0\0\0}\n'])
def test_a_record_is_read_up_to_its_torn_end(torn: bytes, tmp_path: Path) -> None:
    events = [Planned("l1", [Step("create", "a")]), Saved("l1", "fsync", 1)]
    recorder = Recorder(tmp_path, "worker", "clock")
    recorder.add(events[0])
    [path] = tmp_path.iterdir()
    (tmp_path / "earlier copy").mkdir()
    (tmp_path / "earlier copy" / path.name).write_bytes(path.read_bytes())
    recorder.add(events[1])
    path.write_bytes(path.read_bytes() + torn)
    assert load([tmp_path]) == events
