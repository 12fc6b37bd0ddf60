"""Carries TCP connections from this machine to a port of a lease's container.

Each becomes a WebSocket to a server. Binary messages carry the bytes, and an empty one ends its
direction. Any other end resets the connection, so that no reader takes a part for the whole.
"""

import asyncio
import contextlib
import fcntl
import ipaddress
import json
import socket
import struct
import sys
import termios
from collections.abc import AsyncIterator
from typing import Self

import aiohttp

from ._servers import Servers
from .errors import ForklogError, Interrupted, Invalid, Unavailable, from_json

PIECE_BYTES_MAX = 64 << 10
CONFIRM_INTERVAL = 2.0
# Later ones wait in the kernel's backlog. Each takes two of a process's usual 1,024 open files.
CONNECTIONS_MAX = 256
# Keeps a process that is out of descriptors from spinning.
ACCEPT_PAUSE = 0.05
# Only a probe tells a caller that has closed its socket from one that has ended its side.
PROBE_INTERVAL = 5
KEEP_IDLE: int = getattr(socket, "TCP_KEEPALIVE" if sys.platform == "darwin" else "TCP_KEEPIDLE")
HEARTBEAT_INTERVAL = 5.0
# They are counted one by one, so that a loop which has itself been blocked misses only one.
MISSED_HEARTBEATS_MAX = 6
# For how long a slow reader may hold a connection that is over.
CLOSING_TIMEOUT = 30.0
FLUSH_PAUSE = 0.01


class AsyncForward:
    """A port of this machine that leads to a container's, until its `with` block or lease ends."""

    def __init__(self, servers: Servers, lease: str, port: int, listener: socket.socket) -> None:
        host, own_port = listener.getsockname()[:2]
        self.host: str = host
        self.port: int = own_port
        self.address = f"[{host}]:{own_port}" if ":" in host else f"{host}:{own_port}"
        self.last_error: ForklogError | None = None
        """Why forklog last reset a connection, or has stopped listening."""
        self._servers, self._target = servers, {"lease": lease, "port": port}
        self._listener = listener
        self._running = asyncio.create_task(self._run())
        self._running.add_done_callback(lambda _: listener.close())
        servers.cancel_at_close(self._running)

    async def wait(self) -> None:
        """Returns after `close`, or raises what ended it, such as `Fenced`."""
        await asyncio.wait([self._running])
        if not self._running.cancelled():
            raise self._running.result()

    async def close(self) -> None:
        """Stops listening, and resets the connections that are open."""
        self._running.cancel()
        await asyncio.wait([self._running])

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run(self) -> ForklogError:
        async with asyncio.TaskGroup() as tasks:
            accepting = tasks.create_task(self._accept())
            refusal = await self._refusal()
            accepting.cancel()
        self.last_error = refusal
        return refusal

    async def _refusal(self) -> ForklogError:
        while True:
            await asyncio.sleep(CONFIRM_INTERVAL)
            try:
                await self._servers.call_unnoticed("forward", self._target)
            except Unavailable:
                pass
            except ForklogError as refusal:
                return refusal

    async def _accept(self) -> None:
        turns = asyncio.Semaphore(CONNECTIONS_MAX)

        def carry(connection: socket.socket) -> None:
            carrying = connections.create_task(self._carry(connection))
            carrying.add_done_callback(lambda _: connection.close())
            carrying.add_done_callback(lambda _: turns.release())

        async with asyncio.TaskGroup() as connections:
            while await turns.acquire():
                try:
                    carry((await asyncio.get_running_loop().sock_accept(self._listener))[0])
                except OSError:
                    turns.release()
                    await asyncio.sleep(ACCEPT_PAUSE)

    async def _carry(self, local: socket.socket) -> None:
        try:
            _reset_at_close(local, True)
            local.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            local.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in KEEP_IDLE, socket.TCP_KEEPINTVL:
                local.setsockopt(socket.IPPROTO_TCP, option, PROBE_INTERVAL)
            async with self._servers.stream("forward", self._target) as remote:
                await _splice(local, remote)
                _reset_at_close(local, False)
        except Interrupted:
            # The service has broken it, and what that had sent before still counts.
            with contextlib.suppress(OSError):
                await asyncio.wait_for(_flush(local), CLOSING_TIMEOUT)
        except OSError:
            pass  # The caller has broken it.
        except ForklogError as failure:
            self.last_error = failure


async def forward(servers: Servers, lease: str, port: int, listen: tuple[str, int]) -> AsyncForward:
    await servers.call("forward", {"lease": lease, "port": port})
    try:
        address = ipaddress.ip_address(listen[0])
        if not address.is_loopback:
            raise ValueError("whoever reaches it is let in with your token")
        family = socket.AF_INET6 if address.version == 6 else socket.AF_INET
        listener = socket.create_server(listen, family=family, backlog=socket.SOMAXCONN)
    except (OSError, OverflowError, ValueError) as cause:
        hint = "give a numeric address on loopback, and a free port or 0"
        raise Invalid(f"cannot listen on {listen}: {cause}", hint) from None
    listener.setblocking(False)
    return AsyncForward(servers, lease, port, listener)


async def _splice(local: socket.socket, remote: aiohttp.ClientWebSocketResponse) -> None:
    loop = asyncio.get_running_loop()

    async def pass_on(data: bytes) -> None:
        try:
            await remote.send_bytes(data)
        except ConnectionError:
            # Only what has arrived tells whether the service or a server has broken the stream.
            await directions[1]
            raise

    async def send() -> None:
        while data := await loop.sock_recv(local, PIECE_BYTES_MAX):
            await pass_on(data)
            # Neither call gives the loop a turn for as long as both sockets keep up.
            await asyncio.sleep(0)
        await pass_on(b"")
        while not (await asyncio.wait(directions[1:], timeout=PROBE_INTERVAL))[0]:
            if local.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                # It follows the bytes that are on their way, and the server then ends the stream.
                error = {"kind": "interrupted", "message": "the caller has gone"}
                await remote.send_json({"error": error})
                return

    async def receive() -> None:
        async for data in _pieces(remote):
            await loop.sock_sendall(local, data)
        local.shutdown(socket.SHUT_WR)

    directions = [asyncio.create_task(send()), asyncio.create_task(receive())]
    try:
        await asyncio.gather(*directions)
    finally:
        for direction in directions:
            direction.cancel()
        await asyncio.gather(*directions, return_exceptions=True)


async def _pieces(remote: aiohttp.ClientWebSocketResponse) -> AsyncIterator[bytes]:
    patience, missed = None, 0
    while True:
        try:
            message = await remote.receive(patience)
        except TimeoutError:
            if (missed := missed + 1) < MISSED_HEARTBEATS_MAX:
                continue
            raise Unavailable("the stream was cut off: its server is silent") from None
        missed = 0
        if message.type is aiohttp.WSMsgType.PONG:
            patience = HEARTBEAT_INTERVAL
        elif message.type is aiohttp.WSMsgType.PING:
            await remote.pong(message.data)  # A proxy may send these.
        elif message.type is aiohttp.WSMsgType.TEXT:
            raise from_json(json.loads(message.data)["error"])
        elif message.type is not aiohttp.WSMsgType.BINARY:
            raise Unavailable("the stream was cut off")
        elif message.data:
            yield bytes(message.data)
        else:
            return


async def _flush(local: socket.socket) -> None:
    """Returns once the kernel has delivered all that it was given, which a reset would drop."""
    # A socket that was reset keeps its count, but has no peer.
    while local.getpeername() and any(fcntl.ioctl(local, termios.TIOCOUTQ, bytes(4))):
        # The caller may read only once it has sent all.
        discarded = b""
        with contextlib.suppress(BlockingIOError):
            discarded = local.recv(PIECE_BYTES_MAX)
        await asyncio.sleep(0 if discarded else FLUSH_PAUSE)


def _reset_at_close(connection: socket.socket, is_so: bool) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_so, 0))
