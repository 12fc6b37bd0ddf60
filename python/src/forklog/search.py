"""Checkpoints and forks inside one trial of Harbor or one sample of Inspect."""

import asyncio
import dataclasses

from . import _shared_client
from ._disposable import DisposableSession, clean_up
from .errors import Invalid
from .models import Point


@dataclasses.dataclass(frozen=True)
class Checkpoint:
    """The files of a trial or of one of its forks. It lasts until the trial ends."""

    at: Point
    processes: int | None
    """How many were running, none of which is saved. `None` if the task has broken its shell."""
    hosts: bytes | None = dataclasses.field(default=None, repr=False)
    """Its `/etc/hosts`, which no session saves."""


class Branch:
    """A line of work, whose session `restore` replaces. The first one owns all the others."""

    def __init__(self, session: DisposableSession, first: "Branch | None" = None) -> None:
        self.session = session
        self.is_first = first is None
        self._sessions: list[DisposableSession] = first._sessions if first else [session]
        self._checkpoints: set[Checkpoint] = first._checkpoints if first else set()
        self._first: Branch = first or self
        self._has_ended = False

    async def checkpoint(self) -> Checkpoint:
        session = self.session
        processes, hosts = await session.count_processes(), await session.read_hosts()
        with session.watching():
            checkpoint = Checkpoint(await session.workspace.sync(), processes, hosts)
        self._checkpoints.add(checkpoint)
        return checkpoint

    async def fork(self, count: int, entrypoint: bool | None) -> "list[Branch]":
        sessions = await self._spawn(await self.checkpoint(), count, entrypoint)
        return [Branch(session, self._first) for session in sessions]

    async def restore(self, checkpoint: Checkpoint, entrypoint: bool | None) -> None:
        # A position that is not there would otherwise pass for a failure of forklog's.
        if checkpoint not in self._checkpoints:
            raise Invalid(f"{checkpoint} is not a checkpoint of this trial")
        (new,) = await self._spawn(checkpoint, 1, entrypoint)
        old, self.session = self.session, new
        await _set_aside(old)

    async def end(self, *, keep: bool = False) -> None:
        """A fork gives up its mount. The first branch deletes all but its own, if it `keep`s."""
        had_ended, self._has_ended = self._has_ended, True
        if not self.is_first:
            await _set_aside(self.session)
        elif not had_ended:
            await clean_up(_shared_client.acquire(), self._end_all(keep))

    async def _end_all(self, keep: bool) -> None:
        endings = (
            it.end(keep=keep) if it is self.session else _delete(it) for it in self._sessions
        )
        for failure in await asyncio.gather(*endings, return_exceptions=True):
            if failure is not None:
                raise failure

    async def _spawn(
        self, checkpoint: Checkpoint, count: int, entrypoint: bool | None
    ) -> list[DisposableSession]:
        if entrypoint is None and self.session.has_entrypoint:
            raise Invalid(
                "the task has an entrypoint, which may overwrite the agent's work if it runs again",
                "give `entrypoint=True` to run it again, or `False` to go without its services",
            )
        sessions = await self.session.spawn(
            checkpoint.at, count, entrypoint=bool(entrypoint), hosts=checkpoint.hosts
        )
        if self._first._has_ended:
            await asyncio.gather(*(it.end() for it in sessions))
            raise Invalid("the trial has ended")
        self._sessions += sessions
        return sessions


async def _set_aside(session: DisposableSession) -> None:
    """Its checkpoints may yet be restored, so the session is only paused."""
    try:
        await session.end(keep=True)
    except Exception as failure:
        session.disturbance.record(failure)
        raise


async def _delete(session: DisposableSession) -> None:
    if session.has_ended:
        await session.client.delete(session.workspace.session, force=True)
    else:
        await session.end()
