"""A plain pull gives no name back to a damaged base."""

import os
from pathlib import Path

import pytest

from buckets import Bucket
from harness import TRIGGER, Cluster, Scene, promise
from harness.loads import tar_of
from harness.paced_registry import PacedRegistry


def repaired(scene: Scene, damage: str) -> tuple[Cluster, str, str, str]:
    """Also gives the image's name, its first base and the text of its file."""
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    bucket, text = Bucket(scene), os.urandom(100_000).hex()
    cluster = bucket.up("c", f"--allow-registry=http://{registry.address}")
    Path("layer.tar").write_bytes(tar_of({"file": text.encode()}))
    name = registry.add("task", Path("layer.tar"))
    first = cluster.call("pull", name)["base"]
    packs = {key: bucket.get(key) for key in bucket.keys("c/packs/")}
    if damage == "lost":
        for key in packs:
            bucket.delete(key)
    elif damage == "changed":
        key, pack = max(packs.items(), key=lambda it: len(it[1]))
        bucket.put(key, pack[:5000] + bytes(100) + pack[5100:])
    # Like a repair by 0.4, this takes the name and leaves the image's key where it was.
    flags = ["--no-share", f"--name={name}", f"--from={name}"]
    cluster.call("import", "--oci", registry.directory / "task", *flags)
    cluster.call("cluster", "restart", "server-0")
    return cluster, name, first, text


@pytest.mark.parametrize("damage", ["none", "lost", "changed"])
def test_a_pull_keeps_a_repair_that_lacks_the_images_key(scene: Scene, damage: str) -> None:
    cluster, name, first, text = repaired(scene, damage)
    pulled = cluster.call("pull", name)["base"]
    promise((pulled == first) == (damage == "none"))
    promise(cluster.run("cat", name, "file").out == text)
    promise(cluster.call("pull", name)["base"] == pulled)


def test_a_pull_under_another_name_keeps_an_old_repair(scene: Scene) -> None:
    cluster, name, _, text = repaired(scene, "lost" if TRIGGER else "none")
    cluster.call("pull", name, "--name=other")
    promise(cluster.run("cat", "other", "file").out == text)
