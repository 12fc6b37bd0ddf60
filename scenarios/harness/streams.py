"""The streams of transfers: a caller that goes message by message, and a proxy that cuts one."""

import asyncio
import json
import socket
import socketserver
import threading
from contextlib import suppress
from typing import Any, Self

import aiohttp

from . import PATIENCE
from .cluster import Cluster
from .proxies import _Listener


class Refused(Exception):
    def __init__(self, error: dict[str, Any]) -> None:
        super().__init__(error)
        self.kind: str = error["kind"]


class Stream:
    def __init__(self, cluster: Cluster, name: str, lease: str, key: str) -> None:
        async def connect() -> tuple[aiohttp.ClientSession, aiohttp.ClientWebSocketResponse]:
            session = aiohttp.ClientSession(headers={"authorization": f"Bearer {token}"})
            query = {"lease": lease, "key": key}
            return session, await session.ws_connect(f"{url}/v1/{name}", params=query)

        url, token, self._runner = cluster.url, cluster.admin_token, asyncio.Runner()
        self._session, self._socket = self._runner.run(connect())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._runner.run(self._session.close())
        self._runner.close()

    def send(self, data: bytes) -> None:
        """An empty message ends this direction."""
        self._runner.run(self._socket.send_bytes(data))

    def receive(self) -> bytes:
        message = self._runner.run(self._socket.receive(PATIENCE))
        if message.type is aiohttp.WSMsgType.TEXT:
            raise Refused(json.loads(message.data)["error"])
        assert message.type is aiohttp.WSMsgType.BINARY, message
        return message.data

    def rest(self) -> tuple[bytes, str]:
        """All that is still to come, and `ok` or the kind of the error that ends it."""
        data = bytearray()
        try:
            while piece := self.receive():
                data += piece
        except Refused as refusal:
            return bytes(data), refusal.kind
        return bytes(data), "ok"


def rest_of_get(cluster: Cluster, lease: str, version: str, offset: int) -> tuple[bytes, str]:
    """It leaves the version on the host, as a caller does who has not heard the end."""
    with Stream(cluster, "get/stream", lease, version) as stream:
        stream.send(offset.to_bytes(8))
        return stream.rest()


class Cutter(_Listener):
    """Passes all on, but cuts its first stream after `after` bytes, or lets that one hang."""

    def __init__(self, upstream: str, after: int, hangs: bool) -> None:
        self.after, self.hangs = after, hangs
        self.streams, self.has_cut, self.is_over = 0, False, threading.Event()
        super().__init__(upstream, _CutConnection)

    def __exit__(self, *_: object) -> None:
        self.is_over.set()
        super().__exit__()


class _CutConnection(socketserver.BaseRequestHandler):
    server: Cutter

    def handle(self) -> None:
        self._left, upstream = float("inf"), self.server.upstream
        with socket.create_connection((upstream.hostname, upstream.port)) as server:
            back = threading.Thread(target=self._pump, args=[server, self.request], daemon=True)
            back.start()
            self._pump(self.request, server)
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        cutter = self.server
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if data.startswith(b"GET /v1/"):
                    cutter.streams += 1
                    self._left = self._left if cutter.has_cut else cutter.after
                self._left -= len(data)
                if self._left < 0:
                    cutter.has_cut = True
                    cutter.is_over.wait(None if cutter.hangs else 0)
                    break
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
