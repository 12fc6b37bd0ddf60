"""A command that meets damage in the store does not fail by its own doing."""

import hashlib
import os
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, Reply, Request, Scene, eventually, promise

each_way = pytest.mark.parametrize("run", [Cluster.exec, Cluster.enter], ids=["exec", "enter"])


def damaged(scene: Scene, place: str = "data", before: int = 4 << 20) -> tuple[Cluster, Mount]:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mark = os.urandom(64)
    Path("data").write_bytes(os.urandom(before) + mark + os.urandom(4 << 20))
    image = cluster.image(f"cat {scene.directory}/data >> {place}")

    def damage(request: Request) -> Reply:
        reply = request.forward()
        if TRIGGER and request.method == "GET":
            reply.body = reply.body.replace(mark, bytes(len(mark)))
        return reply

    proxy.rule = damage
    return cluster, cluster.resume(cluster.create(image))


@each_way
def test_damage_between_two_commands_interrupts_the_next(scene: Scene, run) -> None:
    cluster, mount = damaged(scene)
    job = "until [ -e go ]; do sleep 0.1; done; cat data; touch done"
    run(cluster, mount, f'cd "$FORKLOG_WORKSPACE"; ({job}) > /dev/null 2>&1 &').ok()
    (mount.path / "go").touch()
    eventually((mount.path / "done").exists)
    done = run(cluster, mount, "true", "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)
    assert run(cluster, mount, "exit 3").code == 3


@each_way
def test_only_the_command_that_meets_damage_is_interrupted(scene: Scene, run) -> None:
    cluster, mount = damaged(scene)
    done = run(cluster, mount, 'cat "$FORKLOG_WORKSPACE/data" > /dev/null', "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)
    assert run(cluster, mount, "exit 3").code == 3


# The shim reads only the start of these files, so damage past that takes a command to find.
@pytest.mark.parametrize(
    ("place", "before"), [("etc/passwd", 1 << 19), ("etc/group", 1 << 19), ("etc/group", 4 << 20)]
)
def test_damaged_accounts_interrupt_at_once(scene: Scene, place: str, before: int) -> None:
    cluster, mount = damaged(scene, place, before)
    if before > 1 << 20:
        promise(cluster.exec(mount, "true", "--json", "--timeout=20").kind == "ok")
    script = f"cat /{place} > /dev/null" if before > 1 << 20 else "true"
    done = cluster.exec(mount, script, "--json", "--timeout=20")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)


def test_a_success_on_a_damaged_image_is_not_scored(scene: Scene) -> None:
    cluster, own = damaged(scene)
    mount, flag = cluster.resume(), f"--image={cluster.call('show', own.session)['base']}"
    cluster.exec(mount, "true", flag).ok()
    done = cluster.exec(mount, "cat /data > /dev/null; true", "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)
    assert cluster.exec(mount, "exit 3").code == 3
    assert cluster.exec(cluster.resume(), "exit 3", flag).code == 3


def test_damage_by_the_disk_itself_is_not_scored(scene: Scene, cluster: Cluster) -> None:
    data = os.urandom(1 << 20)
    Path("data").write_bytes(data)
    mark, sound = data[1000:1032], f"{hashlib.md5(data).hexdigest()}  /data\n"
    mount, flag = cluster.resume(), f"--image={cluster.image(f'cp {scene.directory}/data .')}"
    assert cluster.exec(mount, "md5sum /data", flag).out == sound

    def copies() -> list[Path]:
        files = (cluster.directory / "nodes/host-0/disk").rglob("*")
        return [it for it in files if it.is_file() and mark in it.read_bytes()]

    eventually(copies)
    for copy in copies() if TRIGGER else []:
        before = copy.stat()
        with copy.open("r+b") as file:
            os.pwrite(file.fileno(), b"wrong", file.read().index(mark))
        os.utime(copy, ns=(before.st_atime_ns, before.st_mtime_ns))
    promise(cluster.exec(mount, "md5sum /data").out == sound)
    # A new host has nothing in memory, and so reads its disk.
    cluster.call("cluster", "restart", "host-0")
    promise(cluster.exec(cluster.resume(), "md5sum /data", flag).out == sound)
