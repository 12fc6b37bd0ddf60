"""A position that `check` does not name can be forked."""

from buckets import Bucket
from harness import TRIGGER, Scene, promise, sh

from .test_check_lists import packs_of


def test_check_names_every_damaged_position(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    mount = cluster.resume()
    sh("head -c 300K /dev/urandom > large", mount.path)
    positions = [cluster.call("sync", mount.lease)["position"]]
    packs = [it for it in packs_of(bucket, mount.session) if len(bucket.get(it)) > 300_000]
    assert packs
    if TRIGGER:
        sh("touch later", mount.path)
        positions.append(cluster.call("sync", mount.lease)["position"])
    cluster.call("pause", mount.lease)
    for key in packs:
        bucket.delete(key)
    problems = cluster.run("--json", "check").json["problems"]
    named = {it["at"] for it in problems}
    assert named, problems
    is_whole_named = mount.session in named
    promise(is_whole_named or named >= {f"{mount.session}@{it}" for it in positions}, problems)
