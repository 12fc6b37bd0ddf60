"""What a workspace should hold: files as runs of tagged blocks, and the steps that change them.

Every write fills its blocks with bytes that depend only on the write's tag and on the block's
place in the file. So a file can be recorded in a few numbers, with no byte left unchecked.
"""

import random
import struct
from itertools import groupby
from typing import NamedTuple

BLOCK = 512
ZEROS = 0
GARBAGE = -1

Runs = list[list[int]]
"""A file's contents, as `[tag, blocks]` pairs."""
Tree = dict[str, Runs]

_HEADER = struct.Struct("<QQ")
_FILLER = BLOCK - _HEADER.size
_NOISE = random.Random(0).randbytes(1 << 22)


class Step(NamedTuple):
    """One system call. `store` is a write through `mmap`. Offsets and sizes count blocks."""

    op: str
    path: str
    offset: int = 0
    blocks: int = 0
    tag: int = ZEROS
    to: str = ""


def _block(tag: int, place: int) -> bytes:
    if tag == ZEROS:
        return bytes(BLOCK)
    start = (tag + place * 2_654_435_761) % (len(_NOISE) - _FILLER)
    return _HEADER.pack(tag, place) + _NOISE[start : start + _FILLER]


def encode(tag: int, offset: int, blocks: int) -> bytes:
    return b"".join(_block(tag, place) for place in range(offset, offset + blocks))


def decode(data: bytes) -> Runs:
    """Names each block by its tag, or as `GARBAGE` if no write could have put it there."""
    tags = []
    for place, start in enumerate(range(0, len(data), BLOCK)):
        block = data[start : start + BLOCK]
        tag = int.from_bytes(block[:8], "little")
        tags.append(tag if block == _block(tag, place) else GARBAGE)
    return [[tag, sum(1 for _ in run)] for tag, run in groupby(tags)]


def size(runs: Runs) -> int:
    return sum(blocks for _, blocks in runs)


def _slice(runs: Runs, start: int, end: int) -> Runs:
    """Blocks `start` to `end`, with zeros past the end of the file."""
    part, at = [], 0
    for tag, blocks in [*runs, [ZEROS, end]]:
        overlap = min(at + blocks, end) - max(at, start)
        if overlap > 0:
            part.append([tag, overlap])
        at += blocks
    return part


def _joined(runs: Runs) -> Runs:
    groups = groupby(runs, key=lambda run: run[0])
    return [[tag, size(list(group))] for tag, group in groups]


def apply(tree: Tree, step: Step) -> Tree:
    after = dict(tree)
    match step.op:
        case "create":
            after[step.path] = []
        case "delete":
            del after[step.path]
        case "rename":
            after[step.to] = after.pop(step.path)
        case "truncate":
            after[step.path] = _joined(_slice(tree[step.path], 0, step.blocks))
        case "write" | "store":
            old = tree[step.path]
            rest = _slice(old, step.offset + step.blocks, size(old))
            after[step.path] = _joined(
                [*_slice(old, 0, step.offset), [step.tag, step.blocks], *rest]
            )
        case _:
            raise ValueError(f"unknown step {step.op}")
    return after


def is_partway(before: Tree, step: Step, seen: Tree) -> bool:
    """Whether `seen` has just the start of a write, which the kernel may send in pieces."""
    done = size([run for run in seen.get(step.path, []) if run[0] == step.tag])
    return (
        step.op == "write"
        and 0 < done < step.blocks
        and seen == apply(before, step._replace(blocks=done))
    )


def differing(one: Tree, other: Tree) -> set[str]:
    return {path for path in one.keys() | other.keys() if one.get(path) != other.get(path)}


def difference(expected: Tree, seen: Tree) -> str:
    return "; ".join(
        f"{path}: expected {expected.get(path)}, saw {seen.get(path)}"
        for path in sorted(differing(expected, seen))[:3]
    )


def merge(ancestor: Tree, source: Tree, target: Tree) -> tuple[Tree, set[str]]:
    """The documented three-way rule: the result, and the paths that conflict."""
    incoming = differing(ancestor, source)
    conflicts = incoming & differing(ancestor, target) & differing(source, target)
    result = {path: runs for path, runs in target.items() if path not in incoming}
    result |= {path: source[path] for path in incoming & source.keys()}
    return result, conflicts
