"""Renews each lease that has a time to live, until it ends or its client closes.

A renewal counts from its arrival. So leases go in batches, and no batch waits for the answer to
another: a server or a shard that is out of reach costs a lease one renewal at most.
"""

import asyncio
import random
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass

from ._servers import Servers
from .errors import ForklogError

# Two renewals in a row may be lost or late.
RENEWALS_PER_TTL = 3
# The most that one call takes.
BATCH_MAX = 1000
# A renewal that has had no answer for this long is sent again, to the next server.
RESEND_AFTER = 2.5
# A renewal goes this much of its interval early, if it can then share a call.
EARLINESS = 0.25
# After a failure the next server is tried this soon, and after a whole round of them less eagerly.
RETRY_AFTER, RETRY_ROUND_AFTER = 0.02, 0.25
# How long the first renewals of leases that start together may gather.
GATHER = 0.02


@dataclass(slots=True)
class _Term:
    interval: float
    server: int
    # The first renewal is at once, since the term began while other forks were mounting.
    due: float = 0.0
    is_answered: bool = True
    failures: int = 0


class Renewals:
    def __init__(self, servers: Servers) -> None:
        self._servers = servers
        self._first_server = random.SystemRandom().randrange(servers.count)
        self._terms: dict[str, _Term] = {}
        self._started = asyncio.Event()
        self._task: asyncio.Task[None] | None = None

    def start(self, lease: str, ttl: float) -> None:
        self._terms.setdefault(lease, _Term(ttl / RENEWALS_PER_TTL, self._first_server))
        self._started.set()
        self._task = self._task or asyncio.create_task(self._run())

    def stop(self, lease: str) -> None:
        self._terms.pop(lease, None)

    async def close(self) -> None:
        task, self._task, self._started = self._task, None, asyncio.Event()
        self._terms.clear()
        if task:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    async def _run(self) -> None:
        async with asyncio.TaskGroup() as calls:
            while True:
                self._started.clear()
                for server, leases in self._take_due().items():
                    for at in range(0, len(leases), BATCH_MAX):
                        calls.create_task(self._renew(server, leases[at : at + BATCH_MAX]))
                due = min((term.due for term in self._terms.values()), default=None)
                with suppress(TimeoutError):
                    async with asyncio.timeout(None if due is None else due - time.monotonic()):
                        await self._started.wait()
                        await asyncio.sleep(GATHER)

    def _take_due(self) -> dict[int, list[str]]:
        """The leases to send now, by server. Each is due again soon, unless it is answered."""
        now, batches = time.monotonic(), defaultdict(list)
        for lease, term in self._terms.items():
            if now >= term.due - (EARLINESS * term.interval if term.is_answered else 0):
                term.server = (term.server + (not term.is_answered)) % self._servers.count
                term.due, term.is_answered = now + min(term.interval, RESEND_AFTER), False
                batches[term.server].append(lease)
        return batches

    async def _renew(self, server: int, leases: list[str]) -> None:
        sent = time.monotonic()
        try:
            async with asyncio.timeout(RESEND_AFTER):
                reply = await self._servers.ask(server, "renew-many", {"leases": leases})
        except (ForklogError, TimeoutError, ValueError):
            # Even a refusal may pass, as when the token's file is replaced.
            return self._retry_soon(server, leases)
        self._first_server = server
        for lease in reply["ended"]:
            self.stop(lease)
        for lease in set(leases).difference(reply["unavailable"]):
            if term := self._terms.get(lease):
                term.due, term.is_answered, term.failures = sent + term.interval, True, 0

    def _retry_soon(self, server: int, leases: list[str]) -> None:
        now = time.monotonic()
        for lease in leases:
            if (term := self._terms.get(lease)) and term.server == server and not term.is_answered:
                term.failures += 1
                pause = RETRY_AFTER if term.failures % self._servers.count else RETRY_ROUND_AFTER
                term.due = min(term.due, now + pause)
        self._started.set()
