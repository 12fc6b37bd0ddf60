"""Attributes take an overlay's room only for as long as files have them."""

from harness import Scene, promise

from .leases import out, start
from .test_attributes import TOOL


def test_attributes_that_are_removed_or_set_again_count_no_longer(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--quota-mib=8")
    mount = start(cluster, TOOL)
    # Each round sets three quarters of the quota.
    fill = 'for it in $(seq 100); do touch $it && /program $it user.a "$v" || exit; done'
    for before in ":", ":", "rm [0-9]*":
        done = cluster.exec(mount, f"v=$(printf %60000s); {before}; {fill}", "--sync")
        promise(done.code == 0, (before, done))
    assert out(cluster, mount, "/program 100 user.a") == " " * 60000
