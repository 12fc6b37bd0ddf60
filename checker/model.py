"""What a workspace should hold, and the steps that change it."""

from collections import defaultdict
from typing import NamedTuple

from .contents import ZEROS, Runs, overwritten, part, size

FILE, DIRECTORY, SYMLINK = "file", "directory", "symlink"
RECENT = 0
"""Stands for an mtime from the clock, which the model cannot predict."""
SET_TIMES = range(10**18, 15 * 10**17)
"""The mtimes that `utime` sets, in nanoseconds: long before any clock's."""


class Node(NamedTuple):
    """What one path leads to."""

    runs: Runs
    kind: str = FILE
    mode: int = 0o644
    target: str = ""
    xattr: str = ""
    mtime: int = RECENT
    inode: str = ""
    """For a file with several names, the first of them."""


Tree = dict[str, Node]
Stamps = dict[str, list[int]]
"""What the system chose for each path: its mtime, and in a mount its ctime and inode number."""


class Step(NamedTuple):
    """One system call. `store` is a write through `mmap`, and `append` one under `O_APPEND`."""

    op: str
    path: str
    offset: int = 0
    length: int = 0
    value: int = ZEROS
    """A write's tag, a mode or an mtime."""
    text: str = ""
    """A new name, a symlink's target, or an xattr's value, which is empty to remove it."""


def is_within(path: str, top: str) -> bool:
    return path == top or path.startswith(f"{top}/")


def names(tree: Tree, path: str) -> list[str]:
    """Every name of the file at `path`."""
    inode = tree[path].inode
    return [name for name, node in tree.items() if node.inode == inode] if inode else [path]


def linked(tree: Tree) -> Tree:
    """Renames each `inode` after the first path that now has it."""
    groups = defaultdict(list)
    for path, node in tree.items():
        if node.inode:
            groups[node.inode].append(path)
    return tree | {
        path: tree[path]._replace(inode=min(paths) if len(paths) > 1 else "")
        for paths in groups.values()
        for path in paths
    }


def _changed(node: Node, step: Step) -> Node:
    match step.op:
        case "chmod":
            return node._replace(mode=step.value)
        case "utime":
            return node._replace(mtime=step.value)
        case "xattr":
            return node._replace(xattr=step.text)
        case "truncate":
            runs = part(node.runs, 0, step.length)
        case "write" | "append" | "store":
            runs = overwritten(node.runs, step.value, step.offset, step.length)
        case _:
            raise ValueError(f"unknown step {step.op}")
    return node._replace(runs=runs, mtime=RECENT)


def apply(tree: Tree, step: Step) -> Tree:
    path = step.path
    match step.op:
        case "create":
            return tree | {path: Node([])}
        case "mkdir":
            return tree | {path: Node([], DIRECTORY, 0o755)}
        case "symlink":
            return tree | {path: Node([], SYMLINK, 0o777, step.text)}
        case "link":
            node = tree[path]._replace(inode=tree[path].inode or path)
            return linked(tree | {path: node, step.text: node})
        case "delete" | "rmdir":
            return linked({name: node for name, node in tree.items() if name != path})
        case "rename" if step.text in names(tree, path):
            return tree
        case "rename":
            return linked(
                {
                    step.text + name.removeprefix(path) if is_within(name, path) else name: node
                    for name, node in tree.items()
                    if name != step.text
                }
            )
    return tree | dict.fromkeys(names(tree, path), _changed(tree[path], step))


def is_partway(before: Tree, step: Step, seen: Tree) -> bool:
    """Whether `seen` has just the start of a write, which the kernel may send in pieces."""
    if step.op not in ("write", "append") or step.path not in seen:
        return False
    [tag, done], *_ = part(seen[step.path].runs, step.offset, step.offset + step.length)
    return (
        tag == step.value
        and done < step.length
        and seen == apply(before, step._replace(length=done))
    )


def length(tree: Tree, path: str) -> int:
    return size(tree[path].runs)


def differing(one: Tree, other: Tree) -> set[str]:
    return {path for path in one.keys() | other.keys() if one.get(path) != other.get(path)}


def difference(expected: Tree, seen: Tree) -> str:
    return "; ".join(
        f"{path}: expected {expected.get(path)}, saw {seen.get(path)}"
        for path in sorted(differing(expected, seen))[:3]
    )
