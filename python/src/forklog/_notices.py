"""Tells a client's idle workspaces that their hosts are draining, or seem to be gone.

A reply says so too, but an agent may think for longer than a drain's notice lasts. One call a
second covers all of a client's workspaces, and any server answers it from memory.
"""

import asyncio
import contextvars
import enum
import weakref
from typing import Protocol

from ._servers import Servers
from .errors import ForklogError, Unavailable

INTERVAL = 1.0
# A token for one family may not ask, but its file may be replaced.
INTERVAL_AFTER_REFUSAL = 30.0
# The most that one call takes.
HOSTS_MAX = 10_000


class Notice(enum.Enum):
    DRAINING = "draining"
    UNHEARD = "unheard"
    RESTARTED = "restarted"


class Listener(Protocol):
    @property
    def host(self) -> str: ...

    def hear(self, notice: Notice | None) -> None: ...


class Notices:
    def __init__(self, servers: Servers) -> None:
        self._servers = servers
        self._listeners = weakref.WeakSet[Listener]()
        self._task: asyncio.Task[None] | None = None

    def add(self, listener: Listener) -> None:
        self._listeners.add(listener)
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._run(), context=contextvars.Context())
            self._servers.cancel_at_close(self._task)

    def discard(self, listener: Listener) -> None:
        self._listeners.discard(listener)

    async def _run(self) -> None:
        while self._listeners:
            await asyncio.sleep(INTERVAL)
            try:
                await self._ask()
            except Unavailable:
                pass
            except ForklogError:
                await asyncio.sleep(INTERVAL_AFTER_REFUSAL)

    async def _ask(self) -> None:
        hosts, found = sorted({it.host for it in self._listeners}), dict[str, Notice]()
        for start in range(0, len(hosts), HOSTS_MAX):
            asked = {"hosts": hosts[start : start + HOSTS_MAX]}
            reply = await self._servers.call_unnoticed("notices", asked)
            found |= {host: notice for notice in Notice for host in reply.get(notice.value, ())}
        for listener in list(self._listeners):
            listener.hear(found.get(listener.host))
