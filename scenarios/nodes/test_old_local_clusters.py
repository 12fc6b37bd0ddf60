"""`cluster restart` and `up` on a local cluster whose records are as 0.6 left them."""

import json
from pathlib import Path

from buckets import Bucket
from harness import Scene, promise


def drop(file: Path, field: str) -> None:
    fields = json.loads(file.read_text())
    file.write_text(json.dumps({name: it for name, it in fields.items() if name != field}))


def test_a_restart_leaves_no_old_cluster_without_a_server(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    mount = cluster.resume()
    bucket.delete("c/cluster/addresses")
    drop(cluster.directory / "cluster.json", "is_address_recorded")
    for record in cluster.directory.glob("nodes/*/process.json"):
        drop(record, "node_version")
    for words in (["restart", "server-0"], ["restart", "host-0"], ["up", "--servers=2"], ["up"]):
        refused = cluster.run("cluster", *words)
        promise(refused.code == 2 and "another release" in refused.err, refused)
        promise(cluster.run("sync", mount.lease).code == 0)
    cluster.call("cluster", "kill", "host-0")
    promise(cluster.run("cluster", "restart", "server-0").code == 0)
    promise(cluster.run("cluster", "restart", "host-0").code == 0)
