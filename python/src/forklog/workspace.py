"""Mounted sessions, which pause when their `with` block ends."""

from __future__ import annotations

import asyncio
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Self

from .errors import ForklogError
from .models import Point, Resumed

if TYPE_CHECKING:
    from .client import AsyncClient


class Mount:
    """One lease on a session. It never comes to stand for another."""

    def __init__(self, resumed: Resumed) -> None:
        self.session = resumed.session
        self.host = resumed.host
        self.path = Path(resumed.path)
        """On `host`, which may be another machine."""
        self.lease = resumed.lease
        self.epoch = resumed.epoch
        self.position = resumed.position
        """The position at which it was mounted."""

    def __repr__(self) -> str:
        return f"<workspace {self.session} on {self.host} at {self.path}>"


class _Pausing:
    async def pause(self) -> object:
        raise NotImplementedError

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, trace: object) -> None:
        try:
            await self.pause()
        except ForklogError as failure:
            if error is None:
                raise
            error.add_note(f"pausing failed too: {failure}")


class AsyncWorkspace(Mount, _Pausing):
    def __init__(self, client: AsyncClient, resumed: Resumed, owner: tuple[int, int] | None):
        super().__init__(resumed)
        self.resumed = resumed
        self.owner = owner
        self._client = client

    async def sync(self) -> Point:
        """Saves every finished write. Raises `Fenced` if the lease was lost."""
        return await self._client.sync(self.lease)

    async def pause(self) -> Point:
        """Saves, releases the lease and unmounts. Safe to repeat."""
        return await self._client.pause(self.lease)


class AsyncWorkspaces(_Pausing):
    """The children of one `spawn`, in order."""

    def __init__(self, client: AsyncClient, parent: Point, children: list[AsyncWorkspace]) -> None:
        self.parent = parent
        self._client = client
        self._children = children

    def __len__(self) -> int:
        return len(self._children)

    def __getitem__(self, index: int) -> AsyncWorkspace:
        return self._children[index]

    def __iter__(self) -> Iterator[AsyncWorkspace]:
        return iter(self._children)

    async def take_over(self, index: int, *, host: str | None = None) -> AsyncWorkspace:
        """Replaces a preempted child with a new mount of what it last saved."""
        lost = self._children[index]
        moved = await self._client.resume(lost.session, host=host, takeover=True, owner=lost.owner)
        self._children[index] = moved
        return moved

    async def pause(self) -> list[Point]:
        """Pauses every child that it can, and only then raises the first failure."""
        pauses = [asyncio.ensure_future(child.pause()) for child in self._children]
        await asyncio.gather(*pauses, return_exceptions=True)
        return [pause.result() for pause in pauses]
