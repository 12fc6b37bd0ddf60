"""A command that meets damage in the store does not fail by its own doing."""

import mmap
import os
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, Reply, Request, Scene, eventually, known_issue, promise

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


# The shim reads only the start of these files, and the runtime all of `/etc/group`.
@pytest.mark.parametrize(
    ("place", "before"), [("etc/passwd", 1 << 19), ("etc/group", 1 << 19), ("etc/group", 4 << 20)]
)
def test_damaged_accounts_interrupt_at_once(scene: Scene, place: str, before: int) -> None:
    cluster, mount = damaged(scene, place, before)
    done = cluster.exec(mount, "true", "--json", "--timeout=20")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)


def test_a_success_on_a_damaged_image_is_not_scored(cluster: Cluster) -> None:
    mount, flag = cluster.resume(), f"--image={cluster.image('echo sound > etc/data')}"
    cluster.exec(mount, "true", flag).ok()
    (data,) = (cluster.directory / "nodes/host-0/disk/images").glob("*/root/etc/data")
    if TRIGGER:
        data.write_text("wrong\n")
    done = cluster.exec(mount, "cat /etc/data", "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)


@known_issue(
    harm="wrong answer",
    text="A command is scored although the host's disk has changed bytes of its `--image` copy"
    " since the lease's first command, if no file's `stat` shows that.",
)
def test_damage_by_the_disk_itself_is_not_scored(cluster: Cluster) -> None:
    mount, flag = cluster.resume(), f"--image={cluster.image('echo sound > etc/data')}"
    cluster.exec(mount, "true", flag).ok()
    (data,) = (cluster.directory / "nodes/host-0/disk/images").glob("*/root/etc/data")
    with data.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        # Only the first store to a page moves the file's times, and the second stands for the disk.
        first = data.stat()
        mapping[:5] = b"sound"
        os.utime(data, ns=(first.st_atime_ns, first.st_mtime_ns))
        cluster.exec(mount, "true").ok()
        mapping[:5] = b"wrong" if TRIGGER else b"sound"
        done = cluster.exec(mount, "cat /etc/data")
    promise(done.code == 125 or done.out == "sound\n", done)
