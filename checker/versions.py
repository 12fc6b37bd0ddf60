"""The scene in which `get` reads a file that a program keeps replacing or overwriting.

Each block of the file has the number of the version that wrote it.
"""

import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count, groupby
from pathlib import Path
from random import Random
from threading import Event

import forklog

from .client import HUNG_SECONDS
from .record import Got
from .sessions import Sessions

BLOCKS = 400
_BLOCK_BYTES = 4096
_GETS = 6


def _version(number: int) -> bytes:
    return number.to_bytes(8) * (BLOCKS * _BLOCK_BYTES // 8)


def _runs(data: bytes) -> list[list[int]]:
    """The versions in order, each with its number of blocks. A damaged block is version -1."""
    blocks = (data[at : at + _BLOCK_BYTES] for at in range(0, len(data), _BLOCK_BYTES))
    numbers = (int.from_bytes(b[:8]) if b == b[:8] * (_BLOCK_BYTES // 8) else -1 for b in blocks)
    return [[number, len(list(run))] for number, run in groupby(numbers)]


class Versions:
    def __init__(self, sessions: Sessions, random: Random) -> None:
        self._sessions = sessions.unmodelled()
        self._random = random
        self._sdk = forklog.Client(timeout=3)
        self._base: str | None = None

    def play(self) -> None:
        sessions = self._sessions
        sessions.discard_private()
        self._base = self._base or sessions.import_base(self._random, 4)
        holder = sessions.mount(sessions.create(self._base, sessions.private))
        in_place, over = self._random.random() < 0.5, Event()
        file = Path(holder.path, "versions")
        file.write_bytes(_version(0))
        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(_rewrite, file, in_place, Random(self._random.random()), over)
            try:
                for _ in range(_GETS):
                    way = self._random.choice([self._by_command, self._by_sdk])
                    if (data := way(holder.lease)) is not None:
                        sessions.record(Got(holder.lease, in_place, _runs(data)))
            finally:
                over.set()
            writer.result()
        holder.pause()

    def _by_command(self, lease: str) -> bytes | None:
        with tempfile.TemporaryDirectory() as directory:
            got = Path(directory, "got")
            command = [
                self._sessions.client.binary,
                "--timeout=3",
                "get",
                lease,
                "versions",
                str(got),
            ]
            subprocess.run(command, capture_output=True, timeout=HUNG_SECONDS, check=False)
            # A call that fails must leave no file, so whatever is there is judged.
            return got.read_bytes() if got.exists() else None

    def _by_sdk(self, lease: str) -> bytes | None:
        with suppress(forklog.ForklogError):
            return self._sdk.read_file(lease, "versions")
        return None


def _rewrite(file: Path, in_place: bool, random: Random, over: Event) -> None:
    written = file if in_place else file.with_suffix(".new")
    for number in count(1):
        with open(os.open(written, os.O_WRONLY | os.O_CREAT), "wb") as output:
            output.write(_version(number))
        written.replace(file)
        if over.wait(random.choice([0, 0.01, 0.03, 0.2])):
            return
