"""What is written after a pack was lost is stored, although the host still has the old bytes."""

import os
import re
import subprocess

import pytest

from buckets import Bucket
from harness import TRIGGER, Cluster, Scene, promise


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


def test_a_copy_counts_as_no_repair(cluster: Cluster) -> None:
    mount, data = cluster.resume(), os.urandom(1 << 20)
    for name in "ab":
        (mount.path / name).write_bytes(data if TRIGGER else os.urandom(1 << 20))
        cluster.call("sync", mount.lease)
    token = (cluster.directory / "token").read_text().strip()
    url, headers = f"{cluster.address('host-0')}/metrics", {"Authorization": f"Bearer {token}"}
    metrics = cluster.http.get(url, headers=headers).text
    (count,) = re.findall(r"^\w*cache_repairs_total\S* (\S+)", metrics, re.MULTILINE)
    promise(float(count) == 0, count)


def test_a_copy_leaves_the_cached_neighbours_of_a_lost_chunk(scene: Scene) -> None:
    bucket, copied, neighbour = Bucket(scene), os.urandom(200_000), os.urandom(200_000)
    cluster = bucket.up("c")
    mount = cluster.resume()
    (mount.path / "file").write_bytes(copied)
    (mount.path / "neighbour").write_bytes(neighbour)
    cluster.call("sync", mount.lease)
    bucket.delete(max(bucket.keys("c/packs/"), key=lambda it: len(bucket.get(it))))
    (mount.path / "copy").write_bytes(copied if TRIGGER else os.urandom(200_000))
    cluster.call("sync", mount.lease)
    read = subprocess.run(
        ["dd", f"if={mount.path}/neighbour", "iflag=direct", "bs=1M"], capture_output=True
    )
    promise(read.stdout == neighbour, read.stderr)
