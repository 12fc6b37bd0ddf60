"""Tells a client's idle workspaces that their hosts are draining, or seem to be gone.

A reply says so too, but an agent may think for longer than a drain's notice lasts. One call a
second covers all of a client's workspaces, and any server answers it from memory.
"""

import asyncio
import contextlib
import contextvars
import enum
import secrets
import time
import weakref
from typing import Protocol

from ._servers import Servers
from .errors import Denied, ForklogError, NotFound, Unavailable
from .models import LeaseInfo

INTERVAL = 1.0
# A token for one family may not ask, but its file may be replaced.
INTERVAL_AFTER_REFUSAL = 30.0
# The most that one call takes.
HOSTS_MAX = 10_000


class Notice(enum.Enum):
    DRAINING = "draining"
    UNHEARD = "unheard"
    RESTARTED = "restarted"
    """Its run has changed since the last answer, so a lease from before that is lost."""


class Listener(Protocol):
    @property
    def host(self) -> str: ...

    @property
    def lease(self) -> str: ...

    def hear(self, notice: Notice | None) -> None: ...


class Notices:
    def __init__(self, servers: Servers) -> None:
        self._servers = servers
        self._listeners = weakref.WeakSet[Listener]()
        self._runs: dict[str, str] = {}
        self._denied_until = 0.0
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
                await (self._ask_leases() if time.monotonic() < self._denied_until else self._ask())
            except Unavailable:
                pass
            except ForklogError:
                await asyncio.sleep(INTERVAL_AFTER_REFUSAL)

    async def _ask(self) -> None:
        hosts, found = sorted({it.host for it in self._listeners}), dict[str, Notice]()
        runs = {host: self._runs[host] for host in hosts if host in self._runs}
        for start in range(0, len(hosts), HOSTS_MAX):
            asked = {"hosts": hosts[start : start + HOSTS_MAX]}
            try:
                reply = await self._servers.call_unnoticed("notices", asked)
            except Denied:
                self._denied_until = time.monotonic() + INTERVAL_AFTER_REFUSAL
                return await self._ask_leases()
            restarted = (host for host, run in reply["runs"].items() if runs.get(host, run) != run)
            found |= dict.fromkeys(restarted, Notice.RESTARTED)
            runs |= reply["runs"]
            for notice in Notice.DRAINING, Notice.UNHEARD:
                found |= dict.fromkeys(reply[notice.value], notice)
        self._runs = runs
        return self._tell(found)

    async def _ask_leases(self) -> None:
        """A token for one family learns of each host from one of its own leases there."""
        leases, found = dict[str, list[str]](), dict[str, Notice]()
        for listener in self._listeners:
            leases.setdefault(listener.host, []).append(listener.lease)
        for host, own in leases.items():
            with contextlib.suppress(NotFound):
                asked = {"lease": secrets.choice(own)}
                lease = LeaseInfo(**await self._servers.call_unnoticed("show-lease", asked))
                if lease.silent or (lease.ended and lease.ended.cause == "host_lost"):
                    found[host] = Notice.UNHEARD
                elif lease.draining:
                    found[host] = Notice.DRAINING
        self._tell(found)

    def _tell(self, found: dict[str, Notice]) -> None:
        for listener in list(self._listeners):
            listener.hear(found.get(listener.host))
