"""The rule for moves, on what a cluster is hard to bring to."""

import pytest

from forklog._history import Known
from forklog._move_rule import Plan, Refusal, after_loss
from forklog.models import LeaseEnd, LeaseInfo, LeftBehind, Point

CHECKPOINT = Point(session="s-0-1-1", position=3)
CLEAN = Known(CHECKPOINT, LeftBehind(commands=2))


def judge(
    known: Known,
    cause: str = "host_lost",
    position: int = 3,
    at_pause: LeftBehind | None = None,
    *,
    has_commands: bool = False,
) -> Plan | Refusal:
    names = {"lease": "l-0-1-1-1", "session": CHECKPOINT.session, "host": "host-0", "live": False}
    lease = LeaseInfo(**names, position=position, ended=LeaseEnd(cause=cause), left_behind=at_pause)
    return after_loss(known, lease, carry_on=False, has_commands=has_commands, has_puts=False)


def test_a_process_that_has_ended_since_the_checkpoint_spoils_it() -> None:
    busy = Known(CHECKPOINT, LeftBehind(processes=["make"], commands=2))
    assert isinstance(judge(busy.surveyed(LeftBehind(commands=2))), Refusal)
    assert isinstance(judge(CLEAN.surveyed(LeftBehind(commands=2))), Plan)


def test_writes_that_the_client_did_not_make_are_never_rolled_back() -> None:
    assert "another caller" in str(judge(CLEAN, position=4))


@pytest.mark.parametrize(("at_pause", "outcome"), [(2, Plan), (3, Refusal)])
def test_a_refused_command_is_sent_again_only_if_it_never_began(
    at_pause: int, outcome: type
) -> None:
    found = judge(CLEAN, "drained", at_pause=LeftBehind(commands=at_pause), has_commands=True)
    assert isinstance(found, outcome)


def test_a_command_that_the_deadline_cuts_short_names_what_held_its_session() -> None:
    at_pause = LeftBehind(processes=["tmux"], commands=3)
    assert "'tmux'" in str(judge(Known(), "drained", at_pause=at_pause, has_commands=True))


def test_a_move_hides_no_failure_of_the_machine() -> None:
    found = judge(CLEAN, "drained", at_pause=LeftBehind(interrupted="its container was killed"))
    assert found == Refusal("its container was killed")


@pytest.mark.parametrize("cause", ["paused", "expired", "taken_over", "rolled_back", "deleted"])
def test_a_lease_that_was_ended_on_purpose_stays_ended(cause: str) -> None:
    assert judge(CLEAN, cause) == Refusal(None)
