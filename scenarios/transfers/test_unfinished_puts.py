"""A `put` that fails shows nobody more than a whole one would, and says whose doing that was."""

import contextlib
from pathlib import Path

import pytest

import forklog
from harness import TRIGGER, Cluster, eventually, promise, sh
from harness.streams import Stream


def test_a_private_directory_is_private_before_it_has_files(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base("mkdir -p blocked/full")))
    sh("mkdir -p source/tests; chmod 700 source/tests; touch source/tests/answers", Path())
    if TRIGGER:
        Path("source/blocked").touch()
    assert bool(cluster.run("put", mount.lease, "source", ".").code) == TRIGGER
    assert (mount.path / "tests/answers").exists()
    promise((mount.path / "tests").stat().st_mode & 0o777 == 0o700)


def test_a_special_file_leaves_no_draft(cluster: Cluster) -> None:
    mount, make = cluster.resume(), "mkfifo" if TRIGGER else "touch"
    sh(f"mkdir source; cd source; head -c 3M /dev/zero > model; {make} fifo", Path())
    assert bool(cluster.run("put", mount.lease, "source", ".").code) == TRIGGER
    # Python takes the names in the opposite order.
    Path("source/fifo").rename("source/pipe")
    with cluster.client() as client, client.resume(client.create(cluster.base())) as workspace:
        with pytest.raises(forklog.Invalid) if TRIGGER else contextlib.nullcontext():
            workspace.put("source", ".")
        promise(not list(workspace.path.glob(".forklog-put-*")))
    promise(not list(mount.path.glob(".forklog-put-*")))


def test_a_draft_that_a_program_removes_is_no_missing_session(cluster: Cluster) -> None:
    mount, files = cluster.resume(), [{"path": "tests/file"}]
    call = {"lease": mount.lease, "key": "key", "files": files, "streamed": True}
    cluster.post("put", json=call).raise_for_status()
    with Stream(cluster, "put/stream", mount.lease, "key") as stream:
        stream.receive()
        stream.send(b"x")
        eventually((mount.path / "tests").exists)
        sh("rm -r tests" if TRIGGER else ":", mount.path)
        stream.send(b"x")
        stream.send(b"")
        promise(stream.rest()[1] == ("invalid" if TRIGGER else "ok"))
