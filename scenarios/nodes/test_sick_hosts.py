"""A host that cannot save gets no new sessions while another can take them."""

import os
import time
from pathlib import Path

from buckets import Bucket, Node
from harness import PATIENCE, TRIGGER, Reply, Scene, eventually, known_issue, promise, sh, within


def test_a_host_without_the_store_is_passed_over_until_it_has_it_again(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, proxy = bucket.up("c"), scene.proxy(bucket.store.url)
    host = Node.host(cluster, "sick", f"--store={proxy.url}/forklog/c")
    eventually(host.is_ready)
    base = cluster.base()
    for _ in range(5):
        cluster.resume(cluster.create(base), host="host-0")
    mount = cluster.resume(cluster.create(base), host="sick")

    def is_chosen() -> bool:
        resumed = cluster.call("resume", cluster.create(base), "--host=any")
        cluster.call("pause", resumed["lease"])
        return resumed["host"] == "sick"

    # The next write must find all that it needs in the host's memory.
    sh("echo first > work; sync work", mount.path)
    Path("data").write_bytes(os.urandom(1 << 20))
    proxy.rule = lambda _: Reply(503)
    scene.spawn("cp", "data", mount.path / "work").wait(PATIENCE)
    promise(within(PATIENCE, lambda: not host.is_ready()))

    # With no session left, it is the emptiest host, and none of its saves fails any more.
    cluster.call("delete", mount.session, "--force")
    promise(within(PATIENCE, lambda: not is_chosen()))
    promise(not host.is_ready())
    proxy.rule = lambda _: None
    promise(within(PATIENCE, lambda: host.is_ready() and is_chosen()))
    assert host.stop() == 0


def test_an_idle_host_finds_out_that_it_has_lost_the_store(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, proxy = bucket.up("c"), scene.proxy(bucket.store.url)
    host = Node.host(cluster, "sick", f"--store={proxy.url}/forklog/c")
    eventually(host.is_ready)
    parent = cluster.create()

    def is_chosen() -> bool:
        children = cluster.call("fork", parent, "-n", 4, "--resume", "--host=any")["children"]
        for child in children:
            cluster.call("delete", child["session"], "--force")
        return any(child["host"] == "sick" for child in children)

    proxy.rule = lambda _: Reply(503)
    promise(within(PATIENCE, lambda: not host.is_ready()))
    promise(within(PATIENCE, lambda: not is_chosen()))
    proxy.rule = lambda _: None
    promise(within(PATIENCE, lambda: host.is_ready() and is_chosen()))
    assert host.stop() == 0


@known_issue(
    harm="other",
    text="An idle host that has lost the store can be given sessions for about 12 s, or until its"
    " next save if only its writes are refused. Their saves wait.",
)
def test_an_idle_host_whose_writes_are_refused_gets_no_session(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, proxy = bucket.up("c"), scene.proxy(bucket.store.url)
    host = Node.host(cluster, "sick", f"--store={proxy.url}/forklog/c")
    eventually(host.is_ready)
    # The other host is then the fuller one.
    parent = cluster.resume().session
    proxy.rule = lambda it: Reply(503) if it.method == "PUT" else None
    if not TRIGGER:
        cluster.call("cluster", "drain", "sick")
    children = cluster.call("fork", parent, "-n", 16, "--resume", "--host=any")["children"]
    proxy.rule = lambda _: None
    assert host.stop() == 0
    promise(all(child["host"] != "sick" for child in children))


def test_a_host_without_the_store_keeps_its_leases_under_a_new_server(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, proxy = bucket.up("c"), scene.proxy(bucket.store.url)
    host = Node.host(cluster, "sick", f"--store={proxy.url}/forklog/c")
    eventually(host.is_ready)
    mount = cluster.resume(host="sick")
    proxy.rule = lambda _: Reply(503) if TRIGGER else None
    cluster.call("cluster", "restart", "server-0")
    # A new server gives every lease one term.
    time.sleep(8)
    is_live = within(30, lambda: cluster.call("show", mount.session)["holder"]["live"])
    proxy.rule = lambda _: None
    assert host.stop() == 0
    promise(is_live)
