"""A pull waits for no other image's layers."""

import os
import time
from pathlib import Path

from harness import TRIGGER, Scene, eventually, promise, within
from harness.loads import tar_of
from harness.paced_registry import PacedRegistry


def test_a_registry_has_three_downloads_at_once(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    cluster = scene.up(f"--allow-registry=http://{registry.address}")
    begun, count = set(), 3 if TRIGGER else 2

    def add(name: str, size: int) -> str:
        Path(name).write_bytes(tar_of({name: os.urandom(size)}))
        return registry.add(name, Path(name))

    def trickle(blob: Path, _: int) -> None:
        if blob.stat().st_size > 1 << 20:
            begun.add(blob)
            time.sleep(0.5)

    registry.before = trickle
    pulls = [cluster.start("pull", add(f"large{n}", 8 << 20)) for n in range(count)]
    eventually(lambda: len(begun) == count)
    pull = cluster.start("pull", add("small", 1))
    has_ended = within(15 if TRIGGER else 120, lambda: pull.poll() is not None)
    assert not pull.poll() and all(it.poll() is None for it in pulls)
    cluster.call("cluster", "kill", "server-0")
    promise(has_ended != TRIGGER)
