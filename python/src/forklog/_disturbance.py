"""Whether forklog has disturbed a trial of Harbor or a sample of Inspect, which then has no score.

Agents and frameworks catch exceptions and carry on, so this is kept as a fact of its own. Every
later call raises it again, and each adapter gives it to its framework before that records a score.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterator

from .errors import Interrupted

# An agent that runs out of time is scored, unless outages took this many seconds of it.
HELD_UP_MIN = 1.0
# As on a host, an answer that takes longer than this has met an outage and not mere latency.
SILENCE_MAX = 2.0
# So has a run of answers that all take this much longer than the quickest, and that lasts as long.
EXCESS_MAX = 0.25


class Pace:
    """Finds the time for which a call that is always the same has been slow."""

    def __init__(self) -> None:
        self._quickest = math.inf
        self._spell: float | None = None
        self._counted = 0.0

    def is_slow(self, seconds: float) -> bool:
        return seconds > self._quickest + EXCESS_MAX

    def lost_by(self, asked: float, answered: float) -> float:
        """The seconds that this answer adds. A spell is recognised late, and counted in full."""
        self._quickest = min(self._quickest, answered - asked)
        if not self.is_slow(answered - asked):
            self._spell = None
        elif self._spell is None or asked - self._counted > SILENCE_MAX * 2:
            self._spell = self._counted = asked
        elif answered - self._spell >= SILENCE_MAX:
            lost, self._counted = answered - self._counted, answered
            return lost
        return 0.0


class Disturbance:
    def __init__(self) -> None:
        self.failure: Exception | None = None
        self.on_failure: Callable[[Exception], object] | None = None
        self.held_up = 0.0
        """The seconds for which outages have kept the task waiting, on its host or on the way."""

    def record(self, failure: Exception) -> None:
        self.failure = self.failure or failure
        if self.on_failure is not None:
            self.on_failure(self.failure)

    def check(self) -> None:
        if self.failure is not None:
            raise self.failure

    def processes_waited(self, seconds: float) -> None:
        """Clocks in the container run on through an outage, so a test may have failed of it."""
        if seconds >= SILENCE_MAX:
            self.record(Interrupted(f"outages kept its processes waiting for {seconds:.1f} s"))

    def time_ran_out(self, since: float = 0.0) -> None:
        """No outage puts off a framework's own time limit. `since` is `held_up` at its start."""
        if (seconds := self.held_up - since) >= HELD_UP_MIN:
            self.record(Interrupted(f"time ran out after outages of {seconds:.1f} s"))

    @contextlib.contextmanager
    def watching(self, *tasks_own: type[Exception]) -> Iterator[None]:
        """Every exception is a disturbance, except those that the task may have caused."""
        self.check()
        try:
            yield
        except asyncio.CancelledError:
            self.time_ran_out()
            raise
        except tasks_own:
            self.check()
            raise
        except Exception as failure:
            self.record(failure)
            raise
        self.check()
