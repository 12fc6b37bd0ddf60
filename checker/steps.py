"""Chooses what a holder does to its files."""

import mmap
from posixpath import dirname
from random import Random
from typing import NamedTuple

from .contents import BLOCKS, BYTES, code_of
from .model import DIRECTORY, FILE, SET_TIMES, Step, Tree, is_within, length

FIXED = ("a", "b", "b/deep")
"""Directories that are always there."""
_MOVABLE = [f"{top}/{name}" for top in FIXED for name in ("m", "m/n")]
_ASIDE = [f"{top}/z" for top in FIXED]
"""Only a renamed directory comes here, and it is then emptied or moved again."""
_FILES = [f"{top}/{name}" for top in FIXED for name in ("0", "1", "2", "3", "4.log", "5.log")]
_NESTED = [f"{top}/{name}" for top in _MOVABLE for name in ("0", "4.log")]
PATHS = sorted([*_FILES, *_MOVABLE, *_ASIDE, *_NESTED])

_WEIGHTS = {
    "write": 50,
    "store": 8,
    "truncate": 6,
    "delete": 6,
    "rename": 9,
    "link": 4,
    "chmod": 4,
    "utime": 5,
    "xattr": 4,
}
_MIB = (1 << 20) // BLOCKS.unit
_WORKSPACE_BLOCKS = 6 * _MIB
"""Past this a workspace gets no large writes, so that reading all of it stays quick."""


class Scope(NamedTuple):
    """Where steps may fall, and which are never taken."""

    paths: list[str] = PATHS
    never: tuple[str, ...] = ()


ANYTHING = Scope()
FILES = Scope(_FILES)
DIRECTORIES = Scope([*_MOVABLE, *_ASIDE, *_NESTED])
LOGS = Scope(
    [path for path in _FILES if code_of(path) is BYTES],
    never=("store", "link", "chmod", "utime", "xattr", "symlink"),
)


def choose(random: Random, tree: Tree, scope: Scope = ANYTHING) -> Step:
    """Any one step that will succeed."""
    while True:
        path = random.choice(scope.paths)
        if path not in tree:
            step = _make(random, tree, path)
        else:
            [op] = random.choices(list(_WEIGHTS), list(_WEIGHTS.values()))
            step = _change(random, tree, op, path, scope.paths)
        if step and step.op not in scope.never:
            return step


def _make(random: Random, tree: Tree, path: str) -> Step | None:
    """Often None, so that some names stay free for links and renames."""
    if path in _ASIDE or random.random() < 0.6:
        return None
    while dirname(path) not in tree:
        path = dirname(path)
    if path in _MOVABLE:
        return Step("mkdir", path)
    if random.random() < 0.1:
        return Step("symlink", path, text=f"../{random.randrange(1000)}")
    return Step("create", path)


def _change(random: Random, tree: Tree, op: str, path: str, paths: list[str]) -> Step | None:
    """None if `op` does not suit what is at `path`."""
    node = tree[path]
    if node.kind == DIRECTORY:
        return _change_directory(random, tree, path, paths)
    if op == "delete":
        return Step(op, path)
    if op in ("rename", "link"):
        to = random.choice([to for to in paths if code_of(to) is code_of(path)])
        if to in _MOVABLE + _ASIDE or dirname(to) not in tree or to == path:
            return None
        if op == "rename" or (to not in tree and node.kind == FILE):
            return Step(op, path, text=to)
        return None
    if node.kind != FILE:
        return None
    end = length(tree, path)
    match op:
        case "write":
            return write(random, tree, path)
        case "store" if end:
            return store(random, tree, path)
        case "truncate":
            return Step(op, path, length=random.randint(0, end + 4))
        case "chmod":
            return Step(op, path, value=random.choice([0o600, 0o640, 0o644, 0o664, 0o755]))
        case "utime":
            return Step(op, path, value=random.choice(SET_TIMES))
        case "xattr":
            return _xattr(random, tree, path)
    return None


def _change_directory(random: Random, tree: Tree, path: str, paths: list[str]) -> Step | None:
    def below(directory: str) -> list[str]:
        return sorted(name for name in tree if is_within(dirname(name), directory))

    draw = random.random()
    if draw < 0.1:
        return Step("chmod", path, value=random.choice([0o700, 0o755, 0o775]))
    if draw < 0.2:
        return _xattr(random, tree, path)
    if draw < (0.9 if path in _ASIDE else 0.4):
        *_, last = path, *below(path)
        return Step("rmdir" if tree[last].kind == DIRECTORY else "delete", last)
    is_nested = dirname(path) not in FIXED
    directories = [to for to in paths if to in _MOVABLE + _ASIDE]
    to = random.choice([to for to in directories if (dirname(to) not in FIXED) == is_nested])
    if to != path and dirname(to) in tree and not below(to):
        return Step("rename", path, text=to)
    return None


def _xattr(random: Random, tree: Tree, path: str) -> Step:
    removing = tree[path].xattr and random.random() < 0.5
    return Step("xattr", path, text="" if removing else str(random.randrange(10**6)))


def write(random: Random, tree: Tree, path: str) -> Step:
    """An append, an overwrite, or a write that leaves a hole."""
    code, draw, end = code_of(path), random.random(), length(tree, path)
    tag = random.choice(code.tags)
    if code is BYTES:
        count = random.randint(1, 5000 if draw < 0.05 else 120)
        if random.random() < 0.85:
            return Step("append", path, end, count, tag)
        return Step("write", path, random.randint(0, end + 4), count, tag)
    blocks = sum(length(tree, name) for name in tree if code_of(name) is BLOCKS)
    if draw < 0.06 and blocks < _WORKSPACE_BLOCKS:
        count = random.randint(_MIB, 5 * _MIB)
    else:
        count = random.randint(1, 200 if draw < 0.2 else 12)
    return Step("write", path, random.choice([end, random.randint(0, end + 4)]), count, tag)


def store(random: Random, tree: Tree, path: str) -> Step:
    """A store into one page. The kernel writes several back in an order of its own."""
    code, end = code_of(path), length(tree, path)
    page, offset = mmap.PAGESIZE // code.unit, random.randrange(end)
    count = random.randint(1, min(end - offset, page - offset % page))
    return Step("store", path, offset, count, random.choice(code.tags))
