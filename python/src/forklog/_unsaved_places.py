"""Tells an agent's writes to a place that no session saves from those of the task's entrypoint.

A host only says that a place has changed since its container started. An entrypoint that runs again
writes its own part again, so what matters is whether the place has changed since that was ready.
"""

import contextlib
from typing import Protocol, Unpack

from ._exec import ExecOptions
from ._output import CompletedCommand
from .errors import Invalid, TimedOut

# The agent may have replaced `ls`.
TIME_LIMIT = 30.0
LISTING_BYTES_MAX = 1 << 20
# Times are left out, since a service moves them by using its shared memory, as PostgreSQL does. So
# are a directory's size, which follows from its files, and the counters in System V's tables.
# What is mounted below `/dev` is a place of its own.
LISTING = """case $1 in
    /proc/*) while read -r key id _; do echo "$key $id"; done < "$1"; exit;;
    /dev) shift; for it in /dev/* /dev/.[!.]* /dev/..?*; do
        case $it in /dev/pts|/dev/shm|/dev/mqueue) continue;; esac
        if [ -e "$it" ] || [ -L "$it" ]; then set -- "$@" "$it"; fi
    done;;
esac
files=$(LC_ALL=C ls -AniR "$@") || exit
printf '%s\\n' "$files" | while read -r inode mode _ user group size month day clock name; do
    case $mode in d*) size=;; [bc]*) name=${name#* };; esac
    [ "$inode" = total ] || echo "$inode $mode $user $group $size $name"
done"""


class Exec(Protocol):
    async def __call__(self, *words: str, **options: Unpack[ExecOptions]) -> CompletedCommand: ...


class PlacesAtStart:
    def __init__(self, run: Exec) -> None:
        self._run, self._listings = run, dict[str, bytes | None]()

    async def note(self, places: list[str]) -> None:
        """Call it before the agent's first turn, with those that the host has named."""
        self._listings = {it: await self._list(it) for it in places}

    async def changed_since(self, places: list[str]) -> tuple[str, ...]:
        """A place that cannot be listed counts as changed."""
        return tuple([it for it in places if not await self._is_as_it_was(it)])

    async def _is_as_it_was(self, place: str) -> bool:
        first = self._listings.get(place)
        return first is not None and await self._list(place) == first

    async def _list(self, place: str) -> bytes | None:
        options = ExecOptions(user=0, cwd="/", time_limit=TIME_LIMIT)
        options["output_limit"] = LISTING_BYTES_MAX
        with contextlib.suppress(Invalid, TimedOut):
            done = await self._run("/bin/sh", "-c", LISTING, "sh", place, **options)
            if done.returncode == 0 and not done.truncated:
                return done.stdout
        return None
