"""A local cluster's directory is renamed or copied, and another cluster takes its place."""

from pathlib import Path

import pytest

from buckets import Bucket
from harness import TRIGGER, Scene, promise, sh


@pytest.mark.parametrize("successor", ["new", "backup"])
@pytest.mark.parametrize("parent_mode", [0o755, 0o700], ids=["mounts inside", "mounts in /run"])
def test_a_renamed_cluster_ends_no_mount_of_its_successor(
    scene: Scene, successor: str, parent_mode: int
) -> None:
    scene.directory.chmod(parent_mode)
    cluster, aside = scene.up(), scene.cluster("aside")
    session = cluster.create()
    cluster.call("cluster", "down")
    sh("cp -a cluster backup; mv cluster aside", Path())
    if successor == "backup":
        Path("backup").rename("cluster")
    cluster.call("cluster", "up", "--servers=1", "--hosts=1")
    mount = cluster.resume()
    (mount.path / "file").write_text("unsaved")
    if TRIGGER:
        aside.call("cluster", "down")
    promise(cluster.run("pause", mount.lease).code == 0)
    promise(cluster.cli("cat", mount.session, "file") == "unsaved")
    promise(aside.run("cluster", "up").code == 0)
    promise((aside.resume(session).path / "file").read_text() == "first\n")


def test_a_cluster_that_is_renamed_as_it_runs_can_be_stopped(scene: Scene) -> None:
    cluster, aside = scene.up(), scene.cluster("aside")
    url = cluster.url
    cluster.directory.rename(aside.directory)
    aside.call("cluster", "down")
    promise(aside.run(*aside.through(url), "--timeout=1", "list").code == 5)


def test_a_copy_does_not_join_its_original_on_the_users_bucket(scene: Scene) -> None:
    cluster, copy = Bucket(scene).up("live"), scene.cluster("copy")
    session = cluster.create()
    cluster.call("cluster", "down")
    sh(f"cp -a {cluster.directory} copy", Path())
    cluster.call("cluster", "up")
    started = copy.run("cluster", "up")
    promise(started.code == 2 and "also keeps its data" in started.err, started)
    promise(copy.run("--timeout=1", "delete", session).code == 5)
    # With the original gone, the copy is a backup that is being restored.
    cluster.call("cluster", "down", "--purge")
    copy.call("cluster", "up", "--adopt")
    promise(copy.run("show", session).code == 0)


def test_a_cluster_starts_through_a_link_at_its_old_place(scene: Scene) -> None:
    cluster = Bucket(scene).up("live")
    session, url = cluster.create(), cluster.url
    cluster.call("cluster", "down")
    sh("mv live elsewhere; ln -s elsewhere live", Path())
    started = cluster.run("cluster", "up")
    promise(started.code == 0 and cluster.url == url, started)
    promise((cluster.resume(session).path / "file").read_text() == "first\n")


def test_a_copy_does_not_join_an_original_that_runs_elsewhere(scene: Scene) -> None:
    cluster, copy = Bucket(scene).up("live"), scene.cluster("copy")
    original = scene.cluster("moved") if TRIGGER else cluster
    cluster.call("cluster", "down")
    sh("cp -a live copy", Path())
    cluster.directory.rename(original.directory)
    original.call("cluster", "up")
    started = copy.run("cluster", "up")
    promise(started.code == 2 and "also keeps its data" in started.err, started)


def test_a_copy_at_its_originals_path_starts_only_once_it_is_adopted(scene: Scene) -> None:
    cluster = Bucket(scene).up("live")
    session = cluster.create()
    cluster.call("cluster", "down")
    sh("mv live moved; cp -a moved live", Path())
    for words in (["up"], ["up"], ["restart", "server-0"]):
        started = cluster.run("cluster", *words)
        promise(started.code == 2 and "--adopt" in started.err, started)
    cluster.call("cluster", "up", "--adopt")
    cluster.call("cluster", "down")
    cluster.call("cluster", "up")
    promise(cluster.cli("cat", session, "file") == "first")


def test_a_copy_that_holds_both_of_its_buckets_needs_no_adoption(scene: Scene) -> None:
    cluster, copy = scene.up("--express-log"), scene.cluster("copy")
    session = cluster.create()
    cluster.call("cluster", "down")
    sh(f"cp -a {cluster.directory} copy", Path())
    copy.call("cluster", "up")
    promise(copy.cli("cat", session, "file") == "first")
