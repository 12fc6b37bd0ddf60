"""The Python client moves files as the command line does."""

import os
from pathlib import Path

import pytest

import forklog
from harness import TRIGGER, Cluster, promise, sh


def test_put_keeps_the_mode_of_an_existing_directory(cluster: Cluster) -> None:
    session = cluster.create(cluster.base("mkdir -m 755 open"))
    sh(f"mkdir -m {700 if TRIGGER else 755} tree; touch tree/file", Path())
    with cluster.client() as client, client.resume(session) as workspace:
        workspace.put("tree", "open")
        mode = (workspace.path / "open/file").parent.stat().st_mode & 0o777
    promise(mode == 0o755, oct(mode))


def test_a_replaced_hard_link_gives_its_mode(cluster: Cluster) -> None:
    session = cluster.create(cluster.base("touch tool; chmod 750 tool" + "; ln tool b" * TRIGGER))
    with cluster.client() as client, client.resume(session) as workspace:
        workspace.write_file("tool", "new")
        mode = (workspace.path / "tool").stat().st_mode & 0o777
    promise(mode == 0o750, oct(mode))


def test_get_keeps_its_destinations_mode_and_links(cluster: Cluster) -> None:
    sh("touch private real; chmod 600 private; ln -s real link", Path())
    with cluster.client() as client, client.resume(cluster.create()) as workspace:
        for name in ("private", "link"):
            if TRIGGER:
                workspace.get("file", name)
            else:
                cluster.call("get", workspace.lease, "file", name)
    found = Path("private").stat().st_mode & 0o777, Path("real").read_text()
    promise(found == (0o600, "first\n"), found)


def test_an_odd_attribute_is_no_outage(cluster: Cluster) -> None:
    sh("mkdir tree; touch tree/file", Path())
    os.setxattr("tree/file", b"user.\xe9" if TRIGGER else b"user.e", b"1")
    failure = None
    with cluster.client(timeout=5) as client:
        try:
            client.import_dir("tree")
        except (forklog.Invalid, forklog.Unavailable) as error:
            failure = error
    promise(not isinstance(failure, forklog.Unavailable), failure)


def test_a_put_after_a_refused_one_gives_the_sources_mode(cluster: Cluster) -> None:
    sh("mkdir -m 750 tree; touch tree/file; mkfifo tree/pipe", Path())
    with cluster.client() as client, client.resume(cluster.create()) as workspace:
        with pytest.raises(forklog.Invalid):
            workspace.put("tree", "app")
        Path("tree/pipe").unlink()
        workspace.put("tree", "app")
        assert (workspace.path / "app").stat().st_mode == 0o40750
