"""A host has lost its servers, and only its own writes to the store are slow."""

import time

from buckets import Bucket, Node
from harness import TRIGGER, Request, Scene, eventually, promise, within

# A sign that takes longer than the host's timeout of 8 s comes from a host that was silent.
WRITE_SECONDS = 6
SIGNS = 3


def test_a_host_that_writes_slowly_to_the_store_is_not_taken_for_dead(scene: Scene) -> None:
    bucket, signs = Bucket(scene), set[str]()
    cluster, proxy = bucket.up("c"), scene.proxy(bucket.store.url)
    server = cluster.address("server-0")
    to_server, to_host = scene.link(server), scene.link(f"{server.rsplit(':', 1)[0]}:17301")
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", f"--server-arg=--advertise={to_server.url}")
    flags = [f"--store={proxy.url}/forklog/c", f"--advertise={to_host.url}"]
    flags += [f"--servers={to_server.url}", "--mount-dir=slow"]
    host = Node._start(cluster, "host", "slow", to_host.upstream.geturl(), *flags)
    eventually(host.is_ready)
    mount = cluster.resume(host="slow")

    def delay_writes(request: Request) -> None:
        if request.method == "PUT":
            time.sleep(WRITE_SECONDS * TRIGGER)
            if "/alive/" in request.path:
                signs.add(request.path)

    proxy.rule = delay_writes
    for link in to_server, to_host:
        link.to_server.clear()
    resume = [*cluster.through(server), "resume", mount.session, "--host=host-0"]
    assert within(120, lambda: cluster.run(*resume).code == 0 or len(signs) >= SIGNS)
    is_taken = cluster.call("show", mount.session)["holder"]["lease"] != mount.lease
    for event in to_server.to_server, to_host.to_server:
        event.set()
    host.stop()
    promise(not is_taken)
