"""No transfer or job keeps the others of its server or host from ever having their turn."""

import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

import httpx
import pytest

from harness import TRIGGER, Cluster, Scene, eventually, promise, within
from harness.loads import connect, import_over_http2, request, tar_of
from harness.paced_registry import PacedRegistry

TRIES = 4


@pytest.fixture
def registry(scene: Scene) -> Iterator[PacedRegistry]:
    with PacedRegistry(scene.directory / "registry") as made:
        yield made


def layer(name: str, files: int, size: int = 0) -> Path:
    """Its paths are long, so that few files take much of a server's memory."""
    path = f"{name}/{'deep/' * 400}{{}}/{{}}"
    Path(name).write_bytes(tar_of({path.format(n // 200, n): bytes(size) for n in range(files)}))
    return Path(name)


def answers(cluster: Cluster, name: str, call: dict, seconds: float) -> bool:
    with suppress(httpx.TimeoutException):
        return cluster.post(name, json=call, timeout=seconds).raise_for_status().is_success
    return False


def reserved_mib(cluster: Cluster) -> float:
    lines = cluster.get("/metrics").text.splitlines()
    (line,) = (it for it in lines if it.startswith("forklog_work_reserved_bytes"))
    return float(line.split()[-1]) / 2**20


@pytest.mark.heavy
def test_pulls_that_share_a_layer_all_end(scene: Scene, registry: PacedRegistry) -> None:
    old, new = layer("usr", 10_000 if TRIGGER else 10), layer("opt", 20_000)
    system, size = registry.add("system", old), new.stat().st_size
    first, *others = (registry.add(f"task{n}", old, new, layer(f"own{n}", 1)) for n in range(4))

    def all_end(name: str) -> bool:
        cluster = scene.up(f"--allow-registry=http://{registry.address}", name=name)
        scene.cap_memory(3584, cluster.pid("server-0"))
        cluster.call("pull", system)
        is_held, may_go_on = threading.Event(), threading.Event()

        def hold_the_new_layer(blob: Path, _: int) -> None:
            if blob.stat().st_size == size and not is_held.is_set():
                is_held.set()
                may_go_on.wait(120)

        registry.before = hold_the_new_layer
        pulls = [cluster.start("pull", first)]
        eventually(is_held.is_set)
        # One that waits for the layer takes the half of the memory that the first will need.
        with cluster.faults("--latency-ms=300"):
            pulls += [cluster.start("pull", task) for task in others]
            within(15, lambda: reserved_mib(cluster) > 1000)
        may_go_on.set()
        have_ended = within(30, lambda: all(it.poll() is not None for it in pulls))
        assert not any(it.poll() for it in pulls), [it.communicate() for it in pulls if it.poll()]
        cluster.call("cluster", "kill", "server-0")
        return have_ended

    promise(all(all_end(f"cluster-{n}") for n in range(TRIES if TRIGGER else 1)))


def test_slow_pulls_leave_room_for_an_export(scene: Scene, registry: PacedRegistry) -> None:
    cluster = scene.up(f"--allow-registry=http://{registry.address}")
    base, begun, count = cluster.base(), set(), 4 if TRIGGER else 1

    def trickle(blob: Path, _: int) -> None:
        if blob.stat().st_size > 1 << 20:
            begun.add(blob)
            time.sleep(0.5)

    registry.before = trickle
    tasks = [registry.add(f"task{n}", layer(f"own{n}", 1, 16 << 20)) for n in range(count)]
    pulls = [cluster.start("pull", task) for task in tasks]
    within(60, lambda: len(begun) == count)
    assert begun
    for pull in pulls:
        pull.kill()
    has_answered = answers(cluster, "export", {"at": base, "path": ""}, 25)
    cluster.call("cluster", "kill", "server-0")
    promise(has_answered)


@pytest.mark.heavy
def test_imports_on_one_connection_all_arrive(cluster: Cluster) -> None:
    archive = tar_of({"data": bytes(24 << 20)})

    def all_arrive() -> bool:
        with ThreadPoolExecutor(16) as callers:
            counts = [16] if TRIGGER else [1] * 16
            parts = callers.map(lambda count: import_over_http2(cluster, archive, count), counts)
        said = [answer for part in parts for answer in part]
        assert len(said) == 16, said
        return not any(b"the caller moved under" in answer for answer in said)

    promise(all(all_arrive() for _ in range(TRIES)))


@pytest.mark.heavy
def test_an_odd_archive_holds_up_no_listing(scene: Scene) -> None:
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-4:]))
    cluster = scene.cluster(inside=["taskset", "--cpu-list", cores])
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")
    base = cluster.base()
    text = b'{"list": [' + (b'"/",\n' if TRIGGER else b'"/", ') * 12_000 + b'"/"]}'
    files = {
        f"env/lib/python3/site-packages/p{n}.dist-info/direct_url.json": text for n in range(128)
    }
    archive = tar_of({"env/pyvenv.cfg": b""} | files)
    for key in "ab":
        caller = scene.cleanup.enter_context(connect(cluster))
        caller.sendall(request(cluster, f"import?key={key}", archive))

    def is_stuck() -> bool:
        return not answers(cluster, "ls", {"at": base, "path": ""}, 15)

    was_stuck = within(45 if TRIGGER else 3, is_stuck)
    cluster.call("cluster", "kill", "server-0")
    promise(not was_stuck)


def test_a_host_keeps_threads_for_saving(scene: Scene) -> None:
    cluster = scene.up()
    session, mounts = cluster.create(cluster.base("head -c 3M /dev/urandom > file")), []
    group, _ = scene.cgroup("pids", cluster.pid("host-0"))
    threads = len(os.listdir(f"/proc/{cluster.pid('host-0')}/task"))
    (group / "pids.max").write_text(str(threads + 50))

    def all_save() -> bool:
        while len(mounts) < (200 if TRIGGER else 5):
            answer = cluster.post("spawn", json={"from": session, "count": 1, "key": uuid4().hex})
            if not answer.is_success:
                break
            mounts.extend(child["path"] for child in answer.json()["children"])
        assert len(mounts) >= 5
        script = 'cat "$0/file" > "$0/copy" && sync "$0/copy"'
        writers = [scene.spawn("sh", "-c", script, it, stderr=subprocess.DEVNULL) for it in mounts]
        return within(25, lambda: all(it.poll() is not None for it in writers))

    try:
        promise(all(all_save() for _ in range(TRIES)))
    finally:
        (group / "pids.max").write_text("max")
