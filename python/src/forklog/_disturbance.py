"""Whether forklog has disturbed a trial of Harbor or a sample of Inspect, which then has no score.

Agents and frameworks catch exceptions and carry on, so this is kept as a fact of its own. Every
later call raises it again, and each adapter gives it to its framework before that records a score.
"""

import asyncio
import contextlib
import errno
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AbstractContextManager

from ._clock import Clock
from ._stalls import STALL_MIN, Delay, Stalls
from .errors import ForklogError, Interrupted, Invalid, afresh

# A task's own timeouts run on through stalls, so after this many seconds no result is sound.
STALLED_MAX = 2.0
# If there is no room for this much of a trial's downloads, the fault is the machine's.
SMALL_BYTES = 64 << 20
NO_SPACE = (errno.ENOSPC, errno.EDQUOT)
MACHINES_FAULTS = (errno.EIO, errno.EROFS, errno.EMFILE, errno.ENFILE, errno.ENOMEM)


class EntrypointEnded(RuntimeError):
    """The task has no score. That is no disturbance, since its agent may have brought it about."""


class Disturbance:
    def __init__(self) -> None:
        self.failure: Exception | None = None
        self.on_failure: Callable[[Exception], object] | None = None
        self.downloaded_bytes = 0
        self.clock = Clock()
        self.stop_frameworks_clock: Callable[[], AbstractContextManager[object]] = (
            contextlib.nullcontext
        )
        """For a framework whose limits do not run by `clock`."""
        self._saves, self._stopped = 0, contextlib.ExitStack()
        self._calls, self._leases = Stalls(), dict[str, float]()
        self.forks = set[Callable[[], Awaitable[None]]]()
        """For each fork that is running, a call that records what its host has to tell."""
        self.scored_leases: list[str] = []
        """That of the trial's own session, which it keeps while it waits for more."""
        self._queued, self._has_run_out = 0.0, False

    @property
    def stalled(self) -> float:
        """The seconds for which stalls have held up its calls, or its processes on their hosts."""
        return self._calls.seconds + sum(self._leases.values())

    @property
    def held_up(self) -> float:
        """The same, with the time for which its forks have waited for room."""
        return self.stalled + self._queued

    def record(self, failure: Exception) -> None:
        """The first is kept, unless it is an entrypoint's end, which a disturbance may explain."""
        if self.failure is None or isinstance(self.failure, EntrypointEnded):
            self.failure = afresh(failure)
        if self.on_failure is not None:
            self.on_failure(afresh(self.failure))

    def check(self) -> None:
        self._judge_stalls()
        if self.failure is not None:
            raise afresh(self.failure)

    def note_delay(self, seconds: float, delay: Delay) -> None:
        """It is judged once the call has ended, whose own error would say more."""
        if delay is Delay.QUEUED:
            self._queued += seconds
        else:
            self._calls.add(seconds)

    @contextlib.contextmanager
    def saving(self) -> Iterator[None]:
        """Docker has no saves, so those of `carry_on` count against no limit of the trial's."""
        if not self._saves:
            self._stopped.enter_context(self.clock.stopped())
            self._stopped.enter_context(self.stop_frameworks_clock())
        self._saves += 1
        try:
            yield
        finally:
            self._saves -= 1
            if not self._saves:
                self._stopped.close()

    def note_lease(self, lease: str, stalled: float) -> None:
        """Takes a host's word for how long a lease has been stalled in all."""
        self._leases[lease] = max(stalled, self._leases.get(lease, 0))
        self._judge_stalls()

    def time_ran_out(self, since: float | None = None) -> None:
        """`since` is `held_up` at the start of a limit that was not the whole task's.

        The hosts tell of some stalls only later, so the end of the whole task's is remembered.
        """
        self._has_run_out |= since is None
        if (seconds := self.held_up - (since or 0)) >= STALL_MIN:
            self.record(Interrupted(f"time ran out after outages of {seconds:.1f} s"))

    def _judge_stalls(self) -> None:
        if self.failure is not None and not isinstance(self.failure, EntrypointEnded):
            return
        if self.stalled >= STALLED_MAX:
            calls = self._calls.seconds
            where = f"{calls:.1f} s at its servers, and {self.stalled - calls:.1f} s on its hosts"
            text = f"outages kept it waiting for {self.stalled:.1f} s: {where}"
            self.record(Interrupted(f"{text}, whose logs give the cause of each stall"))
        elif self._has_run_out and self.stalled >= STALL_MIN:
            self.record(Interrupted(f"time ran out after outages of {self.stalled:.1f} s"))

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
