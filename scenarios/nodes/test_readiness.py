"""What `/readyz` tells a load balancer."""

from buckets import Bucket
from harness import Scene, promise, within


def test_a_closed_shard_takes_no_server_from_its_clients(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", shards=2)
    cluster.call("cluster", "kill", "server-0")
    bucket.put("c/log/1/head", b"damaged")
    assert cluster.run("--json", "cluster", "restart", "server-0").kind == "corrupt"
    url = f"{cluster.address('server-0')}/readyz"
    promise(within(20, lambda: cluster.request("GET", url, None).is_success))
    promise(cluster.run("doctor").code != 0)
