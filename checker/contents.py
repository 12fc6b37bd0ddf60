"""A file's bytes as runs of tags, so that a few numbers record it with no byte left unchecked.

Every write fills its range with bytes that depend only on the write's tag and on their place in
the file. Files named `*.log` are written by the byte, and all others by the block.
"""

import random
import re
import struct
from itertools import groupby
from typing import Protocol

ZEROS = 0
GARBAGE = -1

Runs = list[list[int]]
"""`[tag, length]` pairs, with lengths in the units of the file's code."""

_NOISE = random.Random(0).randbytes(1 << 22)


class Code(Protocol):
    unit: int
    tags: range

    def encode(self, tag: int, offset: int, length: int) -> bytes: ...

    def decode(self, data: bytes) -> Runs:
        """Names each unit by its tag, or as `GARBAGE` if no write could have put it there."""


class _Blocks:
    unit = 512
    tags = range(1, 1 << 48)
    _HEADER = struct.Struct("<QQ")
    _FILLER = unit - _HEADER.size

    def _block(self, tag: int, place: int) -> bytes:
        if tag == ZEROS:
            return bytes(self.unit)
        start = (tag + place * 2_654_435_761) % (len(_NOISE) - self._FILLER)
        return self._HEADER.pack(tag, place) + _NOISE[start : start + self._FILLER]

    def encode(self, tag: int, offset: int, length: int) -> bytes:
        return b"".join(self._block(tag, place) for place in range(offset, offset + length))

    def decode(self, data: bytes) -> Runs:
        tags = []
        for place, start in enumerate(range(0, len(data), self.unit)):
            block = data[start : start + self.unit]
            tag = int.from_bytes(block[:8], "little")
            tags.append(tag if block == self._block(tag, place) else GARBAGE)
        return [[tag, sum(1 for _ in run)] for tag, run in groupby(tags)]


class _Bytes:
    """A byte is its tag XOR seven bits of noise. The top bit tells it from a hole."""

    unit = 1
    tags = range(128, 256)

    def encode(self, tag: int, offset: int, length: int) -> bytes:
        return bytes(tag ^ (noise & 127) for noise in _NOISE[offset : offset + length])

    def decode(self, data: bytes) -> Runs:
        tags = bytes(
            byte ^ (_NOISE[place] & 127) if byte > 127 else byte for place, byte in enumerate(data)
        )
        runs = (match[0] for match in re.finditer(rb"(?s)(.)\1*", tags))
        return joined([[GARBAGE if 0 < run[0] < 128 else run[0], len(run)] for run in runs])


BLOCKS: Code = _Blocks()
BYTES: Code = _Bytes()


def code_of(path: str) -> Code:
    return BYTES if path.endswith(".log") else BLOCKS


def size(runs: Runs) -> int:
    return sum(length for _, length in runs)


def part(runs: Runs, start: int, end: int) -> Runs:
    """Units `start` to `end`, with zeros past the end of the file."""
    found, at = [], 0
    for tag, length in [*runs, [ZEROS, end]]:
        overlap = min(at + length, end) - max(at, start)
        if overlap > 0:
            found.append([tag, overlap])
        at += length
    return joined(found)


def joined(runs: Runs) -> Runs:
    return [[tag, size(list(group))] for tag, group in groupby(runs, key=lambda run: run[0])]


def overwritten(runs: Runs, tag: int, offset: int, length: int) -> Runs:
    if offset == size(runs):
        return runs[:-1] + joined([*runs[-1:], [tag, length]])
    return joined([*part(runs, 0, offset), [tag, length], *part(runs, offset + length, size(runs))])
