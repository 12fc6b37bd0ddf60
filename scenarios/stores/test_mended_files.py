"""What is written after a pack was lost is stored, although the host still has the old bytes."""

import os

import pytest

from buckets import Bucket
from harness import Scene, promise


@pytest.mark.parametrize(("name", "added"), [("file", ""), ("file", "more"), ("copy", "")])
def test_a_good_copy_of_a_damaged_file_is_stored(scene: Scene, name: str, added: str) -> None:
    bucket, text = Bucket(scene), os.urandom(200_000).hex()
    cluster = bucket.up("c")
    mount = cluster.resume()
    (mount.path / "file").write_text(text)
    cluster.call("sync", mount.lease)
    bucket.delete(max(bucket.keys("c/packs/"), key=lambda it: len(bucket.get(it))))
    assert cluster.run("check").code == 1
    (mount.path / name).write_text(text + added)
    cluster.call("pause", mount.lease)
    promise(cluster.run("cat", mount.session, name).out == text + added)
