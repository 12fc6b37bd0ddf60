"""The model agrees with an ordinary file system, and records survive a power loss."""

from contextlib import closing
from pathlib import Path
from random import Random

import pytest

from checker import steps
from checker.files import Directory
from checker.model import BLOCK, GARBAGE, Step, Tree, apply, decode, encode
from checker.record import Planned, Recorder, Saved, load


@pytest.mark.parametrize("seed", range(3))
def test_steps_do_to_the_model_what_they_do_to_a_directory(seed: int, tmp_path: Path) -> None:
    for directory in steps.DIRECTORIES:
        (tmp_path / directory).mkdir()
    random = Random(seed)
    tree: Tree = {}
    with closing(Directory(str(tmp_path))) as files:
        for _ in range(20):
            for _ in range(10):
                step = steps.choose(random, tree, steps.PATHS)
                files.take(step)
                tree = apply(tree, step)
            assert files.read() == tree


def test_a_wrong_missing_or_misplaced_byte_is_garbage() -> None:
    data = encode(9, 0, 3)
    assert decode(data) == [[9, 3]]
    for at in range(BLOCK, 2 * BLOCK):
        flipped = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]
        assert decode(flipped) == [[9, 1], [GARBAGE, 1], [9, 1]]
    assert decode(data[:-1]) == [[9, 2], [GARBAGE, 1]]
    assert decode(data[BLOCK:]) == [[GARBAGE, 2]]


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
