"""A host's full disk is not the doing of a command that writes to its sandbox's layers."""

from pathlib import Path

import pytest

from harness import TRIGGER, Scene, promise, sh

# The first starts the write-back, and the second drops the pages that are clean by then.
EVICT = """dd of=/srv/file oflag=nocache conv=notrunc count=0; sleep 3
    dd if=/srv/file iflag=nocache count=0"""


@pytest.mark.parametrize(
    "write",
    [
        pytest.param(f"cp data /srv/file; {EVICT}", id="cached"),
        pytest.param("dd if=data of=/srv/file bs=1M oflag=direct", id="direct"),
    ],
)
def test_a_full_disk_under_the_layers_is_not_scored(scene: Scene, write: str) -> None:
    cluster = scene.up()
    disk = cluster.directory / "nodes/host-0/disk"
    cluster.call("cluster", "kill", "host-0")
    sh(f"mount -t tmpfs -o size=100m disk {disk}", Path())
    cluster.call("cluster", "restart", "host-0")
    mount, flags = cluster.resume(), ["--json", "--private=/srv"]
    cluster.enter(mount, "head -c 3M /dev/urandom > data", *flags).ok()
    if TRIGGER:
        sh("! cat /dev/zero > other", disk)
    script = f"{write}; cmp data /srv/file"
    done = cluster.enter(mount, script, *flags)
    promise(done.kind == "interrupted" if TRIGGER else done.code == 0, done)
    (disk / "other").unlink(missing_ok=True)
    cluster.enter(mount, script, *flags).ok()
