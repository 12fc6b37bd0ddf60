"""A command changes only the cluster that its flags name."""

from pathlib import Path

import pytest

import forklog
from harness import TRIGGER, Scene, promise, sh


def test_a_command_for_a_copy_leaves_the_original_alone(scene: Scene) -> None:
    cluster, copy = scene.up(), scene.cluster("copy")
    session = cluster.create()
    cluster.call("cluster", "down")
    sh("cp -a cluster copy", Path())
    cluster.call("cluster", "up")
    if not TRIGGER:
        copy.call("cluster", "up")
    copy.run("--timeout=10", "delete", session)
    promise(cluster.run("show", session).code == 0)
    if TRIGGER:
        with pytest.raises(forklog.Unavailable, match="is a copy"):
            forklog.Client(cluster=copy.directory)


def test_a_purge_that_names_another_cluster_spares_the_local_one(scene: Scene) -> None:
    own, other = scene.up(), scene.up(name="other")
    flags = other.through(other.url) if TRIGGER else [f"--cluster={other.directory}"]
    own.run(*flags, "cluster", "down", "--purge")
    promise((own.directory / "nodes").exists())


def test_a_typed_cluster_beats_an_exported_authority(scene: Scene) -> None:
    own = scene.up()
    own.call("certs", "host", "localhost", "--authority=production", "--out=issued")
    environment = own.environment | {"FORKLOG_AUTHORITY": "production"}
    token = own.run(f"--cluster={own.directory}", "token", env=environment).ok().out
    Path("made").write_text(token)
    promise(own.run("--token-file=made", "list").code == 0)
