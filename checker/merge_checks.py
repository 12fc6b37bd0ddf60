"""Holds each merge of a history to the documented rule."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations
from typing import NamedTuple

from . import merge_rule
from .history import History, Point
from .merge_rule import bare
from .model import FILE, RECENT, Stamps, Tree, difference, differing
from .record import Answer, Merging
from .sessions import split
from .verdict import Verdict, Verdicts


class _Merge(NamedTuple):
    """A merge whose answer and three sides are all in the record."""

    asked: Merging
    answer: Answer
    ancestor: Tree
    source: Tree
    target: Tree

    @property
    def before(self) -> Point:
        return split(self.asked.target)

    @property
    def after(self) -> Point:
        return self.before[0], self.answer["position"]


def _merges(history: History) -> Iterator[_Merge]:
    for asked in history.all(Merging):
        answer = next((c.answer for c in history.keyed[asked.key] if not c.error), None)
        sides = (asked.ancestor, asked.source, asked.target)
        ancestor, source, target = (history.tree(split(at)) for at in sides)
        if answer is None or ancestor is None or source is None or target is None:
            continue
        if asked.excluded:
            # A path that an earlier merge excluded still has the ancestor from before that.
            glob, at = asked.excluded
            if (older := history.tree(split(at))) is None:
                continue
            left = {p for p in older | ancestor if merge_rule.matches({"": glob}, "", p)}
            ancestor = {path: node for path, node in ancestor.items() if path not in left}
            ancestor |= {path: older[path] for path in left & older.keys()}
        yield _Merge(asked, answer, ancestor, source, target)


def _named(conflict: Answer) -> set[str]:
    renamed = [*conflict.get("renamed_in_source", []), *conflict.get("renamed_in_target", [])]
    return {entry["path"] for entry in (conflict, *renamed)}


def _target_inodes(history: History, merge: _Merge, earlier: list[_Merge]) -> Stamps | None:
    """The target's inodes, with numbers that can be compared with the ancestor's."""
    target = history.inodes(merge.before)
    for first in earlier:
        if first.after[0] == history.origin(merge.before)[0] and first.answer["applied"]:
            points = (
                split(first.asked.ancestor),
                split(first.asked.source),
                first.before,
                first.after,
            )
            known = [stamps for point in points if (stamps := history.inodes(point)) is not None]
            if target is None or len(known) < len(points):
                return None
            return merge_rule.renumbered(target, *known)
    return target


def _by_inode(history: History, merge: _Merge, earlier: list[_Merge]) -> tuple[set[str], set[str]]:
    """The paths that renames must make conflict, and those that they may.

    `earlier` has the merges whose source is this one's ancestor.
    """
    asked = merge.asked
    ancestor, source = (history.inodes(split(at)) for at in (asked.ancestor, asked.source))
    target = _target_inodes(history, merge, earlier)
    if ancestor is None or source is None or target is None:
        return set(), set(merge.ancestor)
    renamed = merge_rule.renames(ancestor, source) | merge_rule.renames(ancestor, target)
    return merge_rule.rename_conflicts(ancestor, source, target), set(renamed)


def _refusal(merge: _Merge, conflicts: set[str], renamed: set[str]) -> bool:
    """Whether the answer lists every conflict and no other path, and nothing has changed."""
    listed = merge.answer["conflicts"]
    justified = all(
        _named(conflict) & conflicts
        or (conflict["kind"].startswith("rename/") and conflict["path"] in renamed)
        for conflict in listed
    )
    complete = conflicts <= set().union(*map(_named, listed))
    return justified and complete and merge.after == merge.before and not merge.answer["applied"]


def _split_links(merge: _Merge, result: Tree) -> list[tuple[str, str]]:
    """Pairs of names that are one file on both sides, and two equal ones in the result."""
    ended = bare(result)

    def joins(tree: Tree, one: str, other: str) -> bool:
        return one in tree and other in tree and "" != tree[one].inode == tree[other].inode

    return [
        pair
        for pair in combinations(sorted(p for p, node in merge.source.items() if node.inode), 2)
        if all(joins(side, *pair) for side in (merge.ancestor, merge.source, merge.target))
        and pair[0] in ended
        and ended[pair[0]] == ended.get(pair[1])
        and not joins(result, *pair)
    ]


def _wrong_times(merge: _Merge, result: Tree, before: Stamps, after: Stamps) -> list[str]:
    """Files of a true merge: those with new bytes get one new time, and the rest keep theirs."""
    files = [path for path, node in result.items() if node.kind == FILE and not node.inode]
    incoming = differing(bare(merge.ancestor), bare(merge.source))
    kept = [p for p in files if p not in incoming and not merge.target[p].inode]
    changed = [p for p in files if p not in merge.target or result[p].runs != merge.target[p].runs]
    return [path for path in kept if after[path][0] != before[path][0]] + [
        path
        for path in changed
        if result[path].mtime != RECENT or after[path][0] != after[changed[0]][0]
    ]


def _result(history: History, merge: _Merge, expected: merge_rule.Outcome) -> Verdicts:
    about, result = f"{merge.asked} answered {merge.answer}", history.tree(merge.after)
    if result is None:
        return
    has_policy = merge.asked.policy or merge.asked.excluded
    promise = "merge policies are followed" if has_policy else "merges are three-way"
    decided = {entry["path"]: entry["rule"] for entry in merge.answer["decided"]}
    # Whether an exclusion decided anything, where both sides made the same change, is open.
    moot = {p for p in expected.decided if bare(merge.source).get(p) == expected.tree.get(p)}
    listed = decided.items() <= expected.decided.items() and all(
        path in decided or (path in moot and rule == "exclude")
        for path, rule in expected.decided.items()
    )
    right = bare(result) == expected.tree and merge.after[1] - merge.before[1] in (0, 1)
    wrong = difference(expected.tree, bare(result))
    yield Verdict(promise, right and listed, f"{about}, not {expected.decided}: {wrong}")
    if not right:
        return
    pairs = _split_links(merge, result)
    yield Verdict("merges are three-way", not pairs, f"{about}, and split the links {pairs}")
    before, after = history.mtimes(merge.before), history.mtimes(merge.after)
    if before and after and bare(merge.ancestor) != bare(merge.target):
        paths = _wrong_times(merge, result, before, after)
        yield Verdict("merges stamp what they change", not paths, f"{about}, and misdated {paths}")


def merges(history: History) -> Verdicts:
    """A merge gives what the rule gives, or lists every conflict and changes nothing."""
    by_source = defaultdict(list)
    for merge in _merges(history):
        by_source[merge.asked.source].append(merge)
    for merge in _merges(history):
        expected = merge_rule.merge(merge.ancestor, merge.source, merge.target, merge.asked.policy)
        must, may = _by_inode(history, merge, by_source[merge.asked.ancestor])
        conflicts = expected.conflicts | must
        if conflicts or not merge.answer["applied"]:
            kept = bool(merge.answer["conflicts"]) and _refusal(merge, conflicts, may)
            about = f"{merge.asked} answered {merge.answer}, and {sorted(conflicts)} conflict"
            yield Verdict("conflicts are refused", kept, about)
        else:
            yield from _result(history, merge, expected)


def determinism(history: History) -> Verdicts:
    """The same sides give the same files and the same answer."""
    outcomes = defaultdict(list)
    for merge in _merges(history):
        if (result := history.tree(merge.after)) is not None:
            sides = (merge.asked.source, history.origin(merge.before), str(merge.asked.policy))
            outcomes[sides].append((merge.answer, result))
    for sides, (first, *others) in outcomes.items():
        for other in others:
            evidence = f"merging {sides} gave {first[0]} and {other[0]}"
            yield Verdict("merges are deterministic", first == other, evidence)
