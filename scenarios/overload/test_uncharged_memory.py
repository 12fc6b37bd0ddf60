"""A server's work stays within `--work-memory-mib`, and one job within half, or is refused."""

import hashlib
import json
import struct
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from uuid import uuid4

import httpx
import pytest

from harness import TRIGGER, Cluster, Scene, promise, sh
from harness.loads import Storm, has_killed

WORK_MIB, CACHE_MIB = 256, 16
SLACK_MIB = 48
"""It is for what no job is charged for, such as requests, replies and threads."""


@pytest.fixture
def cluster(scene: Scene) -> Cluster:
    sizes = [f"--work-memory-mib={WORK_MIB}", f"--cache-memory-mib={CACHE_MIB}"]
    return scene.up(*(f"--server-arg={it}" for it in sizes), shards=2)


def mib_taken(cluster: Cluster, work: Callable[[], object]) -> int:
    """The most that the server took for `work`, less its cache and the slack."""
    pid = cluster.pid("server-0")
    group = cluster.scene.cap_memory(2048, pid)

    def peak() -> int:
        return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10

    # This lowers the peak to what is in use.
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    before = peak()
    work()
    assert not has_killed(group)
    return peak() - before - CACHE_MIB - SLACK_MIB


def is_done_or_refused(answer: httpx.Response) -> bool:
    return answer.is_success or "that a job may use" in answer.text


def index_of_version_4(size: int) -> bytes:
    """It has 1 MB, since each path is given as a change to the last, and 60 MB of paths."""
    count, shared = 15_000, b"deep/" * (800 if TRIGGER else 1)
    stat = struct.pack(">10I", *[0] * 6, 0o100644, 0, 0, size)
    head = stat + b"\1" * 20 + struct.pack(">H", len(shared) + 6)
    entries = (head + (b"\6" if n else b"\0" + shared) + b"%06d\0" % n for n in range(count))
    body = b"DIRC" + struct.pack(">II", 4, count) + b"".join(entries)
    return body + hashlib.sha1(body).digest()


@pytest.mark.heavy
def test_a_merge_is_charged_for_the_paths_in_an_index(cluster: Cluster) -> None:
    base = cluster.base("for n in $(seq 8); do git init -q $n; git -C $n read-tree --empty; done")
    source, target = sides = [cluster.resume(cluster.create(base)) for _ in range(2)]
    for size, index in enumerate(it for side in sides for it in side.path.glob("*/.git/index")):
        index.write_bytes(index_of_version_4(size))

    def merge() -> None:
        answer = cluster.post(
            "merge", json={"from": source.session, "into": target.session, "key": "k"}
        )
        assert is_done_or_refused(answer), answer.text

    for side in sides:
        cluster.call("pause", side.lease)
    taken = mib_taken(cluster, merge)
    promise(taken <= WORK_MIB, taken)


def test_an_import_is_charged_for_its_decompression(cluster: Cluster) -> None:
    zstd = f"zstd -1 --long={27 if TRIGGER else 20}"
    # The layer and the archive around it each fill a window.
    sh(f"truncate -s 160M zeros; tar c zeros | {zstd} > layer", Path())
    digest = sh("tar c zeros | sha256sum", Path()).split()[0].decode()
    config = {
        "os": "linux",
        "architecture": "amd64",
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{digest}"]},
    }
    Path("config.json").write_text(json.dumps(config))
    Path("manifest.json").write_text(json.dumps([{"Config": "config.json", "Layers": ["layer"]}]))
    archive = sh(f"tar c zeros layer config.json manifest.json | {zstd}", Path())

    def send() -> None:
        answer = cluster.post("import", params={"key": "k", "oci": "true"}, content=archive)
        assert is_done_or_refused(answer), answer.text

    taken = mib_taken(cluster, send)
    promise(taken <= WORK_MIB // 2, taken)


@pytest.mark.heavy
def test_a_merge_is_charged_for_the_links_of_its_source(cluster: Cluster) -> None:
    base = cluster.base()
    source = cluster.create(base)
    # A merge's link has all of its globs.
    policy = {
        "exclude": ["left", *("deep/" * (200 if TRIGGER else 1) + str(n) for n in range(250))]
    }

    def merge(origin: str, into: str, **more: object) -> None:
        answer = cluster.post(
            "merge", json={"from": origin, "into": into, "key": uuid4().hex, **more}
        )
        assert answer.json().get("applied"), answer.text

    def make_links(collector: str) -> str:
        writer = cluster.resume(cluster.call("fork", collector)["children"][0])
        for step in range(5):
            for name in (collector, "left"):
                (writer.path / name).write_text(str(step))
            merge(writer.session, collector, policy=policy)
        return collector

    with ThreadPoolExecutor(16) as callers:
        collectors = list(
            callers.map(make_links, cluster.call("fork", source, "-n", 16)["children"])
        )
    for collector in collectors:
        merge(collector, source)
    targets = []
    while len(targets) < 16:
        if (session := cluster.create(base)).split("-")[1] != source.split("-")[1]:
            targets.append(session)

    def merge_all() -> None:
        # A slow store keeps each merge going until all have read the links.
        with ExitStack() as callers, cluster.faults("--latency-ms=300"):
            calls = ({"from": source, "into": it, "key": "k"} for it in targets)
            storms = [callers.enter_context(Storm(cluster, "merge", it, 1)) for it in calls]
            for storm in storms:
                storm.release()
            assert all(set(storm.statuses()) <= {200, 400} for storm in storms)

    taken = mib_taken(cluster, merge_all)
    promise(taken <= WORK_MIB, taken)
