"""A snapshot that is adopted elsewhere has nothing to do with its original's hosts."""

from buckets import Bucket, Node
from harness import TRIGGER, Scene, eventually, promise, within


def test_a_snapshots_leases_lapse_beside_the_originals_hosts(scene: Scene) -> None:
    bucket = Bucket(scene)
    live = bucket.up("live")
    mount = live.resume()
    with live.frozen("server-0"):
        bucket.copy("live", "copy")
    if not TRIGGER:
        live.call("cluster", "kill", "host-0")
    live.call("init", "--adopt", f"--store={bucket.url('copy')}")
    server = Node.server(live, "restored", bucket.url("copy"))
    eventually(server.is_ready)
    words = [*live.through(server.url), "--timeout=3", "delete", mount.session]
    promise(within(25, lambda: live.run(*words).code == 0), live.run(*words))
