"""The time that a caller loses to servers which fail or hold its calls.

A host counts a lease's own stalls, but cannot see these. The client samples nothing: it knows when
its attempts have failed, and each answer of a server says when the cluster last stalled.

A poll waits anyway, so an outage needs evidence. A call is failing from a failure until the start
of the attempt that succeeds. Before that failure, and in that attempt, it was held only for as long
as a server was silent or named a stall. The Rust client's `delays.rs` passes the same traces.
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
    FAILING = "a call had failed, and its attempt that succeeded had not begun"
    HELD = "a server was silent, or the cluster stalled, but the call might have waited anyway"
    QUEUED = "a call waited for room, which is no stall"


OnDelay = Callable[[float, Delay], object]
# It is told of the seconds that a call has just lost.
ON_DELAY = ContextVar[OnDelay | None]("ON_DELAY", default=None)


class Attempts:
    """Tells `on_delay` what the attempts of one call have lost. It reads no clock."""

    def __init__(self, on_delay: OnDelay | None) -> None:
        self._on_delay = on_delay or (lambda *_: None)
        # Once one has failed, how far its time has been counted.
        self._counted_until: float | None = None

    def begin(self, now: float) -> None:
        if self._counted_until is not None:
            self._on_delay(now - self._counted_until, Delay.FAILING)
            self._counted_until = now

    def end(self, now: float, stalled: float, *, has_failed: bool) -> None:
        """For `stalled` of this attempt, its server was silent or has named a stall."""
        if stalled >= STALL_MIN:
            self._on_delay(stalled, Delay.HELD)
        if has_failed:
            self.begin(now)
            self._counted_until = now


class Stalls:
    """Adds up the stretches of `STALL_MIN` or more. Calls that wait side by side count once."""

    def __init__(self) -> None:
        self._past, self._began, self._ended = 0.0, 0.0, -math.inf
        self._past_ended = -math.inf

    @property
    def seconds(self) -> float:
        latest = self._ended - self._began
        return self._past + (latest if latest >= STALL_MIN else 0)

    def add(self, seconds: float, now: float | None = None) -> None:
        """Counts the last so many seconds."""
        now = time.monotonic() if now is None else now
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
