"""The rules about leases and placement pass a good history, and catch one with a flaw."""

import pytest

from checker.history import History
from checker.lease_checks import HEALTHY, LAPSED, PLACED, SILENT, bare_calls, plain_resumes
from checker.record import Answer, Called, Drained, Event, Fault, Leased, Silenced, Spread
from checker.tests.histories import broken

GRANTED = {"lease": "l2", "epoch": 2}
HELD = {"error": {"kind": "held"}}
UNKNOWN = {"error": {"kind": "unavailable"}}


def call(answer: Answer, *args: str, began: float = 0, at: float = 0) -> Called:
    code = {"": 0, "unavailable": 5}.get(answer.get("error", {}).get("kind", ""), 3)
    return Called(list(args), None, code, answer, began, at=at)


def fault(kind: str, node: str, began: float, at: float) -> Fault:
    return Fault(kind, [node], at - began, True, began, at=at)


def resumed_at_20(answer: Answer, *events: Event) -> list[bool]:
    """The verdicts on a plain resume, which comes just after a change of leader."""
    history = [
        Leased("s", "l1", 1, 0, "host-0", at=1),
        fault("server: kill", "server-0", 12, 13),
        *events,
        call(answer, "resume", "s", began=20, at=21),
    ]
    verdicts = list(plain_resumes(History(history)))
    assert {verdict.promise for verdict in verdicts} <= {HEALTHY}
    return [verdict.kept for verdict in verdicts]


@pytest.mark.parametrize(
    "events",
    [
        [],
        [fault("all servers: freeze", "server-0", 10, 19)],
        [fault("host: upgrade", "host-0", 10, 22)],
        [fault("host: freeze", "host-1", 10, 22)],
        [fault("host: freeze", "host-0", 5, 15)],
        [fault("host: freeze", "host-0", 20, 21)],
        [fault("host: kill", "host-0", 22, 23)],
        [call(UNKNOWN, "resume", "s", began=14, at=15), fault("host: freeze", "host-0", 30, 40)],
    ],
)
def test_a_plain_resume_never_takes_a_session_from_a_healthy_host(events: list[Event]) -> None:
    assert resumed_at_20(HELD, *events) == [True]
    assert resumed_at_20(GRANTED, *events) == [False]


@pytest.mark.parametrize(
    "cause",
    [
        fault("host: freeze", "host-0", 10, 22),
        fault("host: kill", "host-0", 10, 11),
        call(UNKNOWN, "pause", "l1", began=3, at=4),
        call(UNKNOWN, "resume", "s", "--takeover", began=3, at=4),
    ],
)
def test_a_plain_resume_may_follow_a_lease_that_ended_or_lapsed(cause: Event) -> None:
    assert resumed_at_20(GRANTED, cause) == []


def test_a_bare_fork_is_held_only_if_something_happened_to_the_holder() -> None:
    def verdicts(struck: Fault) -> list[bool]:
        leased, fork = (
            Leased("s", "l1", 1, 0, "host-0", at=1),
            call(HELD, "fork", "s", began=20, at=21),
        )
        return [verdict.kept for verdict in bare_calls(History([leased, struck, fork]))]

    assert verdicts(fault("host: freeze", "host-0", 10, 22)) == [True]
    assert verdicts(fault("host: kill", "host-0", 10, 11)) == [True]
    assert verdicts(fault("host: freeze", "host-0", 5, 15)) == [False]
    assert verdicts(fault("server: kill", "server-0", 10, 22)) == [False]


def fenced(position: int | None) -> Answer:
    return {"error": {"kind": "fenced", "position": position}}


def silent(*calls: Called) -> set[str]:
    """These calls are made while the holder is silent, and the next one starts at position 4."""
    first, second = Leased("s", "l1", 1, 0), Leased("s", "l2", 2, 4)
    return broken(first, *calls, Silenced("s", "l1", 0), second)


@pytest.mark.parametrize("command", ["fork", "merge", "ls", "diff", "cat", "export", "commit"])
def test_a_bare_call_never_goes_on_without_a_silent_holder(command: str) -> None:
    assert silent(call(UNKNOWN, command, "s"), call(HELD, command, "s")) == set()
    assert silent(call({}, command, "s")) == {SILENT}
    assert silent(call({}, command, "s@saved")) == set()
    assert silent(call(HELD, command, "s@saved")) == {SILENT}


@pytest.mark.parametrize("command", ["sync", "pause"])
def test_a_lapsed_lease_ends_with_its_last_saved_position(command: str) -> None:
    ending = call(fenced(4), command, "l1")
    assert silent(call(UNKNOWN, command, "l1"), ending, call(HELD, "fork", "s")) == set()
    assert silent(ending, call({}, "fork", "s")) == {SILENT}
    for answer in (fenced(3), fenced(None), HELD, {"position": 4}):
        assert silent(call(answer, command, "l1")) == {LAPSED}


def test_a_draining_host_gets_no_session() -> None:
    def placed(host: str, began: float) -> set[str]:
        return broken(Leased("s", "l1", 1, 0, host, began), Drained("host-0", -1))

    assert placed("host-1", began=0) == set()
    assert placed("host-0", began=-2) == set()
    assert placed("host-0", began=0) == {PLACED}


def test_no_host_gets_most_of_a_fork() -> None:
    assert broken(Spread(["a", "a", "b", "b"])) == set()
    assert broken(Spread(["a", "a", "a", "b"])) == {PLACED}
