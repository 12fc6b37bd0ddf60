"""The logs say why a server was dropped, and what its requests to the store have met."""

import pytest

from harness import PATIENCE, Cluster, Reply, Scene, eventually, promise, within


def logs(cluster: Cluster, node: str, text: str) -> bool:
    return within(PATIENCE, lambda: text in cluster.log(node))


@pytest.mark.parametrize(
    ("fault", "cause"), [("kill", "nothing listens"), ("freeze", "leaves pings unanswered")]
)
def test_the_log_says_why_a_server_was_dropped(scene: Scene, fault: str, cause: str) -> None:
    cluster = scene.up(servers=2, shards=2)
    eventually(lambda: len(cluster.call("cluster", "status")["servers"]) == 2)
    cluster.call("cluster", fault, "server-1")
    is_logged = logs(cluster, "server-0", cause)
    cluster.call("cluster", "restart", "server-1")
    promise(is_logged, cluster.log("server-0"))


def test_the_log_tells_a_silent_store_from_a_failing_one(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    proxy.rule = lambda _: Reply(502)
    promise(logs(cluster, "server-0", "status 502") and logs(cluster, "server-0", "lost the store"))
    proxy.rule = lambda _: None
    promise(logs(cluster, "server-0", "has the store again"))
    silent = scene.up(name="silent")
    with silent.frozen("store"):
        promise(logs(silent, "server-0", "left a request unanswered"))
