"""Waits for forklog that must end, or be told."""

import os
import signal
import time
from pathlib import Path

from harness import PATIENCE, TRIGGER, Cluster, Reply, Scene, promise, within


def test_a_slow_upgrade_is_a_stall(cluster: Cluster) -> None:
    """A lease nearly always loses the race with the host's first look, and one loss is enough."""
    session, host = cluster.create(cluster.image()), cluster.pid("host-0")
    leases = [it["lease"] for it in cluster.call("fork", session, "-n8", "--resume")["children"]]
    # These change at each `execve`.
    addresses = Path(f"/proc/{host}/auxv")

    def stalls() -> list[float]:
        ends = [cluster.call("exec", it, "--", "true") for it in leases]
        return [it.get("lease_outage_seconds", 0) for it in ends]

    for _ in range(8 if TRIGGER else 1):
        before, old, deadline = stalls(), addresses.read_bytes(), time.monotonic() + PATIENCE
        if TRIGGER:
            os.kill(host, signal.SIGUSR2)
            while addresses.read_bytes() == old:
                assert time.monotonic() < deadline
        os.kill(host, signal.SIGSTOP)
        time.sleep(2.5)
        os.kill(host, signal.SIGCONT)
        after = stalls()
        promise(all(new - it >= 2 for it, new in zip(before, after, strict=True)), (before, after))


def test_exec_gives_up_on_a_save_that_the_store_refuses(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, script = cluster.container(), "head -c 300000 /dev/urandom > large"
    cluster.exec(mount, script, "--sync").ok()
    if TRIGGER:
        proxy.rule = lambda it: Reply(503) if it.method == "PUT" and "/packs/" in it.path else None
    caller = cluster.start("--timeout=3", "exec", mount.lease, "--sync", "--", "sh", "-c", script)
    has_ended = within(25, lambda: caller.poll() is not None)
    proxy.rule = lambda _: None
    promise(has_ended)
