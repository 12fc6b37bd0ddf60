"""Servers with few descriptors, and more callers than they have room for."""

from harness import Scene, promise
from harness.loads import Storm
from rig import eventually

LIMIT = 512


def test_a_server_that_is_full_of_callers_stays_a_member(scene: Scene) -> None:
    """Its peer starts again, and so has to open a new connection for its pings."""
    cluster = scene.cluster(inside=["prlimit", f"--nofile={LIMIT}"])
    cluster.call("cluster", "up", "--servers=2", "--hosts=1", "--shards=2")
    mount = cluster.resume()
    full, peer = "server-0", "server-1"

    def leaders() -> set[str]:
        """The peer knows who leads a shard only from that server's answers to its pings."""
        shards = cluster.call(*cluster.through(cluster.address(peer)), "cluster", "status")[
            "shards"
        ]
        return {it["leader"] for it in shards}

    cluster.call("cluster", "kill", peer)
    with Storm(cluster, "cluster/status", {}, LIMIT):
        eventually(lambda: "out of connections" in cluster.log(full))
        cluster.call("cluster", "restart", peer)
        eventually(lambda: leaders() == {full, peer})
        promise("was dropped" not in cluster.log(full), cluster.log(full))
    (mount.path / "file").write_text("later")
    cluster.call("sync", mount.lease)
    promise("Too many open files" not in cluster.log(full), cluster.log(full))
