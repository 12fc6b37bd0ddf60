"""What `put` replaces has no say in the mode of what it puts there."""

from pathlib import Path

import pytest

from harness import Cluster, sh


@pytest.mark.parametrize("old", ["ln -s dir keys", "ln -s /outside keys", "mkfifo keys"])
def test_a_directory_keeps_its_mode_over_a_link(cluster: Cluster, old: str) -> None:
    base = cluster.base(f"mkdir dir; {old}; cp -a keys also")
    mount = cluster.resume(cluster.create(base))
    sh("mkdir -m 700 private; touch private/key", Path())
    cluster.call("put", mount.lease, "private", "keys")
    with cluster.client() as client:
        client.put(mount.lease, "private", "also")
    modes = [(mount.path / name).lstat().st_mode for name in ("keys", "also", "dir")]
    assert modes == [0o40700, 0o40700, 0o40755]


def test_a_directory_behind_a_link_keeps_its_own_mode(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base("mkdir dir; ln -s dir keys")))
    sh("mkdir -m 700 private; touch private/key", Path())
    cluster.call("put", mount.lease, "private", "keys/")
    assert (mount.path / "dir/key").exists()
    assert (mount.path / "dir").stat().st_mode == 0o40755


def test_a_repeated_put_gives_a_read_only_directory_its_mode(cluster: Cluster) -> None:
    mount = cluster.resume()
    sh("mkdir tree; mkfifo tree/pipe; chmod 555 tree", Path())
    assert cluster.run("put", "--key=k", mount.lease, "tree", "tree").code != 0
    Path("tree/pipe").unlink()
    cluster.call("put", "--key=k", mount.lease, "tree", "tree")
    assert (mount.path / "tree").stat().st_mode == 0o40555
