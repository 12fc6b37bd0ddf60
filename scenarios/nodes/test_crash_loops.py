"""A server that keeps being killed and started again."""

import time

import pytest

from harness import PATIENCE, TRIGGER, Cluster, promise, within


@pytest.mark.heavy
def test_a_term_ends_although_its_server_keeps_restarting(cluster: Cluster) -> None:
    """The simulation has a test of this name too, which bounds the time."""
    term = 20
    mount = cluster.resume(None, f"--ttl={term}s")

    def is_paused_after_another_restart() -> bool:
        if TRIGGER:
            cluster.call("cluster", "kill", "server-0")
            cluster.call("cluster", "restart", "server-0")
        time.sleep(3)
        return not cluster.call("show", mount.session)["holder"]

    promise(within(5 * term + PATIENCE, is_paused_after_another_restart))
