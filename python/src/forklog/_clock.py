"""The clock of a framework's time limits, which leaves out what forklog has kept a task waiting.

Tasks set their limits for a local disk, and for a machine that has room for them at once.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import TypeVar

T = TypeVar("T")

# It keeps a limit that is nearly over from spinning while the clock is stopped.
SLEEP_MIN = 0.02
COUNT_INTERVAL = 0.1
# An endless loop of saves looks like a long one, and must still reach its limit.
GRACE_FACTOR = 9


def grace_for(limit: float | None) -> float:
    """For how long a limit of so many seconds leaves out waits for the store in full."""
    return GRACE_FACTOR * (limit or 0)


def left_out(limit: float | None, excused: float, waited: float) -> float:
    """How much of all that was `waited` a limit leaves out. The excused part uses up grace too."""
    return max(excused, min(waited, grace_for(limit)))


class Clock:
    def __init__(self) -> None:
        self.excused = 0.0
        self.latency = 0.0
        """The waits that are not excused, and that each limit leaves out up to its grace."""
        self.on_excuse: Callable[[float, float], object] | None = None
        self._stops, self._stopped_at, self._stood = 0, 0.0, 0.0
        self._commands = 0

    def read(self) -> float:
        return (self._stopped_at if self._stops else time.monotonic()) - self.excused

    def excuse(self, seconds: float, latency: float = 0) -> None:
        if not self._stops:
            self.excused += seconds
            self.latency += latency
            if self.on_excuse is not None:
                self.on_excuse(seconds, latency)

    def start_timer(self) -> Callable[[float], float]:
        """The result tells how much is left of a limit of so many seconds, which starts now."""
        began, latency, slow_before = self.read(), self.latency, self.excused - self._stood

        def left_of(limit: float) -> float:
            slow = self.excused - self._stood - slow_before
            grace = left_out(limit, slow, slow + self.latency - latency) - slow
            return began + limit + grace - self.read()

        return left_of

    @contextlib.contextmanager
    def stopped(self) -> Iterator[None]:
        if not self._stops:
            self._stopped_at = time.monotonic()
        self._stops += 1
        try:
            yield
        finally:
            self._stops -= 1
            if not self._stops:
                self._stood += (seconds := time.monotonic() - self._stopped_at)
                self.excuse(seconds)

    @contextlib.contextmanager
    def running_command(self) -> Iterator[None]:
        self._commands += 1
        try:
            yield
        finally:
            self._commands -= 1

    async def as_latency(self, work: Awaitable[T], *, beside_commands: bool = False) -> T:
        """Counts a wait for the store that no host sees, but not beside one that a host reports.

        A command may be computing, and a loop of copies beside it must not buy it time.
        """
        loop, began, before = asyncio.get_running_loop(), self.read(), self.latency
        timer: asyncio.Handle

        def count() -> None:
            nonlocal timer, began, before
            if self._commands and not beside_commands:
                began, before = self.read(), self.latency
            self.excuse(0, max(self.read() - began - (self.latency - before), 0))
            timer = loop.call_later(COUNT_INTERVAL, count)

        timer = loop.call_later(COUNT_INTERVAL, count)
        try:
            return await work
        finally:
            timer.cancel()
            count()
            timer.cancel()

    @contextlib.asynccontextmanager
    async def limit(self, seconds: float | None) -> AsyncIterator[None]:
        """As `asyncio.timeout`, by this clock."""
        if seconds is None:
            yield
            return
        loop, left_of = asyncio.get_running_loop(), self.start_timer()
        timer: asyncio.TimerHandle

        def look() -> None:
            nonlocal timer
            if (left := left_of(seconds)) > 0:
                timer = loop.call_later(max(left, SLEEP_MIN), look)
            else:
                scope.reschedule(loop.time())

        async with asyncio.timeout(None) as scope:
            timer = loop.call_later(seconds, look)
            try:
                yield
            finally:
                timer.cancel()


class SessionClock(Clock):
    """It takes the waits that a host excuses, and passes them on to its trial's clock.

    Only a wait that the trial shares is passed on. Otherwise a daemon that keeps saving would buy
    its agent time to think.
    """

    def __init__(self, trials: Clock) -> None:
        super().__init__()
        self._trials, self._owed, self._owed_latency = trials, 0.0, 0.0
        self._waiters, self._was_awaited = 0, False

    @contextlib.contextmanager
    def awaited(self) -> Iterator[None]:
        if not self._was_awaited:
            self._owed, self._owed_latency = self._trials.excused, self._trials.latency
            self._was_awaited = True
        self._waiters += 1
        try:
            yield
        finally:
            self._waiters -= 1

    def note_report(self, seconds: float, latency: float) -> None:
        self.excuse(seconds, latency)
        if self._was_awaited:
            # Forks wait side by side, so the trial is owed the longest wait and not their sum.
            self._owed += seconds
            self._owed_latency += latency
            owed = self._owed - self._trials.excused, self._owed_latency - self._trials.latency
            self._trials.excuse(*(max(it, 0) for it in owed))
        self._was_awaited = self._waiters > 0
