"""A move must not undo what a command did to the container's own files, beside their bytes."""

import pytest

from clients.test_moves import mount, say
from harness import TRIGGER, Scene, promise

CHANGES = {
    "chmod 700 /dev/shm": "stat -c %a /dev/shm",
    "chmod 600 /etc/hosts": "stat -c %a /etc/hosts",
    "ln -sfn /work/input /dev/stdin": "readlink /dev/stdin",
    "chown 7 /dev/zero": "stat -c %u /dev/zero",
    "touch -d 2001-02-03 /dev/full": "stat -c %y /dev/full",
    "chmod 600 /dev/ptmx": "stat -L -c %a /dev/ptmx",
}
LEAVES_NOTHING = "echo > /dev/null; head -c 1 /dev/urandom > /dev/shm/brief; rm /dev/shm/brief"


@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_a_move_undoes_no_change_outside_the_workspace(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}", hosts=2)
    with cluster.client() as client:
        changed = [(mount(cluster, client), *it) for it in CHANGES.items()]
        before = [
            say(it, f"{change}; " * TRIGGER + look, sync=True) for it, change, look in changed
        ]
        say(unchanged := mount(cluster, client), LEAVES_NOTHING, sync=True)
        cluster.call("cluster", "drain", "host-0", "--deadline=1h")
        for (workspace, change, look), seen in zip(changed, before, strict=True):
            # The first reply tells of the drain, and the next command waits for any move.
            say(workspace, "true", sync=True)
            promise((after := say(workspace, look)) == seen, (change, seen, after, workspace.moves))
        say(unchanged, "true", sync=True)
        say(unchanged, "true")
        promise(unchanged.moves)
