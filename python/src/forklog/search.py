"""Checkpoints and forks inside one trial of Harbor or one sample of Inspect."""

import asyncio
import collections
import dataclasses
from collections.abc import Iterable

from . import _shared_client
from ._disposable import DisposableSession, clean_up
from .errors import Invalid
from .models import Point, ProcessInfo

NAMES_MAX = 10


@dataclasses.dataclass(frozen=True)
class Checkpoint:
    """The files of a trial or of one of its forks. It lasts until the trial ends."""

    at: Point
    processes: int
    """How many were running, none of which is saved."""
    hosts: bytes | None = dataclasses.field(default=None, repr=False)
    """Its `/etc/hosts`, which no session saves."""
    agents_processes: tuple[str, ...] = ()
    """The names of the processes that commands had started, and not the entrypoint."""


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
        processes, hosts = await session.list_processes(), await session.read_hosts()
        with session.watching():
            at = await session.workspace.sync()
        checkpoint = Checkpoint(at, len(processes), hosts, _of_agent(processes))
        self._checkpoints.add(checkpoint)
        return checkpoint

    async def fork(
        self, count: int, entrypoint: bool | None, *, drop_processes: bool
    ) -> "list[Branch]":
        runs_entrypoint = self._decide(entrypoint)
        checkpoint = await self.checkpoint()
        if not drop_processes:
            _refuse_to_drop(checkpoint.agents_processes, "a fork would lack")
        sessions = await self._spawn(checkpoint, count, runs_entrypoint)
        return [Branch(session, self._first) for session in sessions]

    async def restore(
        self, checkpoint: Checkpoint, entrypoint: bool | None, *, drop_processes: bool
    ) -> None:
        # A position that is not there would otherwise pass for a failure of forklog's.
        if checkpoint not in self._checkpoints:
            raise Invalid(f"{checkpoint} is not a checkpoint of this trial")
        runs_entrypoint = self._decide(entrypoint)
        if not drop_processes:
            _refuse_to_drop(_of_agent(await self.session.list_processes()), "a restore would end")
            _refuse_to_drop(checkpoint.agents_processes, "the checkpoint has not saved")
        (new,) = await self._spawn(checkpoint, 1, runs_entrypoint)
        old, self.session = self.session, new
        if self.is_first:
            new.become_scored()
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

    def _decide(self, entrypoint: bool | None) -> bool:
        if entrypoint is None and self.session.has_entrypoint:
            raise Invalid(
                "the task has an entrypoint, which may overwrite the agent's work if it runs again",
                "give `entrypoint=True` to run it again, or `False` to go without its services",
            )
        return bool(entrypoint)

    async def _spawn(
        self, checkpoint: Checkpoint, count: int, entrypoint: bool
    ) -> list[DisposableSession]:
        sessions = await self.session.spawn(
            checkpoint.at, count, entrypoint=entrypoint, hosts=checkpoint.hosts
        )
        if self._first._has_ended:
            await asyncio.gather(*(it.end() for it in sessions))
            raise Invalid("the trial has ended")
        self._sessions += sessions
        return sessions


def _of_agent(processes: Iterable[ProcessInfo]) -> tuple[str, ...]:
    """The caller decides about the entrypoint's processes by an argument of their own."""
    return tuple(it.name for it in processes if it.service is None)


def _refuse_to_drop(names: tuple[str, ...], what_happens: str) -> None:
    """An agent that went on without its shell or its server would fail, and be scored for that."""
    if counts := collections.Counter(names):
        listed = [f"{name!r}{f' ({n})' * (n > 1)}" for name, n in counts.most_common(NAMES_MAX)]
        more = " and others" * (len(counts) > NAMES_MAX)
        raise Invalid(
            f"{what_happens} the agent's live processes: {', '.join(listed)}{more}",
            "end them first, or give `drop_processes=True` to go on without them",
        )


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
