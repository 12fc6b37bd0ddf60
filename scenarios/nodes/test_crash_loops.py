"""A server that keeps being killed and started again."""

import time

import pytest

from harness import PATIENCE, TRIGGER, Cluster, known_issue, promise, within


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


@known_issue(
    harm="other",
    text="While every server restarts more often than each 11 s, a dead host's sessions stay"
    " held. `--takeover` gets them.",
)
def test_a_dead_hosts_lease_lapses_although_the_only_server_keeps_restarting(
    cluster: Cluster,
) -> None:
    mount = cluster.resume()
    cluster.call("cluster", "kill", "host-0")

    def is_fenced() -> bool:
        if TRIGGER:
            cluster.call("cluster", "kill", "server-0")
            cluster.call("cluster", "restart", "server-0")
        return cluster.run("--json", "sync", mount.lease, "--timeout=2").kind == "fenced"

    promise(within(22, is_fenced))
