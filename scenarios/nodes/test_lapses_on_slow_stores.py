"""A dead host's callers hear of it in time, although the store is slow."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import TRIGGER, Scene, known_issue, promise

PROMISED_SECONDS = 12
HOSTS = 4


@known_issue(
    harm="other",
    text="On a store that takes nearly a second for each request, a dead host's callers hear"
    " `fenced` after up to 15 s, and not 12.",
)
@pytest.mark.usefixtures("ahead_of_others")
def test_a_slow_store_does_not_delay_the_news_of_a_dead_host(scene: Scene) -> None:
    """The hosts die half a second apart, so that one does just after a heartbeat."""
    cluster = scene.up(hosts=HOSTS)
    leases = [
        cluster.call("resume", cluster.create(), f"--host=host-{it}")["lease"]
        for it in range(HOSTS)
    ]

    def time_to_hear(number: int) -> float:
        time.sleep(number / 2)
        os.kill(cluster.pid(f"host-{number}"), signal.SIGSTOP)
        began = time.monotonic()
        assert cluster.run("--json", "sync", leases[number]).kind == "fenced"
        return time.monotonic() - began

    with cluster.faults(f"--latency-ms={900 * TRIGGER}"), ThreadPoolExecutor(HOSTS) as pool:
        took = list(pool.map(time_to_hear, range(HOSTS)))
    promise(max(took) <= PROMISED_SECONDS, took)
