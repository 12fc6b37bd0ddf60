"""Waiting in the queue of a full cluster."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextvars import ContextVar
from typing import Any

from ._config import as_list
from ._servers import Servers
from ._stalls import ON_DELAY, Delay
from .errors import ForklogError, Invalid, Unavailable

# A wait that is shorter than this is not worth a line.
QUIET_FOR = 1.0
# The place lapses by itself within seconds, so it is not worth waiting long to give it up.
LEAVE_TIMEOUT = 2.0

# A call that is shielded from cancellation leaves the queue once this event is set.
GIVEN_UP = ContextVar[asyncio.Event | None]("GIVEN_UP", default=None)

_log = logging.getLogger("forklog")


@dataclasses.dataclass(frozen=True)
class Wait:
    """How a `resume` or a `spawn` waits for room. `wait=True` stands for the defaults."""

    timeout: float | None = None
    """After this many seconds in the queue the call raises `Unavailable`, and has done nothing."""
    headroom: int = 0
    """How many more leases the trial will need at once, if the cluster keeps fewer free."""
    for_running_trial: bool = False
    """Whether a running trial of another family needs the lease, as it does its verifier's."""
    holds: Sequence[str] | None = None
    """The leases that the trial keeps until the call returns, beside those of mounted ancestors.
    By default they are those of the `with` blocks that the call is made in."""


def trial_wait(*, for_running_trial: bool, holds: Sequence[str]) -> Wait:
    """How the adapters wait. Any trial may need one more lease, for a verifier or a `restore`."""
    headroom = os.environ.get("FORKLOG_HEADROOM") or "1"
    if not headroom.isdecimal():
        raise Invalid(f"FORKLOG_HEADROOM must be a number of leases, and is {headroom!r}")
    return Wait(headroom=int(headroom), for_running_trial=for_running_trial, holds=holds)


async def in_turn(
    servers: Servers,
    ask: Callable[[dict[str, Any]], Awaitable[Any]],
    body: dict[str, Any],
    session: str,
    wait: bool | Wait,
) -> Any:
    """Sends `body` for as long as it is queued. It holds no connection between two tries."""
    if not wait:
        return await ask(body)
    wait = wait if isinstance(wait, Wait) else Wait()
    terms: dict[str, Any] = {"headroom": wait.headroom, "for_running_trial": wait.for_running_trial}
    if wait.holds:
        terms["holds"] = as_list(wait.holds)
    began, is_shown = time.monotonic(), False
    queued: Mapping[str, int] | None = None

    async def leave() -> None:
        with contextlib.suppress(ForklogError, TimeoutError):
            async with asyncio.timeout(LEAVE_TIMEOUT):
                place = {"session": session, "key": body["key"]}
                await servers.call_unnoticed("leave-queue", place)

    while True:
        try:
            return await ask({**body, "wait": terms})
        except ForklogError as error:
            # An outage does not cost the call its place.
            answer, queued = error, error._queued or queued
            if queued is None or not isinstance(error, Unavailable):
                error._has_queued = queued is not None
                raise
        terms["since_ms"], waited = queued["since_ms"], time.monotonic() - began
        if waited >= QUIET_FOR and not is_shown:
            _log.warning("%s is waiting, behind %d calls: %s", session, queued["ahead"], answer)
            is_shown = True
        left = float("inf") if wait.timeout is None else wait.timeout - waited
        try:
            if left <= 0:
                raise answer
            await pause(min(queued["retry_ms"] / 1000, left))
        except (Unavailable, asyncio.CancelledError):
            await servers.finish(leave())
            raise


async def pause(seconds: float) -> None:
    """Sleeps between two tries, which is the one point at which a call can be given up cleanly."""
    # A trial that runs out of time after this must not be scored as if it had been slow.
    if (on_delay := ON_DELAY.get()) is not None:
        on_delay(seconds, Delay.QUEUED)
    if (given_up := GIVEN_UP.get()) is None:
        await asyncio.sleep(seconds)
        return
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(given_up.wait(), seconds)
    if given_up.is_set():
        raise asyncio.CancelledError
