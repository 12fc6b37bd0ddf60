"""The merge that `docs/merging.md` describes, by path, on trees of the model."""

from fnmatch import fnmatchcase
from pathlib import PurePosixPath
from typing import NamedTuple

from .model import RECENT, Stamps, Tree, differing, is_within

Policy = dict[str, str]
"""Flags such as `exclude`, each with a glob that has no slash."""


class Outcome(NamedTuple):
    tree: Tree
    conflicts: set[str]
    decided: dict[str, str]


def bare(tree: Tree) -> Tree:
    """Without what a merge does not compare."""
    return {path: node._replace(mtime=RECENT, inode="") for path, node in tree.items()}


def matches(policy: Policy, rule: str, path: str) -> bool:
    return rule in policy and fnmatchcase(PurePosixPath(path).name, policy[rule])


def _orphans(ancestor: Tree, side: Tree, other: Tree) -> set[str]:
    """What one side added below a directory that the other removed."""
    removed = ancestor.keys() - other.keys()
    return {
        path
        for path in side.keys() - ancestor.keys()
        if any(is_within(path, directory) for directory in removed)
    }


def merge(ancestor: Tree, source: Tree, target: Tree, policy: Policy) -> Outcome:
    ancestor, source, target = bare(ancestor), bare(source), bare(target)
    clashing = differing(ancestor, target) & differing(source, target)
    taken, conflicts, decided = set(), set(), {}
    for path in differing(ancestor, source):
        winners = [rule for rule in ("keep-target", "take-source") if matches(policy, rule, path)]
        if matches(policy, "exclude", path):
            decided[path] = "exclude"
        elif path not in clashing:
            taken.add(path)
        elif len(winners) != 1:
            conflicts.add(path)
        else:
            decided[path] = winners[0]
            taken |= {path} if winners == ["take-source"] else set()
    tree = {path: node for path, node in target.items() if path not in taken}
    tree |= {path: source[path] for path in taken & source.keys()}
    added = _orphans(ancestor, source, target) | _orphans(ancestor, target, source)
    conflicts |= {path for path in added if decided.get(path) != "exclude"}
    # What a policy takes from the source needs its directory too.
    gone = ancestor.keys() - tree.keys()
    taken_files = decided.keys() & taken & source.keys()
    conflicts |= {path for path in taken_files if any(is_within(path, it) for it in gone)}
    return Outcome(tree, conflicts, decided)


def _names(stamps: Stamps) -> dict[int, set[str]]:
    names: dict[int, set[str]] = {}
    for path, (_, _, inode) in stamps.items():
        names.setdefault(inode, set()).add(path)
    return names


def renames(ancestor: Stamps, side: Stamps) -> dict[str, set[str]]:
    """Each path whose inode has left it for new names, and those names."""
    before, after = _names(ancestor), _names(side)
    return {
        path: gained
        for inode, paths in before.items()
        if (gained := after.get(inode, set()) - paths)
        for path in paths - after[inode]
    }


def rename_conflicts(ancestor: Stamps, source: Stamps, target: Stamps) -> set[str]:
    """Paths that one side renamed, and the other deleted or gave another name."""
    single = {path for paths in _names(ancestor).values() if len(paths) == 1 for path in paths}
    theirs, ours = renames(ancestor, source), renames(ancestor, target)
    return {
        path
        for path in single & (theirs.keys() | ours.keys())
        if path not in source and path not in target and theirs.get(path) != ours.get(path)
    }
