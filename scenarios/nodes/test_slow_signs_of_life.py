"""A host has lost its servers, and only its own writes to the store are slow."""

import threading

from buckets import Bucket, Node
from harness import PATIENCE, TRIGGER, Request, Scene, eventually, known_issue, promise, within


@known_issue(
    harm="loss",
    text="A host that no server hears is taken for dead if a write of its own to the store takes"
    " over 4 s while the servers' are quick. It loses the writes after its last save.",
)
def test_a_host_that_writes_slowly_to_the_store_is_not_taken_for_dead(scene: Scene) -> None:
    bucket, arrives = Bucket(scene), threading.Event()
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
        if TRIGGER and request.method == "PUT":
            arrives.wait(PATIENCE)

    proxy.rule = delay_writes
    for link in to_server, to_host:
        link.to_server.clear()
    resume = [*cluster.through(server), "resume", mount.session, "--host=host-0"]
    is_taken = within(60, lambda: cluster.run(*resume).code == 0)
    for event in arrives, to_server.to_server, to_host.to_server:
        event.set()
    host.stop()
    promise(not is_taken)
