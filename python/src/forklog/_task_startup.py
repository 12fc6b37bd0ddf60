"""What a trial's session records of its task, so that any fork of it starts as the task does.

A value is recorded only if the task's own file or its image has it word for word. So nothing from
the trainer's environment, a file of variables or a flag is, however the task came to name it.
"""

import json
from collections.abc import Mapping

from ._startup import StartupOptions
from .models import Service

ENTRYPOINT = "entrypoint"
# Two of these leave room within what a session may record.
PART_BYTES_MAX = 6 << 10


def recordable(
    written: str,
    env: Mapping[str, str],
    workdir: str | None,
    user: str | None,
    entrypoint: Service | None,
    *,
    is_first: bool,
) -> StartupOptions:
    """Whatever is left out still goes with each of the adapter's own calls."""
    literal = {name: value for name, value in env.items() if name in written and value in written}
    words = entrypoint.command if entrypoint else []
    is_literal = bool(words) and all(it in written for it in words) and _fits(words)
    return StartupOptions(
        env=literal if _fits(literal) else {},
        workdir=workdir if workdir and workdir.startswith("/") and workdir in written else None,
        user=user if user and user in written else None,
        services={ENTRYPOINT: entrypoint} if is_literal else {},
        first=ENTRYPOINT if is_literal and is_first else None,
    )


def _fits(part: object) -> bool:
    return len(json.dumps(part)) <= PART_BYTES_MAX
