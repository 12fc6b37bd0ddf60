"""Counts the outages that no call of a trial fails for, and those that only a daemon feels.

A task can fill its host's link, so no call that crosses that link is timed. The servers and the
store are timed with a call that stops at them, and the host is only asked for its own count.
"""

import asyncio
import functools
import time

import anyio
import anyio.to_thread

from ._disturbance import SILENCE_MAX, Disturbance, Pace
from ._servers import Servers
from .errors import Fenced

PROBE_INTERVAL, TICK = 0.5, 0.25


async def probe(servers: Servers, session: str, lease: str, disturbance: Disturbance) -> None:
    async with asyncio.TaskGroup() as tasks:
        timing = tasks.create_task(_time_servers(servers, session, disturbance))
        await _follow_host(servers, lease, disturbance)
        timing.cancel()


async def _follow_host(servers: Servers, lease: str, disturbance: Disturbance) -> None:
    """The host counts the time for which outages, or its own freezing, have held the lease up."""
    body = {"lease": lease, "key": "", "stdout_offset": 0, "stderr_offset": 0}
    last = waited = 0.0
    while disturbance.failure is None:
        try:
            total = (await servers.call_unnoticed("exec/read", body)).get("outages", last)
        except Fenced:
            return
        except Exception:
            total = last
        # An upgrade starts the host's count again.
        growth, last = max(total - last, 0), total
        waited += growth
        disturbance.held_up += growth
        disturbance.processes_waited(waited)
        await asyncio.sleep(PROBE_INTERVAL)


async def _time_servers(servers: Servers, session: str, disturbance: Disturbance) -> None:
    body, pace, turn = {"session": session}, Pace(), anyio.CapacityLimiter(1)

    async def ask() -> float:
        began = time.monotonic()
        await servers.call_unnoticed("show", body)
        took = time.monotonic() - began
        if pace.is_slow(took) and took < SILENCE_MAX:
            # A busy event loop slows every call on it, so the call is timed again outside it.
            timing = functools.partial(servers.time_apart, "show", body, SILENCE_MAX)
            again = await anyio.to_thread.run_sync(timing, abandon_on_cancel=True, limiter=turn)
            took = min(took, again)
        return took

    while True:
        asking = asyncio.create_task(ask())
        # An outage may have begun as soon as the last answer came.
        silence, asked, was_blocked = PROBE_INTERVAL, time.monotonic(), False
        try:
            while True:
                began = time.monotonic()
                answered, _ = await asyncio.wait([asking], timeout=TICK)
                # A framework that blocks this loop has held the probe up by itself.
                is_blocked = time.monotonic() - began > 2 * TICK
                was_blocked |= is_blocked
                if answered:
                    break
                if is_blocked:
                    continue
                silence += TICK
                if silence >= SILENCE_MAX:
                    disturbance.held_up += silence if silence == SILENCE_MAX else TICK
        finally:
            asking.cancel()
        if not asking.exception() and not was_blocked and silence < SILENCE_MAX:
            disturbance.held_up += pace.lost_by(asked, asked + asking.result())
        await asyncio.sleep(PROBE_INTERVAL)
