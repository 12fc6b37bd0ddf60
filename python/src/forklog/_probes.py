"""Counts the outages that no call of a trial fails for, and those that only a daemon feels.

A task can fill its host's link, so no call that crosses that link is timed. The servers and the
store are timed with a call that stops at them, and the host is only asked for its own count.
"""

import asyncio
import functools
import time

import anyio
import anyio.to_thread

from ._clock import SessionClock
from ._disturbance import SILENCE_MAX, Disturbance, Pace
from ._servers import Servers
from .errors import Fenced
from .workspace import Mount

PROBE_INTERVAL, TICK = 0.5, 0.25


class Probe:
    def __init__(
        self, servers: Servers, mount: Mount, disturbance: Disturbance, clock: SessionClock
    ) -> None:
        self._servers, self._mount = servers, mount
        self._disturbance, self._clock = disturbance, clock
        self._counts, self._outages = {"outages": 0.0, "waited": 0.0, "latency": 0.0}, 0.0
        self._turn = asyncio.Lock()
        self._known_until = time.monotonic()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            session, disturbance = self._mount.session, self._disturbance
            timing = tasks.create_task(_time_servers(self._servers, session, disturbance))
            while disturbance.failure is None:
                try:
                    await self.ask_host()
                except Fenced as loss:
                    # The trial may make no further call to this lease, if it is a fork's.
                    loss.hint = "run the trial again"
                    disturbance.record(loss)
                except Exception:
                    self._clock.note_report(0, 0)
                await asyncio.sleep(PROBE_INTERVAL)
            timing.cancel()

    async def catch_up(self) -> None:
        """An outage holds the probe up too, so a result that it has spoiled may arrive first."""
        if time.monotonic() - self._known_until > SILENCE_MAX:
            await self.ask_host()

    async def ask_host(self) -> None:
        """It counts the time for which outages have held the lease up, and that it would excuse."""
        body = {"lease": self._mount.lease, "key": "", "stdout_offset": 0, "stderr_offset": 0}
        async with self._turn:
            asked = time.monotonic()
            reply, before = await self._servers.call_unnoticed("exec/read", body), self._counts
            self._counts = {name: reply.get(name, it) for name, it in before.items()}
            self._known_until = asked
        # An upgrade starts the host's counts again.
        growth = {name: max(self._counts[name] - it, 0) for name, it in before.items()}
        self._clock.note_report(growth["waited"], growth["latency"])
        self._outages += growth["outages"]
        self._disturbance.held_up += growth["outages"]
        self._disturbance.processes_waited(self._outages)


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
