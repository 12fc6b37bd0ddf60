"""Deletes that are damaged on their way to the store."""

import itertools
import os
import threading
import time
from collections.abc import Callable

from buckets import Bucket
from harness import TRIGGER, Reply, Request, Scene, eventually, promise


def test_a_damaged_delete_removes_no_live_pack(scene: Scene) -> None:
    bucket = Bucket(scene)
    proxy = scene.proxy(bucket.store.url)
    cluster = scene.up(f"--store={proxy.url}/forklog/c", env=bucket.store.keys)

    def saved_packs(session: str) -> set[str]:
        before, mount = set(bucket.keys("c/packs/")), cluster.resume(session)
        (mount.path / "file").write_bytes(os.urandom(2 << 20))
        cluster.call("pause", mount.lease)
        return set(bucket.keys("c/packs/")) - before

    kept, deleted = cluster.call("fork", cluster.create(), "-n2")["children"]
    live, dead = min(saved_packs(kept)), min(saved_packs(deleted))

    damaged = []

    def take_a_damaged_name(request: Request) -> Reply | None:
        """It plays a store that checks a path and no body, on a link that damages one name."""
        if request.method == "POST" and dead.encode() in request.body:
            damaged.append(request)
            if TRIGGER:
                bucket.delete(live)
        elif request.method == "DELETE" and request.path.endswith(dead) and not damaged:
            damaged.append(request)
            if TRIGGER:
                request.path = request.path.replace(dead, live)
        return None

    proxy.rule = take_a_damaged_name
    cluster.call("delete", deleted)
    eventually(lambda: cluster.run("gc").code == 0)
    assert damaged and dead not in bucket.keys("c/packs/")
    promise(live in bucket.keys("c/packs/"))


STRAYS = 300


def collect_strays(scene: Scene, is_refused: Callable[[Request], bool]) -> None:
    bucket = Bucket(scene)
    proxy = scene.proxy(bucket.store.url)
    cluster = scene.up(f"--store={proxy.url}/forklog/c", env=bucket.store.keys)
    mount = cluster.resume()
    before = set(bucket.keys("c/packs/"))
    (mount.path / "file").write_bytes(os.urandom(2 << 20))
    cluster.call("pause", mount.lease)
    stem = min(set(bucket.keys("c/packs/")) - before).rpartition("-")[0]
    # These stand for packs of the same upload that no save came to name.
    strays = {f"{stem}-{index:x}" for index in range(100, 100 + STRAYS)}
    for key in strays:
        bucket.put(key, b"unused")

    lock = threading.Lock()

    def refuse_some(request: Request) -> Reply | None:
        with lock:
            is_unlucky = TRIGGER and is_refused(request)
        return Reply(503, b"<Error><Code>SlowDown</Code></Error>") if is_unlucky else None

    proxy.rule = refuse_some
    cluster.call("delete", mount.session)
    done = cluster.run("gc")
    promise(done.code == 0 and not strays & set(bucket.keys("c/packs/")), done)


def test_a_store_that_limits_requests_lets_a_large_collection_end(scene: Scene) -> None:
    deletes = itertools.count()
    collect_strays(scene, lambda it: it.method == "DELETE" and next(deletes) % 2 == 1)


def test_a_collection_leaves_a_limited_store_room_for_commits(scene: Scene) -> None:
    taken, refused = [], []

    def is_past_thirty_a_second(request: Request) -> bool:
        is_over = len(taken) >= 3 and time.monotonic() - taken[-3] < 0.1
        if not is_over:
            taken.append(time.monotonic())
        elif request.method == "DELETE":
            refused.append(request)
        return is_over

    collect_strays(scene, is_past_thirty_a_second)
    # Each refusal stands for a chance that a commit was refused too.
    promise(len(refused) < STRAYS, len(refused))
