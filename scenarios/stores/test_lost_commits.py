"""A store that loses commits without a trace is found out by the host that made them."""

import os

import pytest

from buckets import Bucket
from harness import TRIGGER, Scene, promise, sh


@pytest.mark.parametrize("first", ["calls", "fsync"])
def test_a_host_that_is_ahead_of_the_log_says_so(scene: Scene, first: str) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    mount = cluster.resume()
    sh("echo older > file; sync file", mount.path)
    earlier = set(bucket.keys("c/log/"))
    sh("echo newer > file; sync file", mount.path)
    file = os.open(mount.path / "file", os.O_RDONLY)
    scene.cleanup.callback(os.close, file)
    cluster.call("cluster", "kill", "server-0")
    lost = set(bucket.keys("c/log/")) - earlier | set(bucket.keys("c/cluster/ends/"))
    for key in lost if TRIGGER else []:
        bucket.delete(key)
    cluster.call("cluster", "restart", "server-0")

    if first == "fsync":
        try:
            os.fsync(file)
        except OSError:
            assert TRIGGER
        else:
            promise(not TRIGGER, "an fsync vouched for a write that the store has lost")
    else:
        for verb in "sync", "fork", "pause":
            done = cluster.run(verb, mount.lease)
            promise(("gone back in time" in done.err) == TRIGGER, (verb, done))
    # No repeat takes the older position for all that the lease wrote.
    for verb in "pause", "fork":
        promise(((done := cluster.run(verb, mount.lease)).code != 0) == TRIGGER, (verb, done))
