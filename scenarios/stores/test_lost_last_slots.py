"""If a store loses commits, a node that has seen them says so."""

from buckets import Bucket
from harness import TRIGGER, Scene, promise


def test_a_fork_of_a_lease_is_refused_if_the_log_has_gone_back(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    mount = cluster.resume(None, "--host-timeout=1h")
    cluster.call("sync", mount.lease)
    earlier = set(bucket.keys("c/log/"))
    (mount.path / "note").write_text("saved")
    saved = cluster.call("sync", mount.lease)["position"]
    cluster.call("cluster", "kill", "server-0")
    if TRIGGER:
        for key in {*bucket.keys("c/log/"), *bucket.keys("c/cluster/ends/")} - earlier:
            bucket.delete(key)
    cluster.call("cluster", "restart", "server-0")
    done = cluster.run("--json", "--timeout=30", "fork", mount.lease)
    promise(done.code != 0 or done.json["position"] >= saved, done)
