"""The rules about commands pass a good history, and catch one with a flaw."""

import pytest

from checker.checks import RUNS_ONCE
from checker.lease_checks import CUT_SHORT
from checker.record import Answer, Called, Event, Fault, Leased, Ran, Saved, Tallied
from checker.siblings import OWN_EXIT
from checker.tests.histories import broken

PASSED = {"exit": 0, "output": "done"}
FENCED = {"error": "fenced"}
UNAVAILABLE = {"error": "unavailable"}


def judged(outcome: Answer, *before: Event) -> set[str]:
    ran = Ran(OWN_EXIT, "l1", "true", PASSED, outcome, began=len(before) + 1.5)
    return broken(Leased("s", "l1", 1, 0, "host-0"), fault("upgrade"), *before, ran)


def fault(kind: str, host: str = "host-0") -> Fault:
    return Fault(f"host: {kind}", [host], 0.5, True)


def pause() -> list[Event]:
    return [Called(["pause", "l1"], None, 0, {"position": 0}), Saved("l1", "pause", 0, 0)]


def test_a_command_gives_its_own_exit_code_and_output_or_none() -> None:
    assert judged(PASSED) == judged(PASSED, fault("kill")) == set()
    assert judged({"exit": 1, "output": "done"}, fault("kill")) == {OWN_EXIT}
    assert judged({"exit": 0, "output": ""}, fault("drain")) == {OWN_EXIT}
    assert judged(PASSED, *pause()) == {OWN_EXIT}


@pytest.mark.parametrize("kind", ["kill", "drain", "term"])
def test_a_command_is_fenced_only_if_its_own_lease_may_have_ended(kind: str) -> None:
    assert judged(FENCED, fault(kind)) == judged(FENCED, *pause()) == set()
    assert judged(FENCED) == judged(FENCED, fault(kind, "host-1")) == {CUT_SHORT}
    assert judged(UNAVAILABLE, fault(kind)) == judged(UNAVAILABLE, *pause()) == {CUT_SHORT}


def test_a_command_runs_at_most_once_and_a_saved_one_is_there() -> None:
    assert broken(Tallied("l1", ["saved"], {"saved": 1, "cut": 1})) == set()
    assert broken(Tallied("l1", [], {"cut": 2})) == {RUNS_ONCE}
    assert broken(Tallied("l1", ["saved"], {})) == {RUNS_ONCE}


def test_a_command_is_interrupted_only_by_an_outage_that_it_met() -> None:
    def interrupted(began: float) -> set[str]:
        ran = Ran(OWN_EXIT, "l1", "true", PASSED, {"error": "interrupted"}, began)
        return broken(Leased("s", "l1", 1, 0), Fault("store: outage", ["store"], 0.5, True), ran)

    assert interrupted(began=0.7) == set()
    assert interrupted(began=1.5) == judged({"error": "interrupted"}) == {CUT_SHORT}
