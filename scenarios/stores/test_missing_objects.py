"""The store says that an object is missing."""

import os
import threading
import time
from urllib.parse import parse_qs, urlsplit

from harness import TRIGGER, Reply, Request, Result, Scene, eventually, promise

MISSING = Reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
NOTHING = Reply(200, b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")


def as_if_lost(request: Request, path: str) -> Reply | None:
    """Hides an object from reads, and from the listing that would contradict them."""
    prefixes = parse_qs(urlsplit(request.path).query).get("prefix", [])
    if any(f"/forklog/{prefix}".endswith(path) for prefix in prefixes):
        return NOTHING
    return MISSING if request.path.endswith(path) else None


def test_a_lease_outlasts_a_closed_shard(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy(shards=2)
    # A server does not start if every shard's head is missing.
    sessions = (cluster.create() for _ in range(100))
    mount, asked = cluster.resume(next(it for it in sessions if it.startswith("s-1-"))), []

    def hide_head(request: Request) -> Reply | None:
        if request.path.endswith("/log/1/head"):
            asked.append(request)
        return as_if_lost(request, "/log/1/head") if TRIGGER else None

    cluster.call("cluster", "kill", "server-0")
    proxy.rule = hide_head
    cluster.start("cluster", "restart", "server-0")
    eventually(lambda: asked)
    (mount.path / "file").write_text("new")
    time.sleep(10)
    eventually(lambda: not TRIGGER or "cannot open the shard" in cluster.log("server-0"))
    proxy.rule = lambda _: None
    eventually(lambda: cluster.run("show", mount.session).code == 0)
    synced = cluster.run("--json", "sync", mount.lease)
    promise(synced.kind == "ok" and cluster.cli("cat", mount.session, "file") == "new", synced)


def test_check_reports_damage_through_a_compaction(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, written = cluster.resume(), []
    proxy.rule = lambda request: written.append(request) if request.method == "PUT" else None
    for name in ("lost", "slow"):
        (mount.path / name).write_bytes(os.urandom(300_000))
        cluster.call("sync", mount.lease)
    (mount.path / "note").write_text("last")
    position = cluster.call("pause", mount.lease)["position"]
    lost, *_, slow = (it.path for it in written if len(it.body) > 10_000 and "/packs/" in it.path)
    is_reading, may_read = threading.Event(), threading.Event()

    def lose_one_and_hold_one(request: Request) -> Reply | None:
        if request.path == slow:
            is_reading.set()
            may_read.wait(60)
        return as_if_lost(request, lost)

    proxy.rule = lose_one_and_hold_one
    check = cluster.start("check")
    eventually(is_reading.is_set)
    if TRIGGER:
        cluster.call("trim", mount.session, f"--before={position}")
        cluster.run("gc")
    may_read.set()
    done = Result.of(check)
    assert cluster.run("cat", mount.session, "lost").code == 1
    promise(done.code != 0, done)
