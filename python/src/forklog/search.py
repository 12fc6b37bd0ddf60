"""Checkpoints, forks and merges inside one trial of Harbor or one sample of Inspect."""

import asyncio
import collections
import dataclasses
from collections.abc import Iterable, Sequence
from typing import Literal, TypedDict, Unpack

from . import _shared_client
from ._config import check_keywords
from ._disposable import DisposableSession, clean_up
from .errors import Invalid
from .models import MergedMany, Point, ProcessInfo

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


class MergeOptions(TypedDict, total=False):
    """As for `AsyncClient.merge`. Without any, a merge is strict."""

    exclude: Sequence[str]
    keep_target: Sequence[str]
    take_source: Sequence[str]
    lines: bool
    preset: Literal["code"] | None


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
        await self._go_on_in(checkpoint, runs_entrypoint)

    async def merge(
        self,
        winners: "Sequence[Branch | Checkpoint]",
        entrypoint: bool | None,
        *,
        drop_processes: bool,
        **policy: Unpack[MergeOptions],
    ) -> MergedMany:
        """A mounted session takes no merge, so a fork of its files does, and then takes its
        place."""
        check_keywords(policy, MergeOptions)
        runs_entrypoint, session = self._decide(entrypoint), self.session
        if not winners or not all(map(self._is_own, winners)):
            raise Invalid("a merge takes one or more forks or checkpoints of this trial")
        own = await self.checkpoint()
        if not drop_processes:
            _refuse_to_drop(own.agents_processes, "a merge would end")
        sources = await asyncio.gather(*map(_files_of, winners))
        forking = asyncio.create_task(session.client.fork(own.at))

        async def delete_target() -> None:
            await asyncio.wait([forking])
            if forking.exception() is None:
                await session.client.delete(forking.result().children[0])

        try:
            with session.watching():
                (target,) = (await asyncio.shield(forking)).children
                merged = await session.client.merge_many(sources, into=target, **policy)
            if any(it.applied for it in merged.merges):
                at = Point(session=target, position=merged.position)
                await self._go_on_in(dataclasses.replace(own, at=at), runs_entrypoint)
        finally:
            await clean_up(_shared_client.acquire(), delete_target())
        return merged

    def _is_own(self, winner: object) -> bool:
        if isinstance(winner, Branch):
            return winner._first is self._first
        return isinstance(winner, Checkpoint) and winner in self._checkpoints

    async def _go_on_in(self, checkpoint: Checkpoint, entrypoint: bool) -> None:
        (new,) = await self._spawn(checkpoint, 1, entrypoint)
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


async def _files_of(winner: Branch | Checkpoint) -> Point | str:
    if isinstance(winner, Checkpoint):
        return winner.at
    session = winner.session
    if session.has_ended:
        # Its pause may be under way. A merge that names its lease is refused if that lost a write.
        await session.end(keep=True)
        return session.workspace.lease
    with session.watching():
        return await session.workspace.sync()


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
