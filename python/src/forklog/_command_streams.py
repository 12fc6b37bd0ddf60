"""Moves a command's output and input as streams, while there is much of either.

Calls do everything else: they wait, they bring the outcome, and they find out what has failed and
for how long. So a stream is simply dropped at its first failure or silence, and calls go on from
its offset.
"""

import asyncio
import contextlib
import json
import math
import time
from collections.abc import AsyncIterator, Callable, Iterator, Mapping

from ._servers import PIECE_BYTES_MAX, Servers
from ._streams import MESSAGE_BYTES_MAX, OFFSET_BYTES, Stream, connect, offset_message, offset_of
from .errors import ForklogError

# A stream is worth its connection once this much comes at a time.
FLOW_BYTES = PIECE_BYTES_MAX // 2
# It is below the least that counts as a stall, so no stream holds a command up by enough to matter.
PATIENCE = 0.5
# Bounds what streams that never work can cost a command.
REST_AFTER_FAILURE = 5.0
# The host frees a command's output only when it hears that the caller has it.
TELL_AFTER_BYTES = 128 << 10
# Each takes a descriptor. Other commands of the process go on with calls.
STREAMS_MAX = 64


class CommandStreams:
    _open_count = 0

    def __init__(self, servers: Servers, names: Mapping[str, str]) -> None:
        self._servers, self._names = servers, names
        self._failed_at = -math.inf

    @property
    def are_usable(self) -> bool:
        has_rested = time.monotonic() - self._failed_at >= REST_AFTER_FAILURE
        return has_rested and CommandStreams._open_count < STREAMS_MAX

    async def read(self, offsets: list[int], take: Callable[[int, bytes], object]) -> None:
        """Gives `take` each piece of output, with its index in `offsets`, until the flow ends."""
        with contextlib.suppress(_Broken):
            async with self._opened("exec/output") as stream:
                untold = TELL_AFTER_BYTES
                while True:
                    with self._noting_failure():
                        if untold >= TELL_AFTER_BYTES:
                            await stream.send(offset_message(*offsets))
                            untold = 0
                        message = await stream.receive(PATIENCE)
                    if not message:
                        return
                    offsets[message[0] - 1] += len(message) - 1
                    untold += len(message)
                    take(message[0] - 1, message[1:])

    async def write(
        self, source: Mapping[str, object], offset: int, data: bytes, note: Callable[[int], object]
    ) -> None:
        """Sends `data` from `offset` on, and tells `note` how far the input has got."""
        length, view = MESSAGE_BYTES_MAX - OFFSET_BYTES, memoryview(data)
        starts = range(0, len(data), length)

        async def send_all(stream: Stream) -> None:
            await stream.send(json.dumps(source).encode())
            for start in starts:
                await stream.send(offset_message(offset + start) + view[start : start + length])

        with contextlib.suppress(_Broken):
            async with self._opened("exec/input") as stream:
                sending = asyncio.create_task(send_all(stream))
                try:
                    with self._noting_failure():
                        for _ in starts:
                            if not (message := await stream.receive(PATIENCE)):
                                return
                            note(offset_of(message))
                finally:
                    sending.cancel()

    @contextlib.asynccontextmanager
    async def _opened(self, name: str) -> AsyncIterator[Stream]:
        async with contextlib.AsyncExitStack() as stack:
            CommandStreams._open_count += 1
            try:
                with self._noting_failure():
                    async with asyncio.timeout(PATIENCE):
                        # The call that follows goes to the same server, and meets the same fault.
                        url = self._servers.url_for(self._names["lease"])
                        opening = connect(self._servers, url, name, self._names)
                        stream = await stack.enter_async_context(opening)
                yield stream
            finally:
                CommandStreams._open_count -= 1

    @contextlib.contextmanager
    def _noting_failure(self) -> Iterator[None]:
        try:
            yield
        except (ForklogError, TimeoutError):
            self._failed_at = time.monotonic()
            raise _Broken from None


class _Broken(Exception):
    """The stream is of no more use."""
