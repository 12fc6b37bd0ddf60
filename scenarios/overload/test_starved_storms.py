"""A storm of forks on too few cores, where a fork once lacked a write and calls once failed."""

import os

import pytest

from harness import Scene, promise


@pytest.mark.heavy
def test_every_fork_of_a_starved_storm_succeeds_with_its_write(scene: Scene) -> None:
    """The benchmark forks each parent's lease, and fails for any wrong child or failed call."""
    cores = sorted(os.sched_getaffinity(0))[-2:]
    cluster = scene.cluster(inside=["taskset", "--cpu-list", ",".join(map(str, cores))])
    cluster.environment["TMPDIR"] = str(scene.directory)
    done = cluster.run("--json", "bench", "scale", "--scale=small", "--share=40")
    promise(done.code == 0, done)
