"""The rules about terms and bases pass a good history, and catch one with a flaw."""

from checker.bases import COMMITTED
from checker.lease_checks import EXPIRY_SAVES, LASTS, NEVER_EARLY
from checker.record import (
    Called,
    Discarding,
    Event,
    Expired,
    Fault,
    Made,
    MountFailed,
    Read,
    Seen,
    Termed,
)
from checker.tests.histories import broken
from checker.tests.test_checks import AFTER, refused, written

ELSEWHERE = Fault("host: kill", ["host-9"], 0.5, True)
FAILURE = MountFailed("l1", "write", "EROFS")


def test_a_mount_lasts_a_term_from_its_last_renewal() -> None:
    def renewal() -> Called:
        return Called(["renew", "l1"], None, 0, {})

    def judged(*events: Event) -> set[str]:
        return broken(*written(), Termed("l1", 2), ELSEWHERE, *events)

    assert (
        judged(FAILURE) == judged(refused("unavailable", "renew", "l1", code=5), FAILURE) == set()
    )
    assert judged(renewal(), FAILURE) == judged(FAILURE, renewal()) == {NEVER_EARLY}
    assert judged(renewal(), refused("fenced", "renew", "l1")) == {NEVER_EARLY}


def test_an_expiry_saves_every_step_unless_the_host_is_lost() -> None:
    def judged(saved: int, *faults: Event) -> set[str]:
        ending = [Expired("l1", 3, 1), Seen("s", 1, AFTER[saved])]
        return broken(*written(), Termed("l1", 2), *faults, *ending)

    assert judged(3) == judged(2, Fault("host: kill", [""], 0.5, True)) == set()
    assert judged(2) == judged(2, Fault("host: freeze", [""], 2, True)) == {EXPIRY_SAVES}


def test_only_a_forced_delete_ends_a_lease() -> None:
    assert broken(*written(), ELSEWHERE, Discarding("s", None, force=True), FAILURE) == set()
    assert broken(*written(), ELSEWHERE, Discarding("s", None), FAILURE) == {LASTS}


def test_a_base_keeps_its_files() -> None:
    made = Made(COMMITTED, "b", {"a": ["1"]})
    assert broken(made, Read("b", {"a": ["1"]})) == set()
    assert broken(made, Read("b", {"a": ["2"]})) == broken(made, Read("b", {})) == {COMMITTED}
