"""Calls that wait for one host or one registry hold up none that need another."""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path

import httpx

from harness import TRIGGER, Request, Scene, eventually, promise, within
from harness.loads import Storm, tar_of
from harness.paced_registry import PacedRegistry


def test_gets_from_one_host_hold_up_none_from_another(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy(hosts=2)
    cold = cluster.resume(cluster.create(cluster.base("head -c 16M /dev/urandom > file")))
    warm, is_held, is_over = cluster.resume(host="host-1"), threading.Event(), threading.Event()
    small = {"lease": warm.lease, "path": "file"}
    cluster.post("get", json=small).raise_for_status()
    large = {"lease": cold.lease, "path": "file", "offset": 8 << 20}

    def hold_packs(request: Request) -> None:
        if request.method == "GET" and "/packs/" in request.path:
            is_held.set()
            is_over.wait()

    def is_stuck() -> bool:
        with suppress(httpx.TimeoutException):
            return not cluster.post("get", json=small, timeout=8).raise_for_status()
        return True

    proxy.rule = hold_packs
    try:
        with Storm(cluster, "get", large, 400 if TRIGGER else 4) as storm:
            storm.release()
            eventually(is_held.is_set)
            was_stuck = within(10 if TRIGGER else 1, is_stuck)
    finally:
        is_over.set()
    promise(not was_stuck)


def test_slow_pulls_hold_up_none_from_another_registry(scene: Scene) -> None:
    slow, quick = (
        scene.cleanup.enter_context(PacedRegistry(scene.directory / it)) for it in ("slow", "quick")
    )
    cluster = scene.up(*(f"--allow-registry=http://{it.address}" for it in (slow, quick)))
    begun, count = set(), 3 if TRIGGER else 1

    def add(registry: PacedRegistry, name: str, size: int) -> str:
        Path(name).write_bytes(tar_of({name: os.urandom(size)}))
        return registry.add(name, Path(name))

    def trickle(blob: Path, _: int) -> None:
        if blob.stat().st_size > 1 << 20:
            begun.add(blob)
            time.sleep(0.5)

    slow.before = trickle
    pulls = [cluster.start("pull", add(slow, f"large{n}", 8 << 20)) for n in range(count)]
    eventually(lambda: len(begun) == count)
    pull = cluster.start("pull", add(quick, "small", 1))
    has_ended = within(20 if TRIGGER else 120, lambda: pull.poll() is not None)
    assert not pull.poll() and all(it.poll() is None for it in pulls)
    cluster.call("cluster", "kill", "server-0")
    promise(has_ended)
