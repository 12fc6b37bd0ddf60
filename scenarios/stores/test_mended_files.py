"""What is written after a pack was lost is stored, although the host still has the old bytes."""

import os
import re

import pytest

from buckets import Bucket
from harness import TRIGGER, Cluster, Scene, known_issue, promise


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


@known_issue(
    harm="other",
    text="Saving a copied or rewritten file adds to a host's `cache_repairs_total`, although no"
    " cached copy is damaged.",
)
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
