"""The streams of a large `put` or `get`, which resume by offset through any server."""

import asyncio
import hashlib
import json
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Any

from ._servers import Servers, encoded
from ._streams import MESSAGE_BYTES_MAX, Stream, connect, offset_message, offset_of
from .errors import Denied, ForklogError, KeyReused, Unavailable

Write = Callable[[bytes], Awaitable[object]]

# Behind a load balancer a frozen server looks like a host that is busy. So a stream that is silent
# for this long is replaced, which loses nothing, and each that follows gets twice the time.
FIRST_PATIENCE = 6.0
# The most that is sent before the host says that it has it. It is more than the sockets hold.
UNCONFIRMED_BYTES_MAX = 8 << 20
# Each read or write of this machine's files takes a trip to another thread.
PART_BYTES = 2 << 20


class _Reconnects:
    """Opens the streams of one transfer. The timeout counts from the first failure in a row."""

    def __init__(self, name: str, servers: Servers, query: Mapping[str, str]) -> None:
        self._servers, self._name, self._query = servers, name, query
        self.patience, self._has_moved = FIRST_PATIENCE, False

    def note_progress(self) -> None:
        self.patience, self._has_moved = FIRST_PATIENCE, True

    async def persist(self, carry: Callable[[Stream], Awaitable[None]]) -> None:
        """`carry` goes on from wherever it has got to, and raises `TimeoutError` at a silence."""

        async def attempt(url: str) -> bool:
            self._has_moved = False
            async with connect(self._servers, url, self._name, self._query) as stream:
                try:
                    await carry(stream)
                except TimeoutError:
                    return False
                except Denied as denial:
                    # A stream ends with the token that opened it, and the next shows the newest.
                    raise Unavailable(denial.message, denial.hint) from denial
            return True

        while True:
            try:
                if await self._servers.persist(attempt, long=True):
                    return
            except Unavailable:
                if self._has_moved:
                    continue
                raise
            self.patience *= 2
            await self._require_store()

    async def _require_store(self) -> None:
        """A host waits for its store longer than a caller may want to. Any read needs it too."""
        try:
            await self._servers.call("list-bases", {"limit": 1})
        except ForklogError as error:
            if isinstance(error, Unavailable):
                raise


async def download(servers: Servers, query: Mapping[str, str], offset: int, write: Write) -> None:
    """Only its return shows that what was written is all of one version."""
    reconnects, gathered, size = _Reconnects("get/stream", servers, query), list[bytes](), 0
    # A write outlasts the stream that brought its bytes, and the next ones arrive meanwhile.
    writing: asyncio.Future[object] = asyncio.ensure_future(asyncio.sleep(0))

    async def carry(stream: Stream) -> None:
        nonlocal offset, size, writing
        await stream.send(offset_message(offset))
        while piece := await stream.receive(reconnects.patience):
            reconnects.note_progress()
            gathered.append(piece)
            offset, size = offset + len(piece), size + len(piece)
            if size >= PART_BYTES:
                await asyncio.shield(writing)
                writing, size = asyncio.ensure_future(write(b"".join(gathered))), 0
                gathered.clear()
        # This only lets the host close the file sooner.
        await stream.send(b"")

    try:
        await reconnects.persist(carry)
        await writing
    finally:
        writing.cancel()
        await asyncio.gather(writing, return_exceptions=True)
    await write(b"".join(gathered))


class Upload:
    """Sends parts that can be read only once, and so keeps each until the host has it."""

    def __init__(self, parts: AsyncIterator[bytes]) -> None:
        self._parts = parts
        self._reading: asyncio.Future[bytes] | None = None
        # They run from `_start` to `_end`, and the hash is of all before them.
        self._kept = deque[memoryview]()
        self._start = self._end = self._confirmed = 0
        self._hash = hashlib.sha256()
        self._has_news = asyncio.Event()

    async def whole_within(self, limit: int) -> bytes | None:
        while self._end <= limit:
            if not (part := await anext(self._parts, b"")):
                return b"".join(self._kept)
            self._keep(part)
        return None

    async def send(self, servers: Servers, query: Mapping[str, str]) -> None:
        reconnects = _Reconnects("put/stream", servers, query)

        async def carry(stream: Stream) -> None:
            if not await self._skip(json.loads(await stream.receive(reconnects.patience))):
                raise KeyReused(f"the key {query['key']!r} was first used with other bytes")
            await self._send_rest(stream, reconnects)

        try:
            await reconnects.persist(carry)
        finally:
            if self._reading is not None:
                self._reading.cancel()
                await asyncio.gather(self._reading, return_exceptions=True)

    def _keep(self, part: bytes) -> None:
        self._kept.append(memoryview(part))
        self._end += len(part)

    async def _read_more(self) -> bool:
        """A read outlasts the stream that asked for it, or its bytes would be lost."""
        self._reading = self._reading or asyncio.ensure_future(anext(self._parts, b""))
        if part := await asyncio.shield(self._reading):
            self._keep(part)
            # The next is read while this one is sent.
            self._reading = asyncio.ensure_future(anext(self._parts, b""))
        return bool(part)

    def _forget_until(self, offset: int) -> None:
        while self._start < offset and self._kept:
            part, length = self._kept.popleft(), offset - self._start
            self._hash.update(done := part[:length])
            self._start += len(done)
            if rest := part[length:]:
                self._kept.appendleft(rest)

    async def _skip(self, earlier: Any) -> bool:
        """Passes over what the host has, and returns whether that is the same."""
        self._forget_until(earlier["bytes"])
        while not self._kept and await self._read_more():
            self._forget_until(earlier["bytes"])
        self._confirmed = self._start
        is_same: bool = encoded(self._hash.digest()) == earlier["sha256_base64"]
        return is_same and not (self._kept and earlier["closed"])

    def _piece_at(self, offset: int) -> memoryview:
        skip = offset - self._start
        for part in self._kept:
            if skip < len(part):
                break
            skip -= len(part)
        return part[skip : skip + MESSAGE_BYTES_MAX]

    async def _send_rest(self, stream: Stream, reconnects: _Reconnects) -> None:
        async def listen() -> None:
            while message := await stream.receive(None):
                self._confirmed = offset_of(message)
                self._has_news.set()
                reconnects.note_progress()

        async def send_all() -> None:
            sent = self._start
            while sent < self._end or await self._read_more():
                async with asyncio.timeout(reconnects.patience):
                    await stream.send(piece := self._piece_at(sent))
                    sent += len(piece)
                    while sent - self._confirmed > UNCONFIRMED_BYTES_MAX:
                        self._has_news.clear()
                        await self._has_news.wait()
                self._forget_until(self._confirmed)
            async with asyncio.timeout(reconnects.patience):
                await stream.send(b"")
                await asyncio.Event().wait()

        # Only the direction from the host tells why a stream has failed, or that all is written.
        listening, sending = asyncio.create_task(listen()), asyncio.create_task(send_all())
        try:
            await asyncio.wait([listening, sending], return_when=asyncio.FIRST_COMPLETED)
            (listening if listening.done() else sending).result()
        finally:
            listening.cancel()
            sending.cancel()
            await asyncio.gather(listening, sending, return_exceptions=True)
