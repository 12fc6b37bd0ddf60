"""Deleting gives room back once the file is closed."""

import errno
import tempfile
import time
from contextlib import suppress

from harness import Scene, promise


def test_a_removed_file_makes_room_for_the_next(scene: Scene) -> None:
    """The kernel orders the requests, so the race is run many times and cannot be forced."""
    file, refusals = scene.up("--host-arg=--quota-mib=1").resume().path / "next", 0
    for _ in range(1500):
        try:
            file.write_bytes(b"x" * 700_000)
        except OSError:
            refusals += 1
        file.unlink()
    promise(refusals == 0, refusals)


def test_an_open_removed_file_delays_only_one_refusal(scene: Scene) -> None:
    top, tries = scene.up("--host-arg=--quota-mib=1").resume().path, 30
    with (top / "removed").open("wb"), (top / "large").open("wb", buffering=0) as large:
        (top / "removed").unlink()
        began, refusals = time.monotonic(), 0
        while refusals < tries:
            try:
                large.write(b"x" * 100_000)
            except OSError as error:
                assert error.errno == errno.EDQUOT
                refusals += 1
        # Waiting each time would take a second for each.
        promise(time.monotonic() - began < tries / 2)


def test_closing_a_removed_file_makes_room_even_after_a_refusal(scene: Scene) -> None:
    top = scene.up("--host-arg=--quota-mib=1").resume().path
    with (top / "log").open("wb", buffering=0) as log:
        for _ in range(15):
            with tempfile.TemporaryFile(dir=top, buffering=0) as file, suppress(OSError):
                while file.write(b"x" * 4096):
                    pass
            log.write(b"x" * 8192)
