"""Damage that a background job has met is told to the next command, whatever came between."""

import os
import time
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, Reply, Request, Scene, eventually, promise

each_way = pytest.mark.parametrize("run", [Cluster.exec, Cluster.enter], ids=["exec", "enter"])

READER = """cd "$FORKLOG_WORKSPACE"
for turn in first second; do
    until [ -e $turn ]; do sleep 0.1; done
    cat data 2> $turn.part > /dev/null; mv $turn.part $turn.said
done > /dev/null 2>&1 &"""


def with_reader(scene: Scene, run) -> tuple[Cluster, Mount]:
    """A job waits in the mount to read a file of which the store serves wrong bytes."""
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    content = os.urandom(8 << 20)
    middle = content[4 << 20 :][:64]
    Path("data").write_bytes(content)
    image = cluster.image(f"cp {scene.directory}/data .")

    def spoil(request: Request) -> Reply:
        reply = request.forward()
        reply.body = reply.body.replace(middle, middle[::-1])
        return reply

    proxy.rule = spoil
    mount = cluster.resume(cluster.create(image))
    run(cluster, mount, READER).ok()
    return cluster, mount


def meet_damage(mount: Mount, turn: str) -> None:
    (mount.path / turn).touch()
    said = mount.path / f"{turn}.said"
    eventually(said.exists)
    assert "Input/output error" in said.read_text()
    # The check compares two ages that it reads in turn, so on a busy machine damage from just
    # before a command could count as the command's own.
    time.sleep(3)


@each_way
def test_a_reload_forgets_no_damage_that_a_job_met(scene: Scene, run) -> None:
    cluster, mount = with_reader(scene, run)
    meet_damage(mount, "first")
    if TRIGGER:
        cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    done = run(cluster, mount, "true", "--json")
    assert done.kind in ("ok", "interrupted"), done
    promise(done.kind == "interrupted", done)


@each_way
def test_a_job_that_meets_damage_again_interrupts_again(scene: Scene, run) -> None:
    cluster, mount = with_reader(scene, run)
    meet_damage(mount, "first")
    if TRIGGER:
        assert run(cluster, mount, "true", "--json").kind == "interrupted"
    meet_damage(mount, "second")
    done = run(cluster, mount, "true", "--json")
    assert done.kind in ("ok", "interrupted"), done
    promise(done.kind == "interrupted", done)
