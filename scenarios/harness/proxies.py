"""Two proxies on loopback that a test scripts: one knows HTTP/1.1, the other only bytes."""

import http.client
import queue
import socket
import socketserver
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler
from typing import Any
from urllib.parse import urlsplit


class _Listener(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, upstream: str, handler: Any) -> None:
        super().__init__(("127.0.0.1", 0), handler)
        self.upstream = urlsplit(upstream)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.url = f"http://{self.address}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


@dataclass
class Reply:
    status: int
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)


@dataclass
class Request:
    method: str
    path: str
    headers: dict[str, str]
    """The names are in lower case."""
    body: bytes
    upstream: str

    def forward(self) -> Reply:
        """A rule may call this late, twice or never."""
        with closing(http.client.HTTPConnection(self.upstream)) as connection:
            connection.request(self.method, self.path, self.body or None, self.headers)
            answer = connection.getresponse()
            headers = {name.lower(): value for name, value in answer.getheaders()}
            return Reply(answer.status, answer.read(), headers)


class Proxy(_Listener):
    """`rule` answers each request, on a thread of its own, so it may wait.

    If it returns `None` the request is passed on. If it raises `ConnectionError` the connection is
    closed unanswered. `bytes_per_second` limits how fast each request's body is read.
    """

    def __init__(self, upstream: str) -> None:
        self.rule: Callable[[Request], Reply | None] = lambda _: None
        self.bytes_per_second: float | None = None
        super().__init__(upstream, _Exchange)


class _Exchange(BaseHTTPRequestHandler):
    server: Proxy
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    _PIECE_BYTES = 16 << 10

    def handle(self) -> None:
        with suppress(OSError, http.client.HTTPException):
            super().handle()

    def do_GET(self) -> None:
        headers = {name.lower(): value for name, value in self.headers.items()}
        body = self._body(headers)
        request = Request(self.command, self.path, headers, body, self.server.upstream.netloc)
        reply = self.server.rule(request) or request.forward()
        headers = {name.lower(): value for name, value in reply.headers.items()}
        headers.pop("transfer-encoding", None)
        if self.command != "HEAD":
            headers["content-length"] = str(len(reply.body))
        self.send_response_only(reply.status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply.body)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    def _body(self, headers: dict[str, str]) -> bytes:
        if not headers.pop("transfer-encoding", None):
            return self._exactly(int(headers.get("content-length", 0)))
        pieces = []
        while size := int(self.rfile.readline().strip() or "0", 16):
            pieces.append(self._exactly(size + 2)[:-2])
        self._exactly(2)
        return b"".join(pieces)

    def _exactly(self, size: int) -> bytes:
        if rate := self.server.bytes_per_second:
            pieces = []
            for start in range(0, size, self._PIECE_BYTES):
                pieces.append(self.rfile.read(min(size - start, self._PIECE_BYTES)))
                time.sleep(len(pieces[-1]) / rate)
            data = b"".join(pieces)
        else:
            data = self.rfile.read(size)
        if len(data) < size:
            raise ConnectionError
        return data

    def log_message(self, *_: object) -> None:
        pass


class Link(_Listener):
    """Passes on each byte once and in order, even after its sender has gone, so HTTP/2 works.

    `to_server` and `to_client` hold their direction's bytes back while they are cleared. `delay`
    makes those for the server late, and `watch` sees them as they arrive.
    """

    def __init__(self, upstream: str) -> None:
        self.to_server, self.to_client = threading.Event(), threading.Event()
        self.to_server.set()
        self.to_client.set()
        self.delay = 0.0
        self.watch: Callable[[bytes], object] = lambda _: None
        super().__init__(upstream, _Connection)

    def __exit__(self, *_: object) -> None:
        self.to_server.set()
        self.to_client.set()
        super().__exit__()


class _Connection(socketserver.BaseRequestHandler):
    server: Link
    _HELD_PIECES = 256

    def handle(self) -> None:
        link, client = self.server, self.request
        address = (link.upstream.hostname, link.upstream.port)
        with suppress(OSError), socket.create_connection(address) as server:
            back = threading.Thread(target=self._pump, args=[server, client], daemon=True)
            back.start()
            self._pump(client, server)
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        link, is_to_server = self.server, source is self.request
        pieces: queue.Queue[tuple[float, bytes]] = queue.Queue(self._HELD_PIECES)

        def receive() -> None:
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    if is_to_server:
                        link.watch(data)
                    pieces.put((time.monotonic() + link.delay * is_to_server, data))
            pieces.put((time.monotonic() + link.delay * is_to_server, b""))

        threading.Thread(target=receive, daemon=True).start()
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                due, data = pieces.get()
                time.sleep(max(0, due - time.monotonic()))
                (link.to_server if is_to_server else link.to_client).wait()
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)
