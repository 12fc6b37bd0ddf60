"""Chooses what a holder does to its files."""

import mmap
from random import Random

from .model import BLOCK, Step, Tree, size

DIRECTORIES = ("a", "b", "b/deep")
PATHS = [f"{directory}/{number}" for directory in DIRECTORIES for number in range(6)]

_MIB = (1 << 20) // BLOCK
_PAGE = mmap.PAGESIZE // BLOCK
_WORKSPACE_BLOCKS = 6 * _MIB
"""Past this a workspace gets no large writes, so that reading all of it stays quick."""


def choose(random: Random, tree: Tree, paths: list[str]) -> Step:
    """Any one step on `paths`."""
    path = random.choice(paths)
    if path not in tree:
        return Step("create", path)
    draw = random.random()
    if draw < 0.07:
        return Step("delete", path)
    if draw < 0.17:
        return Step("rename", path, to=random.choice([to for to in paths if to != path]))
    if draw < 0.24:
        return Step("truncate", path, blocks=random.randint(0, size(tree[path]) + 4))
    if draw < 0.34 and tree[path]:
        return store(random, tree, path)
    return write(random, tree, path)


def write(random: Random, tree: Tree, path: str) -> Step:
    """An append, an overwrite, or a write that leaves a hole."""
    draw = random.random()
    if draw < 0.04 and sum(map(size, tree.values())) < _WORKSPACE_BLOCKS:
        blocks = random.randint(_MIB, 5 * _MIB)
    else:
        blocks = random.randint(1, 200 if draw < 0.2 else 12)
    end = size(tree[path])
    offset = random.choice([end, random.randint(0, end + 4)])
    return Step("write", path, offset, blocks, _tag(random))


def store(random: Random, tree: Tree, path: str) -> Step:
    """A store into one page. The kernel writes several back in an order of its own."""
    end = size(tree[path])
    offset = random.randrange(end)
    blocks = random.randint(1, min(end - offset, _PAGE - offset % _PAGE))
    return Step("store", path, offset, blocks, _tag(random))


def _tag(random: Random) -> int:
    return random.randrange(1, 1 << 48)
