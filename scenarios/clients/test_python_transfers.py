"""The Python client moves files as the command line does."""

import io
import os
import struct
import tarfile
from pathlib import Path

import pytest

import forklog
from harness import TRIGGER, Cluster, Reply, Request, Scene, promise, sh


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


def test_an_export_that_is_cut_short_is_made_again(scene: Scene, cluster: Cluster) -> None:
    base, balancer, cuts = cluster.base("echo 1 | tee a b c"), scene.proxy(cluster.url), []

    def cut(request: Request) -> Reply:
        reply = request.forward()
        if request.path == "/v1/export" and len(cuts) < 3:
            with tarfile.open(fileobj=io.BytesIO(reply.body)) as archive:
                last = archive.getmembers()[-1]
            cuts.append([last.offset, last.offset + 100, last.offset_data][len(cuts)])
            reply.body = reply.body[: cuts[-1]]
        return reply

    balancer.rule = cut
    with forklog.Client(balancer.url, token=cluster.admin_token) as client:
        client.export(base, "out")
    assert [it.read_text() for it in Path("out").iterdir()] == ["1\n"] * 3


def test_an_import_does_not_miss_a_file_that_moves(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    sh("mkdir -p tree/{a,z}; touch tree/middle tree/z/moved", Path())
    real_open = os.open

    def move_and_open(path: str, *more: int, **options: int) -> int:
        if Path(path).name == "middle":
            Path("tree/z/moved").rename("tree/a/moved")
        return real_open(path, *more, **options)

    with cluster.client() as client, monkeypatch.context() as patch:
        patch.setattr(os, "open", move_and_open)
        with pytest.raises(forklog.Invalid, match="its names changed"):
            client.import_dir("tree")


def test_an_export_inherits_no_acl(cluster: Cluster) -> None:
    base = cluster.base("mkdir inner; touch inner/file")
    Path("shared").mkdir()
    entries = [(1, 7, -1), (2, 7, 1234), (4, 5, -1), (16, 7, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries)
    os.setxattr("shared", "system.posix_acl_default", acl)
    with cluster.client() as client:
        client.export(base, "shared/out")
    assert [os.listxattr(f"shared/out/{it}") for it in ("", "inner", "inner/file")] == [[]] * 3


def test_a_get_of_damaged_data_is_corrupt(scene: Scene) -> None:
    (cluster, proxy), mark = scene.up_behind_proxy(), os.urandom(64)
    Path("data").write_bytes(os.urandom(4 << 20) + mark + os.urandom(4 << 20))
    base = cluster.base(f"cp {scene.directory}/data .")

    def damage(request: Request) -> Reply:
        reply = request.forward()
        if request.method == "GET":
            reply.body = reply.body.replace(mark, bytes(len(mark)))
        return reply

    proxy.rule = damage
    mount = cluster.resume(cluster.create(base))
    with cluster.client() as client, pytest.raises(forklog.Corrupt):
        client.read_file(mount.lease, "data")


def test_get_writes_to_a_descriptor_in_place(cluster: Cluster) -> None:
    with cluster.client() as client, Path("log").open("w+") as log:
        client.get(cluster.resume().lease, "file", f"/dev/fd/{log.fileno()}")
        promise(log.read() == "first\n")
