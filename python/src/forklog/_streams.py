"""A WebSocket that carries the bytes of a file or a command, and the offsets in its messages."""

import asyncio
import contextlib
import json
import socket
from collections.abc import AsyncIterator, Mapping

import aiohttp

from ._servers import Servers, _error_of
from .errors import Unavailable, from_json

MESSAGE_BYTES_MAX = 64 << 10
OFFSET_BYTES = 8


def offset_message(*offsets: int) -> bytes:
    return b"".join(it.to_bytes(OFFSET_BYTES) for it in offsets)


def offset_of(message: bytes) -> int:
    return int.from_bytes(message[:OFFSET_BYTES])


class Stream:
    """An empty message ends its direction."""

    def __init__(self, websocket: aiohttp.ClientWebSocketResponse) -> None:
        self._websocket = websocket

    async def send(self, data: bytes | memoryview) -> None:
        """It never fails, since only `receive` can tell why a stream has broken."""
        with contextlib.suppress(ConnectionError, aiohttp.ClientError):
            await self._websocket.send_bytes(data)  # type: ignore[arg-type]

    async def receive(self, patience: float | None) -> bytes:
        """Raises `TimeoutError` if nothing but heartbeats comes in that time."""
        async with asyncio.timeout(patience):
            while True:
                message = await self._websocket.receive()
                if message.type is aiohttp.WSMsgType.BINARY:
                    return bytes(message.data)
                if message.type is aiohttp.WSMsgType.TEXT:
                    raise from_json(json.loads(message.data)["error"])
                if message.type is aiohttp.WSMsgType.PING:
                    with contextlib.suppress(ConnectionError):
                        await self._websocket.pong(message.data)  # A proxy may send these.
                elif message.type is not aiohttp.WSMsgType.PONG:
                    raise Unavailable("the stream was cut off")


@contextlib.asynccontextmanager
async def connect(
    servers: Servers, url: str, name: str, query: Mapping[str, str]
) -> AsyncIterator[Stream]:
    """Makes one attempt."""

    async def check(response: aiohttp.ClientResponse) -> None:
        if response.status != 101:
            raise _error_of(str(response.url), response.status, await response.read())

    headers = {"authorization": f"Bearer {servers._endpoint.token.current()}"}
    async with servers._session(raise_for_status=check) as session:
        try:
            path = f"{url}/v1/{name}"
            websocket = await session.ws_connect(
                path, params=query, headers=headers, autoping=False
            )
        except aiohttp.ClientError as failure:
            raise Unavailable(f"cannot reach {url}: {failure}") from None
        try:
            yield Stream(websocket)
        finally:
            # A frozen server would keep the usual handshake waiting.
            if (connection := websocket.get_extra_info("socket")) is not None:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
            await websocket.close()
