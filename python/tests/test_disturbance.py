"""What a disturbed trial raises."""

import pytest

from forklog._disturbance import Disturbance
from forklog.errors import Fenced


def test_a_failure_that_is_raised_again_is_not_its_own_cause() -> None:
    """Inspect formats an error with `rich`, which follows such a circle for ever."""
    disturbance, lost = Disturbance(), Fenced("lost")

    def call_that_is_still_under_way() -> None:
        with disturbance.watching():
            disturbance.record(lost)
            try:
                disturbance.check()
            except Fenced as failure:
                raise RuntimeError("stopped") from failure

    with pytest.raises(Fenced, match="lost") as raised:
        call_that_is_still_under_way()
    link: BaseException | None = raised.value
    chain = list[BaseException]()
    while link is not None:
        assert link not in chain
        chain.append(link)
        link = link.__cause__ or link.__context__
