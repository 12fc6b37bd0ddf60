"""Finds the leases that a caller keeps while it waits, so that the queue can tell a deadlock.

A lease that is named wrongly could have a call refused that had only to wait. So only those are
named that the calling task itself is to end.
"""

from __future__ import annotations

import asyncio
import collections
import contextlib
import dataclasses
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextvars import ContextVar
from typing import TYPE_CHECKING

from ._config import as_list
from ._queue import Wait

if TYPE_CHECKING:
    from .workspace import AsyncWorkspace

BLOCKS_MAX = 64
# The most that a call takes.
HOLDS_MAX = 1024


@dataclasses.dataclass(frozen=True)
class _Block:
    members: Callable[[], Iterable[AsyncWorkspace]]
    task: asyncio.Task[object] | None
    """It is `None` in the blocking client, where the whole thread waits for each call."""


_BLOCKS = ContextVar[tuple[_Block, ...]]("_BLOCKS", default=())


def enter_block(
    members: Callable[[], Iterable[AsyncWorkspace]], task: asyncio.Task[object] | None
) -> None:
    """A `with` block begins. Its end pauses its members, which is how it is known to be over."""
    outer = [it for it in _BLOCKS.get() if any(map(_is_mounted, it.members()))]
    _BLOCKS.set((*outer[1 - BLOCKS_MAX :], _Block(members, task)))


def _is_mounted(workspace: AsyncWorkspace) -> bool:
    return not workspace._mover._is_stopped


def _family_of(session: str) -> str:
    return session.rpartition("-")[0]


class Holds:
    """What the waiting calls of one client have named."""

    def __init__(self, workspaces: Mapping[str, AsyncWorkspace]) -> None:
        self._workspaces = workspaces
        self._named = collections.Counter[str]()

    @contextlib.contextmanager
    def filled_in(self, wait: bool | Wait, session: str) -> Iterator[bool | Wait]:
        """`session` is the one that the call resumes or forks."""
        if not wait:
            yield wait
            return
        wait = wait if isinstance(wait, Wait) else Wait()
        if wait.holds is not None:
            holds = as_list(wait.holds)
        else:
            holds = self._in_blocks() or (
                self._of_a_trial(session) if wait.for_running_trial else []
            )
        named = collections.Counter(holds)
        self._named.update(named)
        try:
            yield dataclasses.replace(wait, holds=holds)
        finally:
            self._named -= named

    def _in_blocks(self) -> list[str]:
        # A task that was started in a block may well outlast a member that another task pauses.
        blocks = [it for it in _BLOCKS.get() if it.task in (None, asyncio.current_task())]
        members = (it for block in blocks for it in block.members() if _is_mounted(it))
        return [it.lease for it in members if self._workspaces.get(it.lease) is it][:HOLDS_MAX]

    def _of_a_trial(self, session: str) -> list[str]:
        """The call says that a trial waits for it, and not which, so any one stands for that.

        Unless all of this client's trials wait, the others' leases will still make room.
        """
        mounted = [it for it in self._workspaces.values() if _is_mounted(it)]
        if any(_family_of(it.session) == _family_of(session) for it in mounted):
            return []
        trials = (it.lease for it in mounted if it._starts_trial)
        return [it for it in trials if it not in self._named][:1]
