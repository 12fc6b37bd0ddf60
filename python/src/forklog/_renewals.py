"""Renews each lease that has a time to live, until it ends or its client closes."""

import asyncio
import time

from ._servers import Servers
from .errors import Fenced, ForklogError, NotFound

# Two renewals in a row may be lost or late.
RENEWALS_PER_TTL = 3


class Renewals:
    def __init__(self, servers: Servers) -> None:
        self._servers = servers
        self._tasks: dict[str, asyncio.Task[None]] = {}

    def start(self, lease: str, ttl: float) -> None:
        if lease not in self._tasks:
            self._tasks[lease] = asyncio.create_task(self._renew(lease, ttl))

    def stop(self, lease: str) -> None:
        if task := self._tasks.pop(lease, None):
            task.cancel()

    async def close(self) -> None:
        tasks = list(self._tasks.values())
        for lease in list(self._tasks):
            self.stop(lease)
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _renew(self, lease: str, ttl: float) -> None:
        """The first renewal is at once, since the term began while other forks were mounting."""
        while True:
            due = time.monotonic() + ttl / RENEWALS_PER_TTL
            try:
                await self._servers.call("renew", {"lease": lease})
            except (Fenced, NotFound):
                del self._tasks[lease]
                return
            except ForklogError:
                pass  # Even a refusal may pass, as when the token's file is replaced.
            await asyncio.sleep(due - time.monotonic())
