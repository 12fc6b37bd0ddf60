"""Mistakes with the store that a node has yet to notice."""

import shutil
from dataclasses import replace
from pathlib import Path

import pytest

from buckets import Bucket, Node
from harness import TRIGGER, Reply, Request, Scene, eventually, promise, sh


def test_a_server_on_a_wrong_prefix_denies_no_session(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("prod")
    session = cluster.create()
    # No host has its address among its `--servers`.
    server = Node.server(cluster, "added", bucket.url("prdo" if TRIGGER else "prod"))
    eventually(lambda: server.process.poll() is not None or server.is_ready())
    shown = cluster.run(*cluster.through(server.url), "--json", "--timeout=10", "show", session)
    assert shown.code == 0 or shown.kind in ["not_found", "unavailable"], shown
    promise(shown.code == 0 or (TRIGGER and shown.kind == "unavailable"), shown)
    promise(not bucket.keys("prdo/"))


def test_a_store_that_went_back_whole_is_a_restored_backup(scene: Scene) -> None:
    """Servers keep nothing outside the store, so they serve exactly what it held then."""
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    session = cluster.create()
    cluster.call("cluster", "down")
    bucket.copy("c", "snapshot")
    cluster.call("cluster", "up")
    sh("echo newer > file; sync file", cluster.resume(session).path)
    cluster.call("cluster", "down")
    if TRIGGER:
        for key in bucket.keys("c/"):
            bucket.delete(key)
        bucket.copy("snapshot", "c")
    cluster.call("cluster", "up")
    expected = "first" if TRIGGER else "newer"
    promise(cluster.cli("cat", session, "file") == expected)
    promise((cluster.resume(session).path / "file").read_text() == f"{expected}\n")
    cluster.call("check")


@pytest.mark.parametrize("covered", ["c/", "c/packs/", "c/log/"])
@pytest.mark.parametrize("replies", ["heard", "lost"])
def test_no_save_is_confirmed_that_the_store_will_expire(
    scene: Scene, covered: str, replies: str
) -> None:
    bucket = Bucket(scene)
    proxy = scene.proxy(bucket.store.url)
    cluster = scene.up(f"--store={proxy.url}/forklog/c", env=bucket.store.keys)
    mount = cluster.resume(cluster.create(cluster.base("head -c 1M /dev/urandom > cold")))

    def announce(request: Request) -> Reply:
        reply = request.forward()
        if not request.path.startswith(f"/forklog/{covered}") or reply.status >= 300:
            return reply
        if replies == "lost" and request.method == "PUT" and "if-none-match" in request.headers:
            raise ConnectionError
        date = 'expiry-date="Fri, 1 Jan 2100 00:00:00 GMT", rule-id="old"'
        return replace(reply, headers=reply.headers | {"x-amz-expiration": date})

    proxy.rule = announce
    written = sh("cat cold cold | tr a b | tee result", mount.path)
    synced = cluster.run("sync", mount.lease, "--timeout=6")
    promise(synced.code == 5, synced)
    eventually(lambda: "lifecycle rule" in cluster.log("host-0") + cluster.log("server-0"))
    if covered == "c/log/":
        # A new leader finds the refused slot, and then its own fence.
        cluster.call("cluster", "kill", "server-0")
        cluster.start("cluster", "restart", "server-0")
        synced = cluster.run("sync", mount.lease, "--timeout=6")
        promise(synced.code == 5, synced)

    proxy.rule = lambda _: None
    cluster.call("pause", mount.lease)
    promise((cluster.resume(mount.session).path / "result").read_bytes() == written)


@pytest.mark.parametrize("address", ["known", "new"])
def test_a_drill_leaves_the_live_log_alone(scene: Scene, address: str) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", f"--server-arg=--log-store={bucket.url('log')}")
    session = cluster.create()
    cluster.call("cluster", "down")
    # A server has one set of keys for both of its buckets.
    shutil.copy(bucket.store.keys_file, "other.keys")
    other = Bucket(scene, "other")
    for key in bucket.keys("c/"):
        other.put(key, bucket.get(key))
    if not TRIGGER:
        cluster.call("cluster", "up")
        cluster.call("cluster", "down")
    live = bucket.store.url if address == "known" else scene.proxy(bucket.store.url).url
    drill = Node.server(cluster, "drill", other.url("c"), log=f"{live}/forklog/log")
    eventually(lambda: drill.process.poll() is not None or drill.is_ready())
    assert drill.is_ready() or "another copy" in Path("drill.log").read_text()
    if drill.is_ready():
        cluster.run(*cluster.through(drill.url), "delete", session)
    drill.stop()
    up = cluster.run("cluster", "up")
    promise(up.code == 0 and cluster.run("show", session).code == 0, up)


def test_a_new_route_to_the_main_bucket_needs_a_server_or_an_operator(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", f"--server-arg=--log-store={bucket.url('log')}")
    session = cluster.create()
    first, second = (f"{scene.proxy(bucket.store.url).url}/forklog/c" for _ in range(2))

    def serves(route: str) -> bool:
        server = Node.server(cluster, "added", route, log=bucket.url("log"))
        eventually(lambda: server.process.poll() is not None or server.is_ready())
        if server.process.poll() is None:
            cluster.call(*cluster.through(server.url), "show", session)
        return server.stop() == 0

    promise(serves(first))
    cluster.call("cluster", "down")
    promise(serves(first))
    promise(not serves(second))
    adopt = ["init", "--adopt", f"--store={second}", f"--log-store={bucket.url('log')}"]
    promise(cluster.run(*adopt).code == 2)
    cluster.call(*adopt, "--original-is-retired")
    promise(serves(second))
