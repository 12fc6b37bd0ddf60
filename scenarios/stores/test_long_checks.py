"""`check` names every damaged position, however many files are damaged."""

from buckets import Bucket
from harness import Scene, promise
from stores.test_check_lists import packs_of, written


def test_many_damaged_files_hide_no_damaged_position(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    base = cluster.base("for it in $(seq 150); do head -c 9000 /dev/urandom > $it; done")
    session = written(cluster, cluster.create(base), "touch one; sync -f .; touch two")
    last = cluster.call("show", session)["position"]
    bucket.delete(max(packs_of(bucket, base), key=lambda it: len(bucket.get(it))))
    named = [it["at"] for it in cluster.run("--json", "check").json["problems"]]
    assert named[-1] == "more", named
    promise({f"{session}@0", f"{session}@{last}"} <= set(named), named[99:])
