"""A program that counts in files, and a model of what it has left after each of its operations.

A sealed lease has no path, so the checker cannot take steps in it as it does in a mount. This
program takes them inside the container. Each step has several operations, on the image's files and
on new ones. A step can be begun again after a crash, since no operation undoes a later one.
"""

import io
import tarfile
from pathlib import Path
from random import Random

from .images import Files, Layer

TOP = "work"
SYNCS = ("sync log", "sync -d log", "sync -f log", "sync .", "dd of=log conv=fsync,notrunc count=0")
"""Each saves the whole workspace, whichever file it names."""

_SLOTS, _CELLS, _OPERATIONS = 5, 64, 6
_SIZES = (300_000, 200_000, 10, 400_000)
"""The large ones need a pack, so their save outlasts any call that asks the store only once."""
_NOISE = Random(0).randbytes(500_000)
_UNFINISHED = "new"
"""The only file that may hold part of a write."""

STEP = f"""set -e; cd /{TOP}
step() {{
    set -- $1 {" ".join(map(str, _SIZES))}; eval size=\\${{$(($1 % {len(_SIZES)} + 2))}}
    {{ echo $1; tail -c +$(($1 % 1000 + 1)) /noise | head -c $size; }} > {_UNFINISHED}
    mv {_UNFINISHED} slot-$(($1 % {_SLOTS}))
    printf %8d $1 | dd of=table bs=8 seek=$(($1 % {_CELLS})) conv=notrunc status=none
    test -d at-$1 || mv at-* at-$1
    : > mark-$1
    rm -f mark-$(($1 - 1))
    echo $1 >> log
}}
"""


def image() -> Layer:
    return {"noise": _NOISE, **{f"{TOP}/{name}": data for name, data in _after(0, 0).items()}}


def _after(steps: int, operations: int) -> Files:
    """The files after so many whole steps, and so many operations of the next one."""
    slots, cells, moves, marked, unmarked = (steps + (operations > at) for at in range(5))
    files = {"log": "".join(f"{n}\n" for n in range(steps + 1)).encode()}
    for n in range(max(1, slots - _SLOTS + 1), slots + 1):
        noise = _NOISE[n % 1000 :][: _SIZES[n % len(_SIZES)]]
        files[f"slot-{n % _SLOTS}"] = b"%d\n" % n + noise
    table = {n % _CELLS: n for n in range(cells + 1)}
    files["table"] = b"".join(b"%8d" % table.get(cell, 0) for cell in range(_CELLS))
    files[f"at-{moves}/inside"] = b"inside"
    return files | {f"mark-{n}": b"" for n in (marked, unmarked)}


def steps_in(files: Files) -> int | None:
    """How many whole steps left these files, or `None` if no prefix of the operations does."""
    files = {name: data for name, data in files.items() if name != _UNFINISHED}
    steps = files.get("log", b"").count(b"\n") - 1
    return steps if any(files == _after(steps, at) for at in range(_OPERATIONS)) else None


def in_directory(root: Path) -> Files:
    top = root / TOP
    return {str(it.relative_to(top)): it.read_bytes() for it in top.rglob("*") if it.is_file()}


def in_archive(data: bytes) -> Files:
    with tarfile.open(fileobj=io.BytesIO(data)) as archive:
        opened = ((it.name, archive.extractfile(it)) for it in archive)
        return {name.removeprefix("./"): file.read() for name, file in opened if file}
