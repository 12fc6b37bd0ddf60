"""Many calls on each of a few HTTP/2 connections, for calls that mostly wait.

aiohttp speaks only HTTP/1, where each waiting call takes a descriptor, and a process often has only
1,024. The `h2` library has the protocol and does no I/O, so this connects it to the event loop.
"""

import asyncio
import ssl
import time
from contextlib import suppress
from dataclasses import dataclass, field
from typing import cast
from urllib.parse import urlsplit

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.errors import ErrorCodes
from h2.exceptions import H2Error
from h2.settings import SettingCodes

from ._config import Endpoint
from ._stalls import HEADER
from .errors import Unavailable

# Any load balancer allows this many. `h2` also looks at every open stream when it opens one.
CALLS_PER_CONNECTION = 100
CALLS_AT_ONCE = 20_000
# More than the largest reply, so that none waits for a round trip.
WINDOW_BYTES = 4 << 20

# A status, the header that lists stalls, and a body.
Response = tuple[int, str, bytes]


@dataclass(slots=True)
class _Call:
    unsent: memoryview
    done: asyncio.Future[None]
    status: int = 0
    stalls: str = ""
    reply: list[bytes] = field(default_factory=list)


class _Connection(asyncio.Protocol):
    def __init__(self, url: str, tls: ssl.SSLContext | None, idle_max: float) -> None:
        self.users = 0
        self.is_usable = True
        self.quiet_since = time.monotonic()
        """When it last heard anything, or began to be used again."""
        self._url = urlsplit(url)
        self._idle_max = idle_max
        self._idling: asyncio.TimerHandle | None = None
        self._h2 = H2Connection(H2Configuration(header_encoding=None))
        self._calls: dict[int, _Call] = {}
        self._transport: asyncio.Transport | None = None
        self._failure = "the connection has closed"
        self.opening = asyncio.create_task(self._open(tls))

    async def _open(self, tls: ssl.SSLContext | None) -> None:
        host, port = self._url.hostname, self._url.port or (443 if tls else 80)
        loop = asyncio.get_running_loop()
        try:
            await loop.create_connection(lambda: self, host or "", port, ssl=tls)
        except OSError as cause:
            self.is_usable, self._failure = False, str(cause)

    async def post(self, path: str, token: str, content: bytes) -> Response:
        if not self.users:
            self.quiet_since = time.monotonic()
        self.users += 1
        if self._idling:
            self._idling.cancel()
        try:
            if not self.opening.done():
                # `close` may cancel it, and awaiting it would pass that on to this caller.
                await asyncio.wait([self.opening])
            if not self.is_usable or not self._transport:
                raise self._unavailable(self._failure)
            return await self._exchange(path, token, content)
        finally:
            self.users -= 1
            if not self.users:
                self._idling = asyncio.get_running_loop().call_later(self._idle_max, self.close)

    async def _exchange(self, path: str, token: str, content: bytes) -> Response:
        headers = [
            (":method", "POST"),
            (":scheme", self._url.scheme),
            (":authority", self._url.netloc),
            (":path", self._url.path + path),
            ("authorization", f"Bearer {token}"),
            ("content-length", str(len(content))),
        ]
        try:
            stream = self._h2.get_next_available_stream_id()
            self._h2.send_headers(stream, headers)
        except H2Error as failure:
            self.is_usable = False
            raise self._unavailable(failure) from None
        call = _Call(memoryview(content), asyncio.get_running_loop().create_future())
        self._calls[stream] = call
        try:
            self._send(stream, call)
            self._flush()
            await call.done
            return call.status, call.stalls, b"".join(call.reply)
        finally:
            # A server stops the work of a call that is reset, or reads no more of its body.
            if self._calls.pop(stream, None) and (call.done.cancelled() or call.unsent):
                self._reset(stream)

    def close(self, why: object = "the connection has closed") -> None:
        self.is_usable = False
        self.opening.cancel()
        if self._transport:
            self._transport.abort()
        for call in self._calls.values():
            if not call.done.done():
                call.done.set_exception(self._unavailable(why))
        self._calls.clear()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._h2.initiate_connection()
        self._h2.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: WINDOW_BYTES})
        self._h2.increment_flow_control_window(WINDOW_BYTES)
        self._flush()

    def connection_lost(self, failure: Exception | None) -> None:
        self.close(failure or "the server closed the connection")

    def data_received(self, data: bytes) -> None:
        self.quiet_since = time.monotonic()
        try:
            for event in self._h2.receive_data(data):
                self._handle(event)
        except H2Error as failure:
            self.close(failure)
        self._flush()

    def _handle(self, event: events.Event) -> None:
        call = self._calls.get(getattr(event, "stream_id", 0))
        match event:
            case events.ResponseReceived() if call:
                headers = dict(event.headers)
                call.status = int(headers[b":status"])
                call.stalls = headers.get(HEADER.encode(), b"").decode()
            case events.DataReceived():
                self._h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                if call:
                    call.reply.append(event.data)
            case events.StreamEnded() if call and not call.done.done():
                call.done.set_result(None)
            case events.StreamReset() if call and not call.done.done():
                call.done.set_exception(self._unavailable("the call was reset"))
            case events.WindowUpdated() | events.RemoteSettingsChanged():
                for stream, waiting in self._calls.items():
                    self._send(stream, waiting)
            case events.ConnectionTerminated():
                self.close("the server is closing the connection")

    def _send(self, stream: int, call: _Call) -> None:
        """Sends as much of the request as the server has room for."""
        while call.unsent and not call.done.done():
            room = min(self._h2.local_flow_control_window(stream), self._h2.max_outbound_frame_size)
            if room <= 0:
                return
            piece, call.unsent = call.unsent[:room], call.unsent[room:]
            self._h2.send_data(stream, bytes(piece), end_stream=not call.unsent)

    def _reset(self, stream: int) -> None:
        with suppress(H2Error):
            self._h2.reset_stream(stream, ErrorCodes.CANCEL)
        self._flush()

    def _flush(self) -> None:
        if self._transport and not self._transport.is_closing():
            self._transport.write(self._h2.data_to_send())

    def _unavailable(self, why: object) -> Unavailable:
        return Unavailable(f"cannot reach {self._url.geturl()}: {why}")


def _authorities(tls: ssl.SSLContext | None) -> bytes | None:
    return b"".join(tls.get_ca_certs(binary_form=True)) if tls else None


class Multiplexer:
    def __init__(self, endpoint: Endpoint, idle_max: float) -> None:
        self._endpoint = endpoint
        self._idle_max = idle_max
        self._connections: dict[str, list[_Connection]] = {url: [] for url in endpoint.urls}
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)
        # aiohttp's context must not offer HTTP/2, so this one is apart.
        self._tls = ssl.create_default_context(cadata=_authorities(endpoint.tls))
        self._tls.set_alpn_protocols(["h2"])

    async def post(self, url: str, path: str, content: bytes) -> Response:
        """Makes one attempt."""
        async with self._turns:
            connections = self._connections[url]
            has_room = (
                it for it in connections if it.is_usable and it.users < CALLS_PER_CONNECTION
            )
            if not (connection := next(has_room, None)):
                tls = self._tls if url.startswith("https:") else None
                connection = _Connection(url, tls, self._idle_max)
                connections[:] = [*(it for it in connections if it.is_usable), connection]
            return await connection.post(path, self._endpoint.token.current(), content)

    def forget(self, url: str, quiet_for: float = 0) -> None:
        """Closes the connections that have been quiet for so long, as a silent server may never."""
        latest = time.monotonic() - quiet_for
        for connection in self._connections[url]:
            if connection.quiet_since <= latest:
                connection.close("it has gone silent")

    async def close(self) -> None:
        openings = [it.opening for listed in self._connections.values() for it in listed]
        for url in self._connections:
            self.forget(url)
        await asyncio.gather(*openings, return_exceptions=True)
