"""Each check passes a good hand-made history, and catches the same one with a flaw."""

from typing import Any

import pytest

from checker.checks import HEARS, PROMISES, RECOVERS, UNDER_OWN_FAULTS
from checker.contents import GARBAGE
from checker.history import History
from checker.holder import SAVES
from checker.lease_checks import LASTS, endings
from checker.model import Node, Stamps, Step, Tree
from checker.record import (
    Answer,
    Broken,
    Called,
    Counted,
    Descends,
    Discarding,
    Event,
    Fault,
    Head,
    Leased,
    Left,
    MountFailed,
    Planned,
    ReadBack,
    Reread,
    Revived,
    Saved,
    Seen,
    Signalled,
)
from checker.report import report
from checker.tests.histories import broken, in_order

START: Tree = {"a": Node([[1, 2]])}
STEPS = [Step("create", "b"), Step("write", "b", 0, 16, 7), Step("delete", "a")]
AFTER: list[Tree] = [
    START,
    START | {"b": Node([])},
    START | {"b": Node([[7, 16]])},
    {"b": Node([[7, 16]])},
]


def resumed(epoch: int, position: int, tree: Tree, clock: str = "") -> list[Event]:
    lease = f"l{epoch}"
    return [Leased("s", lease, epoch, position, clock=clock), Seen("s", position, tree, lease)]


def written() -> list[Event]:
    return [Descends("s", "base", 0), *resumed(1, 0, START), Planned("l1", STEPS)]


def refused(kind: str, *args: str, key: str | None = None, code: int = 3) -> Called:
    return Called(list(args), key, code, {"error": {"kind": kind}})


@pytest.mark.parametrize("how", [*SAVES, "pause", "fork", "read"])
def test_a_resume_on_another_machine_must_have_what_was_saved(how: str) -> None:
    saved = [*written(), Saved("l1", how, 2)]
    assert broken(*saved, *resumed(2, 1, AFTER[2], "there")) == set()
    assert broken(*saved, *resumed(2, 1, AFTER[1], "there")) == {f"saved by {how}"}
    assert broken(*saved, *resumed(2, 0, START, "there")) == {f"saved by {how}"}


def test_a_fork_must_have_what_was_saved_before_it_and_no_more() -> None:
    def fork(clock: str = "") -> list[Event]:
        return [Head("s", 1, 0, clock=clock), Descends("child", "s", 1), Seen("child", 1, AFTER[1])]

    assert broken(*written(), *fork(), Saved("l1", "fsync", 2)) == set()
    assert broken(*written(), Saved("l1", "fsync", 2), *fork()) == {"saved by fsync"}
    assert broken(*written(), Saved("l1", "fsync", 2), *fork("there")) == set()


def test_the_position_that_a_sync_returns_has_its_steps() -> None:
    synced = [*written(), Saved("l1", "sync", 3, 1)]
    assert broken(*synced, Seen("s", 1, AFTER[3])) == set()
    assert broken(*synced, Seen("s", 1, AFTER[2])) == {"saved by sync"}


@pytest.mark.parametrize("tree", [*AFTER, START | {"b": Node([[7, 8]])}])
def test_any_prefix_of_unsaved_steps_may_survive(tree: Tree) -> None:
    assert broken(*written(), *resumed(2, 1, tree)) == set()


@pytest.mark.parametrize(
    "tree", [{}, {"b": Node([])}, {"b": Node([[7, 8]])}, START | {"b": Node([[0, 8], [7, 8]])}]
)
def test_a_later_step_may_not_survive_an_earlier_one(tree: Tree) -> None:
    assert broken(*written(), *resumed(2, 1, tree)) == {"only a suffix is lost"}


def test_history_never_goes_back() -> None:
    assert broken(*written(), Seen("s", 1, AFTER[1]), Seen("s", 2, AFTER[2])) == set()
    assert broken(*written(), Seen("s", 1, AFTER[2]), Seen("s", 2, AFTER[1])) == {
        "one linear history"
    }


def test_an_epoch_has_one_holder() -> None:
    assert broken(*written(), Leased("s", "l1", 1, 0)) == {"one linear history"}


def test_a_position_needs_a_writer() -> None:
    assert broken(Descends("s", "base", 0), Seen("s", 1, START)) == {"one linear history"}


def test_an_old_holder_cannot_append_after_a_takeover() -> None:
    taken = [*written(), *resumed(2, 1, AFTER[1], "there")]
    assert broken(*taken, Seen("s", 2, AFTER[3])) == {"only a suffix is lost"}


def test_a_zombie_is_never_acknowledged() -> None:
    zombie = [*resumed(1, 0, START), *resumed(2, 0, START), Planned("l1", STEPS)]
    assert broken(*zombie, refused("fenced", "sync", "l1")) == set()
    assert "zombies are fenced" in broken(*zombie, Saved("l1", "fsync", 3))


def test_a_zombie_is_never_seen() -> None:
    moved = [*resumed(1, 0, START), Leased("s", "l2", 2, 1), Planned("l1", STEPS)]
    assert broken(*moved, Seen("s", 1, AFTER[2], "l2")) == {"zombies are fenced"}


def test_fenced_is_final() -> None:
    fenced = [*written(), refused("fenced", "sync", "l1")]
    assert broken(*fenced, Saved("l1", "sync", 0, 0)) == {"zombies are fenced"}


def test_a_host_that_wakes_fenced_may_confirm_only_what_was_saved() -> None:
    def fenced(tree: Tree) -> list[Event]:
        return [*written(), *resumed(2, 1, tree), refused("fenced", "sync", "l1")]

    assert broken(*fenced(AFTER[3]), Saved("l1", "fsync", 3, began=99)) == {"zombies are fenced"}
    assert broken(*fenced(AFTER[3]), Saved("l1", "syncfs", 3, began=99)) == set()
    # This one was under way.
    fsync, failed = Saved("l1", "fsync", 3), MountFailed("l1", "write", "EIO")
    assert broken(*fenced(AFTER[3]), fsync) == set()
    assert broken(*fenced(AFTER[3]), failed, fsync) == {"zombies are fenced"}
    assert broken(*fenced(AFTER[2]), fsync) == {"zombies are fenced", "saved by fsync"}


def test_a_resume_never_starts_before_an_earlier_one() -> None:
    first = Leased("s", "l1", 1, 4)
    assert broken(first, Leased("s", "l2", 2, 4, clock="there")) == set()
    assert broken(first, Leased("s", "l2", 2, 3, clock="there")) == {"no stale resume"}


def test_the_newest_position_never_goes_back() -> None:
    assert broken(Head("s", 3, 0), Head("s", 4, 0)) == set()
    assert broken(Head("s", 4, 0), Head("s", 3, 0)) == {"no stale resume"}


@pytest.mark.parametrize(
    ("between", "session", "promise"),
    [
        ([], "s", "a position never changes"),
        ([], "grandchild", "a fork equals its parent"),
        ([Called(["delete", "s"], None, 0, {})], "child", "a fork outlives its parent"),
    ],
)
def test_a_position_is_the_same_for_ever(between: list[Event], session: str, promise: str) -> None:
    family = [Seen("s", 5, START), Descends("child", "s", 5), Descends("grandchild", "child", 5)]
    assert broken(*family, *between, Seen(session, 5, START)) == set()
    assert broken(*family, *between, Seen(session, 5, AFTER[1])) == {promise}


@pytest.mark.parametrize(
    "change", [{"mode": 0o755}, {"xattr": "1"}, {"mtime": 5}, {"inode": "b"}, {"target": "b"}]
)
def test_a_fork_has_more_than_the_bytes_of_its_parent(change: dict[str, Any]) -> None:
    forked = [Seen("s", 5, START), Descends("child", "s", 5)]
    changed = {"a": START["a"]._replace(**change)}
    assert broken(*forked, Seen("child", 5, changed)) == {"a fork equals its parent"}


@pytest.mark.parametrize("other", [[9, 2, 3], [1, 9, 3], [1, 2, 9], [9]])
def test_times_and_inodes_are_those_that_the_writer_saw(other: list[int]) -> None:
    def forked(stamps: Stamps) -> list[Event]:
        return [Descends("child", "s", 1), Seen("child", 1, AFTER[3], stamps=stamps)]

    paused = [ReadBack("l1", 3, AFTER[3], {"b": [1, 2, 3]}), Saved("l1", "pause", 3, 1)]
    assert broken(*written(), *paused, *forked({"b": [1, 2, 3][: len(other)]})) == set()
    assert broken(*written(), *paused, *forked({"b": other})) == {"times and inodes are kept"}


def test_small_appends_to_two_files_survive_only_in_order() -> None:
    def logs(one: int, other: int) -> Tree:
        return {"1.log": Node([[200, 1 + one]]), "2.log": Node([[200, 1 + other]])}

    appends = [Step("append", path, at, 3, 200) for at in (1, 4) for path in ("1.log", "2.log")]
    appended = [*resumed(1, 0, logs(0, 0)), Planned("l1", appends)]
    for sizes in ((3, 0), (3, 2), (6, 3)):
        assert broken(*appended, *resumed(2, 1, logs(*sizes))) == set()
    for sizes in ((0, 3), (6, 0), (2, 3)):
        assert broken(*appended, *resumed(2, 1, logs(*sizes))) == {"only a suffix is lost"}


def test_a_directory_is_renamed_whole() -> None:
    def under(directory: str, one: str, other: str) -> Tree:
        return {directory: Node([], "directory"), f"{one}/1": Node([]), f"{other}/2": Node([])}

    renamed = [*resumed(1, 0, under("d", "d", "d")), Planned("l1", [Step("rename", "d", text="e")])]
    assert broken(*renamed, *resumed(2, 1, under("e", "e", "e"))) == set()
    assert broken(*renamed, *resumed(2, 1, under("e", "e", "d"))) == {"only a suffix is lost"}


def ended(*causes: Event) -> set[str]:
    """The mount of epoch 2 fails after these events."""
    upgrade = Fault("host: upgrade", ["host-0"], 1, True)
    leased, failed = Leased("s", "l2", 2, 0, "host-0"), MountFailed("l2", "write", "ENOTCONN")
    return broken(leased, upgrade, *causes, failed)


def granted(epoch: int, *flags: str) -> Called:
    return Called(["resume", "s", *flags], "k", 0, {"lease": f"l{epoch}", "epoch": epoch})


def lapse() -> list[Event]:
    return [Head("other", 0, 0) for _ in range(7)]


def test_a_mount_ends_only_if_its_host_stops_or_its_session_is_wanted() -> None:
    assert ended() == {LASTS}
    assert ended(Fault("host: freeze", ["host-0"], 90, True)) == {LASTS}
    assert ended(Fault("host: kill", ["host-1"], 1, True)) == {LASTS}
    assert ended(granted(2, "--takeover")) == {LASTS}
    assert ended(granted(3, "--takeover")) == set()
    assert LASTS in ended(granted(3))
    assert LASTS in ended(*lapse(), granted(3))
    assert ended(Fault("host: kill", ["host-0"], 1, True)) == set()


def test_a_pause_ends_a_mount_only_while_its_host_has_long_been_frozen() -> None:
    def is_explained(frozen: str, *events: Event) -> bool:
        freeze = Fault("host: freeze", [frozen], 10, True)
        history = in_order(Leased("s", "l2", 2, 0, "host-0"), *events, freeze)
        freeze.began, freeze.at = 0, 10
        return all(verdict.kept for verdict in endings(History(history)))

    assert is_explained("host-0", *lapse(), refused("fenced", "pause", "l2"))
    assert not is_explained("host-1", *lapse(), refused("fenced", "pause", "l2"))
    assert not is_explained("host-0", refused("fenced", "pause", "l2"))
    assert not is_explained("host-0", *lapse(), *lapse(), refused("fenced", "pause", "l2"))


@pytest.mark.parametrize("kind", ["held", "fenced", "not_found", "key_reused", "denied"])
def test_the_only_refusal_that_ends_a_mount_is_a_fenced_takeover(kind: str) -> None:
    assert LASTS in ended(*lapse(), refused(kind, "resume", "s", key="k"))
    assert LASTS in ended(*lapse(), refused(kind, "delete", "s"))
    takeover = refused(kind, "resume", "s", "--takeover", key="k")
    assert (LASTS in ended(takeover)) == (kind != "fenced")


@pytest.mark.parametrize(("kind", "code"), [("unavailable", 5), ("fenced", 3)])
def test_a_key_that_gave_an_earlier_lease_ends_no_mount(kind: str, code: int) -> None:
    repeat = refused(kind, "resume", "s", "--takeover", key="k", code=code)
    assert ended(repeat) == set()
    assert ended(granted(1, "--takeover"), repeat) == {LASTS}


@pytest.mark.parametrize(("key", "expected"), [("k", set()), ("other", {LASTS})])
def test_a_failed_takeover_ends_no_mount_whose_successor_another_key_got(
    key: str, expected: set[str]
) -> None:
    upgrade = Fault("host: upgrade", ["host-0"], 1, True)
    takeover = refused("unavailable", "resume", "s", "--takeover", key=key, code=5)
    leased, failed = Leased("s", "l2", 2, 0, "host-0"), MountFailed("l2", "write", "ENOTCONN")
    assert broken(leased, upgrade, takeover, failed, granted(3, "--takeover")) == expected


def test_a_repeated_key_gives_the_first_answer() -> None:
    def answered(answer: Answer, *args: str) -> Called:
        return Called(list(args), "k", 0, answer)

    fork = answered({"children": ["c"]}, "fork", "s")
    assert broken(fork, answered({"children": ["c"]}, "fork", "s")) == set()
    assert broken(fork, refused("key_reused", "fork", "s", "-n", "2", key="k")) == set()
    assert broken(fork, answered({"children": ["d"]}, "fork", "s")) == {"a key acts once"}
    assert broken(fork, answered({"children": ["c"]}, "fork", "t")) == {"a key acts once"}
    merge = answered({"position": 2}, "merge", "s")
    assert broken(merge, refused("not_found", "merge", "s", key="k")) == {"a key acts once"}
    assert broken(Counted("children", 4, 8)) == {"a key acts once"}


@pytest.mark.parametrize(
    "flaw",
    [
        Seen("other", 0, {"a": Node([[1, 1], [GARBAGE, 1]])}),
        ReadBack("l1", 3, AFTER[2]),
        ReadBack("l1", 3, {"b": Node([])}),
        Reread(["cat", "s@0", "a"], same=False),
        MountFailed("l1", "write", "ENOENT"),
        MountFailed("l1", "read", "EROFS"),
        MountFailed("l1", "enter", "EXDEV"),
    ],
)
def test_no_file_is_wrong_missing_or_empty(flaw: Event) -> None:
    sound = [*written(), ReadBack("l1", 3, AFTER[3]), MountFailed("l1", "write", "EIO")]
    assert broken(*sound) == set()
    assert broken(*sound, flaw) == {"no wrong file"}


@pytest.mark.parametrize("errno", ["EIO", "EROFS"])
def test_only_a_mount_that_has_ended_gives_errors(errno: str) -> None:
    failed = [*written(), MountFailed("l1", "write", errno)]
    assert broken(*failed) == set()
    assert broken(*failed, Revived("l1")) == {"a live mount gives no error"}


def test_only_what_was_discarded_is_gone() -> None:
    trimmed = [Descends("s", "base", 0), Discarding("s", 4)]
    assert broken(*trimmed, refused("trimmed", "fork", "s@3")) == set()
    assert broken(*trimmed, Discarding("s", None), refused("not_found", "fork", "s")) == set()
    assert broken(*trimmed, refused("trimmed", "fork", "s@4")) == {"no false refusal"}
    assert broken(*trimmed, refused("not_found", "resume", "s")) == {"no false refusal"}
    assert broken(refused("corrupt", "check", code=1)) == {"no false refusal"}


def test_a_node_that_dies_by_itself_fails_the_run() -> None:
    assert broken(Broken("host-0 stopped by itself")) == {RECOVERS}


def test_lost_records_excuse_only_what_they_could_explain() -> None:
    stranger: Tree = {"z": Node([])}
    left = [*written(), Left("l1")]
    assert broken(*left, *resumed(3, 2, stranger), complete=False) == set()
    assert broken(*left, *resumed(3, 2, stranger)) == {"only a suffix is lost"}
    assert broken(*left, *resumed(2, 2, stranger), complete=False) == {"only a suffix is lost"}


def test_a_missed_signal_is_a_breach_even_if_the_next_is_heard() -> None:
    missed, heard = (Signalled("host-0", "SIGUSR2", heard) for heard in (False, True))
    assert broken(heard) == set()
    assert broken(missed, heard) == {HEARS}


def test_a_promise_that_was_never_exercised_fails_the_run(
    capsys: pytest.CaptureFixture[str],
) -> None:
    faults = [Fault("host: kill", ["host-0"], 1, struck) for struck in (True, False)]
    assert not report(History(in_order(*faults, Seen("s", 0, START))))
    printed = capsys.readouterr().out
    assert printed.count("NEVER EXERCISED") == len(PROMISES + UNDER_OWN_FAULTS) - 1
    assert "BREACH" not in printed
    assert "faults that struck: 1 of 2" in printed
