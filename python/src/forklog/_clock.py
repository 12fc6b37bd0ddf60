"""The clock of Harbor's time limits, which stops for the waits that Docker would not have.

Tasks set their limits for a machine that has room for them at once. A stall does not stop it, since
a trial that a stall could have made late has no score.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Iterator

# It keeps a limit that is nearly over from spinning while the clock is stopped.
SLEEP_MIN = 0.02


class Clock:
    def __init__(self) -> None:
        self._stops, self._stopped_at, self._stood = 0, 0.0, 0.0
        self._runs_since = time.monotonic()

    def read(self) -> float:
        return (self._stopped_at if self._stops else time.monotonic()) - self._stood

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
                self._runs_since = time.monotonic()
                self._stood += self._runs_since - self._stopped_at

    def excuse(self, seconds: float) -> None:
        """Takes the last so many seconds back, unless they have been excused already."""
        if not self._stops:
            now = time.monotonic()
            self._stood += min(seconds, now - self._runs_since)
            self._runs_since = now

    @contextlib.asynccontextmanager
    async def limit(self, seconds: float | None) -> AsyncIterator[asyncio.Timeout]:
        """As `asyncio.timeout`, by this clock."""
        if seconds is None:
            async with asyncio.timeout(None) as scope:
                yield scope
            return
        loop, end = asyncio.get_running_loop(), self.read() + seconds
        timer: asyncio.TimerHandle

        def look() -> None:
            nonlocal timer
            if (left := end - self.read()) > 0:
                timer = loop.call_later(max(left, SLEEP_MIN), look)
            elif not scope.expired():
                scope.reschedule(loop.time())

        async with asyncio.timeout(None) as scope:
            timer = loop.call_later(seconds, look)
            try:
                yield scope
            finally:
                timer.cancel()
