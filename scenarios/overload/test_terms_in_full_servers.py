"""A server that has no connection left for callers still ends what nobody renews."""

from harness import TRIGGER, Scene, eventually, known_issue, promise, within
from harness.loads import Storm
from overload.test_full_servers import FILES, cramped


@known_issue(
    harm="other",
    text="While a server is out of connections, no time to live ends, so abandoned leases keep"
    " their places.",
)
def test_a_full_server_ends_a_lease_that_nobody_renews(scene: Scene) -> None:
    cluster = cramped(scene)
    mount = cluster.resume(None, "--ttl=5s")
    with Storm(cluster, "cluster/status", {}, FILES if TRIGGER else 10):
        eventually(lambda: not TRIGGER or "out of connections" in cluster.log("server-0"))
        has_ended = within(15, lambda: not mount.path.exists())
    promise(has_ended)
