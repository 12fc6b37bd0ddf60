"""A session that has moved shows its files as before."""

import os

from harness import TRIGGER, Scene, known_issue, promise


@known_issue(harm="wrong answer", text="A move changes `st_dev`.")
def test_a_move_keeps_the_device_number(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", hosts=2)
    mount = cluster.container("", "--no-sealed")
    before = cluster.exec(mount, "stat -c %d .").ok().out
    # The new mount could otherwise get the old one's number by chance.
    scene.cleanup.callback(os.close, os.open(mount.path, os.O_PATH))
    if TRIGGER:
        move = ["roll-back", mount.lease, f"--to={mount.session}", "--same-session"]
        mount.lease = cluster.call(*move, "--host=host-1")["lease"]
    promise(cluster.exec(mount, "stat -c %d .").ok().out == before)
