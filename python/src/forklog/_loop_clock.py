"""The clock of the client's own timeouts, which stops while its event loop is blocked.

A caller that blocks the loop keeps the client from sending a call, and from reading an answer that
has long arrived. By the wall clock that would pass for a silent server, and so for an outage.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterator

from ._clock import Clock

TICK = 0.1
# However long one turn of the loop takes, it counts for no more. A call needs about ten turns.
TURN_MAX = 0.25


class LoopClock(Clock):
    """Two readings can be compared only if it has been `running` from one to the other."""

    def __init__(self) -> None:
        super().__init__()
        self._read_at = time.monotonic()
        self._users = 0
        self._ticker: asyncio.TimerHandle

    def read(self) -> float:
        before, self._read_at = self._read_at, time.monotonic()
        self._stood += max(self._read_at - before - TURN_MAX, 0)
        return self._read_at - self._stood

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """All of a client's calls share one timer, and an idle client has none."""
        if not self._users:
            self._tick()
        self._users += 1
        try:
            yield
        finally:
            self._users -= 1
            if not self._users:
                self._ticker.cancel()

    def _tick(self) -> None:
        self.read()
        self._ticker = asyncio.get_running_loop().call_later(TICK, self._tick)
