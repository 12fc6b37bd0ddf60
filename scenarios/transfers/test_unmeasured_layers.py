"""A registry that gives no lengths, so that a broken connection looks like a blob's end."""

import os
from pathlib import Path

import pytest

from harness import TRIGGER, Scene, promise, sh
from harness.paced_registry import PacedRegistry


@pytest.mark.parametrize("takes_ranges", [True, False])
def test_a_layer_with_no_length_is_taken_up_where_it_broke(
    scene: Scene, takes_ranges: bool
) -> None:
    Path("file").write_bytes(data := os.urandom(1 << 19).hex().encode())
    sh("tar cf layer file", Path())
    registry = scene.cleanup.enter_context(PacedRegistry(Path("registry").absolute()))
    image, breaks = registry.add("task", Path("layer").absolute()), [True] * TRIGGER

    class Unmeasured(registry.RequestHandlerClass):
        def do_GET(self) -> None:
            if "/blobs/" not in self.path:
                return super().do_GET()
            digest = self.path.rpartition("/")[2].replace(":", "/")
            blob = (registry.directory / "task/blobs" / digest).read_bytes()
            start = int(self.headers.get("range", "bytes=0-")[6:-1]) * takes_ranges
            self.send_response(416 if start >= len(blob) else 206 if start else 200)
            self.end_headers()
            is_broken = len(blob) > 1 << 16 and breaks and breaks.pop()
            self.wfile.write(blob[start : len(blob) // 2 if is_broken else None])
            return None

    registry.RequestHandlerClass = Unmeasured
    cluster = scene.up(f"--allow-registry=http://{registry.address}")
    pulled = cluster.run("pull", image)
    promise(pulled.code == 0, pulled)
    promise(not breaks and cluster.cli("cat", image, "file") == data.decode())


def test_a_chunked_layer_is_asked_for_once(scene: Scene) -> None:
    Path("file").write_text("whole")
    sh("tar cf layer file", Path())
    registry = scene.cleanup.enter_context(PacedRegistry(Path("registry").absolute()))
    image, asked = registry.add("task", Path("layer").absolute()), []

    class Chunked(registry.RequestHandlerClass):
        def do_GET(self) -> None:
            if "/blobs/" not in self.path:
                return super().do_GET()
            asked.append(digest := self.path.rpartition("/")[2].replace(":", "/"))
            blob = (registry.directory / "task/blobs" / digest).read_bytes()
            head = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\nconnection: close\r\n\r\n"
            self.wfile.write(head + b"%x\r\n%s\r\n0\r\n\r\n" % (len(blob), blob))
            return None

    registry.RequestHandlerClass = Chunked
    cluster = scene.up(f"--allow-registry=http://{registry.address}")
    cluster.call("pull", image)
    promise(asked.count(asked[-1]) == 1 and cluster.cli("cat", image, "file") == "whole", asked)
