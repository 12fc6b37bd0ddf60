"""A registry on loopback that sends each blob at the pace that a test sets."""

import json
import threading
from collections.abc import Callable
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from images import OCI, write_image

PIECE = 16 << 10


class PacedRegistry(ThreadingHTTPServer):
    """`before` is given a blob and how much of it has been sent, before each piece. It may wait."""

    def __init__(self, directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.directory, self.address = directory, f"127.0.0.1:{self.server_port}"
        self.before: Callable[[Path, int], object] = lambda *_: None
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def add(self, name: str, *layers: Path) -> str:
        """Returns the image's reference."""
        write_image(self.directory / name, list(layers), {})
        return f"{self.address}/{name}"

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    server: PacedRegistry

    def do_GET(self) -> None:
        self.send_response(200)
        if self.path == "/v2/":
            self.end_headers()
            return
        _, _, name, kind, digest = self.path.split("/")
        layout = self.server.directory / name
        if kind == "manifests":
            digest = json.loads((layout / "index.json").read_text())["manifests"][0]["digest"]
            self.send_header("content-type", f"{OCI}.manifest.v1+json")
        path = layout / "blobs" / digest.replace(":", "/")
        self.send_header("content-length", str(path.stat().st_size))
        self.end_headers()
        with suppress(OSError), path.open("rb") as blob:
            for sent in range(0, path.stat().st_size, PIECE):
                if kind == "blobs":
                    self.server.before(path, sent)
                self.wfile.write(blob.read(PIECE))

    def log_message(self, *_: object) -> None:
        pass
