"""A queued call outlasts an outage that is longer than its client's timeout."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import forklog
from harness import PATIENCE, TRIGGER, Scene, eventually, promise

from .callers import Team


def test_a_queued_call_waits_while_every_server_is_down(
    scene: Scene, caplog: pytest.LogCaptureFixture
) -> None:
    cluster = scene.up("--host-arg=--capacity=1")
    red = Team(cluster)
    running, task = red.resume().granted(), red.create()
    client = scene.cleanup.enter_context(cluster.client(token=red.token, timeout=2))

    def spawn() -> bool:
        """Says whether it was let in. The short timeout may pass before the call has queued."""
        while True:
            try:
                return bool(client.spawn(task, 1, wait=forklog.Wait(timeout=3 * PATIENCE), key="k"))
            except forklog.Unavailable:
                if "is waiting" in caplog.text or time.monotonic() > deadline:
                    return False

    deadline = time.monotonic() + PATIENCE
    is_let_in = scene.cleanup.enter_context(ThreadPoolExecutor(1)).submit(spawn)
    eventually(lambda: "is waiting" in caplog.text)
    if TRIGGER:
        cluster.call("cluster", "kill", "server-0")
        time.sleep(4)
        cluster.call("cluster", "restart", "server-0")
    red.pause(*running.leases)
    promise(is_let_in.result())
