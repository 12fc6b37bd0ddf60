"""The keys that a local cluster keeps for its bucket may be saved by any editor."""

from buckets import Bucket
from harness import Scene, promise


def test_a_mark_and_crlf_in_the_stores_keys_change_nothing(scene: Scene) -> None:
    cluster = Bucket(scene).up("c")
    keys = cluster.directory / "secrets/store-env.json"
    keys.write_text(keys.read_text(), "utf-8-sig", newline="\r\n")
    restarted = cluster.run("cluster", "restart", "server-0")
    promise(restarted.code == 0, restarted)
