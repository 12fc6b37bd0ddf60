"""An archive has a directory as it was at one moment, or is never finished."""

import io
import mmap
import os
import tarfile

import pytest

import forklog
from forklog._archives import PART_BYTES, pack


def test_a_file_that_changes_after_it_was_read_fails_the_import(tmp_path):
    (tmp_path / "app.db").write_text("old")
    (tmp_path / "large").write_bytes(bytes(4 * PART_BYTES))
    parts = pack(tmp_path)
    assert b"old" in next(parts)
    (tmp_path / "app.db").write_text("checkpointed")
    with pytest.raises(forklog.Invalid, match=r"app\.db"):
        list(parts)


def test_a_symlink_that_is_replaced_fails_the_import(tmp_path):
    (tmp_path / "current").symlink_to("old")
    (tmp_path / "large").write_bytes(bytes(4 * PART_BYTES))
    parts = pack(tmp_path)
    assert b"old" in next(parts)
    (tmp_path / "next").symlink_to("new")
    (tmp_path / "next").replace(tmp_path / "current")
    with pytest.raises(forklog.Invalid, match="current"):
        list(parts)


def test_a_write_through_a_mapping_fails_the_import(tmp_path):
    (tmp_path / "mapped").write_bytes(bytes(4 * PART_BYTES))
    with (tmp_path / "mapped").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = mapping[-1] = 1
        parts = pack(tmp_path)
        next(parts)
        mapping[0] = mapping[-1] = 2
        with pytest.raises(forklog.Invalid, match="mapped"):
            list(parts)


@pytest.mark.parametrize("size", [0, 1, PART_BYTES, 64 * PART_BYTES + 1])
def test_a_still_file_comes_whole(tmp_path, size):
    (tmp_path / "file").write_bytes(data := os.urandom(size))
    with tarfile.open(fileobj=io.BytesIO(b"".join(pack(tmp_path)))) as archive:
        assert archive.extractfile("file").read() == data
