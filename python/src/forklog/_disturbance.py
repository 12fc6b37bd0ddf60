"""Whether forklog has disturbed a trial of Harbor or a sample of Inspect, which then has no score.

Agents and frameworks catch exceptions and carry on, so this is kept as a fact of its own. Every
later call raises it again, and each adapter gives it to its framework before that records a score.
"""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

from .errors import Interrupted

# An agent that runs out of time is scored, unless outages took this many seconds of it.
HELD_UP_MIN = 1.0
# As on a host, an answer that takes longer than this has met an outage and not mere latency.
SILENCE_MAX = 2.0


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
