"""A registry of one repository on this machine, which breaks off some of its answers."""

import hashlib
import json
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from random import Random
from threading import Thread

from .images import Layer, write_image

_TAG = "latest"
_MANIFEST = "application/vnd.oci.image.manifest.v1+json"
_BROKEN_SHARE = 0.2


class _Handler(BaseHTTPRequestHandler):
    def __init__(self, served: dict[str, bytes], *args: object) -> None:
        self._served = served
        super().__init__(*args)  # type: ignore[arg-type]

    def do_GET(self) -> None:
        *_, kind, name = self.path.split("/")
        if (data := b"{}" if self.path == "/v2/" else self._served.get(name)) is None:
            self.send_error(HTTPStatus.NOT_FOUND)
            return
        start = int(self.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")[0])
        self.send_response(HTTPStatus.PARTIAL_CONTENT if start else HTTPStatus.OK)
        if start:
            self.send_header("Content-Range", f"bytes {start}-{len(data) - 1}/{len(data)}")
        if kind == "manifests":
            self.send_header("Content-Type", _MANIFEST)
            self.send_header("Docker-Content-Digest", f"sha256:{hashlib.sha256(data).hexdigest()}")
        self.send_header("Content-Length", str(len(data) - start))
        self.end_headers()
        is_broken = kind == "blobs" and Random().random() < _BROKEN_SHARE
        self.wfile.write(data[start : (start + len(data)) // 2 if is_broken else None])

    def handle(self) -> None:
        # The server that is pulling can be killed at any time.
        with suppress(ConnectionError):
            super().handle()

    def log_message(self, *_: object) -> None:
        """Keeps the requests out of the summary."""


class Registry:
    """Has its port at once, for the servers to allow. The process that first pushes serves it."""

    def __init__(self) -> None:
        self._served: dict[str, bytes] = {}
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), partial(_Handler, self._served))
        self.address = f"127.0.0.1:{self._server.server_port}"

    def push(self, layers: Sequence[Layer]) -> str:
        """Moves the only tag to a new image, and returns its reference."""
        if not self._served:
            Thread(target=self._server.serve_forever, daemon=True).start()
        with tempfile.TemporaryDirectory() as path:
            write_image(Path(path), layers)
            blobs = Path(path, "blobs", "sha256").iterdir()
            served = {f"sha256:{blob.name}": blob.read_bytes() for blob in blobs}
            [manifest] = json.loads(Path(path, "index.json").read_bytes())["manifests"]
        served[_TAG] = served[manifest["digest"]]
        self._served.update(served)
        for name in self._served.keys() - served.keys():
            del self._served[name]
        return f"{self.address}/task:{_TAG}"
