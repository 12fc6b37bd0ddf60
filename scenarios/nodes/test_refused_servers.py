"""A server whose credentials no other node accepts costs the cluster only that server."""

import time

from harness import TRIGGER, Scene, eventually, promise, within


def test_a_server_that_all_refuse_does_not_replace_its_peer(scene: Scene) -> None:
    cluster = scene.up(servers=2)
    mount = cluster.resume()
    eventually(lambda: len(cluster.call("cluster", "status")["servers"]) == 2)
    credentials = cluster.directory / "nodes/server-1/credentials"
    mistyped = cluster.environment | {"FORKLOG_AUTHORITY": str(scene.directory / "mistyped")}
    # Its healthy peer stands still, so that it is the first to drop the other.
    with cluster.frozen("server-0"):
        if TRIGGER:
            words = ["certs", "server", "127.0.0.1", f"--out={credentials}"]
            cluster.run(*words, env=mistyped).ok()
        time.sleep(8)
    (mount.path / "file").write_text("second")
    healthy = cluster.through(cluster.address("server-0"))
    promise(
        within(60, lambda: cluster.run("--timeout=10", *healthy, "sync", mount.lease).code == 0)
    )
