"""The clock of a framework's time limits, which leaves out what forklog has kept a task waiting.

Tasks set their limits for a local disk, and for a machine that has room for them at once.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable, Iterator

# It keeps a limit that is nearly over from spinning while the clock is stopped.
SLEEP_MIN = 0.02


class Clock:
    def __init__(self) -> None:
        self.excused = 0.0
        self.on_excuse: Callable[[float], object] | None = None
        self._stops, self._stopped_at = 0, 0.0

    def read(self) -> float:
        return (self._stopped_at if self._stops else time.monotonic()) - self.excused

    def excuse(self, seconds: float) -> None:
        if seconds > 0 and not self._stops:
            self.excused += seconds
            if self.on_excuse is not None:
                self.on_excuse(seconds)

    @contextlib.contextmanager
    def stopped(self) -> Iterator[None]:
        if not self._stops:
            self._stopped_at = time.monotonic()
        self._stops += 1
        try:
            yield
        finally:
            self._stops -= 1
            self.excuse(time.monotonic() - self._stopped_at)

    @contextlib.asynccontextmanager
    async def limit(self, seconds: float | None) -> AsyncIterator[None]:
        """As `asyncio.timeout`, by this clock."""
        if seconds is None:
            yield
            return
        loop, end = asyncio.get_running_loop(), self.read() + seconds
        timer: asyncio.TimerHandle

        def look() -> None:
            nonlocal timer
            if (left := end - self.read()) > 0:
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
        self._trials, self._owed = trials, 0.0
        self._waiters, self._was_awaited = 0, False

    @contextlib.contextmanager
    def awaited(self) -> Iterator[None]:
        if not self._was_awaited:
            self._owed, self._was_awaited = self._trials.excused, True
        self._waiters += 1
        try:
            yield
        finally:
            self._waiters -= 1

    def note_report(self, seconds: float) -> None:
        self.excuse(seconds)
        if self._was_awaited:
            # Forks wait side by side, so the trial is owed the longest wait and not their sum.
            self._owed += seconds
            self._trials.excuse(self._owed - self._trials.excused)
        self._was_awaited = self._waiters > 0
