"""Processes that race on the files of one mount: `python3 -m checker.racers PATH SEED SECONDS`.

A race leaves a trace only if nothing overwrites it later. So all racers work on one page at a
time, and move on together by the clock. There are three files, and all stay mapped:

- In `LANES` each racer has a sector of every page to itself, and fills it with a count that rises.
  What it must hold is therefore known.
- In `HEAP` every racer writes anywhere in the page, and some are killed as they do.
- `EDGE` is the same, and is also appended to and truncated, so that it ends near the page.

Other racers make, move and remove names in `NAMES`, and are killed too. One more counts up, each
time with a store to `STORED` and then a write to `WRITTEN`, so that any position shows their order.

When the racers have stopped, this saves, reads the mount, and prints what it found as JSON.
"""

import ctypes
import errno
import json
import mmap
import os
import resource
import signal
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Any
from zlib import crc32

LANES, HEAP, EDGE, STORED, WRITTEN = FILES = ("lanes", "heap", "edge", "stored", "written")
NAMES = "names"
PAGE, SECTOR, PAGES = mmap.PAGESIZE, 512, 512
SIZE = PAGE * PAGES
WRITERS = ("write", "direct write", "store")
"""The owners of the first sectors of each page of `LANES`."""

_RESIZES = ("append", "truncate", "punch")
_OPERATIONS = (*WRITERS, *_RESIZES, "refused punch", "name change", "kill", "fsync")
_LOST_RACE = (errno.ENOENT, errno.EEXIST)
_NAME_COUNT = PAGES // 4 + 2
_PUNCH_HOLE = 3
_LIBC = ctypes.CDLL(None, use_errno=True)

Step = Callable[[int], None]
"""What a racer does once, given the page that all are on."""


def prepare(path: str) -> None:
    os.mkdir(f"{path}/{NAMES}")
    for name, size in {LANES: SIZE, HEAP: SIZE, EDGE: 0, STORED: 8, WRITTEN: 8}.items():
        Path(path, name).write_bytes(b"\1" * size if name == HEAP else bytes(size))


def summary(path: str) -> dict[str, list[int]]:
    """Each file's mtime, mode, size and links, and a checksum of each of its pages."""
    found: dict[str, list[int]] = {}
    listed = {f"{NAMES}/{name}" for name in os.listdir(f"{path}/{NAMES}")}
    # The kernel answers a lookup and a listing from different caches.
    asked = {f"{NAMES}/{number}" for number in range(_NAME_COUNT)}
    for name in (*FILES, *(listed | asked)):
        try:
            about, data = os.stat(f"{path}/{name}"), Path(path, name).read_bytes()
        except FileNotFoundError:
            if name in listed:
                found[name] = []
            continue
        pages = (crc32(data[at : at + PAGE]) for at in range(0, len(data), PAGE))
        found[name] = [about.st_mtime_ns, about.st_mode, about.st_size, about.st_nlink, *pages]
    return found | {NAMES: [crc32(name.encode()) for name in sorted(listed)]}


def counts(lanes: bytes) -> list[int]:
    """The lowest byte of each owned sector, page by page."""
    starts = (page * PAGE + lane * SECTOR for page in range(PAGES) for lane in range(len(WRITERS)))
    return [min(lanes[start : start + SECTOR], default=0) for start in starts]


class Race:
    def __init__(self, path: str, seed: str) -> None:
        self._path, self._seed, self._random = path, seed, Random(seed)
        self._began = self._seconds = 0.0
        # An anonymous mapping is shared with the racers, unless it is private.
        self._written = mmap.mmap(-1, PAGES * len(WRITERS))
        self._saved = mmap.mmap(-1, len(self._written))
        self._done = memoryview(mmap.mmap(-1, 8 * len(_OPERATIONS))).cast("q")
        self._aligned = memoryview(mmap.mmap(-1, PAGE, mmap.MAP_PRIVATE))
        self._scratch = -1

    def _open(self) -> None:
        self._root = os.open(self._path, os.O_RDONLY)

        def opened(flags: int) -> dict[str, int]:
            return {name: os.open(f"{self._path}/{name}", os.O_RDWR | flags) for name in FILES}

        self._files, self._direct, self._appending = map(opened, (0, os.O_DIRECT, os.O_APPEND))
        self._names = os.open(f"{self._path}/{NAMES}", os.O_RDONLY)

    def _map(self) -> None:
        os.ftruncate(self._files[EDGE], SIZE)
        self._mapped = {name: memoryview(mmap.mmap(self._files[name], 0)) for name in FILES}
        os.ftruncate(self._files[EDGE], 0)

    def _page(self) -> int:
        return int((time.monotonic() - self._began) / self._seconds * PAGES)

    def _count(self, operation: str) -> None:
        self._done[_OPERATIONS.index(operation)] += 1

    def _put(self, how: str, name: str, offset: int, data: bytes) -> None:
        if how == "store":
            self._store(name, offset, data)
        elif how == "direct write":
            self._aligned[: len(data)] = data
            _write_all(self._direct[name], self._aligned[: len(data)], offset)
        else:
            _write_all(self._files[name], data, offset)

    def _store(self, name: str, offset: int, data: bytes) -> None:
        part = self._mapped[name][offset : offset + len(data)]
        if name != EDGE:
            part[:] = data[: len(part)]
            return
        # The kernel does the copy, so that a page past the end gives EFAULT and not SIGBUS.
        os.pwrite(self._scratch, data, 0)
        try:
            os.preadv(self._scratch, [part], 0)
        except OSError as error:
            if error.errno != errno.EFAULT:
                raise

    def _scribble(self, how: str, page: int) -> None:
        """Writes from somewhere in the page, and sometimes on into the next."""
        random, unit = self._random, SECTOR if how == "direct write" else 1
        length = random.choice([SECTOR, PAGE]) if unit > 1 else random.choice([1, 7, 100, PAGE])
        offset = page * PAGE + random.choice([0, random.randrange(0, PAGE, unit)])
        self._put(how, random.choice([HEAP, EDGE]), offset, random.randbytes(length))

    def _writer(self, how: str) -> Step:
        lane = WRITERS.index(how)

        def step(page: int) -> None:
            index = page * len(WRITERS) + lane
            if (count := self._written[index] + 1) < 256:
                self._put(how, LANES, page * PAGE + lane * SECTOR, bytes([count]) * SECTOR)
                self._written[index] = count
            self._scribble(how, page)
            self._count(how)

        return step

    def _resize(self, page: int) -> None:
        random = self._random
        [operation] = random.choices(_RESIZES, [3, 3, 1])
        offset = page * PAGE + random.randrange(2 * PAGE)
        if operation == "append":
            os.write(self._appending[EDGE], random.randbytes(100))
        elif operation == "truncate":
            os.ftruncate(self._files[EDGE], offset)
        else:
            span = map(ctypes.c_long, (random.choice([offset, page * PAGE]), PAGE))
            if _LIBC.fallocate(self._files[HEAP], _PUNCH_HOLE, *span):
                if ctypes.get_errno() != errno.EOPNOTSUPP:
                    raise OSError(ctypes.get_errno(), "the punch failed")
                operation = "refused punch"
        self._count(operation)

    def _change_names(self, page: int) -> None:
        random, names = self._random, self._names
        one, other = (str(page // 4 + offset) for offset in random.sample(range(3), 2))
        try:
            match random.randrange(6):
                case 0:
                    os.rename(one, other, src_dir_fd=names, dst_dir_fd=names)
                case 1:
                    os.link(one, other, src_dir_fd=names, dst_dir_fd=names)
                case 2:
                    os.unlink(one, dir_fd=names)
                case 3:
                    os.chmod(one, random.choice([0o600, 0o640, 0o644]), dir_fd=names)
                case _:
                    flags = os.O_WRONLY | os.O_CREAT | random.choice([os.O_TRUNC, os.O_APPEND])
                    with open(os.open(one, flags, 0o644, dir_fd=names), "wb", 0) as file:
                        file.write(random.randbytes(100))
        except OSError as error:
            if error.errno not in _LOST_RACE:
                raise
        self._count("name change")

    def _store_then_write(self, _: int) -> None:
        stored = self._mapped[STORED].cast("q")
        stored[0] += 1
        _write_all(self._files[WRITTEN], self._mapped[STORED].tobytes(), 0)

    def _kill(self, _: int) -> None:
        steps: list[Step] = [partial(self._scribble, how) for how in WRITERS[:2]]
        victim = self._spawn(self._random.choice([*steps, self._resize, self._change_names]))
        time.sleep(self._random.uniform(0.002, 0.02))
        os.kill(victim, signal.SIGKILL)
        os.waitpid(victim, 0)
        self._count("kill")

    def _save(self, _: int = 0) -> None:
        written = self._written[:]
        os.fsync(self._files[self._random.choice(FILES)])
        self._saved[:] = written
        self._count("fsync")

    def _save_and_rest(self, _: int) -> None:
        self._save()
        time.sleep(self._random.uniform(0, 0.05))

    def _spawn(self, step: Step) -> int:
        """Starts a racer. It exits with the errno that stopped it, or 255 for a bug of ours."""
        seed = f"{self._seed} {self._random.random()}"
        if pid := os.fork():
            return pid
        code = 255
        try:
            self._random, self._scratch = Random(seed), os.memfd_create("store")
            while (page := self._page()) < PAGES:
                step(page)
                time.sleep(self._random.choice([0, 0, 0.0002]))
            code = 0
        except OSError as error:
            code = error.errno or code
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(code)

    def _race(self, seconds: float) -> None:
        self._began, self._seconds = time.monotonic(), seconds
        steps = [*map(self._writer, WRITERS), self._resize, self._kill, self._save_and_rest]
        racers = [
            self._spawn(step) for step in (*steps, self._change_names, self._store_then_write)
        ]
        for code in [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in racers]:
            if code == -signal.SIGBUS:
                raise OSError(errno.EFAULT, "a store failed")
            if code not in (0, *errno.errorcode):
                raise RuntimeError(f"a racer exited with {code}")
            if code:
                raise OSError(code, "a racer failed")

    def run(self, seconds: float) -> dict[str, Any]:
        """`saved` has the counts that some `fsync` covered, even if the mount then failed."""
        found: dict[str, Any] = {}
        doing = "enter"
        try:
            self._open()
            doing = "race"
            self._map()
            self._race(seconds)
            doing = "fsync"
            self._save()
            doing = "read"
            # Paths lead elsewhere once the mount has gone, and a descriptor does not.
            found["shown"] = summary(f"/proc/self/fd/{self._root}")
        except OSError as error:
            found["failure"] = [doing, errno.errorcode[error.errno or 0]]
            # A save that is granted after a failure has to be as good as any other.
            if doing != "enter":
                with suppress(OSError):
                    self._save()
        operations = dict(zip(_OPERATIONS, self._done, strict=True))
        return found | {"saved": list(self._saved[:]), "operations": operations}


def _write_all(file: int, data: bytes | memoryview, offset: int) -> None:
    done = 0
    while done < len(data):
        done += os.pwrite(file, data[done:], offset + done)


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    print(json.dumps(Race(sys.argv[1], sys.argv[2]).run(float(sys.argv[3]))))
