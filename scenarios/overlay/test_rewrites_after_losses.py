"""A file that is written anew is whole, whatever the store has lost of its old bytes."""

import os
from pathlib import Path

import pytest

from buckets import Bucket
from harness import TRIGGER, Scene, known_issue, promise

from .leases import out, start


@known_issue(
    harm="other",
    text="On an overlay, a rewrite that changes a file whose pack is lost mends only the pages that"
    " differ, and a damaged chunk in a sound pack goes unnoticed.",
)
@pytest.mark.parametrize("harm", ["lost", "damaged"])
def test_a_rewrite_mends_all_of_a_file(scene: Scene, harm: str) -> None:
    bucket, text = Bucket(scene), os.urandom(200_000).hex()
    cluster = bucket.up("c", "--runtime=runc")
    mount = start(cluster) if TRIGGER else cluster.container()
    cluster.call("sync", mount.lease)
    before = set(bucket.keys("c/packs/"))
    Path("text").write_text(text)
    cluster.call("put", mount.lease, "text", "/work/file")
    cluster.call("sync", mount.lease)
    pack = max(set(bucket.keys("c/packs/")) - before, key=lambda it: len(bucket.get(it)))
    out(cluster, mount, "cp file /dev/shm")
    if harm == "lost":
        bucket.delete(pack)
        text = "!" + text[1:]
        out(cluster, mount, "printf ! | dd of=/dev/shm/file conv=notrunc")
    else:
        data = bytearray(bucket.get(pack))
        data[len(data) // 2] ^= 1
        bucket.put(pack, bytes(data))
    out(cluster, mount, "cat /dev/shm/file > file")
    cluster.call("pause", mount.lease)
    read = cluster.run("cat", mount.session, "work/file")
    promise(read.out == text, read.err)
