"""An image's volumes are directories when it runs, and not yet while it is built."""

from pathlib import Path

import pytest

from harness import Cluster, promise


@pytest.mark.parametrize("is_workspace", [True, False])
def test_a_command_finds_the_volumes_of_its_image(cluster: Cluster, is_workspace: bool) -> None:
    image = cluster.image("mkdir -m 700 kept", Volumes={"/data/new/": {}, "/kept": {}, "bare": {}})
    mount = cluster.resume(cluster.create(image if is_workspace else None))
    flags = [] if is_workspace else [f"--image={image}"]
    found = cluster.exec(mount, "stat -c %a:%u /data/new /kept /bare", *flags)
    promise(found.out.split() == ["755:0", "700:0", "755:0"], found)


def test_a_step_of_a_build_can_make_a_volume_itself(cluster: Cluster) -> None:
    cluster.image("", "--name=start")
    Path("context").mkdir()
    Path("context/Dockerfile").write_text("FROM start\nVOLUME /own /data\nRUN mkdir -m 700 /own\n")
    mount = cluster.resume(cluster.create(cluster.call("build", "context", "--name=built")["base"]))
    promise(cluster.exec(mount, "stat -c %a /own /data").out.split() == ["700", "755"])


def test_a_volume_below_the_workspace_leaves_its_directory_there(cluster: Cluster) -> None:
    mount, image = cluster.resume(), cluster.image(Volumes={"/workspace/data": {}})
    cluster.exec(mount, "test -d data", f"--image={image}").ok()
    assert (mount.path / "data").is_dir()
