"""Writing a file again mends it after a lost pack, although an overlay saves only what differs."""

import os
from pathlib import Path

import pytest

from buckets import Bucket
from harness import Scene, promise

from .leases import out, resume, start


@pytest.mark.parametrize("is_inherited", [False, True])
def test_a_rewrite_with_the_same_bytes_is_stored(scene: Scene, is_inherited: bool) -> None:
    bucket, text = Bucket(scene), os.urandom(200_000).hex()
    cluster = bucket.up("c", "--runtime=runc")
    mount, before = start(cluster), set(bucket.keys("c/packs/"))
    Path("text").write_text(text)
    cluster.call("put", mount.lease, "text", "/work/file")
    cluster.call("sync", mount.lease)
    pack = max(set(bucket.keys("c/packs/")) - before, key=lambda it: len(bucket.get(it)))
    if is_inherited:
        cluster.call("pause", mount.lease)
        mount = resume(cluster, mount.session)
    out(cluster, mount, "cp file /dev/shm")
    bucket.delete(pack)
    out(cluster, mount, "cat /dev/shm/file > file")
    cluster.call("pause", mount.lease)
    promise(cluster.run("cat", mount.session, "work/file").out == text)
