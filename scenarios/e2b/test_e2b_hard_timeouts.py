"""A program cannot buy time."""

import pytest

from e2b import TimeoutException
from harness import TRIGGER, promise, within
from harness.fronts import Front, output


@pytest.mark.usefixtures("ahead_of_others")
def test_a_timeout_kills_a_child_that_ignores_sigterm(front: Front) -> None:
    box, trap = front.create(), "trap '' TERM;" if TRIGGER else ""
    output(box, "true")
    with pytest.raises(TimeoutException):
        box.commands.run(f"({trap} sleep 1000; true) & wait", timeout=3)
    promise(within(10, lambda: not output(box, "pidof sleep || true")))
