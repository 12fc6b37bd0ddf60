"""Checkpoints, forks and merges inside one trial of Harbor or one sample of Inspect."""

import asyncio
import collections
import contextlib
import dataclasses
import functools
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import Literal, TypedDict, Unpack

from . import _shared_client
from ._config import check_keywords
from ._disposable import HOSTS, CannotStart, DisposableSession, Ended, clean_up
from ._disturbance import EntrypointEnded
from .errors import ForklogError, Invalid
from .models import MergedMany, Point, ProcessInfo

NAMES_MAX = 10
# How often a `merge` or a `restore` looks whether a call that it waits for has started a process.
LOOK_INTERVAL = 0.2

# Each text that `/etc/hosts` has had in a line of work, oldest first.
HostsHistory = tuple[bytes, ...]


@dataclasses.dataclass(frozen=True)
class Checkpoint:
    """The files of a trial or of one of its forks. It lasts until the trial ends."""

    at: Point
    processes: int
    """How many were running, none of which is saved."""
    hosts_history: HostsHistory = dataclasses.field(default=(), repr=False)
    agents_processes: tuple[str, ...] = ()
    """The names of the processes that commands had started, and not the entrypoint."""
    unsaved_places: tuple[str, ...] = ()
    """The other places that no session saves, such as `/dev/shm`, to which it had written."""

    @property
    def hosts(self) -> bytes | None:
        """Its `/etc/hosts`, which no session saves."""
        return self.hosts_history[-1] if self.hosts_history else None


class MergeOptions(TypedDict, total=False):
    """As for `AsyncClient.merge`. Without any, a merge is strict."""

    exclude: Sequence[str]
    keep_target: Sequence[str]
    take_source: Sequence[str]
    lines: bool
    preset: Literal["code"] | None


class Branch:
    """A line of work, whose session `restore` replaces. The first one owns all the others."""

    def __init__(
        self, session: DisposableSession, first: "Branch | None" = None, hosts: HostsHistory = ()
    ) -> None:
        self.session = session
        self.is_first = first is None
        self._sessions: list[DisposableSession] = first._sessions if first else [session]
        self._checkpoints: set[Checkpoint] = first._checkpoints if first else set()
        self._first: Branch = first or self
        self._hosts, self._places, self._processes = hosts, tuple[str, ...](), tuple[str, ...]()
        self._has_ended = False
        # A `merge` or a `restore` holds it. Other calls only pass through it.
        self._door = asyncio.Lock()
        self._turns: set[asyncio.Future[None]] = set()

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """Every call on the branch runs in one, so that none is confirmed and then replaced."""
        async with self._door:
            session, turn = self.session, asyncio.get_running_loop().create_future()
            self._turns.add(turn)
        try:
            yield
        finally:
            self._turns.discard(turn)
            was_passed_over = turn.done()
            turn.cancel()
        if was_passed_over:
            async with self._door:
                if self.session is not session:
                    raise Ended("a merge or a restore has replaced the files during this call")

    @contextlib.asynccontextmanager
    async def _alone(self) -> AsyncIterator[None]:
        """Waits for the calls under way, unless the agent has processes, which may never end."""
        async with self._door:
            while self._turns:
                await asyncio.wait(self._turns, timeout=LOOK_INTERVAL)
                if self._turns and _of_agent(await self.session.processes()):
                    break
            while self._turns:
                self._turns.pop().cancel()
            yield

    async def checkpoint(self) -> Checkpoint:
        async with self.turn():
            return await self._checkpoint()

    async def _as_source(self) -> "_Source":
        if self._has_ended:
            # A merge that names the lease is refused if its pause has lost a write.
            await self.end()
            return self._source_at(self.session.workspace.lease)
        async with self.turn():
            await self._note_unsaved()
            with self.session.watching():
                return self._source_at(await self.session.workspace.sync())

    def _source_at(self, at: Point | str) -> "_Source":
        return _Source(at, self._hosts, self._places, self._processes)

    async def _checkpoint(self) -> Checkpoint:
        session = self.session
        processes, places = await session.survey()
        await self._note_hosts()
        with session.watching():
            at = await session.workspace.sync()
        checkpoint = Checkpoint(at, len(processes), self._hosts, _of_agent(processes), places)
        self._checkpoints.add(checkpoint)
        return checkpoint

    async def _note_hosts(self) -> None:
        if (text := await self.session.read_hosts()) is not None and (text,) != self._hosts[-1:]:
            self._hosts += (text,)

    async def fork(
        self, count: int, entrypoint: bool | None, *, drop_processes: bool
    ) -> "list[Branch]":
        runs_entrypoint = self._decide(entrypoint)
        checkpoint = await self.checkpoint()
        if not drop_processes:
            _refuse_to_drop(checkpoint.agents_processes, "a fork would lack")
            _refuse_to_lose(checkpoint.unsaved_places, "a fork would lack")
        sessions = await self._spawn(checkpoint, count, runs_entrypoint)
        return [Branch(session, self._first, checkpoint.hosts_history) for session in sessions]

    async def restore(
        self, checkpoint: Checkpoint, entrypoint: bool | None, *, drop_processes: bool
    ) -> None:
        # A position that is not there would otherwise pass for a failure of forklog's.
        if checkpoint not in self._checkpoints:
            raise Invalid(f"{checkpoint} is not a checkpoint of this trial")
        runs_entrypoint = self._decide(entrypoint)
        async with self._alone():
            if not drop_processes:
                _refuse_to_drop(_of_agent(await self.session.processes()), "a restore would end")
                _refuse_to_drop(checkpoint.agents_processes, "the checkpoint has not saved")
                _refuse_to_lose(checkpoint.unsaved_places, "the checkpoint has not saved")
            await self._go_on_in(checkpoint, runs_entrypoint)

    async def merge(
        self,
        winners: "Sequence[Branch | Checkpoint]",
        entrypoint: bool | None,
        *,
        drop_processes: bool,
        **policy: Unpack[MergeOptions],
    ) -> MergedMany:
        check_keywords(policy, MergeOptions)
        runs_entrypoint = self._decide(entrypoint)
        if not winners or not all(map(self._is_own, winners)):
            raise Invalid("a merge takes one or more forks or checkpoints of this trial")
        # These come first, or two branches that merge each other would wait for each other.
        sources = await asyncio.gather(*map(_source_of, winners))
        async with self._alone():
            own = await self._checkpoint()
            if not drop_processes:
                _refuse_to_drop(own.agents_processes, "a merge would end")
                for it in _Source.of(own), *sources:
                    _refuse_to_drop(it.agents_processes, "a merge would lack")
                    _refuse_to_lose(it.unsaved_places, "a merge would lose")
            return await self._merge(own, sources, runs_entrypoint, policy)

    async def _merge(
        self, own: Checkpoint, sources: "list[_Source]", entrypoint: bool, policy: MergeOptions
    ) -> MergedMany:
        """A mounted session takes no merge, so a fork of its files does, and takes its place."""
        session = self.session
        forking = asyncio.create_task(session.client.fork(own.at))

        async def delete_target() -> None:
            await asyncio.wait([forking])
            if forking.exception() is None:
                await session.client.delete(forking.result().children[0])

        try:
            with session.watching():
                (target,) = (await asyncio.shield(forking)).children
                files = [it.at for it in sources]
                merged = await session.client.merge_many(files, into=target, **policy)
            if applied := [
                it for it, how in zip(sources, merged.merges, strict=True) if how.applied
            ]:
                at = Point(session=target, position=merged.position)
                hosts = functools.reduce(
                    _merge_hosts, (it.hosts_history for it in applied), own.hosts_history
                )
                result = dataclasses.replace(own, at=at, hosts_history=hosts)
                await self._go_on_in(result, entrypoint)
        finally:
            await clean_up(_shared_client.acquire(), delete_target())
        return merged

    def _is_own(self, winner: object) -> bool:
        if isinstance(winner, Branch):
            return winner._first is self._first
        return isinstance(winner, Checkpoint) and winner in self._checkpoints

    async def _go_on_in(self, checkpoint: Checkpoint, entrypoint: bool) -> None:
        (new,) = await self._spawn(checkpoint, 1, entrypoint)
        old, self.session, self._hosts = self.session, new, checkpoint.hosts_history
        if self.is_first:
            new.become_scored()
        await _set_aside(old)

    async def end(self, *, keep: bool = False) -> None:
        """A fork gives up its mount. The first branch deletes all but its own, if it `keep`s."""
        had_ended, self._has_ended = self._has_ended, True
        if not self.is_first:
            async with self._door:
                try:
                    # It can still be merged.
                    await self._note_unsaved()
                finally:
                    await _set_aside(self.session)
        elif not had_ended:
            await clean_up(_shared_client.acquire(), self._end_all(keep))

    async def _note_unsaved(self) -> None:
        """Its session records any failure of forklog's that these calls meet."""
        with contextlib.suppress(ForklogError, CannotStart, Ended, EntrypointEnded):
            processes, self._places = await self.session.survey()
            self._processes = _of_agent(processes)
            await self._note_hosts()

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


@dataclasses.dataclass(frozen=True)
class _Source:
    """One side of a merge."""

    at: Point | str
    hosts_history: HostsHistory
    unsaved_places: tuple[str, ...]
    agents_processes: tuple[str, ...]

    @staticmethod
    def of(it: Checkpoint) -> "_Source":
        return _Source(it.at, it.hosts_history, it.unsaved_places, it.agents_processes)


async def _source_of(winner: Branch | Checkpoint) -> _Source:
    return _Source.of(winner) if isinstance(winner, Checkpoint) else await winner._as_source()


def _merge_hosts(ours: HostsHistory, theirs: HostsHistory) -> HostsHistory:
    """Takes the side that has changed it since the two parted."""
    if theirs[: len(ours)] == ours:
        return theirs
    if ours[: len(theirs)] == theirs or ours[-1] == theirs[-1]:
        return ours
    raise Invalid(f"two sides of the merge have changed {HOSTS}", "give them the same text first")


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


def _refuse_to_lose(places: tuple[str, ...], what_happens: str) -> None:
    if places:
        raise Invalid(
            f"{what_happens} what the agent has written to {', '.join(places)}",
            "undo that first, or give `drop_processes=True` to go on without it",
        )


async def _set_aside(session: DisposableSession) -> None:
    """Its checkpoints may yet be restored, so the session is only paused."""
    try:
        try:
            # Only its host knows of a stall that nothing but a background job has met.
            if not session.has_ended:
                await session.hear_of_fork()
        finally:
            await session.end(keep=True)
    except Exception as failure:
        session.disturbance.record(failure)
        raise


async def _delete(session: DisposableSession) -> None:
    if session.has_ended:
        await session.client.delete(session.workspace.session, force=True)
    else:
        await session.end()
