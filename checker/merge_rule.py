"""The merge that `docs/merge-rules.md` describes, by path, on trees of the model."""

from fnmatch import fnmatchcase
from pathlib import PurePosixPath
from typing import NamedTuple

from .model import RECENT, Stamps, Tree, differing, is_within

Policy = dict[str, str]
"""Flags such as `exclude`, each with a glob that has no slash."""
KEEP_TARGET, TAKE_SOURCE = "keep-target", "take-source"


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


def _winner(policy: Policy, path: str) -> str | None:
    winners = [rule for rule in (KEEP_TARGET, TAKE_SOURCE) if matches(policy, rule, path)]
    return winners[0] if len(winners) == 1 else None


def merge(ancestor: Tree, source: Tree, target: Tree, policy: Policy) -> Outcome:
    ancestor, source, target = bare(ancestor), bare(source), bare(target)
    incoming = differing(ancestor, source)
    clashing = incoming & differing(ancestor, target) & differing(source, target)
    clashing |= _orphans(ancestor, source, target) | _orphans(ancestor, target, source)
    conflicts, decided = set(), {}
    for path in incoming | clashing:
        if matches(policy, "exclude", path):
            decided[path] = "exclude" if path in incoming else KEEP_TARGET
        elif path in clashing and (winner := _winner(policy, path)):
            decided[path] = winner
        elif path in clashing:
            conflicts.add(path)
    taken = (incoming - clashing - decided.keys()) | {
        path for path, rule in decided.items() if rule == TAKE_SOURCE
    }
    tree = {path: node for path, node in target.items() if path not in taken}
    tree |= {path: source[path] for path in taken & source.keys()}
    # A winning path brings back the directories that it needs.
    for path in decided.keys() & tree.keys():
        rule, side = (TAKE_SOURCE, source) if path in taken else (KEEP_TARGET, target)
        for directory in side.keys() - tree.keys() - conflicts:
            if is_within(path, directory):
                tree[directory], decided[directory] = side[directory], rule
    return Outcome(tree, conflicts, decided)


def _names(stamps: Stamps) -> dict[int, set[str]]:
    names: dict[int, set[str]] = {}
    for path, (_, _, inode) in stamps.items():
        names.setdefault(inode, set()).add(path)
    return names


def renumbered(
    side: Stamps, forked: Stamps, source: Stamps, before: Stamps, after: Stamps
) -> Stamps:
    """A later state of a merge's target, with each file numbered as the source numbers it.

    Since `forked`, the two have given out the same numbers to different files, and the merge took
    the target from `before` to `after` by giving new ones to the files that it brought.
    """
    shared, had = _names(forked), _names(before)
    numbers = {inode: inode for inode in shared} | {
        after[path][2]: source[path][2]
        for path in source.keys() & after.keys()
        if source[path][2] not in shared and after[path][2] not in had
    }
    return {path: [*times, numbers.get(inode, -inode)] for path, (*times, inode) in side.items()}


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
