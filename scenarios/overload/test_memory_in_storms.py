"""A node stays within the memory that docs/operations.md allows it, whatever calls arrive.

Each runs with small settings, in a cgroup of that size, so the kernel kills one that does not.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, promise, within
from harness.loads import Storm, has_killed, import_over_http2, tar_of

pytestmark = pytest.mark.heavy
ROUNDS = 5
"""A server that is given more time than the callers may work a storm off as it comes."""


@pytest.fixture
def cluster(scene: Scene) -> Cluster:
    flags = ["--server-arg=--cache-memory-mib=64", "--server-arg=--work-memory-mib=256"]
    return scene.up(*flags, shards=8)


@pytest.fixture
def group(scene: Scene, cluster: Cluster) -> Path:
    return scene.cap_memory(64 + 256 + 1024, cluster.pid("server-0"))


def survives(cluster: Cluster, group: Path, name: str, body: dict, count: int) -> bool:
    for _ in range(ROUNDS):
        with Storm(cluster, name, body, count) as storm:
            storm.release()
            statuses = storm.statuses()
        if has_killed(group):
            return False
        assert statuses and set(statuses) <= {200, 503}, statuses
    return True


def test_a_server_survives_many_listings(cluster: Cluster, group: Path) -> None:
    base = cluster.base()
    for _ in range(24):
        cluster.call("fork", cluster.create(base, "--label=run=1"), "-n", 999)
    promise(survives(cluster, group, "list", {}, 900 if TRIGGER else 8))


def test_a_server_survives_renewals_in_an_outage(cluster: Cluster, group: Path) -> None:
    # One machine cannot mount 40,000 sessions, so one lease stands for them all.
    batch = {"leases": [cluster.resume(None, "--ttl=10m").lease] * 1000}
    with cluster.faults("--outage"), ExitStack() as storms:
        for _ in range(ROUNDS):
            storms.enter_context(
                Storm(cluster, "renew-many", batch, 40 if TRIGGER else 1)
            ).release()
            if has_died := within(2.5, lambda: has_killed(group)):
                break
    promise(not has_died)


def test_a_server_survives_large_requests(cluster: Cluster, group: Path) -> None:
    with Storm(cluster, "pack/read", bytes((32 << 20) - 1), 80 if TRIGGER else 4):
        promise(not within(5, lambda: has_killed(group)))


def test_a_server_survives_waiting_imports(cluster: Cluster, group: Path) -> None:
    archive = tar_of({"data": os.urandom(12 << 20)})
    with ThreadPoolExecutor(80) as callers, cluster.faults("--mb-per-second=1"):
        for _ in range(80 if TRIGGER else 2):
            callers.submit(import_over_http2, cluster, archive, 4)
        has_died = within(90 if TRIGGER else 5, lambda: has_killed(group))
        if not has_died:
            cluster.call("cluster", "kill", "server-0")
    promise(not has_died)


def test_a_host_survives_many_gets(scene: Scene) -> None:
    flags = [f"--host-arg=--{it}-memory-mib=128" for it in ("cache", "chunk", "unsaved")]
    cluster = scene.up(*flags)
    group = scene.cap_memory(3 * 128 * 3 // 2, cluster.pid("host-0"))
    scene.cap_memory(3584, cluster.pid("server-0"))
    mount = cluster.resume(cluster.create(cluster.base("head -c 1M /dev/urandom > file")))
    call = {"lease": mount.lease, "path": "file"}
    promise(survives(cluster, group, "get", call, 3000 if TRIGGER else 20))
