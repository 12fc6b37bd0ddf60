"""An operator's mistake with a name harms no live server."""

from pathlib import Path

from buckets import Bucket, Node
from harness import TRIGGER, Scene, eventually, promise, within


def test_a_server_with_a_live_ones_name_does_not_displace_it(scene: Scene) -> None:
    bucket, name = Bucket(scene), "server-0" if TRIGGER else "extra"
    cluster = bucket.up("c")
    twin = Node.server(cluster, name, bucket.url("c"))
    eventually(lambda: "starting a" in Path(f"{name}.log").read_text() or twin.process.poll())
    is_dropped = within(10, lambda: "dropped" in cluster.log("server-0"))
    twin.stop()
    promise(not is_dropped, cluster.log("server-0"))
