"""The short commands that an adapter runs for itself, in a container that an agent has had.

The agent may have removed a program, or made it hang. Harbor does not limit this time, so the trial
would then never end, and so have no score.
"""

import weakref

from ._disposable import DisposableSession
from .errors import Invalid, TimedOut

TIME_LIMIT = 60.0
# A trial has a dozen chores, which should not each take as long as one that has hung.
LATER_TIME_LIMIT = 5.0

_HUNG = weakref.WeakSet[DisposableSession]()


async def do_chore(session: DisposableSession, *words: str, stdin: bytes = b"") -> bytes | None:
    """Runs it as root, and returns its output if it succeeds."""
    time_limit = LATER_TIME_LIMIT if session in _HUNG else TIME_LIMIT
    try:
        done = await session.exec(*words, user=0, cwd="/", stdin=stdin, time_limit=time_limit)
    except Invalid:
        return None
    except TimedOut:
        _HUNG.add(session)
        return None
    return None if done.returncode or done.truncated else done.stdout
