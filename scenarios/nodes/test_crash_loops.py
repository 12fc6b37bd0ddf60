"""A server that keeps being killed and started again."""

import time

import pytest

from harness import PATIENCE, TRIGGER, Cluster, promise, within


@pytest.mark.heavy
def test_a_term_ends_although_its_server_keeps_restarting(cluster: Cluster) -> None:
    term = 30
    mount = cluster.resume(None, f"--ttl={term}s")
    end = time.monotonic() + term + 10
    while TRIGGER and time.monotonic() < end:
        time.sleep(3)
        cluster.call("cluster", "kill", "server-0")
        cluster.call("cluster", "restart", "server-0")

    def is_paused() -> bool:
        return not cluster.call("show", mount.session)["holder"]

    promise(within(5 if TRIGGER else term + PATIENCE, is_paused))
