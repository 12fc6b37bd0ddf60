"""Nodes that are given another store than the rest of their cluster."""

import os
import signal
from dataclasses import replace
from pathlib import Path

import pytest

from buckets import Bucket, Node
from harness import (
    PATIENCE,
    TRIGGER,
    Reply,
    Request,
    Scene,
    eventually,
    promise,
    sh,
    within,
)

SAVE = "head -c 1M /dev/urandom > result; sync result; cksum < result"


def test_a_host_on_a_copy_of_the_bucket_takes_no_session(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("new")
    session = cluster.create()
    bucket.copy("new", "old")
    host = Node.host(cluster, "left-behind", f"--store={bucket.url('old' if TRIGGER else 'new')}")
    eventually(lambda: host.is_ready() or "left-behind" in cluster.run("doctor").out)
    resumed = cluster.run("resume", session, "--host=left-behind", "--timeout=3")
    is_refused = resumed.code != 0 and not host.is_ready() and cluster.run("doctor").code != 0
    host.stop()
    promise(is_refused == TRIGGER, resumed)
    promise(("on another store" in Path("left-behind.log").read_text()) == TRIGGER)
    sh(SAVE, cluster.resume(session).path)


def test_a_server_on_a_copy_of_the_bucket_leaves_the_original_alone(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("live", shards=4)
    base = cluster.base()
    idle, mounts = [cluster.create(base) for _ in range(12)], [cluster.resume() for _ in range(4)]
    bucket.copy("live", "backup")
    cluster.call("init", "--adopt", f"--store={bucket.url('backup')}")
    drill = Node.server(cluster, "drill", bucket.url("backup"))
    eventually(drill.is_ready)
    if TRIGGER:
        for session in idle:
            cluster.run(*cluster.through(drill.url), "delete", session, "--timeout=3")
        for mount in mounts:
            cluster.run(*cluster.through(drill.url), "pause", mount.lease, "--timeout=1")
    drill.stop()
    promise(all(cluster.run("show", session).code == 0 for session in idle))
    promise(all(cluster.run("sync", it.lease).code == 0 and it.path.is_dir() for it in mounts))


def test_a_server_on_the_wrong_prefix_ends_no_lease_and_misleads_no_client(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("prod", servers=2, hosts=2, shards=4)
    base = cluster.base()
    mounts = [cluster.resume(cluster.create(base), host=f"host-{n % 2}") for n in range(8)]
    address = cluster.address("server-1")
    cluster.call("cluster", "kill", "server-1")
    cluster.call("init", f"--store={bucket.url('prdo')}")
    server = Node.server(cluster, "server-1", bucket.url("prdo" if TRIGGER else "prod"), address)

    def answer() -> str:
        words = ["--json", "show", mounts[0].session, "--timeout=1"]
        return cluster.run(*cluster.through(address), *words).out

    promise(
        within(30, lambda: ("another store" if TRIGGER else '"position"') in answer()), answer()
    )
    promise(not TRIGGER or (not server.is_ready() and cluster.run("doctor").code != 0))
    promise(all(cluster.run("show", mount.session).code == 0 for mount in mounts))
    for mount in mounts:
        sh(SAVE, mount.path)


def reloads(host: Node, log: Path) -> bool:
    """Asks a host for its first reload, and says whether the trial passed."""

    def was_reloaded() -> bool:
        return log.read_text().count("starting a host") == 2

    host.process.send_signal(signal.SIGUSR2)
    assert within(PATIENCE, lambda: was_reloaded() or "would not start" in log.read_text())
    return was_reloaded()


@pytest.mark.parametrize("typo", [("/forklog/", "/froklog/"), ("/prod", "/prdo"), None])
def test_a_reload_onto_another_store_is_refused(scene: Scene, typo: tuple[str, str] | None) -> None:
    bucket, config, log = Bucket(scene), Path("host.toml"), Path("extra.log")
    cluster, store = bucket.up("prod"), bucket.url("prod")
    # Nothing listens on that port of the cluster's own address.
    typo = typo or (bucket.store.url, f"{cluster.url.rsplit(':', 1)[0]}:17399")
    config.write_text(f'[host]\nstore = "{store}"\n')
    host = Node.host(cluster, "extra", f"--config={config.absolute()}")
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    config.write_text(f'[host]\nstore = "{store.replace(*typo) if TRIGGER else store}"\n')
    promise(reloads(host, log) != TRIGGER, log.read_text())
    sh(SAVE, mount.path)
    cluster.call("pause", mount.lease)
    assert host.stop() == 0
    cluster.call("check")


@pytest.mark.parametrize("prefix", ["prod", "prdo"])
def test_a_reload_with_no_server_keeps_its_store(scene: Scene, prefix: str) -> None:
    bucket, config, log = Bucket(scene), Path("host.toml"), Path("extra.log")
    cluster = bucket.up("prod")
    config.write_text(f'[host]\nstore = "{bucket.url("prod")}"\n')
    host = Node.host(cluster, "extra", f"--config={config.absolute()}")
    eventually(host.is_ready)
    cluster.call("cluster", "kill", "server-0")
    config.write_text(f'[host]\nstore = "{bucket.url(prefix)}"\ncapacity = 7\n')
    promise(reloads(host, log) == (prefix == "prod"), log.read_text())
    cluster.call("cluster", "restart", "server-0")
    eventually(host.is_ready)
    assert host.stop() == 0


def test_an_outage_of_the_store_undoes_no_proof(scene: Scene) -> None:
    cluster = scene.up()
    mount = cluster.resume()
    with cluster.frozen("store"):
        drained = cluster.run("cluster", "drain", "host-0", "--timeout=30")
    promise(drained.code == 0 and mount.lease in drained.out, drained)


@pytest.mark.parametrize("says", ['expiry-date="Fri, 1 Jan 2100 00:00:00 GMT"', "NotImplemented"])
def test_a_bucket_that_expires_objects_is_refused(scene: Scene, says: str) -> None:
    def add_header(request: Request) -> Reply:
        reply = request.forward()
        return replace(reply, headers=reply.headers | {"x-amz-expiration": says})

    store, cluster = scene.store(), scene.cluster()
    proxy = scene.proxy(store.url)
    proxy.rule = add_header
    cluster.environment |= store.keys
    up = cluster.run("cluster", "up", "--servers=1", "--hosts=1", f"--store={proxy.url}/forklog")
    promise(up.code == 0 if says == "NotImplemented" else "lifecycle rule" in up.err, up)


@pytest.mark.heavy
def test_a_host_without_the_store_keeps_its_leases_under_a_new_server(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, proxy = bucket.up("c"), scene.proxy(bucket.store.url)
    host = Node.host(cluster, "extra", f"--store={proxy.url}/forklog/c")
    eventually(host.is_ready)
    mount, data = cluster.resume(host="extra"), os.urandom(1 << 20)
    # The next write must find all that it needs in the host's memory.
    sh("echo first > work; sync work", mount.path)
    Path("data").write_bytes(data)
    proxy.rule = lambda _: Reply(503)
    writer = scene.spawn("cp", "data", mount.path / "work")
    if TRIGGER:
        cluster.call("cluster", "restart", "server-0")

    def is_taken() -> bool:
        return cluster.run("resume", mount.session, "--host=host-0").code == 0

    # That is nearly two terms of a lease.
    was_taken = within(15, is_taken)
    proxy.rule = lambda _: None
    writer.wait(PATIENCE)
    paused = cluster.run("pause", mount.lease)
    host.stop()
    promise(not was_taken and paused.code == 0, paused)
    promise((cluster.resume(mount.session).path / "work").read_bytes() == data)


def test_a_host_that_was_left_behind_silences_no_server(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("old")
    session, address = cluster.create(), cluster.address("server-0")
    cluster.call("cluster", "kill", "server-0")
    bucket.copy("old", "new")
    cluster.call("init", "--adopt", f"--store={bucket.url('new')}")
    server = Node.server(cluster, "server-0", bucket.url("new"), address)
    eventually(lambda: "on another store" in Path("server-0.log").read_text())
    promise(within(60, server.is_ready))
    cluster.call("show", session)
