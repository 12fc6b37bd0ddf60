"""A move must not undo what a command did to the container's own files, beside their bytes."""

import pytest

from clients.test_moves import mount, say
from harness import TRIGGER, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="A workspace moves although a command has changed the mode of `/dev/shm`, a device or"
    " `/etc/hosts`, or replaced a link in `/dev`, and the move undoes that.",
)
@pytest.mark.parametrize(
    ("change", "look"),
    [
        ("chmod 700 /dev/shm", "stat -c %a /dev/shm"),
        ("chmod 600 /etc/hosts", "stat -c %a /etc/hosts"),
        ("ln -sfn /work/input /dev/stdin", "readlink /dev/stdin"),
    ],
    ids=["directory", "file", "link"],
)
def test_a_move_undoes_no_change_outside_the_workspace(
    scene: Scene, change: str, look: str
) -> None:
    cluster = scene.up("--runtime=runc", hosts=2)
    with cluster.client() as client, mount(cluster, client) as workspace:
        before = say(workspace, f"{change}; " * TRIGGER + look, sync=True)
        cluster.call("cluster", "drain", "host-0", "--deadline=1h")
        # The first reply tells of the drain, and the next command waits for any move.
        say(workspace, "true", sync=True)
        promise((after := say(workspace, look)) == before, (before, after, workspace.moves))
