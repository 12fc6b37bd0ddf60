"""Tells a call that is slow from one that is stuck, by asking beside it."""

import asyncio
import contextlib
import time
from typing import TYPE_CHECKING

from .errors import ForklogError

if TYPE_CHECKING:
    from .client import AsyncClient

LOOKS_PER_TIMEOUT = 5
# Progress shows only when a pack is stored, and this is long enough for a slow link to finish one.
PACK_SECONDS = 5.0
# A call waits for the save under way and then its own. Each waits for all that is queued as it
# begins, and for all that is being sent as it ends, later writes included. Uploads past that are no
# progress, or a busy writer could keep the call of a stuck save waiting for ever.
BACKLOGS_PER_CALL = 4
# A merge that keeps failing reads the same things again, which is no progress.
MERGE_RESTARTS_MAX = 2


class Progress:
    def __init__(self, client: "AsyncClient", timeout: float) -> None:
        self._client, self._timeout, self._until = client, timeout, time.monotonic()

    def seconds_left(self) -> float:
        return self._until - time.monotonic()

    async def watch_save(self, session: str) -> None:
        last, uploaded_before, backlog = None, 0, 0
        while True:
            await asyncio.sleep(self._timeout / LOOKS_PER_TIMEOUT)
            with contextlib.suppress(ForklogError):
                now = await self._client.unsaved(session)
                backlog = max(backlog, now.bytes)
                if last is None:
                    self._allow(self._timeout + PACK_SECONDS if now.bytes else 0)
                    last, uploaded_before = now, now.uploaded_bytes
                    continue
                has_sent = now.uploaded_bytes > last.uploaded_bytes or now.bytes == 0 < last.bytes
                if has_sent and last.uploaded_bytes < uploaded_before + BACKLOGS_PER_CALL * backlog:
                    self._allow(max(self._timeout, PACK_SECONDS))
                last = now

    async def watch_merges(self, target: str) -> None:
        """They take turns, so any that reads or moves the target is progress for all."""
        last, reads, restarts = None, 0, 0
        while True:
            await asyncio.sleep(self._timeout / LOOKS_PER_TIMEOUT)
            with contextlib.suppress(ForklogError):
                now = (await self._client.show(target)).position
                work = (await self._client.unsaved(target)).merge_reads
                restarts += work < reads
                if last not in (None, now) or (work > reads and restarts <= MERGE_RESTARTS_MAX):
                    # After its last read it stores a pack and commits, which shows no progress.
                    self._allow(max(self._timeout, PACK_SECONDS))
                last, reads = now, work

    def _allow(self, seconds: float) -> None:
        self._until = max(self._until, time.monotonic() + seconds)
