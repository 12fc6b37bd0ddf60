"""The rules about calls that go on to a host pass a good history, and catch one with a flaw."""

import pytest

from checker.record import Answer, Called, Event, Fault, Got, Leased, Limited, Ran, Stranded
from checker.remote import OWN_RESULT
from checker.remote_checks import FINAL, FINAL_APART, ONE_VERSION
from checker.tests.histories import broken
from checker.time_limits import KEPT, OWN_TIME
from checker.versions import BLOCKS

FENCED = {"error": {"kind": "fenced"}}
UNKNOWN = {"error": {"kind": "unavailable"}}


def call(name: str, answer: Answer, lease: str = "l1") -> Called:
    return Called([name, lease], None, 3 if answer else 0, answer)


def ran(outcome: Answer, began: float) -> Ran:
    return Ran(OWN_RESULT, "l1", "true", {"exit": 0}, outcome, began)


def judged(*events: Event) -> set[str]:
    return broken(Leased("s", "l1", 1, 0), *events)


@pytest.mark.parametrize("first", ["sync", "pause", "put", "get"])
@pytest.mark.parametrize("later", ["sync", "put", "get", "renew"])
def test_no_call_succeeds_after_any_was_fenced(first: str, later: str) -> None:
    assert judged(call(first, FENCED), call(later, UNKNOWN), call(later, FENCED)) == set()
    assert judged(call(later, {}), call(first, FENCED), call(later, {}, "l2")) == set()
    assert judged(call(first, FENCED), call(later, {})) == {FINAL}
    assert judged(call(first, FENCED), call(later, {}), Stranded("l1", 1)) == {FINAL_APART}


def test_only_a_command_that_was_under_way_may_end_well_after_fenced() -> None:
    assert judged(call("sync", FENCED), ran({"exit": 0}, began=0.5)) == set()
    assert judged(call("sync", FENCED), ran({"exit": 0}, began=1.5)) == {FINAL}
    assert judged(call("sync", FENCED), ran({"error": "timed_out"}, began=1.5)) == {FINAL}
    assert judged(ran({"error": "fenced"}, began=0.5), call("get", {})) == {FINAL}


def test_a_pause_may_be_repeated() -> None:
    assert judged(call("sync", FENCED), call("pause", {})) == set()


def test_get_gives_a_state_that_the_file_had() -> None:
    midway, torn = [[5, 1], [4, BLOCKS - 1]], [[4, 1], [5, BLOCKS - 1]]
    assert broken(Got("l1", False, [[4, BLOCKS]]), Got("l1", True, midway)) == set()
    assert broken(Got("l1", False, midway)) == {ONE_VERSION}
    for runs in (torn, [[6, 1], [4, BLOCKS - 1]], [[4, BLOCKS - 1]], [[-1, BLOCKS]], []):
        assert broken(Got("l1", True, runs)) == {ONE_VERSION}


TIMED_OUT = {"error": "timed_out"}


def test_an_endless_command_gets_its_time_and_little_more() -> None:
    assert judged(Limited("l1", "", 3, TIMED_OUT, 20, 0, took=24, lived=23)) == set()
    assert judged(Limited("l1", "", 3, TIMED_OUT, 20, 0, took=22, lived=21)) == {KEPT}
    assert judged(Limited("l1", "", 3, TIMED_OUT, 0, 0, took=24, lived=23)) == {KEPT}
    assert judged(Limited("l1", "", 3, {"exit": 137}, 0, 0, took=4, lived=3)) == {KEPT}


def test_only_a_line_at_the_store_times_a_short_command_out() -> None:
    def under(kind: str, outcome: Answer) -> set[str]:
        return judged(Fault(kind, ["store"], 9, True), Limited("l1", "", 6, outcome, 0, 0, 7))

    assert under("store: outage", {"exit": 0}) == under("store: narrow link", TIMED_OUT) == set()
    assert under("store: outage", TIMED_OUT) == under("store: outage", {"exit": 1}) == {OWN_TIME}
