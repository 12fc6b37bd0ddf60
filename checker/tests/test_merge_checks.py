"""Each check of merges passes a good hand-made history, and catches the same one with a flaw."""

from collections.abc import Sequence
from typing import Any

import pytest

from checker.model import DIRECTORY, Node, Stamps, Tree
from checker.record import Called, Descends, Event, Merging, Seen
from checker.tests.histories import broken

THREE_WAY, REFUSED = {"merges are three-way"}, {"conflicts are refused"}
POLICY, STAMPS = {"merge policies are followed"}, {"merges stamp what they change"}


def files(**tags: int) -> Tree:
    return {path: Node([[tag, 1]]) for path, tag in tags.items()}


ANCESTOR, SOURCE = files(a=1, b=2, c=3), files(a=4, b=2)
APART, MERGED = files(a=1, b=5, c=3), files(a=4, b=5)
CLASHING = files(a=6, b=2, c=7)


def merged(
    target: Tree,
    result: Tree,
    *conflicts: str,
    into: str = "t",
    sides: tuple[Tree, Tree] = (ANCESTOR, SOURCE),
    stamps: Sequence[Stamps] = ({}, {}, {}, {}),
    kind: str = "edit/edit",
    decided: dict[str, str] | None = None,
    **asked: Any,
) -> list[Event]:
    """`sides` are the ancestor and source. `stamps` are theirs, the target's and the result's."""
    position = 1 if conflicts else 2
    answer = {
        "applied": not conflicts,
        "position": position,
        "conflicts": [{"path": path, "kind": kind} for path in conflicts],
        "decided": [{"path": path, "rule": rule} for path, rule in (decided or {}).items()],
    }
    return [
        Seen("s", 0, sides[0], stamps=stamps[0]),
        Seen("s", 1, sides[1], stamps=stamps[1]),
        Seen(into, 1, target, stamps=stamps[2]),
        Merging(into, "s@0", "s@1", f"{into}@1", **asked),
        Called(["merge", "s@1", "--into", into], into, 4 if conflicts else 0, answer),
        Seen(into, position, result, stamps=stamps[3]),
    ]


def test_a_merge_has_the_changes_of_both_sides() -> None:
    assert broken(*merged(APART, MERGED)) == set()
    for wrong in (SOURCE, APART, MERGED | files(c=3), MERGED | {"a": Node([[4, 1]], mode=0o600)}):
        assert broken(*merged(APART, wrong)) == THREE_WAY


def test_a_merge_lists_exactly_its_conflicts() -> None:
    assert broken(*merged(CLASHING, CLASHING, "a", "c")) == set()
    assert broken(*merged(CLASHING, SOURCE)) == REFUSED
    assert broken(*merged(CLASHING, CLASHING, "a")) == REFUSED
    assert broken(*merged(CLASHING, CLASHING, "a", "b", "c")) == REFUSED
    assert broken(*merged(CLASHING, SOURCE, "a", "c")) == {"a position never changes"}


def test_an_addition_under_a_deleted_directory_conflicts() -> None:
    ancestor = {"d": Node([], DIRECTORY)}
    source = ancestor | {"d/e": Node([], DIRECTORY), "d/e/f": Node([])}
    assert broken(*merged({}, {}, "d/e", "d/e/f", sides=(ancestor, source))) == set()
    assert broken(*merged({}, {}, "d/e", sides=(ancestor, source))) == REFUSED
    assert broken(*merged({}, source, sides=(ancestor, source))) == REFUSED


@pytest.mark.parametrize("swap", [False, True])
def test_it_does_so_even_if_the_directory_conflicts_too(swap: bool) -> None:
    ancestor = {"d": Node([], DIRECTORY)}
    changed = {"d": Node([], DIRECTORY, 0o700), "d/e": Node([])}
    source, target = ({}, changed) if swap else (changed, {})
    assert broken(*merged(target, target, "d", "d/e", sides=(ancestor, source))) == set()
    assert broken(*merged(target, target, "d", sides=(ancestor, source))) == REFUSED


def test_a_rename_is_known_by_its_inode() -> None:
    def merge(inode: int, result: Tree, *conflicts: str) -> set[str]:
        stamps: list[Stamps] = [{"a": [0, 0, 1]}, {"b": [0, 0, inode]}, {"c": [0, 0, 3]}, {}]
        sides, kind = (files(a=1), files(b=1)), "rename/delete"
        return broken(
            *merged(files(c=3), result, *conflicts, sides=sides, stamps=stamps, kind=kind)
        )

    assert merge(1, files(c=3), "a") == set()
    assert merge(1, files(b=1, c=3)) == REFUSED
    assert merge(2, files(b=1, c=3)) == set()
    assert merge(2, files(c=3), "a") == REFUSED


def test_a_file_that_a_merge_renumbered_is_still_known_in_the_next() -> None:
    def second_merge(target: dict[str, int], *conflicts: str) -> set[str]:
        """The source made `a` and the target `b`, both as number 1. Then the source deleted `a`."""

        def seen(session: str, position: int, numbers: dict[str, int]) -> Seen:
            numbers = numbers | {"old": 0}
            stamps = {path: [0, 0, number] for path, number in numbers.items()}
            return Seen(session, position, files(**dict.fromkeys(numbers, 1)), stamps=stamps)

        listed = [{"path": path, "kind": "rename/delete"} for path in conflicts]
        first = {"applied": True, "position": 2, "conflicts": [], "decided": []}
        second = first | {
            "applied": not listed,
            "position": 3 if listed else 4,
            "conflicts": listed,
        }
        return broken(
            *(seen("s", at, numbers) for at, numbers in enumerate([{}, {"a": 1}, {}])),
            *(seen("t", at, it) for at, it in enumerate([{"b": 1}, {"a": 2, "b": 1}, target], 1)),
            Merging("first", "s@0", "s@1", "t@1"),
            Called(["merge"], "first", 0, first),
            Merging("second", "s@1", "s@2", "t@3"),
            Called(["merge"], "second", 4 if listed else 0, second),
        )

    deleted, renamed = {"b": 1}, {"b": 1, "c": 2}
    assert second_merge(deleted) == set()
    assert second_merge(deleted, "a") == REFUSED
    assert second_merge(renamed, "a") == set()
    assert second_merge(renamed) == REFUSED


def test_hard_links_survive() -> None:
    links = dict.fromkeys("xy", Node([[8, 1]], inode="x"))
    sides = (ANCESTOR | links, SOURCE | links)
    assert broken(*merged(APART | links, MERGED | links, sides=sides)) == set()
    assert broken(*merged(APART | links, MERGED | files(x=8, y=8), sides=sides)) == THREE_WAY


def test_links_that_end_with_different_bytes_may_part() -> None:
    old, new = (dict.fromkeys("xy", Node([[tag, 1]], inode="x")) for tag in (1, 2))
    policy, decided = {"exclude": "y"}, {"y": "exclude"}
    parted = merged(old, files(x=2, y=1), sides=(old, new), policy=policy, decided=decided)
    assert broken(*parted) == set()


def test_a_true_merge_dates_what_it_changes_and_nothing_else() -> None:
    def merge(result: Tree, b: int) -> set[str]:
        stamps: list[Stamps] = [{}, {}, {"a": [1], "b": [2], "c": [3]}, {"a": [9], "b": [b]}]
        return broken(*merged(APART, result, stamps=stamps))

    assert merge(MERGED, b=2) == set()
    assert merge(MERGED, b=9) == STAMPS
    assert merge(MERGED | {"a": Node([[4, 1]], mtime=9)}, b=2) == STAMPS


def test_a_policy_decides_just_its_paths_and_says_so() -> None:
    policy = {"keep-target": "a", "take-source": "[bc]"}
    decided = {"a": "keep-target", "c": "take-source"}
    assert broken(*merged(CLASHING, files(a=6, b=2), policy=policy, decided=decided)) == set()
    assert broken(*merged(CLASHING, SOURCE, policy=policy, decided=decided)) == POLICY
    assert broken(*merged(CLASHING, files(a=6, b=2), policy=policy)) == POLICY
    both = {"keep-target": "*", "take-source": "c"}
    assert broken(*merged(CLASHING, CLASHING, "c", policy=both)) == set()
    assert broken(*merged(CLASHING, CLASHING, policy=both)) == REFUSED


@pytest.mark.parametrize("path", ["d/old", "d/new"])
@pytest.mark.parametrize("rule", ["take-source", "keep-target"])
def test_a_winning_path_brings_back_its_directory(rule: str, path: str) -> None:
    ancestor = {"d": Node([], DIRECTORY, 0o750), "d/old": Node([[1, 1]])}
    result = {"d": ancestor["d"], path: Node([[2, 1]])}
    source, target = (ancestor | result, {}) if rule == "take-source" else ({}, ancestor | result)
    asked: dict[str, Any] = {"sides": (ancestor, source), "policy": {rule: path[2:]}}
    decided = dict.fromkeys(result, rule)
    assert broken(*merged(target, result, decided=decided, **asked)) == set()
    assert broken(*merged(target, result, decided={path: rule}, **asked)) == POLICY
    assert broken(*merged(target, ancestor | {"d": Node([])}, decided=decided, **asked)) == POLICY
    assert broken(*merged(target, target, path, **asked)) == REFUSED


def test_a_losing_addition_goes_with_its_directory() -> None:
    ancestor = {"d": Node([], DIRECTORY)}
    added = ancestor | {"d/new": Node([])}
    asked: dict[str, Any] = {"sides": (ancestor, {}), "policy": {"take-source": "new"}}
    assert broken(*merged(added, {}, decided={"d/new": "take-source"}, **asked)) == set()
    assert broken(*merged(added, added, decided={"d/new": "take-source"}, **asked)) == POLICY


def test_an_excluded_path_is_left_for_a_later_merge() -> None:
    first, decided = files(a=1, b=5), {"a": "exclude"}
    assert broken(*merged(APART, first, policy={"exclude": "a"}, decided=decided)) == set()
    assert broken(*merged(APART, MERGED, policy={"exclude": "a"}, decided=decided)) == POLICY

    def again(result: Tree) -> set[str]:
        later = merged(first, result, sides=(SOURCE, SOURCE), excluded=["a", "old@0"])
        return broken(Seen("old", 0, ANCESTOR), *later)

    assert again(MERGED) == set()
    assert again(first) == POLICY


def test_the_same_merge_gives_the_same_answer() -> None:
    first = [*merged(CLASHING, CLASHING, "a", "c"), Descends("twin", "t", 1)]
    assert broken(*first, *merged(CLASHING, CLASHING, "a", "c", into="twin")) == set()
    assert broken(*first, *merged(CLASHING, CLASHING, "c", "a", into="twin")) == {
        "merges are deterministic"
    }
