"""The clock of Harbor's time limits, which stops for the waits that Docker would not have.

Tasks set their limits for a machine that has room for them at once. A stall does not stop it, since
a trial that a stall could have made late has no score.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from contextlib import AbstractAsyncContextManager
from typing import Any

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

    def limit(self, seconds: float | None) -> AbstractAsyncContextManager[asyncio.Timeout]:
        """As `asyncio.timeout`, by this clock."""
        return asyncio.timeout(None) if seconds is None else _Limit(self, seconds)


class _Limit:
    """Each call of a client has one, and a generator would cost twice as much."""

    def __init__(self, clock: Clock, seconds: float) -> None:
        self._clock, self._seconds, self._scope = clock, seconds, asyncio.timeout(None)

    async def __aenter__(self) -> asyncio.Timeout:
        await self._scope.__aenter__()
        self._end = self._clock.read() + self._seconds
        self._timer = asyncio.get_running_loop().call_later(self._seconds, self._look)
        return self._scope

    async def __aexit__(self, *ending: Any) -> None:
        self._timer.cancel()
        await self._scope.__aexit__(*ending)

    def _look(self) -> None:
        loop = asyncio.get_running_loop()
        if (left := self._end - self._clock.read()) > 0:
            self._timer = loop.call_later(max(left, SLEEP_MIN), self._look)
        elif not self._scope.expired():
            self._scope.reschedule(loop.time())
