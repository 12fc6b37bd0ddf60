"""A host that is stopped reports only the losses that have happened."""

import os
import signal

from harness import TRIGGER, Result, Scene, eventually, promise
from harness.loads import is_alive

ROUNDS, LEASES = 4, 24
"""About half of the leases of each round lose the race."""


def test_a_stopped_host_blames_no_lease_that_it_has_saved(scene: Scene) -> None:
    cluster = scene.up(servers=2, hosts=2, shards=2)
    base = cluster.base()
    for _ in range(ROUNDS if TRIGGER else 1):
        mounts = [cluster.resume(cluster.create(base)) for _ in range(LEASES)]
        waiting = [cluster.start("resume", it.session, "--wait", "--host=host-1") for it in mounts]
        with cluster.faults(f"--latency-ms={2200 if TRIGGER else 1}"):
            for mount in mounts:
                (mount.path / "note").write_text("saved")
            os.kill(cluster.pid("host-0"), signal.SIGTERM)
            for resume in waiting:
                Result.of(resume)
            eventually(lambda: not is_alive(cluster, "host-0"))
        said = (cluster.directory / "nodes/host-0/outcome.json").read_text()
        blamed = [it.session for it in mounts if "could not save" in said and it.lease in said]
        promise("saved" not in [cluster.run("cat", it, "note").out for it in blamed], said)
        cluster.call("cluster", "restart", "host-0")
