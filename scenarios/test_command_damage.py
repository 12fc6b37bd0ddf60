"""A command that meets damage in the store does not fail by its own doing."""

import os
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, Reply, Request, Scene, eventually, promise

each_way = pytest.mark.parametrize("run", [Cluster.exec, Cluster.enter], ids=["exec", "enter"])


def damaged(scene: Scene) -> tuple[Cluster, Mount]:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mark = os.urandom(64)
    Path("data").write_bytes(os.urandom(4 << 20) + mark + os.urandom(4 << 20))
    image = cluster.image(f"cp {scene.directory}/data .")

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
