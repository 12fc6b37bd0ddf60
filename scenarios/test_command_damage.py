"""A command that meets damage in the store does not fail by its own doing."""

import os
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Reply, Request, Scene, promise


@pytest.mark.parametrize("run", [Cluster.exec, Cluster.enter], ids=["exec", "enter"])
def test_only_the_command_that_meets_damage_is_interrupted(scene: Scene, run) -> None:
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
    mount = cluster.resume(cluster.create(image))
    done = run(cluster, mount, 'cat "$FORKLOG_WORKSPACE/data" > /dev/null', "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)
    assert run(cluster, mount, "exit 3").code == 3
