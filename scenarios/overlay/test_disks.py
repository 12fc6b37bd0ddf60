"""A lease's disk gets a new shim however it has been filled, and however often."""

import pytest

from harness import Scene, promise, within
from harness.processes import kill_and_await

from .leases import Disk, out, start

FILLERS = {
    "bytes": "cat /dev/zero >> fill/large; dd if=/dev/zero bs=1k >> fill/large",
    "inodes": "cd fill; seq 3000 | xargs touch",
}


@pytest.mark.parametrize("lack", FILLERS)
def test_a_full_disk_gets_new_shims(scene: Scene, lack: str) -> None:
    quotas = ["--host-arg=--quota-mib=16", "--host-arg=--quota-inodes=1024"]
    cluster = scene.up("--runtime=runc", *quotas)
    mount = start(cluster, "mkdir -p work/fill")
    for _ in range(3):
        assert "No space left" in cluster.exec(mount, FILLERS[lack]).err
        kill_and_await(Disk.of(mount).shim)
        # One command is told that the lease's processes have been lost.
        promise(within(20, lambda: cluster.exec(mount, "true", "--timeout=10").code == 0))
    out(cluster, mount, "rm fill/*; echo text > file", "--sync")
