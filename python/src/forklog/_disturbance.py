"""Whether forklog has disturbed a trial of Harbor or a sample of Inspect, which then has no score.

Agents and frameworks catch exceptions and carry on, so this is kept as a fact of its own. Every
later call raises it again, and each adapter gives it to its framework before that records a score.
"""

import asyncio
import contextlib
import errno
import math
from collections.abc import Callable, Iterator

from ._clock import Clock
from .errors import ForklogError, Interrupted, Invalid

# An agent that runs out of time is scored, unless outages took this many seconds of it.
HELD_UP_MIN = 1.0
# As on a host, an answer that takes longer than this has met an outage and not mere latency.
SILENCE_MAX = 2.0
# So has a run of answers that all take this much longer than the quickest, and that lasts as long.
EXCESS_MAX = 0.25
# If there is no room for this much of a trial's downloads, the fault is the machine's.
SMALL_BYTES = 64 << 20
NO_SPACE = (errno.ENOSPC, errno.EDQUOT)
MACHINES_FAULTS = (errno.EIO, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class EntrypointEnded(RuntimeError):
    """The task has no score. That is no disturbance, since its agent may have brought it about."""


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
        self.downloaded_bytes = 0
        self.clock = Clock()

    def record(self, failure: Exception) -> None:
        """The first is kept, unless it is an entrypoint's end, which a disturbance may explain."""
        if self.failure is None or isinstance(self.failure, EntrypointEnded):
            self.failure = failure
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
    def watching(self, *, is_start: bool = False) -> Iterator[None]:
        """Records the exceptions that no agent can have caused, which at a start is every one."""
        self.check()
        try:
            yield
        except asyncio.CancelledError:
            self.time_ran_out()
            raise
        except Exception as failure:
            if is_start or self._is_disturbance(failure):
                self.record(failure)
            else:
                self.check()
            raise
        self.check()

    def _is_disturbance(self, failure: Exception) -> bool:
        if isinstance(failure, OSError):
            is_small = self.downloaded_bytes <= SMALL_BYTES
            return failure.errno in MACHINES_FAULTS or (failure.errno in NO_SPACE and is_small)
        return isinstance(failure, ForklogError) and not isinstance(failure, Invalid)
