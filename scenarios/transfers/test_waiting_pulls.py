"""Pulls that wait for their turn keep no connection to their registry."""

import subprocess
import threading
from pathlib import Path

from harness import PATIENCE, Request, Scene, eventually, promise, within
from harness.loads import tar_of
from harness.paced_registry import PacedRegistry

PULLS = 40
CONNECTIONS_MAX = 16


def test_waiting_pulls_share_a_few_connections(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    proxy, asked, released = scene.proxy(f"http://{registry.address}"), set(), threading.Event()
    scene.cleanup.callback(released.set)
    cluster = scene.up(f"--allow-registry={proxy.url}")

    def hold_blobs(request: Request) -> None:
        if "/manifests/" in request.path:
            asked.add(request.path)
        elif "/blobs/" in request.path and is_layer(request.path):
            released.wait()

    def is_layer(path: str) -> bool:
        _, _, name, _, digest = path.split("/")
        blob = registry.directory / name / "blobs" / digest.replace(":", "/")
        return not blob.read_bytes().startswith(b"{")

    def connections() -> int:
        words = ["ss", "-Htn", "state", "established", "dst", proxy.address]
        return len(subprocess.check_output(words).splitlines())

    proxy.rule, pulls = hold_blobs, []
    for name in (f"image{it}" for it in range(PULLS)):
        Path(name).write_bytes(tar_of({name: name.encode()}))
        registry.add(name, Path(name))
        pulls.append(cluster.start("pull", f"{proxy.address}/{name}"))
    eventually(lambda: len(asked) == PULLS)
    is_bounded = within(min(PATIENCE, 20), lambda: 0 < connections() <= CONNECTIONS_MAX)
    count = connections()
    released.set()
    assert not any(pull.wait() for pull in pulls)
    promise(is_bounded, count)
