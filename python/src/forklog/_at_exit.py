"""Deletes the sessions of mini-swe-agent and SWE-ReX that are left when their program exits."""

import asyncio
import atexit
import concurrent.futures
import os

from ._disposable import DisposableSession
from .blocking import _loop_of

# Each has the process that started it, since a fork of that must leave it alone.
_undeleted: dict[DisposableSession, int] = {}


def note(session: DisposableSession) -> None:
    _undeleted[session] = os.getpid()


def is_left(session: DisposableSession) -> bool:
    """It is not once the program is exiting, when the client's thread may no longer run."""
    return _undeleted.get(session) == os.getpid()


async def end(session: DisposableSession) -> None:
    try:
        await session.end()
    finally:
        _undeleted.pop(session, None)


@atexit.register
def _end_all() -> None:
    left = filter(is_left, _undeleted.copy())
    ends = [asyncio.run_coroutine_threadsafe(end(it), _loop_of(os.getpid())) for it in left]
    concurrent.futures.wait(ends)
