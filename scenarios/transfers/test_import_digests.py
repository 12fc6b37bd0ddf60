"""A repeated import gives the first base if and only if its contents are the same."""

import hashlib
import json
import os
import shutil
from pathlib import Path

from harness import Cluster, promise, sh


def lay_out(name: str, *, data_at: list[int], is_sparse: bool = True) -> None:
    with Path(name).open("wb") as file:
        file.truncate(1 << 20) if is_sparse else file.write(bytes(1 << 20))
        for offset in data_at:
            file.seek(offset)
            file.write(b"data" * 1024)


def saved_image(user: str) -> None:
    if not Path("image").exists():
        sh("mkdir image; touch file; tar cf image/layer.tar file", Path())
    layer = hashlib.sha256(Path("image/layer.tar").read_bytes()).hexdigest()
    config = {"os": "linux", "config": {"User": user}, "rootfs": {"diff_ids": [f"sha256:{layer}"]}}
    Path("image/config.json").write_text(json.dumps(config))
    manifest = [{"Config": "config.json", "RepoTags": ["task:1"], "Layers": ["layer.tar"]}]
    Path("image/manifest.json").write_text(json.dumps(manifest))


def repeat(cluster: Cluster, *words: str) -> str:
    done = cluster.run("--json", "import", *words, "--key=k")
    return done.json.get("base") or done.kind


def test_data_that_moved_to_another_sparse_file_is_a_change(cluster: Cluster) -> None:
    Path("tree").mkdir()
    lay_out("tree/a", data_at=[8192])
    lay_out("tree/b", data_at=[])
    assert repeat(cluster, "tree").startswith("b-")
    sh("mv a c; mv b a; mv c b", Path("tree"))
    promise(repeat(cluster, "tree") == "key_reused")


def test_holes_that_became_zeros_are_no_change(cluster: Cluster) -> None:
    Path("tree").mkdir()
    places = [8192, 24576, 63488, (1 << 20) - 4096]
    lay_out("tree/a", data_at=places)
    os.setxattr("tree/a", "user.a", b"1")
    first = repeat(cluster, "tree")
    assert first.startswith("b-")
    lay_out("tree/a", data_at=places, is_sparse=False)
    promise(repeat(cluster, "tree") == first)
    os.setxattr("tree/a", "user.a", b"2")
    promise(repeat(cluster, "tree") == "key_reused")


def test_an_images_settings_count_whatever_their_name(cluster: Cluster) -> None:
    saved_image("1")
    first = repeat(cluster, "--oci=image")
    assert first.startswith("b-")
    promise(repeat(cluster, "--oci=image") == first)
    saved_image("2")
    promise(repeat(cluster, "--oci=image") == "key_reused")


def test_a_tagged_image_that_is_gone_gives_the_first_base(cluster: Cluster) -> None:
    saved_image("1")
    first = repeat(cluster, "--oci=image:task:1")
    assert first.startswith("b-")
    shutil.rmtree("image")
    promise(repeat(cluster, "--oci=image:task:1") == first)
    promise(repeat(cluster, "--oci=image:task:2") == "key_reused")
