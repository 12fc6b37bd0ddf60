"""The time that a caller loses to servers which fail or hold its calls.

A host counts a lease's own stalls, but cannot see these. The client samples nothing: it knows when
its attempts have failed, and each answer of a server says when the cluster last stalled.
"""

import enum
import math
import time
from collections.abc import Callable, Iterable
from contextvars import ContextVar

# As on a host, a shorter wait is no stall.
STALL_MIN = 1.0
# One attempt follows another at once, but for the turns of the event loop.
GAP_MAX = 0.1
HEADER = "forklog-stalls"

Span = tuple[float, float]


class Delay(enum.Enum):
    FAILING = "a call had failed, and failed again"
    HELD = "a call then failed, or the cluster stalled, but the call might have waited anyway"
    QUEUED = "a call waited for room, which is no stall"


OnDelay = Callable[[float, Delay], object]
# It is told of the seconds that a call has just lost.
ON_DELAY = ContextVar[OnDelay | None]("ON_DELAY", default=None)


class Stalls:
    """Adds up the stretches of `STALL_MIN` or more. Calls that wait side by side count once."""

    def __init__(self) -> None:
        self._past, self._began, self._ended = 0.0, 0.0, -math.inf
        self._past_ended = -math.inf

    @property
    def seconds(self) -> float:
        latest = self._ended - self._began
        return self._past + (latest if latest >= STALL_MIN else 0)

    def add(self, seconds: float) -> None:
        """Counts the last so many seconds."""
        now = time.monotonic()
        if now - seconds > self._ended + GAP_MAX:
            if self.seconds > self._past:
                self._past, self._past_ended = self.seconds, self._ended
            self._began = now
        self._began, self._ended = min(self._began, max(now - seconds, self._past_ended)), now


def spans_of(header: str | None) -> list[Span]:
    """The stalls that a server has just listed, by this machine's clock."""
    now, ages = time.monotonic(), (it.split("-") for it in (header or "").split(",") if it)
    return [(now - float(began), now - float(ended)) for began, ended in ages]


def overlap(stalls: Iterable[Span], began: float, ended: float) -> float:
    """A call that met under `STALL_MIN` of a stall may have been served all the same."""
    parts = (min(end, ended) - max(start, began) for start, end in stalls)
    return sum(it for it in parts if it >= STALL_MIN)
